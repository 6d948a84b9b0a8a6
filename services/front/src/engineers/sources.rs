//! Finding in the log the releases that measure what another release is from. No I/O.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use ledger_client::given_up;
use privacy::METER_DAYS;
use protocol::{Catalog, CheckedJob, Day, Job, Release, ReleaseEntry, Scheduled, Slot, Slots};
use query::{
    Caveat,
    coverage::{self, Census},
    respondents,
};
use question::Notes;

use super::{coverage::uploads_in, releases::charged};

/// An older measurement says too little about who can answer.
const FRESH_HOURS: u32 = 7 * 24;

/// A charged release of a job that measures coverage or counts respondents.
#[derive(Clone)]
pub(super) struct Source {
    pub job: Arc<CheckedJob>,
    pub entry: ReleaseEntry,
    /// All the uploads of its hours, by the log.
    pub uploads: u64,
    /// Whether its numbers are gone, unless they were stored.
    pub may_be_lost: bool,
}

/// Some such releases, in order.
#[derive(Default)]
pub(super) struct Sources {
    pub charged: Vec<Source>,
    /// The slots of those that are still to be charged, and whether each [is ample](is_ample).
    pub coming: BTreeMap<Slots, bool>,
}

/// The schema that an app must have, so that it keeps no rows from a job.
#[derive(Clone, Copy)]
pub(super) struct Needed {
    pub size: i64,
    /// Otherwise the job may have been made for a larger one, and only a fleet with one schema is shown to be whole.
    pub is_enough: bool,
    /// Whether another job was made for a smaller schema, so that there have been apps with one.
    pub follows_older: bool,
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
    /// Those of coverage that end within `slots`, or not long before their start.
    pub fn of_coverage(catalog: &Catalog, slots: Slots) -> Self {
        let near = Slots { start: Slot(slots.start.0.saturating_sub(FRESH_HOURS)), ..slots };
        let jobs = catalog.jobs().values().map(|it| &it.job).filter(|it| it.slots.overlaps(near));
        let mut found = Self::default();
        for job in jobs.filter(|it| coverage::is_measured_by(it)) {
            found.add(catalog, job, near, |it| it.slots.end <= slots.end);
        }
        found.charged.sort_by_key(|it| (it.entry.slots.end, it.job.counters.len()));
        found
    }

    /// Those of respondents that lie within `slots`, have check-ins enough to show anything, and tell apart the schema of
    /// this `size`. They are all of one job, which if possible began no later than `since`.
    pub fn of_respondents(catalog: &Catalog, slots: Slots, size: Option<i64>, since: Option<Slot>) -> Self {
        let jobs = catalog.jobs().values().map(|it| &it.job).filter(|it| it.slots.overlaps(slots));
        let is_useful =
            |it: &Scheduled<'_>| slots.covers(it.slots) && is_ample(it, uploads_in(catalog, it.slots));
        let of = |job: &Arc<CheckedJob>| {
            let mut found = Self::default();
            found.add(catalog, job, slots, is_useful);
            let all = found.charged.iter().map(|it| it.entry.slots).chain(found.coming.keys().copied());
            let uploads = all.map(|it| uploads_in(catalog, it)).fold(0, u64::saturating_add);
            let is_as_old = uploads > 0 && since.is_some_and(|it| job.slots.start <= it);
            (Reverse((is_as_old, uploads, job.releases[0].length, job.slots.start)), found)
        };
        let each = jobs.filter(|it| respondents::tells_apart(it, size)).map(of);
        each.min_by_key(|it| it.0).map(|it| it.1).unwrap_or_default()
    }

    /// Whether `slots` have check-ins enough to be counted, but the job that was logged to count them for `job` begins only at
    /// the next midnight, as one that renews must.
    pub fn are_too_early(catalog: &Catalog, job: &CheckedJob, slots: Slots) -> bool {
        let (midnight, uploads) = (slots.start.day().slots().end, uploads_in(catalog, slots));
        let next = catalog.jobs().values().map(|it| &it.job).filter(|it| it.slots.start == midnight);
        let mut own = next.filter(|it| respondents::serves(it, job) && Notes::of(it).renewal_of.is_none());
        own.any(|it| {
            let first = it.scheduled(Slots::starting(midnight, it.releases[0].length));
            catalog.index_of(&it.id()) < catalog.index_of(&job.id())
                && first.is_some_and(|it| is_ample(&it, uploads))
        })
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

impl Needed {
    /// By the jobs that began before `end`, so that later ones change nothing. `None` if any app will do.
    ///
    /// An earlier compiler named no schema in a job on check-ins. Schemas only grow, so that of a job made since is enough.
    pub fn by(catalog: &Catalog, job: &CheckedJob, end: Slot) -> Option<Self> {
        Caveat::depends_on_apps(job).then_some(())?;
        let begun = catalog.jobs().values().filter(|it| it.job.slots.start < end);
        let sizes = Vec::from_iter(begun.filter_map(|it| match Notes::of(&it.job) {
            Notes { schema_size: Some(size), renewal_of: None, .. } => Some((size, it.job.id())),
            _ => None,
        }));
        let enough = Notes::of(job).schema_size.or_else(|| {
            let earlier = |id: &_| Notes::of(&catalog.jobs().get(id)?.job).renewal_of;
            let made = catalog.index_of(&std::iter::successors(Some(job.id()), earlier).last()?)?;
            sizes.iter().filter(|it| catalog.index_of(&it.1) > Some(made)).map(|it| it.0).min()
        });
        let size = enough.or(sizes.iter().map(|it| it.0).max())?;
        Some(Self { size, is_enough: enough.is_some(), follows_older: sizes.iter().any(|it| it.0 < size) })
    }
}

/// Whether a cohort of all its so many `uploads` is sure to be in `release`.
pub(super) fn is_ample(release: &Scheduled<'_>, uploads: u64) -> bool {
    uploads / 2 >= release.calibration.threshold
}
