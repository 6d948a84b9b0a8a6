//! Seeded randomness. Each thing that is drawn has a stream of its own, so no draw depends on how tasks interleave.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::workload::{Phase, Workload};

/// A stream of random numbers.
pub type Dice = ChaCha8Rng;

/// What a stream is for.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// When a phase's check-ins arrive.
    Arrivals,
    /// What one phone is like.
    Phone,
    /// One check-in's warnings.
    Warnings,
    /// What the network does to one check-in.
    Trouble,
    /// When phones refresh the ledger without uploading, and which.
    Polls,
    /// What attackers send, and when.
    Attacks,
    /// What analysts ask for, and when.
    Analysts,
    /// Whom one fault hits.
    Fault,
    /// What attackers try with tokens, and when.
    Stuffing,
    /// Whether one phone has its token before the run.
    Stock,
}

/// The stream numbered `number` among those for `purpose`.
pub fn dice(workload: &Workload, purpose: Purpose, number: u64) -> Dice {
    let mut seed = [0; 32];
    seed[..8].copy_from_slice(&workload.seed.to_le_bytes());
    seed[8..16].copy_from_slice(&number.to_le_bytes());
    seed[16] = purpose as u8;
    Dice::from_seed(seed)
}

/// The seconds at which check-ins are scheduled to start, in order.
pub fn arrivals(workload: &Workload) -> impl Iterator<Item = f64> {
    workload.phases().zip(0..).flat_map(|((start_s, phase), number)| {
        during(phase, dice(workload, Purpose::Arrivals, number)).map(move |after_s| start_s + after_s)
    })
}

/// A Poisson process of `rate` events a second, from 0 until `end_s`. Each event comes with dice of its own.
pub fn poisson(rate: f64, end_s: f64, mut dice: Dice) -> impl Iterator<Item = (f64, Dice)> {
    let mut at_s = 0.0;
    std::iter::from_fn(move || {
        at_s += -(1.0 - dice.random::<f64>()).ln() / rate;
        (at_s < end_s).then(|| (at_s, Dice::from_rng(&mut dice)))
    })
}

/// A changing rate is the peak rate, thinned.
fn during(phase: &Phase, dice: Dice) -> impl Iterator<Item = f64> {
    let peak = phase.rate.max(phase.rate_at(phase.duration_s));
    poisson(peak, phase.duration_s, dice).filter_map(move |(after_s, mut dice)| {
        let held_s =
            if phase.burst_s > 0.0 { (after_s / phase.burst_s).ceil() * phase.burst_s } else { after_s };
        // A burst at the very end still belongs to its own phase.
        (dice.random::<f64>() * peak < phase.rate_at(after_s))
            .then_some(held_s.min(phase.duration_s * (1.0 - 1e-9)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn times(seed: u32, phases: &str) -> Vec<f64> {
        let text = format!("seed = {seed}\nphones = 100000\ndimension = []\njob = []\nphase = [{phases}]");
        arrivals(&Workload::parse(&text).unwrap()).collect()
    }

    #[test]
    fn a_ramp_has_a_quarter_of_its_arrivals_in_its_first_half() {
        let times = times(1, "{ duration_s = 5, rate = 0 }, { duration_s = 10, rate = 0, end_rate = 8000 }");
        assert!(times.is_sorted() && times[0] > 5.0);
        assert!((39_000..41_000).contains(&times.len()));
        assert!((9_500..10_500).contains(&times.partition_point(|at_s| *at_s < 10.0)));
    }

    #[test]
    fn bursts_start_together() {
        let mut times = times(1, "{ duration_s = 2, rate = 500, burst_s = 0.5 }");
        times.dedup();
        assert_eq!(times.len(), 4);
    }

    #[test]
    fn the_seed_fixes_the_arrivals() {
        let phase = "{ duration_s = 1, rate = 100 }";
        assert_eq!(times(1, phase), times(1, phase));
        assert_ne!(times(1, phase), times(2, phase));
    }
}
