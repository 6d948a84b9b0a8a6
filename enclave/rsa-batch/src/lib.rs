//! Checks RSASSA-PSS signatures (RFC 8017) under one key: eight at a time with AVX-512 IFMA, and four with AVX2. The
//! parameters are those of Privacy Pass: 2,048 bits, the exponent 65,537, SHA-384, and a salt of 48 bytes.

mod montgomery;
mod vector;

use std::{fmt::Debug, iter::zip};

use sha2::{Digest, Sha384};

pub use self::{montgomery::Moduli, vector::*};

/// A number of 2,048 bits, big-endian.
pub type Number = [u8; 256];

/// Of a hash, and of the salt.
const HASH_BYTES: usize = 48;

/// A public key, prepared for one kind of vector.
#[derive(Debug)]
pub struct Key(Number, Box<dyn Raise>);

trait Raise: Debug + Send + Sync {
    fn raise_all(&self, bases: &[&Number]) -> Vec<Number>;
}

impl Key {
    /// The key for each kind of vector that this processor has, the quickest first.
    /// There is none if `modulus` is even or short, and a library must then do the work.
    pub fn supported(modulus: &Number) -> impl Iterator<Item = Self> {
        let kinds: &[fn(&Number) -> Option<Self>] = &[
            #[cfg(target_arch = "x86_64")]
            Self::new::<Ifma, 40>,
            #[cfg(target_arch = "x86_64")]
            Self::new::<Avx2, 74>,
        ];
        kinds.iter().filter_map(|new| new(modulus))
    }

    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    fn new<V: Vector, const LIMBS: usize>(modulus: &Number) -> Option<Self> {
        Some(Self(*modulus, Box::new(Moduli::<V, LIMBS>::new(&[modulus])?)))
    }

    /// Each of `bases` to the power of 65,537.
    pub fn raise_all(&self, bases: &[&Number]) -> Vec<Number> {
        self.1.raise_all(bases)
    }

    /// Whether each signature is its message's.
    pub fn verify_all(&self, signed: &[(&[u8], &Number)]) -> Vec<bool> {
        let encoded = self.raise_all(&Vec::from_iter(signed.iter().map(|it| it.1)));
        zip(signed, encoded).map(|(it, encoded)| *it.1 < self.0 && encodes(encoded, it.0)).collect()
    }
}

impl<V: Vector, const LIMBS: usize> Raise for Moduli<V, LIMBS> {
    fn raise_all(&self, bases: &[&Number]) -> Vec<Number> {
        let raise = |bases: &[&Number]| {
            let powers = self.reduce(&self.to_the_65537(&Self::load(bases)));
            (0..bases.len()).map(move |lane| Self::store(&powers, lane))
        };
        bases.chunks(V::LANES).flat_map(raise).collect()
    }
}

/// EMSA-PSS-VERIFY, section 9.1.2.
fn encodes(encoded: Number, message: &[u8]) -> bool {
    let [mut rest @ .., trailer] = encoded;
    let (block, hash) = rest.split_last_chunk_mut::<HASH_BYTES>().expect("it is longer");
    for (counter, part) in zip(0u32.., block.chunks_mut(HASH_BYTES)) {
        let mask = Sha384::new().chain_update(*hash).chain_update(counter.to_be_bytes()).finalize();
        zip(part, mask).for_each(|(byte, mask)| *byte ^= mask);
    }
    block[0] &= 0x7f;
    let ([zeros @ .., 1], salt) = block.split_at(block.len() - HASH_BYTES) else { return false };
    let again = Sha384::new().chain_update([0; 8]).chain_update(Sha384::digest(message)).chain_update(salt);
    trailer == 0xbc && encoded[0] < 0x80 && zeros.iter().all(|it| *it == 0) && again.finalize().0 == *hash
}
