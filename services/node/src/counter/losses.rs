//! Saying in the log that slots are lost, once **every** node has said that it lacks something that they need.
//!
//! A silent node may have the only copy. Releases wait for it, or for `tally machine lost`.

use std::{collections::BTreeSet, time::Duration};

use ledger_client::given_up;
use protocol::{Catalog, Close, Closing, Entry, GroupId, PublicKey, ReleaseEntry, Slot};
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
    absence::{Nowhere, Sought},
    keys::secure,
    node::Setback,
};

/// Nodes answer at slightly different moments, and a loss cannot be taken back. So the first of a run is asked about again
/// after this long. By then, nodes that have just come back have also sealed what they had open, which fixes how far it reaches.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
const RUN_ENDS_AFTER: Duration = Duration::from_secs(60);

/// Logs the `lost` slots, for want of `what`. A failure means that the nodes must be asked again.
pub(super) async fn log(
    turn: &Turn,
    _: Nowhere,
    shard: GroupId,
    lost: Vec<Close>,
    what: &str,
) -> Result<(), Setback> {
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
    let (mut proof, mut lost) = (None, Vec::new());
    for root in roots {
        let slots = slots_naming(&turn.node, *root);
        let Some((key, _)) = slots.first() else { break };
        let Err(nowhere) = find_whole(turn, *root, *needs, key).await? else { break };
        proof = Some(nowhere);
        lost.extend(slots);
    }
    let Some(nowhere) = proof else { return Ok(()) };
    lost.sort();
    log(turn, nowhere, roots[0].shard, closes(lost, Closing::Lost), "the checkpoint").await
}

/// Tells readers that a charged release will not come. The log says that by the loss of one of its coordinator's slots.
/// That would also end every other release of the slot, so it waits for those.
pub(super) async fn strand(
    turn: &Turn,
    nowhere: Nowhere,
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
    log(turn, nowhere, shard, closes([(key.public, slot)], Closing::Lost), "a release's numbers").await
}

/// Looks for each file that is needed of it, and for its secret.
pub(super) async fn find_whole(
    turn: &Turn,
    name: RootName,
    needs: Needs,
    key: &PublicKey,
) -> Result<Sought<()>, Setback> {
    let root = match checkpoints::root(turn.stores(), name).await? {
        Ok(root) => root,
        Err(nowhere) => return Ok(Err(nowhere)),
    };
    let lacks_a_part = |held: BTreeSet<_>| {
        root.parts.iter().any(|part| needs.include(part.kind) && !held.contains(&part.file(name.shard)))
    };
    if lacks_a_part(turn.node.store.list_files().into_iter().collect()) {
        let (held, all_answered) = turn.stores().list().await;
        if lacks_a_part(held) {
            return all_answered?.confirm(&turn.node).await.map(Err);
        }
    }
    let build = build_of(&turn.node, key).await?;
    secure(&turn.node, &build, root.manifest.key).await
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
