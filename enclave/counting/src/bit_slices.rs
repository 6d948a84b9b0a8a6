//! Bit slicing: the same bit of many records, side by side, so that one logical operation acts on all of them.
//!
//! A number in each record is then a list of slices, least significant first. Comparing such numbers needs only AND, OR
//! and XOR, so there is no condition for a compiler to branch on.

use std::{
    array,
    ops::{BitAnd, BitOr, BitXor, Not},
};

use zeroize::DefaultIsZeroes;

use crate::bits::word_at;

const WORDS: usize = 8;
/// How many records a slice covers.
pub(crate) const RECORDS: usize = 64 * WORDS;

/// One bit for each of [`RECORDS`] records.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(crate) struct Slice([u64; WORDS]);

impl DefaultIsZeroes for Slice {}

impl Slice {
    pub const NONE: Self = Self([0; WORDS]);
    pub const ALL: Self = Self([u64::MAX; WORDS]);

    /// The same public number in every record.
    pub fn constant(number: u64, bits: usize) -> impl Iterator<Item = Self> {
        (0..bits).map(move |bit| if number >> bit & 1 == 1 { Self::ALL } else { Self::NONE })
    }

    /// In how many records the bit is set.
    #[inline(always)]
    pub fn count(self) -> u64 {
        self.0.into_iter().fold(0, |sum, word| sum.wrapping_add(word.count_ones().into()))
    }

    #[inline(always)]
    fn map(self, change: impl Fn(u64) -> u64) -> Self {
        Self(array::from_fn(|at| change(self.0[at])))
    }

    #[inline(always)]
    fn zip(self, other: Self, join: impl Fn(u64, u64) -> u64) -> Self {
        Self(array::from_fn(|at| join(self.0[at], other.0[at])))
    }
}

/// Turns up to [`RECORDS`] records of `record_bytes` each into one slice for each of their bits.
pub(crate) fn transpose(records: &[u8], record_bytes: usize) -> Vec<Slice> {
    let mut slices = vec![Slice::NONE; record_bytes.next_multiple_of(8) * 8];
    for (word, square) in slices.as_chunks_mut::<64>().0.iter_mut().enumerate() {
        for (number, record) in records.chunks_exact(record_bytes).enumerate() {
            square[number % 64].0[number / 64] = word_at(record, 8 * word);
        }
        // A square of bits is transposed by exchanging its off-diagonal quarters, and then doing so within each.
        let mut low_halves = u64::MAX;
        for side in [32, 16, 8, 4, 2, 1] {
            low_halves ^= low_halves << side;
            for top in (0..64).filter(|row| row & side == 0) {
                let moved = square[top].zip(square[top + side], |a, b| (a >> side ^ b) & low_halves);
                square[top] = square[top] ^ moved.map(|word| word << side);
                square[top + side] = square[top + side] ^ moved;
            }
        }
    }
    slices
}

/// The records in which the number `a` is above `b`.
pub(crate) fn is_above(a: &[Slice], b: impl IntoIterator<Item = Slice>) -> Slice {
    a.iter().zip(b).fold(Slice::NONE, |so_far, (a, b)| *a & !b | !(*a ^ b) & so_far)
}

/// Sets `matches[value × stride]` to those records of `among` in which `number` has that value.
pub(crate) fn one_hot(number: &[Slice], among: Slice, matches: &mut [Slice], stride: usize) {
    matches[0] = among;
    for (bit, slice) in number.iter().enumerate() {
        for without in (0..stride << bit).step_by(stride) {
            matches[without + (stride << bit)] = matches[without] & *slice;
            matches[without] = matches[without] & !*slice;
        }
    }
}

impl BitAnd for Slice {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        self.zip(other, |a, b| a & b)
    }
}

impl BitOr for Slice {
    type Output = Self;

    #[inline(always)]
    fn bitor(self, other: Self) -> Self {
        self.zip(other, |a, b| a | b)
    }
}

impl BitXor for Slice {
    type Output = Self;

    #[inline(always)]
    fn bitxor(self, other: Self) -> Self {
        self.zip(other, |a, b| a ^ b)
    }
}

impl Not for Slice {
    type Output = Self;

    #[inline(always)]
    fn not(self) -> Self {
        self.map(|word| !word)
    }
}
