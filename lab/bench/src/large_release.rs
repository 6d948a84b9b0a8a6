//! The release of a large job, made while check-ins go on and while small jobs' releases fall due.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use deployment::{Process, Role};
use indicatif::ProgressBar;
use privacy::{Budget, Fraction};
use protocol::{
    Catalog, Cell, CohortKey, Dimension, Domain, Hash, Job, ReleaseKind, ReleaseStatus, Slot, Slots,
};
use serde::Serialize;
use tokio::time::sleep;

use crate::{Scenario, load::Phase, stage::Stage, trial::Run};

/// The large job's window. Some of the small jobs' windows end with it, and some [`LATER_HOURS`] after it.
const WINDOW_HOURS: u32 = 12;
const LATER_HOURS: u32 = 4;
/// All but the window's last slot. They close before anything is measured, since the memory that their ids give back
/// would hide what the release takes.
pub(crate) const FILLED_HOURS: u32 = WINDOW_HOURS - 1;
const DOMAINS: f64 = 1e6;
const LOAD_BEFORE_CLOSE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(50);
const GIVE_UP_AFTER: Duration = Duration::from_secs(900);

/// What a large release took.
#[derive(Clone, Debug, Serialize)]
pub struct LargeRelease {
    /// The uploads that it covers.
    pub uploads: u64,
    /// The cohorts that it shows. They were checked against what was sent.
    pub cohorts: usize,
    /// From the last close in the ledger to having read it.
    pub close_to_release_s: f64,
    /// The same for all the small jobs' releases that fell due with it, and for those that fell due during its sort.
    pub small_close_to_release_s: [f64; 2],
    /// The most that any aggregator's memory rose above what it held just before the close.
    pub more_memory_mb: u64,
    /// Of the check-ins that were due between the close and the release.
    pub p99_ms: f64,
    /// The highest p99 of any one of those seconds.
    pub worst_second_p99_ms: f64,
    /// The longest time without a receipt, while load was offered.
    pub longest_gap_ms: usize,
    /// Whether check-ins went on until the release was out. If not, give more seconds.
    pub load_lasted: bool,
    /// Check-ins that were not saved.
    pub not_saved: u64,
}

/// One key of 32 bytes in each upload, released twice on the day that begins with `first`.
pub(crate) fn job(first: Slot) -> Result<Job> {
    let job = Job {
        name: "scam-domains".into(),
        question: phone::Question::of(phone::WARNINGS).text(),
        notes: String::new(),
        dimensions: vec![Dimension { column: "domain".into(), domain: Domain::Opaque }],
        counters: Vec::new(),
        max_cohorts: 1,
        k: 100,
        slots: Slots::starting(first, 2 * WINDOW_HOURS),
        budget: Some(Budget { epsilon: 4.0, delta: 1e-9 }),
        releases: vec![ReleaseKind::new(WINDOW_HOURS, Fraction::ONE)],
    };
    Ok(job.calibrated()?)
}

/// One of a million keys, by Zipf's law.
pub(crate) fn scam_domain() -> Cell {
    let rank = DOMAINS.powf(rand::random()) as u64;
    let key = Hash::of(&rank.to_le_bytes()).0;
    let words = std::array::from_fn(|word| u64::from_le_bytes(key.as_chunks().0[word]));
    Cell { cohort: CohortKey(words), counts: Vec::new() }
}

