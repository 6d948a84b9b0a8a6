//! What one count leaves in memory for the next. A node that lacks it reads more, and counts the same.

use std::{collections::BTreeMap, sync::Mutex};

use enclave_host::ShardState;
use protocol::Slot;
use segment::{SegmentId, Segments};

use super::{
    agenda::{Agenda, Needs},
    chain::{Chain, Outline},
    files::RootName,
    lock,
};

#[derive(Default)]
pub(super) struct Leftovers {
    /// The state that the last count stored, with its table of ids. There is one, and any count ends it, so that a node needs no
    /// more memory than its counts did.
    state: Mutex<Option<(RootName, Slot, ShardState)>>,
    outlines: Mutex<BTreeMap<SegmentId, Outline>>,
}

impl Leftovers {
    /// `state` is just as the count of `slot` stored it under `root`.
    pub fn keep_state(&self, root: RootName, slot: Slot, state: ShardState) {
        *lock(&self.state) = Some((root, slot, state));
    }

    /// Only the log's choice of checkpoint is gone on with, since another node's count may have won.
    pub fn take_state(&self, root: Option<RootName>) -> Option<ShardState> {
        lock(&self.state).take().filter(|(kept, ..)| Some(*kept) == root).map(|(.., state)| state)
    }

    pub fn keep_outline(&self, segment: SegmentId, chain: Chain) {
        lock(&self.outlines).extend(chain.into_outline().map(|outline| (segment, outline)));
    }

    pub fn guide(&self, segment: SegmentId, chain: &mut Chain) {
        lock(&self.outlines).get(&segment).into_iter().for_each(|outline| chain.follow(outline));
    }

    /// Drops what no count will use.
    pub fn trim(&self, agenda: &Agenda, segments: &Segments) {
        lock(&self.outlines).retain(|id, _| segments.get(*id).is_some());
        let is_read = |root: &RootName| agenda.checkpoints.get(root).is_some_and(Needs::are_a_counts);
        lock(&self.state)
            .take_if(|(root, slot, _)| *slot < agenda.counted_below(root.shard) && !is_read(root));
    }
}
