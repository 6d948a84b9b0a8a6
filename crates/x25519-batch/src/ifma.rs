//! The way into the vector code: the check on the processor, and the cleaning up afterwards.

mod curve;
mod field;

use zeroize::{Zeroizing, zeroize_stack};

use crate::{Point, Shared};
use field::LANES;

/// A vector costs the same however few of its lanes are used. With fewer peers than this, aws-lc is quicker.
const FEWEST_LANES: usize = 2;

/// Several times what the vector code uses when it is optimised.
const STACK_BYTES: usize = 32 * 1024;

/// A clamped secret scalar. One exists only on a processor with AVX-512 IFMA.
pub(crate) struct Scalar(Box<Zeroizing<[u8; 32]>>);

/// `peers` without a tail that is too short to pay for a vector.
pub(crate) fn worthwhile(peers: &[Point]) -> &[Point] {
    let tail = peers.len() % LANES;
    if tail < FEWEST_LANES { &peers[..peers.len() - tail] } else { peers }
}

fn available() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

impl Scalar {
    /// `decodeScalar25519` of RFC 7748, or `None` on a processor that cannot use it.
    pub(crate) fn new(secret: &[u8; 32]) -> Option<Self> {
        available().then(|| {
            // Boxed, so that moving the key leaves no copies.
            let mut scalar = Box::new(Zeroizing::new([0; 32]));
            scalar.copy_from_slice(secret);
            scalar[0] &= 0b1111_1000;
            scalar[31] &= 0b0111_1111;
            scalar[31] |= 0b0100_0000;
            Self(scalar)
        })
    }

    /// Appends a result for each of `peers` to `shared`, which should have room for them.
    #[allow(unsafe_code)]
    pub(crate) fn agree_all(&self, peers: &[Point], shared: &mut Vec<Option<Shared>>) {
        if peers.is_empty() {
            return;
        }
        // SAFETY: `new` found the processor features that this function is compiled for.
        unsafe { curve::agree_all(&self.0, peers, shared) };
        // The ladder's state does not fit in registers, and the compiler chooses where the rest goes.
        zeroize_stack::<STACK_BYTES>();
    }
}
