//! What the releases must say, and whether they do.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use protocol::{CheckedJob, Hash, Release, Scheduled, Slot};
use serde::{Deserialize, Serialize};

use crate::traffic::Sealed;

/// Noise goes beyond this many standard deviations once in 10^11 numbers.
const MOST_DEVIATIONS: f64 = 7.0;

/// The sums of what was sent, by job, slot and cohort.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tally(HashMap<(Hash, Slot), HashMap<u64, Sums>>);

/// For each column of a cohort. The two differ only if some upload never learned its fate.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Sums {
    least: Vec<u64>,
    most: Vec<u64>,
}

impl Tally {
    /// Adds an upload that was `saved`, or else one that may or may not have been counted.
    pub fn add(&mut self, upload: &Sealed, saved: bool) {
        for (job, cell) in &upload.cells {
            let columns: Vec<u64> = [1].iter().chain(&cell.counts).map(|count| u64::from(*count)).collect();
            let sums = self.0.entry((*job, upload.slot)).or_default().entry(cell.cohort).or_default();
            add(&mut sums.most, &columns);
            add(&mut sums.least, if saved { &columns } else { &[] });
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
        let mut expected = BTreeMap::<u64, Sums>::new();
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
    fn absorb(&mut self, other: &Self) {
        add(&mut self.least, &other.least);
        add(&mut self.most, &other.most);
    }

    fn bounds(&self, column: usize) -> (i64, i64) {
        let at = |sums: &[u64]| sums.get(column).map_or(0, |sum| *sum as i64);
        (at(&self.least), at(&self.most))
    }
}

fn add(sums: &mut Vec<u64>, more: &[u64]) {
    sums.resize(sums.len().max(more.len()), 0);
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
}
