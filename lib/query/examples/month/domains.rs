//! Whether a domain is found, when the phones that name it have meters.

use privacy::Noise;
use rand::{
    SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
};
use rand_chacha::ChaCha8Rng;

use crate::{life::REPORTED, totals::Series};

/// How many domains are tried on each day.
const TRIALS: usize = 300;

/// For each reported day, the share of domains that some release shows, if so many `phones` would name each.
///
/// A meter charges the same whichever domain is named. So the phones are drawn from those that had an answer for the job on
/// that day, each with its own hour and with what its own meter decided. If `at_once`, all are sent, into one release.
pub fn shares_found(series: &Series, phones: usize, at_once: bool, noise: &mut Noise) -> Vec<f64> {
    let mut dice = ChaCha8Rng::seed_from_u64(phones as u64);
    let on = |day: u32| {
        let answers = (24 * day..24 * day + 24).flat_map(|hour| series.held_back_and_sent(hour));
        let Ok(answers) = WeightedIndex::new(answers) else { return 0.0 };
        let is_found = |_: &usize| {
            let mut by_hour = [0; 24];
            for answer in (&answers).sample_iter(&mut dice).take(phones) {
                by_hour[if at_once { 0 } else { answer / 2 }] += u64::from(at_once || answer % 2 == 1);
            }
            series.job.releases.iter().any(|kind| {
                let calibration = &kind.calibrations[&kind.length.div_ceil(24)];
                let mut uploads = by_hour.chunks(kind.length as usize).map(|hours| hours.iter().sum());
                uploads
                    .any(|uploads| calibration.release(&vec![uploads; series.job.columns()], noise).is_some())
            })
        };
        (0..TRIALS).filter(is_found).count() as f64 / TRIALS as f64
    };
    REPORTED.map(on).collect()
}
