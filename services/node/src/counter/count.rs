//! Counting one slot of one shard, in two stages.
//!
//! > A close names its previous checkpoint plus exactly the shard's sections in the slot's contents, taken in the ledger's order,
//! > whoever counted them and whenever.
//!
//! The first stage only saves time. It logs nothing, and the second starts again unless all that it did still holds.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use aggregator::api::SealingKeyId;
use protocol::{Close, Closing, GroupId, Hash, PublicKey, Slot, encode};
use segment::{Contents, Open, Reading, Vote};
use tokio::time::{Instant, timeout};

use super::{
    agenda::{Count, NO_CHECKPOINT, Needs, closes},
    build_of,
    checkpoints::GONE,
    files::RootName,
    losses,
    suspects::Guilty,
    tally::Tally,
    turns::Turn,
};
use crate::{
    Node,
    absence::{Nowhere, Sought},
    keys::{Build, may_be_in_use, secure},
    node::Setback,
};

/// The enclave was given a slot's sections, which match their hashes, and could not count them. Or it ends whenever it tries.
#[derive(Debug, thiserror::Error)]
#[error("{why}; if no node ever can, run `tally group give-up {shard} {}`", slot.0)]
pub(super) struct Uncountable {
    pub shard: GroupId,
    pub slot: Slot,
    pub why: String,
}

/// How far a count has got.
struct Pass<'a> {
    turn: &'a Turn,
    count: &'a Count,
    /// Those that it has read to their ends.
    chains: Vec<(Open, Vote)>,
    tally: Option<Tally<'a>>,
}

/// What it takes to count sections. Each stage looks for these anew.
struct Means {
    build: Option<Arc<Build>>,
    /// There are none without a build.
    secrets: BTreeMap<PublicKey, Result<Sought<()>, Setback>>,
}

/// Every node has said that it lacks `what`, which the slot needs for these keys.
struct Lack {
    what: &'static str,
    keys: Vec<PublicKey>,
    nowhere: Nowhere,
}

/// Reads the slot's chains in the ledger's order, stores the checkpoint, and logs the closes.
pub(super) async fn count(turn: &Turn, count: &Count) -> Result<(), Setback> {
    while !turn.is_due() {
        match as_suspect(turn, count, count_leading_chains(turn, count)).await {
            Ok(pass) => {
                turn.recover();
                turn.until_due().await;
                return as_suspect(turn, count, finish(pass)).await;
            }
            Err(why) if why.is::<Uncountable>() => return Err(why),
            // Nothing is late yet, and what is gone may be logged as lost only once the slot is finished.
            Err(why) => {
                tracing::debug!(
                    "it cannot begin slot {} of shard {} early: {why}",
                    count.slot.0,
                    count.shard
                );
                turn.stand_aside();
                _ = timeout(turn.node.silence(), turn.until_due()).await;
                turn.recover();
            }
        }
    }
    as_suspect(turn, count, finish(Pass::new(turn, count))).await
}

/// A slot is the same suspect whichever checkpoint it builds on.
async fn as_suspect<T>(
    turn: &Turn,
    &Count { shard, slot, ref keys, .. }: &Count,
    stage: impl Future<Output = Result<T, Setback>>,
) -> Result<T, Setback> {
    let outcome =
        turn.node.counter.suspects.run(Hash::of(&encode(&(slot, keys))), turn.node.silence(), stage);
    let uncountable = |why: Setback| Uncountable { shard, slot, why: why.to_string() }.into();
    outcome.await.map_err(|why| if why.is::<Guilty>() { uncountable(why) } else { why })
}

async fn count_leading_chains<'a>(turn: &'a Turn, count: &'a Count) -> Result<Pass<'a>, Setback> {
    let (node, mut pass) = (&turn.node, Pass::new(turn, count));
    let _room = tokio::select! {
        biased;
        room = node.counter.early_counts.acquire() => room?,
        () = turn.until_due() => return Ok(pass),
    };
    let (chains, began) = (node.log.borrow().segments.leading(count.slot), Instant::now());
    if let Some(Lack { what, .. }) = pass.read(&chains, &Means::find(node, count).await?).await? {
        return Err(format!("no node has {what}").into());
    }
    let (uploads, ms) = (pass.tally.as_ref().map_or(0, Tally::uploads), began.elapsed().as_millis());
    node.counter.counted_early.fetch_add(uploads, Relaxed);
    tracing::info!(shard = %count.shard, slot = count.slot.0, uploads, ms, "began to count");
    Ok(pass)
}

