//! What registers, keepers and votes are called, and how they are ordered.

use serde::{Deserialize, Serialize};
use tlog::Hash;

/// The most seats that a register can have. Seats are numbered from 0.
pub const MAX_SEATS: usize = 6;

/// How many keepers there are. It is fixed for the life of their registers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Seats {
    /// One at each of four sites, with a quorum of three.
    Four,
    /// Two at each of three sites, with a quorum of four. Seats 0 and 1 share a site, as do 2 and 3, and 4 and 5.
    Six,
}

/// Drawn at random when a process starts, and never stored by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId(pub u64);

/// Names a register, and decides what it holds and who may use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Name {
    /// The ledger's entries.
    Log,
    /// The ledger's cosigned checkpoint and quotas. Only the last entry is kept.
    Head,
    /// How far a segment has got. Its votes carry no bytes.
    Segment {
        /// The first slot that its `open` names.
        first_slot: u64,
        /// Drawn at random by its first writer.
        id: [u8; 16],
    },
    /// The issuer's lines for some of the accounts.
    Issuer {
        /// The first day of the run of tokens.
        run: u64,
        /// Which accounts.
        part: u16,
    },
}

/// The role that writes a register. All its processes sign with one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Owner {
    /// The ledger's proposers.
    Ledger,
    /// Segments' writers and sealers.
    Aggregator,
    /// The issuer and its standby.
    Issuer,
}

/// The registers that are finished: keepers delete them, and refuse them for ever. No horizon covers the ledger's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Horizon {
    /// Segments whose first slot is below this. Every one of them must be sealed.
    Segments(u64),
    /// The issuer's runs below this.
    Runs(u64),
}

/// Ranks those who write to a register. Under one ballot, each end extends all shorter ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// Compared first. A segment's first writer has 0.
    pub number: u64,
    /// Keeps two callers' ballots apart.
    pub process: ProcessId,
}

/// Where a list ends. The default is the end of an empty list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct End {
    /// How many entries or batches there have been.
    pub length: u64,
    /// The hash of their chain.
    pub hash: Hash,
    /// The highest slot in a segment so far. Other registers leave it at 0.
    pub slot: u64,
}

/// An end that was proposed under a ballot. Votes are ordered by ballot, and then by length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// Who proposed it.
    pub ballot: Ballot,
    /// What was proposed.
    pub end: End,
}

impl Seats {
    /// For a list of `count` keepers, if that is a supported number.
    pub fn of(count: usize) -> Option<Self> {
        [Self::Four, Self::Six].into_iter().find(|seats| seats.count() == count)
    }

    /// How many there are.
    pub fn count(self) -> usize {
        match self {
            Self::Four => 4,
            Self::Six => 6,
        }
    }

    /// How many must answer. Any two quorums share two seats.
    pub fn quorum(self) -> usize {
        self.count() / 2 + 1
    }

    /// The fewest of which one is in each quorum.
    pub(crate) fn meeting_every_quorum(self) -> usize {
        self.count() - self.quorum() + 1
    }

    /// Whether one restore from a backup can strike both seats.
    pub fn share_a_site(self, a: usize, b: usize) -> bool {
        a == b || self == Self::Six && a / 2 == b / 2
    }
}

impl ProcessId {
    /// A fresh one, from the system's randomness.
    pub fn generate() -> Self {
        let mut bytes = [0; 8];
        aws_lc_rs::rand::fill(&mut bytes).expect("the system has randomness");
        Self(u64::from_le_bytes(bytes))
    }
}

impl Name {
    /// The one register that the issuer uses.
    pub const ISSUER: Self = Self::Issuer { run: 0, part: 0 };

    /// Who writes it.
    pub fn owner(self) -> Owner {
        match self {
            Self::Log | Self::Head => Owner::Ledger,
            Self::Segment { .. } => Owner::Aggregator,
            Self::Issuer { .. } => Owner::Issuer,
        }
    }

    /// How many entries a keeper holds when it has voted for `end`.
    pub fn entries_kept(self, end: End) -> u64 {
        match self {
            Self::Log | Self::Issuer { .. } => end.length,
            Self::Head => end.length.min(1),
            Self::Segment { .. } => 0,
        }
    }
}

impl Horizon {
    /// Who may sign it.
    pub fn owner(self) -> Owner {
        match self {
            Self::Segments(_) => Owner::Aggregator,
            Self::Runs(_) => Owner::Issuer,
        }
    }

    /// The first slot or run that is not finished.
    pub fn first_kept(self) -> u64 {
        let (Self::Segments(first) | Self::Runs(first)) = self;
        first
    }

    /// Whether it finishes that register.
    pub fn covers(self, name: Name) -> bool {
        match (self, name) {
            (Self::Segments(first), Name::Segment { first_slot, .. }) => first_slot < first,
            (Self::Runs(first), Name::Issuer { run, .. }) => run < first,
            _ => false,
        }
    }
}

impl Ballot {
    /// Above every writer's. All sealers share it, so none outbids another, and nobody votes under it.
    pub const FENCE: Self = Self { number: u64::MAX, process: ProcessId(u64::MAX) };

    /// The ballot of a segment's first writer, who needs no promises because nobody can have come before.
    pub fn first(process: ProcessId) -> Self {
        Self { number: 0, process }
    }

    /// The very next in order, so it outbids nobody who has outbid this one. Other callers draw their 64 bits at random, and
    /// so are no likelier to have it than to have this one.
    pub fn next(self) -> Self {
        let (process, carry) = self.process.0.overflowing_add(1);
        Self { number: self.number.saturating_add(carry.into()), process: ProcessId(process) }
    }
}
