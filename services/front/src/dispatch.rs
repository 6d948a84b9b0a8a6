//! Getting a batch to one of a group's replicas, whichever of them are dead, frozen or cut off.
//!
//! A batch may be delivered any number of times. So rather than wait to learn that a replica has failed, we send
//! the batch to another as well and take the first answer. This is called hedging.
//!
//! A hedged batch is logged twice, so hedging a group that is merely slow makes it slower still. Silence alone cannot
//! tell slow from dead, but the answers to our reminders can: they need no disk. So a batch stays with a replica for
//! as long as that replica keeps saying that it has a quorum. See `journal/slow-disks.md`.
//!
//! Nodes take the place of a shard's replicas. Each commits alone, so a batch that is late at one always goes to another too. They
//! do not take turns, since a commit costs the same however little it holds. See `journal/receipts-from-nodes.md`.

mod blockage;
mod nodes;

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use protocol::{
    Slot, decode, encode,
    service::{
        BEGUN_HEADER, Batch, COMMITTED_HEADER, FOLLOWER_HEADER, Outcome, REMINDER, REMINDER_PATH,
        ReminderAnswer, UPLOADS_PATH,
    },
};
use tokio::{
    task::JoinSet,
    time::{sleep, sleep_until},
};
use transport::{Client, Method};

use self::blockage::Blockage;
use crate::lateness::Timings;

/// Long enough for an election. After it, phones are told to retry, unless a live replica has their batch.
const PATIENCE: Duration = Duration::from_millis(1500);
/// A replica with slow disks or witnesses may take longer.
const LONGEST_CALL: Duration = Duration::from_secs(6);
const REMIND_EVERY: Duration = Duration::from_millis(250);
const REMINDER_PATIENCE: Duration = Duration::from_secs(1);
/// A replica counts as live for this long after it said that it has a quorum.
const LIVE_FOR: Duration = Duration::from_millis(500);
/// The group counts as reachable for this long after any replica said so. It outlasts an election.
const REACHABLE_FOR: Duration = Duration::from_secs(3);
/// A replica that answers nothing at all for this long, while it has a batch, is passed over unless it is live. One that
/// is only busy keeps answering earlier batches, so overload does not double the work.
const SILENCE: Duration = Duration::from_millis(100);
/// The same for a node, live or not, beyond the time that the last answer took.
const NODE_SILENCE: Duration = Duration::from_millis(60);
/// A replica answers in about the order in which it was asked. A batch that was overtaken by one sent this much
/// later is stuck on its connection, where one lost packet can cost a second.
const OVERTAKEN_BY: Duration = Duration::from_millis(75);
/// Between rounds in which every replica refused.
const REFUSAL_PAUSE: Duration = Duration::from_millis(25);
/// How often a replica that was passed over is sent a spare copy of a batch, to see if it is back.
const PROBE_EVERY: Duration = Duration::from_millis(500);
/// About how much answers vary anyway.
const LATENESS_STEP: Duration = Duration::from_millis(10);

pub struct Dispatcher {
    replicas: Vec<Arc<Replica>>,
    are_nodes: bool,
    turn: AtomicUsize,
    reminders: JoinSet<()>,
    /// When any replica last answered a reminder with the news that it has a quorum.
    heard_of_quorum: Arc<Mutex<Option<Instant>>>,
    blockage: Arc<Blockage>,
}

struct Replica {
    client: Client,
    address: String,
    health: Mutex<Health>,
    timings: Mutex<Timings>,
    /// Of its reminders, which show how far away it is.
    round_trips: Mutex<Timings>,
    /// When it answered the last reminder, if it said then that it has a quorum.
    had_quorum: Mutex<Option<Instant>>,
    /// The witnessed time in its last answer to a reminder.
    time: AtomicU64,
    /// See [`BEGUN_HEADER`].
    begun: AtomicU32,
}

#[derive(Clone, Copy)]
enum Health {
    /// It `last` answered a batch that was sent at `asked`.
    Answering {
        asked: Instant,
        last: Instant,
        follows: bool,
    },
    PassedOver {
        probed: Instant,
    },
}

/// The order in which replicas are tried. A follower has to pass a batch on, so it must be two steps less late than
/// the leader to go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Answering { steps: u128, follows: bool },
    PassedOver,
}

impl Dispatcher {
    pub fn new(client: Client, addresses: Vec<String>) -> Self {
        let now = Instant::now();
        let health = || Mutex::new(Health::Answering { asked: now, last: now, follows: false });
        let replica = |address| {
            Arc::new(Replica {
                client: client.clone(),
                address,
                health: health(),
                timings: Mutex::default(),
                round_trips: Mutex::default(),
                had_quorum: Mutex::default(),
                time: 0.into(),
                begun: 0.into(),
            })
        };
        Self {
            replicas: addresses.into_iter().map(replica).collect(),
            are_nodes: false,
            turn: AtomicUsize::new(0),
            reminders: JoinSet::new(),
            heard_of_quorum: Arc::default(),
            blockage: Arc::default(),
        }
    }

