//! Adding up cohorts and releases. No I/O.
//!
//! Estimates lean on a ratio that their rows share, so their errors do not cancel in a sum. The noisy totals are added
//! up instead, and estimated once.

use std::collections::BTreeMap;

use protocol::{CheckedJob, Job, Slots};
use query::{Caveat, Estimator, Interval, Total};
use question::{Notes, Value};

use super::report::{Columns, noisy};
use crate::api::{LabelledRow, ReleaseReport};

/// Why some releases cannot be added up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SumError {
    /// See the message.
    #[error("no release is out for those hours")]
    Nothing,
    /// See the message.
    #[error("the job does not group by {0}")]
    NoSuchColumn(String),
    /// See the message.
    #[error(
        "jobs of this name asked different questions in those hours; choose the hours of one, or give its id"
    )]
    OtherQuestion,
}

/// The totals of the rows that have some labels.
struct Sum {
    totals: Vec<Total>,
    rows: u64,
    /// The first row's, which keeps the sums in the job's order.
    cohort: Option<u64>,
}

/// The sum of `releases`, which do not overlap, by the dimensions named in `by`, or else by all of them.
pub fn sum(
    releases: &[(&CheckedJob, &ReleaseReport)],
    by: Option<&[String]>,
) -> Result<ReleaseReport, SumError> {
    let (&(job, first), &(_, last)) = releases.first().zip(releases.last()).ok_or(SumError::Nothing)?;
    if !releases.iter().all(|(other, _)| asks_the_same(job, other)) {
        return Err(SumError::OtherQuestion);
    }
    if let Some(unknown) = by.into_iter().flatten().find(|name| !first.dimensions.contains(name)) {
        return Err(SumError::NoSuchColumn(unknown.clone()));
    }
    let is_kept = |at: &usize| by.is_none_or(|names| names.contains(&first.dimensions[*at]));
    let (kept, summed): (Vec<_>, Vec<_>) = (0..first.dimensions.len()).partition(is_kept);
    let columns = Columns::of(job);
    let sums = add_up(releases, &columns, &kept);
    let level = |labels: &[Value]| kept.len() - labels.len();
    let estimator = Estimator::new(job, sums.iter().map(|(labels, it)| (level(labels), it.totals.clone())));

    let reports = || releases.iter().map(|(_, report)| *report);
    let size = |dimensions: &[usize]| columns.cohorts(job, dimensions.iter().copied());
    let slots = Slots { start: first.slots.start, end: last.slots.end };
    let mut report = ReleaseReport {
        slots,
        hours_missed: slots.len()
            - reports().map(|it| it.slots.len() - it.hours_missed).sum::<u32>().min(slots.len()),
        hours_uneven: reports().map(|it| it.hours_uneven).sum(),
        caveats: Vec::new(),
        dimensions: kept.iter().map(|at| first.dimensions[*at].clone()).collect(),
        rows: Vec::new(),
        totals: Vec::new(),
        left_out: Vec::new(),
        ..last.clone()
    };
    for (at, column) in report.columns.iter_mut().enumerate() {
        let variances = reports().map(|it| it.columns[at].standard_deviation.powi(2));
        column.standard_deviation = variances.sum::<f64>().sqrt();
    }
    let mut sums: Vec<_> = sums.into_iter().collect();
    sums.sort_by_key(|(_, sum)| sum.cohort);
    for (labels, sum) in sums {
        let (level, whole) = (level(&labels), size(&summed).saturating_mul(releases.len() as u64));
        let mut row = columns.row(&estimator, level, &sum.totals, labels, &report);
        row.cohort = sum.cohort.filter(|_| summed.is_empty());
        if !summed.is_empty() && columns.is_grouped_by_age() {
            columns.drop_hourly(&mut row);
        }
        // A withheld cohort's count is unknown, and not zero.
        row.estimates.iter_mut().for_each(|it| it.at_least |= sum.rows < whole);
        if level == 0 { &mut report.rows } else { &mut report.totals }.push(row);
    }
    report.withheld = first.withheld.map(|_| size(&kept) - report.rows.len() as u64);
    // `HAVING` and `LIMIT` are about the job's own cohorts, and not about sums of several.
    let (notes, (having, limit, offset)) = (Notes::of(job), Default::default());
    report.apply(&if summed.is_empty() { notes } else { Notes { having, limit, offset, ..notes } });
    for caveat in reports().flat_map(|it| &it.caveats).filter(|it| **it != Caveat::OlderSdks) {
        if !report.caveats.contains(caveat) {
            report.caveats.push(caveat.clone());
        }
    }
    let shares: Option<Vec<Interval>> = reports().map(|it| it.can_answer).collect();
    let least = shares.and_then(|it| it.into_iter().min_by(|a, b| a.value.total_cmp(&b.value)));
    Ok(report.with_coverage(job, least))
}

/// By the labels in the `kept` dimensions. Subtotals are of use only if those are all of them.
fn add_up(
    releases: &[(&CheckedJob, &ReleaseReport)],
    columns: &Columns,
    kept: &[usize],
) -> BTreeMap<Vec<Value>, Sum> {
    let mut sums = BTreeMap::<Vec<Value>, Sum>::new();
    for (job, report) in releases {
        let Some(scheduled) = job.scheduled(report.slots) else { continue };
        let is_of_use =
            |row: &&LabelledRow| [kept.len(), row.labels.len()].contains(&report.dimensions.len());
        for row in report.every_row().filter(is_of_use) {
            let labels = kept.iter().filter_map(|at| row.labels.get(*at).cloned()).collect();
            let totals = noisy(job, &scheduled, &columns.as_released(row));
            let none = || Sum {
                totals: vec![Total::sum([].into_iter()); totals.len()],
                rows: 0,
                cohort: row.cohort,
            };
            let sum = sums.entry(labels).or_insert_with(none);
            sum.totals
                .iter_mut()
                .zip(&totals)
                .for_each(|(sum, more)| *sum = Total::sum([*sum, *more].into_iter()));
            sum.rows += 1;
        }
    }
    // A phone adds to only so many of a release's cohorts, however many are added up.
    let (job, _) = releases[0];
    let days: u32 = releases.iter().map(|(_, it)| it.slots.days_touched()).sum();
    let most = f64::from(days) * f64::from(columns.cohorts_of_an_upload);
    let caps = || [1].into_iter().chain(job.counters.iter().map(|it| it.cap));
    for sum in sums.values_mut() {
        sum.totals
            .iter_mut()
            .zip(caps())
            .for_each(|(total, cap)| total.cap = total.cap.min(most * f64::from(cap)));
    }
    sums
}

/// As the terms of a job that renews itself do.
fn asks_the_same(one: &Job, other: &Job) -> bool {
    let notes = |job| {
        let Notes { measures, derived, parts, pairs, fleet_since, .. } = Notes::of(job);
        (measures, derived, parts, pairs, fleet_since)
    };
    (&one.question, &one.dimensions, &one.counters, one.max_cohorts)
        == (&other.question, &other.dimensions, &other.counters, other.max_cohorts)
        && notes(one) == notes(other)
}
