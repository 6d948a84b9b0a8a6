//! How openraft is set up: its types and its timers.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use openraft::type_config::alias;
use openraft::vote::RaftTerm;
use openraft::{EntryPayload, SnapshotPolicy};
use serde::{Deserialize, Serialize};

use crate::cold_start::{Loss, Roll};
use crate::ids::{Generation, NodeId, Position};

/// How long a leader may go without a quorum's answer before it refuses commands. A follower
/// campaigns after this and a random wait of at most as long again, which bounds a failover.
pub(crate) const LEASE: Duration = Duration::from_millis(300);

openraft::declare_raft_types!(
    pub(crate) Types: D = Action, R = Bytes, NodeId = NodeId, Node = (), Term = Term
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type LeaderId = alias::LeaderIdOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;

/// With the generation inside the term, one log runs on across cold starts, and Raft's own rules
/// bring a loser's log into line with the winner's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Term {
    pub generation: Generation,
    pub number: u64,
}

impl RaftTerm for Term {
    fn next(&self) -> Self {
        Self { number: self.number + 1, ..*self }
    }

    fn as_u64(&self) -> Option<u64> {
        None
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}", self.generation.number, self.number)
    }
}

/// What an entry tells the state machine.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Action {
    /// An encoded command, decoded only when it is applied.
    Command(Bytes),
    /// The first entry of a generation.
    ColdStart { loss: Option<Loss> },
}

/// openraft prints entries in its logs and errors, so this shows nothing of a command (P7).
impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Command(_) => "command",
            Self::ColdStart { .. } => "cold start",
        })
    }
}

impl fmt::Debug for Action {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

pub(crate) fn config() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: 75,
        // Under load, entries do the work of heartbeats.
        heartbeat_min_interval: Some(75),
        election_timeout_min: 160,
        election_timeout_max: LEASE.as_millis() as u64,
        enable_pre_vote: Some(true),
        backoff: Some("10ms 20ms 40ms ...100ms".into()),
        // Checkpoints and purges go by bytes, which only `upkeep` knows.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        // Raft answers nothing while this queue is full, and it fills for as long as a checkpoint is being restored.
        state_machine_channel_size: Some(1 << 20),
        ..Default::default()
    }
}

/// Roughly the memory and disk that an entry takes.
pub(crate) fn weight(entry: &Entry) -> u64 {
    const OVERHEAD: u64 = 64;
    match &entry.payload {
        EntryPayload::Normal(Action::Command(bytes)) => OVERHEAD + bytes.len() as u64,
        _ => OVERHEAD,
    }
}

pub(crate) fn position(id: LogId) -> Position {
    let LeaderId { term, node_id } = id.leader_id;
    Position { generation: term.generation, term: term.number, leader: node_id, index: id.index }
}

pub(crate) fn roll(at: LogId, membership: &Membership) -> Roll {
    Roll::new(position(at), membership.get_joint_config().clone(), &members(membership))
}

pub(crate) fn members(membership: &Membership) -> BTreeSet<NodeId> {
    membership.nodes().map(|(id, ())| *id).collect()
}
