//! PBKDF2 with HMAC-SHA256.

use std::num::NonZeroU32;

use sha2::Sha256;

/// There is only one.
pub struct Algorithm;

/// PBKDF2 with HMAC-SHA256.
pub const PBKDF2_HMAC_SHA256: Algorithm = Algorithm;

/// Fills `out`.
pub fn derive(_: Algorithm, rounds: NonZeroU32, salt: &[u8], secret: &[u8], out: &mut [u8]) {
    pbkdf2::pbkdf2_hmac::<Sha256>(secret, salt, rounds.get(), out);
}
