//! Counting one finished slot of one shard.

use std::{collections::BTreeMap, fmt::Display, sync::Arc};

use aggregator::{Request, api::SealingKeyId};
use enclave_host::ShardState;
use protocol::{Close, Closing, GroupId, Hash, PublicKey, Slot};
use segment::{Contents, Digest, Reading, Section};
use tokio::{task::spawn_blocking, time::Instant};

use super::{
    agenda::{Count, NO_CHECKPOINT, Needs, closes},
    build_of,
    checkpoints::{self, GONE, NewCheckpoint},
    files::{RootName, pages},
    losses,
    turns::Turn,
};
use crate::{
    Node,
    keys::{Build, Found, may_be_in_use, secure},
    node::Setback,
};

/// Sections go to the enclave in requests of about this size. Uploads that are being opened share its socket.
const REQUEST_BYTES: usize = 256 << 10;
/// After so many bytes of sections, the chunks that they filled leave the enclave's memory.
const SPILL_BYTES: usize = 128 << 20;

/// The enclave was given a slot's sections, which match their hashes, and could not count them.
#[derive(Debug, thiserror::Error)]
#[error("{why}; if no node ever can, run `tally group give-up {shard} {}`", slot.0)]
pub(super) struct Uncountable {
    shard: GroupId,
    slot: Slot,
    why: String,
}

/// A count that has met an upload. A slot with none costs neither the enclave nor the stores anything.
struct Tally<'a> {
    turn: &'a Turn,
    state: ShardState,
    checkpoint: NewCheckpoint<'a>,
    waiting: Vec<Section>,
    waiting_bytes: usize,
    unspilled_bytes: usize,
    first_uses: BTreeMap<PublicKey, u64>,
    digests: Vec<Digest>,
}

/// Reads the slot's chains in the ledger's order, stores the checkpoint, and logs the closes.
pub(super) async fn count(turn: &Turn, count: &Count) -> Result<(), Setback> {
    let (node, &Count { shard, slot, ref keys, previous, passes_over }) = (&turn.node, count);
    // No node runs a build that phones refuse, and its slots must close all the same. The chains still have to show that they are empty.
    let build = match build_of(node, &keys[0]).await {
        Err(_) if !keys.iter().any(|key| is_in_use(node, key)) => None,
        build => Some(build?),
    };
    let _room = node.counter.counts.acquire().await?;
    let (asked, began) = (losses::Asked::now(node), Instant::now());
    let chains = match node.log.borrow().segments.contents(slot) {
        Some(Contents::Chains(chains)) => chains,
        // It was forgotten once every key on offer had closed it. So these were offered only after it had finished.
        None => Vec::new(),
        Some(Contents::Lost) => return Err("the slot is lost".into()),
    };
    let lost = |keys: &[PublicKey]| closes(keys.iter().map(|key| (*key, slot)), Closing::Lost);
    let secret_of = |key: &PublicKey| SealingKeyId::of_batches(key, slot.day());
    let mut secrets = BTreeMap::new();
    for key in keys {
        let found = match &build {
            Some(build) => secure(node, build, secret_of(key)).await,
            None => Ok(Found::LackedByAll),
        };
        secrets.insert(*key, found);
    }

    let mut tally = None;
    for (open, seal) in &chains {
        let mut reading = Reading { segment: open.segment, from: *seal, slot, keys: keys.clone() };
        while !reading.is_over() {
            let excerpt = match turn.stores().excerpt(open, &reading).await {
                Ok(Some(excerpt)) => excerpt,
                Ok(None) => return losses::log(turn, asked, shard, lost(keys), "a batch").await,
                Err(why) => {
                    turn.pause_after(why).await;
                    continue;
                }
            };
            reading.from = excerpt.rest;
            for section in excerpt.sections {
                let key = section.header.key;
                let secret = secrets.get(&key).ok_or("a store gave another key's section")?;
                let build = build.as_ref().ok_or("it does not run the build of a key that has uploads")?;
                match secret {
                    Ok(Found::Held) => {}
                    Ok(Found::LackedByAll) => {
                        return losses::log(turn, asked, shard, lost(&[key]), "a key").await;
                    }
                    Err(why) => return Err(why.to_string().into()),
                }
                let tally = match &mut tally {
                    Some(tally) => tally,
                    None => tally.insert(Tally::begin(turn, build, count, &key).await?),
                };
                tally.add(section).await?;
            }
        }
    }

    // Even with no uploads, its close must name a root that earlier releases refuse to build on.
    if passes_over && tally.is_none() {
        let key = keys.iter().find(|key| matches!(secrets[*key], Ok(Found::Held)));
        let (build, key) = build.as_ref().zip(key).ok_or("no node gives its keys")?;
        tally = Some(Tally::begin(turn, build, count, key).await?);
    }
    let (mark, first_uses, distinct) = match tally {
        Some(tally) => tally.finish(keys).await?,
        None => (repeated_mark(turn, previous, &keys[0]).await?, BTreeMap::new(), 0),
    };
    let close = |key: &PublicKey| -> Vec<Close> {
        let closing = match secrets[key] {
            // Phones then know to give up what they have sealed to it.
            Ok(Found::LackedByAll) => Closing::Unused,
            _ => Closing::Frozen { mark, uploads: first_uses.get(key).copied().unwrap_or(0) },
        };
        closes([(*key, slot)], closing)
    };
    let (uploads, ms) = (first_uses.values().sum::<u64>(), began.elapsed().as_millis());
    tracing::info!(%shard, slot = slot.0, uploads, ms, "counted");
    // Only a key with uploads is sure to be frozen, under the mark that tells this count from its rivals.
    if let Some(key) = first_uses.keys().next() {
        node.counter.second_uploads.note(close(key).remove(0), distinct.saturating_sub(uploads));
    }
    // Commit point. Crash earlier: another node counts the same uploads, and these files are deleted.
    turn.close(shard, keys.iter().flat_map(close).collect()).await;
    Ok(())
}

