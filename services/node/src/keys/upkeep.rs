//! An enclave's chores: reading the log, getting a fresh time and any key that it lacks, and erasing what nothing needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use aggregator::{Request, api::SealingKeyId};
use enclave_host::is_unknown_request;
use futures_util::{StreamExt, future::join_all, stream};
use protocol::{Day, Entry, Slot};
use segment::NodeId;
use tokio::time::{sleep, timeout};

use super::{
    Build,
    holdings::{Holdings, has_same_keys},
    peers::Other,
};
use crate::{Node, absence::Roll};

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// How many nodes are asked at once for what our triple lacks.
const ASKED_AT_ONCE: usize = 4;

/// Runs for ever.
pub(super) async fn run(node: &Node, build: &Build) {
    tokio::join!(
        follow(node, build),
        keep_in_step(node, build),
        search_further(node, build),
        log_nonces(node, build),
        keep_synced(build),
        spend_days(node, build),
        erase_released_counts(node, build),
    );
}

/// Shows the enclave the log, and works out what that needs of it.
async fn follow(node: &Node, build: &Build) {
    let (mut log, mut configuration) = (node.log.subscribe(), node.configuration.subscribe());
    let mut judged = None;
    loop {
        let (configured, read) = (configuration.borrow_and_update().clone(), *build.log_size.borrow());
        let (update, needs) = {
            let log = log.borrow_and_update();
            let position = log.catalog.position();
            let inputs = (position.size(), Slot::at(position.time()), configured.version);
            let needs = (judged.replace(inputs) != Some(inputs)).then(|| {
                let holdings = build.holdings.borrow();
                let (mut needs, is_shard) = (holdings.needs.clone(), |it| configured.document.is_shard(it));
                needs.update(&log.catalog, build.measurement, is_shard, &holdings.held.sealing_keys);
                needs
            });
            (log.since(read), needs)
        };
        let size = update.size;
        if !update.checkpoint.is_empty()
            && let Err(why) = build.enclave.call::<()>(Request::FollowLog(update)).await
        {
            tracing::warn!("its enclave does not take the log: {why}");
            judged = None;
        } else {
            _ = build.describe().await;
            let triple = configured.document.triple_of(node.config.id.0);
            build.holdings.send_modify(|holdings| {
                holdings.triple =
                    triple.into_iter().flat_map(|(_, it)| it.nodes.keys().copied().map(NodeId)).collect();
                needs.into_iter().for_each(|needs| holdings.needs = needs);
            });
            build.log_size.send_replace(size);
        }
        tokio::select! {
            _ = log.changed() => {}
            _ = configuration.changed() => {}
        }
    }
}

/// Compares keyrings with each other node of the triple. Each has a loop of its own, so one that hangs holds nothing up.
async fn keep_in_step(node: &Node, build: &Build) {
    let (mut configuration, mut holdings) = (node.configuration.subscribe(), build.holdings.subscribe());
    loop {
        configuration.mark_unchanged();
        let triple = holdings.borrow().triple.clone();
        let peers = Other::in_triple(node, build);
        tokio::select! {
            _ = join_all(peers.iter().map(|peer| keep_in_step_with(node, build, peer))), if !peers.is_empty() => {}
            _ = configuration.changed() => {}
            _ = holdings.wait_for(|it| it.triple != triple) => {}
        }
    }
}

async fn keep_in_step_with(node: &Node, build: &Build, peer: &Other<'_>) {
    let mut pause = FIRST_PAUSE;
    loop {
        let needed = build.holdings.borrow().needs.names.clone();
        if let Err(why) = peer.learn_from().await {
            tracing::debug!("node {} does not say which keys it has: {why}", peer.id.0);
        }
        sleep(pause).await;
        let is_waiting = build.holdings.borrow().is_waiting();
        pause = if is_waiting { LONGEST_PAUSE.min(2 * pause) } else { FIRST_PAUSE };
        let has_news = |it: &Holdings| it.is_waiting() || it.needs.names != needed;
        _ = timeout(node.silence() / 6, until(build, has_news)).await;
    }
}

