// Every call that a phone makes. This file is compiled once for each library.

use library::{aead, agreement, constant_time, digest, hmac, pbkdf2, signature, signature::KeyPair};
use crate::Scheme;

pub fn verifies(scheme: Scheme, key: &[u8], message: &[u8], signed: &[u8]) -> bool {
    let (parsed, unparsed) = (signature::ParsedPublicKey::new, signature::UnparsedPublicKey::new);
    let (parsed, unparsed) = match scheme {
        Scheme::Ed25519 => (parsed(&signature::ED25519, key), unparsed(&signature::ED25519, key)),
        Scheme::P384 => (parsed(&signature::ECDSA_P384_SHA384_FIXED, key), unparsed(&signature::ECDSA_P384_SHA384_FIXED, key)),
        Scheme::Pss => (parsed(&signature::RSA_PSS_2048_8192_SHA384, key), unparsed(&signature::RSA_PSS_2048_8192_SHA384, key)),
    };
    let is_valid = unparsed.verify(message, signed).is_ok();
    assert_eq!(parsed.is_ok_and(|key| key.verify_sig(message, signed).is_ok()), is_valid);
    is_valid
}

/// The public key and the signature.
pub fn sign(seed: &[u8], message: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let pair = signature::Ed25519KeyPair::from_seed_unchecked(seed).unwrap();
    (pair.public_key().as_ref().to_vec(), pair.sign(message).as_ref().to_vec())
}

/// The public key and the shared secret.
pub fn agree(secret: &[u8], peer: &[u8; 32]) -> (Vec<u8>, Option<Vec<u8>>) {
    let own = agreement::PrivateKey::from_private_key(&agreement::X25519, secret).unwrap();
    let peer = agreement::UnparsedPublicKey::new(&agreement::X25519, peer);
    let shared = agreement::agree(&own, peer, (), |shared| Ok(shared.to_vec())).ok();
    (own.compute_public_key().unwrap().as_ref().to_vec(), shared)
}

fn keyed(key: &[u8], nonce: &[u8]) -> Option<(aead::LessSafeKey, aead::Nonce)> {
    let key = aead::LessSafeKey::new(aead::UnboundKey::new(&aead::AES_128_GCM, key).ok()?);
    Some((key, aead::Nonce::try_assume_unique_for_key(nonce).ok()?))
}

pub fn seal(key: &[u8], nonce: &[u8], mut text: Vec<u8>) -> Option<Vec<u8>> {
    let (key, nonce) = keyed(key, nonce)?;
    key.seal_in_place_append_tag(nonce, aead::Aad::empty(), &mut text).ok().map(|()| text)
}

pub fn open(key: &[u8], nonce: &[u8], mut sealed: Vec<u8>) -> Option<Vec<u8>> {
    let (key, nonce) = keyed(key, nonce)?;
    Some(key.open_in_place(nonce, aead::Aad::empty(), &mut sealed).ok()?.to_vec())
}

/// Two digests of `first` and then `second`, and the HMAC of `second` under `first`.
pub fn hashes(first: &[u8], second: &[u8]) -> [Vec<u8>; 3] {
    let [two, three] = [&digest::SHA256, &digest::SHA3_256].map(|algorithm| {
        let mut context = digest::Context::new(algorithm);
        context.update(first);
        context.update(second);
        context.finish().as_ref().to_vec()
    });
    [two, three, hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, first), second).as_ref().to_vec()]
}

pub fn derive(rounds: u32, salt: &[u8], secret: &[u8], length: usize) -> Vec<u8> {
    let mut out = vec![0; length];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, rounds.try_into().unwrap(), salt, secret, &mut out);
    out
}

pub fn are_equal(a: &[u8], b: &[u8]) -> bool {
    constant_time::verify_slices_are_equal(a, b).is_ok()
}
