//! How often the intervals of rates and percentiles hold the truth, and how wide they are.

use std::ops::Range;

use privacy::Noise;
use protocol::{Job, ReleaseKind, Slots};
use query::{Estimated, Estimator, Total, estimate};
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
    /// One for each cohort. The truth is the fleet's lasting value. It is read from the other releases' days, with no meter
    /// and no noise, so it owes nothing to the phones that happened to be warned in this one.
    pub fn of(series: &Series, kind: &ReleaseKind, measure: &Measure, noise: &mut Noise) -> Vec<Self> {
        if matches!(measure.formula, Formula::Hourly { .. }) {
            return Vec::new();
        }
        let (job, hours) = (&series.job, 24 * REPORTED.start..24 * REPORTED.end);
        let sums = |hours: Range<u32>| {
            (0..job.cohorts()).map(|it| series.sums(hours.clone(), it)).collect::<Vec<_>>()
        };
        let all = sums(hours.clone());
        let mut cohorts: Vec<_> = all.iter().map(|_| Self::default()).collect();
        for first in hours.step_by(kind.length as usize) {
            let (own, slots) = (sums(first..first + kind.length), Slots::starting(slot(first), kind.length));
            let truth = |(all, own): (&[Vec<u64>; 3], &[Vec<u64>; 3])| {
                let exact =
                    |(all, own): (&u64, &u64)| Total { value: (all - own) as f64, variance: 0.0, cap: 1.0 };
                let others: Vec<_> = all[2].iter().zip(&own[2]).map(exact).collect();
                estimate(&measure.formula, &others, slots, &[])
            };
            let truths: Vec<_> = all.iter().zip(&own).map(truth).collect();
            for _ in 0..DRAWS {
                for ((coverage, truth), row) in
                    cohorts.iter_mut().zip(&truths).zip(released(job, kind, &own, noise))
                {
                    let found = row.and_then(|row| row.measure(&measure.formula, slots, &[]));
                    let Some((found, truth)) = found.zip(*truth) else { continue };
                    coverage.truth = truth.value;
                    coverage.intervals += 1;
                    coverage.covering += usize::from((found.low..=found.high).contains(&truth.value));
                    coverage.widest_margin = coverage.widest_margin.max((found.high - found.low) / 2.0);
                }
            }
        }
        cohorts
    }
}

/// A release of the cohorts that have these [sums](Series::sums), as a front reads it. A withheld one is `None`.
pub fn released(
    job: &Job,
    kind: &ReleaseKind,
    sums: &[[Vec<u64>; 3]],
    noise: &mut Noise,
) -> Vec<Option<Estimated>> {
    let calibration = &kind.calibrations[&kind.length.div_ceil(24)];
    let caps = || [1].into_iter().chain(job.counters.iter().map(|counter| counter.cap));
    let total = |((value, variance), cap): ((i64, &u64), u32)| Total {
        value: value as f64,
        variance: *variance as f64,
        cap: cap.into(),
    };
    let row = |[truth, held, _]: &[Vec<u64>; 3]| {
        let numbers = if truth[0] > 0 { calibration.release(held, noise) } else { None };
        Some(numbers?.into_iter().zip(&calibration.variances).zip(caps()).map(total).collect::<Vec<_>>())
    };
    let rows: Vec<_> = sums.iter().map(row).collect();
    let estimator = Estimator::new(job, rows.iter().flatten().map(|row| (0, row.clone())));
    rows.iter().map(|row| Some(estimator.row(0, row.as_ref()?))).collect()
}
