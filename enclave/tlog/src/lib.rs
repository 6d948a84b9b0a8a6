//! A transparency log's formats and proofs, as [C2SP](https://c2sp.org) specifies them. No I/O.
//!
//! A reader starts from a [`Policy`], which turns a note into a [`Witnessed`] checkpoint, and holds
//! entries and older checkpoints against that with [`verify_inclusion`] and [`verify_consistency`].
//! A writer signs its checkpoints with a [`Signer`], and makes proofs with the crate `merkle-tree`.

pub mod byte_string;
mod checkpoint;
mod frontier;
mod hash;
mod key;
mod note;
mod policy;
mod proof;
mod signature;
mod text;

pub use checkpoint::Checkpoint;
pub use frontier::Frontier;
pub use hash::{Hash, NotAHash};
pub use key::{KeyKind, Signer, VerifierKey};
pub use note::{MAX_NOTE_BYTES, NoteError, Signed};
pub use policy::{Policy, PolicyError, Witnessed};
pub use proof::{ProofError, proven_old_root, verify_consistency, verify_inclusion};
pub use signature::{Ed25519, SignatureCheck};
pub use text::{Malformed, parse_decimal, parse_hash, to_base64};

/// The longest entry that a bundle can hold (c2sp.org/tlog-tiles).
pub const MAX_ENTRY_BYTES: usize = u16::MAX as usize;
