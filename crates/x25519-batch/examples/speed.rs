//! Prints what X25519 costs in batches of several sizes.
//!
//! Run it on one core: `taskset -c 3 cargo run --release -p x25519-batch --example speed`.

use std::{hint::black_box, time::Instant};

use rand::random;
use x25519_batch::{Point, Secret, exchange_all};

const ROUNDS: usize = 101;

fn main() {
    let (secrets, peers): ([[u8; 32]; 256], [Point; 256]) = random();
    let secret = Secret::new(&random());
    println!("µs each, median of {ROUNDS} rounds");
    println!("a public key alone: {:.2}", micros(1, || Secret::new(&secrets[0]).public()));
    println!("{:>5} {:>10} {:>13}", "batch", "agree_all", "exchange_all");
    for n in [1, 2, 3, 4, 5, 6, 7, 8, 16, 32, 256] {
        let agree = micros(n, || secret.agree_all(&peers[..n]));
        let exchange = micros(n, || exchange_all(&secrets[..n], &peers[..n]));
        println!("{n:>5} {agree:>10.2} {exchange:>13.2}");
    }
}

fn micros<T>(items: usize, work: impl Fn() -> T) -> f64 {
    let mut times = [(); ROUNDS].map(|()| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    });
    times.sort();
    times[ROUNDS / 2].as_secs_f64() * 1e6 / items as f64
}
