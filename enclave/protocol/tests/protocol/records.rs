//! Packing and reading records, over random layouts.

use std::{collections::BTreeMap, sync::Arc};

use protocol::{Cell, CheckedJob, CohortKey, Domain, Layout, Trust};
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

use crate::fixtures::{counter, job, range, trust};

/// Stands for the cohorts of an opaque job.
const OPAQUE: u64 = u64::MAX;

fn exact(cohorts: u64, caps: &[u32], max_cohorts: u32) -> Arc<CheckedJob> {
    let job = job(|job| {
        (job.budget, job.max_cohorts, job.dimensions) = (None, max_cohorts, vec![range("n", cohorts)]);
        if cohorts == OPAQUE {
            job.dimensions[0].domain = Domain::Opaque;
        }
        job.counters = caps.iter().enumerate().map(|(n, cap)| counter(&n.to_string(), *cap)).collect();
    });
    Arc::new(job.check(&Trust { no_noise_jobs: true, ..trust() }).unwrap())
}

/// Sizes cluster around powers of two, where widths change.
fn random_layout(rng: &mut StdRng) -> Layout {
    let near_a_power = |rng: &mut StdRng, bits: u32, most: u64| {
        ((1u64 << rng.random_range(0..=bits)) + rng.random_range(0..3) - 1).clamp(1, most)
    };
    let jobs = (0..rng.random_range(0..5)).map(|_| {
        let caps: Vec<_> =
            (0..rng.random_range(0..4)).map(|_| near_a_power(rng, 16, 65_535) as u32).collect();
        let cohorts = if rng.random_ratio(1, 6) { OPAQUE } else { near_a_power(rng, 63, 1 << 63) };
        exact(cohorts, &caps, rng.random_range(1..6))
    });
    Layout::new(jobs.collect()).unwrap()
}

fn read(layout: &Layout, record: &[u8], section: usize) -> Vec<(CohortKey, Vec<u64>)> {
    let mut cells = Vec::new();
    layout.read(record, section, |cohort, counts| cells.push((cohort, counts.to_vec())));
    cells
}

#[test]
fn what_is_packed_is_read_back_within_bounds() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let layout = random_layout(&mut rng);
        let mut expected = Vec::new();
        let record = layout.pack(|job| {
            let mut cell = || Cell {
                cohort: match rng.random_range(0..5) {
                    4 => CohortKey(std::array::from_fn(|_| rng.random::<u64>() & (1 | 1 << 63))),
                    n => [0, job.cohorts() - 1, job.cohorts(), rng.random_range(0..job.cohorts())][n].into(),
                },
                counts: job.counters.iter().map(|counter| rng.random_range(0..=counter.cap + 1)).collect(),
            };
            let cells: Vec<_> = (0..6).map(|_| cell()).collect();
            let mut kept = BTreeMap::new();
            for cell in cells.iter().filter(|cell| job.has_cohort(cell.cohort)) {
                let clamped =
                    cell.counts.iter().zip(&job.counters).map(|(count, c)| u64::from(c.cap.min(*count)));
                if kept.len() < job.max_cohorts as usize {
                    kept.entry(cell.cohort).or_insert(clamped.collect::<Vec<_>>());
                }
            }
            kept.retain(|_, counts| counts.is_empty() || counts.iter().any(|count| *count > 0));
            expected.push(Vec::from_iter(kept));
            cells
        });
        assert_eq!((record.len(), layout.pack(|_| Vec::new()).len()), (layout.bytes(), layout.bytes()));
        for (section, expected) in expected.iter().enumerate() {
            assert_eq!(read(&layout, &record, section), *expected);
        }
    }
}

#[test]
fn no_bytes_of_any_length_are_read_beyond_the_bounds() {
    let (mut rng, mut cells_read) = (StdRng::seed_from_u64(2), 0);
    for round in 0..4000 {
        let layout = random_layout(&mut rng);
        let length = if round % 4 == 0 { rng.random_range(0..=layout.bytes() + 1) } else { layout.bytes() };
        let mut record = vec![0xff; length];
        if round % 7 != 0 {
            rng.fill_bytes(&mut record);
        }
        for (section, job) in layout.jobs().enumerate() {
            let cells = read(&layout, &record, section);
            cells_read += cells.len();
            assert!(cells.len() <= job.max_cohorts as usize);
            assert!(cells.is_sorted_by(|a, b| a.0 < b.0));
            for (cohort, counts) in cells {
                assert!(job.has_cohort(cohort) && counts.len() == job.counters.len());
                assert!(
                    counts.iter().zip(&job.counters).all(|(count, counter)| *count <= counter.cap.into())
                );
                assert!(counts.is_empty() || counts.iter().any(|count| *count > 0));
            }
        }
    }
    assert!(cells_read > 4000, "only {cells_read} cells were read");
}

#[test]
fn bits_run_from_the_least_significant() {
    // A cell is 4 bits of cohort and 3 of count.
    let layout = Layout::new(vec![exact(10, &[5], 2)]).unwrap();
    let record = layout.pack(|_| {
        vec![Cell { cohort: 8.into(), counts: vec![9] }, Cell { cohort: 2.into(), counts: vec![1] }]
    });
    assert_eq!(*record, (3u16 | 1 << 4 | 9 << 7 | 5 << 11).to_le_bytes());
}

#[test]
fn an_opaque_key_is_one_number_of_256_bits() {
    let layout = Layout::new(vec![exact(OPAQUE, &[], 1)]).unwrap();
    let record = layout.pack(|_| vec![Cell { cohort: CohortKey([1, 2, 3, 4]), counts: vec![] }]);
    assert_eq!(*record, [4u64, 3, 2, 1].map(u64::to_le_bytes).concat());
}

#[test]
fn a_layout_is_bounded() {
    let widest = exact(1 << 63, &[65_535; 16], 64);
    assert_eq!(Layout::new(vec![widest.clone(); 6]).unwrap().bytes(), 6 * 64 * (8 + 32));
    assert!(Layout::new(vec![widest; 7]).is_none());
}
