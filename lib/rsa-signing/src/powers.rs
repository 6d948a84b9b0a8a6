//! Raising to a secret power, with p in the even lanes and q in the odd ones.

#![allow(unsafe_code)]

use std::{array::from_fn, hint::black_box};

use rsa_batch::{Moduli, Vector};

use crate::Half;

/// A way to take powers modulo the primes, which is nearly all of a signature's work. It holds only plain numbers.
pub(crate) trait Powers<V, const H: usize>: Sized + Send + Sync + 'static {
    /// `None` if the processor lacks its instructions.
    fn new(primes: &[&Half; 2]) -> Option<Self>;
    /// As [`power`], except that the base and the result are below eight times the prime.
    fn power(&self, primes: &Moduli<V, H>, base_r: &[V; H], exponents: &[Half; 2]) -> [V; H];
}

/// With the vectors' own multiplication.
pub(crate) struct Integers;

impl<V: Vector, const H: usize> Powers<V, H> for Integers {
    fn new(_: &[&Half; 2]) -> Option<Self> {
        Some(Self)
    }

    fn power(&self, primes: &Moduli<V, H>, base_r: &[V; H], exponents: &[Half; 2]) -> [V; H] {
        power(primes, base_r, exponents)
    }
}

/// Raises the even lanes to the first of `exponents`, and the odd ones to the second.
pub(crate) fn power<V: Vector, const N: usize>(
    moduli: &Moduli<V, N>,
    base_r: &[V; N],
    exponents: &[Half; 2],
) -> [V; N] {
    let one_r = moduli.times(&Moduli::load(&[&[1]]), &moduli.r_squared);
    power_by(|a, b| b.map_or_else(|| moduli.square(a), |b| moduli.times(a, b)), &one_r, base_r, exponents)
}

/// The same in any arithmetic, four bits at a time. With no second factor, `times` squares. Panics without AVX2.
#[inline]
pub(crate) fn power_by<V: Vector, const N: usize>(
    mut times: impl FnMut(&[V; N], Option<&[V; N]>) -> [V; N],
    one: &[V; N],
    base: &[V; N],
    exponents: &[Half; 2],
) -> [V; N] {
    assert!(is_x86_feature_detected!("avx2"));
    let mut table = [*one; 16];
    (1..16).for_each(|at| table[at] = times(&table[at - 1], Some(base)));
    let mut result = *one;
    for at in 0..2 * size_of::<Half>() {
        let digits = V::from_fn(|lane| u64::from(exponents[lane % 2][at / 2] >> (4 - at % 2 * 4) & 15));
        let second = times(&result, None);
        let fourth = times(&second, None);
        let eighth = times(&fourth, None);
        let sixteenth = times(&eighth, None);
        // SAFETY: the processor has AVX2.
        result = times(&sixteenth, Some(&unsafe { select_with_avx2(&table, digits) }));
    }
    result
}

/// Its closures are in a function without the feature, so that they are inlined in every profile.
#[target_feature(enable = "avx2")]
fn select_with_avx2<V: Vector, const N: usize>(table: &[[V; N]; 16], digits: V) -> [V; N] {
    select(table, digits)
}

/// The entry that each lane's digit names. It reads them all.
#[inline(always)]
fn select<V: Vector, const N: usize>(table: &[[V; N]; 16], digits: V) -> [V; N] {
    let mask = |entry: usize| {
        V::from_fn(|lane| ((digits.lane(lane) ^ entry as u64).wrapping_sub(1) >> 63).wrapping_neg())
    };
    // Hidden from the compiler, which might otherwise branch on them.
    let masks: [V; 16] = black_box(from_fn(mask));
    let mut chosen = [V::from_fn(|_| 0); N];
    // Eight masks stay in registers, and each limb is written twice.
    for (entries, masks) in table.as_chunks::<8>().0.iter().zip(masks.as_chunks::<8>().0) {
        for (at, chosen) in chosen.iter_mut().enumerate() {
            for (entry, mask) in entries.iter().zip(masks) {
                *chosen = V::from_fn(|lane| chosen.lane(lane) | entry[at].lane(lane) & mask.lane(lane));
            }
            // Otherwise the compiler takes its vectors across the limbs.
            black_box(chosen);
        }
    }
    chosen
}
