//! Groups that run Raft: their votes, cold starts, sealed logs and watermarks. Nodes have none of those.

mod disks;
mod machines;
mod rollbacks;
mod stories;

use anyhow::ensure;
use deployment::{Core, Options, Process, Topology};

use crate::stage::{GRACE, Stage, eventually};

/// So that every test's aggregators take checkpoints, and restart from them.
const CHECKPOINT_EVERY_BYTES: u64 = 2 << 10;

async fn stage() -> Stage {
    stage_with(CHECKPOINT_EVERY_BYTES, None, false).await
}

async fn stage_with_grace() -> Stage {
    stage_with(CHECKPOINT_EVERY_BYTES, Some(GRACE.as_millis() as u64), false).await
}

async fn stage_on_volatile_disks() -> Stage {
    stage_with(CHECKPOINT_EVERY_BYTES, None, true).await
}

async fn stage_with(
    checkpoint_every_bytes: u64,
    probe_hour_ms: Option<u64>,
    are_disks_volatile: bool,
) -> Stage {
    let with_raft = |mut topology: Topology| {
        let aggregators = topology.machines.iter_mut().filter_map(|machine| machine.aggregator.as_mut());
        aggregators.for_each(|aggregator| aggregator.core = Some(Core::Raft));
        topology
    };
    let options = Options { checkpoint_every_bytes, probe_hour_ms, ..Options::default() };
    Stage::shaped(options, are_disks_volatile, with_raft).await
}

/// Waits until both `survivors` know that the third machine has been dropped.
async fn until_two_vote(stage: &Stage, survivors: [&Process; 2]) {
    eventually("the dead machine's removal", async || {
        for survivor in survivors {
            let replica = stage.cluster.status(survivor).await?.replica.unwrap();
            ensure!(replica.voters.len() == 2, "the voters are {:?}", replica.voters);
        }
        Ok(())
    })
    .await;
}
