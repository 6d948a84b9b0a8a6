//! Which records the holder logs, and how it dates them. No I/O.
//!
//! A lost segment takes every slot up to the one after its round's date. So that date comes from witnessed time, by which phones
//! seal, and from no machine's clock. It is earlier still if the log shows that the segment could commit nothing after some round.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledger_client::unverified::last_slot_in_use;
use protocol::Slot;
use segment::{NodeId, Record, Round, Seal, SegmentId, Segments};

/// What the logged rounds add up to.
#[derive(Clone, Default)]
pub(crate) struct Rounds {
    segments: Segments,
    dates: BTreeMap<SegmentId, Dates>,
}

/// Each is the [`Round::present`] of some round.
#[derive(Clone, Copy)]
struct Dates {
    opened: Slot,
    /// By then too few of its keepers' processes were left to commit anything.
    ended: Option<Slot>,
}

/// Takes in the log's next entry. What becomes of a finished slot is the counters' affair, so its segments are forgotten.
pub(crate) fn replay(rounds: &mut Option<Rounds>, entry: &[u8]) {
    let Some(known) = rounds else { return };
    match Round::decode(entry) {
        Ok(None) => {}
        Ok(Some(Round { present, records })) => {
            records.iter().for_each(|record| _ = known.apply(record, present));
            known.segments.forget_below(known.segments.finished_below());
            known.dates.retain(|id, _| known.segments.get(*id).is_some());
        }
        Err(why) => {
            tracing::error!("{why}");
            *rounds = None;
        }
    }
}

impl Rounds {
    pub fn floor(&self) -> Slot {
        self.segments.floor()
    }

    /// The entries that hold those of `records` which have an effect, when no time later than `time` has been witnessed.
    pub fn entries(&self, records: Vec<Record>, time: u64) -> Vec<Bytes> {
        let (mut after, mut rounds) = (self.clone(), Vec::<Round>::new());
        for record in records {
            let present = after.end_of_loss(&record).into_iter().fold(date_at(time), Slot::min);
            // A segment that opened before the first floor would reach back to 1970.
            if (after.floor() > Slot(0) || matches!(record, Record::Floor(_)))
                && after.apply(&record, present)
            {
                match rounds.last_mut().filter(|last| last.present == present) {
                    Some(last) => last.records.push(record),
                    None => rounds.push(Round { present, records: vec![record] }),
                }
            }
        }
        rounds.into_iter().flat_map(Round::entries).map(Bytes::from).collect()
    }

    /// A seal at its last mark for each open segment that has no store among `nodes`.
    pub fn seals_of_orphans(&self, nodes: &BTreeSet<NodeId>) -> Vec<Record> {
        let orphans =
            self.segments.unsealed().filter(|it| !it.open().stores.iter().any(|id| nodes.contains(id)));
        orphans.map(|it| Record::Seal(it.id(), Some(it.mark()))).collect()
    }

    /// When the segment had ended, if `record` would lose one and that is known.
    fn end_of_loss(&self, record: &Record) -> Option<Slot> {
        let (Record::Seal(id, _) | Record::Mark(id, _)) = record else { return None };
        let (ended, mut trial) = (self.dates.get(id)?.ended?, self.segments.clone());
        trial.apply(record, ended);
        matches!(trial.get(*id)?.seal(), Some(Seal::Lost(_))).then_some(ended)
    }

    fn apply(&mut self, record: &Record, present: Slot) -> bool {
        let has_effect = self.segments.apply(record, present);
        match record {
            Record::Open(open) if has_effect => {
                self.dates.insert(open.segment, Dates { opened: present, ended: None });
            }
            Record::Mark(id, _) if has_effect => self.end_those_outlived_by(*id),
            _ => {}
        }
        has_effect
    }

    /// An `Open` alone may have been delayed, and name processes that ended long ago. A mark shows that a quorum of them voted
    /// after it was logged, so those came after any others that an earlier segment names in their seats.
    fn end_those_outlived_by(&mut self, marked: SegmentId) {
        let (Some(later), Some(&Dates { opened, .. })) = (self.segments.get(marked), self.dates.get(&marked))
        else {
            return;
        };
        for earlier in self.segments.iter().take_while(|it| it.id() != marked) {
            if earlier.open().is_outlived_by(later.open()) {
                self.dates.entry(earlier.id()).and_modify(|it| _ = it.ended.get_or_insert(opened));
            }
        }
    }
}

