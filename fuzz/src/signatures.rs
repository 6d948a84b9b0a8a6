//! RSA in vector lanes, against plain arithmetic.

use std::iter::zip;

use num_bigint::BigUint;
use rsa_batch::{Key, Number};
use rsa_signing::{Half, Parts, Signer};

/// The primes of 1,024 bits are these, taken from 2^1024. They are nearly all ones, along which carries travel.
const BELOW: [u32; 2] = [105, 179];

fn big(bytes: &[u8]) -> BigUint {
    BigUint::from_bytes_be(bytes)
}

fn bytes<const BYTES: usize>(number: &BigUint) -> [u8; BYTES] {
    *[vec![0; BYTES], number.to_bytes_be()].concat().last_chunk().unwrap()
}

/// A modulus, and then numbers to raise.
pub fn powers(input: &[u8]) -> bool {
    let Some((modulus, bases)) = input.as_chunks().0.split_first() else { return false };
    let raise = |base: &Number| bytes(&big(base).modpow(&65_537u32.into(), &big(modulus)));
    for key in Key::supported(modulus) {
        assert_eq!(key.raise_all(&Vec::from_iter(bases)), Vec::from_iter(bases.iter().map(raise)));
    }
    modulus[0] >= 0x80 && modulus[255] % 2 == 1
}

pub fn power_seeds() -> Vec<Vec<u8>> {
    vec![vec![0xff; 512], (0..2560).map(|at: u32| (at * at / 7) as u8 | 0x81).collect()]
}

/// The blinding, and then signatures, which must come back from their powers.
pub fn signing(input: &[u8]) -> bool {
    let Some((random, signatures)) = input.split_first_chunk() else { return false };
    let (primes, e) = (BELOW.map(|it| (BigUint::from(1u8) << 1024) - it), BigUint::from(65_537u32));
    let (n, exponents) =
        (&primes[0] * &primes[1], primes.each_ref().map(|it| e.modinv(&(it - 1u8)).unwrap()));
    if primes.iter().any(|prime| big(random) % prime == BigUint::ZERO) {
        return false;
    }
    let signatures = Vec::from_iter(signatures.chunks(256).map(|it| big(it) % &n));
    let numbers = Vec::from_iter(signatures.iter().map(|it| bytes(&it.modpow(&e, &n))));
    let [primes, exponents]: [[Half; 2]; 2] = [primes, exponents].map(|pair| pair.each_ref().map(bytes));
    let parts =
        Parts { modulus: &bytes(&n), primes: primes.each_ref(), exponents: exponents.each_ref(), random };
    for signer in Signer::supported(&parts) {
        zip(signer.sign_all(&Vec::from_iter(&numbers)), &signatures)
            .for_each(|(made, it)| assert_eq!(made, Some(bytes(it))));
    }
    true
}

pub fn signing_seeds() -> Vec<Vec<u8>> {
    power_seeds()
}
