//! Arithmetic modulo p = 2^255 - 19 on eight numbers at once, one in each 64-bit lane.
//!
//! A number is five limbs, and limb `i` weighs 2^(52 i). IFMA multiplies the low 52 bits of two lanes, ignoring
//! the rest, and adds the low or the high 52 bits of the result to a third. Two types hold the bounds that this
//! needs: multiplying [`Factor`]s gives a [`Product`], and adding or carrying `Product`s gives a `Factor`.
//! Nothing else compiles, so each function's bounds can be checked by reading that function alone.
//!
//! No branch and no address depends on a number's value.

#[cfg(test)]
mod tests;

use std::{
    arch::x86_64::{
        __m512i, _mm512_add_epi64 as add, _mm512_and_si512 as and, _mm512_madd52hi_epu64 as add_high,
        _mm512_madd52lo_epu64 as add_low, _mm512_permutexvar_epi64, _mm512_set1_epi64 as splat,
        _mm512_sllv_epi64, _mm512_srai_epi64, _mm512_srli_epi64 as shift_right, _mm512_sub_epi64 as subtract,
        _mm512_xor_si512 as xor,
    },
    hint::black_box,
    mem::transmute,
};

use zeroize::Zeroize;

use super::{Vectors, base, curve};

pub(super) const VECTORS: Vectors = Vectors {
    name: "AVX-512 IFMA",
    available: || is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma"),
    multiply,
    lanes: LANES,
    fewest_peers: 2,
};

curve::define_multiply!("avx512ifma");
base::define_from_table!("avx512ifma");

const LANES: usize = 8;

const LOW_52: i64 = (1 << 52) - 1;
/// Bit 255 of a number is bit 47 of its top limb.
const LOW_47: i64 = (1 << 47) - 1;
const P: [i64; 5] = [LOW_52 - 18, LOW_52, LOW_52, LOW_52, LOW_47];

type Limbs = [__m512i; 5];

/// Numbers that are ready to be multiplied. The top limb is below 2^47 + 2^11, so the number is below 2p.
///
/// Only the low 52 bits of the other limbs count. The bits above have been carried already, and are not cleared
/// because IFMA ignores them.
#[derive(Clone, Copy)]
struct Factor(Limbs);

/// Numbers whose limbs are below 2^56. All their bits count.
#[derive(Clone, Copy)]
struct Product(Limbs);

/// All ones or all zeros in each lane.
#[derive(Clone, Copy)]
struct Choice(__m512i);

impl Factor {
    /// `n` in every lane.
    #[target_feature(enable = "avx512ifma")]
    fn small(n: u32) -> Self {
        Self(Product::small(n).0)
    }

    /// Little-endian numbers, without their top bits.
    #[target_feature(enable = "avx512ifma")]
    fn decode(numbers: &[[u8; 32]; LANES]) -> Self {
        let mut limbs = [[0; LANES]; 5];
        for (lane, bytes) in numbers.iter().enumerate() {
            let [a, b, c, d] = curve::words(bytes);
            limbs[0][lane] = a;
            limbs[1][lane] = a >> 52 | b << 12;
            limbs[2][lane] = b >> 40 | c << 24;
            limbs[3][lane] = c >> 28 | d << 36;
            limbs[4][lane] = d >> 16 & LOW_47 as u64;
        }
        Self(from_words(limbs))
    }

    /// Each number in little-endian bytes, below p.
    #[target_feature(enable = "avx512ifma")]
    fn encode(&self) -> [[u8; 32]; LANES] {
        let limbs = to_words(self.canonical());
        let mut numbers = [[0; 32]; LANES];
        for (lane, bytes) in numbers.iter_mut().enumerate() {
            let [a, b, c, d, e] = limbs.map(|limb| limb[lane]);
            let words = [a | b << 52, b >> 12 | c << 40, c >> 24 | d << 28, d >> 36 | e << 16];
            bytes.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        }
        numbers
    }

    /// For each lane, the one of the eight `numbers` that it `wants`. They are all read, and chosen among in registers.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn look_up([numbers]: &[Self; 1], wants: &[u64; LANES]) -> Self {
        let (wants, mut limbs) = (black_box(from_words([*wants; 5])[0]), numbers.0);
        for limb in &mut limbs {
            *limb = _mm512_permutexvar_epi64(wants, *limb);
        }
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn times(&self, other: &Self) -> Product {
        let mut columns = [splat(0); 10];
        for i in 0..5 {
            for j in 0..5 {
                accumulate(&mut columns, i + j, self.0[i], other.0[j]);
            }
        }
        fold(columns)
    }

    /// The same columns as [`times`](Self::times), from 15 products in place of 25.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn square(&self) -> Product {
        let mut columns = [splat(0); 10];
        for i in 0..5 {
            for j in i + 1..5 {
                accumulate(&mut columns, i + j, self.0[i], self.0[j]);
            }
        }
        for column in &mut columns {
            *column = add(*column, *column);
        }
        for i in 0..5 {
            accumulate(&mut columns, 2 * i, self.0[i], self.0[i]);
        }
        fold(columns)
    }

    /// The limbs of the number below p, with no stray bits.
    #[target_feature(enable = "avx512ifma")]
    fn canonical(&self) -> Limbs {
        let mut limbs = clear_carried(self.0);
        // The number is below 2p, so at most one p has to go: exactly when adding 19 reaches 2^255.
        let mut trial = limbs;
        trial[0] = add(trial[0], splat(19));
        let too_big = shift_right::<47>(ripple(trial)[4]);
        // Subtracting p is adding 19 and dropping bit 255.
        limbs[0] = add_low(limbs[0], too_big, splat(19));
        limbs = clear_carried(ripple(limbs));
        limbs[4] = and(limbs[4], splat(LOW_47));
        limbs
    }
}

