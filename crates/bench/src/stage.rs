//! A fresh cluster on this machine, with its jobs published.

use std::time::Duration;

use anyhow::Result;
use deployment::{Binaries, Shape};
use fleet::{TestCluster, workload::Workload};
use host::ClockPlan;
use protocol::Slot;
use tempfile::TempDir;

use crate::{Scenario, collection::Collection};

pub(crate) struct Stage {
    pub cluster: TestCluster,
    /// The size of the log a day ago, when it already held the jobs.
    pub yesterday: u64,
    collection: Collection,
    _folder: TempDir,
}

impl Stage {
    /// Returns with the clock at a midnight, and running at its natural speed.
    pub async fn set_up(scenario: &Scenario, workload: &Workload) -> Result<Self> {
        let (folder, first) = (tempfile::tempdir()?, Slot::at(host::real_ms() / 1000).day().slots().start);
        let shape = Shape { groups: scenario.groups, fronts: scenario.fronts, ..Shape::default() };
        let (cores, plan) = (Some(&scenario.cores.servers[..]), ClockPlan::starting_now(first.time(), 1.0));
        let cluster =
            TestCluster::start_on(cores, folder.path(), shape, Binaries::current()?, &plan, false, None)
                .await?;
        let collection = Collection::watch(cluster.deployment().clone(), workload, first)?;
        let published = collection.publish().await;
        cluster.check_alive().and(published)?;
        Ok(Self { cluster, yesterday: collection.yesterday(), collection, _folder: folder })
    }

    /// Sets the protocol clock to the start of `slot`, with `hour_s` real seconds to an hour.
    pub fn set_clock(&self, slot: Slot, hour_s: f64) -> Result<()> {
        self.cluster.set_clock(&ClockPlan::starting_now(slot.time(), 3600.0 / hour_s))
    }

    /// The CPU time that every server process has used, by role.
    pub fn cpu(&self) -> std::collections::BTreeMap<&'static str, Duration> {
        let used = |role| self.cluster.with_role(role).map(|process| process.usage().cpu).sum();
        deployment::Role::ALL.into_iter().map(|role| (role.name(), used(role))).collect()
    }
}

impl std::ops::Deref for Stage {
    type Target = Collection;

    fn deref(&self) -> &Collection {
        &self.collection
    }
}
