//! How much of a job was held back. This is apart from a release's report, which never changes: the estimate improves
//! as other jobs' releases come out.

use protocol::{Catalog, CheckedJob, Job, Release, ReleaseEntry, Slot, Slots};
use query::{FleetError, HeldBack, Schema, Total, Turnout};
use question::Question;

use crate::{Audience, coverage::uploads_in};

/// How many periods back to look for one whose releases are all out.
const PERIODS_TRIED: usize = 3;

/// One column of the releases that together cover a period.
struct Tiling {
    column: usize,
    /// Each with the variance of that column.
    releases: Vec<(ReleaseEntry, u64)>,
}

/// Where a period's [`Turnout`] is to be read.
pub struct Sources {
    slots: Slots,
    answers: Tiling,
    phones: Tiling,
    /// The column `uploads` of the same releases as `phones`.
    counted: Tiling,
    /// All the period's uploads, by the log.
    uploads: f64,
}

/// For a job whose share is not measured.
pub fn forecast(job: &Job, schema: &Schema) -> Result<HeldBack, FleetError> {
    query::share_held_back(job, schema).map(HeldBack::forecast)
}

/// Of the job's first period, and of the latest other one that ends by `end`.
pub fn sources(catalog: &Catalog, job: &CheckedJob, end: Slot) -> Option<[Sources; 2]> {
    let table = job.question.parse::<Question>().ok().filter(|_| HeldBack::can_be_measured(job))?.from;
    let running = catalog.jobs_during(job.slots);
    let mut references: Vec<_> =
        running.filter_map(|it| Some((it, HeldBack::column_of_phones(it, &table)?))).collect();
    // The estimate shows something of their numbers, and a reader who checks it must be able to fetch them.
    references.retain(|(it, _)| Audience::of(catalog, &it.name).readers.is_none());
    // The job with fewest cohorts withholds least.
    references.sort_by_key(|(job, _)| (job.cohorts(), job.id()));
    let of = |slots: Slots| {
        let (phones, counted) = references.iter().find_map(|(job, column)| {
            tiling(catalog, job, *column, slots).zip(tiling(catalog, job, 0, slots))
        })?;
        let uploads = uploads_in(catalog, slots) as f64;
        Some(Sources { slots, answers: tiling(catalog, job, 0, slots)?, phones, counted, uploads })
    };
    let mut periods = HeldBack::periods(job, end);
    Some([of(periods.next()?)?, periods.rev().take(PERIODS_TRIED).find_map(of)?])
}

/// By the longest releases that fit. `None` unless all of them are charged, and phones were asked in every hour.
fn tiling(catalog: &Catalog, job: &CheckedJob, column: usize, slots: Slots) -> Option<Tiling> {
    if admission::hours_missed(catalog, &job.id(), slots) > 0 {
        return None;
    }
    let (schedule, charged) = (job.schedule_during(slots), &catalog.jobs().get(&job.id())?.releases);
    let (mut releases, mut covered) = (Vec::new(), slots.start);
    while covered < slots.end {
        let next = schedule.iter().rfind(|it| it.slots.start == covered && slots.covers(it.slots))?;
        releases.push((*charged.get(&next.slots)?, next.calibration.variances[column]));
        covered = next.slots.end;
    }
    Some(Tiling { column, releases })
}

/// `None` if the releases show too little, or if `numbers` says of one of them that it is not to be had.
pub async fn measure<E, F: Future<Output = Result<Option<Release>, E>>>(
    sources: Option<[Sources; 2]>,
    numbers: impl Fn(ReleaseEntry) -> F,
) -> Result<Option<HeldBack>, E> {
    let Some(sources) = sources else { return Ok(None) };
    let mut turnouts = Vec::new();
    for Sources { answers, phones, counted, uploads, .. } in &sources {
        let Some((answers, cohorts)) = total(answers, &numbers).await? else { return Ok(None) };
        let totals = total(phones, &numbers).await?.zip(total(counted, &numbers).await?);
        let Some(((phones, _), (counted, _))) = totals else { return Ok(None) };
        let uncounted = Total { value: (uploads - counted.value).max(0.0), ..counted };
        turnouts.push(Turnout { answers, phones, uncounted, cohorts });
    }
    Ok(HeldBack::measured(turnouts[0], turnouts[1], sources[1].slots))
}

/// With the number of rows that it is the sum of.
async fn total<E, F: Future<Output = Result<Option<Release>, E>>>(
    &Tiling { column, ref releases }: &Tiling,
    numbers: &impl Fn(ReleaseEntry) -> F,
) -> Result<Option<(Total, usize)>, E> {
    let mut total = Total { value: 0.0, variance: 0.0, cap: 1.0 };
    let mut rows = 0;
    for (entry, variance) in releases {
        let Some(release) = numbers(*entry).await? else { return Ok(None) };
        total.value +=
            release.rows.iter().filter_map(|row| row.values.get(column)).map(|it| *it as f64).sum::<f64>();
        rows += release.rows.len();
        total.variance += release.rows.len() as f64 * *variance as f64;
    }
    Ok(Some((total, rows)))
}
