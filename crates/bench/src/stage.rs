//! A fresh cluster with its jobs published, and a watcher of its ledger.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use deployment::{Binaries, Shape};
use fleet::{TestCluster, jobs::Jobs, workload::Workload};
use host::ClockPlan;
use protocol::{Build, Catalog, CheckedJob, CheckedOffer, Entry, Hash, Slot, Slots};
use tempfile::TempDir;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::Scenario;

/// About as many entries as a day of closes, releases, keys and offers adds to the ledger.
const ENTRIES_IN_A_DAY: u64 = 150;
/// For anything that the cluster should do without being hurried.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);

const POLL: Duration = Duration::from_millis(20);

pub(crate) struct Stage {
    pub cluster: TestCluster,
    pub jobs: Vec<Arc<CheckedJob>>,
    /// The slots that the load falls in.
    pub slots: Slots,
    /// The size of the log a day ago, when it already held the jobs.
    pub yesterday: u64,
    pub catalog: watch::Receiver<Catalog>,
    _watcher: JoinSet<()>,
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
        let (trust, ledger) = (Arc::new(cluster.deployment().trust()?), cluster.deployment().ledger()?);

        // The first is the fleet's own job by serial number, which no real deployment has.
        let jobs = Jobs::compile(workload, first)?.planned.into_iter().skip(1).map(|planned| planned.job);
        let jobs: Vec<_> = jobs.map(|job| job.check(&trust).map(Arc::new)).collect::<Result<_, _>>()?;
        ledger.append(&jobs.iter().map(|job| Entry::Job((***job).clone())).collect::<Vec<_>>()).await?;

        let (sender, catalog) = watch::channel(Catalog::new(trust.clone()));
        let mut watcher = JoinSet::new();
        watcher.spawn(async move {
            loop {
                let position = sender.borrow().position().clone();
                match ledger.follow(position, &trust.ledger).await {
                    Ok((advance, _)) => sender.send_modify(|catalog| _ = catalog.advance(advance)),
                    Err(_) => sleep(POLL).await,
                }
            }
        });
        let slots = Slots::starting(first, (24.0 * workload.days).ceil() as u32);
        let mut stage =
            Self { cluster, jobs, slots, yesterday: 0, catalog, _watcher: watcher, _folder: folder };
        let whole = |offer: &Arc<CheckedOffer>| {
            (offer.layout().jobs().len(), offer.keys().len()) == (stage.jobs.len(), scenario.groups.into())
        };
        stage
            .until("an offer of every job", |catalog| catalog.current_offer(first).is_some_and(whole))
            .await?;
        let size = stage.catalog.borrow().position().size();
        stage.yesterday = size;
        stage.log_a_day().await?;
        Ok(stage)
    }

    /// Logs as many entries as a day would, none of which any offer names, and waits until a front serves them.
    pub async fn log_a_day(&self) -> Result<()> {
        let unused = |_| Entry::Build(Build { measurement: Hash(rand::random()), commit: "unused".into() });
        let (day, deployment): (Vec<_>, _) =
            ((0..ENTRIES_IN_A_DAY).map(unused).collect(), self.cluster.deployment());
        let size = self.catalog.borrow().position().size() + ENTRIES_IN_A_DAY;
        deployment.ledger()?.append(&day).await?;
        let api = deployment.api(front::api::Role::Reader)?;
        patiently("the front", async || api.time().await.ok().filter(|time| time.log_size >= size))
            .await
            .map(drop)
    }

    /// Sets the protocol clock to the start of `slot`, with `hour_s` real seconds to an hour.
    pub fn set_clock(&self, slot: Slot, hour_s: f64) -> Result<()> {
        self.cluster.set_clock(&ClockPlan::starting_now(slot.time(), 3600.0 / hour_s))
    }

    /// Waits for the ledger to show `what`.
    pub async fn until(&self, what: &str, holds: impl FnMut(&Catalog) -> bool) -> Result<()> {
        let mut catalog = self.catalog.clone();
        let shown = timeout(PATIENCE, catalog.wait_for(holds)).await.map(drop);
        self.cluster.check_alive()?;
        shown.with_context(|| format!("the ledger did not show {what} within {PATIENCE:?}"))
    }

    /// The CPU time that every server process has used, by role.
    pub fn cpu(&self) -> std::collections::BTreeMap<&'static str, Duration> {
        let used = |role| self.cluster.with_role(role).map(|process| process.usage().cpu).sum();
        deployment::Role::ALL.into_iter().map(|role| (role.name(), used(role))).collect()
    }
}

/// Asks `look` again and again until it finds `what`.
pub(crate) async fn patiently<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> Result<T> {
    let polling = async {
        loop {
            match look().await {
                Some(found) => return found,
                None => sleep(POLL).await,
            }
        }
    };
    timeout(PATIENCE, polling).await.with_context(|| format!("gave up waiting for {what} after {PATIENCE:?}"))
}
