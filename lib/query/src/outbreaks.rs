//! Finding outbreaks in a job's releases. It reads only released numbers, so it costs no privacy, and it keeps no state.
//!
//! A rate has a baseline for each cohort, and a cumulative sum (CUSUM) of its excess over that. A job on domains is watched for
//! new ones. journal/outbreak-alerts.md has where the constants come from.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{CheckedJob, CohortKey, Job, Release, Slot, Slots};
use question::{CHECK_INS, Formula, Notes, Question};

const BASELINE_DAYS: u32 = 7;
/// With fewer days than this there is no baseline.
pub const LEAST_DAYS: usize = 4;
/// For how long an outbreak is reported after it was found.
pub const LISTED_HOURS: u32 = 7 * 24;
/// The releases that are needed for that: a baseline before it, and another to find the outbreaks that spoil the first.
pub const HISTORY_HOURS: u32 = LISTED_HOURS + 2 * 24 * BASELINE_DAYS;
/// Bounds the memory that a job's history takes. Of domains, the largest are kept.
const MAX_COHORTS: usize = 1000;
/// Up to this many times the baseline is no excess. It covers a weekly rhythm.
const TOLERATED: f64 = 1.4;
/// The standard deviation of a cohort's true level from day to day, as a share of it.
const DRIFT: f64 = 0.1;
/// In standard deviations: what each hour takes off the sum, where it raises an alert, and where it stops growing.
const SLACK: f64 = 0.75;
const ALARM: f64 = 8.0;
const CEILING: f64 = 16.0;
/// A domain must reach so many times the threshold, since one that is near that comes and goes by noise alone.
const CLEARLY_RELEASED: f64 = 2.0;
/// The parts of a watched rate's ρ. `uploads` sets the threshold. Noise on the denominator hardly moves a small rate.
const FOR_UPLOADS: f64 = 0.14;
const FOR_DENOMINATOR: f64 = 0.03;

/// What is looked for in a job's releases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Watch {
    /// A rise in the share of check-ins that meet a condition.
    Rate {
        /// The column that counts those.
        numerator: usize,
        /// The column that counts all.
        denominator: usize,
    },
    /// Domains that were not there last week.
    NewDomains,
}

/// One cohort's outbreak.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outbreak {
    /// Where it is.
    pub cohort: CohortKey,
    /// The release that showed it.
    pub found_in: Slots,
    /// The end of the first release by which it was over.
    pub ended: Option<Slot>,
    /// The check-ins that were counted from the start of the rise until it was found.
    pub observed: f64,
    /// How many the baseline gives for those hours. For a domain, it is the threshold that it used to be under.
    pub expected: f64,
}

/// What is needed of a job's releases. They may be added in any order, and any may be missing.
pub struct History {
    watch: Watch,
    releases: BTreeSet<Slot>,
    cohorts: BTreeMap<CohortKey, Samples>,
}

/// By the first slots of their releases.
type Samples = BTreeMap<Slot, Sample>;

#[derive(Clone, Copy)]
struct Sample {
    slots: Slots,
    count: f64,
    /// What it is held against: the denominator, or a domain's threshold.
    base: f64,
    /// Of the noise on those two.
    variances: [f64; 2],
}

impl Watch {
    /// `None` unless `job` asks for alerts, and can have them.
    pub fn of(job: &Job) -> Option<Self> {
        Notes::of(job).alerts.then(|| Self::fitting(job).ok())?
    }

