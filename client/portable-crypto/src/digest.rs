//! SHA-256 and SHA3-256.

use sha2::Digest;

/// A hash function.
pub enum Algorithm {
    /// FIPS 180.
    Sha256,
    /// FIPS 202.
    Sha3_256,
}

/// SHA-256.
pub const SHA256: Algorithm = Algorithm::Sha256;
/// SHA3-256.
pub const SHA3_256: Algorithm = Algorithm::Sha3_256;

/// A hash that is under way.
pub struct Context(State);

enum State {
    Sha256(sha2::Sha256),
    Sha3_256(sha3::Sha3_256),
}

impl Context {
    /// Of no bytes yet.
    pub fn new(algorithm: &Algorithm) -> Self {
        Self(match algorithm {
            Algorithm::Sha256 => State::Sha256(Digest::new()),
            Algorithm::Sha3_256 => State::Sha3_256(Digest::new()),
        })
    }

    /// Appends `bytes`.
    pub fn update(&mut self, bytes: &[u8]) {
        match &mut self.0 {
            State::Sha256(hash) => hash.update(bytes),
            State::Sha3_256(hash) => hash.update(bytes),
        }
    }

    /// The digest.
    pub fn finish(self) -> impl AsRef<[u8]> {
        match self.0 {
            State::Sha256(hash) => hash.finalize(),
            State::Sha3_256(hash) => hash.finalize(),
        }
    }
}
