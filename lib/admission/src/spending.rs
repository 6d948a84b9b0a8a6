//! What jobs have spent, and what they can cost a phone. No I/O.
//!
//! These figures are for people: fronts show them to engineers, and auditors work them out for themselves. No
//! promise rests on them, since each phone's meter decides what it sends. The unit is one installation of the app.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use phone::Limits;
use privacy::{Budget, Calibration, Fraction, METER_DAYS};
use protocol::{CheckedJob, Day, Job, Scheduled, Slot, Slots};
use serde::{Deserialize, Serialize};

const PERIOD: f64 = METER_DAYS as f64;

/// The most that a job's releases so far can have cost a phone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spending {
    /// The published total.
    pub budget: Budget,
    /// At the published delta. A busy phone can spend a whole budget in the job's first days.
    pub epsilon_spent: f64,
    /// The published epsilon, less what is spent.
    pub epsilon_left: f64,
}

/// The most that one installation can lose in 28 days, to several jobs together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// How many jobs run in those days.
    pub jobs: usize,
    /// How many of those add no noise. The figures below leave them out: their loss has no bound.
    pub jobs_without_noise: usize,
    /// For a phone with a meter and the default limits.
    pub epsilon: f64,
    /// For a phone with no meter, which reaches every bound on every day.
    pub epsilon_without_meter: f64,
    /// The delta of both.
    pub delta: f64,
}

/// What jobs cost together if each is renewed whenever it ends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Together {
    /// If the jobs reserve more than phones allow, its `epsilon` is what they reserve.
    #[serde(flatten)]
    pub loss: Loss,
    /// The jobs' own budgets for 28 days, added up. A phone can lose more than this, up to its limit, by spending the end
    /// of one budget and the start of the next.
    pub epsilon_reserved: f64,
    /// The share of what phones allow that the jobs reserve. Unlike epsilons, these shares add up.
    pub share_of_limit: f64,
}

/// Sums over jobs, in zero-concentrated privacy (ρ), in which losses add up.
#[derive(Default)]
struct Sums {
    loss: Loss,
    metered: f64,
    unmetered: f64,
}

/// What the `charged` releases can have cost: the budget, or less if a phone that reached every bound on each of their
/// days would not have spent it yet.
pub fn spending(job: &CheckedJob, charged: impl Iterator<Item = (Slots, Fraction)>) -> Option<Spending> {
    let budget = job.budget?;
    let mut paid = BTreeMap::<Slot, f64>::new();
    for (slots, share) in charged {
        // A charge that the schedule does not call for has no noise of its own, so it counts by its share.
        let unscheduled = || share.to_f64() * daily_rho_at_bounds(job);
        let cost = job
            .scheduled(slots)
            .map_or_else(unscheduled, |it| at_bounds(job, slots.days_touched(), it.calibration));
        slots.iter().for_each(|slot| *paid.entry(slot).or_default() += cost);
    }
    // On each day a phone uploads into one window: at worst, the costliest.
    let mut worst = BTreeMap::<Day, f64>::new();
    for (slot, cost) in paid {
        worst.entry(slot.day()).and_modify(|most| *most = most.max(cost)).or_insert(cost);
    }
    let epsilon_spent = epsilon(worst.values().sum(), budget.delta).min(budget.epsilon);
    Some(Spending { budget, epsilon_spent, epsilon_left: budget.epsilon - epsilon_spent })
}

/// The most that one installation can have lost to these jobs together, such as all the terms of a job that renews
/// itself. `None` if there are none.
pub fn running_cost(jobs: impl Iterator<Item = Spending>) -> Option<Budget> {
    let rho = |it: &Spending| {
        if it.epsilon_spent > 0.0 { Budget { epsilon: it.epsilon_spent, ..it.budget }.rho() } else { 0.0 }
    };
    let (rho, delta) = jobs.map(|it| (rho(&it), it.budget.delta)).reduce(|a, b| (a.0 + b.0, a.1 + b.1))?;
    Some(Budget { epsilon: epsilon(rho, delta), delta })
}

/// What each day costs a phone that reaches every bound of `job` on every day, and has no meter.
pub fn daily_rho_at_bounds(job: &Job) -> f64 {
    let kinds =
        job.releases.iter().map(|kind| kind.calibrations.iter().map(|(days, it)| at_bounds(job, *days, it)));
    kinds.map(|costs| costs.fold(0.0, f64::max)).sum()
}

/// The loss in the 28 days that end with `last`. Every logged job counts, offered or not, since one entry more would
/// offer it.
pub fn loss_until(jobs: &[&CheckedJob], last: Day) -> Loss {
    sums_until(jobs, last).loss()
}

