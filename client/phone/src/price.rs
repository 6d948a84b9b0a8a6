//! What a section costs in privacy, in exact integers.
//!
//! A section shifts a release's counts by its cells. Against discrete Gaussian noise of variance σ², a shift of x costs
//! x²/2σ² in zero-concentrated privacy (ρ), and the costs of all columns and cohorts add up. Amounts are in units of
//! 2^-40 ρ. Costs are rounded up and budgets down, so rounding never favours the operator.

use privacy::METER_DAYS;
use protocol::{Cell, CheckedJob, Day, Hash, Slot, Slots};
use question::Question;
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
    /// Each counter's cap.
    pub(crate) caps: Vec<u32>,
    /// For each counter, whether it is [narrow](question::Sample::narrow).
    pub(crate) is_narrow: Vec<bool>,
    pub(crate) rationed: Rationed,
}

/// What only one installation may send, because the budget would not pay for it at every bound on every day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rationed {
    Nothing,
    /// The narrow counters, which may spend what the other columns leave at worst.
    Narrow {
        budget: u64,
        pace: u64,
    },
    Everything,
}

/// All of a section that its price depends on: for each column, the sum of its cells' squares.
#[derive(Clone, Default)]
pub struct Squares(Zeroizing<Vec<u64>>);

impl Tariff {
    /// `None` for a test job without noise, which has no budget to meter.
    pub fn of(job: &CheckedJob, slot: Slot) -> Option<Self> {
        let (budget, days) = (units(job.budget?.rho()), job.slots.days_touched().max(METER_DAYS));
        let pace = |budget: u64| (u128::from(budget) * u128::from(METER_DAYS) / u128::from(days)) as u64;
        let releases = job.schedule_during(Slots::starting(slot, 1)).into_iter();
        let releases =
            releases.map(|release| (release.slots, release.calibration.variances.clone())).collect();
        let sample = job.question.parse::<Question>().ok().and_then(|it| it.sample).unwrap_or_default();
        let is_narrow: Vec<_> = job.counters.iter().map(|counter| sample.is_narrow(counter)).collect();
        let caps: Vec<_> = job.counters.iter().map(|counter| counter.cap).collect();
        let others = caps.iter().zip(&is_narrow).map(|(cap, is_narrow)| if *is_narrow { 0 } else { *cap });
        let rationed = if worst_case(job, caps.iter().copied()) <= budget.into() {
            Rationed::Nothing
        } else if let Some(left) = u128::from(budget).checked_sub(worst_case(job, others.clone()))
            && is_narrow.contains(&true)
        {
            let pace = u128::from(pace(left as u64)).saturating_sub(unevenness(job, others));
            Rationed::Narrow { budget: left as u64, pace: pace as u64 }
        } else {
            Rationed::Everything
        };
        let (job, runs) = (job.id(), job.slots);
        Some(Self { job, runs, slot, budget, pace: pace(budget), releases, caps, is_narrow, rationed })
    }

    /// The terms for an installation that is newer than the job, on the days after its first. An earlier one may have spent
    /// all that is rationed. `None` if that leaves it nothing to send.
    pub fn for_new_installation(self) -> Option<Self> {
        Some(Self { rationed: self.rationed.once_spent()?, ..self })
    }

    /// Whether the job has narrow counters, and yet the others alone could pass its budget. Those would then be held back
    /// too, and measure nothing, so phones skip it.
    pub fn is_overdrawn(&self) -> bool {
        self.rationed == Rationed::Everything && self.is_narrow.contains(&true)
    }

    /// How many of a [meter](crate::Meter)'s accounts the job can take.
    pub fn accounts(&self) -> usize {
        1 + usize::from(matches!(self.rationed, Rationed::Narrow { .. }))
    }

    /// What the narrow counters of `section` are charged. A release that touches m days holds at most m sections, from
    /// whichever installations, so each pays m times its price.
    pub(crate) fn narrow_charge(&self, section: &Squares) -> u128 {
        let mut narrow = section.clone();
        let is_narrow = [&false].into_iter().chain(&self.is_narrow);
        narrow.0.iter_mut().zip(is_narrow).for_each(|(sum, is_narrow)| *sum *= u64::from(*is_narrow));
        let charges = self
            .releases
            .iter()
            .map(|(it, variances)| u128::from(it.days_touched()) * narrow.price(variances));
        charges.sum()
    }

    /// The last day of any release that covers the slot. Until then, a section makes each later one dearer.
    pub(crate) fn last_day_of_releases(&self) -> Day {
        let last_days = self.releases.iter().map(|(it, _)| Day(it.start.day().0 + it.days_touched() - 1));
        last_days.fold(self.slot.day(), Day::max)
    }
}

impl Rationed {
    /// What is left if all of it may have been spent. `None` if that is nothing to send.
    pub(crate) fn once_spent(self) -> Option<Self> {
        match self {
            Self::Nothing => Some(self),
            Self::Narrow { .. } => Some(Self::Narrow { budget: 0, pace: 0 }),
            Self::Everything => None,
        }
    }
}

impl Squares {
    /// Of the section that these cells make, once their counts are cut to the job's caps.
    pub fn of(job: &CheckedJob, cells: &[Cell]) -> Self {
        Self::within(job.counters.iter().map(|counter| counter.cap), cells)
    }

    pub(crate) fn within(caps: impl Iterator<Item = u32> + Clone, cells: &[Cell]) -> Self {
        let mut squares = Self::default();
        for cell in cells {
            let capped = cell.counts.iter().zip(caps.clone()).map(|(count, cap)| cap.min(*count).into());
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

/// What `job` costs over its life, if each of its days has a section in which every cell holds `counts`.
fn worst_case(job: &CheckedJob, counts: impl Iterator<Item = u32>) -> u128 {
    // A release that touches m days holds at most m sections, which cost at most m times their price each.
    in_every_kind(job, counts, |days| days) * u128::from(job.slots.days_touched())
}

/// By how much 28 such days can cost more than their share of that. If they hold the last r of a release's m days, each of
/// those also pays for the m − r sections before.
fn unevenness(job: &CheckedJob, counts: impl Iterator<Item = u32>) -> u128 {
    u128::from(job.slots.days_touched() > METER_DAYS) * in_every_kind(job, counts, |days| days * days / 4)
}

/// The price of such a section in each kind of release, so many `times` for the days that the release touches.
fn in_every_kind(job: &CheckedJob, counts: impl Iterator<Item = u32>, times: fn(u128) -> u128) -> u128 {
    let (mut most, counts) = (Squares::default(), counts.map(u64::from).collect::<Vec<_>>());
    (0..job.max_cohorts).for_each(|_| most.add(&counts));
    let dearest = job.releases.iter().filter_map(|kind| {
        kind.calibrations.iter().map(|(days, it)| times((*days).into()) * most.price(&it.variances)).max()
    });
    dearest.sum()
}

/// Infinity becomes the largest amount.
pub(crate) fn units(rho: f64) -> u64 {
    (rho * UNITS_PER_RHO as f64) as u64
}
