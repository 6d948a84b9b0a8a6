//! From what a job publishes to the integers that govern its releases.

use crate::calibration::gate;
use crate::{Budget, Calibration, Fraction, MAX_VARIANCE, SAMPLER_ERROR};

/// Phones limit what all jobs together cost in this many days, and no release may touch more.
pub const METER_DAYS: u32 = 28;
/// Another implementation's logarithm may differ in its last bits, so a verifier forgives this relative shortfall.
/// That only moves the edge. Ours is `libm`'s, so that all who replay the log agree on a job that sits on it.
const SLACK: f64 = 1e-9;
/// A larger ε protects nobody, and serves only tests that want little noise. The sampler's error is not counted for it.
const MAX_MEANINGFUL_EPSILON: f64 = 32.0;

/// All that the noise depends on. A column is one number per cohort; column 0 counts uploads.
#[derive(Clone, Debug, PartialEq)]
pub struct Terms {
    /// The total over the job's life.
    pub budget: Budget,
    /// The days that the job lasts. A phone uploads at most once in each.
    pub days: u32,
    /// The most cohorts that one upload may name.
    pub max_cohorts: u32,
    /// A cohort with fewer contributing phones is always withheld.
    pub k: u64,
    /// The most that one upload may add to each column of a cohort. The first is 1.
    pub caps: Vec<u32>,
    /// Each column's part of the budget. They sum to at most 1.
    pub weights: Vec<Fraction>,
}

/// Why terms are unusable, or a calibration does not honour them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum PrivacyError {
    #[error("epsilon must be positive and finite, and delta must lie between 0 and 1")]
    Budget,
    #[error("delta is too small to cover the rounding of the noise; raise it")]
    SamplerError,
    #[error("{0} must be at least 1")]
    Zero(&'static str),
    #[error("a release cannot touch {touched} days; this job allows {days}")]
    TooManyDays { touched: u32, days: u32 },
    #[error("the first column counts uploads, so its cap must be 1")]
    UploadCap,
    #[error("there must be one cap, one weight and one variance for each column")]
    Columns,
    #[error("the columns' weights must sum to at most 1")]
    Weights,
    #[error(
        "column {column} needs more noise than can be drawn: raise epsilon, or lower its noise, its cap or the days"
    )]
    TooMuchNoise { column: usize },
    #[error("k is too large: no cohort could ever be released")]
    HugeK,
    #[error("column {column} has no noise")]
    NoNoise { column: usize },
    #[error("the gate is not the one that the published k needs")]
    WrongGate,
    #[error("the threshold is lower than the published k and delta need")]
    LowThreshold,
}

impl Terms {
    /// Noise for the worst case, in a release that spends `share` of each window in a range touching that many days:
    /// enough that a phone can afford to reach every bound on every day.
    ///
    /// Platforms may round differently. Compute this once, log it, and let everyone else [`Terms::check`] it.
    pub fn calibrate(&self, share: Fraction, days_touched: u32) -> Result<Calibration, PrivacyError> {
        self.with_variances(share, days_touched, Needs::new(self, share, days_touched)?.variances())
    }

    /// The same for chosen variances, one for each column. Phones' meters then keep to the budget.
    pub fn with_variances(
        &self,
        share: Fraction,
        days_touched: u32,
        variances: impl Iterator<Item = f64>,
    ) -> Result<Calibration, PrivacyError> {
        let needs = Needs::new(self, share, days_touched)?;
        let variances = (variances.enumerate())
            .map(|(column, least)| drawable(column, (least.ceil() as u64).max(1)))
            .collect::<Result<Vec<_>, _>>()?;
        let margin = needs.margin(*variances.first().ok_or(PrivacyError::Columns)?).ceil() as u64;
        let threshold = needs.most_when_lifted.checked_add(margin).ok_or(PrivacyError::HugeK)?;
        Ok(Calibration { variances, gate: needs.gate, threshold })
    }

    /// Whether `claimed` keeps the published k and delta. Epsilon is kept by phones, whatever the variances are.
    pub fn check(
        &self,
        share: Fraction,
        days_touched: u32,
        claimed: &Calibration,
    ) -> Result<(), PrivacyError> {
        let needs = Needs::new(self, share, days_touched)?;
        let reaches = |value: u64, least: f64| value > 0 && value as f64 >= least * (1.0 - SLACK);
        if claimed.variances.len() != self.caps.len() {
            return Err(PrivacyError::Columns);
        }
        for (column, &variance) in claimed.variances.iter().enumerate() {
            drawable(column, variance)?;
        }
        if claimed.gate != needs.gate {
            return Err(PrivacyError::WrongGate);
        }
        let margin = needs.margin(claimed.variances[0]);
        if !reaches(claimed.threshold.saturating_sub(needs.most_when_lifted), margin) {
            return Err(PrivacyError::LowThreshold);
        }
        Ok(())
    }

