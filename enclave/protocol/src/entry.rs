//! The ledger's entries. An entry's id is its leaf hash, [`Hash::leaf`].

use std::collections::BTreeMap;

use attest::ChipCertificate;
use bytes::Bytes;
use privacy::Fraction;
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{Endorsement, GroupId, Job, Key, Offer, PublicKey, Slots, encode};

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
    /// How far a group has got.
    Watermark(WatermarkEntry),
    /// An endorser's word that some builds and chips may be trusted.
    Endorsement(Endorsement),
    /// The vendor's certificate for an aggregator's chip.
    Chip(ChipCertificate),
    /// A random number that an enclave drew at its start. A checkpoint that holds it shows that enclave a fresh time.
    /// A new group also logs one to learn that it has had no other start.
    Nonce(Hash),
    /// Something that the operator has taken out of use for good.
    Withdrawal(Withdrawal),
    /// The operator's settings, which only the ledger can read. No promise to phones rests on them.
    Config(ConfigEntry),
}

impl Entry {
    /// The entry's name in offers and other entries.
    pub fn id(&self) -> Hash {
        Hash::leaf(&encode(self))
    }
}

/// What is taken out of use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Withdrawal {
    /// A group.
    Drained(GroupId),
    /// A job or a model by its id, or a build by its measurement.
    Retired(Hash),
    /// A token of the fronts' API, or a setting or a group's number that must not be used again, by its hash.
    Revoked(Hash),
}

/// A version of the deployment's configuration, or a part of one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigEntry {
    /// How the ciphertext was made.
    pub format: u32,
    /// The id of the version that it replaces, or zeros if it is the first. A part has none.
    pub previous: Option<Hash>,
    /// Under a key of the ledger's.
    pub ciphertext: Bytes,
}

/// An aggregator binary, which is the public blob named `measurement`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// The binary's hash, as a chip measures it.
    pub measurement: Hash,
    /// The source commit from which it can be built again.
    pub commit: String,
    /// The compilers and the linker that it takes to build the same bytes, as they name themselves.
    pub compilers: Vec<String>,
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
    /// They will never change.
    Frozen {
        /// A hash of the watermark at which they were frozen, with a random salt. A group that finds a mark in the ledger
        /// which it does not remember has been rolled back.
        mark: Hash,
        /// How many were counted in each of the slots. Every phone uploads whatever it saw, so this says nothing of
        /// anyone's counts. It shows readers the hours in which an outage kept phones away, or piled them up.
        uploads: u64,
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
    /// The hash of the encoded [`AttestedRelease`](crate::AttestedRelease), whose salt keeps this from saying anything.
    pub numbers: Hash,
    /// Repeats what that says, for those who read only the log. The charge is the same either way.
    pub is_too_large: bool,
}

/// The life of a group from one cold start to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    /// Usually the time of the cold start, so that it orders generations even across a rollback.
    #[serde(with = "postcard::fixint::le")]
    pub number: u64,
    /// Drawn at random by the cold start.
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
}

/// A position in a group's history. A group that is shown one which it lacks was rolled back.
///
/// Its size is fixed, so that a checkpoint which holds one has the same size in every run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// The generation that reached it.
    pub generation: Generation,
    /// Rises whenever that generation commits a batch of uploads, and a few times besides.
    #[serde(with = "postcard::fixint::le")]
    pub batches: u64,
}

impl Watermark {
    /// Whether this is `other`, or a later position in the same generation.
    pub fn covers(self, other: Self) -> bool {
        self.generation == other.generation && self.batches >= other.batches
    }
}

/// Keeps a group's watermark where a rollback of its disks cannot reach it. Only that group reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatermarkEntry {
    /// Whose it is.
    pub group: GroupId,
    /// How far it had got.
    pub watermark: Watermark,
}
