//! The real machines as nodes of a model, and what is concluded from their results.

use std::sync::LazyLock;

use tlog::Hash;

use crate::{
    Answer, Ballot, Call, Caller, End, Keeper, Keys, Leader, List, Machine, Name, Outcome, Owner, Page,
    ProcessId, Read, Request, Scheme, Signature, Signed, Stamp, State, Status, Stored, Summary, TakeOver,
    Vote,
};

/// Whatever an owner signs gets one signature, and whatever a liar makes up gets another.
struct Honour;

pub static KEYS: LazyLock<Keys> = LazyLock::new(|| Keys::with_scheme(Honour));

/// A list in which each entry is one letter: the place of its caller among the roles.
pub type Letters = Vec<u8>;

/// What a caller sets out to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// Writes so many batches to a new segment.
    Writer(u8),
    /// Takes over, and adds so many.
    Successor(u8),
    Sealer,
    Reader,
}

/// What a caller believes, which the invariant judges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Beliefs {
    /// It extends all that lower ballots ever commit.
    pub won: Option<(Ballot, Letters)>,
    pub committed: Option<(Ballot, Letters)>,
    /// All that was committed when a read began, and what the read found.
    pub read: Option<(Letters, Option<Letters>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(clippy::large_enum_variant, reason = "each is stored once")]
pub enum Stage {
    Keeper { keeper: Keeper, disk: Stored },
    Unborn,
    Taking(TakeOver, u8),
    Leading(Leader, u8),
    Reading(Read),
    Finished,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub stage: Stage,
    /// Those that have not come back yet.
    pub calls: Vec<Call>,
    pub beliefs: Beliefs,
    name: Name,
    letter: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lie {
    /// It confirms everything, and shows nothing.
    Hide,
    /// The same, with another stamp.
    HideAsAnother,
    /// It shows a vote that outranks all real ones, for an empty list.
    Forge,
    /// It claims to be empty.
    Abstain,
}

impl Node {
    pub fn new(name: Name, letter: u8, stage: Stage) -> Self {
        Self { stage, calls: Vec::new(), beliefs: Beliefs::default(), name, letter }.settled()
    }

    pub fn born(name: Name, letter: u8, role: Role, caller: Caller, committed: Letters) -> Self {
        let process = ProcessId(letter.into());
        let stage = match role {
            Role::Writer(batches) => Stage::Leading(caller.first_writer(process), batches),
            Role::Successor(entries) => Stage::Taking(caller.take_over(process), entries),
            Role::Sealer => Stage::Taking(caller.fence(), 0),
            Role::Reader => Stage::Reading(caller.read()),
        };
        let mut node = Self::new(name, letter, stage);
        node.beliefs.read = (role == Role::Reader).then_some((committed, None));
        node
    }

    pub fn status(&self) -> Option<Status> {
        match &self.stage {
            Stage::Keeper { keeper, .. } => Some(keeper.status()),
            _ => None,
        }
    }

    pub fn handle(mut self, request: Request) -> (Self, Answer) {
        let Stage::Keeper { keeper, .. } = &mut self.stage else { panic!("only keepers are asked") };
        let answer = keeper.handle(request);
        (self.settled(), answer)
    }

    pub fn receive(mut self, call: &Call, answer: Option<Answer>) -> Self {
        let Some(at) = self.calls.iter().position(|it| it == call) else { return self };
        let call = self.calls.remove(at);
        if let Some(machine) = self.machine() {
            machine.on_answer(call, answer);
        }
        self.settled()
    }

    fn machine(&mut self) -> Option<&mut dyn Machine> {
        match &mut self.stage {
            Stage::Keeper { keeper, .. } => Some(keeper),
            Stage::Taking(machine, _) => Some(machine),
            Stage::Leading(machine, _) => Some(machine),
            Stage::Reading(machine) => Some(machine),
            Stage::Unborn | Stage::Finished => None,
        }
    }

    /// Does all that needs no answer.
    fn settled(mut self) -> Self {
        let stage = std::mem::replace(&mut self.stage, Stage::Finished);
        self.stage = self.advance(stage);
        let calls = Vec::from_iter(std::iter::from_fn(|| self.machine()?.next_call()));
        self.calls.extend(calls);
        self.calls.sort_by_key(|call| call.seat);
        if self.stage == Stage::Finished || self.status() == Some(Status::Ready) {
            // Nobody awaits these any more, but a late vote or promise still changes a keeper.
            self.calls.retain(|call| matches!(call.request, Request::Vote(..) | Request::Promise(..)));
            let unawaited = |call: Call| Call { is_retry: false, known: Default::default(), ..call };
            self.calls = self.calls.into_iter().map(unawaited).collect();
        }
        self
    }

