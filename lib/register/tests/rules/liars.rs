//! One keeper that says what it likes, and callers with the wrong key.

use register::{
    Answer, Ballot, Horizon, Keys, Name, Outcome, Owner, Page, Request, Seats, Signed, State, Status,
    Summary, Vote,
};

use crate::{
    bench::{ALL, Bench, Driven, SEGMENT, end, keys},
    lists::{commit, text},
};

/// Things that the aggregators never signed, or not for this register.
fn forgeries() -> Vec<(Vec<Signed<Horizon>>, State)> {
    let (stranger, other) =
        (Keys::of_owner(Owner::Aggregator, &[99; 32]), Name::Segment { first_slot: 5, id: [8; 16] });
    let vote = Vote { ballot: Ballot { number: 9, ..Ballot::default() }, end: end(0) };
    vec![
        (vec![stranger.sign_horizon(Horizon::Segments(9))], State::default()),
        (vec![], State { promise: Some(stranger.sign_ballot(SEGMENT, Ballot::FENCE)), vote: None }),
        (vec![], State { promise: None, vote: Some(stranger.sign_vote(SEGMENT, vote)) }),
        (vec![], State { promise: None, vote: Some(keys(Owner::Aggregator).sign_vote(other, vote)) }),
    ]
}

#[test]
fn a_forgery_neither_stops_a_writer_nor_shortens_what_a_sealer_finds() {
    for (horizons, state) in forgeries() {
        let mut bench = Bench::new(Seats::Four);
        let stamp = bench.ask(0, Request::Hello).stamp;
        let lie =
            |outcome| Answer { stamp, outcome: horizons.first().copied().map_or(outcome, Outcome::Finished) };
        let mut writer = bench.writer();
        writer.run_with(&[0], |_| lie(Outcome::Outbid(state)));
        bench.run(&mut writer, &[1, 2, 3]);
        assert_eq!((writer.machine.committed(), writer.machine.refusal()), (Some(end(1)), None));
        let mut fence = Driven::new(bench.caller(SEGMENT).fence());
        fence.run_with(&[0], |_| lie(Outcome::Holds(state)));
        bench.run(&mut fence, &[1, 2, 3]);
        assert_eq!(fence.machine.won().unwrap().vote.unwrap().end, end(1));
    }
}

#[test]
fn a_starting_keeper_copies_no_forgery() {
    for (horizons, state) in forgeries() {
        let mut bench = Bench::new(Seats::Four);
        let mut writer = bench.writer();
        bench.run(&mut writer, ALL);
        let before = bench.disk(1);
        bench.restart(1);
        let summary = Summary { status: Status::Ready, horizons, registers: vec![(SEGMENT, state)] };
        bench.join_with(1, &[0], |_, answer| Answer { outcome: Outcome::Summary(summary.clone()), ..answer });
        assert!(!bench.join(1, &[2]) && bench.join(1, &[3]));
        assert_eq!(bench.disk(1), before);
    }
}

#[test]
fn a_keeper_stores_nothing_for_a_caller_with_the_wrong_key() {
    let mut bench = Bench::new(Seats::Four);
    let before = bench.disk(0);
    for (horizons, State { promise, vote }) in forgeries() {
        let request = (horizons.first().copied().map(Request::Finish))
            .or(promise.map(|ballot| Request::Promise(SEGMENT, ballot)))
            .or(vote.map(|vote| Request::Vote(SEGMENT, vote, Page::default())));
        assert_eq!(bench.ask(0, request.unwrap()).outcome, Outcome::Invalid);
    }
    assert_eq!(bench.disk(0), before);
}

#[test]
fn a_liar_who_shows_the_highest_vote_and_not_its_entries_holds_up_nobody() {
    let mut bench = Bench::new(Seats::Four);
    let mut first = bench.lead(Name::Log, ALL);
    commit(&mut bench, &mut first, &["a"], ALL);
    commit(&mut bench, &mut first, &["x"], &[0]);
    let lie = |mut answer: Answer| {
        if let Outcome::Entries(_, page) = &mut answer.outcome {
            page.entries.fill("y".into());
        }
        answer
    };
    bench.restart(1);
    assert!(!bench.join_with(1, &[0, 2], |_, answer| lie(answer)) && bench.join(1, &[3]));
    let mut second = Driven::new(bench.caller(Name::Log).take_over(bench.process()));
    second.run_with(&[0, 1, 2], |call| {
        let answer = bench.ask(call.seat, call.request.clone());
        if call.seat == 0 { lie(answer) } else { answer }
    });
    assert_eq!(second.machine.won(), None, "the liar's vote might be committed");
    bench.run(&mut second, &[1, 2, 3]);
    assert_eq!(text(second.machine.into_leader().list()), "a");
}

#[test]
fn a_liar_who_answers_first_with_an_old_ballot_costs_no_attempt() {
    let mut bench = Bench::new(Seats::Four);
    bench.lead(Name::Log, &[0, 1, 2]);
    let last = (0..3).map(|_| bench.lead(Name::Log, &[1, 2, 3]).machine.ballot()).last().unwrap();
    assert_eq!(bench.lead(Name::Log, ALL).machine.ballot().number, last.number + 1);
}