/// The agenda must show that the slot is finished. Only then are the count's keys all that can have uploads in it.
async fn finish(mut pass: Pass<'_>) -> Result<(), Setback> {
    let Pass { turn, count, .. } = pass;
    let (node, &Count { shard, slot, ref keys, previous, passes_over }) = (&turn.node, count);
    let began = Instant::now();
    let chains = match node.log.borrow().segments.contents(slot) {
        Some(Contents::Chains(chains)) => chains,
        // It was forgotten once every key on offer had closed it. So these were offered only after it had finished.
        None => Vec::new(),
        Some(Contents::Lost) => return Err("the slot is lost".into()),
    };
    let means = loop {
        match Means::find(node, count).await {
            Ok(means) => break means,
            Err(why) => turn.pause_after(why).await,
        }
    };
    let _room = node.counter.counts.acquire().await?;
    if !pass.can_go_on(&chains, &means).await {
        tracing::info!(%shard, slot = slot.0, "it begins its count again");
        pass = Pass::new(turn, count);
    }
    if let Some(Lack { what, keys, nowhere }) = pass.read(&chains[pass.chains.len()..], &means).await? {
        let lost = closes(keys.into_iter().map(|key| (key, slot)), Closing::Lost);
        return losses::log(turn, nowhere, shard, lost, what).await;
    }
    // Even with no uploads, its close must name a root that earlier releases refuse to build on.
    if passes_over && pass.tally.is_none() {
        let key = keys.iter().find(|key| means.holds(key));
        let (build, key) = means.build.as_ref().zip(key).ok_or("no node gives its keys")?;
        pass.tally = Some(Tally::begin(turn, build, count, key).await?);
    }
    let (mark, first_uses, distinct) = match pass.tally {
        Some(tally) => tally.finish(keys).await?,
        None => (repeated_mark(turn, previous, &keys[0]).await?, BTreeMap::new(), 0),
    };
    let close = |key: &PublicKey| -> Vec<Close> {
        let closing = match means.secrets.get(key) {
            // Phones then know to give up what they have sealed to it.
            None | Some(Ok(Err(_))) => Closing::Unused,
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

impl<'a> Pass<'a> {
    fn new(turn: &'a Turn, count: &'a Count) -> Self {
        Self { turn, count, chains: Vec::new(), tally: None }
    }

    /// Whether it has done just what a count of `chains` would do first.
    async fn can_go_on(&self, chains: &[(Open, Vote)], means: &Means) -> bool {
        chains.starts_with(&self.chains)
            && match &self.tally {
                Some(tally) => tally.can_go_on(|key| means.holds(key)).await,
                None => true,
            }
    }

    /// Counts the shard's sections in more `chains`. Unless this gives `Ok(None)`, the pass must be dropped.
    async fn read(&mut self, chains: &[(Open, Vote)], means: &Means) -> Result<Option<Lack>, Setback> {
        let (turn, count @ Count { slot, keys, .. }) = (self.turn, self.count);
        for (open, seal) in chains {
            let mut reading = Reading { segment: open.segment, from: *seal, slot: *slot, keys: keys.clone() };
            while !reading.is_over() {
                let excerpt = match turn.stores().excerpt(open, &reading).await {
                    Ok(Ok(excerpt)) => excerpt,
                    Ok(Err(nowhere)) => {
                        return Ok(Some(Lack { what: "a batch", keys: reading.keys, nowhere }));
                    }
                    Err(why) => {
                        turn.pause_after(why).await;
                        continue;
                    }
                };
                reading.from = excerpt.rest;
                for section in excerpt.sections {
                    let key = section.header.key;
                    let build =
                        means.build.as_ref().ok_or("it does not run the build of a key that has uploads")?;
                    match means.secrets.get(&key).ok_or("a store gave another key's section")? {
                        Ok(Ok(())) => {}
                        &Ok(Err(nowhere)) => {
                            return Ok(Some(Lack { what: "a key", keys: vec![key], nowhere }));
                        }
                        Err(why) => return Err(why.to_string().into()),
                    }
                    let tally = match &mut self.tally {
                        Some(tally) => tally,
                        None => self.tally.insert(Tally::begin(turn, build, count, &key).await?),
                    };
                    tally.add(section).await?;
                }
            }
            self.chains.push((open.clone(), *seal));
        }
        if let Some(tally) = &mut self.tally {
            tally.count_waiting().await?;
        }
        Ok(None)
    }
}

impl Means {
    /// Call it after reading the chains from the log. The enclave then knows every offer that their sections name.
    async fn find(node: &Node, Count { slot, keys, .. }: &Count) -> Result<Self, Setback> {
        // No node runs a build that phones refuse, and its slots must close all the same. The chains still have to show that they are empty.
        let build = match build_of(node, &keys[0]).await {
            Err(_) if !keys.iter().any(|key| is_in_use(node, key)) => None,
            build => Some(build?),
        };
        let mut secrets = BTreeMap::new();
        if let Some(build) = &build {
            for key in keys {
                secrets.insert(*key, secure(node, build, SealingKeyId::of_batches(key, slot.day())).await);
            }
        }
        Ok(Self { build, secrets })
    }

    fn holds(&self, key: &PublicKey) -> bool {
        matches!(self.secrets.get(key), Some(Ok(Ok(()))))
    }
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
    Ok(losses::find_whole(turn, root, Needs::OF_A_COUNT, key).await?.and(Ok(root.mark)).or(Err(GONE))?)
}
