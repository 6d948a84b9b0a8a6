//! The calls of `aws-lc-rs` that a phone makes, on RustCrypto and dalek, so that the SDK builds wherever Rust does.
//!
//! Under `--cfg portable_crypto`, which every build of the SDK sets, Cargo links this crate in place of `aws-lc-rs`.
//! Servers and the enclave never hold it. Each item means what its namesake does there, and `tests/agreement` runs
//! the same code on both. If shared code makes a call that is missing here, the SDK fails to compile: add it, with a test.
//! See `journal/portable-cryptography.md`.

pub mod aead;
pub mod agreement;
pub mod digest;
pub mod hmac;
pub mod pbkdf2;
pub mod signature;

/// Errors.
pub mod error {
    /// It says nothing of the cause, which could depend on a secret.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Unspecified;
}

/// The system's random generator.
pub mod rand {
    /// Fills `bytes`.
    pub fn fill(bytes: &mut [u8]) -> Result<(), crate::error::Unspecified> {
        getrandom::fill(bytes).map_err(crate::unspecified)
    }
}

/// Comparing secrets.
pub mod constant_time {
    use subtle::ConstantTimeEq;

    use crate::error::Unspecified;

    /// Its time depends only on the lengths.
    pub fn verify_slices_are_equal(a: &[u8], b: &[u8]) -> Result<(), Unspecified> {
        if a.ct_eq(b).into() { Ok(()) } else { Err(Unspecified) }
    }
}

fn unspecified<E>(_: E) -> error::Unspecified {
    error::Unspecified
}
