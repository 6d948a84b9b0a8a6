//! Saying in the log that slots are lost, once **every** node has said that it lacks something that they need.
//!
//! A silent node may have the only copy. Releases wait for it, or for `tally machine lost`.

use std::{collections::BTreeSet, time::Duration};

use ledger_client::given_up;
use protocol::{Catalog, Close, Closing, Entry, GroupId, Hash, PublicKey, ReleaseEntry, Slot};
use tokio::time::Instant;

use super::{
    agenda::{Check, Needs, closes, root_at},
    build_of, checkpoints,
    files::RootName,
    lock,
    turns::Turn,
};
use crate::{
    Node,
    keys::{Found, secure},
    node::Setback,
};

/// Nodes answer at slightly different moments, and a loss cannot be taken back. So the first of a run is asked about again
/// after this long. By then, nodes that have just come back have also sealed what they had open, which fixes how far it reaches.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
const RUN_ENDS_AFTER: Duration = Duration::from_secs(60);

/// The version of the configuration before the nodes were asked.
#[derive(Clone, Copy)]
pub(super) struct Asked(Hash);

impl Asked {
    pub fn now(node: &Node) -> Self {
        Self(node.configuration.borrow().version)
    }
}

/// Logs the `lost` slots, for want of `what`. A failure means that the nodes must be asked again.
pub(super) async fn log(
    turn: &Turn,
    asked: Asked,
    shard: GroupId,
    lost: Vec<Close>,
    what: &str,
) -> Result<(), Setback> {
    // An old configuration may lack the very node that has it.
    if turn.node.ledger.configuration().await?.version != asked.0 {
        return Err("its configuration has changed".into());
    }
    if missing_for(&turn.node) < ASK_AGAIN_AFTER {
        return Err(format!("no node has {what}").into());
    }
    for close in &lost {
        tracing::warn!("no node has {what} for slots {} of shard {shard}", close.slots);
    }
    turn.try_to_log(shard, &Vec::from_iter(lost.into_iter().map(Entry::Close))).await
}

/// Logs the loss of the slots that name each of its roots, up to the first that is whole.
pub(super) async fn check(turn: &Turn, Check { roots, needs }: &Check) -> Result<(), Setback> {
    let (asked, mut lost) = (Asked::now(&turn.node), Vec::new());
    for root in roots {
        let slots = slots_naming(&turn.node, *root);
        match slots.first() {
            Some((key, _)) if !is_whole(turn, *root, *needs, key).await? => lost.extend(slots),
            _ => break,
        }
    }
    if lost.is_empty() {
        return Ok(());
    }
    lost.sort();
    log(turn, asked, roots[0].shard, closes(lost, Closing::Lost), "the checkpoint").await
}

/// Tells readers that a charged release will not come. The log says that by the loss of one of its coordinator's slots.
/// That would also end every other release of the slot, so it waits for those.
pub(super) async fn strand(
    turn: &Turn,
    asked: Asked,
    shard: GroupId,
    entry: &ReleaseEntry,
) -> Result<(), Setback> {
    let (agenda, gone) = (turn.node.counter.agenda(), "no node has its numbers");
    let key = turn.node.log.borrow().catalog.drafter(entry).cloned().ok_or(gone)?;
    let is_told = |catalog: &Catalog| catalog.draft_is_lost(entry) || given_up::is_logged(catalog, entry);
    if is_told(&turn.node.log.borrow().catalog) {
        return Ok(());
    }
    let is_free = |slot: &Slot| agenda.unreleased.iter().all(|slots| !slots.contains(*slot));
    let slot = key.slots.within(entry.slots).iter().find(is_free).ok_or(gone)?;
    log(turn, asked, shard, closes([(key.public, slot)], Closing::Lost), "a release's numbers").await
}

/// Whether each file that is needed of it, and its secret, is on some node.
pub(super) async fn is_whole(
    turn: &Turn,
    name: RootName,
    needs: Needs,
    key: &PublicKey,
) -> Result<bool, Setback> {
    let Some(root) = checkpoints::root(turn.stores(), name).await? else { return Ok(false) };
    let lacks_a_part = |held: BTreeSet<_>| {
        root.parts.iter().any(|part| needs.include(part.kind) && !held.contains(&part.file(name.shard)))
    };
    if lacks_a_part(turn.node.store.list_files().into_iter().collect()) {
        let (held, all_answered) = turn.stores().list().await;
        if lacks_a_part(held) {
            return all_answered.map(|()| false);
        }
    }
    let build = build_of(&turn.node, key).await?;
    Ok(matches!(secure(&turn.node, &build, root.manifest.key).await?, Found::Held))
}

/// Notes that something is missing, and says for how long things have been.
fn missing_for(node: &Node) -> Duration {
    let (mut misses, now) = (lock(&node.counter.misses), Instant::now());
    let run = misses.filter(|(_, last)| now - *last < RUN_ENDS_AFTER);
    now - misses.insert((run.map_or(now, |(first, _)| first), now)).0
}

fn slots_naming(node: &Node, root: RootName) -> Vec<(PublicKey, Slot)> {
    let catalog = &node.log.borrow().catalog;
    let keys = catalog.keys().filter(|key| key.group == root.shard && key.slots.start.day() == root.day);
    let slots = keys.flat_map(|key| key.slots.iter().map(move |slot| (key, slot)));
    slots
        .filter(|(key, slot)| root_at(catalog, key, *slot) == Some(root))
        .map(|(key, slot)| (key.public, slot))
        .collect()
}
