//! Keepers that come back on old and empty disks.

use register::{Answer, Ballot, Machine, Outcome, Refusal, Request, Seats, Status, Summary};

use crate::bench::{ALL, Bench, Driven, SEGMENT, end};

/// Four keepers, of which all but the last have voted for a committed end.
fn committed() -> Bench {
    let mut bench = Bench::new(Seats::Four);
    let mut writer = bench.writer();
    bench.step(&mut writer, &[0, 1, 2]);
    assert_eq!(writer.machine.committed(), Some(end(1)));
    bench
}

fn has_voted(bench: &Bench, seat: usize) -> bool {
    bench.disk(seat).state(SEGMENT).vote.is_some()
}

#[test]
fn a_keeper_serves_nobody_until_it_has_copied_two_peers_however_sound_its_disk_looks() {
    let mut bench = committed();
    for disk in [bench.disk(3), Default::default()] {
        bench.restart_on(0, disk);
        assert!(!bench.serves(0, SEGMENT));
        assert!(!bench.join(0, &[3]) && !bench.serves(0, SEGMENT));
        assert_eq!(bench.ask(0, Request::Hello).outcome, Outcome::Starting);
        assert!(bench.join(0, &[1]) && bench.serves(0, SEGMENT) && has_voted(&bench, 0));
    }
}

#[test]
fn successive_wipes_lose_no_vote_and_no_promise() {
    let mut bench = committed();
    let mut writer = bench.writer();
    writer.machine.propose(end(2));
    bench.fence(&[0, 1, 2]).unwrap();
    for (seat, peers) in [(0, [2, 3]), (1, [0, 3]), (2, [1, 3])] {
        bench.wipe(seat);
        assert!(bench.join(seat, &peers) && has_voted(&bench, seat));
        assert_eq!(bench.disk(seat).state(SEGMENT).ballot(), Some(Ballot::FENCE));
    }
    bench.run(&mut writer, ALL);
    assert_eq!(writer.machine.committed(), None);
}

#[test]
fn a_vote_that_was_copied_after_a_higher_promise_is_confirmed_to_nobody() {
    let mut bench = Bench::new(Seats::Four);
    let mut writer = bench.writer();
    assert_eq!(bench.fence(&[0, 1, 2]).unwrap().vote, None);
    bench.step(&mut writer, &[3]);
    for seat in [0, 1] {
        bench.restart(seat);
        assert!(bench.join(seat, &[2, 3]) && has_voted(&bench, seat));
        let request = writer.clone().take(&[seat]).unwrap().request;
        assert!(matches!(bench.ask(seat, request).outcome, Outcome::Outbid(_)));
    }
    let mut read = Driven::new(bench.caller(SEGMENT).read());
    bench.run(&mut read, &[0, 1, 3]);
    assert_eq!((read.machine.found().unwrap().vote.unwrap().end, read.machine.committed()), (end(1), None));
    bench.run(&mut writer, ALL);
    assert_eq!(writer.machine.refusal(), Some(Refusal::Outbid(Ballot::FENCE)));
}

#[test]
fn an_answer_that_was_forgotten_does_not_count_with_that_of_a_peer_copied_too_early() {
    let mut bench = Bench::new(Seats::Four);
    let mut writer = bench.writer();
    bench.step(&mut writer, &[0, 1]);
    bench.wipe(0);
    assert!(bench.join(0, &[2, 3]) && !has_voted(&bench, 0));
    bench.step(&mut writer, &[2]);
    assert_eq!(writer.machine.committed(), None, "only two keepers hold the vote");
    bench.run(&mut writer, &[1, 2]);
    assert_eq!(writer.machine.committed(), None, "asking the others again does not mend that");
    bench.run(&mut writer, &[0, 1, 2]);
    assert!(writer.machine.committed() == Some(end(1)) && has_voted(&bench, 0));
}

#[test]
fn nor_does_it_when_that_peer_has_restarted_and_counts_joins_anew() {
    let mut bench = Bench::new(Seats::Four);
    bench.restart(2);
    assert!(bench.join(2, ALL));
    let mut writer = bench.writer();
    bench.step(&mut writer, &[0, 1]);
    bench.wipe(0);
    assert!(bench.join(0, &[2, 3]));
    bench.restart(2);
    assert!(bench.join(2, &[0, 3]));
    bench.step(&mut writer, &[2]);
    assert_eq!(writer.machine.committed(), None);
}