/// The date of a round at the witnessed `time`. No phone has sealed an upload for any slot beyond the next.
pub(crate) fn date_at(time: u64) -> Slot {
    Slot(last_slot_in_use(time).0.saturating_sub(1))
}

#[cfg(test)]
mod tests {
    use segment::{Open, ProcessId};

    use super::*;

    fn open(first_slot: u32) -> Record {
        Record::Open(Open {
            segment: SegmentId { first_slot: Slot(first_slot), nonce: [1; 16] },
            node: NodeId(1),
            writer: ProcessId(1),
            stores: vec![NodeId(1), NodeId(2)],
            copies: 2,
            keepers: vec![Some(ProcessId(2)); 4],
        })
    }

    #[test]
    fn a_lost_segment_costs_the_next_hour_only_in_the_last_ten_minutes_of_this_one() {
        for (minute, end) in [(0, 10), (49, 10), (50, 11)] {
            let (mut segments, present) = (Segments::default(), date_at(Slot(9).time() + 60 * minute));
            let id = SegmentId { first_slot: Slot(8), nonce: [1; 16] };
            let records = [Record::Floor(Slot(8)), open(8), Record::Seal(id, None)];
            assert!(records.iter().all(|record| segments.apply(record, present)));
            let lost = protocol::Slots { start: Slot(8), end: Slot(end) };
            assert_eq!(segments.get(id).unwrap().seal(), Some(Seal::Lost(lost)));
        }
    }

    #[test]
    fn only_records_with_an_effect_are_logged_and_none_before_the_first_floor() {
        let round = |records| Round { present: Slot(9), records };
        let floor = |slot| Record::Floor(Slot(slot));
        let asked = vec![open(0), floor(10), floor(5), open(4), open(5), open(5), floor(5)];
        let logged = Rounds::default().entries(asked.clone(), Slot(10).time());
        assert_eq!(logged, round(vec![floor(5), open(5)]).entries());

        let mut segments = Some(Rounds::default());
        replay(&mut segments, &logged[0]);
        assert!(segments.as_ref().unwrap().entries(asked, Slot(10).time()).is_empty());
        replay(&mut segments, b"tally segments\n\x02");
        assert!(segments.is_none());
    }

    #[test]
    fn a_loss_ends_early_only_if_other_keepers_processes_have_since_committed() {
        let naming = |nonce, keepers: [u64; 4]| {
            let Record::Open(mut open) = open(8) else { unreachable!() };
            (open.segment.nonce, open.keepers) = ([nonce; 16], keepers.map(|it| Some(ProcessId(it))).into());
            open
        };
        // The last case is of a delayed `Open`: only three of its processes need have voted.
        for (keepers, is_marked, end) in
            [([3; 4], true, 10), ([3; 4], false, 15), ([2, 2, 2, 3], true, 15), ([2, 2, 3, 3], true, 15)]
        {
            let (old, new, mut rounds) = (naming(1, [2; 4]), naming(2, keepers), Some(Rounds::default()));
            let mut mark = new.first_tip();
            mark.end.length += 1;
            let mut first =
                vec![Record::Floor(Slot(8)), Record::Open(old.clone()), Record::Open(new.clone())];
            first.extend(is_marked.then_some(Record::Mark(new.segment, mark)));
            for (records, now) in [(first, 9), (vec![Record::Seal(old.segment, None)], 14)] {
                let entries = rounds.as_ref().unwrap().entries(records, Slot(now).time());
                entries.iter().for_each(|entry| replay(&mut rounds, entry));
            }
            let lost = Seal::Lost(protocol::Slots { start: Slot(8), end: Slot(end) });
            assert_eq!(rounds.unwrap().segments.get(old.segment).unwrap().seal(), Some(lost), "{keepers:?}");
        }
    }
}
