//! What the releases must say, and whether they do.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use protocol::{CheckedJob, CohortKey, Hash, Release, Scheduled, Slot};
use serde::{Deserialize, Serialize};

use crate::traffic::Sealed;

/// Noise goes beyond this many standard deviations once in 10^11 numbers.
const MOST_DEVIATIONS: f64 = 7.0;

/// The sums of what was sent, by job, slot and cohort.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tally(HashMap<(Hash, Slot), HashMap<CohortKey, Sums>>);

/// For each column of a cohort, the least and the most that it can be. They differ only if some upload never learned
/// its fate.
#[derive(Default, Serialize, Deserialize)]
struct Sums(Vec<(u64, u64)>);

impl Tally {
    /// Adds an upload that was `saved`, or else one that may or may not have been counted.
    pub fn add(&mut self, upload: &Sealed, saved: bool) {
        for (job, cell) in &upload.cells {
            let sums = self.0.entry((*job, upload.slot)).or_default().entry(cell.cohort).or_default();
            let columns = [1].iter().chain(&cell.counts).map(|count| u64::from(*count));
            sums.add(columns.map(|count| (if saved { count } else { 0 }, count)));
        }
    }

    pub fn absorb(&mut self, other: Self) {
        for (place, cohorts) in other.0 {
            let ours = self.0.entry(place).or_default();
            cohorts.iter().for_each(|(cohort, sums)| ours.entry(*cohort).or_default().absorb(sums));
        }
    }

    /// Fails unless every number is exact, or for a noisy job within its noise, and the right cohorts are
    /// withheld. Returns how many numbers had no room for error.
    pub fn check(&self, job: &CheckedJob, scheduled: &Scheduled<'_>, release: &Release) -> Result<u64> {
        let mut expected = BTreeMap::<CohortKey, Sums>::new();
        for (cohort, sums) in
            scheduled.slots.iter().filter_map(|slot| self.0.get(&(job.id(), slot))).flatten()
        {
            expected.entry(*cohort).or_default().absorb(sums);
        }
        let (calibration, mut exact) = (scheduled.calibration, 0);
        let noise = |column: usize| (MOST_DEVIATIONS * (calibration.variances[column] as f64).sqrt()) as i64;
        let place = |cohort| format!("cohort {cohort} of \"{}\" in slots {}", job.name, scheduled.slots);
        for row in &release.rows {
            let sums = expected.remove(&row.cohort).unwrap_or_default();
            ensure!(
                sums.bounds(0).1 >= calibration.gate as i64,
                "{} was released below k",
                place(row.cohort)
            );
            for (column, value) in row.values.iter().enumerate() {
                let (least, most) = sums.bounds(column);
                let allowed = least - noise(column)..=most + noise(column);
                ensure!(allowed.contains(value), "{} says {value}, not {allowed:?}", place(row.cohort));
                exact += u64::from(allowed.start() == allowed.end());
            }
        }
        for (cohort, sums) in expected {
            ensure!(
                sums.bounds(0).0 - noise(0) < calibration.threshold as i64,
                "{} is missing",
                place(cohort)
            );
        }
        Ok(exact)
    }
}

impl Sums {
    fn add(&mut self, columns: impl Iterator<Item = (u64, u64)>) {
        self.0.resize(self.0.len().max(columns.size_hint().0), (0, 0));
        self.0.iter_mut().zip(columns).for_each(|(sum, more)| *sum = (sum.0 + more.0, sum.1 + more.1));
    }

    fn absorb(&mut self, other: &Self) {
        self.add(other.0.iter().copied());
    }

    fn bounds(&self, column: usize) -> (i64, i64) {
        self.0.get(column).map_or((0, 0), |(least, most)| (*least as i64, *most as i64))
    }
}
