//! Copying what the rest of this node's triple has.
//!
//! A node cannot tell that its disk is old, so its own store vouches for nothing. It is *refilled* once it has copied from
//! **every** mate since it started. It then holds all that it, or the machine that it replaces, has ever confirmed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use futures_util::{StreamExt, TryStreamExt, stream};
use protocol::Slot;
use segment::{Batch, BatchName, NodeId, Purpose, Segment, SegmentId};
use store::FileName;
use tokio::time::{Instant, sleep};

use super::{
    files::Label,
    in_hand, lock, ranks,
    repair::{LIST_TIMEOUT, batches_in, spent_among},
    retention::is_segment_spent,
    stores::Stores,
};
use crate::{AnyStore, Node, keys, node::Setback};

/// A call on a connection that died with its machine fails only by its timeout. So that is short at first, and doubles up to
/// this, for a store that is reading a large segment or sending a large file.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);
const BATCHES_AT_ONCE: usize = 16;
/// Each waits for syncs of its own, and may take 65 MiB meanwhile.
const FILES_AT_ONCE: usize = 4;
const UNSEALED: &str = "a segment that names a lost store is not sealed";

/// How copying from one other node of the triple has gone.
struct Source {
    due_at: Instant,
    timeout: Duration,
    /// Whether it has ended the puts that it had in hand when this node started.
    puts_ended: Result<(), String>,
    /// Since the last mate was found to have ended its puts.
    was_copied: bool,
    /// Since when it has failed, and why it did last.
    failure: Option<(Instant, String)>,
}

pub(super) async fn keep_refilling(node: &Node) {
    let (counter, mut sources) = (&node.counter, BTreeMap::new());
    loop {
        let outcome = copy_from_due_mates(node, &mut sources).await;
        *lock(&counter.refill_failure) = outcome.as_ref().err().map(ToString::to_string);
        counter.is_refilled.fetch_or(outcome.is_ok(), Relaxed);
        sleep(PAUSE).await;
    }
}

/// Whether a segment on this triple names a lost store, and is not sealed. Until it is, no other store may make up for that one.
pub(crate) fn awaits_a_seal(node: &Node) -> bool {
    segments_of_lost_stores(node).iter().any(|segment| segment.seal().is_none())
}

fn segments_of_lost_stores(node: &Node) -> Vec<Segment> {
    let document = &node.configuration.borrow().clone().document;
    let Some((_, triple)) = document.triple_of(node.config.id.0) else { return Vec::new() };
    let names_one = |segment: &&Segment| {
        let stores = || segment.open().stores.iter().map(|store| &store.0);
        stores().any(|id| document.lost_nodes.contains(id))
            && stores().any(|id| triple.nodes.contains_key(id))
    };
    node.log.borrow().segments.iter().filter(names_one).cloned().collect()
}

/// Until the node is refilled, this fails unless every mate has been copied. After that, one that is down is no problem of ours.
async fn copy_from_due_mates(node: &Node, sources: &mut BTreeMap<NodeId, Source>) -> Result<(), Setback> {
    let (own, configuration) = (node.config.id, node.configuration.borrow().clone());
    let triple = configuration.document.triple_of(own.0).filter(|_| node.is_member());
    let mut mates = ranks::members(&configuration.document, triple.ok_or("it is in no triple")?.0);
    mates.retain(|id| *id != own);
    if node.log.borrow().segments.floor() == Slot(0) {
        return Err("it has not read the log".into());
    }
    sources.retain(|id, _| mates.contains(id));
    if !node.counter.is_refilled.load(Relaxed) {
        await_puts(node, &mates, sources).await;
    }
    for mate in mates {
        // The reserve is for a batch that may have no other copy. Checkpoints need it more than third copies do.
        let is_another_failing = sources.iter().any(|(id, it)| *id != mate && it.failure.is_some());
        let purpose = if is_another_failing { Purpose::Copy } else { Purpose::Write };
        let source = sources.entry(mate).or_insert_with(Source::new);
        if source.due_at <= Instant::now() {
            source.copy(node, mate, purpose).await;
        }
    }
    let is_refilled = node.counter.is_refilled.load(Relaxed);
    let lacking = sources.values().filter(|it| is_refilled || !it.was_copied);
    let tolerated = if is_refilled { sources.len() / 2 } else { 0 };
    lacking.filter_map(|it| it.failure.clone()).nth(tolerated).map_or(Ok(()), |(_, why)| Err(why.into()))
}

