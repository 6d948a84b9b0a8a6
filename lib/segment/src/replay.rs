//! What the ledger's records add up to. It is a function of the entries alone, so all who replay them agree.

use protocol::{Slot, Slots};
use register::{Horizon, Vote};

use crate::{Open, Record, Round, RoundError, SegmentId};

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
        let holders = self.iter().filter(|it| it.id().first_slot <= slot && !it.lies_below(slot));
        let chain = |segment: &Segment| match segment.seal {
            Some(Seal::At(tip)) => Some((segment.open.clone(), tip)),
            _ => None,
        };
        Some(holders.map(chain).collect::<Option<_>>().map_or(Contents::Lost, Contents::Chains))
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
