//! P2: an audit of the drafts that aggregators really make. Their randomness cannot be seeded, so every margin
//! is at least seven standard errors.

use std::sync::Arc;

use bytes::Bytes;
use privacy::{Budget, Calibration};
use protocol::{Cell, CheckedJob, Counter, Job, Layout, Release, Scheduled};

use super::{
    drafts::{draft_of, revealed},
    world::*,
};

const COHORTS: usize = 50_000;
/// The most that a small job can have, nearly, and enough to make a job large.
const SMALL_AND_LARGE: [u64; 2] = [COHORTS as u64, 100_000];
const VARIANCE_MARGIN: f64 = 0.05;
/// For a mean or a correlation of [`COHORTS`] values of variance 1.
const MARGIN: f64 = 0.035;

#[test]
fn noise_has_the_published_variance_and_is_independent_between_columns_cohorts_and_drafts() {
    for cohorts in SMALL_AND_LARGE {
        let job = checked(cohorts, 1, 1e-6);
        let variances = &job.scheduled(hour(0)).unwrap().calibration.variances;
        // Two groups' partials, so that noise added once for each would show.
        let partials = [partial(&job, 10), partial(&job, 20)];
        let mut series = Vec::new();
        for release in [draw(&job, &partials), draw(&job, &partials)] {
            assert_eq!(release.rows.len(), COHORTS);
            for (column, exact) in [30, 30].into_iter().enumerate() {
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
    for cohorts in SMALL_AND_LARGE {
        let job = checked(cohorts, 20, 1e-6);
        let mut release = job.scheduled(hour(0)).unwrap();
        let calibration = Calibration { threshold: 20, ..release.calibration.clone() };
        release.calibration = &calibration;
        let rows = |uploads| draw_for(&job, &release, &[partial(&job, uploads)]).rows.len();
        assert_eq!(rows(19), 0);
        assert!(rows(20) > COHORTS / 3);
    }
}

#[test]
fn a_cohort_that_one_phone_lifts_to_the_gate_stays_hidden() {
    for cohorts in SMALL_AND_LARGE {
        let job = checked(cohorts, 20, 1e-15);
        assert_eq!(draw(&job, &[partial(&job, 20)]).rows.len(), 0);
    }
}

/// Otherwise a cohort that one phone lifts to the raised gate would be sure to appear.
#[test]
fn a_gate_that_is_raised_for_room_keeps_its_distance_from_the_threshold() {
    let counters = (0..16).map(|number| Counter { name: format!("counter {number}"), cap: CAP }).collect();
    let job = World::new().log_job(Job { counters, max_cohorts: 64, ..job(SPARSE) });
    let mut release = job.scheduled(hour(0)).unwrap();
    let calibration = Calibration { threshold: release.calibration.gate + 2, ..release.calibration.clone() };
    release.calibration = &calibration;

    // Cohort `n` is named by `n` uploads. The other uploads are empty.
    let layout = Layout::new(vec![job.clone()]).unwrap();
    let record = |cohort: u64| layout.pack(|_| vec![Cell { cohort: cohort.into(), counts: vec![1; 16] }]);
    let mut cells: Vec<u8> = (1..=5).flat_map(|n| record(n).repeat(n as usize)).collect();
    let room = job.room_in(&calibration).unwrap() as usize;
    for (uploads, shown) in [(room, vec![3, 4, 5]), (room + 1, vec![4, 5])] {
        cells.resize(uploads * job.stored_bytes(), 0);
        let rows = draw_for(&job, &release, &[cells.clone().into()]).rows;
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.values[0])), shown);
    }
}

/// A job in which an upload names one cohort, and counts 1 there.
fn checked(cohorts: u64, k: u64, delta: f64) -> Arc<CheckedJob> {
    let mut job = Job { k, max_cohorts: 1, budget: Some(Budget { epsilon: 8.0, delta }), ..job(cohorts) };
    job.counters[0].cap = 1;
    assert_eq!(job.is_small(), cohorts == SMALL_AND_LARGE[0]);
    World::new().log_job(job)
}

/// A partial in which so many `uploads` name each of the first [`COHORTS`] cohorts.
fn partial(job: &Arc<CheckedJob>, uploads: u64) -> Bytes {
    if job.is_small() {
        return uploads.to_le_bytes().repeat(2 * COHORTS).into();
    }
    let layout = Layout::new(vec![job.clone()]).unwrap();
    let record =
        |cohort: u64| layout.pack(|_| vec![Cell { cohort: cohort.into(), counts: vec![1] }]).to_vec();
    (0..COHORTS as u64).flat_map(record).collect::<Vec<_>>().repeat(uploads as usize).into()
}

fn draw(job: &CheckedJob, partials: &[Bytes]) -> Release {
    draw_for(job, &job.scheduled(hour(0)).unwrap(), partials)
}

fn draw_for(job: &CheckedJob, release: &Scheduled<'_>, partials: &[Bytes]) -> Release {
    revealed(job, draft_of(job, release, partials).unwrap())
}

fn mean_product(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>() / a.len() as f64
}
