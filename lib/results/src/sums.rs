//! Adding up cohorts and releases.
//!
//! Estimates lean on a ratio that their rows share, so their errors do not cancel in a sum. The noisy totals are added
//! up instead, and estimated once.

use std::collections::BTreeMap;

use protocol::{CheckedJob, Day, Job, Slots};
use query::{
    ByClass, Caveat, Estimator, Interval, Total,
    days::{ByDay, MAX_DAYS_AGO},
};
use question::{Formula, Notes, Term, Value};

use crate::{
    Coverage, LabelledRow, Lack, Per, ReleaseReport, ReleaseStanding, ReleaseSummary, Selection,
    coverage::least,
    gaps::{Gaps, beyond_the_job, spanning},
    instalments::{Completion, Instalments},
    lacks::{Exposure, Regions},
    noisy::Reader,
    report::Columns,
};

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
    by_class: Option<ByClass>,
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
    sum_of_term(releases, &[not_out, &beyond_the_job(releases, not_out, selection)].concat(), by, selection)
}

/// The same, of only those hours of `selection` in which the job was to run.
pub(crate) fn sum_of_term(
    releases: &[(&CheckedJob, &ReleaseReport)],
    not_out: &[ReleaseSummary],
    by: Option<&[String]>,
    selection: Selection,
) -> Result<ReleaseReport, SumError> {
    let last = releases.iter().rposition(|(_, it)| it.was_asked());
    // The days of events that are asked for end long before their instalments do.
    let last = last.filter(|last| selection.to.is_none() || ByDay::of(releases[*last].0).is_some());
    let releases = last.map_or(releases, |last| &releases[..=last]);
    let &(job, first) = releases.first().ok_or(SumError::Nothing)?;
    if !releases.iter().all(|(other, _)| asks_the_same(job, other)) {
        return Err(SumError::OtherQuestion);
    }
    if let Some(unknown) = by.into_iter().flatten().find(|name| !first.dimensions.contains(name)) {
        return Err(SumError::NoSuchColumn(unknown.clone()));
    }
    let is_kept = |name: &String| by.is_none_or(|names| names.contains(name));
    let kept: Vec<_> = (0..first.dimensions.len()).filter(|at| is_kept(&first.dimensions[*at])).collect();
    let mut columns = Columns::of(job).keeping(&kept);
    columns.note_others(job, releases.iter().flat_map(|(_, it)| it.every_row()).filter_map(LabelledRow::key));
    let adding = Adding { job, columns: &columns, kept: &kept };
    let mut report = adding.report(releases, not_out, selection).ok_or(SumError::Nothing)?;
    if report.every_row().any(|row| row.lacks.contains(&Lack::Cohorts)) {
        report.caveats.push(Caveat::WithheldCohorts);
    }
    if releases.len() > 1 && job.question.parse().is_ok_and(|it: question::Question| it.has_steps()) {
        report.caveats.push(Caveat::RepeatedPhones);
    }
    // `HAVING` and `LIMIT` are about a job's own cohorts: not about sums of several, nor about another job's.
    let clauses = |Notes { having, order, limit, offset, .. }| (having, order, limit, offset);
    let (notes, (having, limit, offset)) = (query::notes_for_results(job), Default::default());
    let are_alike = releases.iter().all(|(other, _)| clauses(Notes::of(other)) == clauses(Notes::of(job)));
    let notes = if kept.len() == first.dimensions.len() && are_alike {
        notes
    } else {
        Notes { having, limit, offset, ..notes }
    };
    let additive = notes.derived.iter().map(|(_, term)| term).filter(|it| it.is_additive());
    let mut weighted_by: Vec<_> = additive.flat_map(Term::dimensions).map(String::from).collect();
    weighted_by.retain(|name| first.dimensions.contains(name) && !is_kept(name));
    let finer = (!weighted_by.is_empty())
        .then(|| {
            sum_of_term(
                releases,
                not_out,
                Some(&[weighted_by, report.dimensions.clone()].concat()),
                selection,
            )
        })
        .transpose()?;
    let weighted = finer.as_ref().map(|it| add_measures(it, &report.dimensions)).unwrap_or_default();
    // A subtotal has the withheld cohorts, but not their weights.
    let is_whole = !adding.columns.rollup
        || finer.as_ref().is_none_or(|it| {
            it.withheld == Some(0)
                && !it
                    .caveats
                    .iter()
                    .any(|it| matches!(it, Caveat::WithheldCohorts | Caveat::Unlisted { .. }))
        });
    report.apply(job, &notes, |term, labels| {
        let is_it =
            |formula: &Formula| matches!(formula, Formula::Arithmetic(it) if it == term && it.is_additive());
        weighted.get(labels).filter(|_| is_whole)?
            [finer.as_ref()?.measures.iter().position(|it| is_it(&it.formula))?]
    });
    Ok(report)
}

