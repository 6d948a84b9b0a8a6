//! Electing a new leader at once when the old one's process has ended.
//!
//! Raft learns of a failure by waiting: a follower campaigns only after about half a second of silence, and a shorter
//! timeout would depose leaders that are merely far away or busy. But when a process ends, its machine closes its
//! connections and refuses new ones. That signal is fast, and distance or load cannot cause it. A leader that is
//! frozen or cut off gives no such signal, and is still replaced after the timeout.
//!
//! A false alarm cannot depose anyone. It only ends this follower's loyalty, and a pre-vote needs a majority.

use std::sync::Arc;
use std::time::Duration;

use openraft::raft::TransferLeaderRequest;

use super::{Member, Node};
use crate::StateMachine;
use crate::ids::MachineId;
use crate::net::wire::Target;
use crate::raft::{LEASE, Vote};

/// Followers campaign this far apart, so that their campaigns seldom collide.
const TURN: Duration = Duration::from_millis(15);

impl<S: StateMachine> Node<S> {
    /// To be called when a connection on which `machine` sent entries has ended.
    pub async fn lost_connection_from(self: &Arc<Self>, machine: MachineId) {
        if self.route.borrow().as_ref().is_some_and(|route| route.leader == machine) {
            self.check_on_leader().await;
        }
    }

    /// Asks the leader's machine whether the leader still runs. If it does not, ends its lease and campaigns.
    pub async fn check_on_leader(self: &Arc<Self>) {
        let mut known_dead = self.dead_leader.lock().await;
        let Some(member) = self.member().filter(|member| member.in_touch_within(LEASE)) else { return };
        let vote = member.metrics(|metrics| metrics.vote);
        let leader = Target { id: vote.leader_id.node_id, ..member.target };
        let follows = vote.committed && leader != member.target;
        if !follows || *known_dead == Some(vote) || self.peers.absence(leader, LEASE).await.is_none() {
            return;
        }
        *known_dead = Some(vote);
        tracing::info!("the leader on {} has ended", self.peers.name(leader.id.machine));
        // A transfer of leadership ends the lease, and starts a campaign only on the replica that it names.
        _ = member.raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader.id, None)).await;
        if !self.holds_back() {
            self.runtime.spawn(campaign_in_turn(member, vote));
        }
    }
}

/// The greatest id goes first, since Raft prefers it when two campaign in one term.
async fn campaign_in_turn<S: StateMachine>(member: Arc<Member<S>>, dead: Vote) {
    let voters = member.roster().0.sure_voters();
    let ahead = voters.iter().filter(|id| **id > member.target.id && **id != dead.leader_id.node_id);
    tokio::time::sleep(TURN * ahead.count() as u32).await;
    if member.metrics(|metrics| metrics.vote) == dead {
        // This fails only if Raft has stopped.
        _ = member.raft.trigger().elect(true).await;
    }
}