/// One mate's put may land on any other. So once a mate has ended its puts, **all** must be copied again.
async fn await_puts(node: &Node, mates: &[NodeId], sources: &mut BTreeMap<NodeId, Source>) {
    for mate in mates {
        let source = sources.entry(*mate).or_insert_with(Source::new);
        if source.puts_ended.is_err() && source.due_at <= Instant::now() {
            source.puts_ended =
                in_hand::wait_at(node, *mate, LIST_TIMEOUT).await.map_err(|why| why.to_string());
            if source.puts_ended.is_ok() {
                sources.values_mut().for_each(|it| (it.was_copied, it.due_at) = (false, Instant::now()));
            }
        }
    }
}

impl Source {
    fn new() -> Self {
        let puts_ended = Err("it has not been asked yet".into());
        Self { due_at: Instant::now(), timeout: LIST_TIMEOUT, puts_ended, was_copied: false, failure: None }
    }

    async fn copy(&mut self, node: &Node, mate: NodeId, purpose: Purpose) {
        let outcome = self.try_to_copy(node, mate, purpose).await;
        let (now, mut pause) = (Instant::now(), node.silence() / 2);
        match outcome {
            Ok(()) => (self.was_copied, self.timeout, self.failure) = (true, LIST_TIMEOUT, None),
            Err(why) => {
                let since = self.failure.take().map_or(now, |(since, _)| since);
                let why = Stores { node, timeout: LIST_TIMEOUT }.blame(mate, why);
                self.failure = Some((since, why.to_string()));
                pause = ((now - since) / 10).min(if self.was_copied { pause } else { LIST_TIMEOUT });
            }
        }
        self.due_at = now + pause;
    }

    async fn try_to_copy(&mut self, node: &Node, mate: NodeId, purpose: Purpose) -> Result<(), Setback> {
        let is_first = !self.was_copied && !node.counter.is_refilled.load(Relaxed);
        // Asked before the lists are, which must have all that these bring. What the lists do have is copied in any case.
        let settled = if is_first { self.require_settled(node).map(Some) } else { Ok(None) };
        let segments = Stores { node, timeout: LIST_TIMEOUT }.store(mate)?.list_segments().await?;
        let (store, began) = (Stores { node, timeout: self.timeout }.store(mate)?, Instant::now());
        let copying = async {
            let mut batches = Ok(());
            for segment in segments {
                batches = batches.and(copy_batches(node, (mate, &store), segment, purpose).await);
                if batches.is_err() && began.elapsed() >= self.timeout {
                    break;
                }
            }
            // Last, since a count may meanwhile have put its checkpoint in the place of some batches.
            copy_files(node, &store).await.and(batches)?;
            if is_first {
                tokio::time::timeout(self.timeout, keys::refill_from(node, mate)).await??;
            }
            Ok(())
        };
        let outcome: Result<(), Setback> = copying.await;
        if began.elapsed() >= self.timeout {
            self.timeout = LONGEST_TIMEOUT.min(2 * self.timeout);
        }
        // Or a segment that was logged meanwhile may have been passed over.
        outcome.and(settled).and_then(|before| match before {
            Some(before) if segments_of_lost_stores(node).iter().any(|it| !before.contains(it)) => {
                Err(UNSEALED.into())
            }
            _ => Ok(()),
        })
    }

    fn require_settled(&self, node: &Node) -> Result<Vec<Segment>, Setback> {
        self.puts_ended.clone()?;
        let segments = segments_of_lost_stores(node);
        if segments.iter().any(|it| it.seal().is_none()) { Err(UNSEALED.into()) } else { Ok(segments) }
    }
}

async fn copy_files(node: &Node, mate: &AnyStore) -> Result<(), Setback> {
    let mut lacking = mate.list_files().await?;
    let mut held = BTreeSet::from_iter(node.store.list_files());
    node.store.unreadable_files().iter().for_each(|name| _ = held.remove(name));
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
    let ours = node.store.list_readable_batches(id).await?;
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