impl Product {
    /// `n` in every lane.
    #[target_feature(enable = "avx512ifma")]
    fn small(n: u32) -> Self {
        Self([splat(n.into()), splat(0), splat(0), splat(0), splat(0)])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn carry(&self) -> Factor {
        carry(self.0)
    }

    /// The limbs stay below 2^57.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn plus(&self, other: &Self) -> Factor {
        let mut limbs = self.0;
        for (limb, other) in limbs.iter_mut().zip(other.0) {
            *limb = add(*limb, other);
        }
        carry(limbs)
    }

    /// Adds 2^10 p first. Its limbs are between 2^56 and 2^62, so no limb goes below zero or reaches 2^63.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn minus(&self, other: &Self) -> Factor {
        let mut limbs = self.0;
        for i in 0..5 {
            limbs[i] = subtract(add(limbs[i], splat(P[i] << 10)), other.0[i]);
        }
        carry(limbs)
    }

    /// `self + n * other`. Each limb gains two terms below 2^52, and so stays below 2^57.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn plus_multiple(&self, n: u32, other: &Factor) -> Factor {
        let [a, b, c, d, e] = self.0;
        let mut columns = [a, b, c, d, e, splat(0)];
        for i in 0..5 {
            accumulate(&mut columns, i, other.0[i], splat(n.into()));
        }
        // The sixth column is below 2^28, so all of its multiple is in the low half.
        let [a, b, c, d, e, sixth] = columns;
        carry([add_low(a, sixth, splat(19 << 5)), b, c, d, e])
    }
}

impl Choice {
    /// Bit `bit` of each of `words`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn from_bit(words: &[u64; LANES], bit: usize) -> Self {
        let signs = _mm512_sllv_epi64(from_words([*words; 5])[0], splat(63 - bit as i64));
        // The compiler must not learn that a lane has only two values, or it may branch on it.
        Self(black_box(_mm512_srai_epi64::<63>(signs)))
    }

    /// Reads both, whichever it picks.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn pick(self, if_zeros: &Factor, if_ones: &Factor) -> Factor {
        let mut limbs = if_zeros.0;
        for (limb, other) in limbs.iter_mut().zip(if_ones.0) {
            *limb = xor(*limb, and(self.0, xor(*limb, other)));
        }
        Factor(limbs)
    }
}

impl Zeroize for Factor {
    fn zeroize(&mut self) {
        self.0.zeroize();
    }
}

/// Adds `a * b` at column `at`: one term below 2^52 there, and one in the next.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn accumulate(columns: &mut [__m512i], at: usize, a: __m512i, b: __m512i) {
    columns[at] = add_low(columns[at], a, b);
    columns[at + 1] = add_high(columns[at + 1], a, b);
}

/// Folds the ten columns of a product of factors into five, by 2^260 = 19 * 2^5 (mod p).
///
/// A column starts with at most nine terms below 2^52 and gains two, so it stays below 2^56.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn fold(mut columns: [__m512i; 10]) -> Product {
    let (low, high) = columns.split_at_mut(5);
    for i in 0..4 {
        // The multiplication sees the low 52 bits. The rest move up a column.
        high[i + 1] = add(high[i + 1], shift_right::<52>(high[i]));
        accumulate(low, i, high[i], splat(19 << 5));
    }
    // The last column is the high half of the top limbs' product, and a carry. That is below 2^42 + 2^8, and
    // 19 * 2^5 is below 2^9.3, so all of their product is in the low half.
    Product([low[0], low[1], low[2], low[3], add_low(low[4], high[4], splat(19 << 5))])
}

/// Makes a factor of limbs that are below 2^63 - 2^21.
///
/// What lies beyond bit 255 is below 2^16, and goes to the bottom by 2^255 = 19 (mod p). That leaves the top limb
/// below 2^47 and the others below 2^63, so each carry is below 2^11.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn carry([a, b, c, d, e]: Limbs) -> Factor {
    Factor(ripple([add_low(a, shift_right::<47>(e), splat(19)), b, c, d, and(e, splat(LOW_47))]))
}

/// Adds what lies beyond each limb's 52 bits to the next limb, from the bottom up, without clearing it.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn ripple(mut limbs: Limbs) -> Limbs {
    for i in 0..4 {
        limbs[i + 1] = add(limbs[i + 1], shift_right::<52>(limbs[i]));
    }
    limbs
}

#[target_feature(enable = "avx512ifma")]
fn clear_carried(mut limbs: Limbs) -> Limbs {
    for limb in &mut limbs {
        *limb = and(*limb, splat(LOW_52));
    }
    limbs
}

#[allow(unsafe_code)]
fn from_words(words: [[u64; LANES]; 5]) -> Limbs {
    // SAFETY: the types have the same size, and any bits are a valid vector.
    unsafe { transmute(words) }
}

#[allow(unsafe_code)]
fn to_words(limbs: Limbs) -> [[u64; LANES]; 5] {
    // SAFETY: the types have the same size, and any bits are valid integers.
    unsafe { transmute(limbs) }
}
