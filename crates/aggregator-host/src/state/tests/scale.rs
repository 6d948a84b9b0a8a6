//! P1 and P2 at sizes that the other tests do not reach: ids that collide only among millions of uploads, and noise
//! that repeats only after many cohorts.

use std::{collections::HashSet, sync::Arc};

use privacy::{Budget, Fraction};
use protocol::{Cell, CheckedJob, Counter, Job, ReleaseKind, encode};
use replica::StateMachine;

use super::{
    group::{Answer::Saved, Group},
    tokens::Issuer,
    world::*,
};

/// With fewer bits, two of a day's 40 million uploads would pass for each other more than once in a billion days.
const ID_BITS: usize = 80;

/// Makes the commands that count uploads with ids of the test's choosing, which no phone could seal.
///
/// An id is found as the bits in which commands for equal records differ, so this need not know their layout.
struct Forge {
    example: Vec<u8>,
    /// What says that an upload is new: its token, or without tokens its own id.
    id_bits: Vec<usize>,
    /// With tokens, what tells a retry from another upload with the same token.
    retry_bits: Vec<usize>,
}

impl Forge {
    /// With the world in which its uploads count, and their job.
    fn new(has_tokens: bool) -> (Self, World, Group, Arc<CheckedJob>) {
        let (mut world, mut groups, job) = World::collecting(job(DENSE));
        let issuer = has_tokens.then(|| Issuer::guarding(&mut world, &mut groups));
        let [group] = groups;
        let header = world.header(&group, 0);
        let token = || issuer.as_ref().map_or(Vec::new(), |issuer| issuer.token(&world, TODAY, 0));
        let command = |token: &[u8], ephemeral: &[u8; 64]| {
            let plaintext = [&world.record(&header, &[(1, 1)]), token].concat();
            encode(&group.open(&[world.seal_with(&header, &plaintext, ephemeral)]).0)
        };
        let (first_token, first_key) = (token(), rand::random());
        let example = command(&first_token, &first_key);
        let of_token = varying_bits(&example, || command(&token(), &first_key));
        let of_upload = varying_bits(&example, || command(&first_token, &rand::random()));
        let (id_bits, retry_bits) = if has_tokens { (of_token, of_upload) } else { (of_upload, Vec::new()) };
        (Self { example, id_bits, retry_bits }, world, group, job)
    }

    /// Counts the upload whose id differs from the example's wherever `id` has a one.
    fn count(&self, group: &mut Group, id: u128) {
        let mut command = self.example.clone();
        for (bits, pattern) in [(&self.id_bits, id), (&self.retry_bits, id)] {
            for (place, bit) in bits.iter().take(128).enumerate() {
                command[bit / 8] ^= ((pattern >> place) as u8 & 1) << (bit % 8);
            }
        }
        group.state.apply(postcard::from_bytes(&command).unwrap());
    }
}

fn varying_bits(example: &[u8], other: impl Fn() -> Vec<u8>) -> Vec<usize> {
    let others: Vec<_> = (0..64).map(|_| other()).collect();
    let varies = |bit: &usize| others.iter().any(|it| (it[bit / 8] ^ example[bit / 8]) >> (bit % 8) & 1 == 1);
    (0..8 * example.len()).filter(varies).collect()
}

#[test]
fn uploads_whose_ids_differ_in_a_single_bit_are_told_apart() {
    for has_tokens in [false, true] {
        let (forge, _, mut group, _) = Forge::new(has_tokens);
        assert!(forge.id_bits.len() >= ID_BITS, "an id has only {} bits", forge.id_bits.len());
        forge.count(&mut group, 0);
        for mut group in [group.copy(), group] {
            (0..128).for_each(|bit| forge.count(&mut group, 1 << bit));
            let told_apart = group.state.open_ids() - 1;
            assert!(told_apart >= ID_BITS, "only {told_apart} bits of an id are compared");
        }
    }
}

/// A table that kept a hash of 36 bits for each id would count about nine of these too few.
#[test]
fn a_million_uploads_are_each_counted_once_though_some_are_retried_after_a_restart() {
    const UPLOADS: usize = 1_100_000;
    for has_tokens in [false, true] {
        let (forge, mut world, mut group, job) = Forge::new(has_tokens);
        let ids: Vec<u128> = (0..UPLOADS).map(|_| rand::random()).collect();
        ids.iter().for_each(|id| forge.count(&mut group, *id));
        group = group.copy();
        ids.iter().step_by(7).for_each(|id| forge.count(&mut group, *id));
        world.pass(0);
        world.settle(&mut [group]);
        assert_eq!(world.released(&job, hour(0)).unwrap(), [(1, [UPLOADS as i64; 2])].into());
    }
}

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
    let (mut world, [mut group], job) = World::collecting(job);
    let header = world.header(&group, 0);
    let layout = world.catalog.offer(&header.offer).unwrap().layout();
    let cell = |cohort: u64| Cell { cohort: cohort.into(), counts: vec![1; job.counters.len()] };
    let upload = |first: u64| world.seal(&header, &layout.pack(|_| (first..first + 64).map(cell).collect()));
    let uploads: Vec<_> = (0..named).step_by(64).map(upload).collect();
    for batch in uploads.chunks(1000) {
        assert!(group.send_all(batch).iter().all(|answer| *answer == Saved));
    }
    world.pass(0);
    group.close(&mut world);
    let release = group.draft_without_threshold();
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
