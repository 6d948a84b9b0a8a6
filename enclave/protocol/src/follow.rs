//! Following the whole log, as aggregators, fronts and auditors do.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tlog::{Ed25519, Frontier, Hash, NoteError, Policy, Witnessed};

/// How far a follower has read.
#[derive(Clone, Default)]
pub struct LogPosition {
    pub(crate) frontier: Frontier,
    pub(crate) time: u64,
}

/// What the ledger tells a follower. Untrusted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogUpdate {
    /// The newest witnessed checkpoint, as a signed note.
    pub checkpoint: String,
    /// Its size, so that a client knows when it has all the entries.
    pub size: u64,
    /// Entries from the follower's position on.
    pub entries: Vec<Bytes>,
}

/// New entries and a new time, proven to be what the witnesses cosigned. It can be decoded only so that a test can
/// make one up. No enclave takes one from outside.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Advance {
    pub(crate) from: u64,
    pub(crate) time: u64,
    pub(crate) entries: Vec<Bytes>,
}

/// Why an update is refused.
#[derive(Debug, thiserror::Error)]
pub enum FollowError {
    /// The checkpoint lacks the log's signature or the witnesses' quorum.
    #[error("the ledger's checkpoint is refused: {0}")]
    Note(#[from] NoteError),
    /// An honest replica that lags can cause this.
    #[error("the ledger's checkpoint is older than one already seen")]
    Behind,
    /// The entries are forged, or the log has forked.
    #[error("the ledger's entries do not hash to its checkpoint")]
    Inconsistent,
}

impl LogPosition {
    /// How many entries have been read.
    pub fn size(&self) -> u64 {
        self.frontier.size()
    }

    /// The root of the Merkle tree over those entries.
    pub fn root(&self) -> Hash {
        self.frontier.root()
    }

    /// The latest witnessed time seen, in Unix seconds; 0 before any.
    pub fn time(&self) -> u64 {
        self.time
    }

    /// Moves past `advance`, which was checked from this position. It is for followers that keep no catalog.
    pub fn pass(&mut self, advance: &Advance) {
        advance.entries.iter().for_each(|entry| self.frontier.push(Hash::leaf(entry)));
        self.time = self.time.max(advance.time);
    }

    /// Checks that all entries read so far, followed by the update's, are exactly the witnessed tree.
    pub fn check(mut self, update: LogUpdate, policy: &Policy) -> Result<(Advance, Witnessed), FollowError> {
        let witnessed = policy.verify(&update.checkpoint, &Ed25519)?;
        let (from, tree) = (self.size(), witnessed.checkpoint());
        if tree.size < from {
            return Err(FollowError::Behind);
        }
        update.entries.iter().for_each(|entry| self.frontier.push(Hash::leaf(entry)));
        if (self.frontier.size(), self.frontier.root()) != (tree.size, tree.root) {
            return Err(FollowError::Inconsistent);
        }
        Ok((Advance { from, time: witnessed.time(), entries: update.entries }, witnessed))
    }
}

impl Advance {
    /// The new entries.
    pub fn entries(&self) -> &[Bytes] {
        &self.entries
    }

    /// The checkpoint's witnessed time.
    pub fn time(&self) -> u64 {
        self.time
    }
}
