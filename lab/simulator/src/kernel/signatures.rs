//! Checks each Ed25519 signature once. Every server checks the same few on each checkpoint, which took a seventh of a run.
//!
//! `build.rs` has the linker send AWS-LC's calls here. The answer depends on nothing but the bytes, so no run changes.

use std::{cell::RefCell, collections::BTreeMap, ffi::c_int, slice};

use super::OneThread;

static VERDICTS: OneThread<RefCell<BTreeMap<Vec<u8>, c_int>>> = OneThread(RefCell::new(BTreeMap::new()));

unsafe extern "C" {
    #[link_name = "__real_aws_lc_0_48_0_ED25519_verify"]
    fn verify(message: *const u8, length: usize, signature: &[u8; 64], key: &[u8; 32]) -> c_int;
}

#[unsafe(export_name = "__wrap_aws_lc_0_48_0_ED25519_verify")]
unsafe extern "C" fn verify_once(
    message: *const u8,
    length: usize,
    signature: &[u8; 64],
    key: &[u8; 32],
) -> c_int {
    // SAFETY: the callers are in Rust, and pass a slice.
    unsafe {
        let bytes = [signature, &key[..], slice::from_raw_parts(message, length)].concat();
        *VERDICTS.0.borrow_mut().entry(bytes).or_insert_with(|| verify(message, length, signature, key))
    }
}
