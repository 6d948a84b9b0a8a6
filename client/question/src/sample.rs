//! Drawing one of a phone's cohorts, so that every cohort's total is unbiased.
//!
//! A phone that kept its busiest cohort would starve the rare ones. Instead it draws one in proportion to its rows, and
//! divides the counts by that chance (a Horvitz-Thompson estimate). A *mean* counter is then divided by all the phone's rows,
//! so every phone weighs the same in it, and no cap cuts anything. See journal/rates-per-phone.md.

use std::{collections::BTreeMap, num::NonZeroU64};

use protocol::{Cell, Counter, Job};
use serde::{Deserialize, Serialize};

use crate::Touched;

/// The roles of a sampled job's counters. One that is not named here is *wide*.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sample {
    /// The counters with low caps. A phone that cannot afford them sends zeros there, and the rest of its cell as usual.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub narrow: Vec<String>,
    /// The counter that is 1 if a wide count was over its cap, and otherwise 0. Rows add nothing to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut: Option<String>,
    /// The counters that hold the mean of the drawn cohort's rows, and not their sum.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mean: Vec<String>,
    /// For some counters, how much a 1 in them stands for. Their caps are in those units.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unit: BTreeMap<String, NonZeroU64>,
}

impl Sample {
    /// Whether each name is one of `job`'s counters, and has one role. Phones skip the job otherwise.
    pub fn fits(&self, job: &Job) -> bool {
        let named = job.counters.iter().filter(|it| !self.is_wide(it));
        let with_unit = job.counters.iter().filter(|it| self.unit.contains_key(&it.name) && !self.is_cut(it));
        named.count() == self.narrow.len() + self.mean.len() + usize::from(self.cut.is_some())
            && with_unit.count() == self.unit.len()
    }

    /// Whether `counter` has no other role.
    pub fn is_wide(&self, counter: &Counter) -> bool {
        !self.is_narrow(counter) && !self.is_mean(counter) && !self.is_cut(counter)
    }

    /// Whether each count is sent once, under a cap whose cut is measured.
    pub fn is_only_wide(&self) -> bool {
        self.cut.is_some() && self.narrow.is_empty() && self.mean.is_empty()
    }

    /// Whether `counter` is one of the mean ones.
    pub fn is_mean(&self, counter: &Counter) -> bool {
        self.mean.contains(&counter.name)
    }

    /// How much a 1 in `counter` stands for.
    pub fn unit_of(&self, counter: &Counter) -> u64 {
        self.unit.get(&counter.name).map_or(1, |it| it.get())
    }

    /// Whether `counter` is one of the narrow ones.
    pub fn is_narrow(&self, counter: &Counter) -> bool {
        self.narrow.contains(&counter.name)
    }

    /// Whether `counter` is the one that tells of a cut.
    pub fn is_cut(&self, counter: &Counter) -> bool {
        self.cut.as_ref() == Some(&counter.name)
    }

    /// One cell for each level that has rows, unless all its counts round to zero. Every level takes two coins, whether or not it has any.
    pub(crate) fn draw(
        &self,
        job: &Job,
        touched: &[Touched],
        levels: usize,
        mut coins: impl FnMut() -> u64,
    ) -> Vec<Cell> {
        let at_level = |level: usize| {
            let (for_cohort, for_rounding) = (coins(), coins());
            let mut cohorts = touched.iter().filter(|it| it.level == level);
            let all_rows: u64 = cohorts.clone().map(|it| u64::from(it.counted_rows)).sum();
            let (row, mut passed) = (below(all_rows, for_cohort), 0);
            let drawn = cohorts.find(|it| {
                passed += u64::from(it.counted_rows);
                passed > row
            })?;
            Some(self.weighted(job, drawn, all_rows, for_rounding))
                .filter(|cell| cell.counts.is_empty() || cell.counts.iter().any(|count| *count > 0))
        };
        (0..levels).filter_map(at_level).collect()
    }

    /// Every count is rounded by the same coin, so a count that is part of another with its unit never exceeds it.
    fn weighted(&self, job: &Job, drawn: &Touched, all_rows: u64, coin: u64) -> Cell {
        let (rows, mut cell) = (u64::from(drawn.counted_rows), drawn.cell.clone());
        let mut was_cut = false;
        for (at, (count, counter)) in cell.counts.iter_mut().zip(&job.counters).enumerate() {
            let weight = if self.is_mean(counter) { 1 } else { all_rows };
            let divisor = rows.saturating_mul(self.unit_of(counter));
            let weighted = u128::from(drawn.sum(at)) * u128::from(weight) + u128::from(below(divisor, coin));
            let weighted = weighted / u128::from(divisor);
            was_cut |= weighted > counter.cap.into() && self.is_wide(counter);
            *count = weighted.min(counter.cap.into()) as u32;
        }
        if let Some(place) = job.counters.iter().position(|it| self.is_cut(it)) {
            cell.counts[place] = was_cut.into();
        }
        cell
    }
}

/// A uniform number below `end`, to within `end` parts in 2^64.
fn below(end: u64, coin: u64) -> u64 {
    ((u128::from(end) * u128::from(coin)) >> 64) as u64
}
