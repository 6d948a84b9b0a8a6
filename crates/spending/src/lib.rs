//! What jobs have spent, and what they can cost a phone. No I/O.
//!
//! These figures are for people: fronts show them to engineers, and auditors work them out for themselves. No
//! promise rests on them, since `privacy::Accountant` decides what may be released.

use std::collections::{BTreeMap, BTreeSet};

use privacy::{Budget, Fraction};
use protocol::{CheckedJob, Day, Slot, Slots};
use serde::{Deserialize, Serialize};

/// What a job's releases so far have cost the phone that they cost most.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spending {
    /// The published total.
    pub budget: Budget,
    /// At the published delta. It grows faster at first: epsilons do not add up, their squares nearly do.
    pub epsilon_spent: f64,
    /// The published epsilon, less what is spent.
    pub epsilon_left: f64,
}

/// The most that one phone can lose in one day, to all jobs together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct DailyLoss {
    /// How many jobs share the costliest upload.
    pub jobs: usize,
    /// How many of those add no noise. The figures below leave them out: their loss has no bound.
    pub jobs_without_noise: usize,
    /// In zero-concentrated privacy, in which losses add up.
    pub rho: f64,
    /// The same loss, at `delta`.
    pub epsilon: f64,
    /// The sum of the jobs' daily parts.
    pub delta: f64,
}

/// What the `charged` releases have cost. The budget is split evenly over the job's days, and on each day a
/// phone uploads into one window: at worst, the one that has paid most.
pub fn spending(job: &CheckedJob, charged: impl Iterator<Item = (Slots, Fraction)>) -> Option<Spending> {
    let budget = job.budget?;
    let mut paid = BTreeMap::<Slot, f64>::new();
    for (slots, share) in charged {
        slots.iter().for_each(|slot| *paid.entry(slot).or_default() += share.to_f64());
    }
    let mut worst = BTreeMap::<Day, f64>::new();
    for (slot, share) in paid {
        worst.entry(slot.day()).and_modify(|most| *most = most.max(share)).or_insert(share);
    }
    let part = worst.values().sum::<f64>() / f64::from(job.slots.days_touched());
    let epsilon_spent = match part {
        ..=0.0 => 0.0,
        1.0.. => budget.epsilon,
        _ => Budget::from_rho(budget.rho() * part, budget.delta).epsilon.min(budget.epsilon),
    };
    Some(Spending { budget, epsilon_spent, epsilon_left: budget.epsilon - epsilon_spent })
}

/// The cost of the costliest upload during `slots`. A phone uploads once a day, and each of a job's days costs an
/// equal part of its budget. Every logged job counts, offered or not, since one entry more would offer it.
pub fn daily_loss(jobs: &[&CheckedJob], slots: Slots) -> DailyLoss {
    let at = |slot: Slot| {
        let mut loss = DailyLoss::default();
        for job in jobs.iter().filter(|job| job.slots.contains(slot)) {
            loss.jobs += 1;
            let days = f64::from(job.slots.days_touched());
            match job.budget {
                Some(budget) => {
                    (loss.rho, loss.delta) =
                        (loss.rho + budget.rho() / days, loss.delta + budget.delta / days)
                }
                None => loss.jobs_without_noise += 1,
            }
        }
        loss
    };
    // The sum rises only where a job starts.
    let starts = jobs.iter().map(|job| job.slots.start.max(slots.start)).filter(|slot| slots.contains(*slot));
    let peaks = starts.collect::<BTreeSet<_>>().into_iter().map(at);
    let worst =
        peaks.max_by(|a, b| a.jobs_without_noise.cmp(&b.jobs_without_noise).then(a.rho.total_cmp(&b.rho)));
    match worst.unwrap_or_default() {
        loss if loss.rho > 0.0 => {
            DailyLoss { epsilon: Budget::from_rho(loss.rho, loss.delta).epsilon, ..loss }
        }
        loss => loss,
    }
}

#[cfg(test)]
mod tests {
    use attest::VendorKey;
    use protocol::{Job, ReleaseKind, Trust};
    use tlog::{Policy, Signer};

    use super::*;

    const BUDGET: Budget = Budget { epsilon: 4.0, delta: 1e-9 };
    const HALF: Fraction = Fraction::new(1, 2).unwrap();

    /// Four days, released every six hours and every day.
    fn job(start: u32) -> CheckedJob {
        let ledger = Policy { log: Signer::log("log", &[0; 32]).vkey(), witnesses: Vec::new(), quorum: 0 };
        let trust = Trust {
            deployment: "test".into(),
            no_noise_jobs: false,
            days_per_token: protocol::RunLength::ONE_DAY,
            vendor: VendorKey([0; 32]),
            ledger,
        };
        let job = Job {
            name: "test".into(),
            question: String::new(),
            notes: String::new(),
            dimensions: Vec::new(),
            counters: Vec::new(),
            max_cohorts: 1,
            k: 50,
            slots: Slots::starting(Slot(start), 4 * 24),
            budget: Some(BUDGET),
            releases: vec![ReleaseKind::new(6, HALF), ReleaseKind::new(24, HALF)],
        };
        job.calibrated().unwrap().check(&trust).unwrap()
    }

    #[test]
    fn windows_of_one_day_cost_once_and_days_add_up() {
        let part_spent = |ranges: &[(u32, u32)]| {
            let charged = ranges.iter().map(|&(start, length)| (Slots::starting(Slot(start), length), HALF));
            let epsilon = spending(&job(0), charged).unwrap().epsilon_spent;
            Budget { epsilon, ..BUDGET }.rho() / BUDGET.rho()
        };
        assert!((part_spent(&[(0, 6), (6, 6)]) - 0.125).abs() < 1e-6);
        assert!((part_spent(&[(0, 6), (0, 24)]) - 0.25).abs() < 1e-6);
        assert!((part_spent(&[(0, 6), (0, 24), (24, 6)]) - 0.375).abs() < 1e-6);
    }

    #[test]
    fn jobs_add_up_only_in_the_hours_that_they_share() {
        let (first, second, third) = (job(0), job(3 * 24), job(4 * 24));
        let days = |from: u32, count: u32| {
            daily_loss(&[&first, &second, &third], Slots::starting(Slot(24 * from), 24 * count))
        };
        assert_eq!(
            [days(0, 1), days(3, 1), days(0, 9), days(7, 1), days(8, 1)].map(|loss| loss.jobs),
            [1, 2, 2, 1, 0]
        );
        let DailyLoss { rho, epsilon, delta, .. } = days(0, 9);
        assert_eq!((rho, delta), (BUDGET.rho() / 2.0, BUDGET.delta / 2.0));
        assert!((Budget { epsilon, delta }.rho() / rho - 1.0).abs() < 1e-6);
        assert_eq!(days(8, 1), DailyLoss::default());
    }
}
