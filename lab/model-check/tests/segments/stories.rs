//! For each rule, the shortest order of steps in which a segment would go wrong without it.

use protocol::Slot;
use register::{Ancestry, Keeper, Machine as _, Refusal, Seats, Status, Stored};
use segment::{Appender, Call, Machine, NodeId, ProcessId, Record, Request, Seal, Sealer, Vote};

use crate::parts::{
    Server::{self, Keeper as K, Store as S},
    *,
};

const STORES: &[Server] = &[S(0), S(1), S(2)];
const KEEPERS: &[Server] = &[K(0), K(1), K(2), K(3)];
const ALL: &[Server] = &[S(0), S(1), S(2), K(0), K(1), K(2), K(3)];

#[test]
fn nothing_is_voted_for_until_most_stores_have_it_and_all_before_it() {
    let (mut stage, mut writer) = Stage::with_batches(2);
    stage.run(&mut writer, &[S(0), K(0), K(1), K(2), K(3)]);
    writer.calls.retain(|call| !matches!(call.request, Request::Put(_, name, ..) if name.index == 1));
    stage.run(&mut writer, ALL);
    assert!(stage.opened.keepers.iter().all(|keeper| vote_of(keeper).is_none()));
    assert_eq!((writer.machine.committed(), length(stage.seal(ALL))), (None, Some(1)));
}

#[test]
fn a_stored_batch_has_no_receipts_if_the_fence_comes_before_its_commit() {
    let (mut stage, mut writer) = Stage::with_batches(1);
    stage.run(&mut writer, STORES);
    assert_eq!(length(stage.seal(&KEEPERS[..3])), Some(1));
    stage.run(&mut writer, &[K(3)]);
    stage.run(&mut writer, ALL);
    assert_eq!(writer.machine.committed(), None);
    assert!(matches!(writer.machine.refusal(), Some(Refusal::Outbid(_))));
}

#[test]
fn a_keeper_that_has_restarted_does_not_count_for_the_writer() {
    let (mut stage, mut writer) = Stage::with_batches(1);
    stage.run(&mut writer, &[S(0), S(1), K(0), K(1)]);
    stage.wipe(&[K(0)]);
    let mut sealer = stage.sealer();
    stage.run(&mut sealer, &[K(0), K(2), K(3)]);
    assert_eq!(length(sealer.seal()), Some(1));
    stage.wipe(&[K(2)]);
    stage.run(&mut writer, &[K(0), K(1), K(2)]);
    assert_eq!(writer.machine.committed(), None);
}

#[test]
fn keepers_that_restart_two_at_a_time_count_once_the_other_two_have_cleared_them() {
    let (mut stage, mut writer) = Stage::with_batches(0);
    for (index, seats) in [(1, [0, 1]), (2, [2, 3]), (3, [1, 2])] {
        stage.wipe(&seats.map(K));
        writer.append(1);
        stage.run(&mut writer, ALL);
        assert_eq!(length(writer.machine.committed()), Some(index + 1));
    }
    stage.wipe(KEEPERS);
    assert_eq!(stage.seal(ALL), writer.machine.committed());
}

#[test]
fn a_fence_that_two_keepers_have_forgotten_is_shown_by_one_that_clears_them() {
    let (mut stage, mut writer) = Stage::with_batches(1);
    assert_eq!(length(stage.seal(&KEEPERS[..3])), Some(1));
    stage.wipe(&[K(0), K(1)]);
    stage.run(&mut writer, &[S(0), S(1), K(0), K(1), K(3)]);
    // The third keeper answers only the reads, so no vote is refused by it.
    writer.calls.retain(|call| server_of(&call.request) != K(2) || is_a_read(call));
    stage.run(&mut writer, ALL);
    assert_eq!(writer.machine.committed(), None);
    assert!(matches!(writer.machine.refusal(), Some(Refusal::Outbid(_))));
}

#[test]
fn a_slow_sealer_cannot_use_the_promises_of_keepers_that_have_since_been_cleared() {
    let (mut stage, mut writer) = Stage::with_batches(1);
    let mut sealer = stage.sealer();
    stage.run(&mut sealer, &[K(0), K(1)]);
    stage.wipe(&[K(0), K(1)]);
    stage.run(&mut writer, &[S(0), S(1), K(0), K(1), K(3)]);
    writer.calls.retain(|call| server_of(&call.request) != K(2) || is_a_read(call));
    stage.run(&mut writer, ALL);
    assert_eq!(length(writer.machine.committed()), Some(2));
    stage.run(&mut sealer, &[K(2)]);
    stage.run(&mut sealer, ALL);
    assert_eq!(sealer.seal(), writer.machine.committed());
}

