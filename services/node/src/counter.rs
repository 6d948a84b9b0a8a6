//! Counting finished slots, making releases, and looking after the store. See `docs/counting.md`.
//!
//! [`agenda`] says what there is to do and to keep, from the witnessed log alone. [`turns`] runs each task when it is this
//! node's turn, [`refill`] copies, and [`repair`] deletes.

mod agenda;
mod cache;
mod checkpoints;
mod count;
pub(crate) mod files;
#[cfg(fuzzing)]
#[path = "../../../fuzz/inside/node.rs"]
pub mod fuzzing;
mod in_hand;
mod lookup;
mod losses;
mod mates;
mod pace;
mod partials;
pub(crate) mod ranks;
mod refill;
mod release;
mod release_plans;
mod repair;
mod report;
mod retention;
mod second_uploads;
mod stores;
mod suspects;
mod tally;
#[cfg(test)]
mod tests;
mod turns;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU32, AtomicU64},
    },
    time::Duration,
};

use bytes::Bytes;
use enclave_host::ShardState;
use protocol::{GroupId, Hash, PublicKey, ReleaseEntry, Slot};
use tokio::{
    sync::{Notify, Semaphore, watch},
    time::{Instant, sleep, timeout},
};

use self::{
    agenda::Agenda,
    cache::Cache,
    files::{Root, RootName},
    second_uploads::SecondUploads,
    turns::Turns,
};
pub(crate) use self::{
    in_hand::Put,
    lookup::{Lookup, look_up},
    partials::{give_chunk, give_partial},
    refill::awaits_a_seal,
    report::routes,
};
use crate::{Log, Node, keys::Build, node::Setback};

const LOOK_FOR_UNSTORED_EVERY: Duration = Duration::from_secs(3);
/// After an agenda with more tasks, planning rests for a multiple of the time that it took.
const BACKLOG_TASKS: usize = 256;
const RESTS_PER_PLANNING: u32 = 9;
const LONGEST_REST: Duration = Duration::from_secs(2);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);

/// What a node's counting holds in memory. All of it can be made again from the log and the stores.
pub(crate) struct Counter {
    agenda: watch::Sender<Arc<Agenda>>,
    turns: Turns,
    suspects: suspects::Suspects,
    /// A slot has been found to be stuck.
    replan: Notify,
    /// The charged releases whose numbers the ledger lacked when it was last asked.
    unstored: Mutex<BTreeMap<Hash, ReleaseEntry>>,
    roots: Mutex<BTreeMap<RootName, Arc<Root>>>,
    /// By mark. An hour's releases all read the same.
    states: Cache<Arc<ShardState>, 8>,
    /// Pages of digests.
    pages: Cache<Bytes, 64>,
    /// The other node whose store last had what was looked for.
    last_source: AtomicU32,
    /// The address that last gave each shard's partial, and since when it has.
    preferred: Mutex<BTreeMap<GroupId, (String, Instant)>>,
    mates: mates::Mates,
    // These bound memory and disk, and leave cores for receipts.
    counts: Semaphore,
    /// Apart, so that no release waits for a slot that is not finished.
    early_counts: Semaphore,
    drafts: Semaphore,
    sorts: Semaphore,
    publications: Semaphore,
    /// When it first and last found something missing from every node, in the latest run of such finds.
    misses: Mutex<Option<(Instant, Instant)>>,
    pub puts: in_hand::InHand,
    is_refilled: AtomicBool,
    refill_failure: Mutex<Option<String>>,
    copies: AtomicU64,
    counted_early: AtomicU64,
    second_uploads: SecondUploads,
    free_bytes: AtomicU64,
}

impl Default for Counter {
    fn default() -> Self {
        Self {
            agenda: watch::Sender::default(),
            turns: Turns::default(),
            suspects: Default::default(),
            replan: Notify::new(),
            unstored: Mutex::default(),
            roots: Mutex::default(),
            states: Cache::default(),
            pages: Cache::default(),
            last_source: AtomicU32::default(),
            preferred: Mutex::default(),
            mates: Default::default(),
            counts: Semaphore::new(2),
            early_counts: Semaphore::new(2),
            drafts: Semaphore::new(4),
            sorts: Semaphore::new(1),
            publications: Semaphore::new(8),
            misses: Mutex::default(),
            puts: Default::default(),
            is_refilled: AtomicBool::default(),
            refill_failure: Mutex::default(),
            copies: AtomicU64::default(),
            counted_early: AtomicU64::default(),
            second_uploads: SecondUploads::default(),
            free_bytes: AtomicU64::new(u64::MAX),
        }
    }
}

