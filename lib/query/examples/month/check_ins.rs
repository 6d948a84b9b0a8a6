//! A job on check-ins. Every phone answers it every day, and nearly always alike, so its days are added up in bulk.

use phone::WARNINGS_SEEN;
use protocol::Cell;
use query::DrawnRow;
use question::{Row, Value};

use crate::{
    life::{DAYS, REPORTED},
    totals::Series,
};

/// One thread's sums for one job, by reported day, cohort and column.
pub struct CheckIns<'a> {
    series: &'a Series,
    sums: Vec<u32>,
}

/// A phone as it checks in, with so many warnings.
struct CheckIn<'a>(&'a DrawnRow<'a>, Value);

impl<'a> CheckIns<'a> {
    pub fn new(series: &'a Series) -> Self {
        let job = &series.job;
        Self { series, sums: vec![0; REPORTED.len() * job.cohorts() as usize * job.columns()] }
    }

    /// Adds the answers of a `phone` that had so many `warnings` on each day.
    pub fn add(&mut self, phone: &DrawnRow<'_>, warnings: &[usize; DAYS as usize]) {
        let (job, question) = (&self.series.job, &self.series.question);
        let cells = |seen: usize| {
            question.cells(job, [CheckIn(phone, Value::Integer(seen as i64))].into_iter(), &(), rand::random)
        };
        let quiet = cells(0);
        for (day, sums) in REPORTED.zip(self.sums.chunks_exact_mut(job.cohorts() as usize * job.columns())) {
            let warned = Some(warnings[day as usize]).filter(|seen| *seen > 0).map(cells);
            for Cell { cohort, counts } in warned.as_ref().unwrap_or(&quiet) {
                let sums = &mut sums[cohort.number().expect("it is numbered") as usize * job.columns()..];
                sums.iter_mut().zip([1].iter().chain(counts)).for_each(|(sum, count)| *sum += count);
            }
        }
    }

    /// Hands the sums to the series, each day's in its first hour.
    pub fn finish(self) {
        let job = &self.series.job;
        let places = REPORTED.flat_map(|day| (0..job.cohorts()).map(move |cohort| (24 * day, cohort)));
        for ((hour, cohort), sums) in places.zip(self.sums.chunks_exact(job.columns())) {
            self.series.add_exact(hour, cohort, sums);
        }
    }
}

impl Row for CheckIn<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        if column == WARNINGS_SEEN { Some(&self.1) } else { Row::get(&self.0, column) }
    }
}
