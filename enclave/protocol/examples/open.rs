//! Prints what it costs to open an upload and write its receipt, in batches of several sizes.
//!
//! Run it on one core: `taskset -c 3 cargo run --release -p protocol --example open`.

use std::{hint::black_box, time::Instant};

use protocol::{Hash, Header, Opener, Slot, Upload, UploadSecret, Verdict, seal};

const BATCHES: [usize; 5] = [1, 8, 30, 100, 512];
/// Makes uploads of 1,338 bytes.
const RECORD_BYTES: usize = 133;
const UPLOADS: usize = 512;
const ROUNDS: usize = 21;

fn main() {
    let (key, trust) = (UploadSecret::new(&Hash::of(b"key").0), Hash::of(b"trust"));
    let header = Header { offer: Hash::of(b"offer"), key: key.public(), slot: Slot(1) };
    let sealed: Vec<_> = (0..UPLOADS)
        .map(|_| seal(&trust, &header, &key.ml_kem(), &[7; RECORD_BYTES], &rand::random()))
        .map(|sealed| sealed.expect("the key is honest").0)
        .collect();
    let uploads: Vec<_> = sealed.iter().map(|bytes| Upload::parse(bytes).expect("it is whole")).collect();

    // An upload that is opened alone takes the path that all do on a processor without vector code.
    let micros_per_open = |batch: usize, at_once: usize| {
        let start = Instant::now();
        for uploads in uploads.chunks_exact(batch) {
            let opener = Opener::new(&key, &trust, &header);
            for uploads in uploads.chunks(at_once) {
                for opened in opener.open_all(uploads) {
                    black_box(opened.expect("it is honest").receipt_key.write(Verdict::Saved));
                }
            }
        }
        start.elapsed().as_secs_f64() * 1e6 / (UPLOADS - UPLOADS % batch) as f64
    };

    println!("µs per open: median (best) of {ROUNDS} alternating rounds");
    println!("{:>5} {:>16} {:>16}", "batch", "together", "one at a time");
    for batch in BATCHES {
        let (together, alone) =
            (0..ROUNDS).map(|_| (micros_per_open(batch, batch), micros_per_open(batch, 1))).unzip();
        println!("{batch:>5} {:>16} {:>16}", summary(together), summary(alone));
    }
}

fn summary(mut samples: Vec<f64>) -> String {
    samples.sort_by(f64::total_cmp);
    format!("{:.2} ({:.2})", samples[samples.len() / 2], samples[0])
}
