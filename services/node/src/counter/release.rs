//! Making a release: **draft** it and store the sealed numbers, **charge** their hash, and **publish** whichever draft the
//! ledger charged. Any node can take up any step, and the numbers are the same.

use aggregator::{Request, api::LOG};
use bytes::Bytes;
use enclave_host::preparing::{Due, prepare};
use ledger_client::Visibility;
use protocol::{Entry, GroupId, Hash, ReleaseEntry, ReleaseStatus, Slots, Subject, chip_id, coordinator};
use store::FileName;

use super::{
    build_of,
    files::{Label, decode_draft, encode_draft, numbers_of},
    lock, losses,
    partials::Errands,
    retention::{is_kept, standing},
    turns::Turn,
};
use crate::{
    Node,
    absence::Sought,
    keys::{draft_secret, secure},
    node::Setback,
};

pub(super) async fn draft(turn: &Turn, shard: GroupId, job: Hash, slots: Slots) -> Result<(), Setback> {
    let node = &turn.node;
    let due = {
        let catalog = &node.log.borrow().catalog;
        let Some(ReleaseStatus::Ready(keys)) = standing(catalog, job, slots) else { return Ok(()) };
        Due { state: LOG, job: catalog.jobs()[&job].job.clone(), slots, keys }
    };
    let key = coordinator(job, slots, &due.keys).ok_or("no build may read all its keys")?;
    let build = build_of(node, &key.public).await?;
    require_readable(turn, &due).await?;
    let last_day = due.keys.iter().map(|key| key.slots.start.day()).fold(key.slots.start.day(), Ord::max);
    let secret = draft_secret(node, &build, last_day).await?;
    let (entry, sealed) = {
        let _room =
            if due.job.is_small() { &node.counter.drafts } else { &node.counter.sorts }.acquire().await?;
        prepare(&build.enclave, &due, &Errands::new(turn.stores(), build.measurement, secret, slots)).await?
    };
    turn.put(shard, Label::of_draft(&entry), encode_draft(&sealed)).await;
    // Commit point. Crash earlier: no number has left, and the noise is drawn afresh. Crash later: any node reveals these.
    turn.log(shard, &[Entry::Release(entry)]).await;
    Ok(())
}

/// The stores keep the revealed numbers in place of the draft. Those need no secret and no build, so both can go.
pub(super) async fn publish(turn: &Turn, shard: GroupId, entry: &ReleaseEntry) -> Result<(), Setback> {
    let node = &turn.node;
    let _room = node.counter.publications.acquire().await?;
    let numbers = match numbers(turn, shard, entry).await? {
        Ok(numbers) => numbers,
        Err(nowhere) if node.unstored_releases().await?.contains(&entry.numbers) => {
            return losses::strand(turn, nowhere, shard, entry).await;
        }
        // The ledger has them, and the secret of our draft has been erased.
        Err(_) => {
            for draft in own_drafts(node, entry) {
                node.store.delete_file(draft).await?;
            }
            return Ok(());
        }
    };
    // So that the task outlasts our draft.
    lock(&node.counter.unstored).insert(entry.numbers, *entry);
    // After an outage of a month, stores may delete the numbers as soon as they have replaced the draft.
    if !is_kept(&node.log.borrow().catalog, entry.slots.end) {
        node.ledger.put_blob(Visibility::Private, numbers.clone()).await?;
    }
    turn.put(shard, Label::Numbers { end: entry.slots.end }, numbers.clone()).await;
    node.ledger.put_blob(Visibility::Private, numbers.clone()).await?;
    tracing::info!(job = %entry.job.short(), slots = %entry.slots, "released");
    lock(&node.counter.unstored).remove(&entry.numbers);
    // Our draft is spent only once they are in this store, and they may have gone to another triple. A failure leaves the task.
    if !own_drafts(node, entry).is_empty() {
        _ = turn.stores().store(node.config.id)?.put_file(numbers_of(entry), numbers).await;
    }
    Ok(())
}

fn own_drafts(node: &Node, entry: &ReleaseEntry) -> Vec<FileName> {
    let draft = Some(Label::of_draft(entry));
    node.store.list_files().into_iter().filter(|name| Label::of(name) == draft).collect()
}

/// They are gone if every node lacks them, and their draft or its secret.
async fn numbers(turn: &Turn, shard: GroupId, entry: &ReleaseEntry) -> Result<Sought<Bytes>, Setback> {
    let (node, revealed, draft) = (&turn.node, numbers_of(entry), Some(Label::of_draft(entry)));
    // One look for both, since a store may swap one for the other at any moment.
    let found = turn.stores().find(shard, |name| *name == revealed || Label::of(name) == draft).await?;
    let name = match found {
        Ok(name) => name,
        Err(nowhere) => return Ok(Err(nowhere)),
    };
    let bytes = turn.stores().get(shard, &name).await?.or(Err("its file has just been deleted"))?;
    if name == revealed {
        return Ok(Ok(bytes));
    }
    let key = node.log.borrow().catalog.drafter(entry).ok_or("it has no coordinator")?.public;
    let (build, sealed) = (build_of(node, &key).await?, decode_draft(&bytes)?);
    match secure(node, &build, sealed.key).await? {
        Ok(()) => Ok(Ok(build.enclave.call(Request::Reveal(LOG, *entry, sealed)).await?)),
        Err(nowhere) => Ok(Err(nowhere)),
    }
}

/// A budget is charged once, so it must not go on numbers that readers would refuse for the build or the chip that quoted them.
async fn require_readable(turn: &Turn, due: &Due) -> Result<(), Setback> {
    let node = &turn.node;
    let endorsers = node.ledger.endorsers().await?;
    let chip = Subject::Chip(chip_id(&node.keys.chip.evidence.certificate));
    let log = node.log.borrow();
    for subject in due.keys.iter().map(|key| Subject::Build(key.build())).chain([chip]) {
        endorsing::require_endorsed_for(subject, due.slots, &endorsers, log.catalog.endorsements().values())
            .map_err(|why| format!("its readers would refuse it, because in the ledger {why}"))?;
    }
    Ok(())
}