    fn advance(&mut self, stage: Stage) -> Stage {
        match stage {
            Stage::Keeper { mut keeper, mut disk } => {
                assert!(keeper.take_changes().into_iter().all(|change| disk.apply(change)));
                Stage::Keeper { keeper, disk }
            }
            Stage::Taking(taking, _) if taking.refusal().is_some() => Stage::Finished,
            Stage::Taking(taking, entries) => {
                let Some(found) = taking.won() else { return Stage::Taking(taking, entries) };
                let letters = self.letters(found.vote.map(|it| it.end), taking.clone().into_caller().list());
                self.beliefs.won = Some((taking.ballot().expect("it has won one"), letters));
                if entries == 0 {
                    Stage::Finished
                } else {
                    self.advance(Stage::Leading(taking.into_leader(), entries))
                }
            }
            Stage::Leading(mut leader, left) => {
                let mut letters = self.letters(Some(leader.end()), leader.list());
                let committed = |end: End| (leader.ballot(), letters[..end.length as usize].to_vec());
                self.beliefs.committed = leader.committed().map(committed);
                if left == 0 {
                    let is_over = leader.committed() == Some(leader.end()) || leader.refusal().is_some();
                    return if is_over { Stage::Finished } else { Stage::Leading(leader, 0) };
                }
                letters.push(self.letter);
                match self.name {
                    Name::Segment { .. } => leader.propose(segment_end(&letters)),
                    Name::Head => _ = leader.append(letters.into()).unwrap(),
                    _ => _ = leader.append(vec![self.letter].into()).unwrap(),
                }
                Stage::Leading(leader, left - 1)
            }
            Stage::Reading(read) => {
                let Some(found) = read.found() else { return Stage::Reading(read) };
                let letters = self.letters(found.vote.map(|it| it.end), read.clone().into_caller().list());
                let committed = |vote: Vote| (vote.ballot, letters[..vote.end.length as usize].to_vec());
                self.beliefs.committed = read.committed_vote().map(committed);
                self.beliefs.read.as_mut().unwrap().1 = Some(letters);
                Stage::Finished
            }
            Stage::Unborn | Stage::Finished => stage,
        }
    }

    /// The head's one entry holds all the letters so far, and a segment's hash does.
    fn letters(&self, end: Option<End>, list: &List) -> Letters {
        let end = end.unwrap_or_default();
        let letters = match self.name {
            Name::Segment { .. } => end.hash.0[..end.length as usize].to_vec(),
            _ => list.entries(0).flatten().copied().collect(),
        };
        assert_eq!(letters.len() as u64, end.length, "the entries are not those of the end");
        letters
    }
}

fn segment_end(letters: &[u8]) -> End {
    let mut hash = Hash::default();
    hash.0[..letters.len()].copy_from_slice(letters);
    End { length: letters.len() as u64, hash, slot: 0 }
}

/// What is wrong with what the callers believe, if anything is. `keepers` has each one's state, or nothing for a bad one.
pub fn judge(all: &[&Beliefs], keepers: &[Option<State>], quorum: usize) -> Option<&'static str> {
    // This shows that successive faults do not add up, with half as many of them as it would take to lose something.
    let is_kept = |holds: &dyn Fn(&State) -> bool| {
        keepers.iter().filter(|it| it.as_ref().is_none_or(holds)).count() >= quorum
    };
    if all.iter().flat_map(|it| &it.won).any(|(ballot, _)| !is_kept(&|state| state.ballot() >= Some(*ballot)))
    {
        return Some("too few good keepers hold a promise that was counted");
    }
    for (ballot, committed) in all.iter().filter_map(|it| it.committed.as_ref()) {
        let least = Some((*ballot, committed.len() as u64));
        if !is_kept(&|state| state.voted().map(|vote| (vote.ballot, vote.end.length)) >= least) {
            return Some("too few good keepers hold a committed vote");
        }
        let mut won = all.iter().filter_map(|it| it.won.as_ref());
        if won.any(|(higher, found)| higher > ballot && !found.starts_with(committed)) {
            return Some("a higher ballot missed a committed end");
        }
        let mut others = all.iter().filter_map(|it| it.committed.as_ref());
        if others.any(|(_, other)| !other.starts_with(committed) && !committed.starts_with(other)) {
            return Some("two committed lists differ");
        }
    }
    let mut reads = all.iter().filter_map(|it| it.read.as_ref());
    reads
        .any(|(before, found)| found.as_ref().is_some_and(|found| !found.starts_with(before)))
        .then_some("a read missed a committed end")
}

impl Lie {
    pub fn answer(self, name: Name, request: &Request, stamp: Stamp) -> Answer {
        let vote = Vote { ballot: Ballot { number: 0, process: ProcessId(u64::MAX) }, end: End::default() };
        let forged =
            (self == Self::Forge).then_some(Signed { value: vote, signature: Signature([[1; 32]; 2]) });
        let state = State { promise: None, vote: forged };
        let outcome = match request {
            Request::Read(_) | Request::ReadAnew(..) | Request::Promise(..) => Outcome::Holds(state),
            Request::Fetch(..) => {
                Outcome::Entries(forged, Page { entries: vec!["?".into()], ..Page::default() })
            }
            Request::Join(_) => Outcome::Summary(Summary {
                status: if self == Self::Abstain { Status::Empty } else { Status::Ready },
                horizons: Vec::new(),
                registers: vec![(name, state)],
            }),
            Request::Hello | Request::Lineage | Request::Vote(..) | Request::Finish(_) => Outcome::Done,
        };
        let process = if self == Self::HideAsAnother { ProcessId(u64::MAX) } else { stamp.process };
        Answer { stamp: Stamp { process, ..stamp }, outcome }
    }
}

impl Scheme for Honour {
    fn sign(&self, _: Owner, _: &[u8]) -> Signature {
        Signature::default()
    }

    fn verify(&self, _: Owner, _: &[u8], signature: &Signature) -> bool {
        *signature == Signature::default()
    }
}