impl Counter {
    /// For when an enclave has ended, and its states with it.
    pub fn forget_states(&self) {
        self.states.retain(|_| false);
    }

    fn agenda(&self) -> Arc<Agenda> {
        self.agenda.borrow().clone()
    }
}

/// Runs for as long as the node does.
pub(crate) async fn run(node: Arc<Node>) {
    tokio::join!(
        keep_planning(&node),
        keep_asking_for_unstored(&node),
        repair::keep_sweeping(&node),
        async {
            repair::scrub_files(&node).await;
            refill::keep_refilling(&node).await;
        },
        repair::keep_scrubbing(&node),
    );
}

/// An agenda changes only with the entries, the slot of witnessed time, or the configuration.
async fn keep_planning(node: &Arc<Node>) {
    let (mut log, mut configuration, counter) =
        (node.log.subscribe(), node.configuration.subscribe(), &node.counter);
    let mut is_copy = node.copies.is_copy.subscribe();
    let place = |log: &Log| (log.catalog.position().size(), Slot::at(log.catalog.position().time()));
    loop {
        let began = Instant::now();
        let (last, current) = (counter.agenda(), configuration.borrow_and_update().clone());
        let (agenda, planned_at) = {
            let (stuck, log) = (counter.turns.stuck(), log.borrow());
            counter.second_uploads.settle(&log.catalog);
            (Arc::new(last.next(&log.catalog, &log.segments, &current, &stuck)), place(&log))
        };
        counter.agenda.send_replace(agenda.clone());
        start_tasks(node);
        lock(&counter.roots).retain(|name, _| agenda.checkpoints.contains_key(name));
        let awaited = agenda.awaited_checkpoints();
        counter.states.retain(|mark| awaited.iter().any(|root| root.mark == mark));
        node.log.send_if_modified(|log| {
            log.segments.forget_below(agenda.all_counted_below());
            false
        });
        // This thread gives receipts too, and a backlog's every charge calls for another agenda.
        if agenda.tasks.len() > BACKLOG_TASKS {
            sleep(LONGEST_REST.min(began.elapsed() * RESTS_PER_PLANNING)).await;
        }
        tokio::select! {
            _ = async { log.wait_for(|log| place(log) != planned_at).await.is_ok() } => {}
            _ = configuration.changed() => {}
            _ = is_copy.changed() => {}
            () = counter.replan.notified() => {}
        }
    }
}

/// The log does not show which numbers the ledger has, nor when it loses them.
async fn keep_asking_for_unstored(node: &Arc<Node>) {
    loop {
        if let Ok(unstored) = node.ledger.unstored_releases().await {
            let entries = retention::charged(&node.log.borrow().catalog, &BTreeSet::from_iter(unstored));
            *lock(&node.counter.unstored) = entries;
        }
        start_tasks(node);
        sleep(LOOK_FOR_UNSTORED_EVERY).await;
    }
}

fn start_tasks(node: &Arc<Node>) {
    let (agenda, configuration) = (node.counter.agenda(), node.configuration.borrow().clone());
    let (held, unstored) = (node.store.list_files(), lock(&node.counter.unstored).clone());
    let publications = retention::publications(&node.log.borrow().catalog, &configuration, &held, &unstored);
    let may_work = node.is_member() && node.copies.is_original();
    node.counter.turns.set(node, agenda.tasks.iter().cloned().chain(publications).filter(|_| may_work));
}

/// The enclave that counts for `key`, once it has read as much of the log as this host has.
async fn build_of(node: &Node, key: &PublicKey) -> Result<Arc<Build>, Setback> {
    let (measurement, size) = {
        let catalog = &node.log.borrow().catalog;
        (catalog.key(key).ok_or("its log lacks the key")?.0.build(), catalog.position().size())
    };
    let not_run = || format!("it does not run build {}", measurement.short());
    let build = node.keys.build(measurement).ok_or_else(not_run)?;
    timeout(CATCH_UP_TIMEOUT, build.caught_up(size)).await.or(Err("its enclave is behind the log"))?;
    Ok(build)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
