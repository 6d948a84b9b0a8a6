//! What a phone reads before it uploads. None of it is trusted until the phone has checked it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tlog::Hash;

/// The answer to `GET /v1/view/{since}`, where `since` is the size of the phone's last checkpoint, or 0.
/// Every phone with that size gets the same bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The newest witnessed checkpoint, as a signed note.
    pub checkpoint: String,
    /// From the tree of size `since` to that checkpoint.
    pub consistency: Vec<Hash>,
    /// The current offer for the checkpoint's witnessed time.
    pub offer: ProvenEntry,
    /// Entries that the offer names and that such a phone is likely to lack. It fetches any others. There may also
    /// be `close` entries, for phones whose uploads can no longer get a receipt.
    pub entries: Vec<ProvenEntry>,
}

/// An entry and the proof that a checkpoint holds it. Also the answer to `GET /v1/entry/{id}/{size}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvenEntry {
    /// Its place in the log.
    pub index: u64,
    /// An encoded [`Entry`](crate::Entry).
    pub entry: Bytes,
    /// The inclusion proof.
    pub proof: Vec<Hash>,
}
