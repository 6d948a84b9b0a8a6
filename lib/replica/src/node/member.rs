//! One running Raft id.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::impls::ProgressResponder;
use openraft::{EntryPayload, Instant, Precondition, Raft, ReadPolicy, ServerState};

use crate::StateMachine;
use crate::cold_start::Lineage;
use crate::ids::{NodeId, Position};
use crate::net::replication::Network;
use crate::net::wire::Target;
use crate::raft::{self, Action, LEASE, LogId, Membership, Metrics, Term, Types, Vote};
use crate::roster::Roster;
use crate::store::{RaftLog, RaftMachine, Store};

pub(crate) struct Member<S: StateMachine> {
    pub target: Target,
    pub raft: Raft<Types, RaftMachine<S>>,
    pub store: Arc<Store<S>>,
    campaigns: AtomicBool,
    is_stuck: AtomicBool,
    is_stale: AtomicBool,
}

impl<S: StateMachine> Member<S> {
    /// Starts a new id on the machine's whole old log, which must have been handed to it and be durable. It is in no
    /// membership, so it neither votes in a quorum nor campaigns until a leader admits it.
    pub async fn start(
        target: Target,
        network: Network<S>,
        on_vote: impl Fn(&Vote) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let store = network.store.clone();
        // Refuse any leader older than our last entry, which could truncate what we acknowledged (F3).
        let floor = Vote::new(Term { generation: target.generation, number: 0 }, Default::default());
        let last = store.log.entries().last().map(|id| id.leader_id).filter(|last| *last > floor.leader_id);
        let vote = last.map_or(floor, |last| Vote::new(last.term, last.node_id));

        let log = RaftLog::new(store.log.clone(), target.id, vote, on_vote);
        let machine = RaftMachine { store: store.clone(), me: target.id };
        let raft = Raft::new(target.id, Arc::new(raft::config()), network, log, machine).await;
        Ok(Self {
            target,
            raft: raft.map_err(io::Error::other)?,
            store,
            campaigns: true.into(),
            is_stuck: false.into(),
            is_stale: false.into(),
        })
    }

    pub fn metrics<T>(&self, look: impl FnOnce(&Metrics) -> T) -> T {
        look(&self.raft.metrics().borrow_watched())
    }

    /// Whether this id leads, and a quorum has answered it within `limit`.
    pub fn leads_within(&self, limit: Duration) -> bool {
        self.metrics(|metrics| {
            let alone = || metrics.membership_config.voter_ids().eq([self.target.id]);
            metrics.state == ServerState::Leader
                && (metrics.last_quorum_acked.is_some_and(|acked| acked.elapsed() < limit) || alone())
        })
    }

    /// Whether this id has heard from a leader, or as leader from a quorum, within `limit`.
    pub fn in_touch_within(&self, limit: Duration) -> bool {
        self.leads_within(limit)
            || self
                .metrics(|metrics| metrics.last_leader_contact.is_some_and(|heard| heard.elapsed() < limit))
    }

    /// Whether it has long led without committing what it has. Heartbeats can keep a leader in office whose followers take no
    /// entries. It then takes no more commands, so that its log does not grow, and it does not stand in the way of a cold start.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck.load(Ordering::Relaxed) && self.raft.is_leader()
    }

    pub fn set_stuck(&self, is_stuck: bool) {
        self.is_stuck.store(is_stuck, Ordering::Relaxed);
    }

    /// Whether it follows, and has for seconds lacked what its leader says is committed. Heartbeats may arrive where entries do not.
    pub fn is_stale(&self) -> bool {
        self.is_stale.load(Ordering::Relaxed) && self.store.is_caught_up() && !self.raft.is_leader()
    }

    pub fn set_stale(&self, is_stale: bool) {
        self.is_stale.store(is_stale, Ordering::Relaxed);
    }

    /// Whether it campaigns when its leader falls silent.
    pub fn may_campaign(&self, may: bool) {
        if self.campaigns.swap(may, Ordering::Relaxed) != may {
            self.raft.runtime_config().elect(may);
        }
    }

    /// If this id leads: the voter, among those that still answer, that holds most of its log.
    pub fn successor(&self) -> Option<NodeId> {
        self.answering_voters().into_iter().max_by_key(|(_, held)| *held).map(|(id, _)| id)
    }

    /// If this id leads: the voter, among those that still answer, whose machine comes next after this one.
    pub fn next_in_turn(&self) -> Option<NodeId> {
        let ids = self.answering_voters().into_iter().map(|(id, _)| id);
        ids.min_by_key(|id| id.machine.wrapping_sub(self.target.id.machine))
    }

    /// The other voters that answer this id as their leader, and how much of its log each holds.
    fn answering_voters(&self) -> Vec<(NodeId, Option<LogId>)> {
        self.metrics(|metrics| {
            let answers = |id: NodeId| {
                let heard = (*metrics.heartbeat.as_ref()?.get(&id)?)?;
                let held = metrics.replication.as_ref()?.get(&id).copied().flatten();
                (id != self.target.id && heard.elapsed() < LEASE).then_some((id, held))
            };
            metrics.membership_config.voter_ids().filter_map(answers).collect()
        })
    }

    /// Returns the encoded reply, or `None` if this id does not lead, has yet to commit its first entry, stops leading or is stuck.
    pub async fn commit(&self, command: Bytes) -> Option<Bytes> {
        if self.is_stuck() {
            return None;
        }
        // See `StateMachine::leader_changed`.
        let applied = self.store.progress.borrow().applied;
        let leader = applied.map(|id| id.leader_id).filter(|leader| leader.node_id == self.target.id)?;
        S::prepare_for_command(&self.store.site.context, &command).await.ok()?;
        let (responder, written) = ProgressResponder::complete_only();
        self.raft.write(Action::Command(command)).with_leader(leader).responder(responder).await.ok()?;
        Some(written.await.ok()?.ok()?.data)
    }

    /// A position at or after every commit so far, confirmed with a quorum.
    pub async fn read_position(&self) -> Option<Position> {
        let linearizer = self.raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
        Some(raft::position(*linearizer.read_log_id().log_id()))
    }

    /// Makes an id a learner. For a new id the answer follows a commit, and so proves to the asker
    /// that this generation is alive.
    pub async fn admit(&self, learner: Target) -> Option<Lineage> {
        if learner.generation != self.target.generation {
            return None;
        }
        let (roster, since) = self.roster();
        if !roster.members.contains(&learner.id) {
            self.change_roster(roster.admitting(learner.id), since).await?;
        }
        Some(self.store.progress.borrow().lineage.clone())
    }

    /// The membership in force, and the entry that holds it.
    pub fn roster(&self) -> (Roster, Option<LogId>) {
        let stored = self.metrics(|metrics| metrics.membership_config.clone());
        let roster =
            Roster { voters: stored.get_joint_config().clone(), members: raft::members(stored.membership()) };
        (roster, *stored.log_id())
    }

    /// Commits `roster`, unless the membership has changed `since` or the quorum is lost meanwhile.
    pub async fn change_roster(&self, roster: Roster, since: Option<LogId>) -> Option<()> {
        let membership = Membership::new_with_defaults(roster.voters, roster.members);
        let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: since };
        tokio::select! {
            changed = self.raft.append_membership(membership, EntryPayload::Blank, [unchanged]) => changed.ok().map(drop),
            () = self.loss_of_quorum() => None,
        }
    }

    /// Resolves once this id does not lead a quorum.
    pub async fn loss_of_quorum(&self) {
        while self.leads_within(LEASE) {
            tokio::time::sleep(LEASE / 10).await;
        }
    }
}