/// Asks every node for the keys, or the fresh time, that our own triple has not given.
async fn search_further(node: &Node, build: &Build) {
    let is_wanting = |it: &Holdings| it.is_stale() || it.missing().next().is_some();
    let mut pause = FIRST_PAUSE;
    loop {
        until(build, is_wanting).await;
        let roll = Roll::of(node);
        let (wanted, mut others) =
            (Vec::from_iter(build.holdings.borrow().missing()), Other::on(&roll, node, build));
        // So that not all nodes begin with the same few.
        others.sort_by_key(|other| other.id.0.wrapping_sub(node.config.id.0));
        let asking = Vec::from_iter(others.iter().map(Other::learn_from));
        let mut asking = stream::iter(asking).buffer_unordered(ASKED_AT_ONCE);
        let mut answered = 0;
        while is_wanting(&build.holdings.borrow())
            && let Some(outcome) = asking.next().await
        {
            answered += usize::from(outcome.is_ok());
        }
        let lacks_some = build.holdings.borrow().missing().next().is_some();
        let have_all_answered = lacks_some && answered == others.len() && roll.confirm(node).await.is_ok();
        build.holdings.send_modify(|it| {
            it.sought_in_vain = it.missing().filter(|it| wanted.contains(it)).collect();
            it.have_all_answered = have_all_answered;
        });
        // A key that is lost is missed until its day is finished.
        pause = if is_wanting(&build.holdings.borrow()) {
            (node.silence() / 6).min(2 * pause)
        } else {
            FIRST_PAUSE
        };
        _ = timeout(pause, until(build, |it| it.missing().any(|name| !wanted.contains(&name)))).await;
    }
}

/// A checkpoint that holds an enclave's nonce is newer than its start. That is the only fresh time when no peer has one.
async fn log_nonces(node: &Node, build: &Build) {
    loop {
        until(build, Holdings::is_stale).await;
        sleep(LONGEST_PAUSE).await;
        let held = build.holdings.borrow().held.clone();
        let nonces =
            BTreeSet::from_iter(held.stale.into_values().chain((!held.is_fresh).then_some(build.nonce)));
        let nonces = Vec::from_iter(nonces.into_iter().map(Entry::Nonce));
        if !nonces.is_empty()
            && let Err(why) = node.ledger.append(&nonces).await
        {
            tracing::debug!("its enclave's nonce is not logged yet: {why}");
        }
    }
}

/// Erases the secrets that are spent, however often a peer brings them back, and keeps the disk equal to the enclave.
async fn keep_synced(build: &Build) {
    let spent = |it: &Holdings| {
        BTreeSet::from_iter(it.held.sealing_keys.iter().copied().filter(|id| it.needs.is_spent(id)))
    };
    let mut complained = false;
    loop {
        until(build, |it| {
            !spent(it).is_empty()
                || !it.synced.get(&build.node).is_some_and(|disk| has_same_keys(disk, &it.held))
        })
        .await;
        let erase = Request::EraseSecrets(spent(&build.holdings.borrow()));
        let outcome = async { build.enclave.call::<()>(erase).await.and(build.sync().await) }.await;
        if let Err(why) = &outcome {
            if !complained {
                tracing::warn!("its keyring cannot be written: {why}");
            }
            sleep(LONGEST_PAUSE).await;
        }
        complained = outcome.is_err();
    }
}

/// A day's last secrets may seal a draft that has been charged. They go once the ledger has its numbers.
async fn spend_days(node: &Node, build: &Build) {
    let due = |it: &Holdings| it.needs.awaiting_drafts(Slot::at(it.held.time));
    loop {
        until(build, |it| !due(it).is_empty()).await;
        let days = due(&build.holdings.borrow());
        if let Ok(unstored) = node.unstored_releases().await {
            let log = node.log.borrow();
            build.holdings.send_modify(|it| it.needs.spend(&log.catalog, days, &unstored));
        }
        sleep(node.silence() / 6).await;
    }
}

/// The enclave decides which, by its own log. Its keyring on the disk must then lose their secrets too.
async fn erase_released_counts(node: &Node, build: &Build) {
    let (mut synced, mut log_size) = (BTreeMap::<SealingKeyId, Day>::new(), build.log_size.subscribe());
    while log_size.changed().await.is_ok() {
        match build.enclave.call(Request::EraseReleasedCounts).await {
            Ok(left) if left != synced && build.file.rewrite().await.is_ok() => synced = left,
            Err(why) if is_unknown_request(&why) => return,
            _ => {}
        }
        sleep(node.silence() / 6).await;
    }
}

async fn until(build: &Build, holds: impl FnMut(&Holdings) -> bool) {
    _ = build.holdings.subscribe().wait_for(holds).await;
}
