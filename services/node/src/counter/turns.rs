//! Running the agenda's tasks: each when it is this node's turn, and until the log shows a result.
//!
//! Turns only save work. Any number of nodes may do one task at once, and the first result in the log wins.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::{Close, Closing, Entry, GroupId, Hash, PublicKey, Slot};
use segment::NodeId;
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::{Instant, sleep},
};

use super::{
    agenda::Task,
    count,
    files::{Label, is_draft},
    lock, losses, mates, ranks, release,
    stores::Stores,
};
use crate::{Node, node::Setback};

/// How long each rank waits for the one before it, and how often it asks whether anyone is at work.
const TURN: Duration = Duration::from_millis(400);
/// Most checkpoints are used before anyone has to ask whether they exist.
const TURNS_BEFORE_CHECK: u32 = 3;
/// Each earlier rank is given this many silences for a task that is due, while it says that it is at work.
const SILENCES_AT_WORK: u32 = 20;
/// Other nodes may take this long to see that a task is done, since the log does not show which numbers the ledger has.
const REPORTED_AFTER_ITS_END: Duration = Duration::from_secs(4);
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A task fails for so long before that is logged.
const QUIET_FOR: Duration = Duration::from_millis(1500);
const FIRST_TIMEOUT: Duration = Duration::from_secs(3);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(90);
/// A task that is done stays on the agenda until this node's log shows that.
const REPEAT_AFTER: Duration = Duration::from_secs(10);
/// To hash more on the host's only thread would hold up receipts.
const QUICKLY_HASHED_BYTES: usize = 512 << 10;

/// The tasks in hand by id, and when each ended that this node was lately working on.
#[derive(Default)]
pub(super) struct Turns(Mutex<BTreeMap<Hash, Running>>, Mutex<BTreeMap<Hash, Instant>>);

struct Running {
    turn: Arc<Turn>,
    handle: JoinHandle<()>,
}

/// This node's go at one task.
pub(super) struct Turn {
    pub node: Arc<Node>,
    task: Task,
    /// How many entries this node had read when it found the task.
    found_at: u64,
    progress: Mutex<Progress>,
    has_warned: AtomicBool,
    /// Whether its slot has been uncountable for a silence, with no other node at work on it.
    is_stuck: AtomicBool,
}

enum Progress {
    Waiting,
    Working,
    Failing { since: Instant, why: Setback },
}

impl Turns {
    /// Starts those of `tasks` that are new and may fall to this node, and stops all others.
    pub fn set(&self, node: &Arc<Node>, tasks: impl Iterator<Item = Task>) {
        let configuration = node.configuration.borrow().clone();
        let held = LazyCell::new(|| node.store.list_files().into_iter().filter(is_draft).collect::<Vec<_>>());
        let holds = |entry| held.iter().any(|name| Label::of(name) == Some(Label::of_draft(&entry)));
        let tasks = tasks.filter(|task| {
            ranks::nodes_for(&configuration, task).contains(&node.config.id)
                || matches!(task, Task::Publish(_, entry) if holds(*entry))
        });
        let (tasks, mut running) = (BTreeMap::from_iter(tasks.map(|it| (it.id(), it))), lock(&self.0));
        let done = running.iter().filter(|(id, it)| !tasks.contains_key(id) && it.turn.is_working());
        let mut lately = lock(&self.1);
        lately.retain(|_, then| then.elapsed() < REPORTED_AFTER_ITS_END);
        lately.extend(done.map(|(id, _)| (*id, Instant::now())));
        lately.retain(|id, _| !tasks.contains_key(id));
        let ended = Vec::from_iter(running.extract_if(.., |id, _| !tasks.contains_key(id)));
        for (id, task) in tasks {
            running.entry(id).or_insert_with(|| {
                let turn = Arc::new(Turn {
                    node: node.clone(),
                    task,
                    found_at: node.counter.agenda().read,
                    progress: Progress::Waiting.into(),
                    has_warned: false.into(),
                    is_stuck: false.into(),
                });
                ended.iter().for_each(|(_, earlier)| turn.go_on_from(&earlier.turn));
                Running { handle: tokio::spawn(turn.clone().take()), turn }
            });
        }
    }

    /// What [`mates::WORK_PATH`] answers.
    pub fn at_work(&self) -> BTreeSet<Hash> {
        let (running, lately) = (lock(&self.0), lock(&self.1));
        let done = lately.iter().filter(|(_, then)| then.elapsed() < REPORTED_AFTER_ITS_END).map(|it| *it.0);
        running.iter().filter(|(_, it)| it.turn.is_working()).map(|(id, _)| *id).chain(done).collect()
    }

    /// Each key and slot whose sections this node's enclave has been given, and could not count.
    pub fn uncountable(&self) -> Vec<(PublicKey, Slot)> {
        let mut all = Vec::new();
        for Running { turn, .. } in lock(&self.0).values() {
            if let (Task::Count(count), Progress::Failing { why, .. }) = (&turn.task, &*lock(&turn.progress))
                && why.is::<count::Uncountable>()
            {
                all.extend(count.keys.iter().map(|key| (*key, count.slot)));
            }
        }
        all
    }

