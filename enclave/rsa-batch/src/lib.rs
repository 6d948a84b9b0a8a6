//! Checks RSASSA-PSS signatures (RFC 8017) under one key, eight at a time, on processors with AVX-512 IFMA. The parameters are
//! those of Privacy Pass: 2,048 bits, the exponent 65,537, SHA-384, and a salt of 48 bytes. It holds no secret key.

#[cfg(target_arch = "x86_64")]
mod vector;

use std::iter::zip;

use sha2::{Digest, Sha384};

/// A number of 2,048 bits, big-endian.
pub type Number = [u8; 256];

/// Of a hash, and of the salt.
const HASH_BYTES: usize = 48;

/// Whether each signature is its message's. `None` if a library must say: this processor lacks the instructions, or `modulus` is
/// even or short.
pub fn verify_all(modulus: &Number, signed: &[(&[u8], &Number)]) -> Option<Vec<bool>> {
    #[cfg(target_arch = "x86_64")]
    let encoded = vector::raise_all(modulus, &Vec::from_iter(signed.iter().map(|it| it.1)));
    #[cfg(not(target_arch = "x86_64"))]
    let encoded: Option<Vec<Number>> = None;
    Some(zip(signed, encoded?).map(|(it, encoded)| it.1 < modulus && encodes(encoded, it.0)).collect())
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
