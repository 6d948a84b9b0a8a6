//! The mechanism: noise on every column, and two tests that a cohort must pass to appear.

use constant_time::{Mask, min};
use serde::{Deserialize, Serialize};

use crate::Noise;

/// Counts stop growing here, so that adding two of them, or adding noise, never wraps around.
pub const MAX_COUNT: u64 = 1 << 62;

/// The integers that govern one kind of release. They are logged, so all enclaves agree on them exactly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Calibration {
    /// The noise's σ² for each column. Column 0 counts uploads.
    pub variances: Vec<u64>,
    /// The least true count of uploads. This makes "below k is withheld" certain.
    pub gate: u64,
    /// The least noisy count of uploads. Its height above the gate keeps the gate from revealing a phone.
    pub threshold: u64,
}

impl Calibration {
    /// No noise and **no privacy**, for test deployments. [`Terms::check`](crate::Terms::check) refuses it.
    pub fn exact(k: u64, days_touched: u32, columns: usize) -> Self {
        let gate = gate(k, days_touched);
        Self { variances: vec![0; columns], gate, threshold: gate }
    }

    /// Adds noise to one cohort's `columns`, in two's complement, and says whether the cohort may be released.
    ///
    /// The work done does not depend on the counts or on the noise. A row of the wrong width, or one with a variance
    /// that cannot be drawn, may not be released.
    #[inline(never)]
    pub fn add_noise(&self, columns: &mut [u64], noise: &mut Noise) -> Mask {
        if columns.is_empty() || columns.len() != self.variances.len() {
            return !Mask::TRUE;
        }
        let passes_gate = Mask::new(columns[0] >= self.gate);
        for (count, variance) in columns.iter_mut().zip(&self.variances) {
            let Some(drawn) = noise.gaussian(*variance) else { return !Mask::TRUE };
            *count = min(*count, MAX_COUNT).wrapping_add_signed(drawn);
        }
        let threshold = i64::try_from(self.threshold).unwrap_or(i64::MAX);
        let passes_threshold = Mask::new(columns[0].cast_signed() >= threshold);
        passes_gate & passes_threshold
    }

    /// One cohort's noisy columns, or `None` if it is withheld. This is for simulations: it branches on the verdict
    /// of [`Self::add_noise`], which an aggregator must not do.
    pub fn release(&self, exact: &[u64], noise: &mut Noise) -> Option<Vec<i64>> {
        let mut columns = exact.to_vec();
        let is_released = self.add_noise(&mut columns, noise).declassify();
        is_released.then(|| columns.into_iter().map(u64::cast_signed).collect())
    }
}

/// One more upload than k − 1 phones can send in that many days.
pub(crate) fn gate(k: u64, days_touched: u32) -> u64 {
    k.saturating_sub(1).saturating_mul(days_touched.into()).saturating_add(1)
}
