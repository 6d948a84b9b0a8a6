//! Prints what X25519 costs in batches of several sizes.
//!
//! Run it on one core: `taskset -c 3 cargo run --release -p x25519-batch --example speed`.

use std::{hint::black_box, time::Instant};

use rand::random;
use x25519_batch::{Backend, Point, Secret};

const BATCHES: [usize; 9] = [1, 2, 3, 4, 5, 6, 8, 16, 128];
const ROUNDS: usize = 101;

fn main() {
    let (secrets, peers): ([[u8; 32]; 128], [Point; 128]) = random();
    let secret = Secret::new(&random());
    println!("µs each, median of {ROUNDS} rounds");
    println!("a public key alone: {:.2}", micros(1, || Secret::new(&secrets[0]).public()));
    let row = |title: String, cell: &dyn Fn(usize) -> f64, decimals: usize| {
        println!("{title:<26}{}", BATCHES.map(|n| format!("{:>6.decimals$}", cell(n))).concat());
    };
    row("batch".into(), &|n| n as f64, 0);
    for backend in Backend::supported() {
        let name = backend.name();
        row(format!("{name} agree"), &|n| micros(n, || backend.agree_all(&secret, &peers[..n])), 2);
        row(
            format!("{name} exchange"),
            &|n| micros(n, || backend.exchange_all(&secrets[..n], &peers[..n])),
            2,
        );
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
