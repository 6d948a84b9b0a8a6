//! The one place where a signature is checked.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};

/// Checks Ed25519 signatures. A trait only so that many simulated phones can share remembered
/// answers; everything else uses [`Ed25519`].
pub trait SignatureCheck: Send + Sync {
    /// Whether `signature` is `public_key`'s over exactly `message`.
    fn is_valid(&self, public_key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool;
}

/// Does the arithmetic every time.
#[derive(Clone, Copy, Debug)]
pub struct Ed25519;

impl SignatureCheck for Ed25519 {
    fn is_valid(&self, public_key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, public_key).verify(message, signature).is_ok()
    }
}
