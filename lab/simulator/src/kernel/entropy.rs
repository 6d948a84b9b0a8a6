//! Makes AWS-LC's randomness follow the seed.
//!
//! Everything else asks the kernel, through `getrandom`. AWS-LC also draws on the processor and on timing jitter, unless
//! it is given another source, as its own tests do.

use std::{
    ffi::{c_int, c_void},
    slice,
};

use rand::Rng;

use super::kernel;

/// `CTR_DRBG_ENTROPY_LEN`.
const SEED_BYTES: usize = 48;

/// `struct entropy_source_methods`.
#[repr(C)]
struct Source {
    initialize: extern "C" fn(*mut c_void) -> c_int,
    zeroize_thread: extern "C" fn(*mut c_void),
    free_thread: extern "C" fn(*mut c_void),
    get_seed: Draw,
    get_extra_entropy: Option<Draw>,
    get_prediction_resistance: Option<Draw>,
    id: c_int,
}

type Draw = unsafe extern "C" fn(*const c_void, *mut u8) -> c_int;

unsafe extern "C" {
    // The name holds the version of `aws-lc-sys`. After an upgrade, check that `Source` still matches.
    #[link_name = "aws_lc_0_48_0_override_entropy_source_method_FOR_TESTING"]
    fn override_source(source: &'static Source);
}

pub(super) fn replace_the_source_of_aws_lc() {
    extern "C" fn succeed(_: *mut c_void) -> c_int {
        1
    }
    extern "C" fn do_nothing(_: *mut c_void) {}
    unsafe extern "C" fn draw(_: *const c_void, seed: *mut u8) -> c_int {
        // SAFETY: AWS-LC passes a buffer of this length.
        kernel().random.fill_bytes(unsafe { slice::from_raw_parts_mut(seed, SEED_BYTES) });
        1
    }
    static SEEDED: Source = Source {
        initialize: succeed,
        zeroize_thread: do_nothing,
        free_thread: do_nothing,
        get_seed: draw,
        get_extra_entropy: Some(draw),
        get_prediction_resistance: None,
        id: 0,
    };
    // SAFETY: nothing has asked AWS-LC for randomness yet.
    unsafe { override_source(&SEEDED) }
}
