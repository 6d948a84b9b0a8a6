//! What the ledger's records add up to.

use protocol::{Hash, Slot, Slots};
use segment::{
    Ballot, Contents, End, NodeId, Open, ProcessId, Record, Round, RoundError, Seal, SegmentId, Segments,
    Vote,
};

const PRESENT: Slot = Slot(8);

fn id(number: u8, first_slot: u32) -> SegmentId {
    SegmentId { first_slot: Slot(first_slot), nonce: [number; 16] }
}

fn open(segment: SegmentId) -> Open {
    let (stores, keepers) = (vec![NodeId(0), NodeId(1)], vec![Some(ProcessId(0)); 4]);
    Open { segment, node: NodeId(0), writer: ProcessId(1), stores, copies: 2, keepers }
}

fn tip(length: u64, slot: u64) -> Vote {
    Vote { ballot: Ballot::first(ProcessId(1)), end: End { length, hash: Hash::default(), slot } }
}

/// Logs the records as a proposer would not, with those that have no effect, and says which had one.
fn log<const N: usize>(ledger: &mut Segments, records: [Record; N]) -> [bool; N] {
    records.map(|record| {
        let mut direct = ledger.clone();
        let has_effect = direct.apply(&record, PRESENT);
        assert_eq!(has_effect, direct != *ledger);
        Round { present: PRESENT, records: vec![record] }
            .entries()
            .iter()
            .for_each(|it| ledger.push(it).unwrap());
        assert_eq!(direct, *ledger);
        has_effect
    })
}

fn chains<const N: usize>(chains: [(SegmentId, Vote); N]) -> Option<Contents> {
    Some(Contents::Chains(chains.map(|(id, tip)| (open(id), tip)).into()))
}

#[test]
fn the_floor_only_rises_and_no_segment_opens_below_it() {
    let mut ledger = Segments::default();
    assert_eq!(
        log(&mut ledger, [5, 4, 5, 9].map(|slot| Record::Floor(Slot(slot)))),
        [true, false, false, false]
    );
    let opens = [id(1, 4), id(2, 5), id(2, 5), id(3, 6)].map(|id| Record::Open(open(id)));
    assert_eq!(log(&mut ledger, opens), [false, true, false, true]);
}

#[test]
fn an_open_that_names_too_few_has_no_effect() {
    let sound = open(id(1, 0));
    let flawed = [
        Open { keepers: vec![Some(ProcessId(0)), Some(ProcessId(0)), None, None], ..sound.clone() },
        Open { keepers: vec![Some(ProcessId(0)); 3], ..sound.clone() },
        Open { stores: vec![NodeId(0), NodeId(0)], ..sound.clone() },
        Open { stores: vec![NodeId(0)], ..sound.clone() },
        Open { copies: 1, ..sound },
    ];
    assert_eq!(log(&mut Segments::default(), flawed.map(Record::Open)), [false; 5]);
}

#[test]
fn a_slot_is_finished_by_the_floor_and_every_seal_and_holds_chains_in_the_order_of_their_opens() {
    let (mut ledger, [a, b, c]) = (Segments::default(), [id(9, 5), id(1, 5), id(2, 6)]);
    log(&mut ledger, [a, b, c].map(|id| Record::Open(open(id))));
    log(&mut ledger, [Record::Seal(b, Some(tip(3, 5)))]);
    assert_eq!(ledger.finished_below(), Slot(0));
    log(&mut ledger, [Record::Floor(Slot(7))]);
    assert_eq!((ledger.finished_below(), ledger.contents(Slot(5))), (Slot(5), None));
    log(&mut ledger, [Record::Seal(a, Some(tip(4, 7)))]);
    assert_eq!(ledger.contents(Slot(5)), chains([(a, tip(4, 7)), (b, tip(3, 5))]));
    assert_eq!((ledger.contents(Slot(6)), ledger.horizon().first_kept()), (None, 6));
    log(&mut ledger, [Record::Seal(c, Some(tip(2, 6)))]);
    assert_eq!(ledger.contents(Slot(6)), chains([(a, tip(4, 7)), (c, tip(2, 6))]));
    assert_eq!((ledger.contents(Slot(4)), ledger.contents(Slot(7))), (chains([]), None));
}

