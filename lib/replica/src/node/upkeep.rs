//! The chores of a running replica: checkpoints, purges and, on the leader, the membership.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::{Instant as _, LogIdOptionExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::{IN_TOUCH, Member, Node};
use crate::StateMachine;
use crate::ids::{Machines, NodeId, majority};
use crate::net::calls::{Answer, Request};
use crate::net::wire::{Absence, Peers, Target};
use crate::raft::{LEASE, LogId, Metrics};
use crate::roster::{Health, Roster};
use crate::store::Store;

const TICK: Duration = Duration::from_millis(50);

/// A member that has not answered for this long is removed, if its machine says that its id has ended.
const SILENCE: Duration = Duration::from_secs(3);

/// Any other may only be busy or cut off, and would be needed if the cut moved. Once removed it can be of no help until
/// the others have taken it in again, so it is given longer. Safety rests on neither limit.
const LONG_SILENCE: Duration = Duration::from_secs(60);

/// A member is also removed if it lacks this much log beyond two checkpoints' worth, which the leader could not purge.
const MAX_LAG_BYTES: u64 = 512 << 20;

/// A voter that answers, and takes nothing for this long of what is committed, loses its vote. A leader that commits nothing of
/// what it has for this long is [stuck](Member::is_stuck). It is longer than any write may take.
const NO_PROGRESS: Duration = Duration::from_secs(15);

/// A learner has caught up when it gains, within this time, all that was committed at its start.
const CATCH_UP_ROUND: Duration = Duration::from_secs(1);

/// A follower that takes longer than this to apply a commit that it has heard of says that it is out of touch.
const STALE_AFTER: Duration = Duration::from_secs(3);

/// Bounds the replay after a restart when entries are small. Each takes up to a block of the disk.
const CHECKPOINT_EVERY_ENTRIES: u64 = 50_000;

/// The most log that is kept behind a checkpoint, for followers that are a little behind.
const MAX_KEPT_BYTES: u64 = 64 << 20;

pub(super) async fn tend<S: StateMachine>(node: &Node<S>) -> Infallible {
    let (mut commits, mut had_a_state_at) = (Commits::default(), Instant::now());
    let mut lag = Lag::default();
    loop {
        sleep(TICK).await;
        let Some(member) = node.member() else { continue };
        member.set_stale(lag.is_too_long(&member));
        member.set_stuck(commits.are_stuck(&member));
        if member.is_stuck() {
            node.stand_aside(&"it can commit nothing");
        }
        if !member.store.is_restoring() {
            had_a_state_at = Instant::now();
        } else if had_a_state_at.elapsed() > IN_TOUCH && member.raft.is_leader() {
            node.stand_aside(&"it is restoring a checkpoint");
        }
        let (running, vote) = member.metrics(|metrics| (metrics.running_state.clone(), metrics.vote));
        if let Err(fatal) = running {
            node.alarm.raise(fatal);
        }

        let (applied, admitted) = {
            let progress = member.store.progress.borrow();
            (progress.applied, progress.membership.get_node(&member.target.id).is_some())
        };
        if admitted {
            // This generation committed after our last promise, so no other promised one ever began.
            member.store.log.amend_standing(|standing| standing.invited.clear());
        }
        let leading = applied.map(|id| id.leader_id).filter(|by| {
            *by == vote.leader_id && member.leads_within(IN_TOUCH) && member.store.is_caught_up()
        });
        if node.leading.send_if_modified(|was| std::mem::replace(was, leading) != leading) {
            tracing::info!(
                "this replica {} its group",
                if leading.is_some() { "leads" } else { "no longer leads" }
            );
        }
        node.pace_campaigns(&member, member.in_touch_within(LEASE));
        bound_log(&member).await;
    }
}

/// How long one id has led, in any number of terms, with entries to commit and without committing any.
#[derive(Default)]
struct Commits {
    seen: Option<(Target, Option<LogId>)>,
    ticks: u32,
}

impl Commits {
    fn are_stuck<S: StateMachine>(&mut self, member: &Member<S>) -> bool {
        let (committed, last) = {
            let entries = member.store.log.entries();
            (entries.committed, entries.last())
        };
        let now = Some((member.target, committed));
        if std::mem::replace(&mut self.seen, now) != now || committed == last {
            self.ticks = 0;
        } else if member.leads_within(LEASE) {
            self.ticks = self.ticks.saturating_add(1);
        }
        TICK * self.ticks > NO_PROGRESS
    }
}