/// Whether `jobs` can cost a phone more than it allows all jobs together, in the days that its meter sums on a day of `slots`.
///
/// Those are more than 28 if the phone's clock and witnessed time are on different sides of a midnight, since the meter
/// dates a charge by the later of the two, and forgets it by the earlier.
///
/// A job costs nothing on a day when it was not offered, since it was paused, amended or retired.
pub fn can_pass_the_limit(
    jobs: &[&CheckedJob],
    slots: Slots,
    was_offered: impl Fn(&CheckedJob, Day) -> bool,
) -> bool {
    let limits = Limits::default();
    let skews = [limits.max_staleness_seconds, limits.max_lead_seconds];
    let summed = METER_DAYS + skews.iter().map(|seconds| seconds.div_ceil(24 * 3600) as u32).sum::<u32>();
    let mut days = (0..slots.days_touched()).map(|number| Day(slots.start.day().0 + number));
    days.any(|day| {
        let period = days_until(day, summed);
        let when_offered = |job: &&CheckedJob| {
            let days = (period.start.day().0..period.end.day().0).map(Day);
            let offered =
                Vec::from_iter(days.filter(|it| it.slots().overlaps(job.slots) && was_offered(job, *it)));
            let runs = offered.chunk_by(|day, next| day.0 + 1 == next.0);
            let charged = runs
                .map(|run| most_charged(job, Slots::starting(run[0].slots().start, 24 * run.len() as u32)));
            most_charged(job, period).min(charged.sum())
        };
        // The first sum is much the quicker, and is never less.
        jobs.iter().map(|job| most_charged(job, period)).sum::<f64>() > limits.max_rho()
            && jobs.iter().map(when_offered).sum::<f64>() > limits.max_rho()
    })
}

/// The most that a meter can charge `job` in the whole days of `period`.
///
/// The i-th upload in a release costs 2i − 1 times the first. So if the period begins or ends a days into a release of m, the
/// days after that cost a(m − a) first uploads more than their even share, and the days before cost as much less.
fn most_charged(job: &CheckedJob, period: Slots) -> f64 {
    let Some(budget) = job.budget.filter(|_| job.slots.overlaps(period)) else { return 0.0 };
    let uneven_at = |cut: Slot, counts: fn(Slots) -> bool| -> f64 {
        if !job.slots.contains(cut) {
            return 0.0;
        }
        let around = job.schedule_during(Slots::starting(cut, 1)).into_iter().filter(|it| counts(it.slots));
        let excess = |it: Scheduled<'_>| {
            let before = Slots { start: it.slots.start, end: cut }.days_touched();
            f64::from(before * (it.slots.days_touched() - before)) * at_bounds(job, 1, it.calibration)
        };
        around.map(excess).sum()
    };
    // A release that begins within a day shares that day's upload with the one before it, and so may save less.
    let saved = uneven_at(period.end, |release| release.start == release.start.day().slots().start);
    let even = f64::from(job.slots.within(period).days_touched()) * daily_rho_at_bounds(job);
    let paced = days_until(Day(period.end.day().0 - 1), METER_DAYS);
    let allowed = if period.start < paced.start {
        let earlier = Slots { start: period.start, end: paced.start };
        (most_charged(job, earlier) + most_charged(job, paced)).min(budget.rho())
    } else {
        budget.rho() * PERIOD / f64::from(job.slots.days_touched()).max(PERIOD)
    };
    (even + uneven_at(period.start, |_| true) - saved).min(allowed)
}

/// The loss in the costliest 28 days, past or to come. Each figure is at its own worst.
pub fn worst_loss(jobs: &[&CheckedJob]) -> Loss {
    let days = |job: &&CheckedJob| job.slots.start.day().0..job.slots.end.day().0 + METER_DAYS;
    let losses =
        jobs.iter().flat_map(days).collect::<BTreeSet<_>>().into_iter().map(|day| loss_until(jobs, Day(day)));
    losses.fold(Loss::default(), |worst, loss| Loss {
        jobs: worst.jobs.max(loss.jobs),
        jobs_without_noise: worst.jobs_without_noise.max(loss.jobs_without_noise),
        epsilon: worst.epsilon.max(loss.epsilon),
        epsilon_without_meter: worst.epsilon_without_meter.max(loss.epsilon_without_meter),
        delta: worst.delta.max(loss.delta),
    })
}