#[test]
fn the_first_seal_wins() {
    let (mut ledger, a) = (Segments::default(), id(1, 0));
    let seals = [Some(tip(3, 0)), Some(tip(2, 0)), Some(tip(4, 0)), None].map(|tip| Record::Seal(a, tip));
    assert_eq!(log(&mut ledger, [seals[0].clone(), Record::Open(open(a))]), [false, true]);
    assert_eq!(log(&mut ledger, seals), [true, false, false, false]);
    assert_eq!(ledger.get(a).unwrap().seal(), Some(Seal::At(tip(3, 0))));
}

#[test]
fn a_seal_below_a_mark_loses_every_slot_that_the_segment_could_hold_whichever_is_logged_first() {
    let a = id(1, 5);
    let (mark, seal) = (Record::Mark(a, tip(4, 5)), Record::Seal(a, Some(tip(3, 5))));
    for records in [[mark.clone(), seal.clone()], [seal, mark]] {
        let mut ledger = Segments::default();
        log(&mut ledger, [Record::Open(open(a))]);
        assert_eq!(log(&mut ledger, records), [true, true]);
        assert_eq!(ledger.get(a).unwrap().seal(), Some(Seal::Lost(Slots { start: Slot(5), end: Slot(10) })));
        ledger.apply(&Record::Floor(Slot(11)), Slot(11));
        assert!((4..11).filter(|slot| ledger.contents(Slot(*slot)) == Some(Contents::Lost)).eq(5..10));
    }
}

#[test]
fn marks_only_rise_and_never_change_a_finished_slot() {
    let (mut ledger, a) = (Segments::default(), id(1, 5));
    log(&mut ledger, [Record::Open(open(a))]);
    assert_eq!(
        log(&mut ledger, [3, 2, 3].map(|length| Record::Mark(a, tip(length, 5)))),
        [true, false, false]
    );
    log(&mut ledger, [Record::Seal(a, Some(tip(3, 5))), Record::Floor(Slot(6))]);
    assert_eq!(log(&mut ledger, [Record::Mark(a, tip(4, 5))]), [false]);
    assert_eq!(ledger.contents(Slot(5)), chains([(a, tip(3, 5))]));
}

#[test]
fn forgetting_keeps_all_that_later_slots_need_and_lets_nothing_open_again() {
    let (mut ledger, [a, b, c]) = (Segments::default(), [id(1, 5), id(2, 5), id(3, 7)]);
    log(&mut ledger, [a, b, c].map(|id| Record::Open(open(id))));
    log(
        &mut ledger,
        [Record::Seal(a, Some(tip(2, 5))), Record::Seal(b, Some(tip(2, 7))), Record::Floor(Slot(8))],
    );
    ledger.forget_below(Slot(100));
    assert!(ledger.iter().map(|segment| segment.id()).eq([b, c]));
    assert_eq!(log(&mut ledger, [Record::Open(open(a)), Record::Seal(c, Some(tip(2, 7)))]), [false, true]);
    assert_eq!(ledger.contents(Slot(6)), None);
    assert_eq!(ledger.contents(Slot(7)), chains([(b, tip(2, 7)), (c, tip(2, 7))]));
}

#[test]
fn other_entries_are_passed_over_and_a_newer_round_stops_the_replay() {
    let mut ledger = Segments::default();
    assert_eq!(
        [&b""[..], b"\x0aother", b"tally segments\n\x02"].map(|it| ledger.push(it)),
        [Ok(()), Ok(()), Err(RoundError(2))]
    );
    assert_eq!(ledger, Segments::default());
}
