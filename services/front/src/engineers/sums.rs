//! Adding up cohorts and releases. No I/O.
//!
//! Estimates lean on a ratio that their rows share, so their errors do not cancel in a sum. The noisy totals are added
//! up instead, and estimated once.

use std::collections::BTreeMap;

use protocol::{CheckedJob, Day, Job, Slots};
use query::{Caveat, Estimator, Interval, Total, days};
use question::{Notes, Value};

use super::{
    coverage::least,
    instalments::Instalments,
    report::{Columns, noisy},
    subtotals::{self, Subtotals},
};
use crate::api::{Coverage, LabelledRow, ReleaseReport, Selection};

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
struct Sum<'a> {
    totals: Vec<Total>,
    /// Each with the first day of its release.
    rows: Vec<(Day, &'a LabelledRow)>,
    /// The first row's, which keeps the sums in the job's order.
    cohort: Option<u64>,
}

/// The sum of `releases`, which do not overlap, by the dimensions named in `by`, or else by all of them. If their job
/// counts by the day of the event, it is of the days in `selection`.
pub fn sum(
    releases: &[(&CheckedJob, &ReleaseReport)],
    by: Option<&[String]>,
    selection: Selection,
) -> Result<ReleaseReport, SumError> {
    let &(job, first) = releases.first().ok_or(SumError::Nothing)?;
    if !releases.iter().all(|(other, _)| asks_the_same(job, other)) {
        return Err(SumError::OtherQuestion);
    }
    if let Some(unknown) = by.into_iter().flatten().find(|name| !first.dimensions.contains(name)) {
        return Err(SumError::NoSuchColumn(unknown.clone()));
    }
    let is_kept = |at: &usize| by.is_none_or(|names| names.contains(&first.dimensions[*at]));
    let (all, mut notes) = (first.dimensions.len(), Notes::of(job));
    let kept = Vec::from_iter((0..all).filter(is_kept));
    // Subtotals have the withheld cohorts, and less noise than their sum.
    let depth = if Columns::of(job).rollup && !job.is_opaque() { subtotals::depth(&kept) } else { all };
    let mut report = add(releases, &kept, depth, selection)?;
    if kept.len() == all {
        Subtotals::of(&report, releases).add_to(&mut report);
    } else {
        // These are about the job's own cohorts, and not about sums of several.
        (notes.grouping_sets, notes.having, notes.limit, notes.offset) = Default::default();
    }
    report.apply(&notes);
    Ok(report)
}

