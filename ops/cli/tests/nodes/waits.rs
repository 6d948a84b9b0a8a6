//! Conditions that these tests must see before they strike or look, since each server reaches them in its own time.

use anyhow::{Context, Result, ensure};
use deployment::{Process, Role, Service};
use protocol::{Catalog, Hash, Slots};
use segment::{Ballot, NodeId};
use transport::{Client, Party};

use crate::stage::{PATIENCE, Stage, eventually, slot};

/// The way by which its peers reach the store of `node`.
pub fn store_of(stage: &Stage, node: &Process) -> (NodeId, store::Remote) {
    let file = stage.cluster.deployment().machine(&node.node().machine).path().join("node.json");
    let config: node::NodeConfig = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    let client = Client::holding(config.token.shown_to(Party::Aggregator));
    (config.id, store::Remote::new(client, config.id, node.node().address(Service::Main), PATIENCE))
}

/// A receipt needs only two stores, and a segment need not name a third that was briefly away.
pub async fn until_it_has_every_batch(stage: &Stage, node: &Process) {
    let (id, own) = store_of(stage, node);
    let stores = Vec::from_iter(stage.all(Role::Aggregator).iter().map(|it| store_of(stage, it).1));
    eventually("a copy of every batch", async || {
        let logged = stage.segments().await?;
        ensure!(logged.unsealed().all(|it| it.open().stores.contains(&id)), "a segment does not name it");
        for store in &stores {
            for segment in store.list_segments().await?.into_iter().filter(|it| logged.get(*it).is_some()) {
                let (theirs, ours) = (store.list_batches(segment).await?, own.list_batches(segment).await?);
                for (ballot, mut run) in theirs.runs().filter(|(ballot, _)| *ballot != Ballot::FENCE) {
                    ensure!(run.all(|index| ours.contains(ballot, index)), "it lacks some of {segment:?}");
                }
            }
        }
        Ok(())
    })
    .await;
}

/// The ledger replica that the test reads may be behind the one that a front has read.
pub async fn log_once(stage: &Stage, what: &str, holds: impl Fn(&Catalog) -> bool) -> Catalog {
    let read = async || -> Result<_> { Some(stage.log().await?).filter(&holds).context("it is not logged") };
    eventually(what, read).await
}

pub async fn log_with_charge(stage: &Stage, job: Hash, slots: Slots) -> Catalog {
    let is_charged = |log: &Catalog| log.jobs().get(&job).is_some_and(|it| it.releases.contains_key(&slots));
    log_once(stage, "the charge", is_charged).await
}

/// Witnessed time may not leap by a day, and a leap past a day that is not on offer yet leaves its first hours without one.
pub async fn reach(stage: &Stage, hours: impl IntoIterator<Item = u32>) {
    for hour in hours {
        stage.set_clock(hour);
        let (now, tomorrow) = (slot(hour), slot(hour).day().slots().end);
        let has_come =
            |log: &Catalog| log.position().time() >= now.time() && log.current_offer(tomorrow).is_some();
        log_once(stage, "that hour, and the next day's offer", has_come).await;
    }
}
