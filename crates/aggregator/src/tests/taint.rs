//! P8: takes uploads through two groups to a charged release, while Valgrind follows their records and the noise.
//!
//! `make oblivious` runs this in the release profile. As an ordinary test it checks only the totals.

use std::{collections::BTreeMap, hint::black_box};

use bytes::Bytes;
use constant_time::{
    checker::{is_watching, reports, secret_bytes},
    classify,
};
use counting::Block;
use privacy::Noise;
use protocol::{Cell, CheckedJob, CohortKey, Counter, Domain, Job, Standing, UploadSecret, xwing::Recipient};

use super::{group::Group, world::*};
use crate::{
    node::random,
    state::{Command, PartialName},
};

/// The first group fills a block and begins another.
const UPLOADS: [usize; 2] = [Block::RECORDS + 20, 30];
const K: u64 = 7;

/// Small jobs, and a large one for each width of cell, since the sort is compiled once for each.
fn jobs() -> Vec<Job> {
    let with = |job: Job, counters: usize| {
        let counter = |number: usize| Counter { name: number.to_string(), cap: 65_535 };
        Job { counters: (0..counters).map(counter).collect(), max_cohorts: 2, ..job }
    };
    let opaque = |mut job: Job| {
        job.dimensions[0].domain = Domain::Opaque;
        job
    };
    let mut jobs = vec![job(DENSE), noisy_job(300), with(job(1), 0), with(job(3), 2)];
    jobs.extend([noisy_job(SPARSE), job(100_000), with(job(SPARSE), 4), with(job(SPARSE), 8)]);
    jobs.push(opaque(with(noisy_job(1), 0)));
    jobs.extend([4, 8, 12, 16].map(|counters| opaque(with(job(1), counters))));
    jobs.into_iter()
        .map(|job| Job { k: K, slots: hour(0), releases: job.releases[..1].into(), ..job })
        .collect()
}

/// Does `work`, and fails if Valgrind reported anything meanwhile.
fn step<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let before = reports();
    let done = black_box(work());
    assert_eq!(reports(), before, "{name}: a branch, an address or an allocation depends on a secret");
    println!("no report: {name}");
    done
}

/// A check that had lost track of the secrets would pass anything.
fn assert_still_secret(name: &str, bytes: &[u8], at_least: usize) {
    assert!(!is_watching() || secret_bytes(bytes) >= at_least, "{name} no longer count as secret");
}

/// The host can have an upload opened as often as it likes, so ML-KEM must not show what it decrypts. All that it
/// computes from its secret key also follows from the ciphertext, so it is enough to mark that.
fn decapsulate() {
    let secret = UploadSecret::new(&random());
    let recipient = Recipient::new(&secret.ml_kem(), secret.public()).unwrap();
    let (_, mut encapsulation) = recipient.encapsulate(&[7; 64]).unwrap();
    classify(encapsulation.split_last_chunk_mut::<32>().unwrap().0);
    let shared = step("ML-KEM", || secret.decapsulate_all(&[&encapsulation]));
    assert_still_secret("the shared secrets", &shared[0].as_ref().unwrap()[..], 32);
}

