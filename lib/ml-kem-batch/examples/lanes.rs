//! Times the lanes, and then looks for a dependence of their time on the secret messages, as `x25519-batch`'s example
//! `timing` does. Run it after a change of compiler, on one core:
//! `taskset -c 3 cargo run --release -p ml-kem-batch --example lanes`.

#[path = "../../../enclave/x25519-batch/examples/timing/welch.rs"]
mod welch;

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use ml_kem::{KeyExport, ml_kem_768::DecapsulationKey};
use ml_kem_batch::{KEY_BYTES, LANES, Lanes};
use rand::random;

const SAMPLES: usize = 200_000;

fn main() {
    let Some(lanes) = Lanes::detect() else { return println!("this processor has no lanes") };
    let key =
        |()| DecapsulationKey::from_seed(random::<[u8; 64]>().into()).encapsulation_key().to_bytes().into();
    let keys: [[u8; KEY_BYTES]; LANES] = [(); LANES].map(key);
    let time = |messages: &[[u8; 32]]| {
        let (keys, start) = (keys.each_ref(), Instant::now());
        black_box(lanes.encapsulate_all(&keys[..messages.len()], messages));
        start.elapsed()
    };
    for count in [1, 2, 4, 8, 16, 24, 32] {
        let mut times = [(); 1001].map(|()| time(&vec![random(); count]));
        times.sort();
        println!("{count:>2} at once: {:.1?} each", times[500] / count as u32);
    }
    let fixed: [[u8; 32]; 8] = random();
    for (what, first, planted_ns) in [
        ("zeros, or random", Some([[0; 32]; 8]), 0),
        ("ones, or random", Some([[0xff; 32]; 8]), 0),
        ("the same messages, or random", Some(fixed), 0),
        ("control: a planted 50 ns must show", None, 50),
    ] {
        // The inputs are made beforehand, so that making them cannot disturb one class more than the other.
        let draw = |_| if random() { (0, first.unwrap_or_else(random)) } else { (1, random()) };
        let inputs: Vec<_> = (0..SAMPLES).map(draw).collect();
        let sample = |(class, messages)| {
            (time(&black_box::<[_; 8]>(messages)) + Duration::from_nanos(planted_ns) * class, class)
        };
        println!("{what:<40} largest |t| {:.1}", welch::largest_t(inputs.into_iter().map(sample).collect()));
    }
}
