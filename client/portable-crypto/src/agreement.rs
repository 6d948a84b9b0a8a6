//! X25519.

use x25519_dalek::{PublicKey, StaticSecret};

use crate::{error::Unspecified, unspecified};

/// There is only one.
pub struct Algorithm;

/// X25519.
pub const X25519: Algorithm = Algorithm;

/// A secret key.
pub struct PrivateKey(StaticSecret);

/// A peer's public key.
pub struct UnparsedPublicKey(PublicKey);

impl PrivateKey {
    /// Fails unless there are 32 bytes.
    pub fn from_private_key(_: &Algorithm, scalar: &[u8]) -> Result<Self, Unspecified> {
        <[u8; 32]>::try_from(scalar).map(|scalar| Self(scalar.into())).map_err(unspecified)
    }

    /// Its public half.
    pub fn compute_public_key(&self) -> Result<impl AsRef<[u8]> + use<>, Unspecified> {
        Ok(PublicKey::from(&self.0))
    }
}

impl UnparsedPublicKey {
    /// Any 32 bytes will do.
    pub fn new(_: &Algorithm, point: &[u8; 32]) -> Self {
        Self((*point).into())
    }
}

/// Gives the shared secret to `keep`. Fails with `error` if `peer` has low order.
pub fn agree<T, E>(
    own: &PrivateKey,
    peer: UnparsedPublicKey,
    error: E,
    keep: impl FnOnce(&[u8]) -> Result<T, E>,
) -> Result<T, E> {
    let shared = own.0.diffie_hellman(&peer.0);
    if shared.was_contributory() { keep(shared.as_bytes()) } else { Err(error) }
}
