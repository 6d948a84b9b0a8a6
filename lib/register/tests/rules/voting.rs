//! Promises, votes, named processes and horizons.

use register::{Ballot, Horizon, List, Machine, Name, Outcome, Owner, Refusal, Request, Seats};

use crate::bench::{ALL, Bench, Driven, SEGMENT, end, keys};

#[test]
fn an_end_is_committed_by_a_quorum_and_no_fewer_and_any_fence_finds_it() {
    for (seats, voters, fenced) in
        [(Seats::Four, &[0, 1, 2][..], &[1, 2, 3][..]), (Seats::Six, &[0, 1, 2, 3], &[2, 3, 4, 5])]
    {
        let mut bench = Bench::new(seats);
        let mut writer = bench.writer();
        bench.run(&mut writer, &voters[1..]);
        assert_eq!(writer.machine.committed(), None);
        bench.step(&mut writer, &voters[..1]);
        assert_eq!(writer.machine.committed(), Some(end(1)));
        assert_eq!(bench.fence(&fenced[1..]), None);
        assert_eq!(bench.fence(fenced).unwrap().vote.unwrap().end, end(1));
    }
}

#[test]
fn a_fence_stops_the_writer_and_its_successors_but_no_other_sealer() {
    let mut bench = Bench::new(Seats::Four);
    let mut writer = bench.writer();
    assert_eq!(bench.fence(&[1, 2, 3]).unwrap().vote, None);
    bench.step(&mut writer, ALL);
    assert_eq!(
        (writer.machine.committed(), writer.machine.refusal()),
        (None, Some(Refusal::Outbid(Ballot::FENCE)))
    );
    let mut successor = Driven::new(bench.caller(SEGMENT).take_over(bench.process()));
    bench.run(&mut successor, ALL);
    assert_eq!(successor.machine.refusal(), Some(Refusal::Outbid(Ballot::FENCE)));
    assert!(bench.fence(&[0, 1, 2]).is_some());
}

#[test]
fn the_highest_ballot_wins_and_not_the_longest_end() {
    let mut bench = Bench::new(Seats::Four);
    let mut writer = bench.writer();
    writer.machine.propose(end(9));
    bench.run(&mut writer, &[0]);
    let mut successor = bench.lead(SEGMENT, &[1, 2, 3]);
    successor.machine.propose(end(2));
    bench.run(&mut successor, &[1, 2, 3]);
    assert_eq!(successor.machine.committed(), Some(end(2)));
    assert_eq!(bench.fence(&[0, 1, 2]).unwrap().vote.unwrap().end, end(2));
}

#[test]
fn a_segments_votes_overlap_and_a_late_one_lowers_nothing() {
    let mut bench = Bench::new(Seats::Four);
    let mut writer = bench.writer();
    let late = [0, 1, 2].map(|seat| writer.take(&[seat]).unwrap());
    writer.machine.propose(end(2));
    bench.step(&mut writer, &[0, 1, 2]);
    assert_eq!(writer.machine.committed(), Some(end(2)));
    late.into_iter().for_each(|call| assert_eq!(bench.ask(call.seat, call.request).outcome, Outcome::Done));
    assert_eq!(bench.fence(&[0, 1, 2]).unwrap().vote.unwrap().end, end(2));
}

#[test]
fn a_restarted_keeper_counts_for_no_writer_that_named_its_predecessor() {
    let mut bench = Bench::new(Seats::Four);
    let named = Vec::from_iter((0..4).map(|seat| Some(bench.ask(seat, Request::Hello).stamp.process)));
    bench.restart(0);
    assert!(bench.join(0, ALL));
    let mut writer = Driven::new(bench.caller(SEGMENT).named(&named).first_writer(bench.process()));
    writer.machine.propose(end(1));
    bench.run(&mut writer, &[0, 1, 2]);
    assert_eq!((writer.machine.committed(), writer.machine.has_named_ended()), (None, true));
    let mut successor = Driven::new(bench.caller(SEGMENT).named(&named).take_over(bench.process()));
    bench.run(&mut successor, &[0, 1, 2]);
    assert_eq!(successor.machine.won(), None);

    bench.run(&mut writer, &[3]);
    assert_eq!(writer.machine.committed(), Some(end(1)));
    bench.restart(1);
    writer.machine.propose(end(2));
    bench.run(&mut writer, ALL);
    assert_eq!(
        (writer.machine.committed(), writer.machine.refusal()),
        (Some(end(1)), Some(Refusal::NamedEnded))
    );
}

