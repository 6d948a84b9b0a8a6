//! The mechanism: noise on every column, and two tests that a cohort must pass to appear.

use serde::{Deserialize, Serialize};

use crate::Noise;

/// The integers that govern one kind of release. They are logged, so all replicas agree on them exactly.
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

    /// One cohort's noisy columns, or `None` if it is withheld.
    ///
    /// The noise is drawn either way, so the work done says little about the cohort. A row of the wrong
    /// width, or a variance that cannot be drawn, is withheld too.
    pub fn release(&self, exact: &[u64], noise: &mut Noise) -> Option<Vec<i64>> {
        if exact.len() != self.variances.len() {
            return None;
        }
        let noisy = (exact.iter().zip(&self.variances))
            .map(|(&count, &variance)| Some(noise.gaussian(variance)?.saturating_add_unsigned(count)))
            .collect::<Option<Vec<i64>>>()?;
        let passes_gate = *exact.first()? >= self.gate;
        let passes_threshold = i128::from(*noisy.first()?) >= i128::from(self.threshold);
        (passes_gate && passes_threshold).then_some(noisy)
    }
}

/// One more upload than k − 1 phones can send in that many days.
pub(crate) fn gate(k: u64, days_touched: u32) -> u64 {
    k.saturating_sub(1).saturating_mul(days_touched.into()).saturating_add(1)
}
