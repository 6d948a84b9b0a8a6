//! The kinds of vector. Each has its own way to multiply, and all else is written once.

#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod ifma;

#[cfg(target_arch = "x86_64")]
pub use self::{avx2::Avx2, ifma::Ifma};

/// One limb of several numbers, in 64-bit lanes.
pub trait Vector: Copy + Send + Sync + 'static {
    /// How many bits of a number a limb holds: a multiple of four.
    const BITS: usize;
    /// How many numbers there are: at most eight.
    const LANES: usize = size_of::<Self>() / 8;

    /// Whether this processor has the instructions.
    fn is_available() -> bool;
    /// The vector whose lanes are so.
    fn from_fn(lane: impl FnMut(usize) -> u64) -> Self;
    /// One lane.
    fn lane(&self, lane: usize) -> u64;
    /// See [`Moduli::times`](crate::Moduli::times). With no `b`, it squares `a`. Panics unless it is available.
    fn multiply<const N: usize>(
        a: &[Self; N],
        b: Option<&[Self; N]>,
        m: &[Self; N],
        minus_inverse: Self,
    ) -> [Self; N];
}

/// Defines `$name` around `$vector`, with the `multiply` of the module that calls it.
#[cfg(target_arch = "x86_64")]
macro_rules! define_vector {
    ($name:ident($vector:ty), $bits:expr, $feature:tt) => {
        #[doc = concat!("For processors with `", $feature, "`.")]
        #[derive(Clone, Copy)]
        #[repr(transparent)]
        pub struct $name($vector);

        impl super::Vector for $name {
            const BITS: usize = $bits as usize;

            fn is_available() -> bool {
                is_x86_feature_detected!($feature)
            }

            #[inline]
            fn from_fn(lane: impl FnMut(usize) -> u64) -> Self {
                // SAFETY: both are plain integers, of one size.
                unsafe { std::mem::transmute::<[u64; Self::LANES], Self>(std::array::from_fn(lane)) }
            }

            #[inline]
            fn lane(&self, lane: usize) -> u64 {
                // SAFETY: likewise.
                unsafe { std::mem::transmute::<&Self, &[u64; Self::LANES]>(self)[lane] }
            }

            fn multiply<const N: usize>(
                a: &[Self; N],
                b: Option<&[Self; N]>,
                m: &[Self; N],
                k: Self,
            ) -> [Self; N] {
                assert!(Self::is_available());
                // SAFETY: the processor has the feature that this function is compiled for.
                unsafe { multiply(a, b, m, k) }
            }
        }
    };
}
#[cfg(target_arch = "x86_64")]
use define_vector;