#[test]
fn a_successor_extends_a_vote_that_only_the_keeper_which_cleared_two_others_remembers() {
    let (mut stage, committed) = Stage::with_a_committed_batch();
    stage.wipe(&[K(0), K(1)]);
    let mut successor = stage.writer(2);
    stage.run(&mut successor, &[K(0), K(1), K(3)]);
    successor.calls.retain(|call| server_of(&call.request) != K(2) || is_a_read(call));
    stage.run(&mut successor, KEEPERS);
    assert_eq!(successor.machine.began_at(), committed);
}

#[test]
fn keepers_that_restart_in_turn_unnoticed_count_for_the_writer_and_for_its_successor() {
    let (mut stage, mut writer) = Stage::with_batches(0);
    for index in 1..8 {
        stage.wipe_in_turn((0..4).cycle().take(3 * index));
        writer.append(1);
        stage.run(&mut writer, ALL);
        assert_eq!(length(writer.machine.committed()), Some(index as u64 + 1));
    }
    let (mut stage, committed) = Stage::with_a_committed_batch();
    stage.wipe_in_turn((0..4).cycle().take(9));
    assert_eq!(length(stage.succeed(ALL)), length(committed).map(|it| it + 1));
}

#[test]
fn a_fence_outlives_keepers_that_restart_in_turn() {
    let (mut stage, mut writer) = Stage::with_batches(1);
    assert_eq!(length(stage.seal(&KEEPERS[..3])), Some(1));
    stage.wipe_in_turn(0..4);
    stage.run(&mut writer, ALL);
    assert_eq!(writer.machine.committed(), None);
    assert!(matches!(writer.machine.refusal(), Some(Refusal::Outbid(_))));
}

#[test]
fn keepers_that_were_restored_together_count_for_nobody_and_nor_do_their_descendants() {
    let (mut stage, mut writer) = Stage::with_batches(1);
    let backup = stage.opened.keepers[0].stored().clone();
    assert_eq!(length(stage.seal(&KEEPERS[..3])), Some(1));
    (0..3).for_each(|seat| stage.start_keeper(seat, backup.clone()));
    // Each has the one process that is left, and that never saw the fence, among its sources.
    [(0, 1), (1, 0), (2, 1)].into_iter().for_each(|(seat, other)| stage.catch_up(seat, [other, 3]));
    stage.wipe_in_turn(0..3);
    stage.run(&mut writer, ALL);
    assert_eq!((writer.machine.committed(), writer.machine.refusal()), (None, Some(Refusal::NamedEnded)));
}

#[test]
fn a_slow_sealer_cannot_use_the_promises_of_keepers_that_have_since_restarted_in_turn() {
    let (mut stage, mut writer) = Stage::with_batches(1);
    let mut sealer = stage.sealer();
    stage.run(&mut sealer, &[K(0), K(1)]);
    for (seat, peers) in [(0, [2, 3]), (1, [2, 3]), (3, [0, 1])] {
        stage.start_keeper(seat, Stored::default());
        stage.catch_up(seat, peers);
    }
    stage.run(&mut writer, &[S(0), S(1), K(0), K(1), K(3)]);
    assert_eq!(length(writer.machine.committed()), Some(2));
    stage.run(&mut sealer, &[K(2)]);
    stage.run(&mut sealer, ALL);
    assert_eq!(sealer.seal(), writer.machine.committed());
}

#[test]
fn keepers_that_restart_in_turn_vouch_for_a_seal_with_no_store() {
    for restarts in 1..10 {
        let (mut stage, committed) = Stage::with_a_committed_batch();
        stage.wipe_in_turn((0..4).cycle().take(restarts));
        let mut sealer = stage.sealer();
        stage.run(&mut sealer, &KEEPERS[..3]);
        assert_eq!((sealer.seal(), sealer.is_unverified()), (committed, false));
    }
}

