//! What oblivious counting costs one core: `cargo run --release -p counting --example cost`.
//!
//! The constants of `protocol::ServerCost` come from here.

mod jobs;

use std::{hint::black_box, sync::Arc, time::Instant};

use counting::{Block, Table, copy_cells};
use privacy::Noise;
use protocol::{CheckedJob, Layout, ServerCost};

const ROUND: usize = 1024;
const TRIALS: usize = 200;

/// The cohorts of the jobs in `workloads/peak.toml`, and how many of them an upload may name.
const PEAK: [(u64, u32); 20] = [
    (800, 1),
    (16, 4),
    (3200, 4),
    (64, 4),
    (160, 4),
    (8, 1),
    (200, 1),
    (800, 4),
    (3200, 4),
    (30, 1),
    (120, 4),
    (240, 1),
    (16, 4),
    (64, 4),
    (160, 4),
    (40, 4),
    (4, 4),
    (800, 1),
    (8, 4),
    (30, 1),
];

fn main() {
    let peak = PEAK.map(|(cohorts, cells)| jobs::exact(Some(cohorts), &[5], cells, 100));
    println!(
        "{:<44} {:>5} {:>9} {:>10} {:>9} {:>9}",
        "offer", "jobs", "work", "µs/upload", "round", "slowest"
    );
    measure("the peak's jobs", peak.to_vec());
    measure("five times the peak's jobs", peak.iter().cycle().take(100).cloned().collect());

    let heaviest = [
        ("one cohort", jobs::exact(Some(1), &[], 1, 100)),
        ("one cohort, 16 wide counters", jobs::exact(Some(1), &[65_535; 16], 1, 100)),
        ("64 cohorts in each upload", jobs::exact(Some(64), &[1], 64, 100)),
        ("1,400 cohorts, 64 in each upload", jobs::exact(Some(1400), &[1], 64, 100)),
        ("4,000 cohorts, 16 in each upload", jobs::exact(Some(4000), &[5], 16, 100)),
        ("100,000 cohorts, no counter", jobs::exact(Some(100_000), &[], 1, 100)),
        ("16,000 cohorts", jobs::exact(Some(16_000), &[5], 4, 100)),
        ("large, a million cohorts", jobs::exact(Some(1_000_000), &[], 1, 100)),
        ("large, opaque keys", jobs::exact(None, &[], 1, 100)),
    ];
    for (name, job) in heaviest {
        measure(&format!("full of: {name}"), as_many_as_admitted(&job));
    }

    for variance in [1, 702, 1 << 40] {
        let (mut noise, began) = (Noise::from_seed([0; 32]), Instant::now());
        (0..200_000).for_each(|_| _ = black_box(noise.gaussian(variance)));
        println!("a draw of variance {variance}: {:.0?}", began.elapsed() / 200_000);
    }
}

fn as_many_as_admitted(job: &Arc<CheckedJob>) -> Vec<Arc<CheckedJob>> {
    let is_admitted = |copies: &usize| {
        let cost: ServerCost = std::iter::repeat_n(job.server_cost(), *copies).sum();
        cost.check().is_ok() && Layout::new(vec![job.clone(); *copies]).is_some()
    };
    vec![job.clone(); (1..).take_while(is_admitted).count()]
}

/// Prints how long a round takes to count. What the records say makes no difference.
fn measure(name: &str, jobs: Vec<Arc<CheckedJob>>) {
    let work = jobs.iter().map(|job| job.server_cost()).sum::<ServerCost>().work;
    let layout = Layout::new(jobs).expect("the offer is admitted");
    let records = vec![0x55; ROUND * layout.bytes()];
    let mut tables: Vec<_> = layout.jobs().map(|job| job.is_small().then(|| Table::new(job))).collect();
    let mut round = || {
        let began = Instant::now();
        for records in records.chunks(Block::RECORDS * layout.bytes()) {
            let block = Block::new(records, layout.bytes());
            for ((job, section), table) in layout.sections().zip(&mut tables) {
                let mut stored = Vec::new();
                match table {
                    Some(table) => block.count(job, section, table),
                    None => records
                        .chunks(layout.bytes())
                        .for_each(|it| copy_cells(it, section.clone(), &mut stored)),
                }
                black_box(stored);
            }
        }
        began.elapsed()
    };
    let mut times: Vec<_> = (0..TRIALS).map(|_| round()).collect();
    times.sort();
    let (median, slowest, jobs) = (times[TRIALS / 2], times[TRIALS - 1], layout.jobs().len());
    let each = median.as_secs_f64() * 1e6 / ROUND as f64;
    println!("{name:<44} {jobs:>5} {work:>9} {each:>10.2} {median:>9.2?} {slowest:>9.2?}");
}