#[test]
fn an_empty_keeper_is_no_peer_to_copy_even_after_another_restart() {
    let mut bench = committed();
    bench.wipe(0);
    bench.wipe(1);
    assert!(!bench.join(1, &[3]));
    bench.restart(1);
    assert!(!bench.join(0, &[1, 3]));
    assert!(bench.join(0, &[2]) && has_voted(&bench, 0));
}

#[test]
fn three_empty_keepers_recover_from_the_fourth_once_it_answers() {
    let mut bench = committed();
    [1, 2, 3].into_iter().for_each(|seat| bench.wipe(seat));
    assert!(!bench.join(1, &[2, 3]));
    assert!([1, 2, 3].into_iter().all(|seat| bench.join(seat, ALL) && has_voted(&bench, seat)));
}

#[test]
fn every_seat_answering_is_not_enough_if_they_were_empty_at_different_times() {
    let mut bench = committed();
    bench.wipe(0);
    bench.wipe(1);
    assert!(!bench.join(0, &[1]));
    assert!(bench.join(1, &[2, 3]));
    bench.wipe(2);
    assert!(!bench.join(0, &[2, 3]), "keeper 1 has the vote by now, and must be asked again");
    assert!(bench.join(0, &[1]) && has_voted(&bench, 0));
}

#[test]
fn of_six_keepers_a_starting_one_does_not_count_its_starting_neighbour() {
    let mut bench = Bench::new(Seats::Six);
    let (old, mut writer) = (bench.disk(1), bench.writer());
    bench.step(&mut writer, ALL);
    assert_eq!(writer.machine.committed(), Some(end(1)));
    bench.wipe(0);
    bench.restart_on(1, old);
    assert!(!bench.join(0, &[1, 4, 5]));
    assert!(bench.join(0, &[2]) && has_voted(&bench, 0));
}

#[test]
fn after_a_power_cut_three_keepers_resume_without_the_fourth() {
    let mut bench = committed();
    ALL.iter().for_each(|seat| bench.restart(*seat));
    assert!([1, 2, 3].into_iter().all(|seat| bench.join(seat, &[1, 2, 3])));
    assert_eq!(bench.fence(&[1, 2, 3]).unwrap().vote.unwrap().end, end(1));
}

#[test]
fn a_keeper_that_restarts_and_joins_between_any_two_calls_costs_the_others_no_round() {
    let mut bench = Bench::new(Seats::Four);
    let mut writer = bench.writer();
    for seat in [0, 1, 2] {
        bench.restart(3);
        assert!(bench.join(3, &[0, 1]));
        bench.ask(2, Request::Join(3));
        bench.step(&mut writer, &[3, seat]);
    }
    assert_eq!(writer.machine.committed(), Some(end(1)));
}

#[test]
fn an_answer_to_an_earlier_read_is_not_taken_for_a_fresh_one() {
    let mut bench = Bench::new(Seats::Four);
    let mut earlier = Driven::new(bench.caller(SEGMENT).read());
    let calls = [0, 1, 2].map(|seat| earlier.take(&[seat]).unwrap());
    let mut later = earlier.machine.into_caller().read();
    for call in calls {
        let answer = bench.ask(call.seat, call.request.clone());
        later.on_answer(call, Some(answer));
    }
    assert_eq!(later.found(), None);
}

#[test]
fn a_peer_is_told_whether_a_keeper_is_empty_starting_or_ready() {
    let mut bench = Bench::new(Seats::Four);
    bench.wipe(1);
    bench.restart(2);
    let status = |seat| match bench.ask(seat, Request::Join(0)) {
        Answer { outcome: Outcome::Summary(Summary { status, .. }), .. } => Some(status),
        _ => None,
    };
    assert_eq!(
        [0, 1, 2, 3].map(status),
        [None, Some(Status::Empty), Some(Status::Starting), Some(Status::Ready)]
    );
}
