//! Moving bytes into lanes, and out of them.

use std::{
    arch::x86_64::{
        __m512i, _mm512_mask_blend_epi16 as blend_16, _mm512_mask_blend_epi32 as blend_32,
        _mm512_shuffle_i64x2, _mm512_slli_epi32, _mm512_slli_epi64, _mm512_srli_epi32, _mm512_srli_epi64,
        _mm512_unpackhi_epi64, _mm512_unpacklo_epi64,
    },
    mem::transmute,
};

pub(super) type Vector = __m512i;
/// Eight bytes of each operation: a vector for each group.
pub(super) type Word = [Vector; 4];

pub(super) const ZERO: Vector = from_bytes([0; 64]);

#[allow(unsafe_code)]
pub(super) const fn from_bytes(bytes: [u8; 64]) -> Vector {
    // SAFETY: the types have the same size, and any bits are a valid vector.
    unsafe { transmute(bytes) }
}

#[allow(unsafe_code)]
pub(super) const fn to_bytes(vector: Vector) -> [u8; 64] {
    // SAFETY: the types have the same size, and any bits are valid bytes.
    unsafe { transmute(vector) }
}

vectorised! {
    /// Fills one group of `words` from its operations' `strings`, which have eight bytes for each word.
    #[inline]
    pub(super) fn gather(strings: [&[u8]; 8], words: &mut [Word], group: usize) {
        for (block, words) in words.chunks_mut(8).enumerate() {
            let mut rows = [ZERO; 8];
            for (row, string) in rows.iter_mut().zip(strings) {
                let rest = &string[64 * block..];
                *row = from_bytes(rest.first_chunk().copied().unwrap_or_else(|| {
                    let mut padded = [0; 64];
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
    pub(super) fn scatter<const BYTES: usize>(
        vector: impl Fn(usize) -> Vector,
        count: usize,
        strings: &mut [[u8; BYTES]; 8],
    ) {
        for block in 0..count.div_ceil(8) {
            let mut columns = [ZERO; 8];
            for (column, at) in columns.iter_mut().zip(8 * block..count) {
                *column = vector(at);
            }
            for (string, row) in strings.iter_mut().zip(transpose(columns)) {
                let length = BYTES.min(64);
                string[64 * block..][..length].copy_from_slice(&to_bytes(row)[..length]);
            }
        }
    }

    /// Between a [`Word`] and its four 16-bit quarters, each with all 32 operations. It is its own inverse.
    #[inline]
    pub(super) fn turn([a, b, c, d]: Word) -> Word {
        let halves = |x, y| {
            (blend_32(0xaaaa, x, _mm512_slli_epi64::<32>(y)), blend_32(0xaaaa, _mm512_srli_epi64::<32>(x), y))
        };
        let quarters = |x, y| {
            let odd = 0xaaaa_aaaa;
            (blend_16(odd, x, _mm512_slli_epi32::<16>(y)), blend_16(odd, _mm512_srli_epi32::<16>(x), y))
        };
        let ((a, c), (b, d)) = (halves(a, c), halves(b, d));
        let ((a, b), (c, d)) = (quarters(a, b), quarters(c, d));
        [a, b, c, d]
    }

    /// Of eight rows of eight 64-bit numbers.
    #[inline]
    fn transpose(rows: [Vector; 8]) -> [Vector; 8] {
        let mut next = rows;
        for pair in 0..4 {
            next[pair] = _mm512_unpacklo_epi64(rows[2 * pair], rows[2 * pair + 1]);
            next[pair + 4] = _mm512_unpackhi_epi64(rows[2 * pair], rows[2 * pair + 1]);
        }
        for _ in 0..2 {
            let rows = next;
            for pair in 0..4 {
                next[pair] = _mm512_shuffle_i64x2::<0b10_00_10_00>(rows[2 * pair], rows[2 * pair + 1]);
                next[pair + 4] = _mm512_shuffle_i64x2::<0b11_01_11_01>(rows[2 * pair], rows[2 * pair + 1]);
            }
        }
        next
    }
}
