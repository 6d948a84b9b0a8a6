//! How much of the truth the releases showed, and how far off it. Nothing here is a promise.

use serde::Serialize;

use crate::comparison::Errors;

/// Summed over every release that came, but for the serial job's.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Accuracy {
    /// A cohort counts once for each release.
    pub cohorts: Cohorts,
    /// Of the jobs that have noise.
    pub error: ErrorSizes,
}

/// What became of the cohorts that uploads named.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Cohorts {
    /// Those that were shown.
    pub released: u64,
    /// Those that were not, though an upload that counted named them.
    pub withheld: u64,
}

/// Released minus true, in the numbers whose true value is certain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ErrorSizes {
    /// How many there were.
    pub numbers: u64,
    /// 0 if there were none, like the others.
    pub mean_absolute: f64,
    /// Comparable to the noise's standard deviation.
    pub root_mean_square: f64,
    /// The largest, either way.
    pub max: u64,
}

impl ErrorSizes {
    pub(crate) fn of(releases: &[Errors]) -> Self {
        let cohorts = releases.iter().flat_map(|release| &release.cohorts);
        let sizes: Vec<u64> = cohorts
            .flat_map(|cohort| cohort.errors.iter().flatten())
            .map(|error| error.unsigned_abs())
            .collect();
        let mean = |power| {
            sizes.iter().fold(0.0, |sum, size| sum + (*size as f64).powi(power)) / sizes.len().max(1) as f64
        };
        Self {
            numbers: sizes.len() as u64,
            mean_absolute: mean(1),
            root_mean_square: mean(2).sqrt(),
            max: sizes.iter().copied().max().unwrap_or(0),
        }
    }
}
