//! Montgomery arithmetic with a number and a modulus in each lane. No branch and no address depends on either.
//!
//! A number is `N` limbs of `V::BITS` bits, the lowest first, and R is 2^(`N` `V::BITS`).

use std::{array::from_fn, fmt, hint::black_box};

use crate::Vector;

/// A modulus m for each lane.
pub struct Moduli<V, const N: usize> {
    limbs: [V; N],
    /// -1/m, modulo 2^`V::BITS`.
    minus_inverse: V,
    /// R^2 modulo m. Multiplying by it takes a number into Montgomery's form.
    pub r_squared: [V; N],
}

impl<V: Vector, const N: usize> Moduli<V, N> {
    const MASK: u64 = (1 << V::BITS) - 1;

    /// `moduli` are big-endian, and repeat to fill the lanes. `None` unless the processor has these vectors, and each
    /// modulus is odd and has its top bit set.
    pub fn new<const BYTES: usize>(moduli: &[&[u8; BYTES]]) -> Option<Self> {
        const { assert!(8 * BYTES + 4 <= N * V::BITS) };
        if !V::is_available() || moduli.iter().any(|it| it[0] >> 7 & it[BYTES - 1] == 0) {
            return None;
        }
        let limbs = Self::load(moduli);
        // Each step of Newton's doubles the number of bits in which this is 1/m.
        let invert = |m: u64| (0..6).fold(1u64, |x, _| x.wrapping_mul(2u64.wrapping_sub(m.wrapping_mul(x))));
        let minus_inverse = V::from_fn(|lane| invert(limbs[0].lane(lane)).wrapping_neg() & Self::MASK);
        let mut new = Self { limbs, minus_inverse, r_squared: limbs };
        // The top bit alone is below m. Doubling that gives 2^N in Montgomery's form, and its power `V::BITS` is R.
        let top_bit = Self::load::<BYTES>(&[&from_fn(|at| u8::from(at == 0) << 7)]);
        let root = (8 * BYTES - 1..N * V::BITS + N).fold(top_bit, |x, _| new.reduce(&Self::add(&x, &x)));
        new.r_squared = new.reduce(&(1..V::BITS).fold(root, |x, _| new.times(&x, &root)));
        Some(new)
    }

    /// `numbers` are big-endian, and repeat to fill the lanes. What lies above R is dropped.
    pub fn load<const BYTES: usize>(numbers: &[&[u8; BYTES]]) -> [V; N] {
        let mut padded = [[0; 8 + 264]; 8];
        for (padded, number) in padded[..V::LANES].iter_mut().zip(numbers.iter().cycle()) {
            padded[..BYTES].copy_from_slice(*number);
            padded[..BYTES].reverse();
        }
        let word = |bytes: &[u8]| u64::from_le_bytes(*bytes.first_chunk().expect("it is padded"));
        from_fn(|at| {
            V::from_fn(|lane| word(&padded[lane][at * V::BITS / 8..]) >> (at * V::BITS % 8) & Self::MASK)
        })
    }

    /// The number in one lane, big-endian.
    pub fn store<const BYTES: usize>(x: &[V; N], lane: usize) -> [u8; BYTES] {
        // Two limbs fill whole bytes.
        let mut padded = [0; 16 + 264];
        for (at, pair) in x.chunks(2).enumerate() {
            let pair = pair.iter().rfold(0, |high, limb| high << V::BITS | u128::from(limb.lane(lane)));
            padded[at * V::BITS / 4..][..16].copy_from_slice(&pair.to_le_bytes());
        }
        from_fn(|at| padded[BYTES - 1 - at])
    }

    /// ab/R modulo m. It is below 2m if ab is below Rm, as it is if both are below 4m.
    pub fn times(&self, a: &[V; N], b: &[V; N]) -> [V; N] {
        V::multiply(a, Some(b), &self.limbs, self.minus_inverse)
    }

    /// `x` times itself, as [`times`](Self::times) has it.
    pub fn square(&self, x: &[V; N]) -> [V; N] {
        V::multiply(x, None, &self.limbs, self.minus_inverse)
    }

    /// Neither `base`, which must be below 4m, nor the result is in Montgomery's form.
    pub fn to_the_65537(&self, base: &[V; N]) -> [V; N] {
        self.times(&(0..16).fold(self.times(base, &self.r_squared), |x, _| self.square(&x)), base)
    }

    /// The plain sum, modulo R.
    pub fn add(a: &[V; N], b: &[V; N]) -> [V; N] {
        Self::carry(|at, lane| a[at].lane(lane) + b[at].lane(lane)).0
    }

    /// Takes a number below 2m to below m.
    pub fn reduce(&self, x: &[V; N]) -> [V; N] {
        let (less, sign) = Self::carry(|at, lane| x[at].lane(lane).wrapping_sub(self.limbs[at].lane(lane)));
        // Hidden from the compiler, which might otherwise branch on it.
        let is_negative = black_box(sign);
        Self::carry(|at, lane| less[at].lane(lane) + (self.limbs[at].lane(lane) & is_negative.lane(lane))).0
    }

    /// Brings each signed `limb` within its bits. Also returns what falls off the top.
    fn carry(limb: impl Fn(usize, usize) -> u64) -> ([V; N], V) {
        let mut carry = V::from_fn(|_| 0);
        let limbs = from_fn(|at| {
            let sum = V::from_fn(|lane| limb(at, lane).wrapping_add(carry.lane(lane)));
            carry = V::from_fn(|lane| (sum.lane(lane).cast_signed() >> V::BITS).cast_unsigned());
            V::from_fn(|lane| sum.lane(lane) & Self::MASK)
        });
        (limbs, carry)
    }
}

/// The moduli may be secret.
impl<V, const N: usize> fmt::Debug for Moduli<V, N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Moduli({N} limbs)")
    }
}