    /// For the nodes at `addresses`, of which the earlier are preferred.
    pub fn of_nodes(client: Client, addresses: Vec<String>) -> Self {
        Self { are_nodes: true, ..Self::new(client, addresses) }
    }

    /// Starts the tasks that ask each replica whether it has a quorum, and the one that looks into unanswered batches.
    pub fn with_reminders(mut self) -> Self {
        for replica in &self.replicas {
            self.reminders.spawn(replica.clone().keep_reminding(self.heard_of_quorum.clone()));
        }
        self.reminders.spawn(self.blockage.clone().keep_testing(self.replicas.clone()));
        self
    }

    /// Whether a batch could be saved now. This is known even when no uploads come.
    pub fn reaches_quorum(&self) -> bool {
        self.hears_of_quorum() && !self.blockage.is_blocked()
    }

    fn hears_of_quorum(&self) -> bool {
        self.heard_of_quorum
            .lock()
            .expect("no holder panics")
            .is_some_and(|then| then.elapsed() < REACHABLE_FOR)
    }

    /// The latest witnessed time that any replica has told us of.
    pub fn witnessed_time(&self) -> u64 {
        self.replicas.iter().map(|replica| replica.time.load(Relaxed)).max().unwrap_or(0)
    }

    /// Has every later batch say that `slot` has begun. See [`BEGUN_HEADER`].
    pub fn note_begun(&self, Slot(slot): Slot) {
        self.replicas.iter().for_each(|replica| _ = replica.begun.fetch_max(slot, Relaxed));
    }

    /// One outcome for each upload, or `None` if no replica answered in time.
    pub async fn send(&self, batch: Batch) -> Option<Vec<Outcome>> {
        let body = Bytes::from(encode(&batch));
        drop(batch);
        for replica in self.worth_probing().filter(|replica| replica.is_due_a_probe()) {
            let (replica, body) = (replica.clone(), body.clone());
            tokio::spawn(async move { replica.call_until(body, Instant::now() + PATIENCE).await });
        }
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            if let Some(outcomes) = self.round(&body, deadline).await {
                return Some(outcomes);
            }
            sleep(REFUSAL_PAUSE).await;
        }
        if self.hears_of_quorum() {
            self.blockage.suspect();
        }
        None
    }

    /// Offers `body` to each replica at most once. `None` if they all refuse.
    async fn round(&self, body: &Bytes, deadline: Instant) -> Option<Vec<Outcome>> {
        let mut calls = FuturesUnordered::new();
        for replica in self.in_order(Instant::now()) {
            if Instant::now() >= deadline {
                break;
            }
            let hedge_after = self.hedge_after(calls.len());
            calls.push(
                replica.call_until(body.clone(), deadline).map(move |answer| Some(replica).zip(answer)),
            );
            tokio::select! {
                answer = calls.next() => if let Some(Some((answerer, outcomes))) = answer {
                    return Some(self.with_second_opinion(answerer, body, outcomes).await);
                },
                () = replica.fails_to_answer(), if !self.are_nodes => {}
                () = replica.falls_silent(hedge_after), if self.are_nodes => {}
            }
        }
        while let Some(answer) = calls.next().await {
            if let Some((answerer, outcomes)) = answer {
                return Some(self.with_second_opinion(answerer, body, outcomes).await);
            }
        }
        None
    }

    /// How long an answer takes when nothing is in its way.
    fn usual(&self, now: Instant) -> Duration {
        self.replicas.iter().filter_map(|replica| replica.timings().quickest(now)).min().unwrap_or_default()
    }

    /// By rank. Equals take turns, so that they share the work and a new leader is soon found.
    fn in_order(&self, now: Instant) -> Vec<&Replica> {
        let turn = self.turn.fetch_add(1, Relaxed);
        let usual = self.usual(now);
        if self.are_nodes {
            return self.nodes_in_order(usual, now);
        }
        let mut ranked: Vec<_> =
            self.replicas.iter().map(|replica| (replica.rank(usual, now), &**replica)).collect();
        ranked.sort_by_key(|(rank, _)| *rank);
        for equals in ranked.chunk_by_mut(|a, b| a.0 == b.0) {
            equals.rotate_left(turn % equals.len());
        }
        ranked.into_iter().map(|(_, replica)| replica).collect()
    }
}