/// Panics at the first step that Valgrind reports, or if a total is wrong.
pub fn check() {
    decapsulate();
    let mut world = World::new();
    let mut groups = [0, 1].map(|id| world.group(id));
    let keys = groups.each_mut().map(|group| world.log_key_of(group, &[]));
    let jobs: Vec<_> = jobs().into_iter().map(|job| world.log_job(job)).collect();
    world.log_offer(&keys, &jobs.iter().map(|job| &**job).collect::<Vec<_>>());
    let mut expected = vec![BTreeMap::<CohortKey, Vec<i64>>::new(); jobs.len()];

    for (group, uploads) in groups.iter_mut().zip(UPLOADS) {
        group.follow(&world);
        let header = world.header(group, 0);
        let layout = world.catalog.offer(&header.offer).unwrap().layout();
        let upload = |number: usize| {
            let record = match number % 4 {
                0 => std::iter::repeat_with(|| *random()).flatten().take(layout.bytes()).collect(),
                _ => layout.pack(|job| cells(job, number)).to_vec(),
            };
            for (section, sums) in expected.iter_mut().enumerate() {
                layout.read(&record, section, |cohort, counts| {
                    let sums = sums.entry(cohort).or_insert(vec![0; 1 + counts.len()]);
                    sums.iter_mut()
                        .zip([1].iter().chain(counts))
                        .for_each(|(sum, more)| *sum += *more as i64);
                });
            }
            world.seal(&header, &record)
        };
        let uploads: Vec<_> = (0..uploads).map(upload).collect();
        // The batches overlap, so some uploads are retries.
        for batch in [&uploads[..15], &uploads[10..]] {
            let (count, opened) = step("opening", || group.open(batch));
            let Command::Count(records) = &count else { unreachable!() };
            let records: Vec<_> = records.iter().map(|records| &records.bytes[..]).collect();
            assert_still_secret("the records", &records.concat(), batch.len() * layout.bytes());
            let verdicts = step("counting", || group.apply(count));
            step("receipts", || opened.answer(verdicts));
            let files = step("checkpoint", || group.checkpoint());
            *group = step("restore", || group.restored(files));
        }
    }

    world.pass(0);
    for _ in 0..2 {
        step("closing", || groups.iter_mut().for_each(|group| group.close(&mut world)));
    }
    step("moving cells to disk", || groups[0].shelve());
    step("partials", || {
        for (group, job) in groups.iter().flat_map(|group| jobs.iter().map(move |job| (group, job))) {
            let name = PartialName { key: world.terms(group).public, job: job.id(), slots: hour(0) };
            assert_still_secret("the partials", &group.partial(name, GENUINE).unwrap().concat(), 1);
        }
    });
    let drawn = step("noise", || Noise::from_seed([0; 32]).gaussian(1 << 40).unwrap());
    assert_still_secret("the draws", &drawn.to_le_bytes(), 1);
    for at in 0..groups.len() {
        for due in groups[at].due() {
            let kind = if due.job.is_small() { "small" } else { "large" };
            let name = format!("pending release of a {kind} job, with cells of {} bits", due.job.cell_bits());
            let pieces = step(&name, || groups[at].draft(&due, &groups).unwrap());
            let Command::Draft(first) = &pieces[0] else { unreachable!() };
            assert_still_secret("the numbers after the salt", &first.bytes[32..], 1);
            pieces.into_iter().for_each(|piece| _ = groups[at].apply(piece));
        }
        groups[at] = step("checkpoint and restore of pending releases", || groups[at].copy());
        step("charging and publishing", || {
            groups[at].log_releases(&mut world);
            groups[at].follow(&world);
            groups[at].publish(&mut world);
        });
    }

    for (job, mut expected) in jobs.iter().zip(expected) {
        let Standing::Charged(entry) = world.standing(job, hour(0)) else { panic!("a release was not made") };
        let rows = world.blobs[&entry.numbers].rows.iter().map(|row| (row.cohort, row.values.clone()));
        expected.retain(|_, sums| sums[0] >= K as i64);
        let released: BTreeMap<_, _> = rows.collect();
        assert!(!released.is_empty() && released.keys().all(|cohort| expected.contains_key(cohort)));
        assert!(job.budget.is_some() || released == expected, "the totals are wrong");
    }
    assert_eq!(reports(), 0, "Valgrind reported something between the steps");
}

/// Up to two cells, in one of a few cohorts or in a rare one.
fn cells(job: &CheckedJob, upload: usize) -> Vec<Cell> {
    let cohorts = [upload as u64 % 3, upload as u64].into_iter().take(upload % 3);
    cohorts
        .map(|cohort| Cell { cohort: (cohort % job.cohorts()).into(), counts: vec![3; job.counters.len()] })
        .collect()
}

/// Leaks a counted upload in each of the ways that P8 rules out, and panics unless Valgrind reports every one.
pub fn check_that_leaks_are_caught() {
    let (mut world, [mut group], job): (_, [Group; 1], _) = World::collecting(job(DENSE));
    group.save(&world, 0, &[(0, 1)]);
    world.pass(0);
    group.close(&mut world);
    let name = PartialName { key: world.terms(&group).public, job: job.id(), slots: hour(0) };
    let table: Bytes = group.copy().partial(name, GENUINE).unwrap().remove(0);
    let secret = || usize::from(black_box(&table)[0]);

    let leaks: [(&str, &dyn Fn()); 4] = [
        ("branch", &|| (0..secret()).for_each(|turn| _ = black_box(turn))),
        ("index", &|| _ = black_box(black_box(&[0u8; 256])[secret()])),
        ("allocation", &|| _ = black_box(Vec::<u8>::with_capacity(4096 | secret()))),
        ("copy length", &|| {
            black_box(&mut [0u8; 512])[..256 | secret()]
                .copy_from_slice(&black_box([1; 512])[..256 | secret()])
        }),
    ];
    for (kind, leak) in leaks {
        let before = reports();
        leak();
        assert!(reports() > before, "a planted {kind} was not caught");
        println!("caught: a planted {kind}");
    }
}

#[test]
fn the_taint_check_s_totals_are_right() {
    check();
}
