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
    /// By hour: the sections that were not empty, and those of them that were held back.
    sections: Vec<[AtomicU32; 2]>,
    /// By reported hour, cohort and column: the truth with no bounds, what aggregators hold, and what they would if no
    /// phone had a meter.
    sums: Vec<[AtomicU32; 3]>,
}

fn zeros<T: Default>(count: usize) -> Vec<T> {
    (0..count).map(|_| T::default()).collect()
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
        let sums = zeros(24 * REPORTED.len() * cohorts * job.columns());
        Ok(Self { job, question, tariffs, sections: zeros(24 * DAYS as usize), sums })
    }

    pub fn share_held_back(&self, day: u32) -> f64 {
        let sum = |side: usize| {
            (24 * day..24 * day + 24).map(|hour| self.held_back_and_sent(hour)[side]).sum::<u32>()
        };
        f64::from(sum(0)) / f64::from((sum(0) + sum(1)).max(1))
    }

    /// How many of the sections of this hour were held back, and how many were sent.
    pub fn held_back_and_sent(&self, hour: u32) -> [u32; 2] {
        let [all, held_back] = self.sections[hour as usize].each_ref().map(|count| count.load(Relaxed));
        [held_back, all - held_back]
    }

    /// Adds to a cohort's columns what no bound or meter has cut.
    pub fn add_exact(&self, hour: u32, cohort: u64, columns: &[u32]) {
        for (sides, count) in self.at(hour, cohort).iter().zip(columns) {
            sides.iter().for_each(|side| _ = side.fetch_add(*count, Relaxed));
        }
    }

    pub fn is_released(&self) -> bool {
        !self.sums.is_empty()
    }

    /// Adds a section with the cells that were `chosen` from `rows`, and what the meter let be `sent` of them.
    pub fn add(&self, hour: u32, rows: &[DrawnRow<'_>], chosen: &[Cell], sent: &[Cell]) {
        let [all, held_back] = &self.sections[hour as usize];
        all.fetch_add(1, Relaxed);
        held_back.fetch_add(u32::from(sent.is_empty()), Relaxed);
        if !self.is_released() || !REPORTED.contains(&(hour / 24)) {
            return;
        }
        let seen: Vec<_> =
            self.question.touched(&self.job, rows.iter(), &()).into_iter().map(|it| it.cell).collect();
        for (side, cells) in [&seen, sent, chosen].into_iter().enumerate() {
            for cell in cells {
                let counts = cell.counts.iter().zip(&self.job.counters);
                let counts =
                    counts.map(|(count, counter)| if side == 0 { *count } else { counter.cap.min(*count) });
                let sums = self.at(hour, cell.cohort.number().expect("it is numbered"));
                sums.iter()
                    .zip([1].into_iter().chain(counts))
                    .for_each(|(sum, count)| _ = sum[side].fetch_add(count, Relaxed));
            }
        }
    }

    /// A cohort's true columns over some hours, what aggregators hold of it, and what they would with no meters.
    pub fn sums(&self, hours: std::ops::Range<u32>, cohort: u64) -> [Vec<u64>; 3] {
        let column = |side: usize, column: usize| -> u64 {
            hours.clone().map(|hour| u64::from(self.at(hour, cohort)[column][side].load(Relaxed))).sum()
        };
        [0, 1, 2].map(|side| (0..self.job.columns()).map(|at| column(side, at)).collect())
    }

    fn at(&self, hour: u32, cohort: u64) -> &[[AtomicU32; 3]] {
        let place = u64::from(hour - 24 * REPORTED.start) * self.job.cohorts() + cohort;
        &self.sums[place as usize * self.job.columns()..][..self.job.columns()]
    }
}
