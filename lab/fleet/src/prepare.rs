//! Before the first phase: the ledger's history, the first jobs, and phones that have seen part of either.

use std::{collections::BTreeMap, fs, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use deployment::{Binaries, Deployment};
use front::api;
use ledger_client::Visibility;
use phone::{Limits, MemoryStorage, Phone};
use privacy::{Budget, Fraction};
use protocol::{Entry, Hash, Job, LogPosition, Model, ReleaseKind, Slot, Slots, decode};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    https::{Call, Dialer, Reply},
    jobs::Jobs,
    mirror::Mirror,
    share::Share,
    workload::Workload,
};

/// What a test build's entry says of its source.
pub const TEST_COMMIT: &str = "test";

/// Old checkpoints are drawn from this many evenly spaced points of the history. Each costs a witnessed append.
const POINTS: u32 = 16;
pub(crate) const MOST_ENTRIES_AT_ONCE: usize = 500;

const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(25);
const TIMEOUT: Duration = Duration::from_secs(10);

/// What phones have stored when the run begins.
pub struct Starts {
    /// Shared by all phones.
    pub config: phone::Config,
    /// At points of the history, in order. The last is its end.
    points: Vec<MemoryStorage>,
}

/// The deployment that is being prepared.
struct Site<'a> {
    dialer: Dialer,
    fronts: Vec<String>,
    config: phone::Config,
    mirror: &'a watch::Sender<Mirror>,
    first: Slot,
}

impl Starts {
    /// See [`Traits::history_seen`](crate::population::Traits::history_seen).
    pub fn storage(&self, history_seen: Option<f64>) -> MemoryStorage {
        let point = |seen| self.points[(seen * (self.points.len() - 1) as f64) as usize].clone();
        history_seen.map(point).unwrap_or_default()
    }
}

/// Logs the history and the jobs that exist before the run, and waits until every front offers them. A share that
/// does not lead only waits.
pub async fn prepare(
    workload: &Workload,
    jobs: &Jobs,
    first: Slot,
    deployment: &Deployment,
    mirror: &watch::Sender<Mirror>,
    share: Share,
    relays: &[String],
) -> Result<Starts> {
    let trust = deployment.trust()?;
    let early = || jobs.planned.iter().filter(|planned| planned.publish_h == 0.0);
    let ids = early().map(|planned| Ok(planned.job.clone().check(&trust)?.id()));
    let ids = ids.collect::<Result<Vec<_>>>()?;
    let config = phone::Config::shared(trust, deployment.endorsers()?, Limits::for_tests());
    // Only a disclosure says what a meter held back, and which cohort a phone drew.
    let discloses = jobs.planned.iter().any(|it| it.is_metered || it.job.counters.len() > 1);
    let config = if discloses { config.with_disclosures() } else { config };
    let site = Site {
        dialer: Dialer::new(&*deployment.tls()?),
        fronts: deployment.fronts()?,
        config,
        mirror,
        first,
    };
    if !share.leads() {
        eprintln!("waiting for share 0 to log the first jobs");
        // Across regions, logging 200 jobs takes minutes.
        let logged = || site.mirror.borrow().catalog.job_entries();
        let newest = loop {
            let before = logged();
            match site.phone_that_has_seen(None, &ids).await {
                Err(_) if logged() > before => {}
                outcome => break outcome.context("is share 0 running?")?,
            }
        };
        site.wait_for_relays(relays).await?;
        return Ok(Starts { config: site.config, points: vec![newest] });
    }
    eprintln!("logging {} past entries, and the first jobs", workload.ledger.history);
    let (ledger, api) = (deployment.ledger()?, deployment.api(api::Role::Engineer)?);

    let store =
        async || Ok(ledger.put_blob(Visibility::Public, Bytes::from_static(b"a retired model")).await?);
    let weights = persist("store a model", store).await?;
    crate::past::log_past_terms(workload.ledger.past_days, jobs, first, deployment).await?;
    let history = (0..workload.ledger.history).map(|number| past_entry(number, weights, first));
    let history = history.collect::<Result<Vec<_>>>()?;
    let steps = if workload.ledger.old_checkpoint > 0.0 { POINTS } else { 1 };
    let mut points = vec![site.phone_that_has_seen(None, &[]).await?];
    for step in history.chunks(history.len().div_ceil(steps as usize).max(1)) {
        for entries in step.chunks(MOST_ENTRIES_AT_ONCE) {
            persist("log the history", async || Ok(ledger.append(entries).await?)).await?;
        }
        points.push(site.phone_that_has_seen(step.last().map(Entry::id), &[]).await?);
    }

    for planned in early() {
        let create = async || Ok(api.create_job(&planned.job).await?);
        persist(&format!("publish {}", planned.job.name), create).await?;
    }
    points.push(site.phone_that_has_seen(None, &ids).await?);
    site.wait_for_relays(relays).await?;
    Ok(Starts { config: site.config, points })
}

