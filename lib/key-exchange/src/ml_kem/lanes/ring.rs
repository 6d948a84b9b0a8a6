//! Polynomials modulo q and X^256 + 1, with a different one in each 16-bit lane.
//!
//! A coefficient is any signed number that is congruent to it. Each function gives the bounds that keep those within 16
//! bits, which hold a little over 9q.

use std::arch::x86_64::_mm_cvtsi32_si128 as count;

use super::{
    super::{
        Vector, add, and, high, high_unsigned, left, low, min_unsigned, or, right, right_signed, splat,
        subtract,
    },
    layout::{Word, ZERO, turn},
};

pub(crate) const Q: i16 = 3329;
/// Modulo 2^16.
const Q_INVERSE: i16 = -3327;
/// 2^32 / 128, modulo q.
const INVERSE_NTT_FACTOR: i16 = 1441;

/// 17 to the power of each index's seven bits in reverse, times 2^16, from -q/2 to q/2.
const ZETAS: [i16; 128] = {
    let q = Q as i32;
    let (mut zetas, mut exponent, mut power) = ([0; 128], 0u8, (1 << 16) % q);
    while exponent < 128 {
        zetas[exponent.reverse_bits() as usize >> 1] = (if power > q / 2 { power - q } else { power }) as i16;
        (exponent, power) = (exponent + 1, power * 17 % q);
    }
    zetas
};

pub(super) type Poly = [Vector; 256];