/// That sum before the job's clauses, by the `kept` dimensions of the rows that have `depth` labels.
pub(super) fn add(
    releases: &[(&CheckedJob, &ReleaseReport)],
    kept: &[usize],
    depth: usize,
    selection: Selection,
) -> Result<ReleaseReport, SumError> {
    let (&(job, first), &(_, last)) = releases.first().zip(releases.last()).ok_or(SumError::Nothing)?;
    let summed = Vec::from_iter((0..depth).filter(|at| !kept.contains(at)));
    let keeps_all = kept.len() == first.dimensions.len();
    let columns = Columns::of(job);
    let reports = || releases.iter().map(|(_, report)| *report);
    let days = columns.by_day.map(|it| Instalments::new(it, columns.region, reports(), selection.starts()));
    let sums = add_up(releases, &columns, kept, depth, |row| days.as_ref().is_none_or(|it| it.wants(row)));
    let level = |labels: &[Value]| kept.len() - labels.len();
    let estimator = Estimator::new(job, sums.iter().map(|(labels, it)| (level(labels), it.totals.clone())));

    let slots = Slots { start: first.slots.start, end: last.slots.end };
    let period = days.as_ref().map_or(Some(slots), Instalments::slots).ok_or(SumError::Nothing)?;
    let size = |dimensions: &[usize]| {
        let (dates, others): (Vec<_>, Vec<_>) =
            dimensions.iter().partition(|at| columns.by_day.is_some_and(|it| it.dimension == **at));
        columns
            .cohorts(job, others.into_iter())
            .saturating_mul(period.days_touched().pow(dates.len() as u32).into())
    };
    let mut report = ReleaseReport {
        slots: period,
        hours_missed: slots.len()
            - reports().map(|it| it.slots.len() - it.hours_missed).sum::<u32>().min(slots.len()),
        coverage: Coverage::sum(reports().map(|it| &it.coverage)),
        caveats: Vec::new(),
        dimensions: kept.iter().map(|at| first.dimensions[*at].clone()).collect(),
        rows: Vec::new(),
        totals: Vec::new(),
        rest: Vec::new(),
        left_out: Vec::new(),
        columns: last.columns.clone(),
        measures: Vec::new(),
        ..*last
    };
    for (at, column) in report.columns.iter_mut().enumerate() {
        let variances = reports().map(|it| it.columns[at].standard_deviation.powi(2));
        column.standard_deviation = variances.sum::<f64>().sqrt();
    }
    for caveat in reports()
        .flat_map(|it| &it.caveats)
        .filter(|it| ![Caveat::OlderSdks, Caveat::AfterOutage].contains(it))
    {
        if !report.caveats.contains(caveat) {
            report.caveats.push(caveat.clone());
        }
    }
    if let Some(days) = &days {
        report.coverage.phone_days = days.phone_days();
    }
    report.set_shares(job, least(reports().map(|it| it.can_answer)));
    let lacks_values = summed
        .iter()
        .any(|at| report.caveats.contains(&Caveat::Unlisted { column: first.dimensions[*at].clone() }));
    let region = kept.iter().position(|at| Some(*at) == columns.region);
    let is_answered = reports().all(|it| it.hours_missed == 0);
    let mut sums: Vec<_> = sums.into_iter().collect();
    let date = kept.iter().position(|at| columns.by_day.is_some_and(|it| it.dimension == *at));
    sums.sort_by_cached_key(|(labels, sum)| (date.map(|at| labels[at].clone()), sum.cohort));
    for (labels, sum) in sums {
        let (level, whole) = (
            level(&labels),
            size(&summed).saturating_mul(if days.is_some() { 1 } else { releases.len() as u64 }),
        );
        let mut row = columns.row(&estimator, level, &sum.totals, labels, &report);
        row.cohort = sum.cohort.filter(|_| keeps_all && days.is_none());
        if !summed.is_empty() && columns.is_grouped_by_age() {
            columns.drop_hourly(&mut row);
        }
        let completion = days.as_ref().map(|it| it.complete(&sum.rows, kept));
        let cohorts = completion.as_ref().map_or(sum.rows.len() as u64, |it| it.cohorts);
        for (at, count) in row.estimates.iter_mut().enumerate() {
            // A withheld cohort's count is unknown, and not zero.
            count.at_least |= cohorts < whole || lacks_values;
            if let Some(withheld) =
                completion.as_ref().and_then(|it| it.withheld).filter(|_| columns.is_in_result(at))
            {
                let Interval { value, high, .. } = days::with_withheld(count.interval(), withheld);
                (count.value, count.high) = (value.round() as i64, high.ceil() as i64);
            }
        }
        let region = region.and_then(|at| row.labels.get(at).cloned());
        let by_upload = || report.coverage.base(region.as_ref()).filter(|_| is_answered);
        let (base, is_whole) =
            completion.map_or_else(|| (by_upload(), true), |it| (it.phone_days, it.is_final));
        report.divide(&mut row, base, region.as_ref(), is_whole, &columns);
        if level == 0 { &mut report.rows } else { &mut report.totals }.push(row);
    }
    report.withheld = first.withheld.map(|_| size(kept) - report.rows.len() as u64);
    Ok(report)
}

/// By the labels in the `kept` dimensions. Rows with other than `depth` labels are of use only if all dimensions are kept.
fn add_up<'a>(
    releases: &[(&CheckedJob, &'a ReleaseReport)],
    columns: &Columns,
    kept: &[usize],
    depth: usize,
    is_wanted: impl Fn(&LabelledRow) -> bool,
) -> BTreeMap<Vec<Value>, Sum<'a>> {
    let mut sums = BTreeMap::<Vec<Value>, Sum<'a>>::new();
    for (job, report) in releases {
        let Some(scheduled) = job.scheduled(report.slots) else { continue };
        let is_of_use = |row: &&LabelledRow| {
            row.grouped_by.is_empty() && (row.labels.len() == depth || kept.len() == report.dimensions.len())
        };
        for row in report.every_row().filter(is_of_use).filter(|row| is_wanted(row)) {
            let labels = kept.iter().filter_map(|at| row.labels.get(*at).cloned()).collect();
            let totals = noisy(job, &scheduled, &columns.as_released(row));
            let none = || Sum {
                totals: vec![Total::sum([].into_iter()); totals.len()],
                rows: Vec::new(),
                cohort: row.cohort,
            };
            let sum = sums.entry(labels).or_insert_with(none);
            sum.totals
                .iter_mut()
                .zip(&totals)
                .for_each(|(sum, more)| *sum = Total::sum([*sum, *more].into_iter()));
            sum.rows.push((report.slots.start.day(), row));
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
pub(crate) fn asks_the_same(one: &Job, other: &Job) -> bool {
    let notes = |job| {
        let Notes { measures, derived, parts, pairs, .. } = Notes::of(job);
        (measures, derived, parts, pairs)
    };
    (&one.question, &one.dimensions, &one.counters, one.max_cohorts)
        == (&other.question, &other.dimensions, &other.counters, other.max_cohorts)
        && notes(one) == notes(other)
}
