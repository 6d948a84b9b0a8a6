//! The private operation, with p in the even lanes and q in the odd ones. A name that ends in `_r` is in Montgomery's form.

#![allow(unsafe_code)]

use std::{array::from_fn, sync::Mutex};

use rsa_batch::{Moduli, Vector};
use zeroize::{zeroize_flat_type, zeroize_stack};

use crate::{
    Half, Number, Parts, Sign,
    powers::{Powers, power},
};

/// About twice what the code uses when it is optimised.
const STACK_BYTES: usize = 192 << 10;
/// The blinding is then drawn afresh, so that one value which leaks does not give all later ones. That takes as long as two calls.
const USES_OF_A_BLINDING: usize = 1024;

/// A prime has `H` limbs, and the modulus `N`.
struct Private<V, P, const H: usize, const N: usize> {
    key: Key<V, P, H, N>,
    blinding: Mutex<Blinding<V, H>>,
}

struct Blinding<V, const H: usize> {
    /// A number to multiply by, and what undoes that once both are signed. Each use squares them.
    pair_r: [[V; H]; 2],
    uses: usize,
}

struct Key<V, P, const H: usize, const N: usize> {
    primes: Moduli<V, H>,
    powers: P,
    exponents: [Half; 2],
    /// Each prime less two. By Fermat, that power is the inverse.
    inverting: [Half; 2],
    /// Multiplying the upper half of a number by this gives it its weight of 2^1024, in Montgomery's form.
    upper_weight: [V; H],
    modulus: Moduli<V, N>,
    /// One modulo the lane's own prime, and zero modulo the other.
    basis_r: [V; N],
}

pub(crate) fn new<V: Vector, P: Powers<V, H>, const H: usize, const N: usize>(
    parts: &Parts<'_>,
) -> Option<Box<dyn Sign>> {
    let private = is_x86_feature_detected!("avx2").then(|| Private::<V, P, H, N>::new(parts)).flatten();
    zeroize_stack::<STACK_BYTES>();
    Some(private?)
}

impl<V: Vector, P: Powers<V, H>, const H: usize, const N: usize> Key<V, P, H, N> {
    fn blinding(&self, random: &Half) -> Blinding<V, H> {
        let Self { primes, powers, exponents, inverting, .. } = self;
        let blind_r = primes.times(&Moduli::load(&[random]), &primes.r_squared);
        let unblind_r = powers.power(primes, &powers.power(primes, &blind_r, exponents), inverting);
        Blinding { pair_r: [blind_r, unblind_r], uses: 0 }
    }
}

impl<V: Vector, P: Powers<V, H>, const H: usize, const N: usize> Private<V, P, H, N> {
    /// It is never inlined, so that its caller can wipe its stack.
    #[inline(never)]
    fn new(parts: &Parts<'_>) -> Option<Box<Self>> {
        let (primes, modulus) = (Moduli::<V, H>::new(&parts.primes)?, Moduli::<V, N>::new(&[parts.modulus])?);
        let powers = P::new(&parts.primes)?;
        let (exponents, [p, q]) = (parts.exponents.map(|it| *it), parts.primes);
        let to_r = |x: &[V; H]| primes.times(x, &primes.r_squared);
        let two_to_the_1024: [u8; 129] = from_fn(|at| u8::from(at == 0));
        let upper_weight = to_r(&to_r(&Moduli::load(&[&two_to_the_1024])));

        // By Fermat, x^(p - 1) is one modulo p.
        let others_r = modulus.times(&Moduli::load(&[q, p]), &modulus.r_squared);
        let basis_r = power(&modulus, &others_r, &[minus(p, 1), minus(q, 1)]);
        let key = Key {
            primes,
            powers,
            exponents,
            inverting: [minus(p, 2), minus(q, 2)],
            upper_weight,
            modulus,
            basis_r,
        };
        Some(Box::new(Self { blinding: key.blinding(parts.random).into(), key }))
    }

    /// A pair for each number, of which none is ever used again.
    fn next_blinding(&self) -> [[V; H]; 2] {
        let mut blinding = self.blinding.lock().expect("no holder panics");
        if blinding.uses >= USES_OF_A_BLINDING {
            *blinding = self.key.blinding(&rand::random());
        }
        blinding.uses += self.at_once();
        let state = &mut blinding.pair_r;
        let mut next = *state;
        for number in 0..self.at_once() {
            *state = state.each_ref().map(|x| self.key.primes.square(x));
            for (next, state) in next.as_flattened_mut().iter_mut().zip(state.as_flattened()) {
                *next =
                    V::from_fn(|lane| if lane / 2 == number { state.lane(lane) } else { next.lane(lane) });
            }
        }
        next
    }

    #[inline(never)]
    fn sign_on_the_stack(&self, numbers: &[&Number], signatures: &mut Vec<Number>) {
        let Key { primes, powers, exponents, upper_weight, modulus, basis_r, .. } = &self.key;
        let half = |which: usize| {
            let halves: [&Half; 8] = from_fn(|lane| &numbers[lane / 2 % numbers.len()].as_chunks().0[which]);
            Moduli::<V, H>::load(&halves)
        };
        let x_r =
            Moduli::add(&primes.times(&half(0), upper_weight), &primes.times(&half(1), &primes.r_squared));
        let [blind_r, unblind_r] = self.next_blinding();
        let root_r =
            primes.times(&powers.power(primes, &primes.times(&x_r, &blind_r), exponents), &unblind_r);
        let root = primes.times(&root_r, &Moduli::load(&[&[1]]));

        // The Chinese remainder theorem: each number's two lanes add up to its signature.
        let widened = from_fn(|at| root.get(at).copied().unwrap_or(V::from_fn(|_| 0)));
        let part = modulus.reduce(&modulus.times(&widened, basis_r));
        let other_part = part.map(|limb| V::from_fn(|lane| limb.lane(lane ^ 1)));
        let sum = modulus.reduce(&Moduli::add(&part, &other_part));
        signatures.extend((0..numbers.len()).map(|number| Moduli::store(&sum, 2 * number)));
    }
}

impl<V: Vector, P: Powers<V, H>, const H: usize, const N: usize> Sign for Private<V, P, H, N> {
    fn at_once(&self) -> usize {
        V::LANES / 2
    }

    fn sign(&self, numbers: &[&Number], signatures: &mut Vec<Number>) {
        self.sign_on_the_stack(numbers, signatures);
        zeroize_stack::<STACK_BYTES>();
    }
}

impl<V, P, const H: usize, const N: usize> Drop for Private<V, P, H, N> {
    fn drop(&mut self) {
        let blinding = self.blinding.get_mut().unwrap_or_else(|poisoned| poisoned.into_inner());
        // SAFETY: both hold only numbers and vectors of them, and are not used again.
        unsafe {
            zeroize_flat_type(&raw mut self.key);
            zeroize_flat_type(blinding);
        }
    }
}

fn minus(number: &Half, small: u8) -> Half {
    let (mut result, mut carry) = (*number, -i16::from(small));
    for byte in result.iter_mut().rev() {
        let sum = carry.wrapping_add(i16::from(*byte));
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    result
}
