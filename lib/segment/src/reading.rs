//! Reading one shard's sections out of a sealed chain. That goes from the seal backwards, which is the only direction in which each
//! batch can be trusted at once.

use bytes::Bytes;
use protocol::{PublicKey, Slot};
use register::Vote;
use serde::{Deserialize, Serialize};

use crate::{Batch, BatchError, BatchName, Digest, Section, SegmentId};

/// An excerpt ends with the batch that brings it to this size.
const EXCERPT_BYTES: usize = 4 << 20;
// These bound the time that one takes: it has at most 1,024 reads from a disk, or 65,536 steps in memory.
const LEAST_SECTION_BYTES: usize = 4096;
const LEAST_BATCH_BYTES: usize = 64;

/// What a counter has yet to read of one segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// Whose chain it is.
    pub segment: SegmentId,
    /// The seal at first, and then each excerpt's [`rest`](Excerpt::rest).
    pub from: Vote,
    /// Only sections of this slot are wanted.
    pub slot: Slot,
    /// And only those to these keys.
    pub keys: Vec<PublicKey>,
}

/// **Every** wanted section of one or more batches in a row. A store that lacks the first of those gives no excerpt at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    /// The last batch's come first, and each batch's are in its own order.
    pub sections: Vec<Section>,
    /// The tip of the batch before those.
    pub rest: Vote,
}

impl Reading {
    /// Whether the rest of the chain can hold nothing of the slot.
    pub fn is_over(&self) -> bool {
        !may_hold(self.from, self.slot)
    }

    /// The batch that it needs next.
    pub fn next_batch(&self) -> BatchName {
        self.segment.last_batch(self.from)
    }

    /// Joins what `step` gives for one batch after another. It stops at the first that gives nothing.
    pub fn gather<E>(
        &self,
        mut step: impl FnMut(&Self) -> Result<Option<Excerpt>, E>,
    ) -> Result<Option<Excerpt>, E> {
        let (mut reading, mut sections, mut bytes) = (self.clone(), Vec::new(), 0);
        while !reading.is_over() && bytes < EXCERPT_BYTES {
            let excerpt = match step(&reading) {
                Ok(Some(excerpt)) => excerpt,
                nothing if reading.from == self.from => return nothing,
                _ => break,
            };
            let size = |it: &Section| it.sealed.len() + it.digests.len() * size_of::<Digest>();
            bytes += excerpt.sections.iter().map(|it| size(it).max(LEAST_SECTION_BYTES)).sum::<usize>();
            bytes += LEAST_BATCH_BYTES;
            sections.extend(excerpt.sections);
            reading.from = excerpt.rest;
        }
        Ok(Some(Excerpt { sections, rest: reading.from }))
    }

    /// The excerpt of the whole batch that a store keeps as the [next](Self::next_batch). Bytes that are no such batch give none.
    pub fn excerpt_of(&self, bytes: Bytes) -> Result<Option<Excerpt>, BatchError> {
        let batch = match Batch::decode(bytes) {
            Ok(batch) if batch.tip() == self.from && batch.name() == self.next_batch() => batch,
            Ok(batch) if batch.name() == self.next_batch() => return Err(BatchError::OffTheChain),
            Err(newer @ BatchError::Newer(_)) => return Err(newer),
            _ => return Ok(None),
        };
        let wanted = batch.sections().iter().filter(|it| self.wants(it.header.key, it.header.slot));
        Ok(batch.previous().map(|rest| Excerpt { sections: wanted.cloned().collect(), rest }))
    }

    pub(crate) fn wants(&self, key: PublicKey, slot: Slot) -> bool {
        slot == self.slot && self.keys.contains(&key)
    }
}

/// A segment's first batch is empty, and an end gives the highest slot so far.
pub(crate) fn may_hold(tip: Vote, slot: Slot) -> bool {
    tip.end.length > 1 && tip.end.slot >= slot.0.into()
}
