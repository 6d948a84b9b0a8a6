//! The discrete Gaussian, drawn in a time that does not depend on what is drawn (P8).
//!
//! This is rejection sampling from a uniform distribution. A trial draws z uniformly within 13σ, and keeps it with
//! probability exp(−z²/2σ²). Every trial that is kept does the same work, and trials are independent, so those that
//! were rejected say nothing about it. The probability is computed in 128-bit fixed point, as a product
//! with one factor for each bit of z² (as in section 6 of Ducas, Durmus, Lepoint and Lyubashevsky, *Lattice Signatures
//! and Bimodal Gaussians*). There is no floating point.

use std::collections::BTreeMap;

use chacha20::ChaCha20Rng;
use chacha20::rand_core::{Rng, SeedableRng};
use constant_time::{Mask, classify};

/// The largest variance that can be drawn: a standard deviation of about a million.
pub const MAX_VARIANCE: u64 = 1 << 40;

/// A bound on the total variation distance between one draw and the exact discrete Gaussian: 2^-112.
///
/// The tails beyond 13σ hold less than 2^-120. Each probability is within 2^-118 of the truth, and at least one trial
/// in twelve is kept, so rounding moves the distribution by less than 2^-114.
pub const SAMPLER_ERROR: f64 = 1.0 / (1u128 << 112) as f64;

/// No draw is more than about this many standard deviations from zero.
const TAIL_CUT: u64 = 13;
/// Stands for 1 in fixed point, whose unit is 2^-128.
const ONE: u128 = u128::MAX;

/// A stream of noise. Whoever knows it can undo a release, so it cannot be printed or cloned, and its key
/// is wiped on drop.
pub struct Noise {
    random: ChaCha20Rng,
    by_variance: BTreeMap<u64, Gaussian>,
}

/// The public constants for one variance.
struct Gaussian {
    /// The largest magnitude that is drawn.
    reach: u64,
    /// exp(−2^i/2σ²) in fixed point, for each bit i that z² can have.
    factors: Vec<u128>,
}

impl Noise {
    /// The seed must be secret and serve one release: the same noise on two sets of counts reveals their
    /// exact difference.
    pub fn from_seed(mut seed: [u8; 32]) -> Self {
        classify(&mut seed);
        Self { random: ChaCha20Rng::from_seed(seed), by_variance: BTreeMap::new() }
    }

    /// Draws z with probability proportional to exp(−z²/2·variance), up to [`SAMPLER_ERROR`]. `None` above
    /// [`MAX_VARIANCE`]. Variance 0 gives 0 and leaves the stream alone.
    #[inline(never)]
    pub fn gaussian(&mut self, variance: u64) -> Option<i64> {
        if variance == 0 || variance > MAX_VARIANCE {
            return (variance == 0).then_some(0);
        }
        let gaussian = self.by_variance.entry(variance).or_insert_with(|| Gaussian::new(variance));
        let values = 2 * gaussian.reach + 1;
        loop {
            // Rejections may be seen. A rejected value is thrown away, and the next is independent of it.
            let uniform = u64::from(self.random.next_u32()) & (values.next_power_of_two() - 1);
            if !Mask::new(uniform < values).declassify() {
                continue;
            }
            let z = uniform.wrapping_sub(gaussian.reach);
            let coin = [self.random.next_u64(), self.random.next_u64()];
            // The products only fall, so a trial can be rejected early. One that is kept computes them all.
            let mut products = gaussian.products(z.wrapping_mul(z));
            if products.all(|product| Mask::less(&coin, &words(product)).declassify()) {
                return Some(z.cast_signed());
            }
        }
    }
}

impl Gaussian {
    fn new(variance: u64) -> Self {
        let reach = (TAIL_CUT * TAIL_CUT * variance).isqrt() + 1;
        let denominator = 2 * u128::from(variance);
        let mut factor = ONE;
        let factors = (0..=(reach * reach).ilog2()).map(|bit| {
            // The series is accurate up to 1/2, where every first factor lies. Later ones are squares.
            let is_small = 2 << bit <= denominator;
            factor = if is_small { exp_of_minus(1 << bit, denominator) } else { multiply(factor, factor) };
            factor
        });
        Self { reach, factors: factors.collect() }
    }

    /// Multiplies once for each bit of `square`, highest first, by the bit's factor or by one. The last product is
    /// exp(−`square`/2σ²) in fixed point.
    fn products(&self, square: u64) -> impl Iterator<Item = u128> {
        self.factors.iter().enumerate().rev().scan(ONE, move |product, (bit, factor)| {
            let is_set = Mask::new(square >> bit & 1 == 1);
            let [low, high] = words(*factor).map(|word| u128::from(is_set.select(word, u64::MAX)));
            *product = multiply(*product, high << 64 | low);
            Some(*product)
        })
    }
}

/// exp(−`numerator`/`denominator`) in fixed point, for a public ratio of at most 1/2, by 32 terms of its series.
fn exp_of_minus(numerator: u128, denominator: u128) -> u128 {
    (1..=32).rev().fold(ONE, |rest, term| {
        let divisor = denominator * term;
        ONE - (rest / divisor * numerator + rest % divisor * numerator / divisor)
    })
}

/// The product of two fixed-point numbers, at most three units too low.
#[inline(always)]
fn multiply(a: u128, b: u128) -> u128 {
    let ([a_low, a_high], [b_low, b_high]) = (words(a).map(u128::from), words(b).map(u128::from));
    (a_high * b_high).wrapping_add((a_high * b_low) >> 64).wrapping_add((a_low * b_high) >> 64)
}

/// Least significant first.
#[inline(always)]
fn words(number: u128) -> [u64; 2] {
    [number as u64, (number >> 64) as u64]
}

#[cfg(test)]
mod tests {
    use num_bigint::{BigInt, BigUint};

    use super::*;

    /// exp(−`numerator`/`denominator`) in units of 2^-128, from the series of its reciprocal in unbounded integers.
    fn exactly(numerator: u64, denominator: u64) -> BigUint {
        let one = BigUint::from(1u8) << 400u32;
        let (mut term, mut sum) = (one.clone(), one.clone());
        for count in 1..600u64 {
            term = term * numerator / denominator / count;
            sum += &term;
        }
        (one << 128u32) / sum
    }

    /// These are the three claims from which [`SAMPLER_ERROR`] follows.
    #[test]
    fn the_tails_the_rounding_and_the_rate_of_rejection_are_within_the_stated_error() {
        let mut random = ChaCha20Rng::from_seed([0; 32]);
        let powers = (1..=40).flat_map(|bits| [(1 << bits) - 1, 1 << bits]);
        for variance in (1..=40).chain(powers).chain([702, 87_454]) {
            let gaussian = Gaussian::new(variance);
            let reach = gaussian.reach;
            // P[|Z| ≥ t] ≤ 2·exp(−t²/2σ²), and the weights of all integers add up to at least √(2π)·σ.
            assert!(exactly(reach * reach, 2 * variance) < BigUint::from(1u8 << 7));
            assert!(12.0 * (std::f64::consts::TAU * variance as f64).sqrt() >= (2 * reach + 1) as f64);
            for z in (0..40).map(|_| random.next_u64() % reach).chain([0, 1, reach]) {
                let error =
                    BigInt::from(exactly(z * z, 2 * variance)) - gaussian.products(z * z).last().unwrap();
                assert!(error.bits() <= 10, "{error} units at {z}, for variance {variance}");
            }
        }
    }
}
