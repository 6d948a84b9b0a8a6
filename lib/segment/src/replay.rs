//! What the ledger's records add up to. It is a function of the entries alone, so all who replay them agree.

use protocol::{Slot, Slots};
use register::{Horizon, Vote};

use crate::{Open, Record, Round, RoundError, SegmentId, reading::may_hold};

/// The segments that the ledger knows. Writers, sealers and counters must give it only **witnessed** entries.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Segments {
    floor: Slot,
    forgotten_below: Slot,
    /// In the ledger's order.
    segments: Vec<Segment>,
}

/// A segment whose `Open` has taken effect. Only a replay makes one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Segment {
    open: Open,
    mark: Vote,
    seal: Option<Seal>,
}

/// How a segment ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Seal {
    /// With the chain that ends here.
    At(Vote),
    /// Something that was committed has been forgotten, so there is no telling what it held in these slots.
    Lost(Slots),
}

/// What a finished slot holds. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Contents {
    /// That slot's uploads in these chains, which are in the ledger's order.
    Chains(Vec<(Open, Vote)>),
    /// Nobody can tell.
    Lost,
}

impl Default for Segments {
    fn default() -> Self {
        Self { floor: Slot(0), forgotten_below: Slot(0), segments: Vec::new() }
    }
}

impl Segments {
    /// Takes in the ledger's next entry, of any kind.
    pub fn push(&mut self, entry: &[u8]) -> Result<(), RoundError> {
        if let Some(Round { present, records }) = Round::decode(entry)? {
            records.iter().for_each(|record| _ = self.apply(record, present));
        }
        Ok(())
    }

    /// Takes in one record of a [`Round`], and says whether it had an effect. A proposer logs only those that do.
    pub fn apply(&mut self, record: &Record, present: Slot) -> bool {
        let finished_below = self.finished_below();
        match record {
            Record::Floor(slot) => {
                let rises = self.floor < *slot && *slot <= present;
                self.floor = if rises { *slot } else { self.floor };
                rises
            }
            Record::Open(open) => {
                let is_in_time = self.floor <= open.segment.first_slot;
                let opens = is_in_time && open.is_well_formed() && self.get(open.segment).is_none();
                self.segments.extend(opens.then(|| Segment {
                    open: open.clone(),
                    mark: open.first_tip(),
                    seal: None,
                }));
                opens
            }
            Record::Seal(id, tip) => {
                let unsealed = self.get_mut(*id).filter(|segment| segment.seal.is_none());
                unsealed.map(|segment| segment.seal_at(*tip, present)).is_some()
            }
            // A mark that the seal overtook still shows a loss, unless a slot that it would change is finished.
            Record::Mark(id, _) if id.first_slot < finished_below => false,
            Record::Mark(id, mark) => {
                self.get_mut(*id).is_some_and(|segment| segment.raise_mark(*mark, present))
            }
        }
    }

    /// No segment opens below this slot any more.
    pub fn floor(&self) -> Slot {
        self.floor
    }

    /// A segment that has opened, and is not forgotten.
    pub fn get(&self, id: SegmentId) -> Option<&Segment> {
        self.segments.iter().find(|segment| segment.open.segment == id)
    }

    /// All of those, in the ledger's order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Segment> {
        self.segments.iter()
    }

    /// Those that are not sealed.
    pub fn unsealed(&self) -> impl DoubleEndedIterator<Item = &Segment> {
        self.iter().filter(|segment| segment.seal.is_none())
    }

    /// The first slot that is not *finished*. A slot is, once no segment that could hold it can open or is unsealed.
    pub fn finished_below(&self) -> Slot {
        self.unsealed().map(|segment| segment.id().first_slot).fold(self.floor, Slot::min)
    }

    /// The registers that keepers may delete.
    pub fn horizon(&self) -> Horizon {
        Horizon::Segments(self.finished_below().0.into())
    }

    /// What a slot holds, if it is finished and not forgotten.
    pub fn contents(&self, slot: Slot) -> Option<Contents> {
        if !(self.forgotten_below..self.finished_below()).contains(&slot) {
            return None;
        }
        Some(
            self.holders(slot)
                .map(Segment::chain)
                .collect::<Option<_>>()
                .map_or(Contents::Lost, Contents::Chains),
        )
    }

    /// The chains with which the [contents](Self::contents) of `slot` will begin, unless it is lost. There are none until the slot
    /// before it is finished. By then no segment below `slot` can open, all are sealed, and no mark changes them.
    pub fn leading(&self, slot: Slot) -> Vec<(Open, Vote)> {
        let is_fixed = (self.forgotten_below..=self.finished_below()).contains(&slot);
        self.holders(slot)
            .take_while(|it| is_fixed && it.id().first_slot < slot)
            .map_while(Segment::chain)
            .collect()
    }

    /// Whether those may hold any upload of that slot.
    pub fn has_leading_uploads(&self, slot: Slot) -> bool {
        self.leading(slot).iter().any(|(_, seal)| may_hold(*seal, slot))
    }

    /// Whether a lost seal covers `slot`, so that nothing in it will be counted, though it may not be finished yet.
    pub fn has_lost(&self, slot: Slot) -> bool {
        self.iter().any(|it| matches!(it.seal, Some(Seal::Lost(slots)) if slots.contains(slot)))
    }

    /// Frees the memory of finished slots below `slot`, once they are counted. It changes nothing about later slots.
    pub fn forget_below(&mut self, slot: Slot) {
        self.forgotten_below = slot.min(self.finished_below()).max(self.forgotten_below);
        self.segments.retain(|segment| !segment.lies_below(self.forgotten_below));
    }

    fn holders(&self, slot: Slot) -> impl Iterator<Item = &Segment> {
        self.iter().filter(move |it| it.id().first_slot <= slot && !it.lies_below(slot))
    }

    fn get_mut(&mut self, id: SegmentId) -> Option<&mut Segment> {
        self.segments.iter_mut().find(|segment| segment.open.segment == id)
    }
}

