//! The way into the vector code: the check on the processor, and the cleaning up afterwards.

mod curve;
mod field;

use zeroize::zeroize_stack;

use crate::{Pair, Shared};
use field::LANES;

/// Several times what the vector code uses when it is optimised.
const STACK_BYTES: usize = 32 * 1024;

/// How many of `count` items, each of which takes `lanes` lanes, are quicker in vectors. A vector costs the same
/// however few of its lanes are used, so a last item that would have one to itself is left to aws-lc.
pub(crate) fn worthwhile(count: usize, lanes: usize) -> usize {
    if available() { count - usize::from(count * lanes % LANES == lanes) } else { 0 }
}

fn available() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

/// Appends a result for each of `pairs` to `shared`, which should have room for them.
#[allow(unsafe_code)]
pub(crate) fn multiply(pairs: &[Pair], shared: &mut Vec<Option<Shared>>) {
    if pairs.is_empty() {
        return;
    }
    assert!(available());
    // SAFETY: the processor has the features that this function is compiled for.
    unsafe { curve::multiply(pairs, shared) };
    // The ladder's state does not fit in registers, and the compiler chooses where the rest goes.
    zeroize_stack::<STACK_BYTES>();
}