/// What `jobs` cost if they all run at once, and go on for ever.
pub fn together<'a>(jobs: impl IntoIterator<Item = &'a Job>) -> Together {
    let (mut sums, mut reserved) = (Sums::default(), 0.0);
    for job in jobs {
        let days = f64::from(job.slots.days_touched());
        let budgets_touched = ((PERIOD - 1.0) / days).ceil() + 1.0;
        sums.add(job, PERIOD, budgets_touched);
        reserved += job.budget.map_or(0.0, |budget| budget.rho() * PERIOD / days);
    }
    let (limits, loss) = (Limits::default(), sums.loss());
    let epsilon_reserved = epsilon(reserved, loss.delta);
    let share_of_limit =
        f64::max(reserved / limits.max_rho(), sums.loss.delta / (limits.max_daily_delta * PERIOD));
    let epsilon = if share_of_limit > 1.0 { epsilon_reserved.max(loss.epsilon) } else { loss.epsilon };
    Together { loss: Loss { epsilon, ..loss }, epsilon_reserved, share_of_limit }
}

/// The share of what a phone allows all jobs together that `jobs` leave free, in the fullest hour of `period`. Those that are
/// `renewing` go on for ever.
pub fn share_free(jobs: &[Arc<CheckedJob>], renewing: &[Arc<CheckedJob>], period: Slots) -> f64 {
    let limits = Limits::default();
    let reserved = |job: &Arc<CheckedJob>| {
        let end = if renewing.iter().any(|it| it.id() == job.id()) { Slot(u32::MAX) } else { job.slots.end };
        crate::suits_real_phones(job).then(|| (Slots { end, ..job.slots }, limits.share_of_day(job)))
    };
    let reserved = Vec::from_iter(jobs.iter().filter_map(reserved));
    // The sum rises only where a job starts.
    let peaks =
        reserved.iter().map(|(slots, _)| slots.start.max(period.start)).filter(|it| period.contains(*it));
    let taken = |slot| reserved.iter().filter(|it| it.0.contains(slot)).map(|it| it.1).sum::<f64>();
    (1.0 - peaks.map(taken).fold(0.0, f64::max)).max(0.0)
}

fn days_until(last: Day, days: u32) -> Slots {
    Slots { start: Day((last.0 + 1).saturating_sub(days)).slots().start, end: last.slots().end }
}

fn sums_until(jobs: &[&CheckedJob], last: Day) -> Sums {
    let (period, mut sums) = (days_until(last, METER_DAYS), Sums::default());
    for job in jobs.iter().filter(|job| job.slots.overlaps(period)) {
        sums.add(job, job.slots.within(period).days_touched().into(), 1.0);
    }
    sums
}

impl Sums {
    /// Adds `days` of `job`, in which a phone can draw on this many of its budgets.
    fn add(&mut self, job: &Job, days: f64, budgets: f64) {
        self.loss.jobs += 1;
        let Some(budget) = job.budget else { return self.loss.jobs_without_noise += 1 };
        let (life, at_bounds) = (f64::from(job.slots.days_touched()), days * daily_rho_at_bounds(job));
        self.metered += at_bounds.min(budgets * budget.rho() * PERIOD / life.max(PERIOD));
        self.unmetered += at_bounds;
        self.loss.delta += budget.delta * days / life;
    }

    fn loss(&self) -> Loss {
        let limits = Limits::default();
        let delta = self.loss.delta.max(limits.max_daily_delta * PERIOD);
        let (metered, unmetered) = (self.metered.min(limits.max_rho()), self.unmetered);
        Loss {
            epsilon: epsilon(metered, delta),
            epsilon_without_meter: epsilon(unmetered, delta),
            delta,
            ..self.loss
        }
    }
}

/// One upload's part of what uploads at every bound cost in a release that touches `days`.
fn at_bounds(job: &Job, days: u32, calibration: &Calibration) -> f64 {
    let caps = [1].into_iter().chain(job.counters.iter().map(|counter| counter.cap)).map(f64::from);
    let cell: f64 =
        caps.zip(&calibration.variances).map(|(cap, variance)| cap * cap / (2.0 * *variance as f64)).sum();
    f64::from(days * job.max_cohorts) * cell
}

fn epsilon(rho: f64, delta: f64) -> f64 {
    if rho > 0.0 { Budget::from_rho(rho, delta).epsilon } else { 0.0 }
}

#[cfg(test)]
mod tests {
    use protocol::ReleaseKind;

    use super::*;

    const BUDGET: Budget = Budget { epsilon: 1.0, delta: 1e-10 };
    const HALF: Fraction = Fraction::new(1, 2).unwrap();

    /// Four days, released every six hours and every day.
    fn job(first_day: u32, noise: &[f64]) -> CheckedJob {
        let job = Job {
            name: "test".into(),
            question: String::new(),
            notes: String::new(),
            dimensions: Vec::new(),
            counters: Vec::new(),
            max_cohorts: 1,
            k: 50,
            slots: Slots::starting(Slot(24 * first_day), 4 * 24),
            budget: Some(BUDGET),
            releases: vec![ReleaseKind::new(6, HALF), ReleaseKind::new(24, HALF)],
        };
        job.with_noise(noise).unwrap().check_for(false).unwrap()
    }

