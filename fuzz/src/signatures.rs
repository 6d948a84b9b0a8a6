//! RSA in vector lanes, against plain arithmetic.

use std::sync::LazyLock;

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

/// Up to two signatures, which must come back from their powers.
pub fn signing(input: &[u8]) -> bool {
    static KEY: LazyLock<(BigUint, Vec<Signer>)> = LazyLock::new(|| {
        let primes = BELOW.map(|it| (BigUint::from(1u8) << 1024u32) - it);
        let exponents = primes.each_ref().map(|it| BigUint::from(65_537u32).modinv(&(it - 1u8)).unwrap());
        let n = &primes[0] * &primes[1];
        let [primes, exponents]: [[Half; 2]; 2] = [primes, exponents].map(|pair| pair.each_ref().map(bytes));
        let (primes, exponents) = (primes.each_ref(), exponents.each_ref());
        let signers =
            Signer::supported(&Parts { modulus: &bytes(&n), primes, exponents, random: &[7; _] }).collect();
        (n, signers)
    });
    let (n, signers) = &*KEY;
    let signatures: Vec<BigUint> = input.chunks(256).take(2).map(|it| big(it) % n).collect();
    let numbers = Vec::from_iter(signatures.iter().map(|it| bytes(&it.modpow(&65_537u32.into(), n))));
    for signer in signers {
        assert_eq!(
            signer.sign_all(&Vec::from_iter(&numbers)),
            Vec::from_iter(signatures.iter().map(|it| Some(bytes(it))))
        );
    }
    true
}

pub fn signing_seeds() -> Vec<Vec<u8>> {
    power_seeds()
}
