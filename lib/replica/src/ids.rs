//! The names of machines, processes, generations and places in the log.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

/// A machine's place among its group's names, in alphabetical order.
pub type MachineId = u8;

/// Some of a group's machines.
pub type Machines = BTreeSet<MachineId>;

/// A Raft id. Its vote lives in one process's memory, so the id is never used again once it stops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// Where it runs.
    pub machine: MachineId,
    /// Drawn at random, because a counter could be rolled back with the disk.
    pub incarnation: u64,
}

impl NodeId {
    /// An id that nobody runs. As a voter it keeps the quorum a majority of the machines while `machine` is away.
    pub fn empty_seat(machine: MachineId) -> Self {
        Self { machine, incarnation: 0 }
    }

    /// Whether it is an [empty seat](Self::empty_seat).
    pub fn is_empty_seat(&self) -> bool {
        self.incarnation == 0
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{:x}", self.machine, self.incarnation)
    }
}

/// The life of a group from one cold start to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation {
    /// Higher than any that the cold start heard of, and usually its time in Unix milliseconds.
    pub number: u64,
    /// Drawn at random, to tell apart coordinators that chose the same number.
    pub tag: u64,
}

/// A place in the log. Of two logs, the one whose last position is greater is the more advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The generation that wrote the entry.
    pub generation: Generation,
    /// Raft's term within it.
    pub term: u64,
    /// The leader that wrote the entry. Within a term, a greater id may succeed a lesser.
    pub leader: NodeId,
    /// The entry's index, which runs on across generations.
    pub index: u64,
}

impl Position {
    /// Whether one leader wrote both entries, in one term. A log that has the later of two such entries has the earlier too.
    pub fn has_the_leader_of(&self, other: Self) -> bool {
        (self.generation, self.term, self.leader) == (other.generation, other.term, other.leader)
    }
}

/// How many of `count` are more than half.
pub fn majority(count: usize) -> usize {
    count / 2 + 1
}

/// The fewest voters whose quorum is still a majority of `machines`: 2 of 3, or 4 of 5.
pub fn fewest_voters(machines: usize) -> usize {
    (machines / 2 * 2).max(1)
}
