//! Both ways of counting give what a plain count gives, for honest records and for random bytes.

use std::{collections::BTreeMap, io, sync::Arc};

use counting::{Block, Pending, Scratch, Summation, Table, Totals, copy_cells};
use privacy::Noise;
use protocol::{Cell, CheckedJob, CohortKey, Hash, Layout, encode};
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

#[path = "../examples/cost/jobs.rs"]
mod jobs;

struct Memory {
    bytes: usize,
    tiles: BTreeMap<usize, Vec<u8>>,
}

impl Scratch for Memory {
    fn memory_bytes(&self) -> usize {
        self.bytes
    }

    fn write(&mut self, place: usize, tile: &mut [u8]) -> io::Result<()> {
        self.tiles.insert(place, tile.to_vec());
        tile.fill(0xaa);
        Ok(())
    }

    fn read(&mut self, place: usize, tile: &mut [u8]) -> io::Result<()> {
        tile.copy_from_slice(&self.tiles[&place]);
        Ok(())
    }
}

/// Sizes cluster around powers of two, where widths change.
fn near_a_power(rng: &mut StdRng, bits: u32) -> u64 {
    ((1u64 << rng.random_range(0..=bits)) + rng.random_range(0..3) - 1).clamp(1, 1 << bits)
}

fn random_job(rng: &mut StdRng) -> Arc<CheckedJob> {
    let cohorts = [Some(near_a_power(rng, 10)), Some(near_a_power(rng, 63)), None][rng.random_range(0..3)];
    let counters = [0, 1, 2, rng.random_range(0..=16)][rng.random_range(0..4)];
    let caps: Vec<_> = (0..counters).map(|_| near_a_power(rng, 16).min(65_535) as u32).collect();
    let cells = if rng.random_ratio(1, 30) { 64 } else { rng.random_range(1..6) };
    jobs::exact(cohorts, &caps, cells, near_a_power(rng, 4))
}

/// A third are random bytes, a third honest, and a third honest with a few bits flipped.
fn random_record(rng: &mut StdRng, layout: &Layout) -> Vec<u8> {
    let mut record = layout.pack(|job| {
        let cell = |_| {
            let number = [rng.random_range(0..5), job.cohorts() - 1][rng.random_range(0..4) / 3];
            let high = if job.is_opaque() { rng.random::<u64>() & (1 | 1 << 63) } else { 0 };
            let counts =
                job.counters.iter().map(|counter| counter.cap * rng.random_range(0..3) / 2).collect();
            Cell { cohort: CohortKey([high, 0, high << 1, number]), counts }
        };
        (0..3).map(cell).collect()
    });
    match rng.random_range(0..3) {
        0 => rng.fill_bytes(&mut record),
        1 => (0..3).for_each(|_| record[rng.random_range(0..layout.bytes())] ^= 1 << rng.random_range(0..8)),
        _ => {}
    }
    record.to_vec()
}

fn plain_count(layout: &Layout, section: usize, records: &[Vec<u8>], k: u64) -> Vec<(CohortKey, Vec<i64>)> {
    let mut sums = BTreeMap::new();
    for record in records {
        layout.read(record, section, |cohort, counts| {
            let sums = sums.entry(cohort).or_insert(vec![0; 1 + counts.len()]);
            sums.iter_mut().zip([1].iter().chain(counts)).for_each(|(sum, more)| *sum += *more as i64);
        });
    }
    sums.into_iter().filter(|(_, sums)| sums[0] >= k as i64).collect()
}

/// Also checks that the hash which would be charged is that of the release's encoding.
fn released(job: &CheckedJob, totals: Totals) -> Vec<(CohortKey, Vec<i64>)> {
    let pending =
        Pending::new(job, &job.schedule()[0], totals, &mut Noise::from_seed([0; 32]), Hash([9; 32]));
    let release = Pending::reveal(job, job.slots, &pending.bytes);
    assert_eq!(pending.hash_with(&[]), Hash::of(&encode(&release)));
    assert_eq!(pending.hash_with(&[7; 300]), Hash::of_parts(&[&encode(&release), &[7; 300]]));
    let shown = 32 + release.rows.len() * 8 * (job.columns() + job.tag_bits().div_ceil(64));
    assert!(pending.bytes[shown..].iter().all(|byte| *byte == 0), "something withheld is left behind");
    release.rows.into_iter().map(|row| (row.cohort, row.values)).collect()
}

