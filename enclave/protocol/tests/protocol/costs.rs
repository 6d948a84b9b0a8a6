//! What jobs cost the aggregators, and which are too costly.

use privacy::Fraction;
use protocol::{
    CostError, Dimension, Domain, Job, MAX_RELEASE_BYTES, REFERENCE_FLEET, ReleaseKind, ServerCost,
};

use crate::fixtures::{hours, job, range};

/// One opaque key in each upload, released every so many `days`.
fn domains(k: u64, days: u32) -> Job {
    job(|job| {
        job.dimensions = vec![Dimension { column: "domain".into(), domain: Domain::Opaque }];
        (job.k, job.max_cohorts, job.counters) = (k, 1, vec![]);
        (job.slots, job.releases) = (hours(0, 24 * days), vec![ReleaseKind::new(24 * days, Fraction::ONE)]);
    })
}

#[test]
fn a_large_job_stores_every_cell_and_a_small_one_stores_none() {
    let large = domains(100, 1).server_cost();
    assert_eq!((large.stored_bytes, large.disk_bytes, large.check()), (32, 2 * 32 * 40_000_000, Ok(())));
    let small = job(|job| job.dimensions = vec![range("region", 800)]).server_cost();
    assert_eq!((small.stored_bytes, small.disk_bytes, small.check()), (0, 0, Ok(())));
}

#[test]
fn a_job_is_refused_if_the_fleet_could_overfill_its_release_or_a_disk() {
    assert_eq!(domains(30, 1).server_cost().check(), Err(CostError::Room));
    assert_eq!(domains(31, 1).server_cost().check(), Ok(()));
    assert_eq!(domains(100, 13).server_cost().check(), Ok(()));
    assert_eq!(domains(100, 14).server_cost().check(), Err(CostError::Disk { percent: 105 }));
}

#[test]
fn jobs_that_fit_alone_can_be_too_many_together() {
    let small = job(|job| job.dimensions = vec![range("region", 800)]).server_cost();
    let check = |copies| std::iter::repeat_n(small, copies as usize).sum::<ServerCost>().check();
    assert_eq!(check(ServerCost::MAX_WORK / small.work), Ok(()));
    assert!(matches!(check(ServerCost::MAX_WORK / small.work + 1), Err(CostError::Work { .. })));
}

#[test]
fn a_job_is_refused_if_too_many_windows_would_wait_for_its_longest_release() {
    let hourly_and = |days: u32, regions| {
        let kinds = [1, 24 * days].map(|hours| ReleaseKind::new(hours, Fraction::new(1, 2).unwrap()));
        let edit = |job: &mut Job| {
            (job.dimensions, job.slots, job.releases) =
                (vec![range("region", regions)], hours(0, 24 * days), kinds.into());
        };
        job(edit).server_cost().check()
    };
    assert_eq!((hourly_and(28, 800), hourly_and(7, 12_000)), (Ok(()), Ok(())));
    assert!(matches!(hourly_and(28, 12_000), Err(CostError::Memory { .. })));
}

#[test]
fn the_release_of_a_job_that_was_only_just_admitted_fits_however_the_fleet_grows() {
    for (job, days) in [(domains(31, 1), 1), (domains(100, 13), 13)] {
        let calibration = &job.releases[0].calibrations[&days];
        assert_eq!(job.gate_raised_by(calibration, REFERENCE_FLEET * u64::from(days)), 0);
        for fleets in [2, 3, 100] {
            let uploads = fleets * REFERENCE_FLEET * u64::from(days);
            let gate = calibration.gate + job.gate_raised_by(calibration, uploads);
            assert!(!job.is_too_large(uploads) && gate <= fleets * calibration.gate);
            assert!(job.max_release_bytes((uploads / gate) as usize) <= MAX_RELEASE_BYTES);
        }
    }
    let (refused, room) = (domains(100, 14), ServerCost::MAX_DISK_BYTES / 32);
    assert!(!refused.is_too_large(room) && refused.is_too_large(room + 1));
}

#[test]
fn large_jobs_are_charged_for_the_cells_that_they_keep_in_memory() {
    let large = job(|job| {
        (job.dimensions, job.counters, job.max_cohorts) = (vec![range("serial", 1 << 32)], vec![], 1);
        (job.slots, job.releases) = (hours(0, 24), vec![ReleaseKind::new(1, Fraction::ONE)]);
    });
    let check = |copies| std::iter::repeat_n(large.server_cost(), copies).sum::<ServerCost>().check();
    assert_eq!(check(15), Ok(()));
    assert!(matches!(check(16), Err(CostError::Memory { .. })));
}
