//! The arithmetic against big integers, with limbs at their bounds, which no signature would reach by chance.

use num_bigint::BigInt;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const LARGEST: i64 = (1 << (BITS - 1)) + (1 << 6);

fn vectors(limbs: [i64; LIMBS]) -> Limbs {
    // SAFETY: the types have the same size, and any bits are a valid vector.
    unsafe { transmute(limbs.map(|limb| [limb as f64; 4])) }
}

/// Panics unless each limb is whole and within its bound.
fn number(limbs: &Limbs) -> BigInt {
    // SAFETY: the types have the same size, and any bits are valid doubles.
    let limbs = unsafe { transmute::<Limbs, [[f64; 4]; LIMBS]>(*limbs) }.map(|lanes| lanes[3]);
    assert!(limbs.iter().all(|limb| limb.fract() == 0.0 && limb.abs() <= LARGEST as f64));
    limbs.iter().rfold(BigInt::ZERO, |high, limb| (high << BITS) + *limb as i64)
}

/// Limbs of one sign make the largest sums, and those just off a power of two leave the largest remainders.
fn extreme(rng: &mut StdRng) -> [i64; LIMBS] {
    let (signs, spread) =
        ([0, !0, 0x55_5555, rng.random::<u32>()][rng.random_range(0..4)], rng.random_range(0..47));
    from_fn(|at| (LARGEST - rng.random_range(0..1 << spread)) * if signs >> at & 1 == 0 { 1 } else { -1 })
}

#[target_feature(enable = "avx2,fma")]
fn check_products() {
    let (mut rng, r) = (StdRng::seed_from_u64(1), BigInt::from(1) << (LIMBS * BITS));
    let mut room = Room::new();
    for round in 0..300 {
        // Ones all along, nearly no ones, limbs of U/2, and anything.
        let halves: Half =
            from_fn(|at| (0..8).map(|bit| u8::from((8 * (127 - at) + bit) % BITS == BITS - 1) << bit).sum());
        let mut bytes: Half = [[0xff; _], [0; _], halves, rng.random()][round % 4];
        (bytes[0], bytes[127]) = (bytes[0] | 0x80, bytes[127] | 1);
        let (doubles, m) =
            (Doubles::of(&Moduli::load(&[&bytes])), BigInt::from_bytes_be(num_bigint::Sign::Plus, &bytes));
        assert_eq!(number(&doubles.m), m);
        assert_eq!((number(&doubles.minus_inverse) * &m + 1) % &r, BigInt::ZERO);
        for _ in 0..50 {
            let [mut a, mut b] = [extreme(&mut rng), extreme(&mut rng)];
            let exact = number(&vectors(a)) * number(&vectors(b));
            assert_eq!(
                (number(&lower_product(&vectors(a), &vectors(b), &mut room.half)) - exact) % &r,
                BigInt::ZERO
            );
            // Within 16m.
            (a[LIMBS - 1], b[LIMBS - 1]) = (a[LIMBS - 1] >> 7, b[LIMBS - 1] >> 7);
            let (a, b) = (vectors(a), vectors(b));
            for (ours, other) in
                [(doubles.times(&a, Some(&b), &mut room), b), (doubles.times(&a, None, &mut room), a)]
            {
                assert_eq!((number(&ours) * &r - number(&a) * number(&other)) % &m, BigInt::ZERO);
                assert!(number(&ours).magnitude() < m.magnitude());
            }
        }
    }
}

#[test]
fn products_are_exact_at_the_bounds() {
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
        // SAFETY: the processor has the features that this function is compiled for.
        unsafe { check_products() }
    }
}
