//! The ledger's entries. An entry's id is its leaf hash, [`Hash::leaf`].

use std::collections::BTreeMap;

use privacy::Fraction;
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{Job, Key, Offer, PublicKey, Slots, encode};

/// One statement in the ledger. The operator can log anything, so an entry is a claim until it is checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// An aggregator binary.
    Build(Build),
    /// A classifier.
    Model(Model),
    /// A question put to the fleet.
    Job(Job),
    /// A group's upload key.
    Key(Key),
    /// What is current for a range of slots.
    Offer(Offer),
    /// Slots in which a key takes no more uploads.
    Close(Close),
    /// A charge to a job's budget.
    Release(ReleaseEntry),
}

impl Entry {
    /// The entry's name in offers and other entries.
    pub fn id(&self) -> Hash {
        Hash::leaf(&encode(self))
    }
}

/// An aggregator binary, which is the public blob named `measurement`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// The binary's hash, as a chip measures it.
    pub measurement: Hash,
    /// The source commit from which it can be built again.
    pub commit: String,
}

/// A model's manifest. Each file is a public blob.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Model {
    /// What jobs call `model_version`.
    pub version: u32,
    /// The hash of each file, by name.
    pub files: BTreeMap<String, Hash>,
}

/// Says that `key` takes no more uploads in `slots`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Close {
    /// Whose slots.
    pub key: PublicKey,
    /// Which slots.
    pub slots: Slots,
    /// What became of their counts.
    pub closing: Closing,
}

/// What became of a closed slot's counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Closing {
    /// They are whole, and will never change.
    Frozen {
        /// Drawn at random by the command that froze them. A group that finds a mark in the ledger which it
        /// does not remember has been rolled back.
        mark: Hash,
    },
    /// Acknowledged uploads may be missing, so nothing that covers the slot is released. This overrides any
    /// other closing.
    Lost,
    /// There are none: the key was lost before the slot began.
    Unused,
}

/// Charges `share` of a job's budget in `slots`, for the numbers that hash to `numbers` and no others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseEntry {
    /// The job's id.
    pub job: Hash,
    /// Whole windows of the job.
    pub slots: Slots,
    /// What each of those windows pays.
    pub share: Fraction,
    /// The hash of the encoded [`Release`](crate::Release), whose salt keeps this from saying anything.
    pub numbers: Hash,
}
