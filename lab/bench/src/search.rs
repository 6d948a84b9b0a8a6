//! Finding the highest rate that holds the p99.

use std::sync::Arc;

use anyhow::{Result, bail};
use indicatif::ProgressBar;

use crate::{Floor, Measured, Scenario, Trial, returning::returning_phone, stage::Stage, trial::trial};

pub(crate) const P99_MS: f64 = 100.0;
/// A token is fetched days before it is needed.
const FETCH_P99_MS: f64 = 1000.0;
/// The length of each trial of the search.
const SEARCH_SECONDS: f64 = 8.0;
/// The search begins with the guess that a check-in costs this many times the floor.
const FLOORS_AT_FIRST: f64 = 2.5;
/// The search ends when a rate that holds and one that does not are within this factor.
const PRECISION: f64 = 1.04;
/// Until it has one of each, it moves by this factor.
const STRIDE: f64 = 1.3;
/// If the full-length trials fail at the rate found, the rate is lowered by this factor and they are run again.
const RETREAT: f64 = 0.95;
const LOWEST_RATE: f64 = 100.0;

#[derive(Clone, Copy, PartialEq)]
enum Length {
    /// To find the rate, with no ids loaded.
    Short,
    Full,
}

/// Measures `scenario`, and fails if any release of any trial is wrong.
pub async fn measure(scenario: &Scenario, progress: &ProgressBar) -> Result<Measured> {
    progress.set_message("measuring the floor");
    let (phone, sizes) = {
        let stage = Stage::set_up(scenario, &Arc::new(scenario.workload(scenario.seconds)?)).await?;
        returning_phone(&stage, scenario).await?
    };
    let floor = Floor::measure(scenario, sizes).await?;
    let floor_us = floor.total();
    let (server_cores, mut tried) = (scenario.cores.servers.len(), Vec::new());
    let trial = match scenario.rate {
        Some(rate) => {
            let mut trials = Vec::new();
            for _ in 0..scenario.runs {
                trials.push(trial(scenario, rate, scenario.seconds, progress).await?);
            }
            tried.extend(trials.iter().map(|trial| (rate, trial.p99_ms)));
            median(trials)
        }
        None => {
            let short =
                Scenario { ids: 0, seconds: SEARCH_SECONDS.min(scenario.seconds), ..scenario.clone() };
            let run = async |rate, length| {
                let scenario = if length == Length::Full { scenario } else { &short };
                let trial = trial(scenario, rate, scenario.seconds, progress).await?;
                tried.push((rate, trial.p99_ms));
                Ok(trial)
            };
            search(server_cores as f64 * 1e6 / floor_us / FLOORS_AT_FIRST, scenario.runs, run).await?
        }
    };
    let (checkins_per_s_per_core, ratio) =
        (trial.checkins_per_s / server_cores as f64, trial.cpu_us_per_checkin / floor_us);
    Ok(Measured {
        trial,
        relay: scenario.relay.is_used(),
        relay_variant: scenario.relay,
        days_per_token: scenario.days_per_token.days(),
        tls: scenario.tls,
        processor: crate::Processor::detect()?,
        server_cores,
        checkins_per_s_per_core,
        floor_us,
        floor_us_by_part: floor,
        ratio,
        phone,
        tried,
    })
}

async fn search(
    guess: f64,
    runs: usize,
    mut run: impl AsyncFnMut(f64, Length) -> Result<Trial>,
) -> Result<Trial> {
    // The trials at a rate, once `enough` have run, unless more than `spared` fail first.
    let mut holding = async |rate: f64, length, spared: usize, enough: usize| {
        if rate < LOWEST_RATE {
            bail!(
                "no rate holds a p99 of {P99_MS} ms; is something else using these cores, or is the disk slow?"
            );
        }
        let (mut trials, mut failed) = (Vec::new(), 0);
        while failed <= spared && (trials.len() < enough || trials.len() <= 2 * failed) {
            let trial = run(rate.round(), length).await?;
            failed += usize::from(!holds(&trial));
            trials.push(trial);
        }
        Ok((failed <= spared).then_some(trials))
    };
    let (mut holds, mut fails) = (None::<f64>, None::<f64>);
    let mut rate = loop {
        let rate = match (holds, fails) {
            (None, None) => guess,
            (Some(holds), None) => holds * STRIDE,
            (None, Some(fails)) => fails / STRIDE,
            (Some(holds), Some(fails)) if fails / holds <= PRECISION => break holds,
            (Some(holds), Some(fails)) => (holds * fails).sqrt(),
        };
        let held = holding(rate, Length::Short, 1, 1).await?.is_some();
        *(if held { &mut holds } else { &mut fails }) = Some(rate);
    };
    loop {
        if let Some(trials) = holding(rate, Length::Full, runs / 5, runs).await? {
            return Ok(median(trials));
        }
        rate *= RETREAT;
    }
}

fn holds(trial: &Trial) -> bool {
    let (saved, all) =
        (trial.whole_phones.get("saved").unwrap_or(&0), trial.whole_phones.values().sum::<u64>());
    trial.p99_ms < P99_MS && trial.fetch_p99_ms < FETCH_P99_MS && 100 * saved >= 99 * all
}

fn median(mut trials: Vec<Trial>) -> Trial {
    trials.sort_by(|a, b| a.p99_ms.total_cmp(&b.p99_ms));
    trials.swap_remove(trials.len() / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is found for servers that hold 1,000 a second, if the first so many trials of `length` are disturbed.
    async fn found(length: Length, mut disturbed: usize) -> f64 {
        let run = async |rate, this| {
            let is_disturbed = this == length && disturbed > 0;
            disturbed -= usize::from(is_disturbed);
            let p99_ms = if is_disturbed || rate > 1000.0 { 5000.0 } else { 50.0 };
            Ok(Trial { offered_per_s: rate, p99_ms, fetch_p99_ms: 900.0, ..Trial::default() })
        };
        search(600.0, 5, run).await.unwrap().offered_per_s
    }

    #[test]
    fn a_rate_does_not_hold_if_whole_phones_go_unsaved() {
        let with = |failed| Trial {
            whole_phones: [("saved".into(), 99), ("timed out".into(), failed)].into(),
            ..Trial::default()
        };
        assert_eq!([1, 2].map(|failed| holds(&with(failed))), [true, false]);
    }

    #[tokio::test]
    async fn one_bad_trial_does_not_lower_the_rate_but_two_in_five_do() {
        let undisturbed = found(Length::Short, 0).await;
        assert!((1000.0 / PRECISION..=1000.0).contains(&undisturbed));
        assert_eq!([found(Length::Short, 1).await, found(Length::Full, 1).await], [undisturbed; 2]);
        assert!(found(Length::Full, 2).await < undisturbed);
    }
}
