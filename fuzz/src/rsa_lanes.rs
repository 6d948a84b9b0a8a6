//! The vector code of `rsa-batch`, against plain arithmetic.

#[cfg(target_arch = "x86_64")]
#[path = "../../enclave/rsa-batch/src/vector.rs"]
#[rustfmt::skip]
mod vector;

use num_bigint::BigUint;

pub type Number = [u8; 256];

/// A modulus, and then numbers to raise.
pub fn powers(input: &[u8]) -> bool {
    let Some((modulus, bases)) = input.as_chunks().0.split_first() else { return false };
    let big = |number: &Number| BigUint::from_bytes_be(number);
    let expected = bases.iter().map(|base| big(base).modpow(&65_537u32.into(), &big(modulus)));
    #[cfg(target_arch = "x86_64")]
    if let Some(powers) = vector::raise_all(modulus, &Vec::from_iter(bases)) {
        assert!(powers.iter().map(big).eq(expected));
    }
    true
}

pub fn seeds() -> Vec<Vec<u8>> {
    vec![vec![0xff; 512], (0..2560).map(|at: u32| (at * at / 7) as u8 | 0x81).collect()]
}
