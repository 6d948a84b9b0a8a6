//! What the counter tells operators, monitors and other nodes.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::{Router, extract::State, routing::get};
use protocol::{
    PublicKey, Slot, encode,
    service::{UNPUBLISHED_PATH, Unpublished},
};
use transport::{Callers, Metrics, Party, Problem};

use super::{Counter, files::numbers_in, lock, mates, stores::Stores};
use crate::Node;

const LIST_TIMEOUT: Duration = Duration::from_secs(1);
/// One cause stops many tasks.
const MAX_TROUBLES_SHOWN: usize = 3;

pub(crate) fn routes(callers: &Callers) -> Router<Arc<Node>> {
    let work = get(async |State(node): State<Arc<Node>>| mates::answer(&node));
    callers
        .guard(&[Party::Aggregator], super::in_hand::routes().route(mates::WORK_PATH, work))
        .merge(callers.guard(&[Party::Front], Router::new().route(UNPUBLISHED_PATH, get(unpublished))))
}

/// It speaks for all nodes, since a shard may be removed on its word. So every store must answer.
async fn unpublished(State(node): State<Arc<Node>>) -> Result<Vec<u8>, Problem> {
    // Read first: whatever these entries charge was stored before.
    let log_size = node.log.borrow().catalog.position().size();
    let (files, all_answered) = Stores { node: &node, timeout: LIST_TIMEOUT }.list().await;
    let confirmed = async { all_answered?.confirm(&node).await };
    confirmed.await.map_err(|why| Problem::unavailable("unavailable", why))?;
    Ok(encode(&Unpublished { log_size, numbers: files.iter().filter_map(numbers_in).collect() }))
}

impl Counter {
    /// What keeps the node from being ready, in words that follow "it waits for".
    pub fn lacks(&self) -> Option<String> {
        let why = lock(&self.refill_failure).as_ref().map(|why| format!(" ({why})")).unwrap_or_default();
        (!self.is_refilled.load(Relaxed)).then(|| format!("its store to be refilled from its triple{why}"))
    }

    /// Work that has been failing for a `silence`, and a store that cannot be kept whole.
    pub fn problems(&self, silence: Duration, reserve_bytes: u64) -> Vec<String> {
        let mut problems = self.turns.troubles(silence);
        problems.sort();
        problems.truncate(MAX_TROUBLES_SHOWN);
        let failure = lock(&self.refill_failure).clone().filter(|_| self.is_refilled.load(Relaxed));
        problems.extend(failure.map(|why| format!("it cannot repair its store: {why}")));
        let free = self.free_bytes.load(Relaxed);
        problems.extend((free < reserve_bytes).then(|| {
            format!("its store takes no new batches, with {} MiB free; give it a larger disk", free >> 20)
        }));
        problems
    }

    /// Each key and slot that this node has tried to count, and that only `tally group give-up` or a mended program can close.
    pub fn uncountable(&self) -> Vec<(PublicKey, Slot)> {
        self.turns.uncountable()
    }

    /// The latest slot that every shard has closed.
    pub fn last_counted(&self) -> Slot {
        Slot(self.agenda().all_counted_below().0.saturating_sub(1))
    }

    pub fn measure(&self, metrics: &mut Metrics, reserve_bytes: u64) {
        let agenda = self.agenda();
        let uncounted = agenda.finished_below.0 - agenda.all_counted_below().0;
        metrics.gauge("uncounted_slots", "Finished slots that some shard has not closed.", uncounted.into());
        let failing = self.turns.troubles(Duration::ZERO).len() as u64;
        metrics.gauge("failing_tasks", "Counts and releases whose last try on this node failed.", failing);
        let free = self.free_bytes.load(Relaxed);
        metrics.gauge("store_free_bytes", "Free space on the store's disk.", free);
        metrics.gauge("disk_full", "1 while its store takes no new batches.", (free < reserve_bytes).into());
        metrics.counter(
            "repairs_total",
            "Batches and files that it copied from its triple.",
            self.copies.load(Relaxed),
        );
        metrics.counter(
            "counted_early_total",
            "Uploads that it counted before their slots were finished.",
            self.counted_early.load(Relaxed),
        );
        let help = "Uploads that its counts left out, since another with their token had counted that day.";
        metrics.counter("second_uploads_total", help, self.second_uploads.total());
    }
}
