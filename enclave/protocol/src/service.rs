//! What the operator's own processes send to an aggregator. Each request carries its sender's token,
//! which keeps outsiders and other roles away; the aggregator does not trust the sender for it.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{Malformed, Receipt, Slots};

/// `POST` a [`Batch`]; the answer is one [`Outcome`] for each upload, in order.
pub const UPLOADS_PATH: &str = "/v1/uploads";
/// `POST` a [`KeyRequest`]; the answer is a [`Key`](crate::Key).
pub const KEYS_PATH: &str = "/v1/keys";
/// `GET` a node's [`ChipEvidence`](crate::ChipEvidence).
pub const CHIP_PATH: &str = "/v1/chip";
/// `POST` the [`REMINDER`]; the answer is a [`ReminderAnswer`].
pub const REMINDER_PATH: &str = "/v1/reminder";
/// Marks an answer to a batch that was committed.
pub const COMMITTED_HEADER: &str = "tally-committed";
/// Names the group that a front means to call. Another group refuses the request, as does any group if this is missing.
pub const GROUP_HEADER: &str = "tally-group";
/// On a front's batch: a slot that has begun, and in which the group was on offer. The group may be cut off from the ledger.
pub const BEGUN_HEADER: &str = "tally-begun";
/// `GET` this, a slash and an index: the next entries of the group's copy of the log, as a list.
pub const LOG_PATH: &str = "/v1/log";
/// `GET` the group's [`Unpublished`] releases.
pub const UNPUBLISHED_PATH: &str = "/v1/unpublished";
/// A relay `POST`s a bundle here, to a front: a [`Batch`] for one group. The answer is one [`Outcome`] for each upload.
pub const BUNDLE_PATH: &str = "/v1/bundle";
/// `GET` a front's `/log/checkpoint`. A relay asks here, and learns too whether that front reaches any group.
pub const RELAY_CHECKPOINT_PATH: &str = "/log/relay-checkpoint";
/// `GET` the node's state as JSON. Every role answers it.
pub const STATUS_PATH: &str = "/status";

/// The most uploads in one batch.
pub const MAX_BATCH_UPLOADS: usize = 4096;
/// The largest encoded batch.
pub const MAX_BATCH_BYTES: usize = 2 << 20;
/// The most uploads in one bundle.
pub const MAX_BUNDLE_UPLOADS: usize = 1024;
/// The largest encoded bundle.
pub const MAX_BUNDLE_BYTES: usize = 1 << 20;

/// Uploads, as phones sent them. Sending a batch twice, or to two nodes at once, is harmless.
pub type Batch = Vec<Bytes>;

/// Decodes a batch without copying its uploads. Nothing is named by a batch's hash, so any spelling will do.
pub fn decode_batch(body: &Bytes) -> Result<Batch, Malformed> {
    match postcard::take_from_bytes::<Vec<&[u8]>>(body) {
        Ok((uploads, [])) => Ok(uploads.into_iter().map(|upload| body.slice_ref(upload)).collect()),
        _ => Err(Malformed("batch")),
    }
}

/// What became of one upload. It never depends on what the phone counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// For the phone.
    Receipt(Receipt),
    /// The group has not seen this offer, or does not hold this key. It may yet. It is also the answer for a retired build.
    Unknown,
    /// It is malformed, does not fit its offer or does not open, and never will.
    Invalid,
    /// The group cannot decide just now.
    Retry,
}

/// With this a front asks every node, several times a second, how it is. Nobody reads it.
pub const REMINDER: [u8; 3] = [0; 3];

/// A node's answer to a [`REMINDER`]. It does not wait for the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReminderAnswer {
    /// Whether the node can save uploads just now.
    pub has_quorum: bool,
    /// The node's witnessed time. A front whose own is far behind must not show phones its hour.
    pub time: u64,
}

/// The charged releases whose numbers a group holds, and will hand to a blob store that lacks them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unpublished {
    /// How many entries of the log it has read.
    pub log_size: u64,
    /// The hashes of their numbers, as the log has them.
    pub numbers: BTreeSet<Hash>,
}

/// Asks a group for its key for `slots`. Asking again gives the same key, for as long as the group holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRequest {
    /// Within one day.
    pub slots: Slots,
    /// Measurements of the builds that may read what is sent to it. The group adds its own.
    pub readers: BTreeSet<Hash>,
}
