//! Keeping this node's store whole and small: it copies what the rest of its triple has, and deletes what is spent.
//!
//! A node changes only its own store, and deletes nothing that is needed. So a copy never moves while others look for it.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use segment::{Ballot, Batch, BatchName, Listing, NodeId, Purpose, Segment, SegmentId};
use store::FileName;
use tokio::time::{sleep, timeout};

use super::{
    checkpoints,
    files::{Label, numbers_in},
    in_hand, lock, ranks,
    retention::{Retention, is_segment_spent},
    stores::Stores,
};
use crate::{AnyStore, Node, keys, node::Setback};

const LIST_TIMEOUT: Duration = Duration::from_secs(2);
/// A call on a connection that died with its machine fails only by its timeout. So that is short at first, and doubles up to
/// this, for a store that is reading a large segment or sending a large file.
const LONGEST_COPY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const SWEEP_PAUSE: Duration = Duration::from_secs(1);
const BATCHES_AT_ONCE: usize = 16;
/// Each waits for syncs of its own, and may take 65 MiB meanwhile.
const FILES_AT_ONCE: usize = 4;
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

pub(super) async fn keep_refilling(node: &Node) {
    let (counter, mut copy_timeout) = (&node.counter, LIST_TIMEOUT);
    loop {
        let puts_ended =
            if counter.is_refilled.load(Relaxed) { Ok(()) } else { await_mates_puts(node).await };
        let outcome = refill(node, &mut copy_timeout).await.and(puts_ended);
        let is_refilled = counter.is_refilled.fetch_or(outcome.is_ok(), Relaxed) || outcome.is_ok();
        *lock(&counter.refill_failure) = outcome.err().map(|why| why.to_string());
        sleep(RETRY_PAUSE).await;
        match (copy_timeout == LIST_TIMEOUT, is_refilled) {
            (true, true) => sleep(node.silence() / 2).await,
            (true, false) => _ = timeout(node.silence() / 2, until_enough_mates_answer(node)).await,
            (false, _) => {}
        }
    }
}

