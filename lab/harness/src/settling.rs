//! When a cluster has come to rest, so that a test's first step meets no work of the start's.
//!
//! For a second or so after the start, and after each change of hour, the ledger's probes commit empty batches. The floor may
//! then rise, and every node opens a new segment and seals its old one.

use std::time::Duration;

use anyhow::{Result, ensure};
use deployment::{Cluster, Role};
use protocol::{LogPosition, Slot, decode};
use segment::Segments;
use transport::{Bytes, Method};

const TIMEOUT: Duration = Duration::from_secs(5);

/// Fails while any proposer still probes a shard, or the floor has yet to follow.
pub async fn check_probed(cluster: &Cluster) -> Result<()> {
    let (ledger, (segments, _, time)) = (cluster.deployment().ledger()?, replay(cluster).await?);
    let proposers = ledger.replicas();
    for shard in ledger.configuration().await?.document.shards() {
        let path = format!("{}/{}", probe::FLOOR_PATH, shard.0);
        for proposer in proposers.addresses() {
            let answer = proposers.client().call(Method::GET, proposer, &path, Bytes::new(), TIMEOUT).await?;
            ensure!(decode::<Slot>(&answer.ok()?.body)? >= Slot::at(time), "{proposer} still probes {shard}");
        }
        ensure!(segments.floor() == Slot::first_not_due(time), "the floor has yet to rise");
    }
    Ok(())
}

/// Fails unless every server is ready and has read the whole log, and each node has one segment, which names its whole triple
/// and all but the `hidden_keepers`. Then uploads need the ledger no more.
pub async fn check_whole(cluster: &Cluster, hidden_keepers: usize) -> Result<()> {
    let document = cluster.deployment().ledger()?.configuration().await?.document;
    let (segments, size, _) = replay(cluster).await?;
    for (triple, node) in document.triples.values().flat_map(|it| it.nodes.keys().map(move |id| (it, *id))) {
        let own = Vec::from_iter(segments.unsealed().map(|it| it.open()).filter(|it| it.node.0 == node));
        let is_whole = |open: &segment::Open| {
            open.stores.len() == triple.nodes.len()
                && open.keepers.iter().filter(|it| it.is_none()).count() == hidden_keepers
                && open.segment.first_slot == segments.floor()
        };
        ensure!(matches!(own[..], [open] if is_whole(open)), "node {node} has the segments {own:?}");
    }
    for process in cluster.present().filter(|it| !matches!(it.node().role, Role::Issuer)) {
        let (name, status) = (&process.node().name, cluster.status(process).await?);
        ensure!(status.waiting_for().is_none(), "{name} waits for {:?}", status.waiting_for());
        ensure!(process.node().role == Role::Keeper || status.log_size >= Some(size), "{name} is behind");
    }
    ensure!(cluster.deployment().ledger()?.reading().await?.log_size == size, "the log still grows");
    Ok(())
}

/// With the log's size and witnessed time.
async fn replay(cluster: &Cluster) -> Result<(Segments, u64, u64)> {
    let (ledger, trust) = (cluster.deployment().ledger()?, cluster.deployment().trust()?);
    let (news, witnessed) = ledger.follow(LogPosition::default(), &trust.ledger).await?;
    let mut segments = Segments::default();
    news.entries().iter().try_for_each(|entry| segments.push(entry))?;
    Ok((segments, witnessed.checkpoint().size, witnessed.time()))
}
