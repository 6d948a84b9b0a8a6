//! Times the lanes, and looks for a dependence of their time on the secret messages. Run it after a change of compiler:
//! `taskset -c 3 cargo run --release -p key-exchange --example encapsulating`.
//!
//! Under Valgrind, which has only AVX2, it instead marks the messages as secret, so that any branch or address that follows
//! from them is reported. `make oblivious` runs that.

#[path = "../../../enclave/x25519-batch/examples/timing/welch.rs"]
mod welch;

use std::time::Duration;

use constant_time::{checker, classify};
use key_exchange::ml_kem::{Key, Lanes};
use ml_kem::{KeyExport, ml_kem_768::DecapsulationKey};
use rand::random;
use rustls::crypto::aws_lc_rs::kx_group::MLKEM768;
use welch::{quickest, time};

const SAMPLES: usize = 100_000;

fn main() {
    let key =
        |()| DecapsulationKey::from_seed(random::<[u8; 64]>().into()).encapsulation_key().to_bytes().into();
    let keys: [Key; 32] = [(); _].map(key);
    let encapsulate = |lanes: Lanes, messages: &[[u8; 32]]| {
        lanes.encapsulate_all(&keys.each_ref()[..messages.len()], messages)
    };
    if checker::is_watching() {
        let mut messages: [[u8; 32]; 21] = random();
        classify(messages.as_flattened_mut());
        let made = Lanes::supported().flat_map(|lanes| encapsulate(lanes, &messages));
        assert_eq!(made.flatten().count(), 21, "this check needs AVX2");
        return println!("21 encapsulations, and {} reports", checker::reports());
    }

    println!(
        "aws-lc: {:.1?} each",
        quickest(|| keys.each_ref().map(|key| MLKEM768.start_and_complete(key))) / 32
    );
    for lanes in Lanes::supported() {
        for count in [1, 2, 3, 4, 8, 16, 32] {
            let each = quickest(|| encapsulate(lanes, &vec![random(); count])) / count as u32;
            println!("{count:>2} keys in {} lanes: {each:.1?} each", lanes.count);
        }
        for (what, first, planted_ns) in [
            ("zeros, or random", Some([[0; 32]; 4]), 0),
            ("ones, or random", Some([[0xff; 32]; 4]), 0),
            ("the same messages, or random", Some(random()), 0),
            ("control: a planted 100 ns must show", None, 100),
        ] {
            // The inputs are made beforehand, so that making them cannot disturb one class more than the other.
            let draw = |_| if random() { (0, first.unwrap_or_else(random)) } else { (1, random()) };
            let inputs: Vec<(u32, [_; 4])> = (0..SAMPLES).map(draw).collect();
            let sample = |(class, messages): (u32, [_; 4])| {
                (time(|| encapsulate(lanes, &messages)) + Duration::from_nanos(planted_ns) * class, class)
            };
            println!(
                "{what:<40} largest |t| {:.1}",
                welch::largest_t(inputs.into_iter().map(sample).collect())
            );
        }
    }
}
