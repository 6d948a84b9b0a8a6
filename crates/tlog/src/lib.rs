//! A transparency log's formats and proofs. No I/O.

mod hash;
mod signature;

pub use hash::{Hash, NotAHash};
pub use signature::{Ed25519, SignatureCheck};
