//! P8: takes uploads through two shards to charged releases, while Valgrind follows their records and the noise.
//!
//! Whatever is sealed loses its marks, so after each step this also checks that the secrets have got them back.
//! `make oblivious` runs it in the release profile. As an ordinary test it checks only the totals.

use std::{cell::RefCell, collections::BTreeMap, hint::black_box, io, sync::Arc};

use bytes::Bytes;
use constant_time::{
    checker::{is_watching, reports, secret_bytes},
    classify, declassify_bytes,
};
use counting::{Block, Scratch, Table};
use privacy::Noise;
use protocol::{
    Cell, CheckedJob, CheckedOffer, CohortKey, Counter, Domain, GroupId, Job, ReleaseStatus, Upload,
    UploadSecret, service::Outcome, xwing::Recipient,
};
use zeroize::Zeroizing;

use super::{
    errands::Disk,
    shard::{Node, SHARD, STATE, Stored, collecting, draft_together},
    world::*,
};
use crate::{Host, checkpoint::Part, draft::Drawn, scratch::SealedScratch};

/// The first shard fills a block and begins another.
const UPLOADS: [usize; 2] = [Block::RECORDS + 20, 30];
const K: u64 = 7;

type Totals = BTreeMap<CohortKey, Vec<i64>>;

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
    let nodes = [0, 1].map(|place| Node::new(&mut world, GroupId(SHARD.0 + place)));
    let jobs: Vec<_> = jobs().into_iter().map(|job| world.log_job(job)).collect();
    let offer = world.log_offer(
        &nodes.each_ref().map(|it| it.key_entry),
        &jobs.iter().map(|job| &**job).collect::<Vec<_>>(),
    );
    let offer = world.catalog.offer(&offer).unwrap().clone();
    let cell_bytes: usize = jobs.iter().filter(|job| !job.is_small()).map(|job| job.stored_bytes()).sum();
    let mut expected = vec![Totals::new(); jobs.len()];

    for (node, uploads) in nodes.iter().zip(UPLOADS) {
        node.follow(&world);
        let uploads = seal_uploads(&world, node.shard, uploads, &mut expected);
        step("opening", || check_that_records_are_marked(node, &offer, &uploads[..2]));
        // The batches overlap, so some uploads are retries.
        for (first, end) in [(0, 15), (10, uploads.len())] {
            step("opening, receipts and counting", || node.save_all(&uploads[first..end]));
            let held = end % Block::RECORDS * offer.layout().bytes() + end * cell_bytes;
            let marked: usize = marks_in(node).iter().sum();
            assert!(!is_watching() || marked >= held, "records or cells lost their marks");
            reload(node, &[]);
        }
        step("opening late uploads", || node.open(slot(1), &uploads[..5]).unwrap());
        let stored = reload(node, &[0]);
        node.log_close(&mut world, 0, &stored, uploads.len() as u64);
    }

    let drawn = step("noise", || Noise::from_seed([0; 32]).gaussian(1 << 40).unwrap());
    assert_still_secret("the draws", &drawn.to_le_bytes(), 1);
    for job in &jobs {
        step("a partial aggregate", || check_that_partials_are_marked(&nodes[1], job));
    }
    // The first node has its own partials, and takes the second's over RA-TLS.
    for job in &jobs {
        let kind = if job.is_small() { "small" } else { "large" };
        let name = format!("pending release of a {kind} job, with cells of {} bits", job.cell_bits());
        let draft = step(&name, || draft_together(&nodes, &world, job, hour(0)).unwrap());
        step("charging and revealing", || nodes[0].publish(&mut world, draft));
    }

    check_totals(&world, &jobs, expected);
    assert_eq!(reports(), 0, "Valgrind reported something between the steps");
}

/// Adds what they hold to each job's `expected` totals.
fn seal_uploads(world: &World, shard: GroupId, count: usize, expected: &mut [Totals]) -> Vec<Sealed> {
    let header = world.header(shard, 0);
    let layout = world.catalog.offer(&header.offer).unwrap().layout();
    let upload = |number: usize| {
        let record = match number % 4 {
            0 => std::iter::repeat_with(random::<32>).flatten().take(layout.bytes()).collect(),
            _ => layout.pack(|job| cells(job, number)).to_vec(),
        };
        for (section, sums) in expected.iter_mut().enumerate() {
            layout.read(&record, section, |cohort, counts| {
                let sums = sums.entry(cohort).or_insert(vec![0; 1 + counts.len()]);
                sums.iter_mut().zip([1].iter().chain(counts)).for_each(|(sum, more)| *sum += *more as i64);
            });
        }
        world.seal(&header, &record)
    };
    (0..count).map(upload).collect()
}

