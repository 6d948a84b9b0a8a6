//! Segments' batches and records, and a store's files and listings.

use std::convert::Infallible;

use bytes::Bytes;
use protocol::{Hash, Header, PublicKey, Slot, decode, encode};
use segment::{
    Ballot, Batch, Digest, Listing, NodeId, Open, ProcessId, Record, Round, Section, SegmentId, Segments,
};
use store::record::{self, BLOCK};

use crate::{disks::damaged, script, write_script};

const SEGMENT: SegmentId = SegmentId { first_slot: Slot(1), nonce: [1; 16] };
const WRITER: ProcessId = ProcessId(2);
/// The slots whose contents are watched.
const SLOTS: u32 = 6;

/// What decodes can be built again from its parts, under the same name.
pub fn batches(input: &[u8]) -> bool {
    let Ok(batch) = Batch::decode(Bytes::copy_from_slice(input)) else { return false };
    let name = batch.name();
    let again = Batch::new(name.segment, name.ballot, batch.previous(), batch.sections().to_vec()).unwrap();
    assert_eq!((again.name(), again.tip().end.slot), (name, batch.tip().end.slot));
    assert_eq!(again.tip() == batch.tip(), again.bytes() == input);
    true
}

pub fn batch_seeds() -> Vec<Vec<u8>> {
    chain().iter().map(|batch| batch.bytes().to_vec()).collect()
}

/// Whatever is logged, a finished slot stays as it is, and one who forgets counted slots agrees on all the others.
pub fn rounds(input: &[u8]) -> bool {
    let (mut ledger, mut forgetful, mut finished) = (Segments::default(), Segments::default(), Vec::new());
    let _ = Segments::default().push(&[b"tally segments\n", input].concat());
    for entry in script::<Round>(input).flat_map(Round::entries) {
        ledger.push(&entry).unwrap();
        forgetful.push(&entry).unwrap();
        assert_eq!(forgetful.finished_below(), ledger.finished_below());
        let now = Vec::from_iter((0..SLOTS).map_while(|slot| ledger.contents(Slot(slot))));
        assert!(now.starts_with(&finished));
        for (slot, contents) in (0..).zip(&now).skip(finished.len()) {
            assert_eq!(forgetful.contents(Slot(slot)).as_ref(), Some(contents));
            forgetful.forget_below(Slot(slot + 1));
        }
        finished = now;
    }
    ledger.iter().any(|segment| segment.seal().is_some())
}

pub fn round_seeds() -> Vec<Vec<u8>> {
    let (stores, keepers) = (vec![NodeId(0), NodeId(1)], vec![Some(ProcessId(3)); 4]);
    let open = Open { segment: SEGMENT, node: NodeId(0), writer: WRITER, stores, copies: 2, keepers };
    let other = Open { segment: SegmentId { first_slot: Slot(2), ..SEGMENT }, ..open.clone() };
    let [_, second, third] = chain().map(|batch| batch.tip());
    let records = [
        Record::Open(open),
        Record::Mark(SEGMENT, second),
        Record::Floor(Slot(2)),
        Record::Open(other.clone()),
        Record::Seal(SEGMENT, Some(third)),
        Record::Seal(other.segment, None),
        Record::Floor(Slot(4)),
    ];
    vec![write_script(&records.map(|record| Round { present: Slot(4), records: vec![record] }))]
}

/// A listing contains the ends of its runs, and nothing just beyond them.
pub fn listings(input: &[u8]) -> bool {
    let Ok(listing) = decode::<Listing>(input) else { return false };
    for (ballot, run) in listing.runs() {
        assert!(listing.contains(ballot, *run.start()) && listing.contains(ballot, *run.end()));
        let beyond = [run.start().checked_sub(1), run.end().checked_add(1)];
        assert!(beyond.into_iter().flatten().all(|index| !listing.contains(ballot, index)));
    }
    true
}

pub fn listing_seeds() -> Vec<Vec<u8>> {
    let batches =
        [(0, 0), (0, 1), (0, 3), (1, 2)].map(|(number, index)| (Ballot { number, process: WRITER }, index));
    vec![encode(&Listing::from_iter(batches))]
}

/// After any damage, each block starts the record that was written there, or none. An untouched record is still read.
pub fn files(input: &[u8]) -> bool {
    let (mut written, mut records) = (Vec::new(), Vec::new());
    for batch in chain() {
        let offset = written.len();
        record::write(&mut written, offset as u64, batch.name(), batch.bytes());
        records.push((offset..written.len(), (batch.name(), batch.bytes().clone())));
    }
    let file = damaged(&written, input.get(1..).unwrap_or_default());
    let fill = |buffer: &mut [u8], at: u64| {
        let bytes = file.get(at as usize..at as usize + buffer.len());
        Ok::<_, Infallible>(bytes.map(|bytes| buffer.copy_from_slice(bytes)).is_some())
    };
    for offset in (0..file.len()).step_by(BLOCK) {
        let Ok(found) = record::read(offset as u64, fill);
        let expected = records.iter().find(|(place, _)| place.start == offset);
        let is_untouched = expected.is_some_and(|(it, _)| file.get(it.clone()) == written.get(it.clone()));
        assert!(found.as_ref() == expected.map(|it| &it.1) || found.is_none() && !is_untouched);
    }
    file != written
}

fn chain() -> [Batch; 3] {
    let ballot = Ballot::first(WRITER);
    let after = |previous: &Batch, slot, uploads| {
        let header = Header { offer: Hash([4; 32]), key: PublicKey([5; 32]), slot: Slot(slot) };
        let section = Section {
            header,
            digests: vec![Digest([6; 16]); uploads],
            sealed: vec![7; 108 * uploads].into(),
        };
        Batch::new(SEGMENT, ballot, Some(previous.tip()), vec![section]).unwrap()
    };
    let first = Batch::first(SEGMENT, ballot);
    let second = after(&first, 2, 1);
    let third = after(&second, 3, 40);
    [first, second, third]
}