#[test]
fn a_sealer_whose_stores_answer_first_waits_for_the_keepers_lineages() {
    let (mut stage, committed) = Stage::with_a_committed_batch();
    stage.wipe_in_turn(0..4);
    let (mut sealer, mut held) = (stage.sealer(), Vec::new());
    sealer.calls.extend(calls(&mut sealer.machine));
    while held.is_empty() || !sealer.calls.is_empty() {
        stage.deliver(&mut sealer, 0);
        sealer.calls.extend(calls(&mut sealer.machine));
        held.extend(sealer.calls.extract_if(.., |call| matches!(call.request, Request::Ask(..))));
    }
    sealer.calls = held;
    stage.run(&mut sealer, KEEPERS);
    assert_eq!((sealer.seal(), sealer.is_unverified()), (committed, false));
}

#[test]
fn keepers_that_were_restored_together_vouch_for_no_seal_and_nor_do_their_descendants() {
    let backup = Stage::with_batches(0).0.opened.keepers[0].stored().clone();
    let (mut stage, _) = Stage::with_a_committed_batch();
    stage.wipe(&[S(0), S(1)]);
    (0..3).for_each(|seat| stage.start_keeper(seat, backup.clone()));
    // Each has the one process that is left, and that never saw the vote, among its sources.
    [(0, 1), (1, 0), (2, 1)].into_iter().for_each(|(seat, other)| stage.catch_up(seat, [other, 3]));
    stage.wipe_in_turn(0..3);
    let mut sealer = stage.sealer();
    stage.run(&mut sealer, ALL);
    assert_eq!((length(sealer.seal()), sealer.is_unverified()), (Some(1), true));
}

/// A keeper serves a register as soon as it has any two peers' copies of it, which may be before it has all its sources'.
#[test]
fn a_descendants_answer_counts_only_if_it_was_asked_for_once_its_lineage_was_known() {
    let (mut stage, committed) = Stage::with_a_committed_batch();
    let (named, mut sealer) = (stage.opened.keepers.clone(), stage.sealer());
    stage.wipe(&[K(0), K(1)]);
    let is_a_promise = |call: &Call| match &call.request {
        Request::Ask(_, request) => **request != register::Request::Lineage,
        request => matches!(request, Request::Keeper(_)),
    };
    sealer.calls.extend(calls(&mut sealer.machine));
    while let Some(place) =
        sealer.calls.iter().position(|it| is_a_promise(it) && server_of(&it.request) != K(2))
    {
        stage.deliver(&mut sealer, place);
        sealer.calls.extend(calls(&mut sealer.machine));
    }
    // The same process ends its catching up.
    stage.opened.keepers[0] = named[0].clone();
    stage.start_keeper(0, Stored::default());
    stage.catch_up(0, [2, 3]);
    stage.run(&mut sealer, &[K(0)]);
    assert_eq!((sealer.seal(), sealer.is_unverified()), (committed, false));
}

fn is_a_read(call: &Call) -> bool {
    matches!(&call.request, Request::Keeper(call) if matches!(call.request, register::Request::ReadAnew(..)))
}

#[test]
fn a_fence_needs_three_keepers() {
    let (mut stage, _) = Stage::with_batches(0);
    let mut sealer = stage.sealer();
    stage.run(&mut sealer, &[S(0), S(1), S(2), K(0), K(3)]);
    assert!(sealer.calls.iter().all(|call| matches!(server_of(&call.request), K(1 | 2))));
}

#[test]
fn a_writer_stays_fenced_after_the_keepers_delete_its_register() {
    let (mut stage, mut writer) = Stage::with_batches(1);
    let seal = stage.seal(KEEPERS);
    let ledger = &mut stage.opened.ledger;
    assert!(
        ledger.apply(&Record::Seal(SEGMENT, seal), Slot(1)) && ledger.apply(&Record::Floor(Slot(1)), Slot(1))
    );
    for keeper in &mut stage.opened.keepers {
        keeper.handle(register::Request::Finish(KEYS.sign_horizon(ledger.horizon())));
    }
    stage.run(&mut writer, ALL);
    assert!(matches!(
        (writer.machine.committed(), writer.machine.refusal()),
        (None, Some(Refusal::Finished(_)))
    ));
}

#[test]
fn the_votes_of_restarted_keepers_count_when_the_stores_have_forgotten() {
    let (mut stage, committed) = Stage::with_a_committed_batch();
    stage.wipe(&[S(0), S(1)]);
    stage.restart(&[0, 1]);
    assert_eq!(stage.seal(&[S(0), S(1), S(2), K(0), K(1), K(3)]), committed);
}