/// A store forgets what it finds damaged, and the next refill brings it back.
pub(super) async fn keep_scrubbing(node: &Node) {
    loop {
        for name in node.store.list_files() {
            _ = node.store.get_file(name).await;
        }
        sleep(node.silence() * SILENCES_PER_SCRUB).await;
        for segment in node.store.list_segments() {
            for name in batches_in(segment, &node.store.list_batches(segment).await.unwrap_or_default()) {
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
    let unstored = if numbers.is_empty() { Vec::new() } else { crate::log::unstored_releases(node).await? };
    for name in numbers {
        if numbers_in(&name).is_some_and(|hash| !unstored.contains(&hash)) {
            node.store.delete_file(name).await?;
        }
    }
    Ok(())
}

async fn spent_among(node: &Node, files: Vec<FileName>) -> BTreeSet<FileName> {
    let (agenda, held) = (node.counter.agenda(), BTreeSet::from_iter(node.store.list_files()));
    for name in Vec::from_iter(agenda.checkpoints.keys().filter(|name| held.contains(&name.file()))) {
        _ = checkpoints::root(Stores { node, timeout: LIST_TIMEOUT }, *name).await;
    }
    let retention = Retention::new(agenda, &lock(&node.counter.roots));
    files.into_iter().filter(|file| retention.is_spent(&node.log.borrow().catalog, &held, file)).collect()
}

/// The rest of this node's triple, but for those that are lost.
fn mates(node: &Node) -> Result<impl Iterator<Item = NodeId> + use<>, Setback> {
    let (own, configuration) = (node.config.id, node.configuration.borrow().clone());
    let (triple, _) = configuration.document.triple_of(own.0).ok_or("it is in no triple")?;
    Ok(ranks::members(&configuration.document, triple).into_iter().filter(move |id| *id != own))
}

async fn await_mates_puts(node: &Node) -> Result<(), Setback> {
    let stores = Stores { node, timeout: LIST_TIMEOUT };
    let wait = |mate| async move {
        in_hand::wait_at(node, mate, LIST_TIMEOUT).await.map_err(|why| stores.blame(mate, why))
    };
    let waits = Vec::from_iter(mates(node)?.map(wait));
    join_all(waits).await.into_iter().collect()
}

/// Each mate, with its segments.
async fn list_mates(node: &Node) -> Result<Vec<(NodeId, Result<Vec<SegmentId>, Setback>)>, Setback> {
    let mates = mates(node)?;
    let stores = Stores { node, timeout: LIST_TIMEOUT };
    let list = |mate| async move { (mate, async { Ok(stores.store(mate)?.list_segments().await?) }.await) };
    Ok(join_all(Vec::from_iter(mates.map(list))).await)
}

/// How many of its `mates` a store must copy. When it starts it needs them all: its own disk may be an old copy, and in a five so
/// may a mate's. After that, one that is down is no problem of ours.
fn mates_needed(node: &Node, mates: usize) -> usize {
    if node.counter.is_refilled.load(Relaxed) { mates.div_ceil(2) } else { mates }
}

async fn until_enough_mates_answer(node: &Node) {
    loop {
        if let Ok(mates) = list_mates(node).await
            && mates.iter().filter(|(_, list)| list.is_ok()).count() >= mates_needed(node, mates.len())
        {
            return;
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Copies from every mate that answers, and succeeds if those were enough.
async fn refill(node: &Node, next_timeout: &mut Duration) -> Result<(), Setback> {
    let timeout = std::mem::replace(next_timeout, LIST_TIMEOUT);
    let (mates, stores) = (list_mates(node).await?, Stores { node, timeout: LIST_TIMEOUT });
    let (mut needed, mut failure) = (mates_needed(node, mates.len()), None);
    let all_answer = mates.iter().all(|(_, list)| list.is_ok());
    for (mate, segments) in mates {
        let has_answered = segments.is_ok();
        let copy = async {
            let (segments, store) = (segments?, Stores { node, timeout }.store(mate)?);
            copy_files(node, &store).await?;
            // The reserve is for a batch that may have no other copy. Checkpoints need it more than third copies do.
            let purpose = if all_answer { Purpose::Write } else { Purpose::Copy };
            for segment in segments {
                copy_batches(node, (mate, &store), segment, purpose).await?;
            }
            if !node.counter.is_refilled.load(Relaxed) {
                tokio::time::timeout(timeout, keys::refill_from(node, mate)).await??;
            }
            Ok(())
        };
        match copy.await {
            Ok(()) => needed = needed.saturating_sub(1),
            // It is up, and may have the only copy of something. So it is tried again with more time, before it counts as down.
            Err(why) if has_answered && timeout < LONGEST_COPY_TIMEOUT => {
                *next_timeout = LONGEST_COPY_TIMEOUT.min(2 * timeout);
                return Err(stores.blame(mate, why));
            }
            Err(why) => failure = Some(stores.blame(mate, why)),
        }
    }
    failure.filter(|_| needed > 0).map_or(Ok(()), Err)
}

async fn copy_files(node: &Node, mate: &AnyStore) -> Result<(), Setback> {
    let mut lacking = mate.list_files().await?;
    let held = BTreeSet::from_iter(node.store.list_files());
    lacking.retain(|name| !held.contains(name) && Label::of(name).is_some());
    if lacking.is_empty() {
        return Ok(());
    }
    let spent = spent_among(node, lacking.clone()).await;
    lacking.retain(|name| !spent.contains(name));
    let copy = |name: FileName| async move {
        if let Some(bytes) = mate.get_file(name.clone()).await? {
            node.store.put_file(name, bytes).await?;
            node.counter.copies.fetch_add(1, Relaxed);
        }
        Ok(())
    };
    stream::iter(lacking).map(copy).buffer_unordered(FILES_AT_ONCE).try_collect().await
}

async fn copy_batches(
    node: &Node,
    (from, mate): (NodeId, &AnyStore),
    id: SegmentId,
    purpose: Purpose,
) -> Result<(), Setback> {
    let agenda = node.counter.agenda();
    let is_known = {
        let segments = &node.log.borrow().segments;
        // Until the seal, only named stores hold a segment. Another's short copy would hide that they had all forgotten it.
        let names_both = |it: &Segment| [from, node.config.id].iter().all(|id| it.open().stores.contains(id));
        let is_others = segments.get(id).is_some_and(|it| it.seal().is_none() && !names_both(it));
        if is_others || is_segment_spent(&agenda, segments, id) {
            return Ok(());
        }
        segments.get(id).is_some()
    };
    let theirs = mate.list_batches(id).await?;
    if !is_known {
        // Only a first batch is stored before its segment's `Open` is witnessed.
        if batches_in(id, &theirs).any(|name| name.index > 0) {
            return Err("its copy of the log is behind that store".into());
        }
        // A starting store takes that too, since the `Open` may name it for what its last disk confirmed.
        if node.counter.is_refilled.load(Relaxed) {
            return Ok(());
        }
    }
    let ours = node.store.list_batches(id).await?;
    let lacking =
        Vec::from_iter(batches_in(id, &theirs).filter(|name| !ours.contains(name.ballot, name.index)));
    let copy = |name: BatchName| async move {
        let batch = mate.get_batch(name).await?.and_then(|bytes| Batch::decode(bytes).ok());
        if let Some(batch) = batch.filter(|batch| batch.name() == name) {
            node.store.put_batch(name, batch.bytes().clone(), purpose).await?;
            node.counter.copies.fetch_add(1, Relaxed);
        }
        Ok(())
    };
    stream::iter(lacking).map(copy).buffer_unordered(BATCHES_AT_ONCE).try_collect().await
}

/// Writers' probes, which are under the fence's ballot, are no batches.
fn batches_in(segment: SegmentId, listing: &Listing) -> impl Iterator<Item = BatchName> + Send + use<> {
    let runs = Vec::from_iter(listing.runs().filter(|(ballot, _)| *ballot != Ballot::FENCE));
    runs.into_iter().flat_map(move |(ballot, run)| run.map(move |index| BatchName { segment, ballot, index }))
}