fn check_totals(world: &World, jobs: &[Arc<CheckedJob>], expected: Vec<Totals>) {
    for (job, mut expected) in jobs.iter().zip(expected) {
        let ReleaseStatus::Charged(entry) = world.standing(job, hour(0)) else {
            panic!("a release was not made")
        };
        let rows = world.blobs[&entry.numbers].rows.iter().map(|row| (row.cohort, row.values.clone()));
        expected.retain(|_, sums| sums[0] >= K as i64);
        let released: BTreeMap<_, _> = rows.collect();
        assert!(!released.is_empty() && released.keys().all(|cohort| expected.contains_key(cohort)));
        assert!(job.budget.is_some() || released == expected, "the totals are wrong");
    }
}

/// How many bytes are marked in each mutable part of the state.
fn marks_in(node: &Node) -> Vec<usize> {
    let marks = |part| match part {
        Part::Mutable(_, encode) => Some(secret_bytes(&encode())),
        Part::Chunk(..) => None,
    };
    node.enclave.read(STATE, |state| state.capture()).unwrap().into_iter().filter_map(marks).collect()
}

/// Closes some slots, and replaces the state by its own checkpoint, in which every part must regain its marks.
fn reload(node: &Node, close: &[u32]) -> Stored {
    let stored = step("a checkpoint", || node.checkpoint(STATE, close).unwrap());
    let before = marks_in(node);
    step("loading it", || node.load(STATE, &stored).unwrap());
    let after = marks_in(node);
    let is_regained =
        before.len() == after.len() && before.iter().zip(&after).all(|(before, after)| after >= before);
    assert!(is_regained, "a loaded state has lost marks: {before:?} became {after:?}");
    stored
}

fn check_that_records_are_marked(node: &Node, offer: &CheckedOffer, uploads: &[Sealed]) {
    let parsed: Vec<_> =
        uploads.iter().map(|upload| Upload::parse(&upload.bytes).unwrap()).enumerate().collect();
    let (header, key) = (parsed[0].1.header, node.enclave.keyring().upload_key(&node.key).unwrap());
    let mut outcomes = vec![Outcome::Invalid; uploads.len()];
    let (records, _) = node.enclave.open_block(header, parsed, offer, &key, &mut outcomes);
    assert_still_secret("the records", &records.bytes, uploads.len() * offer.layout().bytes());
}

/// A partial is marked when it leaves. It arrives with no marks, and must get them back before anything is computed from it.
fn check_that_partials_are_marked(node: &Node, job: &CheckedJob) {
    let sent = node.partial(job).concat();
    let mut arrived = Zeroizing::new(sent.clone());
    declassify_bytes(&mut arrived);
    if job.is_small() {
        assert_still_secret("the table that is sent", &sent, 1);
        let table = Table::from_bytes(job, &arrived).unwrap().to_bytes();
        return assert_still_secret("the table that arrives", &table, table.len());
    }
    let (mut disk, release) = (Disk::default(), job.scheduled(hour(0)).unwrap());
    let host = RefCell::new(&mut disk as &mut dyn Host);
    let mut scratch = WatchedScratch { inner: SealedScratch::new(&host, 0), writes: 0 };
    let drawn = Drawn::of_cells(job, &release, arrived.len() as u64, [Ok(arrived)].into_iter(), &mut scratch);
    assert!(scratch.writes > 0, "the cells were sorted in memory");
    let draft = drawn.unwrap().attest(&[], |data| node.enclave.hardware.quote(data)).unwrap();
    assert_still_secret("the numbers after the salt", &draft.contents.0[32..], 1);
}

/// Checks the marks of the cells that go into a sort's first tile, and of every tile that comes back.
struct WatchedScratch<S> {
    inner: S,
    writes: usize,
}

impl<S: Scratch> Scratch for WatchedScratch<S> {
    fn memory_bytes(&self) -> usize {
        self.inner.memory_bytes()
    }

    fn write(&mut self, place: usize, tile: &mut [u8]) -> io::Result<()> {
        assert_still_secret("the cells that arrive", tile, usize::from(self.writes == 0));
        self.writes += 1;
        self.inner.write(place, tile)
    }

    fn read(&mut self, place: usize, tile: &mut [u8]) -> io::Result<()> {
        declassify_bytes(tile);
        self.inner.read(place, tile).map(|()| assert_still_secret("a tile that comes back", tile, tile.len()))
    }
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
    let (mut world, [node], job) = collecting(job(DENSE));
    node.save_all(&[world.upload(SHARD, 0, &[(0, 1)])]);
    node.close(&mut world, &[0]);
    let table: Bytes = node.partial(&job).remove(0);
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
