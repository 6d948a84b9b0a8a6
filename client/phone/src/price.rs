//! What a section costs in privacy, in exact integers.
//!
//! A section shifts a release's counts by its cells. Against discrete Gaussian noise of variance σ², a shift of x costs
//! x²/2σ² in zero-concentrated privacy (ρ), and the costs of all columns and cohorts add up. Amounts are in units of
//! 2^-40 ρ. Costs are rounded up and budgets down, so rounding never favours the operator.

use privacy::METER_DAYS;
use protocol::{Cell, CheckedJob, Hash, Slot, Slots};
use zeroize::Zeroizing;

const UNITS_PER_RHO: u128 = 1 << 40;

/// The public terms on which a job is metered in one slot.
#[derive(Clone, Debug)]
pub struct Tariff {
    pub(crate) job: Hash,
    pub(crate) runs: Slots,
    pub(crate) slot: Slot,
    /// The most that the job may be charged over its life.
    pub(crate) budget: u64,
    /// The most that it may be charged in 28 days.
    pub(crate) pace: u64,
    /// Each release that covers the slot, with the variance of each of its columns.
    pub(crate) releases: Vec<(Slots, Vec<u64>)>,
}

/// All of a section that its price depends on: for each column, the sum of its cells' squares.
#[derive(Clone, Default)]
pub struct Squares(Zeroizing<Vec<u64>>);

impl Tariff {
    /// `None` for a test job without noise, which has no budget to meter.
    pub fn of(job: &CheckedJob, slot: Slot) -> Option<Self> {
        let (budget, days) = (units(job.budget?.rho()), job.slots.days_touched().max(METER_DAYS));
        let pace = u128::from(budget) * u128::from(METER_DAYS) / u128::from(days);
        let releases = job.schedule_during(Slots::starting(slot, 1)).into_iter();
        let releases =
            releases.map(|release| (release.slots, release.calibration.variances.clone())).collect();
        Some(Self { job: job.id(), runs: job.slots, slot, budget, pace: pace as u64, releases })
    }
}

impl Squares {
    /// Of the section that these cells make, once their counts are cut to the job's caps.
    pub fn of(job: &CheckedJob, cells: &[Cell]) -> Self {
        let mut squares = Self::default();
        for cell in cells {
            let capped =
                cell.counts.iter().zip(&job.counters).map(|(count, counter)| counter.cap.min(*count).into());
            squares.add(&Zeroizing::new(capped.collect::<Vec<_>>()));
        }
        squares
    }

    /// Adds a cell with these counts, which have been cut to their caps. Every cell also adds 1 to the count of uploads.
    pub fn add(&mut self, counts: &[u64]) {
        self.0.resize(1 + counts.len(), 0);
        for (sum, count) in self.0.iter_mut().zip([&1].into_iter().chain(counts)) {
            *sum += count * count;
        }
    }

    /// For each column, `uploads` first. There are none if the section is empty.
    pub fn sums(&self) -> &[u64] {
        &self.0
    }

    /// What the section would cost in a release that held nothing else of this phone's.
    pub(crate) fn price(&self, variances: &[u64]) -> u128 {
        let column = |(&sum, &variance)| (u128::from(sum) * UNITS_PER_RHO / 2).div_ceil(u128::from(variance));
        self.0.iter().zip(variances).map(column).sum()
    }
}

/// Whether `job`'s budget pays for a section at every bound on each of its days, so that it needs no meter.
pub(crate) fn affords_the_worst_case(job: &CheckedJob) -> bool {
    let (mut most, caps) = (Squares::default(), job.counters.iter().map(|counter| counter.cap.into()));
    let caps: Vec<_> = caps.collect();
    (0..job.max_cohorts).for_each(|_| most.add(&caps));
    // A release that touches m days holds at most m sections, which cost at most m times their price each.
    let each_day = job.releases.iter().filter_map(|kind| {
        kind.calibrations.iter().map(|(days, it)| u128::from(*days) * most.price(&it.variances)).max()
    });
    job.budget.is_some_and(|budget| {
        each_day.sum::<u128>() * u128::from(job.slots.days_touched()) <= units(budget.rho()).into()
    })
}

/// Infinity becomes the largest amount.
pub(crate) fn units(rho: f64) -> u64 {
    (rho * UNITS_PER_RHO as f64) as u64
}
