//! What alerts need of one release, and what its marks keep it from showing.

use std::{cmp::Reverse, collections::BTreeMap};

use protocol::{Hash, Slots};
use query::{
    Caveat, Interval, Total,
    alerts::{self, Reading},
};
use question::{CHECK_INS, Classes, Notes, Question, Value, When};

use super::{Condition, Term, Watcher};
use crate::{LabelledRow, ReleaseReport};

/// Of each release, the largest are watched. It bounds the memory that a job's history takes.
pub(super) const MAX_COHORTS: usize = 1000;

/// What a [`Watcher`] needs of one release.
pub struct Readings {
    pub(super) job: Hash,
    pub(super) slots: Slots,
    pub(super) caveats: Vec<Caveat>,
    pub(super) dimensions: Vec<String>,
    threshold: f64,
    cohorts: Vec<Vec<Value>>,
    /// For each condition that it can be held to, each cohort's number.
    numbers: BTreeMap<usize, Vec<Option<Number>>>,
    doubts: BTreeMap<usize, Doubt>,
}

#[derive(Clone, Copy)]
struct Number {
    interval: Interval,
    at_least: bool,
    has_values_beyond: Option<bool>,
}

/// Why a release does not settle a condition.
#[derive(Clone, Copy)]
pub(super) enum Doubt {
    /// The condition is for releases of so many hours.
    Length(u32),
    /// More time in each upload changes a share of the check-ins, and no rate among events.
    AfterOutage,
    /// Lost uploads may have moved the number either way.
    Unverified,
    /// In so many cohorts the truth may be on either side of the limit.
    LowerBounds(usize),
    /// So many are not among the largest.
    TooManyCohorts(usize),
}

impl Watcher {
    /// Those of a release that it [wants](Self::wants). `None` if phones were asked in none of its hours.
    pub fn read(&self, report: &ReleaseReport) -> Option<Readings> {
        let Term { job, read_for, .. } =
            self.jobs.get(&report.job).filter(|_| report.hours_missed < report.slots.len())?;
        let is_after_outage = report.caveats.contains(&Caveat::AfterOutage)
            && job.question.parse().is_ok_and(|it: Question| it.from == CHECK_INS);
        let mut rows = Vec::from_iter(report.every_row().filter(|_| !read_for.is_empty()));
        rows.sort_by_key(|row| Reverse(row.estimates.first().map(|it| it.value)));
        let beyond = rows.drain(rows.len().min(MAX_COHORTS)..).count();
        let (mut numbers, mut doubts, classes) = (BTreeMap::new(), BTreeMap::new(), Notes::of(job).classes);
        for (at, condition) in read_for.iter().map(|at| (*at, &self.conditions[*at])) {
            if is_after_outage || !condition.suits(report.slots) {
                let length = condition.hours.filter(|_| !is_after_outage);
                doubts.insert(at, length.map_or(Doubt::AfterOutage, Doubt::Length));
                continue;
            }
            let mut own =
                Vec::from_iter(rows.iter().map(|row| condition.number(report, row, classes.as_ref())));
            let doubt =
                condition.sift(report, &mut own).or((beyond > 0).then_some(Doubt::TooManyCohorts(beyond)));
            doubts.extend(doubt.map(|it| (at, it)));
            numbers.insert(at, own);
        }
        Some(Readings {
            job: report.job,
            slots: report.slots,
            caveats: report.caveats.clone(),
            dimensions: report.dimensions.clone(),
            threshold: report.threshold as f64,
            cohorts: rows.iter().map(|row| row.labels.clone()).collect(),
            numbers,
            doubts,
        })
    }
}

impl Condition {
    fn number(&self, report: &ReleaseReport, row: &LabelledRow, classes: Option<&Classes>) -> Option<Number> {
        if self.watch.when == When::NewDomain {
            return row.estimates.first().map(|it| Number {
                interval: it.interval(),
                at_least: it.at_least,
                has_values_beyond: None,
            });
        }
        let at = report.measures.iter().position(|it| it.name == self.watch.of)?;
        let formula = &report.measures[at].formula;
        let totals = Vec::from_iter(row.estimates.iter().zip(&report.columns).map(|(count, column)| Total {
            value: count.value as f64,
            variance: column.standard_deviation.powi(2),
            cap: 0.0,
        }));
        let has_values_beyond =
            alerts::has_values_beyond(&self.watch, formula, &totals, row.by_class.as_ref().zip(classes));
        Some(Number {
            interval: (*row.measures.get(at)?)?,
            at_least: row.measures_at_least.contains(&at),
            has_values_beyond,
        })
    }

    /// Takes out those of the `numbers` that could raise a false alert.
    fn sift(&self, report: &ReleaseReport, numbers: &mut [Option<Number>]) -> Option<Doubt> {
        let is_total = self.formula.as_ref().is_some_and(alerts::grows_with_the_hours);
        let may_be_off = is_total && report.caveats.contains(&Caveat::Unverified);
        let (mut lower_bounds, mut unverified) = (0, false);
        for number in numbers {
            let Some(Number { interval, at_least, .. }) = *number else { continue };
            let is_met = alerts::is_met(&self.watch, interval.value);
            match (self.watch.when, at_least) {
                (When::Above(_), true) => lower_bounds += usize::from(!is_met),
                (When::Below(_), true) if is_met => (*number, lower_bounds) = (None, lower_bounds + 1),
                (_, false) if may_be_off => (*number, unverified) = (None, true),
                _ => {}
            }
        }
        unverified
            .then_some(Doubt::Unverified)
            .or((lower_bounds > 0).then_some(Doubt::LowerBounds(lower_bounds)))
    }
}

impl Readings {
    pub(super) fn was_read_for(&self, condition: usize) -> bool {
        self.numbers.contains_key(&condition)
    }

    pub(super) fn doubt(&self, condition: usize) -> Option<Doubt> {
        self.doubts.get(&condition).copied()
    }

    /// Each cohort's that has one.
    pub(super) fn of(&self, condition: usize) -> impl Iterator<Item = (&[Value], Reading)> {
        let (slots, threshold) = (self.slots, self.threshold);
        self.cohorts.iter().zip(self.numbers.get(&condition).into_iter().flatten()).filter_map(
            move |(labels, number)| {
                let Number { interval, at_least, has_values_beyond } = (*number)?;
                Some((&labels[..], Reading { slots, interval, at_least, has_values_beyond, threshold }))
            },
        )
    }
}