    /// Or else what to do about `job`.
    pub(crate) fn fitting(job: &Job) -> Result<Self, &'static str> {
        let shortest = job.releases.first().map_or(u32::MAX, |kind| kind.length);
        if job.is_opaque() {
            return if shortest <= 24 {
                Ok(Self::NewDomains)
            } else {
                Err("give it releases of a day or less")
            };
        }
        let is_of_check_ins = job.question.parse().is_ok_and(|it: Question| it.from == CHECK_INS);
        let is_share =
            is_of_check_ins && job.counters.len() == 2 && job.counters.iter().all(|it| it.cap == 1);
        let cohorts = job.dimensions.iter().map(|it| it.domain.size()).fold(1, u64::saturating_mul);
        match Notes::of(job).measures.first().map(|it| &it.formula) {
            _ if shortest != 1 => Err("add releases = '1h'"),
            _ if cohorts > MAX_COHORTS as u64 => Err("group it into at most 1,000 cohorts"),
            Some(&Formula::Ratio { numerator, denominator, .. })
                if is_share && matches!((numerator, denominator), (1, 2) | (2, 1)) =>
            {
                Ok(Self::Rate { numerator, denominator })
            }
            _ => Err(
                "select one rate, as in COUNTIF(warnings_recent > 0) / COUNT(*) FROM check_ins, or group by domains",
            ),
        }
    }

    /// The noise of each column, as a multiple of that on one with the whole budget.
    pub(crate) fn relative_noise(self) -> Option<[f64; 3]> {
        let Self::Rate { numerator, .. } = self else { return None };
        let mut shares = [FOR_UPLOADS, FOR_DENOMINATOR, FOR_DENOMINATOR];
        shares[numerator] = 1.0 - FOR_UPLOADS - FOR_DENOMINATOR;
        Some(shares.map(|share| share.sqrt().recip()))
    }
}

impl History {
    /// With no releases.
    pub fn new(watch: Watch) -> Self {
        Self { watch, releases: BTreeSet::new(), cohorts: BTreeMap::new() }
    }

    /// Adds one of the shortest releases of `job`.
    pub fn add(&mut self, job: &CheckedJob, release: &Release) {
        let (slots, Some(scheduled)) = (release.slots, job.scheduled(release.slots)) else { return };
        let mut rows = Vec::from_iter(
            release.rows.iter().filter(|row| job.has_cohort(row.cohort) && row.values.len() == job.columns()),
        );
        rows.sort_by_key(|row| std::cmp::Reverse(row.values[0]));
        self.releases.insert(slots.start);
        for row in rows.into_iter().take(MAX_COHORTS) {
            let (count, base, variances) = match self.watch {
                Watch::Rate { numerator, denominator } => {
                    let variances =
                        [numerator, denominator].map(|at| scheduled.calibration.variances[at] as f64);
                    (row.values[numerator] as f64, row.values[denominator].max(0) as f64, variances)
                }
                Watch::NewDomains => (row.values[0] as f64, scheduled.calibration.threshold as f64, [0.0; 2]),
            };
            self.cohorts
                .entry(row.cohort)
                .or_default()
                .insert(slots.start, Sample { slots, count, base, variances });
        }
    }

    /// Whether the newest release had a baseline to be held against.
    pub fn has_baseline(&self) -> bool {
        self.releases.last().is_some_and(|&last| match self.watch {
            Watch::Rate { .. } => self
                .cohorts
                .values()
                .any(|it| it.contains_key(&last) && baseline(it, last, |_| true).is_some()),
            Watch::NewDomains => self.releases_before(last).is_some(),
        })
    }

    /// Each cohort's, oldest first.
    pub fn outbreaks(&self) -> impl Iterator<Item = Outbreak> {
        self.cohorts.iter().flat_map(|(cohort, samples)| match self.watch {
            Watch::Rate { .. } => rises(*cohort, samples),
            Watch::NewDomains => self.appearances(*cohort, samples),
        })
    }

    /// A domain is new if most of last week's releases withheld it. It is so at most once in a week.
    fn appearances(&self, cohort: CohortKey, samples: &Samples) -> Vec<Outbreak> {
        let mut found = Vec::<Outbreak>::new();
        for (&start, sample) in samples.iter().filter(|(_, it)| it.count >= CLEARLY_RELEASED * it.base) {
            let week = week_before(start);
            let is_new =
                self.releases_before(start).is_some_and(|all| 2 * samples.range(week.clone()).count() < all);
            if is_new && found.last().is_none_or(|last| last.found_in.start < week.start) {
                let gone = self.releases.range(start..).find(|it| !samples.contains_key(it));
                let ended = gone.map(|it| it.plus(sample.slots.len()));
                found.push(Outbreak {
                    cohort,
                    found_in: sample.slots,
                    ended,
                    observed: sample.count,
                    expected: sample.base,
                });
            }
        }
        found
    }

