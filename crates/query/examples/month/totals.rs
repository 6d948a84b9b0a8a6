//! A job that is renewed whenever it ends, and its sums.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use phone::Tariff;
use protocol::{Cell, CheckedJob, Job, JobError, Slot, Slots};
use query::DrawnRow;
use question::Question;

use crate::life::{DAYS, FIRST_DAY, REPORTED, slot};

/// Jobs with more cohorts are metered, but not released.
const MAX_COHORTS: u64 = 10_000;

pub struct Series {
    /// The first of its jobs. The others differ only in their slots.
    pub job: CheckedJob,
    pub question: Question,
    /// By hour.
    pub tariffs: Vec<Tariff>,
    /// By day: the sections that were not empty, and those of them that were held back.
    sections: Vec<[AtomicU32; 2]>,
    /// By reported hour, cohort and column: the truth with no bounds, and what aggregators hold.
    sums: Vec<[AtomicU32; 2]>,
}

impl Series {
    /// The first job has run for `weeks_in` when the first day begins.
    pub fn new(job: Job, question: Question, weeks_in: u32) -> Result<Self, JobError> {
        let (first, length) = (FIRST_DAY.slots().start.0 - 168 * weeks_in, job.slots.len());
        let at = |slot: Slot| {
            let slots = Slots::starting(Slot(slot.0 - (slot.0 - first) % length), length);
            Job { slots, ..job.clone() }.check_for(false)
        };
        let tariff = |hour| Ok(Tariff::of(&at(slot(hour))?, slot(hour)).expect("it has a budget"));
        let tariffs = (0..24 * DAYS).map(tariff).collect::<Result<_, JobError>>()?;
        let job = at(slot(0))?;
        let cohorts = if job.cohorts() <= MAX_COHORTS { job.cohorts() as usize } else { 0 };
        let zeros = |count| (0..count).map(|_| Default::default()).collect();
        let sums = zeros(24 * REPORTED.len() * cohorts * job.columns());
        Ok(Self { job, question, tariffs, sections: zeros(DAYS as usize), sums })
    }

    pub fn share_held_back(&self, day: u32) -> f64 {
        let [all, held_back] = &self.sections[day as usize];
        f64::from(held_back.load(Relaxed)) / f64::from(all.load(Relaxed).max(1))
    }

    pub fn is_released(&self) -> bool {
        !self.sums.is_empty()
    }

    /// Adds a section with these `cells`, which were made from `rows`.
    pub fn add(&self, hour: u32, rows: &[DrawnRow<'_>], cells: &[Cell], is_sent: bool) {
        let [all, held_back] = &self.sections[hour as usize / 24];
        all.fetch_add(1, Relaxed);
        held_back.fetch_add(u32::from(!is_sent), Relaxed);
        if !self.is_released() || !REPORTED.contains(&(hour / 24)) {
            return;
        }
        for touched in self.question.touched(&self.job, rows.iter(), &()) {
            let is_named = is_sent && cells.iter().any(|cell| cell.cohort == touched.cell.cohort);
            let counts =
                touched.cell.counts.iter().copied().zip(self.job.counters.iter().map(|counter| counter.cap));
            let sums = self.at(hour, touched.cell.cohort.number().expect("it is numbered"));
            for ([truth, held], (count, cap)) in sums.iter().zip([(1, 1)].into_iter().chain(counts)) {
                truth.fetch_add(count, Relaxed);
                held.fetch_add(if is_named { count.min(cap) } else { 0 }, Relaxed);
            }
        }
    }

    /// A cohort's true columns over some hours, and then what aggregators hold of it.
    pub fn sums(&self, hours: std::ops::Range<u32>, cohort: u64) -> [Vec<u64>; 2] {
        let column = |side: usize, column: usize| -> u64 {
            hours.clone().map(|hour| u64::from(self.at(hour, cohort)[column][side].load(Relaxed))).sum()
        };
        [0, 1].map(|side| (0..self.job.columns()).map(|at| column(side, at)).collect())
    }

    fn at(&self, hour: u32, cohort: u64) -> &[[AtomicU32; 2]] {
        let place = u64::from(hour - 24 * REPORTED.start) * self.job.cohorts() + cohort;
        &self.sums[place as usize * self.job.columns()..][..self.job.columns()]
    }
}
