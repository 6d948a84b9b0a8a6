//! What all of a caller's machines share: whom they ask, and which answers make a quorum.

use crate::{
    Answer, Ballot, Call, End, Horizon, Keys, Leader, List, MAX_SEATS, Name, Outcome, ProcessId, Read,
    Request, Seats, Stamp, State, TakeOver,
    call::{Known, Line},
};

/// One process's dealings with one register. It becomes a [`Machine`](crate::Machine) by one of its last five public methods.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Caller {
    pub(crate) seats: Seats,
    pub(crate) keys: Keys,
    pub(crate) name: Name,
    pub(crate) list: List,
    pub(crate) lines: [Line; MAX_SEATS],
    pub(crate) refusal: Option<Refusal>,
    /// The only processes that count, less those that were seen to have ended.
    named: Option<[Option<ProcessId>; MAX_SEATS]>,
    has_named_ended: bool,
    /// What was read for the processes that were [named later](Self::rename). Every answer is taken to show at least this.
    inherited: State,
    stamps: [Option<Stamp>; MAX_SEATS],
    generation: u64,
}

/// Why a machine has stopped making calls. What it had committed stays committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    /// A keeper showed this higher ballot, signed.
    #[error("another process has taken the register over, or fenced it")]
    Outbid(Ballot),
    /// A keeper showed this horizon, signed.
    #[error("the register is finished, and has been deleted")]
    Finished(Horizon),
    /// Too few are left for a quorum.
    #[error("too many of the named keepers have restarted")]
    NamedEnded,
}

/// The part of an answer that decides which others it can be counted with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Receipt {
    pub stamp: Stamp,
    known: Known,
}

impl Caller {
    /// One that knows nothing yet, and counts any process in a seat.
    pub fn new(seats: Seats, keys: Keys, name: Name) -> Self {
        Self {
            seats,
            keys,
            name,
            list: List::default(),
            lines: Default::default(),
            refusal: None,
            named: None,
            has_named_ended: false,
            inherited: State::default(),
            stamps: Default::default(),
            generation: 0,
        }
    }

    /// Asks and counts only these processes, which are listed by seat.
    pub fn named(self, processes: &[Option<ProcessId>]) -> Self {
        let named = std::array::from_fn(|seat| processes.get(seat).copied().flatten());
        Self { named: Some(named), ..self }
    }

    /// Begins with stamps from earlier answers, by seat, which saves the round trip that would learn them.
    pub fn knowing(self, stamps: &[Option<Stamp>]) -> Self {
        Self { stamps: std::array::from_fn(|seat| stamps.get(seat).copied().flatten()), ..self }
    }

    /// Begins with a copy of the entries, so that only the rest is fetched. It may be short, long or wrong.
    pub fn with_list(self, list: List) -> Self {
        Self { list, ..self }
    }

    /// Its copy of the entries.
    pub fn list(&self) -> &List {
        &self.list
    }

    /// Leads a new segment with no promises. Only the process that drew the segment's id may do this, and only once.
    pub fn first_writer(self, process: ProcessId) -> Leader {
        assert!(matches!(self.name, Name::Segment { .. }), "other registers must be taken over");
        Leader::new(self.next(), Ballot::first(process), End::default())
    }

    /// Outbids all who came before. `process` must be drawn anew for each attempt, so that no ballot is used twice.
    pub fn take_over(self, process: ProcessId) -> TakeOver {
        TakeOver::outbid(self.next(), process)
    }

    /// Takes over from this process itself, under the ballot [after](Ballot::next) the `last` that it tried, so that it may begin
    /// a shorter list. It is refused if anyone else has taken over meanwhile.
    pub fn renew(self, last: Ballot) -> TakeOver {
        TakeOver::under(self.next(), last.next())
    }

    /// Stops every writer for good, and learns how far they got.
    pub fn fence(self) -> TakeOver {
        TakeOver::under(self.next(), Ballot::FENCE)
    }

    /// Learns how far the register has got, and disturbs nobody.
    pub fn read(self) -> Read {
        Read::new(self.next())
    }

    /// Ready for another machine, which will ignore the answers to all earlier calls.
    pub(crate) fn next(self) -> Self {
        let mut next =
            Self { lines: Default::default(), refusal: None, generation: self.generation + 1, ..self };
        next.count_named();
        next
    }

