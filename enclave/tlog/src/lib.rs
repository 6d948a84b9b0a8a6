//! A transparency log's formats and proofs, as [C2SP](https://c2sp.org) specifies them. No I/O.
//!
//! A reader starts from a [`Policy`], which turns a note into a [`Witnessed`] checkpoint, and holds
//! entries and older checkpoints against that with [`verify_inclusion`] and [`verify_consistency`].
//! A writer keeps a [`Tree`], signs its checkpoints with a [`Signer`], and publishes its tiles.
//!
//! ```
//! use tlog::{Checkpoint, Ed25519, Hash, Policy, Signer, Tree, verify_inclusion};
//!
//! let log = Signer::log("example.com/log", &[1; 32]);
//! let witness = Signer::witness("example.com/w1", &[2; 32]);
//! let tree: Tree = [b"one", b"two"].into_iter().map(|entry| Hash::leaf(entry)).collect();
//! let head = Checkpoint { origin: "example.com/log".into(), size: 2, root: tree.root(2).unwrap() };
//! let note = log.sign(&head) + &witness.cosign(&head, 1_700_000_000);
//!
//! let policy = Policy { log: log.vkey(), witnesses: vec![witness.vkey()], quorum: 1 };
//! let witnessed = policy.verify(&note, &Ed25519)?;
//! verify_inclusion(&Hash::leaf(b"two"), 1, &tree.inclusion(1, 2).unwrap(), witnessed.checkpoint())?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod add_checkpoint;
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
mod tile;
mod tree;

pub use add_checkpoint::AddCheckpoint;
pub use checkpoint::Checkpoint;
pub use frontier::Frontier;
pub use hash::{Hash, NotAHash};
pub use key::{KeyKind, Signer, VerifierKey};
pub use note::{MAX_NOTE_BYTES, NoteError, Signed};
pub use policy::{Policy, PolicyError, Witnessed};
pub use proof::{ProofError, proven_old_root, verify_consistency, verify_inclusion};
pub use signature::{Ed25519, SignatureCheck};
pub use text::Malformed;
pub use tile::{MAX_ENTRY_BYTES, TILE_WIDTH, TileId};
pub use tree::Tree;
