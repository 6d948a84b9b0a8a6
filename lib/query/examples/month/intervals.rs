//! How often the intervals of rates and percentiles hold the truth, and how wide they are.

use privacy::Noise;
use protocol::{ReleaseKind, Slots};
use query::{Total, estimate};
use question::{Formula, Measure};

use crate::{
    life::{REPORTED, slot},
    totals::Series,
};

/// A month has few releases, so each is made this many times, with fresh noise.
const DRAWS: usize = 100;

/// Of one measure in one cohort.
#[derive(Default)]
pub struct Coverage {
    pub intervals: usize,
    pub covering: usize,
    /// The truth for the last release.
    pub truth: f64,
    /// Half of the widest interval.
    pub widest_margin: f64,
}

impl Coverage {
    /// The truth is the fleet's lasting value. It is read from the other releases' days, with no meter and no noise, so it
    /// owes nothing to the phones that happened to be warned in this one.
    pub fn of(
        series: &Series,
        kind: &ReleaseKind,
        measure: &Measure,
        cohort: u64,
        noise: &mut Noise,
    ) -> Self {
        let (job, hours) = (&series.job, 24 * REPORTED.start..24 * REPORTED.end);
        let calibration = &kind.calibrations[&kind.length.div_ceil(24)];
        let [.., all] = series.sums(hours.clone(), cohort);
        let mut coverage = Self::default();
        if matches!(measure.formula, Formula::Hourly { .. }) {
            return coverage;
        }
        for first in hours.step_by(kind.length as usize) {
            let [_, held, own] = series.sums(first..first + kind.length, cohort);
            let slots = Slots::starting(slot(first), kind.length);
            let exact =
                |(all, own): (&u64, u64)| Total { value: (all - own) as f64, variance: 0.0, cap: 1.0 };
            let others: Vec<_> = all.iter().zip(own).map(exact).collect();
            let Some(truth) = estimate(&measure.formula, &others, slots, &[]) else { continue };
            coverage.truth = truth.value;
            for numbers in (0..DRAWS).filter_map(|_| calibration.release(&held, noise)) {
                let row = totals(job, &numbers, &calibration.variances);
                let Some(found) = estimate(&measure.formula, &row, slots, &[]) else { continue };
                coverage.intervals += 1;
                coverage.covering += usize::from((found.low..=found.high).contains(&truth.value));
                coverage.widest_margin = coverage.widest_margin.max((found.high - found.low) / 2.0);
            }
        }
        coverage
    }
}

/// A released row, as a front reads it.
pub fn totals(job: &protocol::Job, numbers: &[i64], variances: &[u64]) -> Vec<Total> {
    let caps = [1].into_iter().chain(job.counters.iter().map(|counter| counter.cap));
    let total = |((value, variance), cap): ((&i64, &u64), u32)| Total {
        value: *value as f64,
        variance: *variance as f64,
        cap: cap.into(),
    };
    numbers.iter().zip(variances).zip(caps).map(total).collect()
}