    #[track_caller]
    fn assert_rho(epsilon: f64, delta: f64, rho: f64) {
        let found = Budget { epsilon, delta }.rho();
        assert!((found / rho - 1.0).abs() < 0.01, "{found} is not {rho}");
    }

    #[test]
    fn windows_of_one_day_cost_once_and_days_add_up_to_the_budget() {
        let spent = |noise: &[f64], ranges: &[(u32, u32)]| {
            let charged = ranges.iter().map(|&(start, length)| (Slots::starting(Slot(start), length), HALF));
            spending(&job(0, noise), charged).unwrap().epsilon_spent
        };
        assert_rho(spent(&[], &[(0, 6), (6, 6)]), BUDGET.delta, BUDGET.rho() / 8.0);
        assert_rho(spent(&[], &[(0, 6), (0, 24), (24, 6)]), BUDGET.delta, BUDGET.rho() * 3.0 / 8.0);
        assert_rho(spent(&[8.0], &[(0, 6), (0, 24)]), BUDGET.delta, 1.0 / 128.0);
        assert_eq!(spent(&[8.0], &[(0, 6), (0, 24), (24, 6), (24, 24)]), BUDGET.epsilon);
    }

    #[test]
    fn no_meter_charges_more_than_the_most_wherever_releases_and_uploads_fall_in_the_day() {
        let kinds: [&[u32]; 6] = [&[24], &[36], &[6, 24], &[24, 168], &[60, 240], &[504]];
        for (lengths, start) in kinds.into_iter().flat_map(|it| [0, 1, 13, 23].map(|start| (it, start))) {
            let share = Fraction::new(1, lengths.len() as u32).unwrap();
            let job = Job {
                slots: Slots::starting(Slot(start), 2520),
                releases: lengths.iter().map(|length| ReleaseKind::new(*length, share)).collect(),
                ..Job::clone(&job(0, &[]))
            };
            let job = job.with_noise(&[]).unwrap().check_for(false).unwrap();
            let mut section = phone::Squares::default();
            section.add(&[]);
            for (first, step) in [(0, 0), (23, 0), (0, 23), (5, 7), (12, 12)] {
                let mut meter = phone::Meter::default();
                let mut charge = |day: u32| {
                    let slot = Slot(24 * day + (first + step * day) % 24);
                    let tariff = job.slots.contains(slot).then(|| phone::Tariff::of(&job, slot).unwrap());
                    let paid = tariff.and_then(|it| meter.pay(&it, &section, &Limits::default()).ok());
                    paid.unwrap_or(0) as f64 / 2f64.powi(40)
                };
                let charges: Vec<_> = (0..140).map(&mut charge).collect();
                for (last, days) in (0..140usize).flat_map(|last| [(last, 28), (last, 32)]) {
                    let first = (last + 1).saturating_sub(days);
                    let period = Slots { start: Slot(24 * first as u32), end: Slot(24 * (last as u32 + 1)) };
                    let most = most_charged(&job, period);
                    let charged: f64 = charges[first..=last].iter().sum();
                    assert!(
                        charged <= most + 1e-9,
                        "{lengths:?} from {start}: {charged} in {period:?}, not {most}"
                    );
                }
            }
        }
    }

    #[test]
    fn a_meter_holds_each_job_to_its_budget_and_all_jobs_to_epsilon_4() {
        let (first, second) = (job(0, &[8.0]), job(30, &[8.0]));
        let until = |day| loss_until(&[&first, &second], Day(day));
        assert_eq!([0, 29, 30, 31, 61].map(|day| until(day).jobs), [1, 1, 2, 1, 0]);
        assert_rho(until(3).epsilon, 1e-9, BUDGET.rho());
        assert_rho(until(3).epsilon_without_meter, 1e-9, 4.0 / 128.0);
        assert_rho(worst_loss(&[&first, &second]).epsilon, 1e-9, 2.0 / 128.0);

        let many = worst_loss(&[&first; 100]);
        assert!(many.epsilon <= 4.0 && many.epsilon_without_meter > 15.0, "{many:?}");
    }

    #[test]
    fn renewals_can_cost_more_than_they_reserve_and_too_many_jobs_show_what_they_reserve() {
        let job = Job::clone(&job(0, &[8.0]));
        let one = together([&job]);
        assert_rho(one.epsilon_reserved, 1e-9, 7.0 * BUDGET.rho());
        assert_rho(one.loss.epsilon, 1e-9, 8.0 * BUDGET.rho());
        let three = together([&job; 3]);
        assert!(three.share_of_limit > 1.0 && three.loss.epsilon > 4.0, "{three:?}");
    }
}
