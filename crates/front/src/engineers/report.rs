//! From what the ledger holds to what a person wants to read. No I/O.

use std::collections::BTreeSet;

use protocol::{Catalog, CheckedJob, Domain, Hash, Job, Release, Slots, Value};

use crate::api::{Column, Estimate, LabelledRow, ReleaseReport};

/// A normal variable is within this many standard deviations of its mean 95 times in 100.
const Z_95: f64 = 1.959_964;

/// See [`ReleaseReport::hours_unconfirmed`].
pub fn hours_unconfirmed(catalog: &Catalog, job: &Hash, slots: Slots) -> u32 {
    let offers = catalog.offers_during(slots).filter(|offer| offer.offer().jobs.contains(job));
    let keys: BTreeSet<_> = offers.flat_map(|offer| offer.keys()).map(|key| key.public).collect();
    slots.iter().filter(|slot| keys.iter().any(|key| catalog.is_unconfirmed(key, *slot))).count() as u32
}

/// Names the release's cohorts from `domains`, which are the job's with any lists fetched. `None` if the
/// release does not fit the job.
pub fn label(
    job: &CheckedJob,
    domains: &[Domain],
    release: &Release,
    numbers: Hash,
    hours_missed: u32,
    hours_unconfirmed: u32,
) -> Option<ReleaseReport> {
    let scheduled = job.scheduled(release.slots)?;
    let columns: Vec<_> = (column_names(job).zip(&scheduled.calibration.variances))
        .map(|(name, &variance)| Column {
            name: name.to_owned(),
            standard_deviation: (variance as f64).sqrt(),
        })
        .collect();
    let rows = release.rows.iter().map(|row| {
        let cohort = row.cohort.number()?;
        if cohort >= job.cohorts() || row.values.len() != columns.len() {
            return None;
        }
        let labels = domains.iter().zip(job.positions(cohort)).map(|(domain, at)| value_at(domain, at));
        let estimates = row.values.iter().zip(&columns).map(|(&value, column)| estimate(value, column));
        Some(LabelledRow { cohort, labels: labels.collect::<Option<_>>()?, estimates: estimates.collect() })
    });
    let rows: Vec<_> = rows.collect::<Option<_>>()?;
    (release.job == job.id()).then_some(ReleaseReport {
        job: release.job,
        slots: release.slots,
        hours_missed,
        hours_unconfirmed,
        numbers,
        dimensions: job.dimensions.iter().map(|dimension| dimension.column.clone()).collect(),
        columns,
        threshold: scheduled.calibration.threshold,
        withheld: job.cohorts().checked_sub(rows.len() as u64)?,
        rows,
    })
}

/// What each number of a released row is called.
pub fn column_names(job: &Job) -> impl Iterator<Item = &str> {
    ["uploads"].into_iter().chain(job.counters.iter().map(|counter| counter.name.as_str()))
}

fn value_at(domain: &Domain, position: u64) -> Option<Value> {
    match domain {
        Domain::Names(names) => names.get(usize::try_from(position).ok()?).cloned().map(Value::Name),
        Domain::Range { first, .. } => first.checked_add_unsigned(position).map(Value::Integer),
        Domain::Listed { .. } | Domain::Opaque => None,
    }
}

fn estimate(value: i64, column: &Column) -> Estimate {
    let margin = (Z_95 * column.standard_deviation).ceil() as i64;
    Estimate { value, low: value.saturating_sub(margin), high: value.saturating_add(margin) }
}

#[cfg(test)]
mod tests {
    use privacy::{Budget, Fraction};
    use protocol::{ReleaseKind, Row, Rows, Slot};

    use super::*;

    /// Of one cohort and one column.
    fn job() -> CheckedJob {
        let job = Job {
            name: "narrow".into(),
            rows: Rows::CheckIns,
            slots: Slots::starting(Slot(0), 24),
            releases: vec![ReleaseKind::new(6, Fraction::new(1, 1).unwrap())],
            budget: Some(Budget { epsilon: 4.0, delta: 1e-9 }),
            k: 50,
            max_cohorts: 1,
            counters: Vec::new(),
            dimensions: Vec::new(),
            filter: Vec::new(),
        };
        job.calibrated().unwrap().check(&crate::test_trust()).unwrap()
    }

    #[test]
    fn a_release_that_does_not_fit_its_job_gets_no_labels() {
        let job = job();
        let fits = |rows| {
            let slots = Slots::starting(Slot(0), 6);
            let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
            label(&job, &[], &release, Hash::default(), 0, 0).is_some()
        };
        let row = |cohort: u64, columns| Row { cohort: cohort.into(), values: vec![i64::MAX; columns] };
        assert!(fits(vec![row(0, 1)]));
        assert!(!fits(vec![row(1, 1)]) && !fits(vec![row(0, 2)]) && !fits(vec![row(0, 1), row(0, 1)]));
    }
}
