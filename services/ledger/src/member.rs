//! The ledger's machines, and the part that each plays among them.

use serde::{Deserialize, Serialize};

/// One of the ledger's machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// Its name, the same in every replica's file. A replacement takes over the name.
    pub name: String,
    /// Where this process dials it, as `host:port`. May differ between processes.
    pub address: String,
}

/// What a replica is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Its part among the proposers.
    pub role: Role,
    /// Always zero. `tally status --json` prints it.
    pub generation: u64,
    /// The number of the holder's ballot.
    pub term: u64,
    /// How many entries it has.
    pub applied: u64,
    /// The leader's machine, if one is known.
    pub leader: Option<String>,
    /// Always empty, since the keepers vote. `tally status --json` prints it.
    pub voters: Vec<String>,
    /// Whether it has lately heard from a leader, or as the leader from a quorum.
    pub in_touch: bool,
    /// What it is waiting for, in words, unless it is serving normally.
    pub waiting_for: Option<String>,
}

/// A replica's part among the proposers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It knows of no leader.
    Starting,
    /// It copies the log.
    Follower,
    /// It orders the log.
    Leader,
}

impl ReplicaStatus {
    /// Whether it has caught up, and has a leader.
    pub fn is_serving(&self) -> bool {
        self.role != Role::Starting && self.in_touch && self.waiting_for.is_none()
    }
}
