//! The arithmetic against big integers, at the limbs' bounds, which random points never come near.

use num_bigint::{BigInt, Sign};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const ROUNDS: usize = 6_000;
const FACTOR: f64 = 1.01;
const PRODUCT: f64 = 0.501;

fn p() -> BigInt {
    (BigInt::from(1) << 255) - 19
}

fn modulo_p(number: BigInt) -> BigInt {
    (number % p() + p()) % p()
}

/// The most units that limb `i` may have, if it is at most `bound` times the next unit.
fn greatest(bound: f64, i: usize) -> i64 {
    (bound * UNIT[i + 1] / UNIT[i]) as i64
}

/// Lane 0 is near its greatest value throughout, and lane 1 near a multiple of p. In the others, each limb is at or
/// near its greatest value, small, or random. Signs vary by lane in the first two, and by limb in the rest.
fn extreme(rng: &mut StdRng, bound: f64) -> Limbs {
    let sign = |rng: &mut StdRng| if rng.random() { 1 } else { -1 };
    let signs = [sign(rng), sign(rng)];
    let near_p = if bound > 1.0 && rng.random() { from_fn(mask) } else { [0; 6] };
    let mut units = |i: usize, lane: usize| match (lane, rng.random_range(0..4)) {
        (0, _) => signs[0] * (greatest(bound, i) - rng.random_range(0..1000)),
        (1, _) => signs[1] * (near_p[i] + if i == 0 { rng.random_range(-40..40) } else { 0 }),
        (_, 0) => sign(rng) * greatest(bound, i),
        (_, 1) => sign(rng) * mask(i).min(greatest(bound, i)),
        (_, 2) => rng.random_range(-1..2),
        _ => sign(rng) * rng.random_range(0..=greatest(bound, i)),
    };
    from_doubles(from_fn(|i| from_fn(|lane| units(i, lane) as f64 * UNIT[i])))
}

/// Also checks that each limb is whole, and within `bound`.
fn number(limbs: Limbs, lane: usize, bound: f64) -> BigInt {
    let limb = |(i, limb): (usize, &[f64; LANES])| {
        let units = limb[lane] / UNIT[i];
        assert!(units.fract() == 0.0 && units.abs() <= greatest(bound, i) as f64, "limb {i} is {units}");
        BigInt::from(units as i64) << START[i]
    };
    modulo_p(to_doubles(limbs).iter().enumerate().map(limb).sum())
}

impl Factor {
    fn value(&self, lane: usize) -> BigInt {
        number(self.0, lane, FACTOR)
    }
}

impl Product {
    fn value(&self, lane: usize) -> BigInt {
        number(self.0, lane, PRODUCT)
    }
}

#[allow(unsafe_code)]
fn repeat(rounds: usize, round: unsafe fn(&mut StdRng)) {
    if !(VECTORS.available)() {
        return eprintln!("not tested: this processor lacks AVX2 or FMA");
    }
    let mut rng = StdRng::seed_from_u64(25519);
    // SAFETY: the rounds below need only the processor features that were just found.
    (0..rounds).for_each(|_| unsafe { round(&mut rng) });
}

#[test]
fn factors_multiply() {
    #[target_feature(enable = "avx2,fma")]
    fn round(rng: &mut StdRng) {
        let (a, b) = (Factor(extreme(rng, FACTOR)), Factor(extreme(rng, FACTOR)));
        for lane in 0..LANES {
            assert_eq!(a.times(&b).value(lane), a.value(lane) * b.value(lane) % p());
            assert_eq!(a.square().value(lane), a.value(lane).pow(2) % p());
        }
    }
    repeat(ROUNDS, round);
}

#[test]
fn products_add_and_subtract() {
    #[target_feature(enable = "avx2,fma")]
    fn round(rng: &mut StdRng) {
        let (a, b) = (Product(extreme(rng, PRODUCT)), Product(extreme(rng, PRODUCT)));
        let (c, n) = (Factor(extreme(rng, FACTOR)), (1 << 24) - 1);
        for lane in 0..LANES {
            let (x, y, z) = (&a.value(lane), &b.value(lane), &c.value(lane));
            assert_eq!(a.carry().value(lane), *x);
            assert_eq!(a.plus(&b).value(lane), modulo_p(x + y));
            assert_eq!(a.minus(&b).value(lane), modulo_p(x - y));
            assert_eq!(a.plus_multiple(n, &c).value(lane), modulo_p(x + z * n));
        }
    }
    repeat(ROUNDS, round);
}

#[test]
fn encodings_are_canonical() {
    fn round(rng: &mut StdRng) {
        let a = Factor(extreme(rng, FACTOR));
        for (lane, bytes) in a.encode().iter().enumerate() {
            assert_eq!(BigInt::from_bytes_le(Sign::Plus, bytes), a.value(lane));
            assert_eq!(Factor::decode(&a.encode()).value(lane), a.value(lane));
        }
    }
    repeat(ROUNDS, round);
}

#[test]
fn factors_invert() {
    #[target_feature(enable = "avx2,fma")]
    fn round(rng: &mut StdRng) {
        let a = Factor(extreme(rng, FACTOR));
        let inverse = invert(&a);
        for lane in 0..LANES {
            assert_eq!(inverse.value(lane), a.value(lane).modinv(&p()).unwrap_or_default());
        }
    }
    repeat(ROUNDS / 30, round);
}
