//! What nodes, segments and batches are called.

use protocol::Slot;
use register::{Ballot, Name, Vote};
use serde::{Deserialize, Serialize};

/// Names a machine's writer and its store. It outlasts restarts and empty disks, but is never used again once its
/// machine has been declared lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

/// Names a segment, in the ledger, the stores and the keepers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    /// It holds no upload of an earlier slot.
    pub first_slot: Slot,
    /// Never used twice.
    pub nonce: [u8; 16],
}

/// Names a batch in a store. Only one process writes under a ballot, so a name never has two contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchName {
    /// Its segment.
    pub segment: SegmentId,
    /// Its writer's ballot.
    pub ballot: Ballot,
    /// How many batches come before it in its chain, under any ballot.
    pub index: u64,
}

/// Why a batch is put, which decides whether it may take a disk's reserve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    /// It is a segment's first, and its opener has yet to choose the stores. So whichever process takes it
    /// [has the segment at first hand](crate::Listing::is_firsthand). A nearly full disk refuses it.
    Open,
    /// It is new. A nearly full disk refuses it.
    Write,
    /// It is a sealer's or a repair's copy. Space is freed only by counting, which may be waiting for this.
    Copy,
}

impl SegmentId {
    /// The register that holds its end.
    pub fn register(self) -> Name {
        Name::Segment { first_slot: self.first_slot.0.into(), id: self.nonce }
    }

    /// The last batch of the chain that ends at `tip`. A writer votes only for ends of its own batches.
    pub fn last_batch(self, tip: Vote) -> BatchName {
        BatchName { segment: self, ballot: tip.ballot, index: tip.end.length.saturating_sub(1) }
    }
}