    fn check_shape(&self, days_touched: u32) -> Result<(), PrivacyError> {
        let counts = [
            ("days", self.days.into()),
            ("the days that a release touches", days_touched.into()),
            ("the cohorts per upload", self.max_cohorts.into()),
            ("k", self.k),
            ("every cap", self.caps.iter().copied().min().unwrap_or(1).into()),
        ];
        if let Some((name, _)) = counts.into_iter().find(|&(_, count)| count == 0) {
            Err(PrivacyError::Zero(name))
        } else if days_touched > self.days.min(METER_DAYS) {
            Err(PrivacyError::TooManyDays { touched: days_touched, days: self.days.min(METER_DAYS) })
        } else if self.caps.first() != Some(&1) {
            Err(PrivacyError::UploadCap)
        } else if self.weights.len() != self.caps.len() {
            Err(PrivacyError::Columns)
        } else if !Fraction::sum_is_at_most_one(self.weights.iter().copied()) {
            Err(PrivacyError::Weights)
        } else {
            Ok(())
        }
    }
}

fn drawable(column: usize, variance: u64) -> Result<u64, PrivacyError> {
    match variance {
        0 => Err(PrivacyError::NoNoise { column }),
        1..=MAX_VARIANCE => Ok(variance),
        _ => Err(PrivacyError::TooMuchNoise { column }),
    }
}

/// The half of δ that pays for withholding, less what the sampler's error costs in so many `parts`.
///
/// A phone changes one draw for each column of each cohort that it names. Moving a distribution by η in total variation
/// adds (1 + e^ε)·η to δ. The other draws are the same with or without the phone, so their error costs nothing.
fn delta_for_gates(terms: &Terms, parts: f64) -> Result<f64, PrivacyError> {
    let draws = parts * terms.caps.len() as f64;
    let left = terms.budget.delta / 2.0
        - (1.0 + libm::exp(terms.budget.epsilon.min(MAX_MEANINGFUL_EPSILON))) * draws * SAMPLER_ERROR;
    if left > 0.0 { Ok(left) } else { Err(PrivacyError::SamplerError) }
}

/// What valid terms demand of one kind of release, before rounding. They have at least one column.
struct Needs<'a> {
    terms: &'a Terms,
    /// The variance for a column with cap 1 and weight 1.
    unit_variance: f64,
    /// ln(1/δ₀), where δ₀ bounds the chance that a cohort appears which one phone lifted over the gate.
    surprise: f64,
    gate: u64,
    /// The largest true count of such a cohort.
    most_when_lifted: u64,
}

impl<'a> Needs<'a> {
    fn new(terms: &'a Terms, share: Fraction, days_touched: u32) -> Result<Self, PrivacyError> {
        terms.check_shape(days_touched)?;
        let rho = terms.budget.rho();
        if !rho.is_finite() {
            return Err(PrivacyError::Budget);
        }
        // The budget is split evenly over every cohort that one phone can name in the job's life, and this
        // release has its share of each part.
        let parts = f64::from(terms.days) * f64::from(terms.max_cohorts) / share.to_f64();
        // A meter rounds each column's price up to 2^-40, and its budget down.
        let roundings = f64::from(terms.days) * f64::from(days_touched) * terms.caps.len() as f64 + 1.0;
        let rho = (rho - roundings / (1u64 << 40) as f64 / share.to_f64()).max(0.0);
        Ok(Self {
            terms,
            // A phone's u uploads to one range cost u² times as much as one, and u <= days_touched.
            unit_variance: f64::from(days_touched) * parts / 2.0 / rho,
            surprise: libm::log(parts) - libm::log(delta_for_gates(terms, parts)?),
            gate: gate(terms.k, days_touched),
            most_when_lifted: terms.k.checked_mul(days_touched.into()).ok_or(PrivacyError::HugeK)?,
        })
    }

    fn variances(&self) -> impl Iterator<Item = f64> {
        let columns = self.terms.caps.iter().zip(&self.terms.weights);
        columns.map(|(&cap, weight)| self.unit_variance * f64::from(cap).powi(2) / weight.to_f64())
    }

    /// The height that noise reaches with probability at most δ₀, from P[Z ≥ t] ≤ exp(−t²/2σ²).
    fn margin(&self, variance: u64) -> f64 {
        (2.0 * variance as f64 * self.surprise).sqrt()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A job can be made to sit on the edge of its check, where the last bit decides.
    #[test]
    fn a_jobs_check_computes_the_same_bits_on_every_machine() {
        let digest = (1..=20_000u32).fold(0u64, |digest, number| {
            let budget = Budget { epsilon: f64::from(number) / 5000.0, delta: f64::from(number) * 1e-13 };
            let terms = Terms {
                budget,
                days: number,
                max_cohorts: 3,
                k: 100,
                caps: vec![1],
                weights: vec![Fraction::ONE],
            };
            let surprise = Needs::new(&terms, Fraction::ONE, 1).unwrap().surprise;
            digest.wrapping_mul(31).wrapping_add(surprise.to_bits()).wrapping_add(budget.rho().to_bits())
        });
        assert_eq!(digest, 14_877_928_677_547_760_289);
    }
}
