//! Moving bytes into lanes, and out of them.

use std::mem::transmute;

use super::super::{GROUP, Vector, and, and_not, left_64, or, right_64, splat_64, transpose};

/// The size of a vector.
pub(super) const BYTES: usize = 8 * GROUP;

/// Eight bytes of each operation: a vector for each group.
pub(super) type Word = [Vector; 4];

pub(super) const ZERO: Vector = from_bytes([0; BYTES]);

#[allow(unsafe_code)]
pub(crate) const fn from_bytes(bytes: [u8; BYTES]) -> Vector {
    // SAFETY: the types have the same size, and any bits are a valid vector.
    unsafe { transmute(bytes) }
}

#[allow(unsafe_code)]
pub(crate) const fn to_bytes(vector: Vector) -> [u8; BYTES] {
    // SAFETY: the types have the same size, and any bits are valid bytes.
    unsafe { transmute(vector) }
}

vectorised! {
    /// Fills one group of `words` from its operations' `strings`, which have eight bytes for each word.
    #[inline]
    pub(super) fn gather(strings: [&[u8]; GROUP], words: &mut [Word], group: usize) {
        for (block, words) in words.chunks_mut(GROUP).enumerate() {
            let mut rows = [ZERO; GROUP];
            for (row, string) in rows.iter_mut().zip(strings) {
                let rest = &string[BYTES * block..];
                *row = from_bytes(rest.first_chunk().copied().unwrap_or_else(|| {
                    let mut padded = [0; BYTES];
                    padded[..rest.len()].copy_from_slice(rest);
                    padded
                }));
            }
            for (word, column) in words.iter_mut().zip(transpose(rows)) {
                word[group] = column;
            }
        }
    }

    /// The reverse: writes `count` of one group's vectors to the start of its operations' `strings`.
    #[inline]
    pub(super) fn scatter<const LENGTH: usize>(
        vector: impl Fn(usize) -> Vector,
        count: usize,
        strings: &mut [[u8; LENGTH]; GROUP],
    ) {
        for block in 0..count.div_ceil(GROUP) {
            let mut columns = [ZERO; GROUP];
            for (at, column) in columns.iter_mut().enumerate() {
                *column = vector((GROUP * block + at).min(count - 1));
            }
            for (string, row) in strings.iter_mut().zip(transpose(columns)) {
                let length = LENGTH.min(BYTES);
                string[BYTES * block..][..length].copy_from_slice(&to_bytes(row)[..length]);
            }
        }
    }

    /// Between a [`Word`] and its four 16-bit quarters, each with all the operations. It is its own inverse.
    #[inline]
    pub(super) fn turn([a, b, c, d]: Word) -> Word {
        let swap = |x, y, bits, lower| {
            let (bits, lower) = (splat_64(bits), splat_64(lower));
            (or(and(lower, x), and_not(lower, left_64(y, bits))), or(and(lower, right_64(x, bits)), and_not(lower, y)))
        };
        let ((a, c), (b, d)) = (swap(a, c, 32, 0xffff_ffff), swap(b, d, 32, 0xffff_ffff));
        let ((a, b), (c, d)) = (swap(a, b, 16, 0xffff_0000_ffff), swap(c, d, 16, 0xffff_0000_ffff));
        [a, b, c, d]
    }
}
