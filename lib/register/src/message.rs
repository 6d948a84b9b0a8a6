//! What keepers are asked, and what they answer. Every request is safe to repeat, delay or reorder.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{Ballot, Horizon, Lineage, MAX_SEATS, Name, ProcessId, Signed, Vote};

/// A request to one keeper. Any about a register may also be answered [`Outcome::Finished`], and any but `Fetch`, `Join` and
/// `Finish` may be answered [`Outcome::Starting`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    /// Asks only for the stamp, which names the process. Answered [`Outcome::Done`].
    Hello,
    /// Answered [`Outcome::Holds`].
    Read(Name),
    /// Refuse all lower ballots from now on. Answered [`Outcome::Holds`] or [`Outcome::Outbid`].
    Promise(Name, Signed<Ballot>),
    /// Vote for an end, whose last entries are on the page. Answered [`Outcome::Done`], [`Outcome::Missing`] or [`Outcome::Outbid`].
    Vote(Name, Signed<Vote>, Page),
    /// Answered [`Outcome::Entries`].
    Fetch(Name, Span),
    /// The keeper in this seat has started, and copies everything. Answered [`Outcome::Summary`].
    Join(u8),
    /// Answered [`Outcome::Done`].
    Finish(Signed<Horizon>),
    /// A `Read` on behalf of keepers that have restarted. For that one register it changes the stamp, as a `Join` by each would.
    ReadAnew(Name),
    /// Answered [`Outcome::Lineage`].
    Lineage,
}

/// A keeper's answer. All that it reports or confirms is on the keeper's disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    /// As it was when the request took effect.
    pub stamp: Stamp,
    /// What became of the request.
    pub outcome: Outcome,
}

/// Changes whenever a keeper restarts, or a peer that has restarted copies it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// The keeper's process.
    pub process: ProcessId,
    /// How many joins that process has served for each seat.
    pub joins: [u64; MAX_SEATS],
}

/// What became of a request.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// It was carried out.
    Done,
    /// The register as it now stands.
    Holds(State),
    /// Refused, since the register has a higher ballot, as shown.
    Outbid(State),
    /// No vote yet: send the same one again, with these entries.
    Missing(Span),
    /// The keeper's vote, and the last page of the span. If it has no such span, the last page under its own vote.
    Entries(Option<Signed<Vote>>, Page),
    /// All of the keeper's registers, without their entries.
    Summary(Summary),
    /// Refused for ever.
    Finished(Signed<Horizon>),
    /// The keeper has not caught up yet. Ask again.
    Starting,
    /// The request is not signed by the register's owner, or makes no sense.
    Invalid,
    /// From whom it and the keepers before it caught up.
    Lineage(Lineage),
}

/// One register at one keeper, without its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct State {
    /// The highest ballot that it was asked to promise.
    pub promise: Option<Signed<Ballot>>,
    /// Its highest vote, which promises that vote's ballot too.
    pub vote: Option<Signed<Vote>>,
}

/// Consecutive entries of a list. The default has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Page {
    /// How many entries come before these.
    pub from: u64,
    /// The hash of their chain.
    pub previous: Hash,
    /// Each is opaque to keepers.
    pub entries: Vec<Bytes>,
}

/// The entries `from..to` of one list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    /// The first that is wanted.
    pub from: u64,
    /// The first that is not.
    pub to: u64,
    /// The hash of the chain at `to`.
    pub hash: Hash,
}

/// What a starting keeper copies from a peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Summary {
    /// The peer's own.
    pub status: Status,
    /// What is finished.
    pub horizons: Vec<Signed<Horizon>>,
    /// What is not.
    #[serde(deserialize_with = "crate::wire::few::<{ crate::MAX_REGISTERS }, _, _>")]
    pub registers: Vec<(Name, State)>,
}

/// How far a keeper has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Status {
    /// It began on an empty or damaged disk, and has not caught up since.
    Empty,
    /// Its disk looks sound, but may be an old copy.
    Starting,
    /// It has caught up since it started.
    Ready,
}

impl Request {
    /// The register that it is about, if it is about one.
    pub(crate) fn register(&self) -> Option<Name> {
        match self {
            Self::Hello | Self::Lineage | Self::Join(_) | Self::Finish(_) => None,
            Self::Read(name)
            | Self::Promise(name, _)
            | Self::Vote(name, ..)
            | Self::Fetch(name, _)
            | Self::ReadAnew(name) => Some(*name),
        }
    }
}

impl State {
    /// Lower ballots than this are refused.
    pub fn ballot(&self) -> Option<Ballot> {
        self.promise.map(|it| it.value).max(self.voted().map(|it| it.ballot))
    }

    /// The higher promise and the higher vote of the two.
    pub fn merged(self, other: Self) -> Self {
        Self {
            promise: self.promise.into_iter().chain(other.promise).max_by_key(|it| it.value),
            vote: self.vote.into_iter().chain(other.vote).max_by_key(|it| it.value),
        }
    }

    /// The vote without its signature.
    pub fn voted(&self) -> Option<Vote> {
        self.vote.map(|it| it.value)
    }
}