/// Fills a large job's window with `scenario`'s ids, and closes it under `rate` check-ins a second. Fails if any
/// release is wrong.
pub async fn large_release(scenario: &Scenario, rate: f64, progress: &ProgressBar) -> Result<LargeRelease> {
    let (seconds, scenario) =
        (scenario.seconds, Scenario { large_job: true, hour_s: 3600.0, ..scenario.clone() });
    let run = Run::prepare(&scenario, seconds, progress).await?;
    let stage = &run.stage;
    close(stage, FILLED_HOURS).await?;

    let measure = async |start: Instant| {
        sleep(LOAD_BEFORE_CLOSE).await;
        let memory =
            || stage.cluster.with_role(Role::Aggregator).map(Process::resident_bytes).collect::<Vec<_>>();
        let (before, mut more_memory) = (memory(), 0);
        let watch_memory = async {
            loop {
                let risen =
                    memory().into_iter().zip(&before).map(|(now, before)| now.saturating_sub(*before));
                more_memory = risen.fold(more_memory, u64::max);
                sleep(POLL).await;
            }
        };
        let releases = async {
            let closed = close(stage, WINDOW_HOURS).await?;
            let small = async {
                let together = released(stage, WINDOW_HOURS, true).await? - closed;
                let closed = close(stage, WINDOW_HOURS + LATER_HOURS).await?;
                Ok([together, released(stage, WINDOW_HOURS + LATER_HOURS, true).await? - closed])
            };
            let (small, large) = tokio::try_join!(small, released(stage, WINDOW_HOURS, false))?;
            anyhow::Ok((closed - start..large - start, small))
        };
        let (during, small) =
            tokio::select! { () = watch_memory => unreachable!(), done = releases => done? };
        Ok((during, small, more_memory))
    };
    let (mut results, (during, small, more_memory)) = run.offer(&[Phase { rate, seconds }], measure).await?;
    let checked = run.check([&mut results]).await?;

    let meanwhile = during.start.as_secs() as usize..during.end.as_secs() as usize + 1;
    let all = results.during(0..usize::MAX);
    Ok(LargeRelease {
        uploads: scenario.ids,
        cohorts: checked.most_cohorts,
        close_to_release_s: (during.end - during.start).as_secs_f64(),
        small_close_to_release_s: small.map(|delay: Duration| delay.as_secs_f64()),
        more_memory_mb: more_memory / 1_000_000,
        p99_ms: results.during(meanwhile.clone()).ms(0.99),
        worst_second_p99_ms: meanwhile
            .map(|second| results.during(second..second + 1).ms(0.99))
            .fold(0.0, f64::max),
        longest_gap_ms: results.longest_gap_ms(),
        load_lasted: during.end.as_secs_f64() <= seconds,
        not_saved: all.refused.count() + all.unanswered,
    })
}

/// Lets the day's first `hours` and their grace go by, and returns when the ledger showed them closed.
pub(crate) async fn close(stage: &Stage, hours: u32) -> Result<Instant> {
    let last = stage.slots.start.plus(hours - 1);
    stage.jump_to(last.plus(2))?;
    let is_closed = |catalog: &Catalog| {
        let keys = catalog.current_offer(last).map(|offer| offer.keys()).unwrap_or_default();
        keys.iter().all(|key| catalog.closing(&key.public, last).is_some())
    };
    stage.until_within(GIVE_UP_AFTER, "the slots closed", is_closed).await?;
    Ok(Instant::now())
}

/// Returns when it had read every release, of the small jobs or else the large one, that ends after so many `hours`.
pub(crate) async fn released(stage: &Stage, hours: u32, is_small: bool) -> Result<Instant> {
    let (began, api) = (Instant::now(), stage.deployment.api(front::api::Role::Reader)?);
    let due = stage.schedule().filter(|(_, release)| release.slots.end == stage.slots.start.plus(hours));
    for (job, release) in due.filter(|(job, _)| job.is_small() == is_small) {
        let is_charged = |catalog: &Catalog| {
            matches!(catalog.standing(&catalog.jobs()[&job.id()], &release), ReleaseStatus::Charged(_))
        };
        while !(is_charged(&stage.catalog.borrow()))
            || api.raw_release(job.id(), release.slots).await.is_err()
        {
            stage.cluster.check_alive()?;
            if began.elapsed() > GIVE_UP_AFTER {
                bail!("the release of \"{}\" did not come within {GIVE_UP_AFTER:?}", job.name);
            }
            sleep(POLL).await;
        }
    }
    Ok(Instant::now())
}
