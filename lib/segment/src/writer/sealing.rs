//! Which segments this node seals, and when.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use register::{Keys, Stamp, Vote};

use crate::{Call, Machine, NodeId, Open, Reply, Sealer, Segment, SegmentId, Segments};

#[derive(Default)]
pub(super) struct Sealing {
    /// This node's own, which it no longer writes.
    owed: BTreeMap<SegmentId, Knowledge>,
    seen_since: BTreeMap<SegmentId, Duration>,
    /// Since when each has been below the floor, or has named an excused store. Its writer should then leave it.
    outdated_since: BTreeMap<SegmentId, Duration>,
    sealers: BTreeMap<SegmentId, Sealer>,
    excused: BTreeSet<NodeId>,
}

/// What this process knows of a segment, if it was its writer.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Knowledge {
    pub committed: Option<Vote>,
    pub began_at: Option<Vote>,
}

impl Sealing {
    pub fn owe(&mut self, segment: SegmentId, knowledge: Knowledge) {
        let known = self.owed.entry(segment).or_default();
        *known = knowledge.max(*known);
    }

    /// Forgets the segments that are sealed, and gives those for which a sealer should begin.
    pub fn due<'a>(
        &mut self,
        now: Duration,
        ledger: &'a Segments,
        node: NodeId,
        silence: Duration,
        silent_since: impl Fn(NodeId) -> Option<Duration>,
    ) -> Vec<&'a Segment> {
        let unsealed = BTreeSet::from_iter(ledger.unsealed().map(Segment::id));
        self.owed.retain(|id, _| unsealed.contains(id));
        self.seen_since.retain(|id, _| unsealed.contains(id));
        self.outdated_since.retain(|id, _| unsealed.contains(id));
        self.sealers.retain(|id, _| unsealed.contains(id));
        let is_due = |segment: &&Segment| {
            let (id, open) = (segment.id(), segment.open());
            let is_named = open.stores.contains(&node);
            let is_outdated =
                id.first_slot < ledger.floor() || open.stores.iter().any(|it| self.excused.contains(it));
            // This alone makes sure that every slot finishes: whoever wrote the segment, and whatever it still answers to.
            let is_overdue = is_outdated
                && now - *self.outdated_since.entry(id).or_insert(now)
                    >= silence * if is_named { 1 } else { 2 };
            // The sooner a dead node's segment is sealed, the likelier that the keepers' processes can still vouch for it.
            // A live node that is cut off from us, or has a bad disk, has by now opened one that does not name us both.
            // Or only our calls fail. Then it opens another that names us, long after it fell silent, and that is left alone.
            let seen = *self.seen_since.entry(id).or_insert(now);
            let is_abandoned = now - seen >= silence
                && is_named
                && open.stores.contains(&open.node)
                && silent_since(open.node)
                    .is_some_and(|since| seen < since + silence && since + silence <= now);
            let is_given_up = self.owed.contains_key(&id) || self.excused.contains(&open.node);
            (is_given_up || is_overdue || is_abandoned) && !self.sealers.contains_key(&id)
        };
        ledger.unsealed().filter(is_due).collect()
    }

    pub fn begin(&mut self, segment: &Segment, keys: Keys, stamps: &[Option<Stamp>]) {
        let Knowledge { committed, began_at } = self.owed.get(&segment.id()).copied().unwrap_or_default();
        let mut sealer = Sealer::new(segment, committed, keys, stamps).having_begun_at(began_at);
        self.excused.iter().for_each(|store| sealer.excuse(*store));
        self.sealers.insert(segment.id(), sealer);
    }

    pub fn excuse(&mut self, store: NodeId) {
        self.excused.insert(store);
        self.sealers.values_mut().for_each(|sealer| sealer.excuse(store));
    }

    pub fn excuses_a_store_of(&self, open: &Open) -> bool {
        open.stores.iter().any(|store| self.excused.contains(store))
    }

    pub fn awaited_stores(&self) -> impl Iterator<Item = (SegmentId, NodeId)> {
        self.sealers.iter().flat_map(|(id, sealer)| sealer.awaited_stores().map(|store| (*id, store)))
    }

    pub fn next_call(&mut self) -> Option<Call> {
        self.sealers.values_mut().find_map(Sealer::next_call)
    }

    pub fn on_reply(&mut self, segment: SegmentId, call: Call, reply: Option<Reply>) {
        if let Some(sealer) = self.sealers.get_mut(&segment) {
            sealer.on_reply(call, reply);
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::Slot;
    use register::ProcessId;

    use super::*;
    use crate::Record;

    #[test]
    fn a_segment_that_opens_long_after_its_node_fell_silent_is_not_taken_for_abandoned() {
        let (segment, writer) = (SegmentId { first_slot: Slot(0), nonce: [1; 16] }, ProcessId(1));
        let (stores, keepers) = (vec![NodeId(1), NodeId(2)], vec![Some(writer); 4]);
        let (mut ledger, silence) = (Segments::default(), Duration::from_secs(60));
        ledger.apply(
            &Record::Open(Open { segment, node: NodeId(2), writer, stores, copies: 2, keepers }),
            Slot(0),
        );
        for (seen, due) in [(Duration::ZERO, 1), (2 * silence, 0)] {
            let mut sealing = Sealing::default();
            let mut due_at =
                |now| sealing.due(now, &ledger, NodeId(1), silence, |_| Some(Duration::ZERO)).len();
            assert_eq!([due_at(seen), due_at(seen + silence)], [0, due]);
        }
    }
}