    /// Each key and slot that later ones are not to wait for.
    pub fn stuck(&self) -> Vec<(PublicKey, Slot)> {
        let of = |Running { turn, .. }: &Running| match &turn.task {
            Task::Count(count) if turn.is_stuck.load(Relaxed) => Some((count.keys[0], count.slot)),
            _ => None,
        };
        lock(&self.0).values().filter_map(of).collect()
    }

    /// A sentence for each task that has been failing for `long`.
    pub fn troubles(&self, long: Duration) -> Vec<String> {
        let trouble = |Running { turn, .. }: &Running| match &*lock(&turn.progress) {
            Progress::Failing { since, why } if since.elapsed() >= long => Some(turn.complaint(why)),
            _ => None,
        };
        lock(&self.0).values().filter_map(trouble).collect()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.handle.abort();
    }
}

impl Turn {
    /// The longer it has failed, the longer it waits for a store, which may only be slow.
    pub fn stores(&self) -> Stores<'_> {
        Stores { node: &self.node, timeout: LONGEST_TIMEOUT.min(FIRST_TIMEOUT + self.failing_for() / 4) }
    }

    /// Puts a file on a quorum, however long that takes, and returns its hash. To begin the task again would seal other
    /// bytes, and fill the stores that do answer.
    pub async fn put(&self, shard: GroupId, label: Label, bytes: Bytes) -> Hash {
        let name = label.with_hash(hash_of(bytes.clone()).await);
        let mut has_failed = false;
        while let Err(why) = self.stores().put(shard, &name, &bytes).await {
            has_failed = true;
            self.pause_after(why).await;
        }
        if has_failed {
            self.recover();
        }
        name.hash
    }

    /// Logs the task's result, however long that takes.
    pub async fn log(&self, shard: GroupId, entries: &[Entry]) {
        while let Err(why) = self.try_to_log(shard, entries).await {
            self.pause_after(why).await;
        }
    }

    pub async fn close(&self, shard: GroupId, closes: Vec<Close>) {
        self.log(shard, &Vec::from_iter(closes.into_iter().map(Entry::Close))).await;
    }

    /// Logs `entries` if the task is still to do. The ledger checks that nothing has changed that since our copy of the log.
    pub async fn try_to_log(&self, shard: GroupId, entries: &[Entry]) -> Result<(), Setback> {
        let agenda = self.node.counter.agenda();
        if !matches!(self.task, Task::Publish(..)) && !agenda.tasks.contains(&self.task) {
            return Ok(());
        }
        Ok(self.node.ledger.append_fenced(entries, shard, agenda.read).await?)
    }

    /// Notes a failure, so that the next in rank begins, and waits before the next try.
    pub async fn pause_after(&self, why: Setback) {
        let failing_for = self.failing_for();
        match failing_for >= QUIET_FOR && !self.has_warned.swap(true, Relaxed) {
            true => tracing::warn!("{}", self.complaint(&why)),
            false => tracing::debug!("{}", self.complaint(&why)),
        }
        let is_uncountable = why.is::<count::Uncountable>();
        *lock(&self.progress) = Progress::Failing { since: Instant::now() - failing_for, why };
        if is_uncountable
            && !self.is_stuck.load(Relaxed)
            && failing_for >= self.node.silence()
            && !self.is_anyone_at_work().await
        {
            self.is_stuck.store(true, Relaxed);
            self.node.counter.replan.notify_one();
        }
        sleep((failing_for / 2).clamp(FIRST_PAUSE, LONGEST_PAUSE)).await;
    }

    /// A stuck count is a new task after each later slot's close, and stays stuck.
    fn go_on_from(&self, earlier: &Self) {
        if let (Task::Count(ours), Task::Count(theirs)) = (&self.task, &earlier.task)
            && (ours.slot, &ours.keys) == (theirs.slot, &theirs.keys)
            && earlier.is_stuck.load(Relaxed)
        {
            std::mem::swap(&mut *lock(&self.progress), &mut *lock(&earlier.progress));
            self.has_warned.store(true, Relaxed);
            self.is_stuck.store(true, Relaxed);
        }
    }

    /// Notes that what had failed has now worked.
    pub fn recover(&self) {
        *lock(&self.progress) = Progress::Working;
        self.has_warned.store(false, Relaxed);
    }

    /// Lets the next in rank begin, without calling that a failure.
    pub fn stand_aside(&self) {
        *lock(&self.progress) = Progress::Waiting;
    }

    /// Whether the task may log its result yet.
    pub fn is_due(&self) -> bool {
        self.node.counter.agenda().is_due(&self.task)
    }

    pub async fn until_due(&self) {
        _ = self.node.counter.agenda.subscribe().wait_for(|agenda| agenda.is_due(&self.task)).await;
    }

    async fn take(self: Arc<Self>) {
        if self.is_stuck.load(Relaxed) {
            sleep(LONGEST_PAUSE).await;
        } else {
            self.wait_for_turn().await;
            self.recover();
        }
        loop {
            let began = Instant::now();
            match self.attempt().await {
                Ok(()) => {
                    self.recover();
                    sleep(REPEAT_AFTER + began.elapsed()).await;
                }
                Err(why) => self.pause_after(why).await,
            }
        }
    }

    async fn attempt(&self) -> Result<(), Setback> {
        let (suspects, silence) = (&self.node.counter.suspects, self.node.silence());
        match &self.task {
            Task::Close(shard, closes) => {
                for Close { slots, .. } in closes.iter().filter(|close| close.closing == Closing::Lost) {
                    tracing::warn!(
                        "slots {slots} of shard {shard} are lost with a segment that its stores and keepers forgot"
                    );
                }
                self.close(*shard, closes.clone()).await;
                Ok(())
            }
            Task::Count(count) => count::count(self, count).await,
            Task::Draft { shard, job, slots } => {
                suspects.run(self.task.id(), silence, release::draft(self, *shard, *job, *slots)).await
            }
            Task::Publish(shard, entry) => {
                suspects.run(self.task.id(), silence, release::publish(self, *shard, entry)).await
            }
            Task::Check(check) => losses::check(self, check).await,
        }
    }

    /// Each rank must find nobody at work once more often in a row than the last, so that they take over one at a time.
    async fn wait_for_turn(&self) {
        let (mut idle, mut due_since, patience) = (0, None, mates::patience(&self.node));
        loop {
            let (rank, is_at_home) = self.place();
            if idle >= rank + TURNS_BEFORE_CHECK * u32::from(matches!(self.task, Task::Check(_))) {
                return;
            }
            sleep(TURN).await;
            let due_for = self.is_due().then(|| due_since.get_or_insert_with(Instant::now).elapsed());
            if due_for.is_some_and(|it| it >= self.node.silence() * SILENCES_AT_WORK * rank.max(1)) {
                return;
            }
            // Most tasks are done before a stand-in has to ask.
            let may_ask = is_at_home || due_for.is_some_and(|it| it + TURN >= patience);
            idle = if may_ask && !self.is_anyone_at_work().await { idle + 1 } else { 0 };
        }
    }

    /// This node's rank, and whether it is at the task's home. One that only holds the draft comes last.
    fn place(&self) -> (u32, bool) {
        let (configuration, own) = (self.node.configuration.borrow(), self.node.config.id);
        let nodes = ranks::nodes_for(&configuration, &self.task);
        let rank = nodes.iter().position(|id| *id == own).unwrap_or(nodes.len());
        let triple = |id: &NodeId| configuration.document.triple_of(id.0).map(|it| it.0);
        (rank as u32, nodes.first().and_then(triple) == triple(&own))
    }

    /// The home's nodes ask only each other.
    async fn is_anyone_at_work(&self) -> bool {
        let (node, id, (rank, is_at_home)) = (&self.node, self.task.id(), self.place());
        let mut calls = FuturesUnordered::new();
        {
            let configuration = node.configuration.borrow();
            let own = configuration.document.triple_of(node.config.id.0).map(|it| it.1);
            let is_mate = |other: NodeId| own.is_some_and(|own| own.nodes.contains_key(&other.0));
            for (place, other) in (0..).zip(ranks::nodes_for(&configuration, &self.task)) {
                if place != rank && (!is_at_home || is_mate(other)) {
                    let needs = if place < rank { self.found_at } else { 0 };
                    calls.push(node.counter.mates.is_at_work(node, other, id, needs));
                }
            }
        }
        while let Some(is_at_work) = calls.next().await {
            if is_at_work {
                return true;
            }
        }
        false
    }

    fn is_working(&self) -> bool {
        matches!(*lock(&self.progress), Progress::Working)
    }

    fn failing_for(&self) -> Duration {
        match *lock(&self.progress) {
            Progress::Failing { since, .. } => since.elapsed(),
            Progress::Waiting | Progress::Working => Duration::ZERO,
        }
    }

    fn complaint(&self, why: &Setback) -> String {
        let work = match &self.task {
            Task::Close(shard, _) => format!("close slots of shard {shard}"),
            Task::Count(count) => format!("count slot {} of shard {}", count.slot.0, count.shard),
            Task::Draft { job, slots, .. } => format!("draft release {slots} of job {}", job.short()),
            Task::Publish(_, it) => format!("publish release {} of job {}", it.slots, it.job.short()),
            Task::Check(check) => format!("find a checkpoint of shard {}", check.roots[0].shard),
        };
        format!("it cannot {work} yet: {why}")
    }
}

async fn hash_of(bytes: Bytes) -> Hash {
    if bytes.len() <= QUICKLY_HASHED_BYTES {
        return Hash::of(&bytes);
    }
    spawn_blocking(move || Hash::of(&bytes)).await.expect("hashing does not panic")
}
