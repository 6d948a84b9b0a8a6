//! Waiting for a moment at which a fault's outcome does not depend on what was under way.

use std::time::Duration;

use deployment::{Process, Role};
use futures_util::future::join_all;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::TestCluster;

/// Also the time that witnesses are given for requests that had already reached them.
const PAUSE: Duration = Duration::from_millis(200);

/// Leaves the ledger frozen, at a moment when every node serves and every aggregator holds all that any witness has
/// cosigned. False, with the ledger running, if `too_late` comes first.
pub async fn freeze_ledger(cluster: &TestCluster, too_late: &CancellationToken) -> bool {
    while !too_late.is_cancelled() {
        let all = join_all(cluster.present().map(|process| cluster.status(process))).await;
        if all.iter().all(|status| status.as_ref().is_ok_and(|status| status.unready_for().is_none())) {
            // Or the log could grow between the look and the strike.
            cluster.with_role(Role::Ledger).for_each(Process::pause);
            sleep(PAUSE).await;
            let (cosigned, held) =
                (sizes(cluster, Role::Witness).await, sizes(cluster, Role::Aggregator).await);
            if cosigned.zip(held).is_some_and(|(cosigned, held)| cosigned.iter().max() <= held.iter().min()) {
                return true;
            }
            thaw_ledger(cluster);
        }
        sleep(PAUSE).await;
    }
    false
}

/// Wakes those of its replicas that are still alive.
pub fn thaw_ledger(cluster: &TestCluster) {
    cluster.with_role(Role::Ledger).for_each(Process::resume);
}

/// How many entries each node of `role` knows of, if all of them say.
async fn sizes(cluster: &TestCluster, role: Role) -> Option<Vec<u64>> {
    let statuses = join_all(cluster.with_role(role).map(|process| cluster.status(process))).await;
    statuses.into_iter().map(|status| status.ok()?.log_size).collect()
}