vectorised! {
    /// Algorithm 9, of noise. Each of its seven layers adds less than q. The result is from 0 to q.
    pub(super) fn ntt(poly: &mut Poly) {
        for half in [128, 64, 32, 16, 8, 4, 2] {
            for (block, zeta) in poly.chunks_exact_mut(2 * half).zip(&ZETAS[128 / half..]) {
                let (first, second) = block.split_at_mut(half);
                for (a, b) in first.iter_mut().zip(second) {
                    let product = times(*b, splat(*zeta));
                    (*a, *b) = (add(*a, product), subtract(*a, product));
                }
            }
        }
        for coefficient in poly {
            *coefficient = reduce(*coefficient);
        }
    }

    /// Algorithm 10, times the 2^16 that [`add_product`] has divided by. Sums start within q and double with each layer, so
    /// every third layer reduces them. The result is within 2q.
    pub(super) fn inverse_ntt(poly: &mut Poly) {
        for coefficient in poly.iter_mut() {
            *coefficient = times(*coefficient, splat(INVERSE_NTT_FACTOR));
        }
        for half in [2, 4, 8, 16, 32, 64, 128] {
            for (block, zeta) in poly.chunks_exact_mut(2 * half).zip(ZETAS[..256 / half].iter().rev()) {
                let (first, second) = block.split_at_mut(half);
                for (a, b) in first.iter_mut().zip(second) {
                    let sum = add(*a, *b);
                    *b = times(subtract(*b, *a), splat(*zeta));
                    *a = if half == 8 || half == 64 { reduce(sum) } else { sum };
                }
            }
        }
    }

    /// Adds the product of algorithm 11, over 2^16. That moves `sum` by less than 2q, if `a` and `b` have twelve bits.
    pub(super) fn add_product(sum: &mut Poly, a: &Poly, b: &Poly) {
        let factors = a.as_chunks().0.iter().zip(b.as_chunks().0);
        for (at, ([even, odd], (&[a0, a1], &[b0, b1]))) in sum.as_chunks_mut().0.iter_mut().zip(factors).enumerate() {
            let gamma = splat(if at % 2 == 0 { ZETAS[64 + at / 2] } else { -ZETAS[64 + at / 2] });
            *even = add(*even, add(times(a0, b0), times(times(a1, b1), gamma)));
            *odd = add(*odd, add(times(a0, b1), times(a1, b0)));
        }
    }

    /// Adds q/2, rounded up, for each of `bits` that is one.
    pub(super) fn add_message(poly: &mut Poly, bits: &Poly) {
        for (coefficient, bit) in poly.iter_mut().zip(bits) {
            *coefficient = add(*coefficient, low(*bit, splat(Q / 2 + 1)));
        }
    }

    /// Ones in the lanes where some coefficient, of twelve bits, is q or more.
    pub(super) fn unreduced_lanes(poly: &Poly) -> Vector {
        let mut signs = ZERO;
        for coefficient in poly {
            signs = or(signs, subtract(splat(Q - 1), *coefficient));
        }
        right_signed::<15>(signs)
    }

    /// ByteDecode (algorithm 6), without reducing. Every `BITS` words hold 64 coefficients.
    pub(super) fn decode<const BITS: usize>(words: &[Word], poly: &mut Poly) {
        let mut quarters = [[ZERO; 4]; 13];
        for (words, coefficients) in words.chunks(BITS).zip(poly.as_chunks_mut::<64>().0) {
            for (quarters, word) in quarters.iter_mut().zip(words) {
                *quarters = turn(*word);
            }
            let quarters = quarters.as_flattened();
            for (index, coefficient) in coefficients.iter_mut().enumerate() {
                let (at, shift) = (index * BITS / 16, index * BITS % 16);
                let bits = or(shift_right(quarters[at], shift), shift_left(quarters[at + 1], 16 - shift));
                *coefficient = and(bits, splat((1 << BITS) - 1));
            }
        }
    }

    /// Compress, and then ByteEncode (algorithm 5).
    pub(super) fn compress<const BITS: usize>(poly: &Poly, words: &mut [Word]) {
        for (words, coefficients) in words.chunks_mut(BITS).zip(poly.as_chunks::<64>().0) {
            let mut quarters = [[ZERO; 4]; 11];
            for (index, coefficient) in coefficients.iter().enumerate() {
                let (at, shift) = (index * BITS / 16, index * BITS % 16);
                let (bits, quarters) = (round::<BITS>(*coefficient), quarters.as_flattened_mut());
                quarters[at] = or(quarters[at], shift_left(bits, shift));
                quarters[at + 1] = shift_right(bits, 16 - shift);
            }
            for (word, quarters) in words.iter_mut().zip(quarters) {
                *word = turn(quarters);
            }
        }
    }

    /// The nearest whole number to `x` times 2^BITS / q, modulo 2^BITS, for any `x`. The quotient is estimated, at most one
    /// too low, and the remainder corrects it.
    #[inline]
    fn round<const BITS: usize>(x: Vector) -> Vector {
        let x = reduce(x);
        let x = min_unsigned(x, subtract(x, splat(Q)));
        let estimate = high_unsigned(x, splat(const { (((1 << (16 + BITS)) + Q as i32 / 2) / Q as i32) as i16 }));
        let remainder = subtract(add(shift_left(x, BITS), splat(Q / 2)), low(estimate, splat(Q)));
        let minus_correction = right_signed::<15>(subtract(splat(Q - 1), remainder));
        and(subtract(estimate, minus_correction), splat((1 << BITS) - 1))
    }

    /// `a` times `b` over 2^16, by Montgomery's method. It is within q if the product is within 2^15 q.
    #[inline]
    fn times(a: Vector, b: Vector) -> Vector {
        subtract(high(a, b), high(low(a, low(b, splat(Q_INVERSE))), splat(Q)))
    }

    /// From 0 to q, for any `x`, by Barrett's method. The factor is 2^26 / q.
    #[inline]
    fn reduce(x: Vector) -> Vector {
        subtract(x, low(right_signed::<10>(high(x, splat(20159))), splat(Q)))
    }

    /// A shift by 16 gives zero.
    #[inline]
    fn shift_left(x: Vector, bits: usize) -> Vector {
        left(x, count(bits as i32))
    }

    #[inline]
    pub(super) fn shift_right(x: Vector, bits: usize) -> Vector {
        right(x, count(bits as i32))
    }
}

#[cfg(test)]
mod tests {
    use super::{super::layout::to_bytes, *};

    vectorised! {
        fn check_every_number() {
            let first = |vector| i32::from(i16::from_le_bytes(*to_bytes(vector).first_chunk().unwrap()));
            let q = i32::from(Q);
            for number in i16::MIN..=i16::MAX {
                let (x, residue) = (splat(number), i32::from(number).rem_euclid(q));
                assert!((0..=q).contains(&first(reduce(x))) && first(reduce(x)) % q == residue);
                assert_eq!(first(round::<10>(x)), ((residue << 10) + q / 2) / q % 1024);
                assert_eq!(first(round::<4>(x)), ((residue << 4) + q / 2) / q % 16);
                for factor in ZETAS.into_iter().chain([INVERSE_NTT_FACTOR, Q - 1]) {
                    let product = first(times(x, splat(factor)));
                    assert!(product.abs() < q && ((product << 16) - residue * i32::from(factor)) % q == 0);
                }
            }
        }
    }

    #[test]
    #[allow(unsafe_code)]
    fn reducing_rounding_and_multiplying_are_right_for_every_number() {
        if super::super::super::is_available() {
            // SAFETY: the processor has the features that this function is compiled for.
            unsafe { check_every_number() }
        }
    }
}
