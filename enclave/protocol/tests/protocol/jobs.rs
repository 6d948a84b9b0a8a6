//! A job's shape, its noise and its schedule.

use privacy::{Accountant, Budget, Charge};
use protocol::{Dimension, Domain, Entry, Job, JobError, Slot, Slots, Trust};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::fixtures::{counter, draft, hour, hours, job, kind, range, trust};

#[test]
fn a_misshapen_job_is_refused_without_a_panic() {
    let names = |names: &[&str]| Domain::Names(names.iter().map(|name| name.to_string()).collect());
    let changes: [&dyn Fn(&mut Job); 21] = [
        &|job| job.slots = hours(6, 6),
        &|job| job.slots = hours(24, 0),
        &|job| job.slots = hours(0, 401 * 24),
        &|job| job.slots = Slots { start: Slot(0), end: Slot(u32::MAX) },
        &|job| job.slots = hours(0, 25),
        &|job| job.k = 0,
        &|job| job.k = u64::MAX,
        &|job| job.max_cohorts = 0,
        &|job| job.max_cohorts = 65,
        &|job| job.counters[0].cap = 0,
        &|job| job.counters[0].cap = 65_536,
        &|job| job.counters = (0..17).map(|n| counter(&n.to_string(), 1)).collect(),
        &|job| job.counters[0].name = "model_version".into(),
        &|job| job.dimensions[0].domain = names(&[]),
        &|job| job.dimensions[0].domain = names(&["a", "a"]),
        &|job| job.dimensions[0].domain = Domain::Range { first: i64::MAX, count: 2 },
        &|job| job.dimensions = vec![range("a", 1 << 62), range("b", 3)],
        &|job| job.releases.clear(),
        &|job| job.releases = vec![kind(0, "1/2")],
        &|job| job.releases = vec![kind(6, "1/2"), kind(8, "1/2")],
        &|job| job.releases = vec![kind(6, "1/2"), kind(24, "2/3")],
    ];
    for (n, change) in changes.into_iter().enumerate() {
        assert!(matches!(draft(change).calibrated(), Err(JobError::Shape(_))), "change {n}");
        let mut forged = job(|_| ());
        change(&mut forged);
        assert!(matches!(forged.check(&trust()), Err(JobError::Shape(_))), "change {n}");
    }
}

#[test]
fn a_job_must_fit_in_an_entry() {
    let domain = Domain::Names((0..20_000).map(|n| n.to_string()).collect());
    let long = job(|job| job.dimensions = vec![Dimension { column: "n".into(), domain }]);
    assert!(long.check(&trust()).unwrap_err().to_string().contains("64 KiB"));
}

#[test]
fn a7_the_integers_must_honour_the_published_terms() {
    let changes: [&dyn Fn(&mut Job); 10] = [
        &|job| job.releases[1].calibrations.get_mut(&1).unwrap().variances[0] = 0,
        &|job| job.releases[0].calibrations.get_mut(&1).unwrap().variances[1] = 0,
        &|job| job.releases[0].calibrations.get_mut(&1).unwrap().threshold -= 1,
        &|job| job.releases[0].calibrations.get_mut(&1).unwrap().gate -= 1,
        &|job| job.releases[0].calibrations.clear(),
        &|job| job.budget = Some(Budget { epsilon: 1.0, delta: 5e-10 }),
        &|job| job.budget = Some(Budget { epsilon: f64::NAN, delta: 1e-9 }),
        &|job| job.max_cohorts += 1,
        &|job| job.slots = hours(0, 48),
        &|job| job.slots = hours(6, 30),
    ];
    let honest = job(|_| ());
    assert_eq!(honest.clone().check(&trust()).unwrap().id(), Entry::Job(honest.clone()).id());
    for (n, change) in changes.into_iter().enumerate() {
        let mut forged = honest.clone();
        change(&mut forged);
        assert!(forged.check(&trust()).is_err(), "change {n}");
    }
}

#[test]
fn only_a_test_deployment_takes_a_job_without_noise() {
    let (exact, test) = (job(|job| job.budget = None), Trust { no_noise_jobs: true, ..trust() });
    assert!(matches!(exact.clone().check(&trust()), Err(JobError::NoNoise)));
    assert!(exact.clone().check(&test).is_ok());
    assert!(Job { k: 101, ..exact.clone() }.check(&test).is_err());
    assert!(Job { budget: job(|_| ()).budget, ..exact }.check(&test).is_err());
}

#[test]
fn cohorts_are_numbered_with_the_first_dimension_slowest() {
    let job = job(|job| job.dimensions = vec![range("a", 3), range("b", 4), range("c", 5)])
        .check(&trust())
        .unwrap();
    assert_eq!((job.cohorts(), job.cohort(&[2, 1, 3])), (60, 48));
    assert!((0..60).all(|cohort| job.cohort(&job.positions(cohort)) == cohort));
}

#[test]
fn a_release_across_midnight_is_calibrated_for_two_days() {
    let job = job(|job| job.slots = hours(20, 50)).check(&trust()).unwrap();
    let schedule: Vec<_> =
        job.schedule().iter().map(|release| (release.slots, release.calibration.gate)).collect();
    // The daily kind's last release, cut short, is the last six-hourly one.
    let expected = [(20, 26, 199), (20, 44, 199), (26, 32, 100), (32, 38, 100), (38, 44, 100), (44, 50, 199)];
    assert_eq!(schedule, expected.map(|(start, end, gate)| (hours(start, end), gate)));
    assert_eq!(
        [19, 20, 25, 50].map(|at| job.window_at(hour(at))),
        [None, Some(hours(20, 26)), Some(hours(20, 26)), None]
    );
    assert_eq!(job.windows_in(hours(26, 44)), Some(1..4));
    assert!(
        [(14, 26), (21, 26), (20, 27), (26, 26), (32, 26), (44, 56)]
            .iter()
            .all(|&(a, b)| job.windows_in(hours(a, b)).is_none())
    );
}

#[test]
fn every_schedule_covers_its_job_and_fits_its_budget() {
    let mut rng = StdRng::seed_from_u64(3);
    for _ in 0..300 {
        let (start, window) = (rng.random_range(0..24), rng.random_range(1..30));
        let slots = hours(start, start + window * rng.random_range(1..20));
        let longer = window * rng.random_range(2..9);
        let releases =
            vec![kind(window, "1/3"), kind(longer, "1/3"), kind(u32::MAX / window * window, "1/3")];
        let job = job(|job| (job.slots, job.releases) = (slots, releases)).check(&trust()).unwrap();

        let mut accountant = Accountant::new(slots.len() / window);
        let schedule = job.schedule();
        for release in &schedule {
            assert_eq!(
                accountant.charge(job.windows_in(release.slots).unwrap(), release.share),
                Charge::Accepted
            );
            assert_eq!(release.calibration.gate, 99 * u64::from(release.slots.days_touched()) + 1);
            assert_eq!(job.scheduled(release.slots).unwrap().calibration, release.calibration);
        }
        assert!(slots.iter().all(|slot| job.scheduled(job.window_at(slot).unwrap()).is_some()));
        assert!(job.scheduled(slots).is_some());

        let during = hours(rng.random_range(0..200), rng.random_range(0..200));
        let overlapping = schedule.iter().map(|release| release.slots).filter(|slots| slots.overlaps(during));
        let found: Vec<_> = job.schedule_during(during).iter().map(|release| release.slots).collect();
        assert_eq!(found, overlapping.collect::<Vec<_>>(), "during {during} of {slots}");
    }
}
