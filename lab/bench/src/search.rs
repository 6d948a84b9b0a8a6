//! Finding the highest rate that holds the p99.

use std::sync::Arc;

use anyhow::{Result, bail};
use indicatif::ProgressBar;

use crate::{Floor, Measured, Scenario, Trial, returning::returning_phone, stage::Stage, trial::trial};

pub(crate) const P99_MS: f64 = 100.0;
/// The length of each trial of the search.
const SEARCH_SECONDS: f64 = 4.0;
/// The search begins with the guess that a check-in costs this many times the floor.
const FLOORS_AT_FIRST: f64 = 2.5;
/// The search ends when a rate that holds and one that does not are within this factor.
const PRECISION: f64 = 1.04;
/// Until it has one of each, it moves by this factor.
const STRIDE: f64 = 1.3;
/// If the full-length trial fails at the rate found, the rate is lowered by this factor and it is run again.
const RETREAT: f64 = 0.95;
const LOWEST_RATE: f64 = 100.0;

/// Measures `scenario`, and fails if any release of any trial is wrong.
pub async fn measure(scenario: &Scenario, progress: &ProgressBar) -> Result<Measured> {
    progress.set_message("measuring the floor");
    let (phone, sizes) = {
        let stage = Stage::set_up(scenario, &Arc::new(scenario.workload(scenario.seconds)?)).await?;
        returning_phone(&stage, scenario.relay).await?
    };
    let floor = Floor::measure(scenario, sizes).await?;
    let floor_us = floor.total();
    let (server_cores, mut tried) = (scenario.cores.servers.len(), Vec::new());
    let trial = match scenario.rate {
        Some(rate) => trial(scenario, rate, scenario.seconds, progress).await?,
        None => {
            search(scenario, server_cores as f64 * 1e6 / floor_us / FLOORS_AT_FIRST, &mut tried, progress)
                .await?
        }
    };
    let (checkins_per_s_per_core, ratio) =
        (trial.checkins_per_s / server_cores as f64, trial.cpu_us_per_checkin / floor_us);
    Ok(Measured {
        trial,
        relay: scenario.relay.is_used(),
        relay_variant: scenario.relay,
        tls: scenario.tls,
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
    scenario: &Scenario,
    guess: f64,
    tried: &mut Vec<(f64, f64)>,
    progress: &ProgressBar,
) -> Result<Trial> {
    let mut holding = async |rate: f64, seconds| {
        if rate < LOWEST_RATE {
            bail!(
                "no rate holds a p99 of {P99_MS} ms; is something else using these cores, or is the disk slow?"
            );
        }
        let trial = trial(scenario, rate.round(), seconds, progress).await?;
        let p99_ms = trial.p99_ms.max(trial.fetch_p99_ms);
        tried.push((trial.offered_per_s, p99_ms));
        Ok((p99_ms < P99_MS).then_some(trial))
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
        let held = holding(rate, SEARCH_SECONDS.min(scenario.seconds)).await?.is_some();
        *(if held { &mut holds } else { &mut fails }) = Some(rate);
    };
    loop {
        if let Some(trial) = holding(rate, scenario.seconds).await? {
            return Ok(trial);
        }
        rate *= RETREAT;
    }
}
