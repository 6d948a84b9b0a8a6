//! The share of phones that can answer a job: logging the job that measures it, and reading that job's releases.

use std::sync::Arc;

use protocol::{AttestedRelease, Catalog, CheckedJob, Job, Release, ReleaseEntry, Slots, decode};
use query::{Interval, Total, coverage};
use transport::Problem;

use super::{Shared, compute, create::Neighbours};

const NAME: &str = "coverage";
/// An older measurement says too little about a release.
const FRESH_HOURS: u32 = 7 * 24;

/// Where the share for one release is to be read.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    pub entry: ReleaseEntry,
    variance: u64,
    /// All the uploads of the entry's hours, by the log.
    uploads: u64,
}

impl Source {
    /// The last measurement that ends by the end of `slots`, so that a release's share does not change with later days.
    pub fn of(catalog: &Catalog, job: &Job, slots: Slots) -> Option<Self> {
        let measuring = catalog.jobs().values().filter(|logged| coverage::is_measured_by(&logged.job));
        let charged = measuring.flat_map(|logged| logged.releases.values().map(|entry| (&logged.job, entry)));
        let is_usable = |(_, entry): &(_, &ReleaseEntry)| {
            (entry.slots.end..=entry.slots.end.plus(FRESH_HOURS)).contains(&slots.end)
                && !catalog.draft_is_lost(entry)
                && admission::hours_missed(catalog, &entry.job, entry.slots) == 0
        };
        let charged = coverage::matters_to(job).then_some(charged)?;
        let (measuring, &entry) = charged.filter(is_usable).max_by_key(|(_, entry)| entry.slots.end)?;
        let variance = *measuring.scheduled(entry.slots)?.calibration.variances.first()?;
        Some(Self { entry, variance, uploads: uploads_in(catalog, entry.slots) })
    }

    /// From the numbers of its entry. `None` if too few phones answered for those to be released.
    pub fn share(self, release: &Release) -> Option<Interval> {
        let value = *release.rows.first()?.values.first()? as f64;
        coverage::share(Total { value, variance: self.variance as f64, cap: 1.0 }, self.uploads)
    }
}

/// How many uploads the log has for `slots`.
pub(super) fn uploads_in(catalog: &Catalog, slots: Slots) -> u64 {
    let hours = catalog.uploads_until(slots.end, u64::MAX).take_while(|(slot, _)| *slot >= slots.start);
    hours.filter(|(slot, _)| *slot < slots.end).map(|(_, uploads)| uploads).fold(0, u64::saturating_add)
}

impl Shared {
    /// For the release of `job` over `slots`. `None` if it is not measured.
    pub(super) async fn coverage(&self, job: &Job, slots: Slots) -> Result<Option<Interval>, Problem> {
        let Some(source) = self.read(|catalog| Ok(Source::of(catalog, job, slots)))? else { return Ok(None) };
        let Ok(blob) = self.numbers(&source.entry).await? else { return Ok(None) };
        compute(move || Ok(decode(&blob).ok().and_then(|it: AttestedRelease| source.share(&it.release))))
            .await
    }
}

impl Neighbours {
    /// The job that measures the share, if `job` needs it and the deployment has none that will go on.
    pub(super) fn coverage_for(&self, job: &Job) -> Option<Arc<CheckedJob>> {
        if !coverage::matters_to(job) || self.renewing.iter().any(|it| coverage::is_measured_by(it)) {
            return None;
        }
        let mut name = NAME.to_owned();
        while name == job.name || self.jobs.iter().any(|it| it.name == name) {
            name.push('_');
        }
        let first = self.earliest.min(job.slots.start).max(self.now).0.div_ceil(24);
        // One that was retired cannot be logged again, but one that starts a day later can.
        let terms = (first..)
            .map_while(|day| coverage::job(&name, protocol::Day(day).slots().start).check(self.trust()).ok());
        terms.into_iter().find(|term| !self.retired.contains(&term.id())).map(Arc::new)
    }
}
