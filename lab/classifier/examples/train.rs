//! Trains the shipped models: `cargo run -p classifier --example train`. Every run writes the same bytes.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use classifier::links::{self, Scam};
use classifier::{SETTINGS_FILE, WEIGHTS_FILE, features};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// Each version, and the kinds of scam that it is shown.
const VERSIONS: [(u32, &[Scam]); 2] = [(1, &[Scam::Lookalike, Scam::Prize]), (2, &Scam::ALL)];
/// A round is one scam and three honest links.
const ROUNDS: usize = 10_000;
const LEARNING_RATE: f64 = 0.02;
/// Weights are stored as whole multiples of 1/SCALE.
const SCALE: f64 = 64.0;

fn main() -> io::Result<()> {
    for (version, kinds) in VERSIONS {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../models/{version}"));
        fs::create_dir_all(&folder)?;
        for (name, contents) in train(kinds) {
            fs::write(folder.join(&name), &contents)?;
            println!("wrote models/{version}/{name} ({} bytes)", contents.len());
        }
    }
    Ok(())
}

/// Stochastic gradient descent on the log loss, with a step that falls to zero.
fn train(kinds: &[Scam]) -> BTreeMap<String, Vec<u8>> {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut model = Model { bias: 0.0, weights: vec![0.0; features::BUCKETS] };
    for round in 0..ROUNDS {
        let rate = LEARNING_RATE * (1.0 - round as f64 / ROUNDS as f64);
        model.learn(&links::scam(&mut rng, kinds[round % kinds.len()]), true, rate);
        for _ in 0..3 {
            model.learn(&links::honest(&mut rng), false, rate);
        }
    }
    model.files(kinds)
}

struct Model {
    bias: f64,
    weights: Vec<f64>,
}

impl Model {
    fn learn(&mut self, url: &str, is_scam: bool, rate: f64) {
        let buckets = features::of(url);
        let log_odds = self.bias + buckets.iter().map(|&bucket| self.weights[bucket]).sum::<f64>();
        let step = rate * (f64::from(is_scam) - 1.0 / (1.0 + (-log_odds).exp()));
        self.bias += step;
        for bucket in buckets {
            self.weights[bucket] += step;
        }
    }

    fn files(&self, kinds: &[Scam]) -> BTreeMap<String, Vec<u8>> {
        let bias = (self.bias * SCALE).round();
        let settings = format!(
            "# Trained on synthetic links only, with these scams: {kinds:?}.\n\
             bias = {bias}\nscale = {SCALE}\nthreshold = 0.7\n"
        );
        let weights = self.weights.iter().map(|weight| ((weight * SCALE).round() as i8).cast_unsigned());
        [(SETTINGS_FILE.into(), settings.into()), (WEIGHTS_FILE.into(), weights.collect())].into()
    }
}

#[test]
fn the_shipped_models_are_what_the_trainer_gives() {
    for (version, kinds) in VERSIONS {
        assert!(
            classifier::shipped(version) == Some(train(kinds)),
            "model {version} is stale: train it again"
        );
    }
}
