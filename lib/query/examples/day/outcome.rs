//! Releases of one kind, compared with the truth.

use std::collections::BTreeMap;

use privacy::Noise;
use protocol::{Hash, ReleaseKind};

use crate::crowd::{Sums, Totals};

/// Shares are of all the job's rows.
pub struct Outcome {
    /// In a release, on average.
    pub cohorts: f64,
    pub share_released: f64,
    pub share_within_bounds: f64,
    /// Both released and within bounds.
    pub share_counted: f64,
    pub columns: Vec<Errors>,
}

/// One column's released numbers.
#[derive(Clone, Default)]
pub struct Errors(Vec<Number>);

#[derive(Clone)]
struct Number {
    released: f64,
    bounded: f64,
    truth: f64,
}

impl Outcome {
    /// `None` if the phones did not live through a whole release.
    pub fn of(kind: &ReleaseKind, totals: &Totals, seed: u64) -> Option<Self> {
        let mut noise = Noise::from_seed(Hash::of(format!("{seed} {kind:?}").as_bytes()).0);
        let calibration = &kind.calibrations[&kind.length.div_ceil(24)];
        let width = calibration.variances.len();
        let (mut all, mut shown) = (Sums::zero(width), Sums::zero(width));
        let mut columns = vec![Errors::default(); width];
        let releases = totals.chunks_exact(kind.length as usize);
        for hours in releases.clone() {
            let mut cohorts = BTreeMap::new();
            for (cohort, sums) in hours.iter().flatten() {
                cohorts.entry(cohort).or_insert_with(|| Sums::zero(width)).add(sums);
            }
            for sums in cohorts.values() {
                all.add(sums);
                let Some(released) = calibration.release(&sums.bounded, &mut noise) else { continue };
                shown.add(sums);
                for (at, errors) in columns.iter_mut().enumerate() {
                    let (bounded, truth) = (sums.bounded[at] as f64, sums.true_counts[at] as f64);
                    errors.0.push(Number { released: released[at] as f64, bounded, truth });
                }
            }
        }
        (all.rows > 0).then(|| Self {
            cohorts: columns[0].len() as f64 / releases.len() as f64,
            share_released: shown.rows as f64 / all.rows as f64,
            share_within_bounds: all.rows_within_bounds / all.rows as f64,
            share_counted: shown.rows_within_bounds / all.rows as f64,
            columns,
        })
    }
}

impl Errors {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Of the noise alone.
    pub fn sd(&self) -> f64 {
        self.mean(|number| (number.released - number.bounded).powi(2)).sqrt()
    }

    /// The share of the numbers whose noise is at most `margin`.
    pub fn within(&self, margin: f64) -> f64 {
        self.mean(|number| f64::from((number.released - number.bounded).abs() <= margin))
    }

    /// A quantile of the error, from noise and bounds together, as a share of the truth.
    pub fn relative(&self, quantile: f64) -> f64 {
        let mut errors: Vec<_> = self.0.iter().map(|number| number.error() / number.truth.max(1.0)).collect();
        errors.sort_by(f64::total_cmp);
        errors.get((quantile * errors.len() as f64) as usize).copied().unwrap_or(f64::NAN)
    }

    /// All errors, whatever their sign, as a share of all the truth.
    pub fn overall(&self) -> f64 {
        self.mean(Number::error) / self.mean(|number| number.truth)
    }

    fn mean(&self, of: impl Fn(&Number) -> f64) -> f64 {
        self.0.iter().map(of).sum::<f64>() / self.len() as f64
    }
}

impl Number {
    fn error(&self) -> f64 {
        (self.released - self.truth).abs()
    }
}
