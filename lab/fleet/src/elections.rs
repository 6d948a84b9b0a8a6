//! Counting the aggregators' elections, each of which costs a pause in receipts.

use std::{collections::BTreeMap, sync::Arc};

use deployment::Role;
use futures_util::future::join_all;
use protocol::GroupId;

use crate::{TestCluster, world::World};

/// Returns at the end of the last phase, with how many terms the groups began during the phases. A cold start
/// begins the count of terms anew, so it hides the elections before it.
pub async fn count(world: &World, cluster: Option<&Arc<TestCluster>>) -> Option<u64> {
    let before = terms(cluster?).await;
    world.timeline.until(world.workload.duration_s()).await;
    let after = terms(cluster?).await;
    let of_group = |(group, (generation, term)): (&Option<GroupId>, &(u64, u64))| {
        let (last_generation, last_term) = after.get(group)?;
        match last_generation.checked_sub(*generation)? {
            0 => last_term.checked_sub(*term),
            cold_starts => Some(cold_starts + last_term.saturating_sub(1)),
        }
    };
    before.iter().map(of_group).sum()
}

/// Each group's newest generation and term.
async fn terms(cluster: &TestCluster) -> BTreeMap<Option<GroupId>, (u64, u64)> {
    let ask = async |process| (process, cluster.status(process).await.ok().and_then(|status| status.replica));
    let mut newest = BTreeMap::new();
    for (process, status) in join_all(cluster.with_role(Role::Aggregator).map(ask)).await {
        let Some(status) = status else { continue };
        let known: &mut (u64, u64) = newest.entry(process.node().group).or_default();
        *known = (status.generation, status.term).max(*known);
    }
    newest
}