/// Of the releases of a job by day, those that have an instalment of `day`, and the selection of that day.
pub(crate) fn of_day<'a>(
    day: Day,
    releases: &[(&'a CheckedJob, &'a ReleaseReport)],
    not_out: &[ReleaseSummary],
) -> (Vec<(&'a CheckedJob, &'a ReleaseReport)>, Vec<ReleaseSummary>, Selection) {
    let Slots { start, end } = day.slots();
    let week = Slots::starting(end, 24 * MAX_DAYS_AGO);
    (
        releases.iter().copied().filter(|it| week.covers(it.1.slots)).collect(),
        not_out.iter().copied().filter(|it| week.covers(it.slots)).collect(),
        Selection { hours: None, from: Some(start.0), to: Some(end.0) },
    )
}

/// How the releases of `job` are added up.
struct Adding<'a> {
    job: &'a CheckedJob,
    columns: &'a Columns,
    /// The dimensions that are not added up over.
    kept: &'a [usize],
}

impl Adding<'_> {
    /// The sum, before the job's arithmetic and clauses.
    fn report(
        &self,
        releases: &[(&CheckedJob, &ReleaseReport)],
        not_out: &[ReleaseSummary],
        selection: Selection,
    ) -> Option<ReleaseReport> {
        let reports = releases.iter().map(|(_, report)| *report);
        // A day's later instalments are no gap while they are still to come.
        let asked = Selection { to: selection.to.filter(|_| self.columns.by_day.is_none()), ..selection };
        let gaps = Gaps::new(reports.clone().map(|it| it.slots).reduce(spanning)?, not_out, asked);
        let mut report = self.heading(reports.clone(), &gaps)?;
        let days =
            Instalments::new((self.job, self.columns), reports.clone(), gaps.period, selection.starts());
        if let Some(days) = &days {
            (report.slots, report.coverage.phone_days) = (days.slots()?, days.phone_days());
            // A day goes by the release of its first instalment.
            let period = Slots::starting(report.slots.start.plus(24), report.slots.len());
            let firsts = reports.filter(|it| period.covers(it.slots));
            let Coverage { check_ins, check_ins_missed, answers, measurements, .. } =
                Coverage::sum(firsts.clone().map(|it| &it.coverage));
            (report.coverage.check_ins, report.coverage.check_ins_missed) = (check_ins, check_ins_missed);
            if check_ins > 0 {
                (report.coverage.answers, report.coverage.measurements) = (answers, measurements);
            }
            let awaited = not_out
                .iter()
                .filter(|it| period.covers(it.slots) && it.standing != ReleaseStanding::NotCollected);
            let answered = firsts.clone().map(|it| it.slots.len() - it.hours_missed);
            report.hours_missed =
                answered.chain(awaited.map(|it| it.slots.len())).fold(period.len(), u32::saturating_sub);
            report.job = firsts.map(|it| it.job).next_back().unwrap_or(report.job);
        }
        report.set_answered();
        let keeps_date = self.columns.by_day.is_some_and(|it| self.kept.contains(&it.dimension));
        match days.as_ref().filter(|it| keeps_date && it.days.len() > 1) {
            // Each day is made by itself, so that it reads the same whichever others are asked for.
            Some(several) => {
                for day in several.days.values() {
                    let (releases, not_out, day) = of_day(*day, releases, not_out);
                    report
                        .rows
                        .extend(self.report(&releases, &not_out, day).into_iter().flat_map(|it| it.rows));
                }
            }
            None => self.add_rows(&mut report, releases, days.as_ref(), gaps.hours() > 0),
        }
        let all = self.cohorts(self.kept.iter().copied(), report.slots);
        report.withheld = report.withheld.map(|_| all - report.rows.len() as u64);
        Some(report)
    }

    /// All of the sum but its rows.
    fn heading<'a>(
        &self,
        reports: impl Iterator<Item = &'a ReleaseReport> + Clone,
        gaps: &Gaps,
    ) -> Option<ReleaseReport> {
        let last = reports.clone().last()?;
        let answered = reports.clone().map(|it| it.slots.len() - it.hours_missed);
        let mut report = ReleaseReport {
            slots: gaps.period,
            hours_missed: answered.chain([gaps.hours()]).fold(gaps.period.len(), u32::saturating_sub),
            can_answer: least(reports.clone().map(|it| it.can_answer)),
            per: match last.per {
                Per::RegionPhoneDays if !self.kept.iter().any(|at| Some(*at) == self.columns.region) => {
                    Per::FleetPhoneDays
                }
                per => per,
            },
            coverage: Coverage::sum(reports.clone().map(|it| &it.coverage)),
            caveats: gaps.caveats().collect(),
            dimensions: self.kept.iter().map(|at| last.dimensions[*at].clone()).collect(),
            columns: last.columns.clone(),
            measures: Vec::new(),
            rows: Vec::new(),
            totals: Vec::new(),
            left_out: Vec::new(),
            ..*last
        };
        for (at, column) in report.columns.iter_mut().enumerate() {
            let variances = reports.clone().map(|it| it.columns[at].standard_deviation.powi(2));
            column.standard_deviation = variances.sum::<f64>().sqrt();
        }
        for caveat in reports.flat_map(|it| &it.caveats) {
            if !report.caveats.contains(caveat) {
                report.caveats.push(caveat.clone());
            }
        }
        Some(report)
    }

    fn add_rows(
        &self,
        report: &mut ReleaseReport,
        releases: &[(&CheckedJob, &ReleaseReport)],
        days: Option<&Instalments<'_>>,
        has_gaps: bool,
    ) {
        let &Self { job, columns, kept } = self;
        // Subtotals have the withheld cohorts too, so the sum is of those that roll up as much as it allows.
        let depth =
            if columns.rollup { kept.last().map_or(0, |at| at + 1) } else { columns.dimensions.len() };
        let summed = (0..depth).filter(|at| !kept.contains(at));
        let keeps_all = kept.len() == columns.dimensions.len();
        let is_wanted = |row: &LabelledRow| {
            (keeps_all || row.labels.len() == depth) && days.is_none_or(|it| it.wants(row))
        };
        let mut sums = Vec::from_iter(add_up(releases, columns, kept, is_wanted));
        let level = |labels: &[Value]| kept.len() - labels.len();
        let estimator =
            Estimator::new(job, sums.iter().map(|(labels, it)| (level(labels), it.totals.clone())));
        sums.sort_by_key(|(_, sum)| sum.cohort);

        let is_unlisted = |at: usize| {
            report.caveats.contains(&Caveat::Unlisted { column: columns.dimensions[at].column.clone() })
        };
        let lacks_values = summed.clone().any(|at| is_unlisted(at) || columns.with_others.contains(&at));
        let lacks_hours = days.is_none() && (report.hours_missed > 0 || has_gaps);
        // A release of hours in which nobody checked in withholds nothing.
        let with_uploads =
            releases.iter().filter(|(_, it)| it.coverage.check_ins > 0 || it.every_row().next().is_some());
        let whole = self
            .cohorts(summed, report.slots)
            .saturating_mul(days.map_or(with_uploads.count() as u64, |_| 1));
        let region = kept.iter().position(|at| Some(*at) == columns.region);
        let is_answered = releases.iter().all(|(_, it)| it.hours_missed == 0);
        let mut regions = Regions::default();
        for (labels, sum) in sums {
            let level = level(&labels);
            let beyond_bounds =
                sum.rows.iter().filter_map(|it| it.1.beyond_bounds).fold(0, u64::saturating_add);
            let estimated = estimator.sum(level, &sum.totals, beyond_bounds);
            let region = region.and_then(|at| labels.get(at).cloned());
            let (phone_days, answered) = regions.get(&report.coverage, region.as_ref());
            let by_upload = || Completion {
                withheld: Interval::exactly(0.0),
                phone_days: phone_days.filter(|_| is_answered),
                cohorts: sum.rows.len() as u64,
                is_final: true,
            };
            let Completion { withheld, phone_days, cohorts, is_final } =
                days.map_or_else(by_upload, |it| it.complete(&sum.rows, kept));
            let mut row = columns.row(&estimated, (&sum.totals, sum.by_class), withheld.high, labels, report);
            row.cohort = sum.cohort.filter(|_| keeps_all && days.is_none());
            if has_gaps {
                columns.drop_hourly(&mut row);
            }
            row.cohorts_withheld = (cohorts < whole && !job.is_opaque()).then(|| whole - cohorts);
            // A withheld cohort's count is unknown, and not zero.
            let lacks = [
                (Lack::Hours, lacks_hours),
                (Lack::Cohorts, cohorts < whole),
                (Lack::Values, lacks_values || columns.is_of_others(kept.iter().copied().zip(&row.labels))),
                (Lack::Instalments, !is_final),
            ];
            let is_of_check_ins = days.is_none() && is_answered;
            report.finish(
                &mut row,
                columns,
                Exposure { phone_days, answered, has_region: region.is_some(), is_of_check_ins },
                &lacks,
            );
            row.allow_for(withheld, columns, report.counts());
            if level == 0 { &mut report.rows } else { &mut report.totals }.push(row);
        }
    }

    /// How many combinations of values some `dimensions` have, in a sum over `period`.
    fn cohorts(&self, dimensions: impl Iterator<Item = usize>, period: Slots) -> u64 {
        let (dates, others): (Vec<_>, Vec<_>) =
            dimensions.partition(|at| self.columns.by_day.is_some_and(|it| it.dimension == *at));
        let days = period.days_touched().pow(dates.len() as u32);
        self.columns.cohorts(others.into_iter()).saturating_mul(days.into())
    }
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