#[test]
fn the_one_good_store_is_waited_for_and_its_batch_is_copied_before_the_seal() {
    let (mut stage, committed) = Stage::with_a_committed_batch();
    stage.wipe(&[S(0), K(0), K(1)]);
    let mut sealer = stage.sealer();
    stage.run(&mut sealer, &[S(0), S(2), K(0), K(1), K(3)]);
    assert_eq!(Vec::from_iter(sealer.machine.awaited_stores()), [NodeId(1)]);
    stage.run(&mut sealer, &[S(1)]);
    assert!(sealer.calls.iter().all(|call| server_of(&call.request) != Server::Ledger));
    stage.run(&mut sealer, &[S(1), S(2)]);
    assert_eq!(sealer.seal(), committed);
    assert!(stage.opened.stores[2].0.contains_key(&SEGMENT.last_batch(committed.unwrap())));
}

#[test]
fn a_sealer_does_not_rely_on_a_copy_that_was_wiped_before_it_made_the_second() {
    let (mut stage, mut sealer) = Stage::with_a_sealer_copying_from_the_first_store();
    let name = sealer.calls.iter().find_map(|call| match call.request {
        Request::Put(_, name, ..) => Some(name),
        _ => None,
    });
    // Its refill brings back only what the others have.
    stage.opened.stores[0].0.remove(&name.unwrap());
    stage.run(&mut sealer, &[S(1)]);
    stage.run(&mut sealer, &[S(0), S(1)]);
    let last = SEGMENT.last_batch(sealer.seal().unwrap());
    assert_eq!(stage.opened.stores.iter().filter(|store| store.0.contains_key(&last)).count(), 2);
}

#[test]
fn a_sealer_that_has_read_the_only_copy_does_without_its_holder() {
    let (mut stage, mut sealer) = Stage::with_a_sealer_copying_from_the_first_store();
    stage.run(&mut sealer, &[S(1), S(2)]);
    assert_eq!(length(sealer.seal()), Some(2));
}

#[test]
fn a_late_answer_to_a_sealers_first_put_does_not_confirm_a_copy() {
    let (mut stage, mut sealer) = Stage::with_a_sealer_copying_from_the_first_store();
    let late = sealer.calls.extract_if(.., |call| server_of(&call.request) == S(2)).next().unwrap();
    let reply = stage.opened.stores[2].serve(&late.request);
    stage.wipe(&[S(2)]);
    stage.run(&mut sealer, &[S(1)]);
    sealer.machine.on_reply(late, Some(reply));
    stage.run(&mut sealer, &[S(1), S(2)]);
    assert!(stage.opened.stores[2].0.contains_key(&SEGMENT.last_batch(sealer.seal().unwrap())));
}

#[test]
fn a_dead_store_is_awaited_until_a_person_or_a_slow_keeper_makes_it_needless() {
    for is_excused in [true, false] {
        let (mut stage, committed) = Stage::with_a_committed_batch();
        stage.wipe(&[K(0), K(1)]);
        let mut sealer = stage.sealer();
        stage.run(&mut sealer, &[S(1), S(2), K(0), K(1), K(3)]);
        assert_eq!(Vec::from_iter(sealer.machine.awaited_stores()), [NodeId(0)]);
        if is_excused {
            sealer.machine.excuse(NodeId(0));
        }
        stage.run(&mut sealer, if is_excused { &[S(1), S(2)] } else { &[K(2)] });
        assert_eq!(sealer.seal(), committed);
    }
}

#[test]
fn so_is_a_store_that_dies_after_it_has_listed_the_only_copy() {
    for is_excused in [true, false] {
        let (mut stage, mut writer) = Stage::with_batches(1);
        stage.run(&mut writer, &[S(0)]);
        stage.restart(&[0, 1]);
        let mut sealer = stage.sealer();
        stage.run(&mut sealer, &[K(0), K(1), K(3), S(0)]);
        stage.run(&mut sealer, &[S(1), S(2)]);
        assert_eq!(Vec::from_iter(sealer.machine.awaited_stores()), [NodeId(0)]);
        if is_excused {
            sealer.machine.excuse(NodeId(0));
        }
        stage.run(&mut sealer, if is_excused { &[S(1), S(2)] } else { &[K(2)] });
        assert_eq!(length(sealer.seal()), Some(1));
    }
}

