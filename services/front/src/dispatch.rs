//! Getting a batch to some node, whichever of them are dead, frozen or cut off.
//!
//! A batch may be delivered any number of times. So rather than wait to learn that a node has failed, we send
//! the batch to another as well and take the first answer. This is called hedging.
//!
//! Each node commits alone, so a batch that is late at one may do better at another. They do not take turns, since a commit costs
//! the same however little it holds. See `journal/receipts-from-nodes.md`.
//!
//! But a triple's nodes write to the same disks, and a busy node can look like a frozen one. So every copy of a batch that a live
//! node has, and each further round after all have refused it, is paid for from a [`RetryBudget`].

mod blockage;
mod caution;
mod newcomers;
mod nodes;
mod opinions;

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use protocol::{
    Slot, decode, encode,
    service::{
        BEGUN_HEADER, Batch, COMMITTED_HEADER, Outcome, REMINDER, REMINDER_PATH, ReminderAnswer, UPLOADS_PATH,
    },
};
use serving::RetryBudget;
use tokio::{
    task::JoinSet,
    time::{sleep, sleep_until},
};
use transport::{Client, Method};

pub use self::newcomers::Newcomer;
use self::{blockage::Blockage, caution::Caution, newcomers::Newcomers};
use crate::lateness::Timings;

/// After this, phones are told to retry, unless a live node has their batch.
const PATIENCE: Duration = Duration::from_millis(1500);
/// A node with slow disks or witnesses may take longer.
const LONGEST_CALL: Duration = Duration::from_secs(6);
const REMIND_EVERY: Duration = Duration::from_millis(250);
const REMINDER_PATIENCE: Duration = Duration::from_secs(1);
/// A node counts as live for this long after it said that it has a quorum.
const LIVE_FOR: Duration = Duration::from_millis(500);
/// The nodes count as reachable for this long after any node said so. It outlasts a change of segment.
const REACHABLE_FOR: Duration = Duration::from_secs(3);
/// How often a call that is past its deadline looks whether its node is still live.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A node that answers nothing for this long while it has a batch, beyond the time that the last answer took, is passed over.
const NODE_SILENCE: Duration = Duration::from_millis(60);
/// A node answers in about the order in which it was asked. A batch that was overtaken by one sent this much
/// later is stuck on its connection, where one lost packet can cost a second.
const OVERTAKEN_BY: Duration = Duration::from_millis(75);
/// After the first round in which every node refused. It doubles with each.
const REFUSAL_PAUSE: Duration = Duration::from_millis(25);
/// How often a node that was passed over is sent a spare copy of a batch, to see if it is back.
const PROBE_EVERY: Duration = Duration::from_millis(500);
/// To each distant node. When a near one fails, every batch on its way needs one.
const WARM_CONNECTIONS: usize = 16;
/// Another triple's node gets a batch only if it is this much less late than the home's. Its counter must then fetch it from there.
const AWAY_FROM_HOME: Duration = Duration::from_millis(100);
/// About how much answers vary anyway.
const LATENESS_STEP: Duration = Duration::from_millis(10);

/// Clones share all that is known of the nodes.
#[derive(Clone)]
pub struct Dispatcher {
    /// Of each batch, with all its tries.
    pub latency: transport::Latency,
    nodes: Vec<Arc<Node>>,
    /// So many of the first nodes are at home.
    at_home: usize,
    /// They end with the last clone.
    _reminders: Arc<JoinSet<()>>,
    /// When any node last answered a reminder with the news that it has a quorum.
    heard_of_quorum: Arc<Mutex<Option<Instant>>>,
    blockage: Arc<Blockage>,
    caution: Arc<Caution>,
    copies: Arc<RetryBudget>,
    /// When every node that can commit was last shown some uploads that none knew.
    searched_in_vain: Arc<Mutex<Option<Instant>>>,
    newcomers: Arc<Newcomers>,
}

struct Node {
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
    },
    PassedOver {
        probed: Instant,
    },
}

