//! The jobs of a measurement on some deployment: publishing them, watching its ledger, and checking their releases.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use deployment::Deployment;
use fleet::workload::Workload;
use protocol::{
    Build, Catalog, CheckedJob, CheckedOffer, Entry, Hash, Release, ReleaseStatus, Scheduled, Slot, Slots,
    decode,
};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout, timeout_at},
};

use crate::{Scenario, tally::Tally};

/// About as many entries as a day of closes, releases, keys and offers adds to the ledger.
pub(crate) const ENTRIES_IN_A_DAY: u64 = 150;
/// For anything that the cluster should do without being hurried.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);

const POLL: Duration = Duration::from_millis(20);

pub(crate) struct Collection {
    pub deployment: Deployment,
    /// The slots that the load falls in.
    pub slots: Slots,
    pub catalog: watch::Receiver<Catalog>,
    jobs: Vec<Arc<CheckedJob>>,
    _watcher: JoinSet<()>,
}

impl Collection {
    /// Starts to watch the ledger, for a run of `workload` from the slot `first`.
    pub fn watch(
        deployment: Deployment,
        scenario: &Scenario,
        workload: &Workload,
        first: Slot,
    ) -> Result<Self> {
        let (trust, ledger) = (Arc::new(deployment.trust()?), deployment.ledger()?);
        let jobs = scenario.jobs(workload, first)?.into_iter();
        let jobs = jobs.map(|job| job.check(&trust).map(Arc::new)).collect::<Result<_, _>>()?;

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
        Ok(Self { deployment, slots, catalog, jobs, _watcher: watcher })
    }

    /// Logs the jobs and, once they are on offer, a day's worth of entries.
    pub async fn publish(&self) -> Result<()> {
        let jobs: Vec<_> = self.jobs.iter().map(|job| Entry::Job((***job).clone())).collect();
        self.deployment.ledger()?.append(&jobs).await?;
        self.until_offered().await?;
        self.log_a_day().await
    }

    /// Waits for an offer of every job, with a key from every group.
    pub async fn until_offered(&self) -> Result<()> {
        let mut groups: Vec<_> =
            self.deployment.topology()?.nodes().iter().filter_map(|node| node.group).collect();
        groups.dedup();
        let whole = |offer: &Arc<CheckedOffer>| {
            (offer.layout().jobs().len(), offer.keys().len()) == (self.jobs.len(), groups.len())
        };
        self.until("an offer of every job", |catalog| {
            catalog.current_offer(self.slots.start).is_some_and(whole)
        })
        .await
    }

    /// Logs as many entries as a day would, none of which any offer names, and waits until a front serves them.
    pub async fn log_a_day(&self) -> Result<()> {
        let unused = |_| {
            Entry::Build(Build {
                measurement: Hash(rand::random()),
                commit: "unused".into(),
                compilers: Vec::new(),
            })
        };
        let (day, deployment): (Vec<_>, _) = ((0..ENTRIES_IN_A_DAY).map(unused).collect(), &self.deployment);
        let size = self.catalog.borrow().position().size() + ENTRIES_IN_A_DAY;
        deployment.ledger()?.append(&day).await?;
        let api = deployment.api(front::api::Role::Reader)?;
        patiently("the front", async || api.time().await.ok().filter(|time| time.log_size >= size)).await?;
        self.until("a day's entries", |catalog| catalog.position().size() >= size).await
    }

    /// The jobs.
    pub fn jobs(&self) -> &[Arc<CheckedJob>] {
        &self.jobs
    }

    /// The size of the log, as far as it has been read.
    pub fn log_size(&self) -> u64 {
        self.catalog.borrow().position().size()
    }

    /// Its size a day's worth of entries ago.
    pub fn yesterday(&self) -> u64 {
        self.log_size().saturating_sub(ENTRIES_IN_A_DAY).max(1)
    }

    /// A slot by which every release of the [`schedule`](Self::schedule) is due.
    pub fn afterwards(&self) -> Slot {
        self.schedule().map(|(_, release)| release.slots.end).fold(self.slots.end, Slot::max).plus(2)
    }

    /// Waits for the last slots to close. Returns every release, in the order of the jobs' schedules, and the time
    /// from the last close to the last of them.
    pub async fn releases(&self) -> Result<(Vec<Release>, Duration)> {
        let closed =
            |catalog: &Catalog| self.schedule().all(|(job, release)| is_closed(catalog, job, &release));
        self.until("the last slots closed", closed).await?;
        let (began, api) = (Instant::now(), self.deployment.api(front::api::Role::Reader)?);
        let mut releases = Vec::new();
        for (job, release) in self.schedule() {
            let read = async || api.raw_release(job.id(), release.slots).await.ok();
            releases.push(decode::<protocol::AttestedRelease>(&patiently("a release", read).await?)?.release);
        }
        Ok((releases, began.elapsed()))
    }

    /// Reads each release as it falls due, until `end`. Returns how many that was.
    pub async fn read_releases_until(&self, end: Instant) -> Result<usize> {
        let (api, mut read) = (self.deployment.api(front::api::Role::Reader)?, 0);
        let mut schedule = Vec::from_iter(self.schedule());
        schedule.sort_by_key(|(_, release)| release.slots.end);
        let reading = async {
            for (job, release) in &schedule {
                _ = self.catalog.clone().wait_for(|catalog| is_closed(catalog, job, release)).await;
                while api.raw_release(job.id(), release.slots).await.is_err() {
                    sleep(POLL).await;
                }
                read += 1;
            }
        };
        _ = timeout_at(end.into(), reading).await;
        Ok(read)
    }

    /// Fails unless `releases` agree with `tally`. Returns how many numbers had no room for error.
    pub fn check(&self, releases: &[Release], tally: &Tally) -> Result<u64> {
        let checks = self
            .schedule()
            .zip(releases)
            .map(|((job, scheduled), release)| tally.check(job, &scheduled, release));
        checks.sum::<Result<u64>>().context("a release is wrong")
    }

    /// The releases that cover any of the load's slots.
    pub fn schedule(&self) -> impl Iterator<Item = (&CheckedJob, Scheduled<'_>)> {
        let all =
            self.jobs.iter().flat_map(|job| job.schedule().into_iter().map(move |release| (&**job, release)));
        all.filter(|(_, release)| release.slots.overlaps(self.slots))
    }

    /// Waits until the ledger shows `what`.
    pub async fn until(&self, what: &str, holds: impl FnMut(&Catalog) -> bool) -> Result<()> {
        self.until_within(PATIENCE, what, holds).await
    }

    /// The same, for something that may take up to `limit`.
    pub async fn until_within(
        &self,
        limit: Duration,
        what: &str,
        holds: impl FnMut(&Catalog) -> bool,
    ) -> Result<()> {
        let mut catalog = self.catalog.clone();
        let shown = timeout(limit, catalog.wait_for(holds)).await.map(drop);
        shown.with_context(|| format!("the ledger did not show {what} within {limit:?}"))
    }
}

fn is_closed(catalog: &Catalog, job: &CheckedJob, release: &Scheduled<'_>) -> bool {
    let logged = catalog.jobs().get(&job.id());
    logged.is_some_and(|logged| !matches!(catalog.standing(logged, release), ReleaseStatus::Open))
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