#[test]
fn stores_are_listed_only_after_the_fence() {
    let (mut stage, mut writer) = Stage::with_batches(1);
    let mut sealer = stage.sealer();
    stage.run(&mut sealer, &[S(0), S(1), S(2), K(0)]);
    stage.run(&mut writer, &[S(0), S(1), K(1), K(2), K(3)]);
    stage.wipe(&[K(1), K(2)]);
    stage.run(&mut sealer, &[S(0), S(1), S(2), K(0), K(1), K(2)]);
    assert_eq!((length(sealer.seal()), length(writer.machine.committed())), (Some(2), Some(2)));
}

#[test]
fn a_tail_that_its_only_store_loses_after_listing_it_is_not_sealed() {
    let (mut stage, mut writer) = Stage::with_batches(1);
    stage.run(&mut writer, &[S(0)]);
    stage.restart(&[0, 1, 2, 3]);
    let mut sealer = stage.sealer();
    stage.run(&mut sealer, &[K(0), K(1), K(2), S(0)]);
    stage.wipe(&[S(0)]);
    stage.run(&mut sealer, STORES);
    assert_eq!(length(sealer.seal()), Some(1));
}

#[test]
fn a_successor_goes_on_from_the_keepers_end_and_its_shorter_chain_wins() {
    for keepers_forget in [false, true] {
        let (mut stage, mut writer) = Stage::with_batches(3);
        stage.run(&mut writer, &[S(0), S(1), K(0)]);
        let successor = stage.succeed(&[S(1), S(2), K(1), K(2), K(3)]);
        assert_eq!(length(successor), Some(2));
        stage.wipe(if keepers_forget { &KEEPERS[1..] } else { &[] });
        assert_eq!(stage.seal(ALL), successor);
    }
}

#[test]
fn a_successors_chain_that_lacks_its_start_is_passed_over() {
    let (mut stage, committed) = Stage::with_a_committed_batch();
    let mut successor = stage.writer(2);
    stage.run(&mut successor, KEEPERS);
    successor.append(2);
    successor.calls.retain(|call| !matches!(call.request, Request::Put(_, name, ..) if name.index == 2));
    stage.run(&mut successor, STORES);
    stage.wipe(KEEPERS);
    assert_eq!(stage.seal(ALL), committed);
}

#[test]
fn a_successor_counts_no_promise_of_a_restarted_keeper() {
    let (mut stage, _) = Stage::with_a_committed_batch();
    stage.wipe(&[K(0), K(1)]);
    let mut successor = stage.writer(2);
    stage.run(&mut successor, &[K(0), K(1), K(3)]);
    assert!(!successor.machine.is_ready() && successor.machine.began_at().is_none());
    stage.wipe(&[K(2)]);
    stage.run(&mut successor, KEEPERS);
    assert_eq!(successor.machine.refusal(), Some(Refusal::NamedEnded));
}

#[test]
fn a_writer_seals_beyond_what_it_remembers_if_its_successor_went_further() {
    let (mut stage, committed) = Stage::with_a_committed_batch();
    let successor = stage.succeed(ALL);
    let mut sealer = stage.sealer_who_committed(committed);
    stage.run(&mut sealer, ALL);
    assert_eq!((sealer.seal(), length(successor)), (successor, Some(3)));
}

/// The limit of the promise, and the three ways in which such a loss is still noticed.
#[test]
fn two_keepers_and_most_stores_that_forget_together_can_shorten_a_seal() {
    let (mut stage, committed) = Stage::with_a_committed_batch();
    let reached = &[S(0), S(1), S(2), K(0), K(1), K(3)];
    stage.wipe(&[S(0), S(1), K(0), K(1)]);
    let short = stage.seal(reached);
    assert_eq!(length(short), Some(1));

    assert!(stage.is_lost_after(&[Record::Mark(SEGMENT, committed.unwrap()), Record::Seal(SEGMENT, short)]));
    let mut writer = stage.sealer_who_committed(committed);
    stage.run(&mut writer, reached);
    assert!(stage.is_lost_after(&[Record::Seal(SEGMENT, writer.seal())]));
    stage.wipe(STORES);
    let nothing = stage.seal(reached);
    assert!(stage.is_lost_after(&[Record::Seal(SEGMENT, nothing)]));
}