fn is_in_use(node: &Node, key: &PublicKey) -> bool {
    let (configuration, log) = (node.configuration.borrow().clone(), node.log.borrow());
    log.catalog
        .key(key)
        .is_none_or(|(key, _)| may_be_in_use(&log.catalog, &configuration.document.endorsers, key))
}

/// The mark of a slot with no uploads. If it named a checkpoint that is gone, that loss would take this slot too.
async fn repeated_mark(turn: &Turn, previous: Option<RootName>, key: &PublicKey) -> Result<Hash, Setback> {
    let Some(root) = previous else { return Ok(NO_CHECKPOINT) };
    Ok(losses::is_whole(turn, root, Needs::OF_A_COUNT, key).await?.then_some(root.mark).ok_or(GONE)?)
}

impl<'a> Tally<'a> {
    /// The checkpoint is sealed under the secret of `key`, which has uploads, and so is known to be held.
    async fn begin(
        turn: &'a Turn,
        build: &Arc<Build>,
        count: &Count,
        key: &PublicKey,
    ) -> Result<Self, Setback> {
        if count.passes_over {
            let too_old = "an earlier slot of its day is open, and its build cannot pass over one";
            build.enclave.call::<u8>(Request::DescribeRoots).await.or(Err(too_old))?;
        }
        let secret = SealingKeyId::of_checkpoints(key, count.slot.day());
        let root = match count.previous {
            Some(name) => Some(checkpoints::root(turn.stores(), name).await?.ok_or(GONE)?),
            None => None,
        };
        let state = match &root {
            Some(root) => {
                let state = checkpoints::load(turn.stores(), build, root).await?;
                checkpoints::index(turn.stores(), &state, root).await?;
                state
            }
            None => ShardState::empty(&build.enclave).await?,
        };
        let mut checkpoint = NewCheckpoint::new(turn, count.shard, count.slot, secret, root.as_deref());
        checkpoint.is_unordered |= count.passes_over;
        Ok(Self {
            turn,
            state,
            checkpoint,
            waiting: Vec::new(),
            waiting_bytes: 0,
            unspilled_bytes: 0,
            first_uses: BTreeMap::new(),
            digests: Vec::new(),
        })
    }

    async fn add(&mut self, section: Section) -> Result<(), Setback> {
        self.waiting_bytes += section.sealed.len();
        self.waiting.push(section);
        if self.waiting_bytes >= REQUEST_BYTES {
            self.count_waiting().await?;
        }
        if self.unspilled_bytes >= SPILL_BYTES {
            self.unspilled_bytes = 0;
            self.checkpoint.spill(&self.state).await?;
        }
        Ok(())
    }

    async fn count_waiting(&mut self) -> Result<(), Setback> {
        self.unspilled_bytes += std::mem::take(&mut self.waiting_bytes);
        let waiting = std::mem::take(&mut self.waiting);
        for sections in Vec::from_iter(waiting.chunk_by(|a, b| a.header.key == b.header.key)) {
            let sealed = sections.iter().map(|it| (it.header, it.sealed.clone())).collect();
            let counting = self.turn.while_counting(&self.state.enclave, self.state.count(sealed));
            let uses = counting.await.map_err(|why| self.uncountable(why))?;
            let listed: usize = sections.iter().map(|it| it.digests.len()).sum();
            // Each digest stands for a receipt that may have left.
            if uses.first + uses.repeats != listed as u64 {
                return Err(self.uncountable(format!(
                    "its batches list {listed} uploads, and the enclave found {uses:?}"
                )));
            }
            *self.first_uses.entry(sections[0].header.key).or_default() += uses.first;
            self.digests.extend(sections.iter().flat_map(|it| &it.digests));
        }
        Ok(())
    }

    /// A mended program might count it yet, so only a person gives it up.
    fn uncountable(&self, why: impl Display) -> Setback {
        Uncountable { shard: self.checkpoint.shard, slot: self.checkpoint.slot, why: why.to_string() }.into()
    }

    /// Returns the checkpoint's mark, how many uploads each key counted, and how many different ones there were.
    async fn finish(mut self, keys: &[PublicKey]) -> Result<(Hash, BTreeMap<PublicKey, u64>, u64), Setback> {
        self.count_waiting().await?;
        let pages = spawn_blocking(move || pages(self.digests)).await?;
        let distinct = pages.iter().map(|(_, page)| (page.len() / size_of::<Digest>()) as u64).sum();
        Ok((self.checkpoint.finish(&self.state, keys, pages).await?, self.first_uses, distinct))
    }
}
