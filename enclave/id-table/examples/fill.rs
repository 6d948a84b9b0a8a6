//! Fills a table, and says what that costs: `cargo run --release -p id-table --example fill 40000000`.

use std::time::{Duration, Instant};

use id_table::{Fingerprint, IdTable, Use};

/// As many as an aggregator counts in one request when it is busy.
const BATCH: u64 = 512;

fn main() {
    let count: u64 = std::env::args().nth(1).and_then(|count| count.parse().ok()).expect("give a count");
    let mix = |x: u64| (x ^ x >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let fingerprint = |number| Fingerprint { name: mix(mix(mix(number))).to_le_bytes(), check: [1; 6] };
    let (mut table, began, mut slowest) = (IdTable::default(), Instant::now(), Duration::ZERO);
    for first in (0..count).step_by(BATCH as usize) {
        let batch_began = Instant::now();
        assert!((first..first + BATCH).all(|number| table.insert(fingerprint(number)) == Use::First));
        slowest = slowest.max(batch_began.elapsed());
    }
    let (each_ns, bytes) = (began.elapsed().as_nanos() / u128::from(count), table.bytes() as f64);
    println!("{each_ns} ns each; the slowest {BATCH} in a row took {slowest:.1?}");
    println!("{:.0} MB, or {:.1} bytes each", bytes / 1e6, bytes / count as f64);
}
