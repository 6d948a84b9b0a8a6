//! What a node does as the host of an enclave, which has no network, disk or clock of its own.
//!
//! A host sees no phone's counts, and nothing here protects privacy.

mod enclave;
mod endorsements;
mod inquiries;
mod keyring;
mod lists;
pub mod peers;
pub mod preparing;
mod rounds;
mod shard_state;

pub use enclave::{Call, Enclave, Step, is_end, is_refusal, is_unknown_request, out_of_turn};
pub use endorsements::Chip;
pub use inquiries::{Archive, Inquiries};
pub use keyring::{KeyName, KeyringFile};
pub use lists::{Lists, Pages};
pub use rounds::{Rounds, read_batch};
pub use shard_state::{Checkpoint, ShardState};

/// Why a background step must be tried again.
pub type Setback = Box<dyn std::error::Error + Send + Sync>;
