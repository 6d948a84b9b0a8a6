//! Questions that the taint check asks Valgrind. An aggregator calls none of this.

use std::alloc::{GlobalAlloc, Layout, System};

use crate::taint::request;

/// The codes of `valgrind.h` and `memcheck.h`.
const IS_RUNNING: usize = 0x1001;
const COUNT_ERRORS: usize = 0x1201;
const CHECK_DEFINED: usize = 0x4d43_0005;
const GET_UNDEFINED_BITS: usize = 0x4d43_0008;

/// Whether this process runs under Valgrind.
pub fn is_watching() -> bool {
    request(IS_RUNNING, [0; 3]) != 0
}

/// How many branches, addresses and allocations have depended on a secret so far.
pub fn reports() -> usize {
    request(COUNT_ERRORS, [0; 3])
}

/// How many of `bytes` Valgrind still knows to be secret.
pub fn secret_bytes(bytes: &[u8]) -> usize {
    let mut bits = vec![0u8; bytes.len()];
    let arguments = [bytes.as_ptr().expose_provenance(), bits.as_mut_ptr().expose_provenance(), bytes.len()];
    request(GET_UNDEFINED_BITS, arguments);
    bits.iter().filter(|bits| **bits != 0).count()
}

/// Reports an allocation whose size depends on a secret, which memcheck alone can miss.
pub struct Allocator;

// SAFETY: Every call is passed on to the system's allocator unchanged.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size = layout.size();
        request(CHECK_DEFINED, [(&raw const size).expose_provenance(), size_of::<usize>(), 0]);
        // SAFETY: Our caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: Our caller keeps the same contract.
        unsafe { System.dealloc(block, layout) }
    }
}