    /// From now on counts `process` in place of the one that was named for `seat`, as if it had copied `read`. That must hold
    /// the checked answers to a [`Request::ReadAnew`], made after `process` was heard of, from a named process of every quorum.
    pub(crate) fn rename(&mut self, seat: usize, process: ProcessId, read: State) {
        self.named.iter_mut().for_each(|named| named[seat] = Some(process));
        self.inherited = self.inherited.merged(read);
        self.refusal.take_if(|refusal| *refusal == Refusal::NamedEnded);
        self.count_named();
    }

    pub(crate) fn has_named_ended(&self) -> bool {
        self.has_named_ended
    }

    /// The seats that are worth asking.
    pub(crate) fn open_seats(&self) -> impl Iterator<Item = usize> + use<> {
        let (named, count) = (self.named, if self.refusal.is_none() { self.seats.count() } else { 0 });
        (0..count).filter(move |seat| named.is_none_or(|named| named[*seat].is_some()))
    }

    pub(crate) fn send(&mut self, seat: usize, request: Request) -> Call {
        let known = self.known(seat);
        self.lines[seat].send(seat, request, known, self.generation)
    }

    /// Deals with failures, stamps and refusals. An answer that it returns counts as useless until [`accept`](Self::accept)ed.
    pub(crate) fn receive(&mut self, call: &Call, answer: Option<Answer>) -> Option<(Receipt, Outcome)> {
        if call.generation != self.generation {
            return None;
        }
        self.lines[call.seat].receive(false);
        let Answer { stamp, outcome } = answer?;
        if let Some(named) = self.named.as_mut().filter(|named| named[call.seat] != Some(stamp.process)) {
            named[call.seat] = None;
            self.has_named_ended = true;
            self.count_named();
            return None;
        }
        self.stamps[call.seat] = Some(stamp);
        let ours = match &call.request {
            Request::Promise(_, ballot) => Some(ballot.value),
            Request::Vote(_, vote, _) => Some(vote.value.ballot),
            _ => None,
        };
        let outcome = match outcome {
            _ if ours.is_some() && self.inherited.ballot() > ours => Outcome::Outbid(self.inherited),
            Outcome::Holds(state) => Outcome::Holds(state.merged(self.inherited)),
            outcome => outcome,
        };
        let refusal = match &outcome {
            Outcome::Outbid(state) | Outcome::Holds(state) if ours.is_some() && state.ballot() > ours => {
                state.ballot().filter(|_| self.keys.check_state(self.name, state)).map(Refusal::Outbid)
            }
            Outcome::Finished(horizon) if horizon.value.covers(self.name) => {
                self.keys.check_horizon(horizon).then_some(Refusal::Finished(horizon.value))
            }
            _ => return Some((Receipt { stamp, known: call.known }, outcome)),
        };
        self.refusal = self.refusal.or(refusal);
        None
    }

    pub(crate) fn accept(&mut self, seat: usize) {
        self.lines[seat].has_failed = false;
    }

    /// Whether a quorum of these answers, which are listed by seat, can be counted together.
    ///
    /// Two can if each one's stamp was known before the other was asked for. If one keeper then forgets its answer and copies
    /// the other, it copies the other's answer too. Keepers outside the quorum play no part, however often they restart or join.
    pub(crate) fn has_quorum(&self, receipts: [Option<&Receipt>; MAX_SEATS]) -> bool {
        let knew = |asked: usize, other: usize| match (receipts[asked], receipts[other]) {
            (Some(_), Some(_)) if asked == other => true,
            (Some(ours), Some(theirs)) => {
                ours.known[other] == Some((theirs.stamp.process, theirs.stamp.joins[asked]))
            }
            _ => false,
        };
        let members = |set: u32| (0..MAX_SEATS).filter(move |seat| set >> seat & 1 == 1);
        let mut sets =
            (0..1u32 << self.seats.count()).filter(|set| set.count_ones() as usize == self.seats.quorum());
        sets.any(|set| members(set).all(|asked| members(set).all(|other| knew(asked, other))))
    }

    /// Whether asking again could not make this answer fit with more of the others.
    pub(crate) fn is_fresh(&self, seat: usize, receipt: &Receipt) -> bool {
        receipt.known == self.known(seat) && Some(receipt.stamp) == self.stamps[seat]
    }

    fn known(&self, seat: usize) -> Known {
        std::array::from_fn(|other| {
            self.stamps[other].filter(|_| other != seat).map(|it| (it.process, it.joins[seat]))
        })
    }

    fn count_named(&mut self) {
        if self.open_seats().count() < self.seats.quorum() {
            self.refusal.get_or_insert(Refusal::NamedEnded);
        }
    }
}
