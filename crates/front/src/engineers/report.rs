//! From what the ledger holds to what a person wants to read. No I/O.

use std::collections::BTreeMap;

use privacy::{Budget, Fraction};
use protocol::{CheckedJob, Day, Domain, Hash, Release, Slot, Slots, Value};

use crate::api::{Column, Estimate, LabelledRow, ReleaseReport, Spending};

/// A normal variable is within this many standard deviations of its mean 95 times in 100.
const Z_95: f64 = 1.959_964;

/// What the `charged` releases have cost. The budget is split evenly over the job's days, and on each day a
/// phone uploads into one window: at worst, the one that has paid most.
pub(super) fn spending(
    job: &CheckedJob,
    charged: impl Iterator<Item = (Slots, Fraction)>,
) -> Option<Spending> {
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

/// Names the release's cohorts from `domains`, which are the job's with any lists fetched. `None` if the
/// release does not fit the job.
pub(super) fn label(
    job: &CheckedJob,
    domains: &[Domain],
    release: &Release,
    numbers: Hash,
) -> Option<ReleaseReport> {
    let scheduled = job.schedule().into_iter().find(|scheduled| scheduled.slots == release.slots)?;
    let names = ["uploads"].into_iter().chain(job.counters.iter().map(|counter| counter.name.as_str()));
    let columns: Vec<_> = (names.zip(&scheduled.calibration.variances))
        .map(|(name, &variance)| Column {
            name: name.to_owned(),
            standard_deviation: (variance as f64).sqrt(),
        })
        .collect();
    let rows = release.rows.iter().map(|row| {
        if row.cohort >= job.cohorts() || row.values.len() != columns.len() {
            return None;
        }
        let labels = domains.iter().zip(job.positions(row.cohort)).map(|(domain, at)| value_at(domain, at));
        let estimates = row.values.iter().zip(&columns).map(|(&value, column)| estimate(value, column));
        Some(LabelledRow {
            cohort: row.cohort,
            labels: labels.collect::<Option<_>>()?,
            estimates: estimates.collect(),
        })
    });
    let rows: Vec<_> = rows.collect::<Option<_>>()?;
    (release.job == job.id()).then_some(ReleaseReport {
        job: release.job,
        slots: release.slots,
        numbers,
        dimensions: job.dimensions.iter().map(|dimension| dimension.column.clone()).collect(),
        columns,
        threshold: scheduled.calibration.threshold,
        withheld: job.cohorts().checked_sub(rows.len() as u64)?,
        rows,
    })
}

fn value_at(domain: &Domain, position: u64) -> Option<Value> {
    match domain {
        Domain::Names(names) => names.get(usize::try_from(position).ok()?).cloned().map(Value::Name),
        Domain::Range { first, .. } => first.checked_add_unsigned(position).map(Value::Integer),
        Domain::Listed { .. } => None,
    }
}

fn estimate(value: i64, column: &Column) -> Estimate {
    let margin = (Z_95 * column.standard_deviation).ceil() as i64;
    Estimate { value, low: value.saturating_sub(margin), high: value.saturating_add(margin) }
}