impl Dispatcher {
    /// For the nodes at `addresses`, of which the earlier are preferred.
    pub fn new(client: Client, addresses: Vec<String>) -> Self {
        let now = Instant::now();
        let health = || Mutex::new(Health::Answering { asked: now, last: now });
        let node = |address| {
            Arc::new(Node {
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
            at_home: addresses.len(),
            nodes: addresses.into_iter().map(node).collect(),
            _reminders: Arc::default(),
            latency: Default::default(),
            heard_of_quorum: Arc::default(),
            blockage: Arc::default(),
            caution: Arc::default(),
            copies: Arc::default(),
            searched_in_vain: Arc::default(),
            newcomers: Arc::default(),
        }
    }

    /// Starts the tasks that ask each node whether it has a quorum, and the one that looks into unanswered batches.
    pub fn with_reminders(self) -> Self {
        let mut reminders = JoinSet::new();
        for node in &self.nodes {
            reminders.spawn(node.clone().keep_reminding(self.heard_of_quorum.clone()));
            reminders.spawn(node.clone().keep_warm());
        }
        reminders.spawn(self.blockage.clone().keep_testing(self.nodes.clone()));
        Self { _reminders: reminders.into(), ..self }
    }

    /// One that prefers the nodes at `home`. Those that follow them come next, so each home falls back on another triple.
    pub fn for_home(&self, home: &[String]) -> Self {
        let (mut nodes, is_at_home) = (self.nodes.clone(), |node: &Arc<Node>| home.contains(&node.address));
        let first = nodes.iter().position(is_at_home).unwrap_or(0);
        nodes.rotate_left(first);
        nodes.sort_by_key(|node| !is_at_home(node));
        let at_home = Some(nodes.partition_point(is_at_home)).filter(|it| *it > 0).unwrap_or(nodes.len());
        Self { nodes, at_home, ..self.clone() }
    }

    /// The nodes' addresses, in the order of preference.
    pub fn addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.address.clone()).collect()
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

    /// The latest witnessed time that any node has told us of.
    pub fn witnessed_time(&self) -> u64 {
        self.nodes.iter().map(|node| node.time.load(Relaxed)).max().unwrap_or(0)
    }

    /// Has every later batch say that `slot` has begun. See [`BEGUN_HEADER`].
    pub fn note_begun(&self, Slot(slot): Slot) {
        self.nodes.iter().for_each(|node| _ = node.begun.fetch_max(slot, Relaxed));
    }

    /// One outcome for each upload, or `None` if no node answered in time.
    pub async fn send(&self, batch: Batch) -> Option<Vec<Outcome>> {
        let _timer = self.latency.start();
        let body = Bytes::from(encode(&batch));
        drop(batch);
        let now = Instant::now();
        self.copies.earn(body.len(), now);
        for node in self.due_a_probe(now).filter(|_| self.copies.spend(body.len(), now)) {
            let (node, body) = (node.clone(), body.clone());
            tokio::spawn(async move { node.call_until(body, Instant::now() + PATIENCE).await });
        }
        let (deadline, newcomer) = (Instant::now() + PATIENCE, self.for_a_newcomer());
        let mut pause = REFUSAL_PAUSE;
        while Instant::now() < deadline {
            let may_offer = pause == REFUSAL_PAUSE || self.copies.spend(body.len(), Instant::now());
            if may_offer
                && let Some(outcomes) = newcomer.as_ref().unwrap_or(self).round(&body, deadline).await
            {
                return Some(outcomes);
            }
            sleep_until(deadline.min(Instant::now() + pause).into()).await;
            pause *= 2;
        }
        if self.hears_of_quorum() {
            self.blockage.suspect();
        }
        None
    }

    /// Offers `body` to each node at most once. `None` if they all refuse.
    async fn round(&self, body: &Bytes, deadline: Instant) -> Option<Vec<Outcome>> {
        let (mut calls, mut order) = (FuturesUnordered::new(), self.in_order(Instant::now()).into_iter());
        // The node whose call was the first to be hedged, when it was asked, and how long it was given.
        let mut doubted = None;
        let (answerer, outcomes) = loop {
            let now = Instant::now();
            let answer = match order.next().filter(|_| now < deadline) {
                None => calls.next().await?,
                Some(node) => {
                    let margin = self.margin(now);
                    let hedge_after = self.hedge_after(calls.len(), margin).max(self.caution.least_wait(now));
                    calls.push(node.call_until(body.clone(), deadline).map(move |it| Some(node).zip(it)));
                    let is_due_a_hedge = async {
                        node.falls_silent(hedge_after, margin).await;
                        while order.as_slice().first().is_some_and(|next| {
                            Instant::now() < deadline && !self.may_hedge(node, next, body.len())
                        }) {
                            sleep(LOOK_EVERY).await;
                        }
                    };
                    tokio::select! {
                        answer = calls.next() => answer.flatten(),
                        () = is_due_a_hedge => {
                            doubted.get_or_insert((node, now, hedge_after));
                            None
                        }
                    }
                }
            };
            if let Some(answer) = answer {
                break answer;
            }
        };
        if let Some((_, asked, given)) = doubted.filter(|(node, ..)| node.address == answerer.address) {
            self.caution.note_hedge_in_vain(asked, given, Instant::now());
        }
        Some(self.with_second_opinion(answerer, body, outcomes).await)
    }

    /// To leave a node that has failed for one that has not costs nothing.
    fn may_hedge(&self, from: &Node, to: &Node, bytes: usize) -> bool {
        !from.is_live() && to.is_live() || self.copies.spend(bytes, Instant::now())
    }

    /// How long an answer takes when nothing is in its way.
    fn usual(&self, now: Instant) -> Duration {
        self.nodes.iter().filter_map(|node| node.timings().quickest(now)).min().unwrap_or_default()
    }
}

impl Node {
    /// Each node has a task of its own for this, so a frozen one delays nothing.
    async fn keep_reminding(self: Arc<Self>, heard_of_quorum: Arc<Mutex<Option<Instant>>>) {
        loop {
            let asked = self.round_trips().ask(Instant::now());
            let answer = self.remind().await;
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

    async fn keep_warm(self: Arc<Self>) {
        transport::keep_warm(WARM_CONNECTIONS, || self.remind().map(|answer| answer.is_some())).await;
    }

    async fn remind(&self) -> Option<ReminderAnswer> {
        let body = encode(&REMINDER).into();
        let answer = self.client.call(Method::POST, &self.address, REMINDER_PATH, body, REMINDER_PATIENCE);
        decode(&answer.await.ok()?.ok().ok()?.body).ok()
    }

    fn is_live(&self) -> bool {
        self.had_quorum.lock().expect("no holder panics").is_some_and(|then| then.elapsed() < LIVE_FOR)
    }

    /// Waits past `deadline` only while the node is live.
    async fn call_until(&self, body: Bytes, deadline: Instant) -> Option<Vec<Outcome>> {
        let give_up = async {
            sleep_until(deadline.into()).await;
            while self.is_live() {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! { outcomes = self.call(body) => outcomes, () = give_up => None }
    }

    async fn call(&self, body: Bytes) -> Option<Vec<Outcome>> {
        let asked = Instant::now();
        let timed = self.timings().ask(asked);
        let client = self.client.clone().with_header(BEGUN_HEADER, self.begun.load(Relaxed));
        let answer = client.call(Method::POST, &self.address, UPLOADS_PATH, body, LONGEST_CALL).await;
        let committed = answer.as_ref().is_ok_and(|answer| answer.headers.contains_key(COMMITTED_HEADER));
        let outcomes: Option<Vec<_>> = answer.ok().and_then(|answer| decode(&answer.ok().ok()?.body).ok());
        let now = Instant::now();
        // An answer that needed no commit, as to a batch of junk, says nothing of how long the others take.
        if committed {
            self.timings().answered(timed, now);
        }
        self.set(match &outcomes {
            Some(_) => Health::Answering { asked, last: now },
            None => Health::PassedOver { probed: now },
        });
        outcomes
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

#[cfg(test)]
pub(crate) mod tests;
