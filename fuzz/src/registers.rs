//! What keepers and their callers decode, and what they then do with it.

use std::{fs, path::Path, sync::LazyLock};

use register::{
    Answer, Ballot, Caller, Change, Disk, End, Horizon, Keeper, Keys, List, Machine, Message, Name, Outcome,
    Owner, Page, ProcessId, Request, Scheme, Seats, Signature, Span, Stamp, State, Status, Stored, Summary,
    Vote,
};

use crate::{disks::damaged, script, write_script};

/// Accepts every signature, so that inputs get past them.
struct Gullible;

static KEYS: LazyLock<Keys> = LazyLock::new(|| Keys::with_scheme(Gullible));

/// Answers a machine's calls with these, in turn.
fn feed(machine: &mut impl Machine, answers: impl Iterator<Item = Answer>) {
    let mut calls = std::collections::VecDeque::new();
    for answer in answers {
        calls.extend(std::iter::from_fn(|| machine.next_call()));
        let Some(call) = calls.pop_front() else { return };
        machine.on_answer(call, Some(answer));
    }
}

fn keeper() -> Keeper {
    Keeper::start(Seats::Four, 0, KEYS.clone(), ProcessId(1), Stored::default())
}

fn messages<T: Message>(input: &[u8]) -> Vec<T> {
    let decoded = Vec::from_iter(script::<Vec<u8>>(input).filter_map(|bytes| T::decode(&bytes).ok()));
    decoded.iter().for_each(|it| assert_eq!(T::decode(&it.encode()).unwrap().encode(), it.encode()));
    decoded
}

fn answer(outcome: Outcome) -> Answer {
    Answer { stamp: Stamp::default(), outcome }
}

fn summary(registers: Vec<(Name, State)>) -> Answer {
    answer(Outcome::Summary(Summary { status: Status::Ready, horizons: Vec::new(), registers }))
}

fn voted() -> (State, Page) {
    let page = Page { entries: vec!["one".into(), "two".into()], ..Page::default() };
    let end = End { length: 2, hash: List::from_iter(page.entries.clone()).hash_at(2).unwrap(), slot: 0 };
    (
        State {
            promise: None,
            vote: Some(KEYS.sign_vote(Name::Log, Vote { ballot: Ballot::default(), end })),
        },
        page,
    )
}

/// No requests make a keeper's ballot or vote fall, or leave it with more or less than it has written down.
pub fn requests(input: &[u8]) -> bool {
    let (mut keeper, mut disk, requests) = (keeper(), Stored::default(), messages::<Request>(input));
    feed(&mut keeper, std::iter::repeat_n(summary(Vec::new()), 2));
    for request in &requests {
        let before = disk.state(Name::Log);
        keeper.handle(request.clone());
        assert!(keeper.take_changes().into_iter().all(|change| disk.apply(change)));
        let after = disk.state(Name::Log);
        assert!(after.ballot() >= before.ballot() && after.voted() >= before.voted());
        assert_eq!(disk.snapshot(), keeper.stored().snapshot());
    }
    !requests.is_empty()
}

pub fn request_seeds() -> Vec<Vec<u8>> {
    let (state, page) = voted();
    let requests = [
        Request::Vote(Name::Log, state.vote.unwrap(), Page::default()),
        Request::Vote(Name::Log, state.vote.unwrap(), page),
        Request::Fetch(Name::Log, Span { from: 0, to: 2, hash: state.vote.unwrap().value.end.hash }),
        Request::Promise(Name::Head, KEYS.sign_ballot(Name::Head, Ballot::FENCE)),
        Request::Finish(KEYS.sign_horizon(Horizon::Runs(3))),
        Request::Join(1),
    ];
    vec![write_script(&requests.map(|request| request.encode()))]
}

/// No answers make a starting keeper or a caller panic, or leave a caller with entries that are not those of its end.
pub fn answers(input: &[u8]) -> bool {
    let answers = messages::<Answer>(input);
    feed(&mut keeper(), answers.iter().cloned());
    let caller = Caller::new(Seats::Four, KEYS.clone(), Name::Log).knowing(&[Some(Stamp::default()); 4]);
    let mut read = caller.clone().read();
    feed(&mut read, answers.iter().cloned());
    if let Some(Vote { end, .. }) =
        read.found().and_then(|found| found.vote).filter(|vote| vote.end.length > 0)
    {
        assert_eq!(read.into_caller().list().hash_at(end.length), Some(end.hash));
    }
    let mut taking = caller.take_over(ProcessId(2));
    feed(&mut taking, answers.iter().cloned());
    if taking.won().is_some() && taking.ballot() != Some(Ballot::FENCE) {
        let mut leader = taking.into_leader();
        leader.append("three".into()).unwrap();
        feed(&mut leader, answers.iter().rev().cloned());
    }
    !answers.is_empty()
}

pub fn answer_seeds() -> Vec<Vec<u8>> {
    let (state, page) = voted();
    let (holds, entries) = (answer(Outcome::Holds(state)), answer(Outcome::Entries(state.vote, page)));
    let missing = answer(Outcome::Missing(Span { from: 0, to: 2, hash: state.vote.unwrap().value.end.hash }));
    let seeds = [
        [vec![summary(vec![(Name::Log, state)]); 3], vec![entries.clone()]].concat(),
        [vec![holds.clone(); 4], vec![entries.clone()]].concat(),
        [vec![holds; 8], vec![entries], vec![answer(Outcome::Done); 4], vec![missing]].concat(),
    ];
    seeds.iter().map(|answers| write_script(&Vec::from_iter(answers.iter().map(Answer::encode)))).collect()
}

/// A damaged file holds a state that its keeper was once in, and is never taken for a newer format.
pub fn file(input: &[u8]) -> bool {
    static WRITTEN: LazyLock<(Vec<u8>, Vec<Stored>)> = LazyLock::new(|| {
        let ((state, page), folder) = (voted(), Path::new("keeper"));
        fs::create_dir_all(folder).unwrap();
        let (mut disk, mut states) =
            (Disk::create(folder, &Stored::default()).unwrap(), vec![Stored::default()]);
        let promise = Change::Promise(Name::Head, KEYS.sign_ballot(Name::Head, Ballot::FENCE));
        for change in [Change::Vote(Name::Log, state.vote.unwrap(), page), promise, Change::CaughtUp] {
            let mut stored = states.last().unwrap().clone();
            disk.append(std::slice::from_ref(&change)).unwrap();
            assert!(stored.apply(change));
            states.push(stored);
        }
        (fs::read(folder.join("registers")).unwrap(), states)
    });
    let bytes = damaged(&WRITTEN.0, input);
    assert!(WRITTEN.1.contains(&Disk::parse(&bytes).unwrap().0));
    bytes != WRITTEN.0
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    vec![vec![0, 50, 1], vec![3, 100]]
}

impl Scheme for Gullible {
    fn sign(&self, _: Owner, _: &[u8]) -> Signature {
        Signature::default()
    }

    fn verify(&self, _: Owner, _: &[u8], _: &Signature) -> bool {
        true
    }
}
