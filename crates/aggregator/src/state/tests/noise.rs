//! P2: an audit of the drafts that aggregators really make. Their randomness cannot be seeded, so every margin
//! is at least seven standard errors.

use std::sync::Arc;

use bytes::Bytes;
use privacy::{Budget, Calibration};
use protocol::{CheckedJob, Job, Release, decode};

use super::world::*;
use crate::draft::{Draft, unpad};

const COHORTS: usize = 50_000;
/// Too many for an array, but few enough that a padded partial is small.
const JUST_SPARSE: u64 = 100_000;
const VARIANCE_MARGIN: f64 = 0.05;
/// For a mean or a correlation of [`COHORTS`] values of variance 1.
const MARGIN: f64 = 0.035;

#[test]
fn noise_has_the_published_variance_and_is_independent_between_columns_cohorts_and_drafts() {
    for cohorts in [COHORTS as u64, JUST_SPARSE] {
        let job = checked(noisy_job(cohorts));
        let variances = &job.scheduled(hour(0)).unwrap().calibration.variances;
        // Two groups' partials, so that noise added once for each would show.
        let partials = [partial(&job, [400, 900]), partial(&job, [600, 1100])];
        let mut series = Vec::new();
        for release in [draw(&job, &partials), draw(&job, &partials)] {
            assert_eq!(release.rows.len(), COHORTS);
            for (column, exact) in [1000, 2000].into_iter().enumerate() {
                let deviation = (variances[column] as f64).sqrt();
                let errors = release.rows.iter().map(|row| (row.values[column] - exact) as f64 / deviation);
                series.push(errors.collect::<Vec<_>>());
            }
        }
        for (at, errors) in series.iter().enumerate() {
            assert!(mean_product(errors, &[1.0; COHORTS]).abs() < MARGIN, "biased");
            assert!((mean_product(errors, errors) - 1.0).abs() < VARIANCE_MARGIN, "wrong variance");
            for other in &series[..at] {
                assert!(mean_product(errors, other).abs() < MARGIN, "shared between columns or drafts");
            }
            for other in &series {
                assert!(mean_product(&errors[1..], other).abs() < MARGIN, "shared between cohorts");
            }
        }
    }
}

#[test]
fn no_noise_lifts_a_cohort_over_the_gate() {
    // The threshold is put as low as the gate, so that the gate alone holds back half of these cohorts.
    let job = checked(Job { k: 100, ..noisy_job(COHORTS as u64) });
    let mut release = job.scheduled(hour(0)).unwrap();
    let calibration = Calibration { threshold: 100, ..release.calibration.clone() };
    release.calibration = &calibration;
    let rows = |uploads| {
        let draft = Draft::new(&job, &release, &[partial(&job, [uploads, 0])]).unwrap();
        decode::<Release>(&unpad(&[draft.padded])).unwrap().rows.len()
    };
    assert_eq!(rows(99), 0);
    assert!(rows(100) > COHORTS / 3);
}

#[test]
fn a_cohort_that_one_phone_lifts_to_the_gate_stays_hidden() {
    let budget = Some(Budget { epsilon: 20.0, delta: 1e-15 });
    let job = checked(Job { k: 100, budget, ..job(JUST_SPARSE) });
    assert_eq!(draw(&job, &[partial(&job, [100, 0])]).rows.len(), 0);
}

fn checked(job: Job) -> Arc<CheckedJob> {
    World::new().log_job(job)
}

/// A partial in which each of the first [`COHORTS`] cohorts holds `columns`, and which claims just enough uploads.
fn partial(job: &CheckedJob, columns: [u64; 2]) -> Bytes {
    let uploads = (COHORTS as u64 * columns[0]).div_ceil(MAX_COHORTS as u64);
    let (mut words, sparse) = (vec![uploads], job.cohorts() == JUST_SPARSE);
    for cohort in 0..COHORTS as u64 {
        words.extend(sparse.then_some(cohort));
        words.extend(columns);
    }
    words.resize(1 + job.cohorts() as usize * (2 + usize::from(sparse)), 0);
    words.into_iter().flat_map(u64::to_le_bytes).collect()
}

fn draw(job: &CheckedJob, partials: &[Bytes]) -> Release {
    let draft = Draft::new(job, &job.scheduled(hour(0)).unwrap(), partials).unwrap();
    decode(&unpad(&[draft.padded])).unwrap()
}

fn mean_product(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>() / a.len() as f64
}
