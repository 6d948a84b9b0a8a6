//! Montgomery arithmetic on eight numbers at once, one in each 64-bit lane. No branch and no address depends on them.
//!
//! A number is 40 limbs of 52 bits, least first, so R is 2^2080. IFMA multiplies the low 52 bits of two lanes, and adds the low or
//! the high 52 bits of the product to a third.

#![allow(unsafe_code)]

#[cfg(test)]
mod tests;

use std::{
    arch::x86_64::{
        __m512i, _mm512_add_epi64 as add, _mm512_and_si512 as and, _mm512_madd52hi_epu64 as add_high,
        _mm512_madd52lo_epu64 as add_low, _mm512_set1_epi64 as splat, _mm512_srai_epi64 as shift_right,
        _mm512_sub_epi64 as subtract,
    },
    array::from_fn,
    mem::transmute,
};

use crate::Number;

const LIMBS: usize = 40;
const LOW_52: i64 = (1 << 52) - 1;

type Limbs = [__m512i; LIMBS];
type Lanes = [[i64; 8]; LIMBS];

/// Each of `bases` to the power of 65,537.
pub(crate) fn raise_all(modulus: &Number, bases: &[&Number]) -> Option<Vec<Number>> {
    let can = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
    // SAFETY: the processor has the features that this function is compiled for.
    (can && modulus[0] >= 0x80 && modulus[255] % 2 == 1).then(|| unsafe { raise(&to_limbs(modulus), bases) })
}

#[target_feature(enable = "avx512ifma")]
fn raise(m: &[i64; LIMBS], bases: &[&Number]) -> Vec<Number> {
    // Each step of Newton's doubles the number of bits in which this is 1/m.
    let inverse = (0..6).fold(1i64, |x, _| x.wrapping_mul(2i64.wrapping_sub(m[0].wrapping_mul(x))));
    let times = |a: &Limbs, b: &Limbs| multiply(a, b, m, inverse.wrapping_neg());
    // 2^2047 is below m. Doubling it gives 2^65 R, and squaring that five times gives 2^2080 R.
    let power = from_fn(|at| splat(if at == LIMBS - 1 { 1 << (2047 % 52) } else { 0 }));
    let power = (2047..2080 + 65).fold(power, |x: Limbs, _| reduce(x.map(|limb| add(limb, limb)), m));
    let r_squared = (0..5).fold(power, |x, _| times(&x, &x));

    let mut powers = Vec::with_capacity(bases.len());
    for bases in bases.chunks(8) {
        let limbs: [_; 8] = from_fn(|lane| to_limbs(bases[lane % bases.len()]));
        // SAFETY: both are plain integers.
        let base = unsafe { transmute::<Lanes, Limbs>(from_fn(|at| from_fn(|lane| limbs[lane][at]))) };
        let squared = (0..16).fold(times(&base, &r_squared), |x, _| times(&x, &x));
        // SAFETY: likewise.
        let power = unsafe { transmute::<Limbs, Lanes>(reduce(times(&squared, &base), m)) };
        powers.extend((0..bases.len()).map(|lane| from_limbs(from_fn(|at| power[at][lane]))));
    }
    powers
}

/// ab/R modulo m, given -1/m. With a and b below 2m, so is the result, since R is above 4m. A limb of the sum gathers at most 160
/// terms of 52 bits and one carry, so it stays below 2^60.
#[target_feature(enable = "avx512ifma")]
fn multiply(a: &Limbs, b: &Limbs, m: &[i64; LIMBS], minus_inverse: i64) -> Limbs {
    let mut sum = [splat(0); LIMBS];
    for &b in b {
        // Adds a b + q m, where q makes the lowest limb zero, and drops that limb.
        let lowest = add_low(sum[0], a[0], b);
        let q = add_low(splat(0), lowest, splat(minus_inverse));
        for at in 0..LIMBS - 1 {
            let with_b = add_high(add_low(sum[at + 1], a[at + 1], b), a[at], b);
            sum[at] = add_high(add_low(with_b, splat(m[at + 1]), q), splat(m[at]), q);
        }
        sum[LIMBS - 1] = add_high(add_high(splat(0), a[LIMBS - 1], b), splat(m[LIMBS - 1]), q);
        sum[0] = add(sum[0], shift_right::<52>(add_low(lowest, splat(m[0]), q)));
    }
    carry(sum)
}

/// Takes a number below 2m to below m.
#[target_feature(enable = "avx512ifma")]
fn reduce(x: Limbs, m: &[i64; LIMBS]) -> Limbs {
    let less = carry(from_fn(|at| subtract(x[at], splat(m[at]))));
    let is_negative = shift_right::<63>(less[LIMBS - 1]);
    carry(from_fn(|at| add(less[at], and(is_negative, splat(m[at])))))
}

/// Leaves 52 bits in each limb but the last, which keeps the sign.
#[target_feature(enable = "avx512ifma")]
fn carry(mut x: Limbs) -> Limbs {
    for at in 0..LIMBS - 1 {
        (x[at], x[at + 1]) = (and(x[at], splat(LOW_52)), add(x[at + 1], shift_right::<52>(x[at])));
    }
    x
}

fn to_limbs(number: &Number) -> [i64; LIMBS] {
    let bytes: [u8; 264] = from_fn(|at| if at < 256 { number[255 - at] } else { 0 });
    let word = |from: usize| i64::from_le_bytes(*bytes[from..].first_chunk().expect("it is padded"));
    from_fn(|at| word(at * 52 / 8) >> (at * 52 % 8) & LOW_52)
}

/// Two limbs fill 13 bytes.
fn from_limbs(limbs: [i64; LIMBS]) -> Number {
    let pair = |at: usize| (i128::from(limbs[2 * at + 1]) << 52 | i128::from(limbs[2 * at])).to_le_bytes();
    let bytes: [[u8; 13]; LIMBS / 2] = from_fn(|at| *pair(at).first_chunk().expect("it has 16"));
    from_fn(|at| bytes.as_flattened()[255 - at])
}
