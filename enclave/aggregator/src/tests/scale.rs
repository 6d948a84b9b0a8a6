//! P2 at sizes that the other tests do not reach: noise that repeats only after many cohorts.

use std::collections::HashSet;

use privacy::{Budget, Fraction};
use protocol::{Cell, Counter, Job, ReleaseKind};

use super::{
    drafts::release_without_threshold,
    shard::{SHARD, collecting},
    world::*,
};

/// A noisy job with one release, and a counter for each of `caps`.
fn wide_job(cohorts: u64, caps: &[u32]) -> Job {
    let counter = |cap: &u32| Counter { name: format!("up to {cap}"), cap: *cap };
    Job {
        counters: caps.iter().map(counter).collect(),
        max_cohorts: 64,
        slots: hour(0),
        budget: Some(Budget { epsilon: 20.0, delta: 1e-6 }),
        releases: vec![ReleaseKind::new(1, Fraction::ONE)],
        ..job(cohorts)
    }
}

/// The noise on each counter of each released cohort, in standard deviations. Each of the first `named` cohorts has one
/// upload, and every counter is 1.
fn noise_of(job: Job, named: u64) -> Vec<Vec<f64>> {
    let (mut world, [node], job) = collecting(job);
    let header = world.header(SHARD, 0);
    let layout = world.catalog.offer(&header.offer).unwrap().layout();
    let cell = |cohort: u64| Cell { cohort: cohort.into(), counts: vec![1; job.counters.len()] };
    let upload = |first: u64| world.seal(&header, &layout.pack(|_| (first..first + 64).map(cell).collect()));
    let uploads: Vec<_> = (0..named).step_by(64).map(upload).collect();
    uploads.chunks(1000).for_each(|batch| _ = node.save_all(batch));
    node.close(&mut world, &[0]);
    let release = release_without_threshold(&job, &node.partial(&job));
    assert!(release.rows.len() as u64 > named / 3);
    let variances = &job.scheduled(hour(0)).unwrap().calibration.variances;
    let scaled = |(value, variance): (&i64, &u64)| (value - 1) as f64 / (*variance as f64).sqrt();
    release.rows.iter().map(|row| row.values.iter().zip(variances).skip(1).map(scaled).collect()).collect()
}

#[test]
fn no_stretch_of_noise_comes_twice_in_a_large_release_or_in_two() {
    /// Each draw has over four bits of entropy, so honest stretches of this length never agree.
    const STRETCH: usize = 20;
    let mut stretches = HashSet::new();
    for (cohorts, named) in
        [(SPARSE, 320_000), (1 << 16, 1 << 16), (1 << 16, 1 << 12), (1 << 12, 1 << 12), (1 << 9, 1 << 9)]
    {
        let noise = noise_of(wide_job(cohorts, &[CAP]), named);
        let noise: Vec<u64> = noise.iter().map(|row| row[0].to_bits()).collect();
        for (place, stretch) in noise.windows(STRETCH).enumerate() {
            assert!(
                stretches.insert(stretch.to_vec()),
                "among {named} cohorts, the noise of row {place} came before"
            );
        }
        // Nor may it fade out. Seven standard errors are allowed.
        for part in noise.chunks_exact(2000) {
            let variance = part.iter().map(|draw| f64::from_bits(*draw).powi(2)).sum::<f64>() / 2000.0;
            assert!((variance - 1.0).abs() < 0.23, "part of the noise has {variance} times its variance");
        }
    }
}

#[test]
fn each_of_the_most_counters_that_a_job_may_have_gets_noise_of_its_own_size() {
    let caps: Vec<u32> = (1..=16).map(|number| number * number).collect();
    for cohorts in [1 << 13, SPARSE] {
        let noise = noise_of(wide_job(cohorts, &caps), 1 << 13);
        let mean_product =
            |a: usize, b: usize| noise.iter().map(|row| row[a] * row[b]).sum::<f64>() / noise.len() as f64;
        for a in 0..caps.len() {
            // Each margin is over seven standard errors.
            assert!((mean_product(a, a) - 1.0).abs() < 0.17, "counter {a} has the wrong variance");
            assert!((0..a).all(|b| mean_product(a, b).abs() < 0.12), "counter {a} shares its noise");
        }
    }
}