#[test]
fn a_longer_seal_that_lacks_a_successors_marked_batch_is_lost() {
    let (mut stage, mut writer) = Stage::with_batches(2);
    stage.run(&mut writer, &[S(0)]);
    let successor = stage.succeed(&[S(1), S(2), K(0), K(1), K(2)]);
    stage.wipe(&[S(1), S(2), K(0), K(1)]);
    let seal = stage.seal(&[S(0), S(1), S(2), K(0), K(1), K(3)]);
    assert_eq!((length(seal), length(successor)), (Some(3), Some(2)));
    assert!(stage.is_lost_after(&[Record::Mark(SEGMENT, successor.unwrap()), Record::Seal(SEGMENT, seal)]));
}

#[test]
fn a_successor_calls_nothing_committed_that_it_only_found_at_a_keeper() {
    let (mut stage, mut writer) = Stage::with_batches(1);
    stage.run(&mut writer, &[S(0), S(1), K(0)]);
    let mut successor = stage.writer(2);
    stage.run(&mut successor, &[K(0), K(1), K(2)]);
    assert!(successor.machine.is_ready());
    assert_eq!((successor.machine.committed(), length(stage.seal(&KEEPERS[1..]))), (None, Some(1)));
}

#[test]
fn a_hung_store_holds_up_nothing_and_is_sent_only_so_much() {
    let (mut stage, mut writer) = Stage::with_batches(0);
    for _ in 0..100 {
        writer.append(1);
        stage.run(&mut writer, &ALL[1..]);
    }
    assert_eq!((length(writer.machine.committed()), writer.calls.len()), (Some(101), 64));
}

struct Stage {
    opened: Opened,
    ancestries: [Ancestry; 4],
}

/// A machine, and its calls that have not been delivered.
struct Driven<M> {
    machine: M,
    calls: Vec<Call>,
}

fn length(tip: Option<Vote>) -> Option<u64> {
    tip.map(|tip| tip.end.length)
}

fn vote_of(keeper: &Keeper) -> Option<Vote> {
    keeper.stored().state(SEGMENT.register()).voted()
}

impl Stage {
    /// A segment whose writer has appended so many, and sent nothing yet.
    fn with_batches(count: u64) -> (Self, Driven<Appender>) {
        let mut stage =
            Self { opened: Opened::new(3, &[], &mut Library::default()), ancestries: Default::default() };
        stage.opened.keepers =
            (0..4).map(|seat| started_keeper(seat, ProcessId(0), Stored::default())).collect();
        let mut writer = stage.writer(FIRST_WRITER.0);
        writer.append(count);
        (stage, writer)
    }

    /// On the first two stores and the first three keepers.
    fn with_a_committed_batch() -> (Self, Option<Vote>) {
        let (mut stage, mut writer) = Self::with_batches(1);
        stage.run(&mut writer, &[S(0), S(1), K(0), K(1), K(2)]);
        assert_eq!(length(writer.machine.committed()), Some(2));
        (stage, writer.machine.committed())
    }

    /// Its puts have not been delivered.
    fn with_a_sealer_copying_from_the_first_store() -> (Self, Driven<Sealer>) {
        let (mut stage, mut writer) = Self::with_batches(1);
        stage.run(&mut writer, &[S(0)]);
        stage.restart(&[0, 1]);
        let mut sealer = stage.sealer();
        stage.run(&mut sealer, &[K(0), K(1), K(3), S(1), S(2)]);
        stage.run(&mut sealer, &[S(0)]);
        (stage, sealer)
    }

    fn writer(&self, process: u64) -> Driven<Appender> {
        let Opened { ledger, stamps, .. } = &self.opened;
        let machine = Appender::new(ledger.get(SEGMENT).unwrap(), ProcessId(process), KEYS.clone(), stamps);
        Driven { machine, calls: Vec::new() }
    }

    /// Another process takes over, and commits one batch.
    fn succeed(&mut self, reached: &[Server]) -> Option<Vote> {
        let mut successor = self.writer(2);
        self.run(&mut successor, reached);
        successor.append(1);
        self.run(&mut successor, reached);
        successor.machine.committed()
    }

    fn sealer(&self) -> Driven<Sealer> {
        self.sealer_who_committed(None)
    }

    fn sealer_who_committed(&self, committed: Option<Vote>) -> Driven<Sealer> {
        let machine = Sealer::new(self.opened.ledger.get(SEGMENT).unwrap(), committed, KEYS.clone(), &[]);
        Driven { machine, calls: Vec::new() }
    }

