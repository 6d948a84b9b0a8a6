//! The sampler against pinned answers, its own mass function and another library. Seeds are fixed.

use std::collections::BTreeMap;

use prio::dp::Rational;
use prio::dp::distributions::DiscreteGaussian;
use privacy::{MAX_VARIANCE, Noise};
use rand::SeedableRng;
use rand::distr::Distribution;
use rand_chacha::ChaCha8Rng;

/// The answers come from a separate implementation of ChaCha20 and the sampler, with 80 decimal digits.
#[test]
fn a_known_seed_gives_known_answers() {
    let mut noise = Noise::from_seed(std::array::from_fn(|i| i as u8));
    let mut six = |variance| [(); 6].map(|()| noise.gaussian(variance).unwrap());
    assert_eq!(six(0), [0; 6]);
    assert_eq!(six(1), [0, 0, -1, -1, -1, -1]);
    assert_eq!(six(34), [0, 0, 1, 8, 2, -2]);
    assert_eq!(six(702), [22, 16, 25, 77, 14, -3]);
    assert_eq!(six(MAX_VARIANCE), [388028, -672151, 455574, 963542, 304196, 1161284]);
    assert_eq!(noise.gaussian(MAX_VARIANCE + 1), None);
}

#[test]
fn draws_follow_the_mass_function() {
    for variance in [1, 2, 34, 702, 87_454, MAX_VARIANCE] {
        assert!(fits(variance, variance), "variance {variance}");
    }
}

#[test]
fn the_fit_notices_a_variance_that_is_two_percent_short() {
    assert!(!fits(688, 702));
}

#[test]
fn draws_cannot_be_told_from_those_of_prio() {
    const DRAWS: usize = 50_000;
    for deviation in [1, 26] {
        let variance = u64::from(deviation * deviation);
        let sampler = DiscreteGaussian::new(Rational::from_unsigned(deviation, 1u32).unwrap()).unwrap();
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let theirs = (0..DRAWS).map(|_| (i64::try_from(sampler.sample(&mut rng)).unwrap(), 1.0));
        let (ours, theirs) = (histogram(variance, draws(variance, DRAWS)), histogram(variance, theirs));
        assert!(ours.keys().eq(theirs.keys()));
        assert!(is_plausible(ours.values().zip(theirs.values()).map(|(a, b)| (a - b).powi(2) / (a + b))));
    }
}

/// Pearson's test of draws at one variance against the mass function of the `claimed` one.
fn fits(variance: u64, claimed: u64) -> bool {
    const DRAWS: usize = 1_000_000;
    let reach = 8 * claimed.isqrt() as i64;
    let mass = (-reach..=reach).map(|z| (z, (-(z as f64).powi(2) / (2.0 * claimed as f64)).exp()));
    let (mass, seen) = (histogram(claimed, mass), histogram(claimed, draws(variance, DRAWS)));
    let scale = DRAWS as f64 / mass.values().sum::<f64>();
    assert!(seen.keys().eq(mass.keys()));
    is_plausible(
        seen.values().zip(mass.values()).map(|(n, mass)| (n - mass * scale).powi(2) / (mass * scale)),
    )
}

fn draws(variance: u64, count: usize) -> impl Iterator<Item = (i64, f64)> {
    let mut noise = Noise::from_seed([3; 32]);
    (0..count).map(move |_| (noise.gaussian(variance).unwrap(), 1.0))
}

/// Sums weights into bins of one value each while σ is below 64, with the tails beyond 3σ pooled.
fn histogram(variance: u64, weighted: impl Iterator<Item = (i64, f64)>) -> BTreeMap<i64, f64> {
    let deviation = variance.isqrt() as i64;
    let (edge, width) = (3 * deviation, (deviation / 32).max(1));
    let mut bins = BTreeMap::new();
    for (z, weight) in weighted {
        *bins.entry(z.clamp(-edge, edge).div_euclid(width)).or_default() += weight;
    }
    bins
}

/// Whether the terms of a χ² statistic stay below its 99.99th percentile (by Wilson and Hilferty's formula).
fn is_plausible(terms: impl ExactSizeIterator<Item = f64>) -> bool {
    let freedom = (terms.len() - 1) as f64;
    let (statistic, spread) = (terms.sum::<f64>(), 2.0 / (9.0 * freedom));
    println!("χ² = {statistic:.1} with {freedom} degrees of freedom");
    statistic < freedom * (1.0 - spread + 3.72 * spread.sqrt()).powi(3)
}
