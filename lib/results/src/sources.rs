//! Finding in the log the releases that measure what another release is from.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use ledger_client::given_up;
use privacy::METER_DAYS;
use protocol::{Catalog, CheckedJob, Day, Job, Release, ReleaseEntry, Scheduled, Slot, Slots};
use query::{
    coverage::{self, Census},
    respondents::{self, Demands},
    rolls,
};

use crate::{charged, coverage::uploads_in, measured::Asked};

/// An older measurement says too little about who can answer.
const FRESH_HOURS: u32 = 7 * 24;
/// Noise passes so many standard deviations less than once in a million.
const SURE: f64 = 5.0;

/// A charged release of a job that measures coverage or counts respondents.
#[derive(Clone)]
pub(crate) struct Source {
    pub job: Arc<CheckedJob>,
    pub entry: ReleaseEntry,
    /// All the uploads of its hours, by the log.
    pub uploads: u64,
    /// Whether its numbers are gone, unless they were stored.
    pub may_be_lost: bool,
}

/// Some such releases, in order.
#[derive(Default)]
pub(crate) struct Sources {
    pub charged: Vec<Source>,
    /// The slots of those that are still to be charged, and whether each [is ample](is_ample).
    pub coming: BTreeMap<Slots, bool>,
}

impl Source {
    /// Its numbers, if they are among these `releases`.
    pub fn among<'a>(&self, releases: &'a [Release]) -> Option<&'a Release> {
        releases.iter().find(|it| (it.job, it.slots) == (self.entry.job, self.entry.slots))
    }

    pub fn census(&self, releases: &[Release]) -> Option<Census> {
        Census::of(&self.job, self.among(releases)?)
    }
}

impl Sources {
    /// Those of coverage for the days that `slots` touch, and those that end not long before their start.
    pub fn of_coverage(catalog: &Catalog, slots: Slots) -> Self {
        let slots = Slots { end: Slot(slots.end.0.next_multiple_of(24)), ..slots };
        let near = Slots { start: Slot(slots.start.0.saturating_sub(FRESH_HOURS)), ..slots };
        let jobs = catalog.jobs_during(near);
        let mut found = Self::default();
        for job in jobs.filter(|it| coverage::is_measured_by(it)) {
            found.add(catalog, job, near, |it| it.slots.end <= slots.end);
        }
        found.charged.sort_by_key(|it| (it.entry.slots.end, it.job.counters.len()));
        found
    }

    /// Those that lie within `slots`, have check-ins enough to show anything, and count only phones that can answer what is
    /// `asked`. They are all of one job: a roll, or a count by schema.
    pub fn of_rolls(catalog: &Catalog, slots: Slots, asked: Asked) -> Self {
        let demands = asked.demands;
        Self::of_best(catalog, slots, asked, |job| {
            let by_schema = !demands.go_beyond_schema()
                && respondents::tells_apart(job, (demands.schema > 0).then_some(demands.schema));
            let is_roll =
                Demands::of_roll(job).is_some_and(|it| it.include(demands)) && rolls::has_total(job);
            let fit = (
                asked.is_met_by(job) && demands.edition > 1,
                by_schema,
                coverage::is_by_region(job) == asked.is_by_region,
            );
            (by_schema || is_roll).then_some(fit)
        })
    }

    /// The same, of a roll of the very phones that answer, by region.
    pub fn of_regions(catalog: &Catalog, slots: Slots, asked: Asked) -> Self {
        Self::of_best(catalog, slots, asked, |job| {
            let is_own = asked.is_by_region && asked.is_met_by(job) && asked.has_wiped_phones_in(job, slots);
            is_own.then(|| coverage::listed_regions(job).len()).filter(|it| *it > 0)
        })
    }

    /// Those of the job that has a `fit`, and covers most. The better fit decides between equals.
    fn of_best<T: Ord + Copy>(
        catalog: &Catalog,
        slots: Slots,
        asked: Asked,
        fit: impl Fn(&Job) -> Option<T>,
    ) -> Self {
        let is_useful =
            |it: &Scheduled<'_>| slots.covers(it.slots) && is_ample(it, uploads_in(catalog, it.slots));
        let of = |job: &Arc<CheckedJob>| {
            let (fit, mut found) = (fit(job)?, Self::default());
            found.add(catalog, job, slots, is_useful);
            let coming = found.coming.keys().map(|it| uploads_in(catalog, *it));
            let uploads = coming.fold(found.check_ins(), u64::saturating_add);
            let is_as_old = uploads > 0 && asked.since(slots).is_some_and(|it| job.slots.start <= it);
            Some((Reverse((is_as_old, uploads, fit, job.releases[0].length, job.slots.start)), found))
        };
        let jobs = catalog.jobs_during(slots);
        jobs.filter_map(of).min_by_key(|it| it.0).map(|it| it.1).unwrap_or_default()
    }

    /// All the uploads of the hours of those that are charged.
    pub fn check_ins(&self) -> u64 {
        self.charged.iter().map(|it| it.uploads).fold(0, u64::saturating_add)
    }

    /// The last that ends by `end`, unless that was long before.
    pub fn latest(&self, end: Slot) -> Option<Source> {
        let last = self.charged.iter().rfind(|it| it.entry.slots.end <= end);
        last.filter(|it| end <= it.entry.slots.end.plus(FRESH_HOURS)).cloned()
    }

    /// One of coverage for the end of each 28 days of `job` before `end`. A phone whose meter was wiped in them answers nothing
    /// then. Later it answers a newer term of the measuring job, but with an older SDK never this job.
    pub fn of_earlier_terms(catalog: &Catalog, job: &Job, end: Day) -> Vec<Option<Source>> {
        let ends = (job.slots.start.day().0 + METER_DAYS..end.0).step_by(METER_DAYS as usize);
        ends.map(|day| Day(day - 1).slots()).map(|it| Self::of_coverage(catalog, it).latest(it.end)).collect()
    }

    fn add(
        &mut self,
        catalog: &Catalog,
        job: &Arc<CheckedJob>,
        during: Slots,
        is_wanted: impl Fn(&Scheduled<'_>) -> bool,
    ) {
        for release in job.schedule_during(during).iter().filter(|it| is_wanted(it)) {
            match charged(catalog.standing(&catalog.jobs()[&job.id()], release)) {
                _ if admission::hours_missed(catalog, &job.id(), release.slots) > 0 => {}
                Ok(entry) if !entry.is_too_large => self.charged.push(Source {
                    job: job.clone(),
                    entry,
                    uploads: uploads_in(catalog, entry.slots),
                    may_be_lost: catalog.draft_is_lost(&entry) || given_up::is_logged(catalog, &entry),
                }),
                Err(standing) if !standing.is_final() => {
                    _ = self
                        .coming
                        .insert(release.slots, is_ample(release, uploads_in(catalog, release.slots)))
                }
                _ => {}
            }
        }
    }
}

/// Whether a cohort of all its so many `uploads` is sure to be in `release`.
pub(crate) fn is_ample(release: &Scheduled<'_>, uploads: u64) -> bool {
    let noise = (release.calibration.variances[0] as f64).sqrt();
    uploads as f64 >= release.calibration.threshold as f64 + SURE * noise
}