impl Replica {
    /// Each replica has a task of its own for this, so a frozen one delays nothing.
    async fn keep_reminding(self: Arc<Self>, heard_of_quorum: Arc<Mutex<Option<Instant>>>) {
        let mut complained = false;
        loop {
            let asked = self.round_trips().ask(Instant::now());
            let answer = self.remind(&mut complained).await;
            if let Some(answer) = &answer {
                self.round_trips().answered(asked, Instant::now());
                self.time.store(answer.time, Relaxed);
            }
            let has_quorum = answer.is_some_and(|answer| answer.has_quorum);
            *self.had_quorum.lock().expect("no holder panics") = has_quorum.then(Instant::now);
            if has_quorum {
                *heard_of_quorum.lock().expect("no holder panics") = Some(Instant::now());
            }
            sleep(REMIND_EVERY).await;
        }
    }

    async fn remind(&self, complained: &mut bool) -> Option<ReminderAnswer> {
        let body = encode(&REMINDER).into();
        let answer = self.client.call(Method::POST, &self.address, REMINDER_PATH, body, REMINDER_PATIENCE);
        let answer = answer.await.ok()?.ok();
        let mistake = answer.as_ref().err().filter(|problem| problem.code == "wrong_group");
        if let Some(problem) = mistake.filter(|_| !*complained) {
            tracing::warn!("{} is the wrong address: {problem}", self.address);
        }
        *complained = mistake.is_some();
        decode(&answer.ok()?.body).ok()
    }

    fn is_live(&self) -> bool {
        self.had_quorum.lock().expect("no holder panics").is_some_and(|then| then.elapsed() < LIVE_FOR)
    }

    /// Waits past `deadline` only while the replica is live.
    async fn call_until(&self, body: Bytes, deadline: Instant) -> Option<Vec<Outcome>> {
        let give_up = async {
            sleep_until(deadline.into()).await;
            while self.is_live() {
                sleep(SILENCE).await;
            }
        };
        tokio::select! { outcomes = self.call(body) => outcomes, () = give_up => None }
    }

    async fn call(&self, body: Bytes) -> Option<Vec<Outcome>> {
        let asked = Instant::now();
        let timed = self.timings().ask(asked);
        let client = self.client.clone().with_header(BEGUN_HEADER, self.begun.load(Relaxed));
        let answer = client.call(Method::POST, &self.address, UPLOADS_PATH, body, LONGEST_CALL).await;
        let says = |header| answer.as_ref().is_ok_and(|answer| answer.headers.contains_key(header));
        let (follows, committed) = (says(FOLLOWER_HEADER), says(COMMITTED_HEADER));
        let outcomes: Option<Vec<_>> = answer.ok().and_then(|answer| decode(&answer.ok().ok()?.body).ok());
        let now = Instant::now();
        // An answer that needed no commit, as to a batch of junk, says nothing of how long the others take.
        if committed {
            self.timings().answered(timed, now);
        }
        self.set(match &outcomes {
            Some(outcomes) if !(follows && is_behind(outcomes)) => {
                Health::Answering { asked, last: now, follows }
            }
            _ => Health::PassedOver { probed: now },
        });
        outcomes
    }

    /// Resolves when a batch that is sent now should go to another replica as well.
    async fn fails_to_answer(&self) {
        let sent = Instant::now();
        loop {
            sleep(SILENCE).await;
            match self.health() {
                Health::Answering { asked, .. } if asked > sent + OVERTAKEN_BY => return,
                Health::Answering { last, .. } if last.elapsed() < SILENCE => {}
                _ if self.is_live() => {}
                // Its next probe must not be put off, or under a steady load none would ever be due.
                Health::PassedOver { .. } => return,
                Health::Answering { .. } => return self.set(Health::PassedOver { probed: Instant::now() }),
            }
        }
    }

    fn rank(&self, usual: Duration, now: Instant) -> Rank {
        let Health::Answering { follows, .. } = self.health() else { return Rank::PassedOver };
        let steps_late = self.timings().late_by(usual, now).as_millis() / LATENESS_STEP.as_millis();
        Rank::Answering { steps: steps_late + u128::from(follows), follows }
    }

    fn is_due_a_probe(&self) -> bool {
        let due = matches!(self.health(), Health::PassedOver { probed } if probed.elapsed() >= PROBE_EVERY);
        if due {
            self.set(Health::PassedOver { probed: Instant::now() });
        }
        due
    }

    fn health(&self) -> Health {
        *self.health.lock().expect("no holder panics")
    }

    fn timings(&self) -> MutexGuard<'_, Timings> {
        self.timings.lock().expect("no holder panics")
    }

    fn round_trips(&self) -> MutexGuard<'_, Timings> {
        self.round_trips.lock().expect("no holder panics")
    }

    fn set(&self, health: Health) {
        *self.health.lock().expect("no holder panics") = health;
    }
}

/// Whether these are the answers of a replica that lacks the current offer. It gives them at once, so it would never
/// be late. A few prove nothing: anyone can send an upload whose key has been erased.
fn is_behind(outcomes: &[Outcome]) -> bool {
    2 * outcomes.iter().filter(|outcome| **outcome == Outcome::Unknown).count() > outcomes.len()
}

#[cfg(test)]
pub(crate) mod tests;
