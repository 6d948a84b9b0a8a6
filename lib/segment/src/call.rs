//! How a state machine with no I/O talks to stores, keepers and the ledger.

use bytes::Bytes;
use register::Answer;

use crate::{BatchName, Listing, NodeId, Purpose, Record, SegmentId};

/// Something that makes calls until its work is done. Calls may be made in any order, at once, late or twice.
pub trait Machine {
    /// A call to make now. Ask until there is none, and ask again after anything has changed.
    fn next_call(&mut self) -> Option<Call>;

    /// Gives each call back once: with its reply, or with none if it was refused, failed or took too long.
    fn on_reply(&mut self, call: Call, reply: Option<Reply>);
}

/// A request, and who waits for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    /// What to ask, and of whom.
    pub request: Request,
    /// The same was asked before, so pause before sending it.
    pub is_retry: bool,
    /// It logs a seal that rests on disks alone, since the writer has ended, and most keepers' processes have with no descendants. All
    /// of those disks may be old copies, so the segment's slots must first be logged as unverified.
    pub is_unverified: bool,
    pub(crate) from: Part,
}

/// What a machine asks for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    /// Of a store. Answered [`Reply::Done`].
    Put(NodeId, BatchName, Bytes, Purpose),
    /// Of a store. Answered [`Reply::Got`].
    Get(NodeId, BatchName),
    /// Of a store. Answered [`Reply::Listed`].
    List(NodeId, SegmentId),
    /// Of the keeper in this seat. Answered [`Reply::Keeper`].
    Ask(usize, Box<register::Request>),
    /// The same, for one of the register's machines, whose call names the seat and the request.
    Keeper(Box<register::Call>),
    /// Of a proposer. Answered [`Reply::Done`] once it is logged, or found to have no effect.
    Log(Record),
}

/// A request has succeeded.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    /// The bytes are synced, or the record is taken.
    Done,
    /// The batch, or the store's own word that it lacks it.
    Got(Option<Bytes>),
    /// What the store has.
    Listed(Listing),
    /// Whatever the keeper said.
    Keeper(Box<Answer>),
}

/// Which of a writer's parts made a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Part {
    Opener(SegmentId),
    Appender(SegmentId),
    Sealer(SegmentId),
    Watch,
    Marks,
}

/// One request that is repeated until it succeeds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Attempt {
    #[default]
    Due,
    Sent,
    Failed,
    Resent,
    Done,
}

impl Part {
    pub fn call(self, request: Request, is_retry: bool) -> Call {
        Call { request, is_retry, is_unverified: false, from: self }
    }

    pub fn next_to_keeper(self, machine: &mut impl register::Machine) -> Option<Call> {
        let call = machine.next_call()?;
        let is_retry = call.is_retry;
        Some(self.call(Request::Keeper(call.into()), is_retry))
    }
}

impl Request {
    pub(crate) fn hello(seat: usize) -> Self {
        Self::Ask(seat, register::Request::Hello.into())
    }
}

impl Reply {
    pub(crate) fn of_keeper(self) -> Option<Answer> {
        match self {
            Self::Keeper(answer) => Some(*answer),
            _ => None,
        }
    }

    /// The stamp in the answer to a `Hello`, if that keeper has caught up.
    pub(crate) fn greeting(self) -> Option<register::Stamp> {
        self.of_keeper().filter(|it| it.outcome == register::Outcome::Done).map(|it| it.stamp)
    }
}

impl Attempt {
    /// If it is to be sent now, says whether that is a retry.
    pub fn send(&mut self) -> Option<bool> {
        *self = match self {
            Self::Due => Self::Sent,
            Self::Failed => Self::Resent,
            _ => return None,
        };
        Some(*self == Self::Resent)
    }

    pub fn end(&mut self, has_succeeded: bool) {
        *self = if has_succeeded || *self == Self::Done { Self::Done } else { Self::Failed };
    }

    /// Whether it has neither succeeded nor failed yet.
    pub fn is_awaited(self) -> bool {
        matches!(self, Self::Due | Self::Sent)
    }
}

/// The first of `attempts` that is to be sent now, and whether that is a retry.
pub(crate) fn next_due<'a, K: Copy + 'a>(
    attempts: impl IntoIterator<Item = &'a mut (K, Attempt)>,
) -> Option<(K, bool)> {
    attempts.into_iter().find_map(|(target, attempt)| Some((*target, attempt.send()?)))
}

pub(crate) fn end_attempt<K: PartialEq>(attempts: &mut [(K, Attempt)], target: K, has_succeeded: bool) {
    attempts.iter_mut().filter(|it| it.0 == target).for_each(|it| it.1.end(has_succeeded));
}