impl Segment {
    /// Its name.
    pub fn id(&self) -> SegmentId {
        self.open.segment
    }

    /// How it began.
    pub fn open(&self) -> &Open {
        &self.open
    }

    /// The most that the ledger knows to have been committed before the seal.
    pub fn mark(&self) -> Vote {
        self.mark
    }

    /// How it ended.
    pub fn seal(&self) -> Option<Seal> {
        self.seal
    }

    fn chain(&self) -> Option<(Open, Vote)> {
        let Some(Seal::At(tip)) = self.seal else { return None };
        Some((self.open.clone(), tip))
    }

    fn seal_at(&mut self, tip: Option<Vote>, present: Slot) {
        // Lengths alone would not do: an outbid writer's chain may be the longer, and still lack its successor's batches.
        let covers_mark = |tip: &Vote| *tip >= self.mark;
        let first = self.id().first_slot;
        let known = tip.map_or(0, |it| it.end.slot).max(self.mark.end.slot);
        // A phone's clock may already be in the next slot.
        let last = Slot(known.try_into().unwrap_or(u32::MAX)).max(present.plus(1)).max(first);
        self.seal = Some(
            tip.filter(covers_mark).map_or(Seal::Lost(Slots { start: first, end: last.plus(1) }), Seal::At),
        );
    }

    fn raise_mark(&mut self, mark: Vote, present: Slot) -> bool {
        match self.seal {
            None if mark > self.mark => self.mark = mark,
            Some(Seal::At(tip)) if mark > tip => {
                self.mark = mark;
                self.seal_at(Some(tip), present);
            }
            _ => return false,
        }
        true
    }

    /// Whether it is sealed, and has nothing to do with `slot` or any later one.
    fn lies_below(&self, slot: Slot) -> bool {
        self.id().first_slot < slot
            && match self.seal {
                Some(Seal::At(tip)) => tip.end.slot < slot.0.into(),
                Some(Seal::Lost(slots)) => slots.end <= slot,
                None => false,
            }
    }
}

#[cfg(test)]
mod tests {
    use protocol::Hash;
    use register::{End, ProcessId};

    use super::*;
    use crate::NodeId;

    #[test]
    fn whatever_is_logged_later_a_slots_contents_begin_with_its_leading_chains() {
        let (mut dice, mut checked) = (Hash::default(), 0);
        for _ in 0..2000 {
            let (mut segments, mut promised) = (Segments::default(), Vec::new());
            for step in 0..60 {
                dice = Hash::of(&dice.0);
                let (present, [kind, first, nonce, length, reach, ..]) = (Slot(step / 15 + 1), dice.0);
                let first_slot = Slot(present.0 - u32::from(first % 2));
                let (segment, writer) = (SegmentId { first_slot, nonce: [nonce % 2; 16] }, ProcessId(1));
                let (stores, keepers) = (vec![NodeId(0)], vec![Some(writer); 4]);
                let open = Open { segment, node: NodeId(0), writer, stores, copies: 1, keepers };
                let slot = u64::from(first_slot.0) + u64::from(reach % 3);
                let tip =
                    Vote { end: End { length: 2 + u64::from(length), hash: dice, slot }, ..open.first_tip() };
                let record = match kind % 8 {
                    0..3 => Record::Open(open),
                    3..6 => Record::Seal(segment, Some(tip)),
                    6 => Record::Mark(segment, tip),
                    _ => Record::Floor(first_slot),
                };
                segments.apply(&record, present);
                promised.extend((0..6).map(|slot| (Slot(slot), segments.leading(Slot(slot)))));
            }
            for id in Vec::from_iter(segments.unsealed().map(Segment::id)) {
                segments.apply(&Record::Seal(id, segments.get(id).map(Segment::mark)), Slot(6));
            }
            segments.apply(&Record::Floor(Slot(6)), Slot(6));
            for (slot, leading) in promised.iter().filter(|(_, leading)| !leading.is_empty()) {
                // Only a segment that the leading chains do not include can have lost it.
                assert!(
                    leading.iter().all(|it| segments.get(it.0.segment).unwrap().chain().as_ref() == Some(it))
                );
                if let Some(Contents::Chains(chains)) = segments.contents(*slot) {
                    assert!(chains.starts_with(leading));
                    checked += 1;
                }
            }
        }
        assert!(checked > 1000, "only {checked} cases had leading chains");
    }
}