#[test]
fn totals_equal_a_plain_count() {
    let mut rng = StdRng::seed_from_u64(1);
    let (mut rows, mut tables, mut sorts_on_disk) = (0, 0, 0);
    for _ in 0..170 {
        let layout = Layout::new((0..3).map(|_| random_job(&mut rng)).collect()).unwrap();
        let uploads = near_a_power(&mut rng, 11) - 1;
        let records: Vec<_> = (0..uploads).map(|_| random_record(&mut rng, &layout)).collect();
        for (number, (job, section)) in layout.sections().enumerate() {
            let expected = plain_count(&layout, number, &records, job.k);
            rows += expected.len();
            if job.is_small() {
                let mut sum = Table::new(job);
                for block in records.chunks(Block::RECORDS) {
                    let mut table = Table::new(job);
                    Block::new(&block.concat(), layout.bytes()).count(job, section.clone(), &mut table);
                    sum.add(&Table::from_bytes(job, &table.to_bytes()).unwrap());
                }
                assert_eq!(released(job, Totals::of_table(job, &sum)), expected);
                tables += 1;
            }

            // Sorting works for any job, so the small ones try it with many rows to a cohort.
            let mut scratch = Memory { bytes: 1 << rng.random_range(6..18), tiles: BTreeMap::new() };
            let mut sum = Summation::new(job, uploads, &mut scratch);
            for chunk in records.chunks(100) {
                let mut stored = Vec::new();
                chunk.iter().for_each(|record| copy_cells(record, section.clone(), &mut stored));
                sum.add(&stored).unwrap();
            }
            assert_eq!(released(job, sum.finish(job.schedule()[0].calibration).unwrap()), expected);
            sorts_on_disk += usize::from(!scratch.tiles.is_empty());
        }
    }
    assert!(rows > 10_000 && tables > 50 && sorts_on_disk > 50, "{rows} {tables} {sorts_on_disk}");
}

#[test]
fn a_full_block_of_the_largest_counts_does_not_overflow() {
    let job = jobs::exact(Some(1), &[65_535], 1, 1);
    let (layout, mut table) = (Layout::new(vec![job.clone()]).unwrap(), Table::new(&job));
    let block = Block::new(&vec![0xff; Block::RECORDS * layout.bytes()], layout.bytes());
    block.count(&job, 0..job.section_bits(), &mut table);
    assert_eq!(released(&job, Totals::of_table(&job, &table)), [(0.into(), vec![512, 512 * 65_535])]);
}

#[test]
fn noisy_numbers_of_either_sign_have_the_hash_that_is_charged() {
    let job = jobs::exact(Some(100), &[1], 1, 1);
    let mut release = job.schedule()[0];
    let calibration = privacy::Calibration { variances: vec![1, 1 << 40], ..release.calibration.clone() };
    release.calibration = &calibration;
    let table = Table::from_bytes(&job, &2u64.to_le_bytes().repeat(200)).unwrap();
    let totals = Totals::of_table(&job, &table);
    let pending = Pending::new(&job, &release, totals, &mut Noise::from_seed([0; 32]), Hash([9; 32]));
    let release = Pending::reveal(&job, job.slots, &pending.bytes);
    assert!((80..100).contains(&release.rows.len()) && release.rows.iter().any(|row| row.values[1] < 0));
    assert_eq!(pending.hash_with(&[]), Hash::of(&encode(&release)));
}

#[test]
fn more_or_fewer_cells_than_were_announced_are_refused() {
    let job = jobs::exact(None, &[], 1, 1);
    let sum = |bytes: usize| {
        let mut scratch = Memory { bytes: 1 << 20, tiles: BTreeMap::new() };
        let mut sum = Summation::new(&job, 2, &mut scratch);
        sum.add(&vec![1; bytes]).and_then(|()| sum.finish(job.schedule()[0].calibration)).is_ok()
    };
    assert_eq!([32, 63, 64, 65, 96].map(sum), [false, false, true, false, false]);
}
