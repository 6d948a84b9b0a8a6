//! Looks for a dependence of running time on secrets, after "Dude, is my code constant time?" (Reparaz, Balasch
//! and Verbauwhede, 2017). Run it after a change of compiler, on one core:
//! `taskset -c 3 cargo run --release -p x25519-batch --example timing`.
//!
//! Two classes of input are timed in random order. Welch's t above about 4.5 means that they differ.
//!
//! Under Valgrind, which has only AVX2, it instead marks the scalars as secret, and counts the branches and addresses that
//! follow from them. `make oblivious` runs that.

mod welch;

use std::{hint::black_box, time::Duration};

use constant_time::{checker, classify};
use rand::random;
use x25519_batch::{Backend, Point, Secret};

const SAMPLES: usize = 400_000;

type Input = ([u8; 32], [Point; 8]);

fn main() {
    if checker::is_watching() {
        let (mut secrets, peers): ([[u8; 32]; 11], [Point; 11]) = random();
        classify(secrets.as_flattened_mut());
        black_box(x25519_batch::exchange_all(&secrets, &peers));
        // The one branch for each result asks whether it is zero, which only the peer decides.
        assert_eq!(checker::reports(), 2 * peers.len(), "this check needs AVX2");
        return println!("11 exchanges, and no branch or address but the test for zero");
    }
    let (scalar, peers): Input = random();
    let mut two = [0; 32];
    two[0] = 2;
    let none = Duration::ZERO;
    // The last backend is aws-lc, which is not ours to test.
    let backends: Vec<_> = Backend::supported().collect();
    for &on in &backends[..backends.len() - 1] {
        println!("{}", on.name());
        compare(on, "scalar that never swaps, or random", none, || ([0; 32], peers), || (random(), peers));
        compare(
            on,
            "scalar that always swaps, or random",
            none,
            || ([0x55; 32], peers),
            || (random(), peers),
        );
        compare(on, "one scalar, or random", none, || (scalar, random()), random);
        compare(on, "small peers, or random", none, || (scalar, [two; 8]), || (scalar, random()));
        compare(on, "control: a planted 50 ns must show", Duration::from_nanos(50), random, random);
    }
}

fn compare(
    backend: Backend,
    what: &str,
    planted: Duration,
    first: impl Fn() -> Input,
    second: impl Fn() -> Input,
) {
    // The inputs are made beforehand, so that making them cannot disturb one class more than the other.
    let inputs: Vec<_> = (0..SAMPLES).map(|_| if random() { (0, first()) } else { (1, second()) }).collect();
    let time = |(class, (scalar, peers)): &(u32, Input)| {
        let (secret, peers) = (Secret::new(scalar), black_box(*peers));
        let agreeing = welch::time(|| backend.agree_all(&secret, &peers));
        (
            agreeing + welch::time(|| backend.exchange_all(&[*scalar; 4], &peers[..4])) + planted * *class,
            *class,
        )
    };
    println!("{what:<40} largest |t| {:.1}", welch::largest_t(inputs.iter().map(time).collect()));
}
