//! Registers that hold entries.

use bytes::Bytes;
use register::{Leader, List, MAX_ENTRY_BYTES, Machine, Message, Name, Outcome, Seats, TooLong};

use crate::bench::{ALL, Bench, Driven, SEGMENT};

pub fn commit(bench: &mut Bench, leader: &mut Driven<Leader>, entries: &[&'static str], seats: &[usize]) {
    entries.iter().for_each(|entry| _ = leader.machine.append(Bytes::from(*entry)).unwrap());
    bench.run(leader, seats);
}

pub fn text(list: &List) -> String {
    list.entries(0).map(|entry| String::from_utf8_lossy(entry)).collect()
}

#[test]
fn a_successor_keeps_what_was_committed_and_replaces_a_keepers_other_entries() {
    let mut bench = Bench::new(Seats::Four);
    let mut first = bench.lead(Name::Log, ALL);
    commit(&mut bench, &mut first, &["a", "b"], &[0, 1, 2]);
    commit(&mut bench, &mut first, &["x"; 9], &[0]);
    let mut second = bench.lead(Name::Log, &[1, 2, 3]);
    assert_eq!((text(second.machine.list()), second.machine.committed()), ("ab".into(), None));
    commit(&mut bench, &mut second, &["c"; 5], &[1, 2, 3]);
    let mut third = bench.lead(Name::Log, &[1, 2, 3]);
    commit(&mut bench, &mut third, &["d"], &[0, 1, 2]);
    assert_eq!(third.machine.committed().unwrap().length, 8);
    assert_eq!(text(bench.lead(Name::Log, &[0, 1, 3]).machine.list()), "abcccccd");
}

#[test]
fn a_keeper_that_lags_by_many_pages_keeps_its_old_vote_until_it_has_them_all() {
    let mut bench = Bench::new(Seats::Four);
    let mut first = bench.lead(Name::Log, ALL);
    commit(&mut bench, &mut first, &["a"], ALL);
    let before = bench.disk(3).state(Name::Log).vote;
    (0..3).for_each(|byte| _ = first.machine.append(vec![byte; MAX_ENTRY_BYTES].into()).unwrap());
    assert_eq!(first.machine.append(vec![0; MAX_ENTRY_BYTES + 1].into()), Err(TooLong(MAX_ENTRY_BYTES + 1)));
    bench.run(&mut first, &[0, 1, 2]);
    let mut second = bench.lead(Name::Log, &[0, 1, 2]);
    for _ in 0..4 {
        assert_eq!(bench.disk(3).state(Name::Log).vote, before);
        commit(&mut bench, &mut second, &["the end moves on"], &[0, 1, 2]);
        assert!(second.clone().take(&[3]).unwrap().request.encode().len() < MAX_ENTRY_BYTES + 1000);
        bench.step(&mut second, &[3]);
    }
    assert_eq!(bench.disk(3).state(Name::Log).voted().unwrap().end.length, 5);
}

#[test]
fn a_starting_keeper_serves_segments_while_it_still_copies_entries() {
    let mut bench = Bench::new(Seats::Four);
    let mut leader = bench.lead(Name::Log, ALL);
    commit(&mut bench, &mut leader, &["a", "b"], ALL);
    bench.wipe(0);
    let mut joiner = bench.keepers[0].clone();
    bench.step(&mut joiner, &[1, 2]);
    bench.keepers[0] = joiner;
    assert!(bench.serves(0, SEGMENT) && !bench.serves(0, Name::Log));
    assert!(bench.join(0, &[1]));
    assert_eq!(bench.disk(0).state(Name::Log).vote, bench.disk(1).state(Name::Log).vote);
}

#[test]
fn the_head_keeps_only_its_last_value_and_is_copied_while_that_changes() {
    let mut bench = Bench::new(Seats::Four);
    let mut leader = bench.lead(Name::Head, ALL);
    commit(&mut bench, &mut leader, &["one", "two"], ALL);
    bench.wipe(0);
    let mut joiner = bench.keepers[0].clone();
    bench.step(&mut joiner, &[1, 2]);
    commit(&mut bench, &mut leader, &["three"], &[1, 2, 3]);
    bench.step(&mut joiner, &[1]);
    bench.keepers[0] = joiner;
    assert!(bench.serves(0, Name::Head));
    let next = bench.lead(Name::Head, &[0, 1, 2]).machine;
    assert_eq!((text(next.list()), next.end().length), ("three".into(), 3));
}

#[test]
fn a_follower_fetches_only_what_is_new_and_is_told_what_is_committed_and_what_was_replaced() {
    let mut bench = Bench::new(Seats::Four);
    let mut first = bench.lead(Name::Log, ALL);
    commit(&mut bench, &mut first, &["a", "b"], ALL);
    commit(&mut bench, &mut first, &["x"], &[0]);
    let mut read = Driven::new(bench.caller(Name::Log).with_list(List::from_iter(["a".into()])).read());
    read.run_with(&[0, 1, 2], |call| {
        assert!(!matches!(call.request, register::Request::Fetch(_, span) if span.from == 0));
        bench.ask(call.seat, call.request.clone())
    });
    assert_eq!(
        (read.machine.found().unwrap().entries_kept, read.machine.committed().unwrap().length),
        (1, 2)
    );
    let follower = read.machine.into_caller();
    assert_eq!(text(follower.list()), "abx");

    let mut second = bench.lead(Name::Log, &[1, 2, 3]);
    commit(&mut bench, &mut second, &["c", "d"], &[1, 2, 3]);
    let mut read = Driven::new(follower.read());
    bench.run(&mut read, &[1, 2, 3]);
    assert_eq!(
        (read.machine.found().unwrap().entries_kept, read.machine.committed().unwrap().length),
        (2, 4)
    );
    assert_eq!(text(read.machine.into_caller().list()), "abcd");
}

#[test]
fn a_vote_that_a_follower_learns_of_only_while_fetching_proves_no_commit() {
    let mut bench = Bench::new(Seats::Four);
    let mut first = bench.lead(Name::Head, ALL);
    commit(&mut bench, &mut first, &["one"], ALL);
    let mut read = Driven::new(bench.caller(Name::Head).read());
    bench.step(&mut read, &[0, 1, 2]);
    commit(&mut bench, &mut first, &["never committed"], &[3]);
    bench.lead(Name::Head, &[0, 1, 2]);
    for seat in [0, 1, 2] {
        bench.restart(seat);
        assert!(bench.join(seat, &[3, (seat + 1) % 3]));
    }
    let mut fetches = [0, 1, 2]
        .map(|seat| read.take(&[seat]).unwrap())
        .map(|call| (bench.ask(call.seat, call.request.clone()), call));
    // The first two answers lose their pages, so that all three votes are known before the read ends.
    for (answer, _) in &mut fetches[..2] {
        let Outcome::Entries(_, page) = &mut answer.outcome else { panic!("{answer:?}") };
        page.entries.clear();
    }
    fetches.into_iter().for_each(|(answer, call)| read.machine.on_answer(call, Some(answer)));
    assert_eq!(
        (
            read.machine.found().unwrap().vote.unwrap().end.length,
            read.machine.committed().map(|end| end.length)
        ),
        (2, Some(1))
    );
}

#[test]
fn a_late_answer_proves_to_a_reader_what_a_keeper_that_lags_could_not() {
    let mut bench = Bench::new(Seats::Four);
    let mut leader = bench.lead(Name::Log, &[1, 2, 3]);
    let end = leader.machine.append("entry".into()).unwrap();
    bench.run(&mut leader, &[1, 2, 3]);
    let mut reader = Driven::new(bench.caller(Name::Log).read());
    bench.run(&mut reader, &[0, 1, 2]);
    assert_eq!((reader.machine.found().unwrap().vote.unwrap().end, reader.machine.committed()), (end, None));
    bench.step(&mut reader, &[3]);
    assert_eq!(reader.machine.committed(), Some(end));
}
