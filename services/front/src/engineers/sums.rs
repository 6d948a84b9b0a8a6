//! Adding up cohorts and releases. No I/O.
//!
//! Estimates lean on a ratio that their rows share, so their errors do not cancel in a sum. The noisy totals are added
//! up instead, and estimated once.

use std::collections::BTreeMap;

use protocol::{CheckedJob, Day, Job};
use query::{Caveat, Estimator, Interval, Total, days};
use question::{Formula, Notes, Term, Value};

use super::{
    coverage::least,
    gaps::{Gaps, spanning},
    instalments::Instalments,
    report::{Columns, noisy},
};
use crate::api::{Coverage, LabelledRow, Lack, ReleaseReport, ReleaseSummary, Selection};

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
/// counts by the day of the event, it is of the days in `selection`. The other releases of that selection are `not_out`.
pub fn sum(
    releases: &[(&CheckedJob, &ReleaseReport)],
    not_out: &[ReleaseSummary],
    by: Option<&[String]>,
    selection: Selection,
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
    let reports = || releases.iter().map(|(_, report)| *report);
    // A day's later instalments are no gap while they are still to come.
    let asked = Selection { to: selection.to.filter(|_| columns.by_day.is_none()), ..selection };
    let gaps = Gaps::new(reports().map(|it| it.slots).fold(first.slots, spanning), not_out, asked);
    let slots = gaps.period;
    let days =
        columns.by_day.map(|it| Instalments::new(it, columns.region, reports(), slots, selection.starts()));
    let sums = add_up(releases, &columns, &kept, |row| days.as_ref().is_none_or(|it| it.wants(row)));
    let level = |labels: &[Value]| kept.len() - labels.len();
    let estimator = Estimator::new(job, sums.iter().map(|(labels, it)| (level(labels), it.totals.clone())));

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
        hours_missed: reports()
            .map(|it| it.slots.len() - it.hours_missed)
            .chain([gaps.hours()])
            .fold(slots.len(), u32::saturating_sub),
        can_answer: least(reports().map(|it| it.can_answer)),
        coverage: Coverage::sum(reports().map(|it| &it.coverage)),
        caveats: gaps.caveats().collect(),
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
    for caveat in reports().flat_map(|it| &it.caveats) {
        if !report.caveats.contains(caveat) {
            report.caveats.push(caveat.clone());
        }
    }
    if let Some(days) = &days {
        report.coverage.phone_days = days.phone_days();
    }
    let lacks_hours = days.is_none() && (report.hours_missed > 0 || gaps.hours() > 0);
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
        row.cohort = sum.cohort.filter(|_| summed.is_empty() && days.is_none());
        if !summed.is_empty() && columns.is_grouped_by_age() {
            columns.drop_hourly(&mut row);
        }
        let completion = days.as_ref().map(|it| it.complete(&sum.rows, &kept));
        let cohorts = completion.as_ref().map_or(sum.rows.len() as u64, |it| it.cohorts);
        for (at, count) in row.estimates.iter_mut().enumerate() {
            if let Some(withheld) =
                completion.as_ref().and_then(|it| it.withheld).filter(|_| columns.is_in_result(at))
            {
                let Interval { value, high, .. } = days::with_withheld(count.interval(), withheld);
                (count.value, count.high) = (value.round() as i64, high.ceil() as i64);
            }
        }
        let by_upload =
            || report.coverage.base(region.and_then(|at| row.labels.get(at))).filter(|_| is_answered);
        let (base, is_whole) =
            completion.map_or_else(|| (by_upload(), true), |it| (it.phone_days, it.is_final));
        // A withheld cohort's count is unknown, and not zero.
        let lacks = [
            (Lack::Hours, lacks_hours),
            (Lack::Cohorts, cohorts < whole),
            (Lack::Values, lacks_values),
            (Lack::Instalments, !is_whole),
        ];
        report.finish(&mut row, base, &lacks);
        if level == 0 { &mut report.rows } else { &mut report.totals }.push(row);
    }
    report.withheld = first.withheld.map(|_| size(&kept) - report.rows.len() as u64);
    if report.every_row().any(|row| row.lacks.contains(&Lack::Cohorts)) {
        report.caveats.push(Caveat::WithheldCohorts);
    }
    // `HAVING` and `LIMIT` are about the job's own cohorts, and not about sums of several.
    let (notes, (having, limit, offset)) = (Notes::of(job), Default::default());
    let notes = if summed.is_empty() { notes } else { Notes { having, limit, offset, ..notes } };
    let additive = notes.derived.iter().map(|(_, term)| term).filter(|it| it.is_additive());
    let mut weighted_by: Vec<_> = additive.flat_map(Term::dimensions).map(String::from).collect();
    weighted_by.retain(|name| summed.iter().any(|at| first.dimensions[*at] == *name));
    let finer = (!weighted_by.is_empty())
        .then(|| sum(releases, not_out, Some(&[weighted_by, report.dimensions.clone()].concat()), selection))
        .transpose()?;
    let weighted = finer.as_ref().map(|it| add_measures(it, &report.dimensions)).unwrap_or_default();
    report.apply(&notes, |term, labels| {
        let is_it =
            |formula: &Formula| matches!(formula, Formula::Arithmetic(it) if it == term && it.is_additive());
        weighted.get(labels)?[finer.as_ref()?.measures.iter().position(|it| is_it(&it.formula))?]
    });
    Ok(report)
}

/// The measures of the cohorts of `report`, added up by its dimensions that are `kept`. Their errors may all go one way.
fn add_measures(report: &ReleaseReport, kept: &[String]) -> BTreeMap<Vec<Value>, Vec<Option<Interval>>> {
    let mut sums = BTreeMap::new();
    for row in report.every_row().filter(|row| row.labels.len() == report.dimensions.len()) {
        let labels = row.labels.iter().zip(&report.dimensions).filter(|(_, name)| kept.contains(name));
        let zeros = || vec![Some(Interval::exactly(0.0)); row.measures.len()];
        let sum = sums.entry(labels.map(|(it, _)| it.clone()).collect()).or_insert_with(zeros);
        for (sum, more) in sum.iter_mut().zip(&row.measures) {
            *sum = sum.zip(*more).map(|(sum, more)| sum.plus(more));
        }
    }
    sums
}

/// By the labels in the `kept` dimensions. Subtotals are of use only if those are all of them.
fn add_up<'a>(
    releases: &[(&CheckedJob, &'a ReleaseReport)],
    columns: &Columns,
    kept: &[usize],
    is_wanted: impl Fn(&LabelledRow) -> bool,
) -> BTreeMap<Vec<Value>, Sum<'a>> {
    let mut sums = BTreeMap::<Vec<Value>, Sum<'a>>::new();
    for (job, report) in releases {
        let Some(scheduled) = job.scheduled(report.slots) else { continue };
        let is_of_use =
            |row: &&LabelledRow| [kept.len(), row.labels.len()].contains(&report.dimensions.len());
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
