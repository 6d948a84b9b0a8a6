//! Keeping this node's store small and sound: it deletes what is spent, and finds what is damaged.
//!
//! A node changes only its own store, and deletes nothing that is needed. So a copy never moves while others look for it.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use segment::{Ballot, BatchName, Listing, SegmentId};
use store::FileName;
use tokio::time::{sleep, timeout};

use super::{
    checkpoints,
    files::numbers_in,
    lock,
    retention::{Retention, is_segment_spent},
    stores::Stores,
};
use crate::{Node, node::Setback};

pub(super) const LIST_TIMEOUT: Duration = Duration::from_secs(2);
const SWEEP_PAUSE: Duration = Duration::from_secs(1);
/// Everything is read again after this many silences, which make a day, since damage is found only on reading.
const SILENCES_PER_SCRUB: u32 = 24 * 60;

/// Deletes what is spent, soon after the log has shown that.
pub(super) async fn keep_sweeping(node: &Node) {
    let mut agenda = node.counter.agenda.subscribe();
    loop {
        if let Err(why) = sweep(node).await {
            tracing::debug!("its store keeps what is spent for now: {why}");
        }
        sleep(SWEEP_PAUSE).await;
        // A slow node may still store its losing checkpoint.
        _ = timeout(node.silence(), agenda.changed()).await;
    }
}

/// A store forgets what it finds damaged, and the next refill brings it back.
pub(super) async fn scrub_files(node: &Node) {
    for name in node.store.list_files() {
        _ = node.store.get_file(name).await;
    }
}

pub(super) async fn keep_scrubbing(node: &Node) {
    loop {
        sleep(node.silence() * SILENCES_PER_SCRUB).await;
        scrub_files(node).await;
        for segment in node.store.list_segments() {
            for name in
                batches_in(segment, &node.store.list_readable_batches(segment).await.unwrap_or_default())
            {
                _ = node.store.get_batch(name).await;
            }
        }
    }
}

async fn sweep(node: &Node) -> Result<(), Setback> {
    let agenda = node.counter.agenda();
    for segment in node.store.list_segments() {
        if is_segment_spent(&agenda, &node.log.borrow().segments, segment) {
            node.store.delete_segment(segment).await?;
        }
    }
    let spent = spent_among(node, node.store.list_files()).await;
    let (numbers, others): (Vec<_>, Vec<_>) = spent.into_iter().partition(|name| numbers_in(name).is_some());
    for name in others {
        node.store.delete_file(name).await?;
    }
    node.counter.free_bytes.store(node.store.free_bytes().await?, Relaxed);
    let unstored = if numbers.is_empty() { Vec::new() } else { node.unstored_releases().await? };
    for name in numbers {
        if numbers_in(&name).is_some_and(|hash| !unstored.contains(&hash)) {
            node.store.delete_file(name).await?;
        }
    }
    Ok(())
}

pub(super) async fn spent_among(node: &Node, files: Vec<FileName>) -> BTreeSet<FileName> {
    let (agenda, held) = (node.counter.agenda(), BTreeSet::from_iter(node.store.list_files()));
    for name in Vec::from_iter(agenda.checkpoints.keys().filter(|name| held.contains(&name.file()))) {
        _ = checkpoints::root(Stores { node, timeout: LIST_TIMEOUT }, *name).await;
    }
    let retention = Retention::new(agenda, &lock(&node.counter.roots));
    files.into_iter().filter(|file| retention.is_spent(&node.log.borrow().catalog, &held, file)).collect()
}

/// Writers' probes, which are under the fence's ballot, are no batches.
pub(super) fn batches_in(
    segment: SegmentId,
    listing: &Listing,
) -> impl Iterator<Item = BatchName> + Send + use<> {
    let runs = Vec::from_iter(listing.runs().filter(|(ballot, _)| *ballot != Ballot::FENCE));
    runs.into_iter().flat_map(move |(ballot, run)| run.map(move |index| BatchName { segment, ballot, index }))
}