/// Waits for a deployment that we did not start, checks that it suits the run, and logs a build if it has none
/// and `share` leads.
pub async fn join(deployment: &Deployment, first: Slot, binaries: &Binaries, share: Share) -> Result<()> {
    let trust = deployment.trust()?;
    ensure!(trust.no_noise_jobs, "the fleet needs a test deployment, one that allows jobs without noise");
    let ledger = deployment.ledger()?;
    let read = async || Ok(ledger.follow(LogPosition::default(), &trust.ledger).await?);
    let (log, _) = persist("read the ledger", read).await?;
    ensure!(
        log.time() == first.time(),
        "the deployment's clock says {}, not {}; it must be new, and follow the plan for this workload and start",
        log.time(),
        first.time()
    );
    if share.leads() && !log.entries().iter().any(|entry| matches!(decode(entry), Ok(Entry::Build(_)))) {
        let path = &binaries.aggregator;
        let binary = Bytes::from(fs::read(path).with_context(|| format!("cannot read {}", path.display()))?);
        persist("log the aggregators' build", || deployment.publish_build(binary.clone(), TEST_COMMIT))
            .await?;
    }
    Ok(())
}

/// Repeats `step` until it works, a front refuses it for good, or far too long has passed.
pub async fn persist<T, F: Future<Output = Result<T>>>(what: &str, step: impl Fn() -> F) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    let is_final =
        |error: &anyhow::Error| error.downcast_ref::<api::Error>().is_some_and(|error| !error.is_transient());
    loop {
        match step().await {
            Err(error) if !is_final(&error) && Instant::now() < deadline => sleep(PAUSE).await,
            outcome => return outcome.with_context(|| format!("cannot {what}")),
        }
    }
}

impl Site<'_> {
    /// A phone that has read, from every front, a checkpoint that holds `entry` and an offer of `jobs`.
    async fn phone_that_has_seen(&self, entry: Option<Hash>, jobs: &[Hash]) -> Result<MemoryStorage> {
        let read = async || {
            let needed =
                self.size_that_holds(entry, jobs).context("the ledger does not offer what was logged")?;
            let mut phone = Phone::open(self.config.clone(), MemoryStorage::default())?;
            for front in &self.fronts {
                let step = phone.refresh(self.first.time())?;
                self.dialer.line(front, TIMEOUT).carry(&mut phone, step).await?;
                ensure!(phone.checkpoint().is_some_and(|(seen, _)| seen.size >= needed), "{front} is behind");
            }
            Ok(phone.into_storage())
        };
        persist("bring a phone up to date", read).await
    }

    /// A relay reads the log a moment after the fronts, and turns away a phone that has read further. Asking it for a view
    /// would make it hold its offer for a minute, so it is asked for a proof.
    async fn wait_for_relays(&self, relays: &[String]) -> Result<()> {
        let path = {
            let catalog = &self.mirror.borrow().catalog;
            let offer = catalog.current_offer(self.first).context("the ledger has no offer")?;
            format!("/v1/entry/{}/{}", offer.id(), catalog.position().size())
        };
        for relay in relays {
            let read = async || {
                let reply = self.dialer.line(relay, TIMEOUT).call(Call::Get(path.clone())).await;
                reply.and_then(Reply::for_phone).with_context(|| format!("{relay} is behind"))
            };
            persist("bring the relays up to date", read).await?;
        }
        Ok(())
    }

    fn size_that_holds(&self, entry: Option<Hash>, jobs: &[Hash]) -> Option<u64> {
        let catalog = &self.mirror.borrow().catalog;
        let offer = catalog.current_offer(self.first)?;
        let last = catalog.index_of(&offer.id())?.max(entry.map_or(Some(0), |id| catalog.index_of(&id))?);
        jobs.iter().all(|job| offer.offer().jobs.contains(job)).then_some(last + 1)
    }
}

/// A past model or an ended job, by turns. Their versions count down from the top, clear of the workload's own.
fn past_entry(number: u32, weights: Hash, first: Slot) -> Result<Entry> {
    if number.is_multiple_of(2) {
        let files = BTreeMap::from([("weights".to_owned(), weights)]);
        return Ok(Entry::Model(Model { version: u32::MAX - number, files }));
    }
    let job = Job {
        name: format!("ended job {number}"),
        question: phone::Question::of(phone::CHECK_INS).text(),
        notes: String::new(),
        dimensions: Vec::new(),
        counters: Vec::new(),
        max_cohorts: 1,
        k: 100,
        slots: Slots::starting(Slot(first.0.saturating_sub(24 * (7 + number % 300))), 24),
        budget: Some(Budget { epsilon: 1.0, delta: 1e-9 }),
        releases: vec![ReleaseKind::new(24, Fraction::ONE)],
    };
    Ok(Entry::Job(job.calibrated()?))
}