/// How long one id takes to apply the commits that its leader's heartbeats name.
#[derive(Default)]
struct Lag {
    /// A commit that it has yet to apply, and since when it has known of it.
    goal: Option<(Target, Option<LogId>, Instant)>,
    /// It has missed a goal, and has met none in time since.
    is_too_long: bool,
}

impl Lag {
    fn is_too_long<S: StateMachine>(&mut self, member: &Member<S>) -> bool {
        let committed = member.metrics(|metrics| metrics.cluster_committed);
        let applied = member.store.progress.borrow().applied;
        let was_late = self.goal.is_some_and(|(.., since)| since.elapsed() > STALE_AFTER);
        if self.goal.is_some_and(|(id, goal, _)| id == member.target && applied < goal) {
            self.is_too_long |= was_late;
        } else {
            self.goal = (applied < committed).then(|| (member.target, committed, Instant::now()));
            self.is_too_long = was_late && self.goal.is_some();
        }
        self.is_too_long
    }
}

/// A failed trigger means that Raft has stopped, which the next tick sees.
async fn bound_log<S: StateMachine>(member: &Member<S>) {
    // Each machine has its own interval, so that a majority's disks are seldom busy with checkpoints at once.
    let every_bytes = member.store.site.checkpoint_every_bytes;
    let every_bytes = every_bytes - every_bytes / 23 * u64::from(member.target.id.machine);
    let (applied, checkpoint, purged) =
        member.metrics(|metrics| (metrics.last_applied, metrics.snapshot, metrics.purged));
    let (bytes, purgeable) = {
        let entries = member.store.log.entries();
        let bytes = entries
            .weight_since(checkpoint.next_index())
            .saturating_sub(entries.weight_since(applied.next_index()));
        (bytes, entries.purgeable((every_bytes / 2).min(MAX_KEPT_BYTES)))
    };
    if bytes >= every_bytes.max(1)
        || applied.next_index() >= checkpoint.next_index() + CHECKPOINT_EVERY_ENTRIES
        || checkpoint.next_index() < member.store.checkpoint_wanted.load(Ordering::Relaxed)
    {
        _ = member.raft.trigger().snapshot().await;
    }

    let too_old = applied.next_index().checked_sub(CHECKPOINT_EVERY_ENTRIES);
    let upto = purgeable.max(too_old).max(member.store.expired()).min(checkpoint.index());
    // A learner that is being sent a checkpoint will need the log that follows it.
    let sending = member.store.sending.try_write().is_err();
    if let Some(upto) = upto.filter(|_| upto > purged.index() && !sending) {
        _ = member.raft.trigger().purge_log(upto).await;
    }
}

/// Promotes learners that have caught up, and removes members that have fallen silent.
pub(super) async fn keep_roster<S: StateMachine>(node: &Arc<Node<S>>) -> Infallible {
    let mut leading = node.leading.subscribe();
    loop {
        _ = leading.wait_for(Option::is_some).await;
        let mut watched = BTreeMap::<NodeId, Watched>::new();
        while let (Ok(false), Some(member)) = (leading.has_changed(), node.member()) {
            let (roster, since) = member.roster();
            watched.retain(|id, _| roster.members.contains(id));
            let health: BTreeMap<_, _> = member.metrics(|metrics| {
                let others = roster.members.iter().filter(|id| **id != member.target.id);
                let judge = |id: &NodeId| {
                    let watched = watched.entry(*id).or_insert_with(|| Watched::new(metrics));
                    let target = Target { id: *id, ..member.target };
                    (*id, watched.health(target, metrics, &member.store, &node.peers))
                };
                others.map(judge).collect()
            });
            let next = roster
                .next(node.peers.machines.len(), |id| health.get(id).copied().unwrap_or(Health::CaughtUp));
            match next {
                Some(next)
                    if can_spare(node, &member, &roster, &next).await
                        && member.change_roster(next.clone(), since).await.is_some() =>
                {
                    announce(node, &roster, &next)
                }
                _ => sleep(TICK).await,
            }
        }
    }
}

