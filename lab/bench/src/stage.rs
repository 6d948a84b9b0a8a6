//! A fresh cluster on this machine, with its jobs published.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use deployment::{Binaries, Process, Role, Service, Shape};
use fleet::{ClusterOptions, TestCluster, workload::Workload};
use platform::{ClockPlan, Leg, real_ms};
use protocol::{Day, GroupId, Slot};
use tempfile::TempDir;
use transport::{Bytes, Client, Method};

use crate::{
    Scenario,
    collection::{Collection, PATIENCE, patiently},
    issuing::Issuing,
    mint::MINT,
};

pub(crate) struct Stage {
    pub cluster: TestCluster,
    /// The size of the log a day ago, when it already held the jobs.
    pub yesterday: u64,
    /// With tokens on, the issuer that serves the phones' fetches.
    pub issuing: Option<Issuing>,
    collection: Collection,
    clock: RefCell<ClockPlan>,
    _folder: TempDir,
}

impl Stage {
    /// Returns with the clock at a midnight, and running at its natural speed.
    pub async fn set_up(scenario: &Scenario, workload: &Workload) -> Result<Self> {
        let (folder, length) = (tempfile::tempdir()?, scenario.days_per_token);
        let (next_run, days) = (length.run_of(Slot::at(real_ms() / 1000).day()), workload.days.ceil() as u32);
        let Scenario { groups, fronts, tokens, .. } = *scenario;
        ensure!(
            !tokens || days <= length.days_offered_ahead(),
            "the issuer gives no tokens {days} simulated days ahead; raise --hour-s"
        );
        let first = Day(next_run.0 - days).slots().start;
        // The load's days lie beyond the keys that the issuer publishes at its start, so that they can have the mint's.
        let days_early = if tokens { issuer::days_published_ahead(length) + length.days() } else { 0 };
        let mut plan = ClockPlan::starting_now(Day(first.day().0 - days_early).slots().start.time(), 1.0);
        let shape = Shape { groups, fronts, tokens, relays: scenario.relays(), ..Shape::default() };
        let options = ClusterOptions {
            shape,
            cpus: Some(&scenario.cores.servers),
            days_per_token: Some(length),
            ..ClusterOptions::default()
        };
        let cluster = TestCluster::start(folder.path(), Binaries::current()?, &plan, options).await?;
        let mut issuing = None;
        if tokens {
            MINT.publish(cluster.deployment(), first.day().0..=next_run.0 - 1).await?;
            plan = ClockPlan::starting_now(first.time(), 1.0);
            cluster.set_clock(&plan)?;
            issuing = Some(Issuing::of(cluster.deployment(), next_run).await?);
        }
        let collection = Collection::watch(cluster.deployment().clone(), scenario, workload, first)?;
        let published = collection.publish().await;
        cluster.check_alive().and(published)?;
        // A relay's view is from before all that, and would last another minute.
        cluster.with_role(Role::Relay).try_for_each(Process::restart)?;
        // The issuer does not call itself ready, since one run's key is the mint's.
        for relay in cluster.with_role(Role::Relay) {
            let ready =
                async || cluster.status(relay).await.ok().filter(|status| status.waiting_for().is_none());
            patiently("a relay", ready).await?;
        }
        Ok(Self {
            cluster,
            yesterday: collection.yesterday(),
            issuing,
            collection,
            clock: plan.into(),
            _folder: folder,
        })
    }

    /// Runs the protocol clock on for `seconds`, with `hour_s` real seconds to an hour, and then stops it.
    pub fn run_clock(&self, seconds: f64, hour_s: f64) -> Result<()> {
        let mut plan = ClockPlan::starting_now(self.clock.borrow().at(real_ms()), 3600.0 / hour_s);
        let from_real_ms = real_ms() + (seconds * 1e3) as u64;
        plan.legs.push(Leg { from_real_ms, protocol_s: plan.at(from_real_ms), speed: 0.0 });
        self.set_clock(plan)
    }

    /// Moves the clock to the start of `slot`.
    pub fn jump_to(&self, slot: Slot) -> Result<()> {
        self.set_clock(ClockPlan::starting_now(slot.time(), 1.0))
    }

    /// Moves the clock to when every release is due.
    pub fn end_the_jobs(&self) -> Result<()> {
        let time = self.afterwards().time().max(self.clock.borrow().at(real_ms()));
        self.set_clock(ClockPlan::starting_now(time, 1.0))
    }

    /// The CPU time that the servers of each role have used so far.
    pub fn cpu_by_role(&self) -> BTreeMap<&'static str, Duration> {
        self.cluster.cpu_by_role()
    }

    /// The same, since it was `before`.
    pub fn cpu_since(&self, before: &BTreeMap<&'static str, Duration>) -> BTreeMap<&'static str, Duration> {
        self.cluster.cpu_since(before)
    }

    /// The most memory that any process of `role` has held.
    pub fn peak_mb(&self, role: Role) -> u64 {
        self.cluster.peak_rss_bytes(role) / 1_000_000
    }

    /// The first group's leader.
    pub async fn leader(&self) -> Result<&Process> {
        patiently("a leader", async || self.cluster.leader(Some(GroupId(0))).await).await
    }

    /// The value of `process`'s metric `name`.
    pub async fn metric(&self, process: &Process, name: &str) -> Result<u64> {
        let client = Client::holding(self.deployment.operator_token()?.for_metrics());
        let address = process.node().address(Service::Status);
        let page = client.call(Method::GET, &address, "/metrics", Bytes::new(), PATIENCE).await?.ok()?.body;
        let value =
            str::from_utf8(&page)?.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
        value.with_context(|| format!("{} has no metric {name}", process.node().name))
    }

    fn set_clock(&self, plan: ClockPlan) -> Result<()> {
        self.cluster.set_clock(&plan)?;
        self.clock.replace(plan);
        Ok(())
    }
}

impl std::ops::Deref for Stage {
    type Target = Collection;

    fn deref(&self) -> &Collection {
        &self.collection
    }
}