    /// How many releases the week before `start` has, if they are of enough days.
    fn releases_before(&self, start: Slot) -> Option<usize> {
        let week = self.releases.range(week_before(start));
        (BTreeSet::from_iter(week.clone().map(|it| it.day())).len() >= LEAST_DAYS).then(|| week.count())
    }
}

fn week_before(slot: Slot) -> std::ops::Range<Slot> {
    Slot(slot.0.saturating_sub(24 * BASELINE_DAYS))..slot
}

/// An hour that is withheld or missing leaves the sum alone. A cohort has at most one outbreak in a UTC day.
fn rises(cohort: CohortKey, samples: &Samples) -> Vec<Outbreak> {
    let (mut found, mut alarming) = (Vec::<Outbreak>::new(), BTreeSet::new());
    let (mut sum, mut observed, mut expected) = (0.0, 0.0, 0.0);
    for (&start, sample) in samples {
        // An outbreak is kept out of baselines, until it has lasted so long that it is the new level.
        let past = baseline(samples, start, |slot| !alarming.contains(&slot))
            .or_else(|| baseline(samples, start, |_| true));
        let Some((usual, variance)) = past.and_then(|past| sample.forecast(&past)) else { continue };
        sum = (sum + (sample.count - TOLERATED * usual) / variance.sqrt() - SLACK).clamp(0.0, CEILING);
        (observed, expected) =
            if sum > 0.0 { (observed + sample.count, expected + usual) } else { (0.0, 0.0) };
        alarming.extend((sum > ALARM).then_some(start));
        match found.last_mut() {
            Some(last) if sum == 0.0 => last.ended = last.ended.or(Some(sample.slots.end)),
            _ if sum <= ALARM => {}
            Some(last) if last.ended.is_none() || last.found_in.start.day() == start.day() => {
                last.ended = None
            }
            _ => found.push(Outbreak { cohort, found_in: sample.slots, ended: None, observed, expected }),
        }
    }
    found
}

/// The same hour and its two neighbours on each of the last days, as far as they are `usable`. `None` if too few days have any.
fn baseline(samples: &Samples, hour: Slot, usable: impl Fn(Slot) -> bool) -> Option<Vec<&Sample>> {
    let (mut past, mut days) = (Vec::new(), 0);
    for first in (1..=BASELINE_DAYS).filter_map(|days| hour.0.checked_sub(24 * days + 1).map(Slot)) {
        let before = past.len();
        past.extend(samples.range(first..first.plus(3)).filter(|(slot, _)| usable(**slot)).map(|(_, it)| it));
        days += usize::from(past.len() > before);
    }
    (days >= LEAST_DAYS).then_some(past)
}

impl Sample {
    /// What its count would be at the rate of the `past`, and the variance of its excess over that.
    fn forecast(&self, past: &[&Self]) -> Option<(f64, f64)> {
        let sum = |of: fn(&Self) -> f64| past.iter().map(|it| of(it)).sum::<f64>();
        let base = Some(sum(|it| it.base)).filter(|it| *it > 0.0)?;
        let rate = (sum(|it| it.count) / base).clamp(0.0, 1.0);
        let noise =
            |it: &Self| it.variances[0] + (TOLERATED * rate).powi(2) * it.variances[1] + rate * it.base;
        // When uploads pile up after an outage, the baseline's own noise is multiplied.
        let of_baseline =
            (TOLERATED * self.base / base).powi(2) * past.iter().map(|it| noise(it)).sum::<f64>();
        let usual = rate * self.base;
        Some((usual, (noise(self) + of_baseline + (DRIFT * usual).powi(2)).max(1.0)))
    }
}
