//! The way into the vector code: the check on the processor, and the cleaning up afterwards.

#[cfg(target_arch = "x86_64")]
mod base;
#[cfg(target_arch = "x86_64")]
mod curve;
#[cfg(target_arch = "x86_64")]
mod fma;
#[cfg(target_arch = "x86_64")]
mod ifma;

use zeroize::zeroize_stack;

use crate::{Pair, Shared};

/// Several times what the vector code uses when it is optimised.
const STACK_BYTES: usize = 32 * 1024;

type Multiply = unsafe fn(&[Pair], &[[u8; 32]], &mut Vec<Option<Shared>>);

/// Vector code for one kind of processor.
pub(crate) struct Vectors {
    pub(crate) name: &'static str,
    /// Whether this processor has the features that `multiply` is compiled for.
    available: fn() -> bool,
    multiply: Multiply,
    lanes: usize,
    /// A vector costs the same however few of its lanes are used. With fewer peers than this, aws-lc is quicker.
    fewest_peers: usize,
}

/// The quickest first.
static ALL: &[Vectors] = &[
    #[cfg(target_arch = "x86_64")]
    ifma::VECTORS,
    #[cfg(target_arch = "x86_64")]
    fma::VECTORS,
];

impl Vectors {
    /// Those that this processor can run, the quickest first.
    pub(crate) fn supported() -> impl Iterator<Item = &'static Self> {
        ALL.iter().filter(|vectors| (vectors.available)())
    }

    /// `peers` without a tail that is too short to pay for a vector.
    pub(crate) fn worthwhile(&self, peers: usize) -> usize {
        let tail = peers % self.lanes;
        if tail < self.fewest_peers { peers - tail } else { peers }
    }

    /// Appends a result for each of `pairs`, and then the public key of each of `scalars`, to `results`, which should have
    /// room for them.
    #[allow(unsafe_code)]
    pub(crate) fn multiply<'a>(
        &self,
        pairs: impl Iterator<Item = Pair<'a>>,
        scalars: &[[u8; 32]],
        results: &mut Vec<Option<Shared>>,
    ) {
        let pairs: Vec<_> = pairs.collect();
        if pairs.is_empty() && scalars.is_empty() {
            return;
        }
        assert!((self.available)());
        // SAFETY: the processor has the features that this function is compiled for.
        unsafe { (self.multiply)(&pairs, scalars, results) };
        // The ladder's state does not fit in registers, and the compiler chooses where the rest goes.
        zeroize_stack::<STACK_BYTES>();
    }
}
