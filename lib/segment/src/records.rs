//! What the ledger says about segments.

use protocol::{MAX_ENTRY_BYTES, Slot, decode, encode};
use register::{Ballot, ProcessId, Seats, Vote};
use serde::{Deserialize, Serialize};

use crate::{Batch, NodeId, SegmentId};

/// No [`protocol::Entry`] begins like this, so enclaves and phones pass over these entries.
const PREFIX: &[u8] = b"tally segments\n";
const VERSION: u8 = 1;
const MAX_STORES: usize = 7;
/// No well-formed record is longer.
const MAX_RECORD_BYTES: usize = 160;

/// One statement about segments. Each is safe to repeat. [`Segments`](crate::Segments) says what they add up to.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    /// A segment begins.
    Open(Open),
    /// It ends here. `None` says that no keeper or store remembers enough of it.
    Seal(SegmentId, Option<Vote>),
    /// Its writer has committed this much.
    Mark(SegmentId, Vote),
    /// No segment opens below this slot any more.
    Floor(Slot),
}

/// Who writes a segment, and whose answers count for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Open {
    /// Its name, with its first slot.
    pub segment: SegmentId,
    /// Whose it is.
    pub node: NodeId,
    /// The process that wrote its first batch.
    pub writer: ProcessId,
    /// The stores that had synced that batch, in order.
    pub stores: Vec<NodeId>,
    /// How many of them must have each batch.
    pub copies: u8,
    /// By seat, the keepers' processes that had answered.
    pub keepers: Vec<Option<ProcessId>>,
}

/// One entry in the ledger: the records that a proposer logs together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// When the proposer had received the records, no upload was for any slot beyond the one after this.
    pub present: Slot,
    /// In the order in which they take effect.
    pub records: Vec<Record>,
}

/// Why an entry about segments cannot be read. Whoever replays the ledger must stop at it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the ledger has segments' records of version {0}, and this program knows only {VERSION}: run a newer release"
)]
pub struct RoundError(pub u8);

impl Open {
    /// The tip of its empty first batch.
    pub fn first_tip(&self) -> Vote {
        Batch::first(self.segment, Ballot::first(self.writer)).tip()
    }

    /// It panics unless the record is well formed.
    pub(crate) fn seats(&self) -> Seats {
        Seats::of(self.keepers.len()).expect("no other Open has an effect")
    }

    /// Whether too few of the keepers' processes that it names can be left to commit anything, given that some quorum of those
    /// that `later` names has voted since they all answered. Both must be well formed.
    pub fn is_outlived_by(&self, later: &Self) -> bool {
        let spare = |open: &Self| open.keepers.iter().flatten().count() - open.seats().quorum();
        let in_both = self.keepers.iter().zip(&later.keepers).filter_map(|(ours, theirs)| ours.zip(*theirs));
        in_both.filter(|(ours, theirs)| ours != theirs).count() > spare(self) + spare(later)
    }

    /// Whether it names a quorum of keepers, and enough stores, each of them once.
    pub fn is_well_formed(&self) -> bool {
        let keepers = self.keepers.iter().flatten().count();
        Seats::of(self.keepers.len()).is_some_and(|seats| keepers >= seats.quorum())
            && self.stores.is_sorted_by(|a, b| a < b)
            && self.stores.len() <= MAX_STORES
            && (self.stores.len() / 2 + 1..=self.stores.len()).contains(&self.copies.into())
    }
}

impl Round {
    /// As few entries as will hold it. An `Open` that is not well formed would have no effect, and is left out.
    pub fn entries(mut self) -> Vec<Vec<u8>> {
        self.records.retain(|record| !matches!(record, Record::Open(open) if !open.is_well_formed()));
        let entry = |records: &[Record]| [PREFIX, &[VERSION], &encode(&(self.present, records))].concat();
        self.records.chunks(MAX_ENTRY_BYTES / MAX_RECORD_BYTES - 1).map(entry).collect()
    }

    /// The round in an entry, or `None` if it is some other kind of entry, or none at all.
    pub fn decode(entry: &[u8]) -> Result<Option<Self>, RoundError> {
        match entry.strip_prefix(PREFIX).and_then(<[u8]>::split_first) {
            Some((&VERSION, fields)) => Ok(decode(fields).ok()),
            Some((&version, _)) if version > VERSION => Err(RoundError(version)),
            _ => Ok(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Entry, Hash};
    use register::End;

    use super::*;

    #[test]
    fn the_longest_records_are_split_into_entries_that_fit() {
        let segment = SegmentId { first_slot: Slot(u32::MAX), nonce: [1; 16] };
        let (writer, stores) = (ProcessId(u64::MAX), (u32::MAX - 7..u32::MAX).map(NodeId).collect());
        let open = Open {
            segment,
            node: NodeId(u32::MAX),
            writer,
            stores,
            copies: 4,
            keepers: vec![Some(writer); 6],
        };
        let end = End { length: u64::MAX, hash: Hash::default(), slot: u64::MAX };
        for record in [Record::Open(open), Record::Seal(segment, Some(Vote { ballot: Ballot::FENCE, end }))] {
            let round = Round { present: Slot(u32::MAX), records: vec![record; 1000] };
            let entries = round.clone().entries();
            assert!(entries.iter().all(|entry| entry.len() <= MAX_ENTRY_BYTES));
            let read = entries.iter().flat_map(|entry| Round::decode(entry).unwrap().unwrap().records);
            assert_eq!(Vec::from_iter(read), round.records);
        }
    }

    #[test]
    fn version_1_keeps_its_bytes_and_is_told_from_other_entries_and_newer_versions() {
        let segment = SegmentId { first_slot: Slot(5), nonce: [1; 16] };
        let keepers = vec![Some(ProcessId(4)), None, Some(ProcessId(5)), Some(ProcessId(6))];
        let stores = vec![NodeId(2), NodeId(3)];
        let open = Open { segment, node: NodeId(2), writer: ProcessId(9), stores, copies: 2, keepers };
        let tip =
            Vote { ballot: Ballot::first(open.writer), end: End { length: 3, hash: Hash([7; 32]), slot: 6 } };
        let records = vec![
            Record::Open(open),
            Record::Mark(segment, tip),
            Record::Seal(segment, Some(tip)),
            Record::Floor(Slot(6)),
        ];
        let [entry] = &Round { present: Slot(8), records }.entries()[..] else {
            panic!("one entry holds them")
        };
        let (id, tip) = (format!("05{}", "01".repeat(16)), format!("000903{}06", "07".repeat(32)));
        let expected = format!("01080400{id}020902020302040104000105010602{id}{tip}01{id}01{tip}0306");
        assert_eq!(hex::encode(entry.strip_prefix(b"tally segments\n").unwrap()), expected);

        assert!(decode::<Entry>(entry).is_err());
        assert_eq!(Round::decode(&encode(&Entry::Nonce(Hash::default()))), Ok(None));
        assert_eq!(Round::decode(&entry[..entry.len() - 1]), Ok(None));
        assert_eq!(Round::decode(b"tally segments\n\x02"), Err(RoundError(2)));
    }
}
