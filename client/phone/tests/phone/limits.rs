//! The phone's own limits.

use phone::{Excess, Limits};
use privacy::Budget;
use protocol::{CheckedJob, Job, Slots};

use crate::world::{FIRST_DAY, World, job, job_with, warning};

fn answered(limits: Limits, jobs: Vec<Job>) -> Vec<bool> {
    let mut world = World::new(jobs);
    let mut phone = world.phone_with(limits);
    phone.record(warning(1)).unwrap();
    world.collect(&mut phone).iter().map(|cells| !cells.is_empty()).collect()
}

fn spending(epsilon: f64, delta: f64, first_day: u32, days: u32) -> Job {
    job_with(&format!("{epsilon} {delta}"), |job| {
        job.budget = Some(Budget { epsilon, delta });
        job.slots = Slots::starting(FIRST_DAY.slots().start.plus(24 * first_day), 24 * days);
    })
}

#[test]
fn a_job_over_the_limits_gets_an_empty_section_and_costs_the_others_nothing() {
    let jobs = vec![
        spending(8.1, 1e-11, 0, 399),
        spending(1.0, 1.1e-8, 0, 399),
        job_with("small k", |job| job.k = 49),
        job_with("no noise", |job| job.budget = None),
        spending(0.9, 1e-11, 0, 1),
        spending(0.7, 1e-11, 0, 1),
    ];
    assert_eq!(answered(Limits::default(), jobs.clone()), [false, false, false, false, false, true]);
    assert_eq!(answered(Limits::for_tests(), jobs), [true; 6]);
}

#[test]
fn delta_adds_up_too() {
    let jobs = [0.1, 0.2, 0.3].map(|epsilon| spending(epsilon, 1.5e-11, 0, 1));
    assert_eq!(answered(Limits::default(), jobs.into()), [true, true, false]);
}

#[test]
fn the_default_cap_fits_sixteen_jobs_of_epsilon_1() {
    let one =
        |n: i32| job_with(&n.to_string(), |job| job.budget = Some(Budget { epsilon: 1.0, delta: 2e-11 }));
    let answered = answered(Limits::default(), (0..20).map(one).collect());
    assert_eq!(answered.iter().filter(|answered| **answered).count(), 16);
}

#[test]
fn test_limits_do_not_override_the_trust_configuration() {
    let mut world = World::new([job_with("no noise", |job| job.budget = None)]);
    world.trust.no_noise_jobs = false;
    let key = world.key();
    world.publish_key(key);
    assert_eq!(world.refusal(&mut world.phone_with(Limits::for_tests())), "bad-job");
}

#[test]
fn would_accept_looks_at_the_busiest_slot() {
    let trust = World::new([]).trust;
    let check = |job: Job| job.check(&trust).unwrap();
    let accepts = |job: &CheckedJob, others: &[&CheckedJob]| {
        Limits::default().would_accept(job, others.iter().map(|other| &***other))
    };
    // Each of the short ones takes about four fifths of a day's cap, and the long one about a third.
    let [first, second] = [0, 1].map(|day| check(spending(0.7, 1e-11, day, 1)));
    let (long, light) = (check(spending(0.8, 1e-11, 0, 3)), check(job("light")));

    assert_eq!(accepts(&first, &[&first, &second, &light]), Ok(()));
    assert_eq!(accepts(&light, &[&first, &second]), Ok(()));
    assert_eq!(accepts(&long, &[&light, &check(spending(9.0, 1e-9, 0, 1))]), Ok(()));
    assert!(matches!(accepts(&long, &[&second]), Err(Excess::DailyRho { .. })));
    assert_eq!(accepts(&check(spending(9.0, 1e-9, 0, 99)), &[]), Err(Excess::Epsilon(8.0)));
}
