//! The Montgomery ladder of RFC 7748, section 5, on eight points at once, and one inversion for a whole batch.

use std::{array, hint::black_box};

use zeroize::{Zeroize, Zeroizing};

use super::field::{Choice, Factor, LANES, Product};
use crate::{Pair, Shared};

/// The curve's (A - 2) / 4.
const A24: u32 = 121_665;

/// Eight u-coordinates, each as the fraction `x / z`.
struct Fraction {
    x: Factor,
    z: Factor,
}

/// Appends the product of each of `pairs` to `shared`. It is never inlined, so that its caller can wipe its stack.
///
/// An inversion costs a fifth of a ladder, so the batch shares one (Montgomery's trick): each `x / z` is
/// `x` times the `z`s before it, over the product of the `z`s up to and including its own.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
pub(super) fn multiply(pairs: &[Pair], shared: &mut Vec<Option<Shared>>) {
    let mut fractions = Zeroizing::new(Vec::with_capacity(pairs.len().div_ceil(LANES)));
    let mut product = Factor::small(1);
    for eight in pairs.chunks(LANES) {
        let Fraction { x, z } = ladder(eight).without_infinity();
        fractions.push(Fraction { x: x.times(&product).carry(), z });
        product = product.times(&z).carry();
    }

    let mut inverse = product.invert();
    for Fraction { x, z } in fractions.iter_mut().rev() {
        *x = x.times(&inverse).carry();
        inverse = inverse.times(z).carry();
    }

    for (Fraction { x, .. }, eight) in fractions.iter().zip(pairs.chunks(LANES)) {
        // Only a peer of low order gives zero, whatever the scalar, so this branch reveals nothing.
        let zero = x.zero_lanes();
        for (lane, bytes) in x.encode().iter().enumerate().take(eight.len()) {
            shared.push((zero >> lane & 1 == 0).then(|| Zeroizing::new(*bytes)));
        }
    }
}

/// Each scalar times its point. The names are the RFC's.
///
/// The RFC swaps the two points before each step. Their sum comes out the same either way round, so it is enough
/// to choose which of them is doubled.
#[target_feature(enable = "avx512ifma")]
fn ladder(pairs: &[Pair]) -> Fraction {
    let (mut scalars, mut points) = ([[0; LANES]; 4], [[0; 32]; LANES]);
    for (lane, (scalar, point)) in pairs.iter().enumerate() {
        for (words, bytes) in scalars.iter_mut().zip(scalar.as_chunks().0) {
            words[lane] = i64::from_le_bytes(*bytes);
        }
        // The RFC's clamping. Bit 255 is never read.
        scalars[0][lane] &= !7;
        scalars[3][lane] |= 1 << 62;
        points[lane] = **point;
    }

    let x1 = &Factor::decode(&points);
    let (mut x2, mut z2) = (Product::small(1), Product::small(0));
    let (mut x3, mut z3) = (x1.times(&Factor::small(1)), Product::small(1));
    let mut previous = [0; LANES];
    for t in (0..255).rev() {
        let bits = scalars[t / 64].map(|word| word << (63 - t % 64) >> 63);
        // The compiler must not learn that the mask has only two values, or it may branch on it.
        let swap = Choice::from_masks(black_box(array::from_fn(|lane| bits[lane] ^ previous[lane])));
        previous = bits;

        let (a, b) = (x2.plus(&z2), x2.minus(&z2));
        let (c, d) = (x3.plus(&z3), x3.minus(&z3));
        let (da, cb) = (d.times(&a), c.times(&b));
        let (aa, bb) = (swap.pick(&a, &c).square(), swap.pick(&b, &d).square());
        let e = aa.minus(&bb);
        x3 = da.plus(&cb).square();
        z3 = x1.times(&da.minus(&cb).square().carry());
        x2 = aa.carry().times(&bb.carry());
        z2 = e.times(&aa.plus_multiple(A24, &e));
    }
    // A clamped scalar is even, so the RFC's last swap never happens.
    Fraction { x: x2.carry(), z: z2.carry() }
}

impl Fraction {
    /// Turns `x / 0` into `0 / 1`, which is the RFC's result for it. Otherwise one peer of low order would zero
    /// the shared product, and with it the results of honest peers.
    #[target_feature(enable = "avx512ifma")]
    fn without_infinity(&self) -> Self {
        let infinite = Choice::from_lanes(self.z.zero_lanes());
        Self { x: infinite.pick(&self.x, &Factor::small(0)), z: infinite.pick(&self.z, &Factor::small(1)) }
    }
}

impl Zeroize for Fraction {
    fn zeroize(&mut self) {
        self.x.zeroize();
        self.z.zeroize();
    }
}
