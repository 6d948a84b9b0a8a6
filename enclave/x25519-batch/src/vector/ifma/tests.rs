//! The arithmetic against big integers, at the limbs' bounds, which random points never come near.

use num_bigint::BigUint;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const ROUNDS: usize = 3_000;
const FACTOR_TOP: u64 = (1 << 47) + (1 << 11) - 1;
const PRODUCT_LIMB: u64 = (1 << 56) - 1;

fn p() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

/// Each limb is at or near its greatest value, zero or a limb of p, or else random. Lane 0 is greatest throughout.
fn extreme(rng: &mut StdRng, greatest: [u64; 5]) -> Limbs {
    let mut words = [[0; LANES]; 5];
    for (i, limb) in words.iter_mut().enumerate() {
        limb.fill_with(|| match rng.random_range(0..8) {
            0 | 1 => greatest[i],
            2 => greatest[i] - rng.random_range(0..40),
            3 => rng.random_range(0..2),
            4 | 5 => P[i] as u64,
            6 => P[i] as u64 + rng.random_range(0..40) - 20,
            _ => rng.random_range(0..=greatest[i]),
        });
        limb[0] = greatest[i];
    }
    from_words(words)
}

fn factor(rng: &mut StdRng) -> Factor {
    Factor(extreme(rng, [u64::MAX, u64::MAX, u64::MAX, u64::MAX, FACTOR_TOP]))
}

fn product(rng: &mut StdRng) -> Product {
    Product(extreme(rng, [PRODUCT_LIMB; 5]))
}

fn number(limbs: [u64; 5]) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |higher, limb| (higher << 52) + limb) % p()
}

impl Factor {
    /// Also checks the type's bound.
    fn value(&self, lane: usize) -> BigUint {
        let limbs = to_words(self.0).map(|limb| limb[lane]);
        assert!(limbs[4] <= FACTOR_TOP);
        number(limbs.map(|limb| limb & LOW_52 as u64))
    }
}

impl Product {
    /// Also checks the type's bound.
    fn value(&self, lane: usize) -> BigUint {
        let limbs = to_words(self.0).map(|limb| limb[lane]);
        assert!(limbs.iter().all(|limb| *limb <= PRODUCT_LIMB));
        number(limbs)
    }
}

#[allow(unsafe_code)]
fn repeat(rounds: usize, round: unsafe fn(&mut StdRng)) {
    if !(VECTORS.available)() {
        return eprintln!("not tested: this processor has no AVX-512 IFMA");
    }
    let mut rng = StdRng::seed_from_u64(25519);
    // SAFETY: the rounds below need only the processor features that were just found.
    (0..rounds).for_each(|_| unsafe { round(&mut rng) });
}

#[test]
fn factors_multiply() {
    #[target_feature(enable = "avx512ifma")]
    fn round(rng: &mut StdRng) {
        let (a, b) = (factor(rng), factor(rng));
        for lane in 0..LANES {
            assert_eq!(a.times(&b).value(lane), a.value(lane) * b.value(lane) % p());
            assert_eq!(a.square().value(lane), a.value(lane).pow(2) % p());
        }
    }
    repeat(ROUNDS, round);
}

#[test]
fn products_add_subtract_and_carry() {
    #[target_feature(enable = "avx512ifma")]
    fn round(rng: &mut StdRng) {
        let (a, b, c) = (product(rng), product(rng), factor(rng));
        for lane in 0..LANES {
            let (x, y, z) = (&a.value(lane), &b.value(lane), &c.value(lane));
            assert_eq!(a.carry().value(lane), *x);
            assert_eq!(a.plus(&b).value(lane), (x + y) % p());
            assert_eq!(a.minus(&b).value(lane), (x + p() - y) % p());
            assert_eq!(Product::small(0).minus(&b).value(lane), (p() - y) % p());
            assert_eq!(a.plus_multiple(u32::MAX, &c).value(lane), (x + z * u32::MAX) % p());
        }
    }
    repeat(ROUNDS, round);
}

#[test]
fn the_widest_limbs_carry() {
    #[target_feature(enable = "avx512ifma")]
    fn round(rng: &mut StdRng) {
        let limbs = extreme(rng, [(1 << 63) - (1 << 21) - 1; 5]);
        for lane in 0..LANES {
            assert_eq!(carry(limbs).value(lane), number(to_words(limbs).map(|limb| limb[lane])));
        }
    }
    repeat(ROUNDS, round);
}

#[test]
fn encodings_are_canonical() {
    #[target_feature(enable = "avx512ifma")]
    fn round(rng: &mut StdRng) {
        let a = factor(rng);
        for (lane, bytes) in a.encode().iter().enumerate() {
            assert_eq!(BigUint::from_bytes_le(bytes), a.value(lane));
            assert_eq!(Factor::decode(&a.encode()).value(lane), a.value(lane));
        }
    }
    repeat(ROUNDS, round);
}

#[test]
fn factors_invert() {
    #[target_feature(enable = "avx512ifma")]
    fn round(rng: &mut StdRng) {
        let a = factor(rng);
        let inverse = invert(&a);
        for lane in 0..LANES {
            assert_eq!(inverse.value(lane), a.value(lane).modinv(&p()).unwrap_or_default());
        }
    }
    repeat(ROUNDS / 30, round);
}