/// By the labels in the `kept` dimensions.
fn add_up<'a>(
    releases: &[(&CheckedJob, &'a ReleaseReport)],
    columns: &Columns,
    kept: &[usize],
    is_wanted: impl Fn(&LabelledRow) -> bool,
) -> BTreeMap<Vec<Value>, Sum<'a>> {
    let mut sums = BTreeMap::<Vec<Value>, Sum<'a>>::new();
    for (job, report) in releases {
        let Some(scheduled) = job.scheduled(report.slots) else { continue };
        for row in report.every_row().filter(|row| is_wanted(row)) {
            let labels = kept.iter().filter_map(|at| row.labels.get(*at).cloned()).collect();
            let released =
                || Reader { job, columns, scheduled: &scheduled }.totals(&columns.as_released(row));
            let totals = row.by_class.as_ref().map_or_else(released, ByClass::totals);
            let none = || Sum {
                totals: vec![Total::sum([].into_iter()); totals.len()],
                by_class: None,
                rows: Vec::new(),
                cohort: row.cohort,
            };
            let sum = sums.entry(labels).or_insert_with(none);
            sum.totals
                .iter_mut()
                .zip(&totals)
                .for_each(|(sum, more)| *sum = Total::sum([*sum, *more].into_iter()));
            match (&mut sum.by_class, &row.by_class) {
                (Some(sum), Some(more)) => sum.add(more),
                (first, more) => first.clone_from(more),
            }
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
            .zip(caps().zip(&columns.units))
            .for_each(|(total, (cap, unit))| total.cap = total.cap.min(most * f64::from(cap) * *unit as f64));
    }
    sums
}

/// Whether two jobs count the same, as the terms of a job that renews itself do. Only then can their releases be summed.
pub fn asks_the_same(one: &Job, other: &Job) -> bool {
    let notes = |job| {
        let Notes { measures, derived, parts, pairs, classes, .. } = Notes::of(job);
        (measures, derived, parts, pairs, classes)
    };
    (&one.question, &one.dimensions, &one.counters, one.max_cohorts)
        == (&other.question, &other.dimensions, &other.counters, other.max_cohorts)
        && notes(one) == notes(other)
}

#[cfg(test)]
mod tests;
