//! From the rows of a raw release to the noisy totals of a result's rows.

use protocol::{CheckedJob, CohortKey, Row, Scheduled};
use query::{ByClass, Total, Z_95};

use crate::report::Columns;

/// One row of a result, before anything is estimated.
pub(crate) struct Noisy {
    /// Its key in the raw release. If it has classes, it is that of one of them.
    pub cohort: CohortKey,
    /// One for each of the job's columns, in full and not in its unit.
    pub totals: Vec<Total>,
    pub by_class: Option<ByClass>,
}

/// How to read one release.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub job: &'a CheckedJob,
    pub columns: &'a Columns,
    pub scheduled: &'a Scheduled<'a>,
}

impl<'a> Reader<'a> {
    /// The totals of a released row that has these `values`.
    pub fn totals(self, values: &[i64]) -> Vec<Total> {
        let caps = [1].into_iter().chain(self.job.counters.iter().map(|counter| counter.cap));
        let columns =
            values.iter().zip(&self.scheduled.calibration.variances).zip(caps.zip(&self.columns.units));
        let total = |((&value, &variance), (cap, &unit)): ((&i64, &u64), (u32, &u64))| {
            // A phone uploads on each day, and may answer alike on all of them.
            let cap = f64::from(cap) * f64::from(self.scheduled.slots.days_touched());
            Total { value: value as f64, variance: variance as f64, cap }.in_full(unit, values[0] as f64)
        };
        columns.map(total).collect()
    }

    /// One for each cohort that is `shown`. That has all its classes that were `released`, whichever of them are shown. Both lists
    /// are in order, and the release is from so many `check_ins`.
    pub fn rows(self, shown: &'a [Row], released: &'a [Row], check_ins: u64) -> impl Iterator<Item = Noisy> {
        let (classes, calibration) = (self.columns.classes(), self.scheduled.calibration);
        let first_class = move |row: &Row| Some(row.cohort.number()? / classes? * classes?);
        let threshold = calibration.threshold.saturating_add(self.job.gate_raised_by(calibration, check_ins));
        let threshold = threshold as f64 + Z_95 * (calibration.variances[0] as f64).sqrt();
        let are_one = move |a: &Row, b: &Row| classes.is_some() && first_class(a) == first_class(b);
        shown.chunk_by(are_one).map(move |own| {
            let class = |number: u64| {
                let find = |rows: &'a [Row]| {
                    Some(&rows[rows.binary_search_by_key(&number.into(), |it| it.cohort).ok()?])
                };
                find(released).or_else(|| find(own)).map(|row| self.totals(&row.values))
            };
            let by_class = first_class(&own[0])
                .zip(classes)
                .map(|(first, classes)| ByClass::new((first..first + classes).map(class), threshold));
            let totals = by_class.as_ref().map_or_else(|| self.totals(&own[0].values), ByClass::totals);
            Noisy { cohort: own[0].cohort, totals, by_class }
        })
    }
}
