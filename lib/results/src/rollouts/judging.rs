//! From a stage's releases to its verdict. Every rate is read from a [`sum`] of them, and so has its estimates and marks.

use std::{borrow::Borrow, collections::BTreeMap};

use protocol::{CheckedJob, Slot, Slots};
use query::{
    Caveat, Total,
    rollout::MAX_RATES,
    verdict::{self, Verdict},
};
use question::{Criteria, Criterion, Notes, Stage};

use super::{DayReport, RateReport, Reading, StageReport, cut};
use crate::{LabelledRow, Lack, ReleaseReport, ReleaseSummary, Selection, sum};

/// For each of a stage's [sources](StageReport::sources), the releases that are out, each with its job, and the others.
pub type Evidence<Job> = BTreeMap<String, Series<Job>>;
type Series<Job> = (Vec<(Job, ReleaseReport)>, Vec<ReleaseSummary>);

/// What measures one rate in both arms.
struct Measured<'a> {
    /// The releases that have both, oldest first. With one arm alone, a day would set the arms apart by when they were measured.
    releases: Vec<(&'a CheckedJob, &'a ReleaseReport)>,
    not_out: &'a [ReleaseSummary],
    /// Phones join on a stage's first day, so its rates begin with the second.
    from: Slot,
}

impl StageReport {
    /// The releases that judge the stage `job`, if the next begins at `until`. Each series is a job's id or a name.
    pub fn sources(job: &CheckedJob, until: Option<Slot>) -> BTreeMap<String, Selection> {
        let slots = cut(job.slots, until);
        let selection = Selection { hours: Some(24), from: Some(slots.start.0), to: Some(slots.end.0) };
        let rates = Notes::of(job).rollout.into_iter().flat_map(|it| it.rates).take(MAX_RATES);
        let series = rates.map(|it| it.job).chain([job.id().to_string()]);
        series.filter(|_| slots.start < slots.end).map(|it| (it, selection)).collect()
    }

    /// `None` if `job` is no stage.
    pub fn of(
        job: &CheckedJob,
        until: Option<Slot>,
        evidence: &Evidence<impl Borrow<CheckedJob>>,
    ) -> Option<Self> {
        let (stage, Criteria { model, rates }) = Stage::of(job).zip(Notes::of(job).rollout)?;
        let slots = cut(job.slots, until);
        let measured =
            Vec::from_iter(rates.iter().map(|it| Measured::of(stage, slots, evidence.get(&it.job))));
        let rates =
            Vec::from_iter(rates.into_iter().map(|criterion| RateReport { criterion, reading: None }));
        let mut report = Self {
            job: job.id(),
            model,
            percent: stage.percent,
            slots,
            is_called_off: false,
            rates,
            days: Vec::new(),
        };
        let sizes = evidence.get(&job.id().to_string()).map_or(&[][..], |it| &it.0);
        let is_out = |day: &Slots| evidence.values().flat_map(|it| &it.0).any(|it| it.1.slots == *day);
        for day in slots.iter().step_by(24).map(|it| Slots::starting(it, 24)).filter(is_out) {
            let sizes = sizes.iter().map(|it| &it.1).find(|it| it.slots == day);
            let next = report.after(day, sizes, &measured);
            // A guard that is still to come could turn `better` round.
            let mut not_out = evidence.values().flat_map(|it| &it.1);
            if next.verdict().stops() || !not_out.any(|it| it.slots == day && !it.standing.is_final()) {
                report = next;
            }
            if report.verdict().stops() {
                break;
            }
        }
        Some(report)
    }

