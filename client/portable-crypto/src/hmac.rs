//! HMAC-SHA256.

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

/// There is only one.
pub struct Algorithm;

/// HMAC-SHA256.
pub const HMAC_SHA256: Algorithm = Algorithm;

/// A secret key.
pub struct Key(Hmac<Sha256>);

impl Key {
    /// `key` may have any length.
    pub fn new(_: Algorithm, key: &[u8]) -> Self {
        Self(Hmac::new_from_slice(key).expect("HMAC takes a key of any length"))
    }
}

/// The tag of `message`.
pub fn sign(key: &Key, message: &[u8]) -> impl AsRef<[u8]> + use<> {
    key.0.clone().chain_update(message).finalize().into_bytes()
}
