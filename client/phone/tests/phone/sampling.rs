//! Sampled jobs: the draw, and the budget of the narrow counters.

use phone::{MemoryStorage, Phone, Question, WARNINGS};
use privacy::{Budget, Fraction};
use protocol::{Counter, Job, ReleaseKind, Slots};
use question::Sample;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    hostile_lives::history,
    metering::{install, two_uploads},
    world::{FIRST_DAY, World, job_with, warning},
};

const NARROW: usize = 2;

/// It starts on the second day. Its counters are wide, narrow and `cut`, each with noise for the worst case.
fn sampled(narrow: &str, days: u32, lengths: &[u32]) -> Job {
    job_with("sampled", |job| {
        let sample =
            Some(Sample { narrow: vec![narrow.into()], cut: Some("cut".into()), ..Sample::default() });
        job.question = Question { sample, ..Question::of(WARNINGS) }.text();
        let counters = [("wide", 8), ("narrow", 2), ("cut", 1)];
        job.counters = counters.map(|(name, cap)| Counter { name: name.into(), cap }).into();
        job.slots = Slots::starting(FIRST_DAY.slots().start.plus(24), 24 * days);
        (job.max_cohorts, job.budget) = (1, Some(Budget { epsilon: 2.0, delta: 2e-11 }));
        let share = Fraction::new(1, lengths.len() as u32).unwrap();
        job.releases = lengths.iter().map(|length| ReleaseKind::new(*length, share)).collect();
    })
}

fn with_less_noise(mut job: Job, column: usize, divisor: u64) -> Job {
    let calibrations = job.releases.iter_mut().flat_map(|kind| kind.calibrations.values_mut());
    calibrations.for_each(|it| it.variances[column] /= divisor);
    job
}

/// Records warnings in these cohorts, checks in, and goes on to the next day. Returns the first job's cell.
fn a_day(world: &mut World, phone: &mut Phone<MemoryStorage>, cohorts: &[i64]) -> Option<(u64, Vec<u64>)> {
    phone.record_all(cohorts.iter().copied().map(warning).collect()).unwrap();
    let cell = world.collect(phone).remove(0).pop();
    world.pass(24);
    cell
}

fn counts_on_each_day(world: &mut World, phone: &mut Phone<MemoryStorage>, days: usize) -> Vec<Vec<u64>> {
    (0..days).map(|_| a_day(world, phone, &[1, 1, 2]).map_or(Vec::new(), |(_, counts)| counts)).collect()
}

#[test]
fn a_phone_draws_afresh_each_day() {
    let mut world = World::new([sampled("narrow", 100, &[24])]);
    let mut phone = world.phone();
    world.pass(24);
    let cells: Vec<_> = (0..100).map(|_| a_day(&mut world, &mut phone, &[1, 2]).unwrap()).collect();
    assert!(cells.iter().all(|(_, counts)| *counts == [2, 2, 0]));
    // Fair draws fail this once in 10^13 runs.
    assert!((15..=85).contains(&cells.iter().filter(|(cohort, _)| *cohort == 1).count()));
}

#[test]
fn a_phone_that_runs_out_drops_only_its_narrow_counts() {
    // The narrow counter has a quarter of the variance that 28 days at its cap need.
    let mut world = World::new([with_less_noise(sampled("narrow", 28, &[24]), NARROW, 4)]);
    let mut phone = world.phone();
    world.pass(24);
    let days = counts_on_each_day(&mut world, &mut phone, 28);
    let paid = days.iter().take_while(|counts| **counts == [3, 2, 0]).count();
    assert!((6..=7).contains(&paid) && days[paid..].iter().all(|counts| *counts == [3, 0, 0]), "{days:?}");
}

#[test]
fn a_new_installation_sends_narrow_counts_only_if_the_job_needs_no_meter() {
    for (divisor, narrow) in [(1, 2), (4, 0)] {
        let mut world = World::new([with_less_noise(sampled("narrow", 28, &[24]), NARROW, divisor)]);
        world.pass(48);
        let mut phone = install(&world);
        // The first day's warnings wait for the second.
        assert_eq!(counts_on_each_day(&mut world, &mut phone, 2), [vec![], vec![6, narrow, 0]]);
    }
}

#[test]
fn a_phone_that_is_blind_to_restores_sends_only_what_needs_no_meter() {
    for (divisor, narrow) in [(1, 2), (4, 0)] {
        let job = with_less_noise(sampled("narrow", 28, &[24]), NARROW, divisor);
        let mut world = World::new([job, two_uploads(1, 28)]);
        let (mut phone, config) = (install(&world), world.config());
        world.refresh(&mut phone).unwrap();
        let backup = phone.into_storage();
        let mut restored = |config| {
            world.pass(24);
            let mut phone = Phone::open(config, backup.clone()).unwrap();
            phone.record_all([1, 1, 1].map(warning).into()).unwrap();
            world.collect(&mut phone)
        };
        assert_eq!(restored(config.clone().blind_to_restores()), [vec![(1, vec![3, narrow, 0])], vec![]]);
        assert!((0..3).all(|_| !restored(config.clone())[1].is_empty()), "any other would pass the budget");
    }
}

#[test]
fn a_job_whose_sample_does_not_fit_is_skipped() {
    let overdrawn = with_less_noise(sampled("narrow", 28, &[24]), 1, 4);
    for job in [sampled("cut", 28, &[24]), sampled("other", 28, &[24]), overdrawn] {
        let mut world = World::new([job]);
        let mut phone = world.phone();
        world.pass(24);
        assert_eq!(a_day(&mut world, &mut phone, &[1]), None);
    }
}

/// The judge shares no code with the meter, and takes all installations for one phone.
#[test]
fn all_installations_together_keep_a_sampled_job_within_its_budget() {
    let mut cases = 0;
    for seed in 0..24 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let lengths = *[&[24][..], &[6, 24], &[24, 168], &[168]].choose(&mut dice).unwrap();
        let days = *[28, 42].choose(&mut dice).unwrap();
        let mut job = with_less_noise(sampled("narrow", days, lengths), NARROW, dice.random_range(1..10));
        if seed % 4 == 3 {
            job = with_less_noise(job, *[1, 3].choose(&mut dice).unwrap(), 2);
        }
        let mut world = World::new([job.clone()]);
        let (mut phone, reinstalled_on) = (install(&world), dice.random_range(4..days));
        for day in 0..=days {
            phone.record_all([1; 9].map(warning).into()).unwrap();
            world.check_in(&mut phone).unwrap();
            // The new installation first reads the ledger on the same day, so that it misses none.
            if day == reinstalled_on {
                phone = install(&world);
                world.refresh(&mut phone).unwrap();
            }
            world.pass(24);
        }
        let events = history(&world, &[job.check(&world.trust).unwrap()]);
        let judgement = checker::judge(events.into_iter().map(Ok)).unwrap();
        let mut checks = judgement.promises.iter().flat_map(|promise| &promise.checks);
        let finding = checks.find(|it| it.check == "phone-keeps-job-budget").unwrap();
        assert_eq!(finding.examples, [""; 0], "life {seed}");
        cases += finding.checked;
    }
    assert!(cases >= 18, "{cases}");
}