/// Whether the change drops no voter's machine, or else a majority of all machines, among the voters that stay, can write.
///
/// Otherwise it could not be committed. But it would be in the log, and the machine that it drops could then not help a cold start
/// to go on without a disk that hangs.
async fn can_spare<S: StateMachine>(
    node: &Arc<Node<S>>,
    member: &Member<S>,
    before: &Roster,
    after: &Roster,
) -> bool {
    let voting = |roster: &Roster| -> Machines {
        let voters = roster.voters.last().into_iter().flatten();
        voters.filter(|id| !id.is_empty_seat()).map(|id| id.machine).collect()
    };
    let staying = voting(after);
    if voting(before).is_subset(&staying) {
        return true;
    }
    let tries = staying.into_iter().map(|machine| node.call(machine, Request::TryDisk, NO_PROGRESS));
    let written = tries.collect::<FuturesUnordered<_>>();
    let written = written.filter(|answer| std::future::ready(matches!(answer, Ok(Answer::Done))));
    let needed = majority(node.peers.machines.len());
    tokio::select! {
        count = written.take(needed).count() => count == needed,
        () = member.loss_of_quorum() => false,
    }
}

fn announce<S: StateMachine>(node: &Node<S>, before: &Roster, after: &Roster) {
    if let [voters] = &after.voters[..]
        && before.voters != after.voters
    {
        tracing::info!(
            "the voters are now {}",
            node.peers.names(voters.iter().map(|id| id.machine)).join(", ")
        );
    }
}

/// What the leader remembers of one member.
struct Watched {
    since: Instant,
    round_began: Instant,
    /// The number of entries that the member must hold to finish this round.
    goal: u64,
    /// How many entries it holds, and since when it has answered and lacked some without taking any.
    held: (u64, Instant),
    /// While the member is silent, this asks its machine until it is told why.
    probe: JoinSet<Absence>,
    absence: Option<Absence>,
}

impl Watched {
    fn new(metrics: &Metrics) -> Self {
        let now = Instant::now();
        Self {
            since: now,
            round_began: now,
            goal: log_length(metrics),
            held: (0, now),
            probe: JoinSet::new(),
            absence: None,
        }
    }

    fn probe(&mut self, target: Target, peers: &Arc<Peers>) {
        self.absence = self.absence.or_else(|| self.probe.try_join_next()?.ok());
        if self.absence.is_none() && self.probe.is_empty() {
            let peers = peers.clone();
            self.probe.spawn(async move {
                loop {
                    match peers.absence(target, IN_TOUCH).await {
                        Some(absence) => return absence,
                        None => sleep(LEASE).await,
                    }
                }
            });
        }
    }

    fn health<S: StateMachine>(
        &mut self,
        target: Target,
        metrics: &Metrics,
        store: &Store<S>,
        peers: &Arc<Peers>,
    ) -> Health {
        let id = &target.id;
        let heard = metrics.heartbeat.as_ref().and_then(|heard| *heard.get(id)?);
        let silence = heard.map_or(Duration::MAX, |heard| heard.elapsed());
        let held = metrics.replication.as_ref().and_then(|matched| *matched.get(id)?).next_index();
        let lag = store.log.entries().weight_since(held).saturating_sub(MAX_LAG_BYTES);
        let watched_for = self.since.elapsed();
        if silence.min(watched_for) > LEASE {
            self.probe(target, peers);
        } else {
            (self.probe, self.absence) = (JoinSet::new(), None);
        }
        let patience = match self.absence {
            // It has waited for its disk already.
            Some(Absence::Withdrawn) => Duration::ZERO,
            Some(Absence::Ended) => SILENCE,
            None => LONG_SILENCE,
        };
        if silence.min(watched_for) > patience
            || watched_for > SILENCE && lag / 2 > store.site.checkpoint_every_bytes
        {
            return Health::Failing;
        }
        if held != self.held.0 || held >= store.log.entries().committed.next_index() || silence > IN_TOUCH {
            self.held = (held, Instant::now());
        }
        if self.held.1.elapsed() > NO_PROGRESS {
            return Health::Stuck;
        }
        if held < self.goal {
            return Health::Behind;
        }
        let quick = self.round_began.elapsed() < CATCH_UP_ROUND;
        (self.round_began, self.goal) = (Instant::now(), log_length(metrics));
        if quick && silence < LEASE { Health::CaughtUp } else { Health::Behind }
    }
}

fn log_length(metrics: &Metrics) -> u64 {
    metrics.last_log_index.map_or(0, |last| last + 1)
}