    fn seal(&mut self, reached: &[Server]) -> Option<Vote> {
        let mut sealer = self.sealer();
        self.run(&mut sealer, reached);
        sealer.seal()
    }

    /// Delivers a machine's calls to the servers that are `reached`, in order, until it has no more for them.
    fn run(&mut self, driven: &mut Driven<impl Machine>, reached: &[Server]) {
        for _ in 0..1000 {
            driven.calls.extend(calls_or_timeouts(&mut driven.machine, |it| reached.contains(&it)));
            let next = driven.calls.iter().position(|call| reached.contains(&server_of(&call.request)));
            let Some(place) = next else { return };
            self.deliver(driven, place);
        }
        panic!("it calls for ever");
    }

    /// Delivers the call that is in this `place` among those that wait, and brings its reply.
    fn deliver(&mut self, driven: &mut Driven<impl Machine>, place: usize) {
        let call = driven.calls.remove(place);
        let reply = match server_of(&call.request) {
            S(store) => self.opened.stores[store].serve(&call.request),
            K(seat) => ask_descendant(&mut self.opened.keepers[seat], &self.ancestries[seat], &call.request),
            Server::Ledger => panic!("a story logs by hand"),
        };
        driven.machine.on_reply(call, Some(reply));
    }

    fn wipe(&mut self, servers: &[Server]) {
        for server in servers {
            match *server {
                S(store) => self.opened.stores[store].0.clear(),
                K(seat) => {
                    self.opened.keepers[seat] = restarted(&self.opened.keepers[seat], Stored::default())
                }
                Server::Ledger => panic!("the ledger forgets nothing"),
            }
        }
    }

    fn restart(&mut self, seats: &[usize]) {
        for seat in seats {
            let keeper = &mut self.opened.keepers[*seat];
            *keeper = restarted(keeper, keeper.stored().clone());
        }
    }

    /// Starts a new process on `disk`, which has heard from no peer.
    fn start_keeper(&mut self, seat: usize, disk: Stored) {
        let before = self.opened.keepers[seat].handle(register::Request::Hello).stamp.process;
        self.opened.keepers[seat] =
            Keeper::start(Seats::Four, seat, KEYS.clone(), ProcessId(before.0 + 1), disk);
        self.ancestries[seat] = Ancestry::default();
    }

    /// Has the new process in `seat` catch up from those `peers`.
    fn catch_up(&mut self, seat: usize, peers: [usize; 2]) {
        let calls = Vec::from_iter(std::iter::from_fn(|| self.opened.keepers[seat].next_call()));
        for call in calls.into_iter().filter(|call| peers.contains(&call.seat)) {
            let [lineage, summary] = [register::Request::Lineage, call.request.clone()].map(|request| {
                self.ancestries[call.seat].handle(&mut self.opened.keepers[call.seat], request)
            });
            self.ancestries[seat].learn(lineage);
            self.ancestries[seat].on_answer(&mut self.opened.keepers[seat], call, Some(summary));
        }
        assert_eq!(self.opened.keepers[seat].status(), Status::Ready);
    }

    /// Each loses its disk, and catches up from the next two seats before another stops.
    fn wipe_in_turn(&mut self, seats: impl IntoIterator<Item = usize>) {
        for seat in seats {
            self.start_keeper(seat, Stored::default());
            self.catch_up(seat, [1, 2].map(|step| (seat + step) % 4));
        }
    }

    fn is_lost_after(&self, records: &[Record]) -> bool {
        let mut ledger = self.opened.ledger.clone();
        records.iter().for_each(|record| _ = ledger.apply(record, Slot(0)));
        matches!(ledger.get(SEGMENT).unwrap().seal(), Some(Seal::Lost(_)))
    }
}

impl Driven<Appender> {
    fn append(&mut self, count: u64) {
        (0..count).for_each(|number| _ = self.machine.append(upload(Slot(0), number)).unwrap());
        self.calls.extend(calls(&mut self.machine));
    }
}

impl Driven<Sealer> {
    /// What it asks the ledger to log.
    fn seal(&self) -> Option<Vote> {
        let seal = self.calls.iter().find_map(|call| match call.request {
            Request::Log(Record::Seal(_, tip)) => Some(tip),
            _ => None,
        });
        seal.expect("it has chosen a seal")
    }

    fn is_unverified(&self) -> bool {
        self.calls.iter().any(|call| call.is_unverified)
    }
}