#[test]
fn a_finished_register_stays_fenced_even_at_a_keeper_that_was_wiped() {
    let mut bench = Bench::new(Seats::Four);
    let mut writer = bench.writer();
    let finish = |first| Request::Finish(keys(Owner::Aggregator).sign_horizon(Horizon::Segments(first)));
    bench.fence(&[0, 1, 2]).unwrap();
    for seat in [0, 1, 2] {
        bench.ask(seat, finish(5));
        assert!(bench.disk(seat).state(SEGMENT).promise.is_some(), "it begins at slot 5, which is kept");
        bench.ask(seat, finish(6));
        bench.ask(seat, finish(5));
        assert!(bench.disk(seat).state(SEGMENT).promise.is_none());
    }
    bench.wipe(0);
    assert!(bench.join(0, &[1, 3]));
    bench.restart(2);
    for seat in [0, 1, 2] {
        let request = writer.clone().take(&[seat]).unwrap().request;
        assert!(matches!(bench.ask(seat, request).outcome, Outcome::Finished(_)));
    }
    bench.run(&mut writer, ALL);
    assert_eq!(writer.machine.refusal(), Some(Refusal::Finished(Horizon::Segments(6))));
}

#[test]
fn answers_to_earlier_calls_do_not_confirm_a_leader_again() {
    let mut bench = Bench::new(Seats::Four);
    let mut leader = bench.lead(Name::Log, ALL);
    leader.machine.append("an entry".into()).unwrap();
    leader.poll();
    let calls = Vec::from_iter(std::iter::from_fn(|| leader.take(ALL)));
    let answers = Vec::from_iter(calls.iter().map(|call| bench.ask(call.seat, call.request.clone())));
    bench.lead(Name::Log, ALL);

    leader.machine.confirm_again();
    calls.into_iter().zip(answers).for_each(|(call, answer)| leader.machine.on_answer(call, Some(answer)));
    assert_eq!(leader.machine.outcome(), None);
    bench.run(&mut leader, ALL);
    assert!(matches!(leader.machine.outcome(), Some(Err(Refusal::Outbid(_)))));
}

#[test]
fn a_leader_may_begin_with_another_list_and_refills_empty_keepers_by_confirming_it() {
    let (mut bench, list) = (Bench::new(Seats::Four), List::from_iter(["signed".into()]));
    let mut first = bench.lead(Name::Log, ALL);
    first.machine.begin_with(List::from_iter(["never".into(), "committed".into()]));
    bench.run(&mut first, &[0, 1]);
    let mut second = bench.lead(Name::Log, ALL);
    assert_eq!(second.machine.list().length(), 2);
    second.machine.begin_with(list.clone());
    bench.run(&mut second, ALL);

    bench = Bench::new(Seats::Four);
    second.machine.confirm_again();
    bench.run(&mut second, ALL);
    assert_eq!(*bench.lead(Name::Log, ALL).machine.list(), list);
}

/// Each vote on its way takes one of the keeper's 1,024 connections. Past those it sheds some, and does little but handshakes.
#[test]
fn a_hundred_writers_do_not_outgrow_a_slow_keepers_connections_and_their_last_ends_still_commit() {
    let mut bench = Bench::new(Seats::Four);
    let (mut writer, mut on_their_way) = (bench.writer(), Vec::new());
    for length in 2..100 {
        writer.machine.propose(end(length));
        on_their_way.extend(std::iter::from_fn(|| writer.take(&[0])));
    }
    assert!(100 * on_their_way.len() < 1024, "{} are on their way", on_their_way.len());
    bench.run(&mut writer, &[1, 2, 3]);
    assert_eq!(writer.machine.committed(), Some(end(99)));
}

#[test]
fn a_renewal_outbids_its_own_ballot_and_no_successors() {
    for process in [7, u64::MAX - 1].map(register::ProcessId) {
        let mut bench = Bench::new(Seats::Four);
        let mut holder = Driven::new(bench.caller(Name::ISSUER).take_over(process));
        bench.run(&mut holder, ALL);
        let first = holder.machine.ballot().unwrap();
        let mut renewal = Driven::new(bench.caller(Name::ISSUER).renew(first));
        bench.run(&mut renewal, ALL);
        let second = renewal.machine.into_leader().ballot();
        assert!(second > first, "{second:?} follows {first:?}");

        let mut successor = Driven::new(bench.caller(Name::ISSUER).take_over(register::ProcessId(1)));
        bench.run(&mut successor, &[1, 2, 3]);
        let mut renewal = Driven::new(bench.caller(Name::ISSUER).renew(second));
        bench.run(&mut renewal, ALL);
        assert_eq!(renewal.machine.refusal(), successor.machine.ballot().map(Refusal::Outbid));
    }
}
