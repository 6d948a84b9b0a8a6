//! Whether two classes of timings differ.

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

/// How long `work` takes, once.
pub fn time<T>(work: impl Fn() -> T) -> Duration {
    let start = Instant::now();
    black_box(work());
    start.elapsed()
}

/// The least that it takes in many tries.
#[allow(dead_code, reason = "not every program that includes this file reports speeds")]
pub fn quickest<T>(work: impl Fn() -> T) -> Duration {
    (0..200).map(|_| time(&work)).min().expect("there are some")
}

/// Each sample has its class, which is 0 or 1. Interruptions make a long tail that would hide a small difference, so
/// this tries several cuts.
pub fn largest_t(mut samples: Vec<(Duration, u32)>) -> f64 {
    samples.sort_by_key(|(time, _)| *time);
    let cuts = [25, 50, 75, 90, 99].map(|percent| welch(&samples[..samples.len() * percent / 100]).abs());
    cuts.into_iter().fold(0.0, f64::max)
}

fn welch(samples: &[(Duration, u32)]) -> f64 {
    let [(mean_0, error_0), (mean_1, error_1)] = [0, 1].map(|class| {
        let times = samples.iter().filter(|sample| sample.1 == class).map(|sample| sample.0.as_secs_f64());
        let n = times.clone().count() as f64;
        let mean = times.clone().sum::<f64>() / n;
        (mean, times.map(|time| (time - mean).powi(2)).sum::<f64>() / (n - 1.0) / n)
    });
    (mean_0 - mean_1) / (error_0 + error_1).sqrt()
}