    /// With one more `day`, on which the arms had these `sizes`.
    fn after(&self, day: Slots, sizes: Option<&ReleaseReport>, measured: &[Measured<'_>]) -> Self {
        let mut next = self.clone();
        for (at, (rate, measured)) in next.rates.iter_mut().zip(measured).enumerate() {
            rate.reading = measured.read(&rate.criterion, at > 0, day.end);
        }
        let check_ins = [0, 1].map(|number| {
            let (value, noise) =
                (arm(sizes?, number)?.estimates[0].value, sizes?.columns[0].standard_deviation);
            Some(Total { value: value as f64, variance: noise.powi(2), cap: 1.0 })
        });
        let readings = Vec::from_iter(next.rates.iter().map(|it| it.reading.as_ref()));
        let verdict = match &readings[..] {
            _ if sizes.is_some_and(|it| verdict::is_unbalanced(check_ins, it.threshold, self.percent)) => {
                Verdict::Unbalanced
            }
            all if all.iter().flatten().any(|it| it.verdict == Verdict::Worse) => Verdict::Worse,
            all @ [Some(aim), ..] if all.iter().all(|it| it.is_some_and(|it| !it.may_mislead())) => {
                aim.verdict
            }
            _ => Verdict::Undecided,
        };
        let differences = readings.iter().map(|it| it.map(|it| it.difference)).collect();
        let check_ins = check_ins.map(|it| Some(it?.value as i64));
        next.days.push(DayReport { slots: day, verdict, check_ins, differences });
        next
    }
}

impl Reading {
    /// Whether it has a mark that can fall on one arm more than on the other. Hours and phones are lacking from both alike.
    pub(super) fn may_mislead(&self) -> bool {
        use Caveat::{InflatedUploads, MayBeMiscompiled, MayHoldBack, Outgrown};
        self.lacks.contains(&Lack::Events)
            || self
                .caveats
                .iter()
                .any(|it| matches!(it, InflatedUploads | MayBeMiscompiled | MayHoldBack | Outgrown { .. }))
    }
}

impl<'a> Measured<'a> {
    fn of<Job: Borrow<CheckedJob>>(stage: Stage, slots: Slots, series: Option<&'a Series<Job>>) -> Self {
        let (from, (out, not_out)) =
            (slots.start.plus(24), series.map_or((&[][..], &[][..]), |it| (&it.0, &it.1)));
        let is_of_use = |(job, release): &(&CheckedJob, &ReleaseReport)| {
            release.slots.start >= from
                && arm(release, 0).and(arm(release, 1)).is_some()
                && job.question.parse().is_ok_and(|it| stage.is_judged_by(job, &it))
        };
        Self {
            releases: out.iter().map(|(job, it)| (job.borrow(), it)).filter(is_of_use).collect(),
            not_out,
            from,
        }
    }

    /// Over the days up to `end`.
    fn read(&self, criterion: &Criterion, is_guard: bool, end: Slot) -> Option<Reading> {
        let period = Slots { start: self.from, end };
        let releases = &self.releases[..self.releases.partition_point(|it| it.1.slots.end <= end)];
        let not_out = Vec::from_iter(self.not_out.iter().filter(|it| period.covers(it.slots)).copied());
        let selection = Selection { hours: None, from: Some(self.from.0), to: Some(end.0) };
        let sum = sum(releases, &not_out, None, selection).ok()?;
        let at = sum.measures.iter().position(|it| it.name == criterion.name)?;
        let rows = [arm(&sum, 0)?, arm(&sum, 1)?];
        let arms = [rows[0].measures[at]?, rows[1].measures[at]?];
        let difference = verdict::difference(arms, is_guard);
        Some(Reading {
            verdict: Verdict::of(difference, criterion.higher_is_better),
            days: releases.len(),
            is_share: sum.measures[at].formula.is_rate(),
            arms,
            difference,
            lacks: rows[0].lacks.union(&rows[1].lacks).copied().collect(),
            headline: sum.headline().to_string(),
            caveats: sum.caveats.clone(),
        })
    }
}

/// The control's row is number 0, and the candidate's 1.
fn arm(report: &ReleaseReport, number: u64) -> Option<&LabelledRow> {
    report.every_row().find(|row| row.cohort == Some(number))
}
