//! A secret condition.

use std::ops::{BitAnd, BitOr, Not};

/// All ones if a condition holds, and all zeros if it does not.
#[derive(Clone, Copy)]
pub struct Mask(u64);

impl Mask {
    /// A condition that holds.
    pub const TRUE: Self = Self(u64::MAX);

    /// `condition` must come straight from a comparison of integers, with no `&&` or `||`.
    #[inline(always)]
    pub fn new(condition: bool) -> Self {
        Self(hide(u64::from(condition).wrapping_neg()))
    }

    /// Whether `a < b`, for numbers of the same length whose least significant word comes first.
    #[inline(always)]
    pub fn less(a: &[u64], b: &[u64]) -> Self {
        Self::new(a.iter().zip(b).fold(false, |borrow, (a, b)| a.borrowing_sub(*b, borrow).1))
    }

    /// Whether any bit of `words` is set.
    #[inline(always)]
    pub fn any(words: impl IntoIterator<Item = u64>) -> Self {
        Self::new(words.into_iter().fold(0, |any, word| any | word) != 0)
    }

    /// `value` if the condition holds, and otherwise zero.
    #[inline(always)]
    pub fn keep(self, value: u64) -> u64 {
        self.0 & value
    }

    /// `yes` if the condition holds, and otherwise `no`.
    #[inline(always)]
    pub fn select(self, yes: u64, no: u64) -> u64 {
        no ^ self.keep(yes ^ no)
    }

    /// Exchanges `a` and `b` if the condition holds. It writes to both either way.
    #[inline(always)]
    pub fn swap(self, a: &mut [u64], b: &mut [u64]) {
        for (a, b) in a.iter_mut().zip(b) {
            let difference = self.keep(*a ^ *b);
            *a ^= difference;
            *b ^= difference;
        }
    }

    /// The condition, for a caller who may let the host know it.
    #[inline(always)]
    pub fn declassify(self) -> bool {
        crate::declassify(self.0) != 0
    }
}

/// The smaller of two numbers.
#[inline(always)]
pub fn min(a: u64, b: u64) -> u64 {
    Mask::new(a < b).select(a, b)
}

impl BitAnd for Mask {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Mask {
    type Output = Self;

    #[inline(always)]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Not for Mask {
    type Output = Self;

    #[inline(always)]
    fn not(self) -> Self {
        Self(!self.0)
    }
}

/// An optimisation barrier. An optimiser that knew a mask to have only two values would branch on it.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
#[allow(unsafe_code)]
#[inline(always)]
fn hide(mut value: u64) -> u64 {
    // SAFETY: The assembly is a comment. It leaves its one register as it was.
    unsafe { std::arch::asm!("/* {0} */", inout(reg) value, options(pure, nomem, nostack, preserves_flags)) };
    value
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
use std::hint::black_box as hide;
