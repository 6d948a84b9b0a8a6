//! A whole day of a whole fleet, on a fast clock: the example jobs, a rate that follows the sun, and a leader that is
//! killed at the evening's peak.

use std::{
    f64::consts::TAU,
    time::{Duration, Instant},
};

use anyhow::Result;
use indicatif::ProgressBar;
use serde::Serialize;
use tokio::time::{sleep, sleep_until};

use crate::{Scenario, Trial, load::Phase, trial::Run};

const HOURS: u32 = 24;
const PEAK_HOUR: u32 = 19;
/// The peak lies this share above the mean rate, and the small hours as far below it.
const SWING: f64 = 0.6;
/// Unless it is given, the peak rate is this much for each server core. Slow processors hold it with room to spare.
const PEAK_PER_CORE: f64 = 3500.0;
/// The killed leader starts again after this long, so that its memory while it catches up is measured too.
const DOWN_FOR: Duration = Duration::from_secs(5);

/// What a day showed.
#[derive(Clone, Debug, Serialize)]
pub struct Day {
    /// Its rates are those of the sped-up day's mean.
    #[serde(flatten)]
    pub trial: Trial,
    /// The example jobs, and copies of two that have no noise.
    pub jobs: usize,
    /// The releases that cover any of the day. All were checked.
    pub releases: usize,
    /// The rate in the busiest hour.
    pub peak_per_s: f64,
    /// The cores that all the servers shared.
    pub server_cores: usize,
    /// From the start to the last check.
    pub minutes: f64,
}

/// Has `phones` check in once each. `scenario`'s rate is the peak's. Fails if any release is wrong.
pub async fn day(scenario: &Scenario, phones: u32, progress: &ProgressBar) -> Result<Day> {
    let (began, server_cores) = (Instant::now(), scenario.cores.servers.len());
    let peak_per_s = scenario.rate.unwrap_or(PEAK_PER_CORE * server_cores as f64);
    // Arrivals are random, so five standard deviations more are planned than are wanted.
    let check_ins = f64::from(phones) + 5.0 * f64::from(phones).sqrt();
    let mean_per_s = peak_per_s / (1.0 + SWING);
    let seconds = check_ins / mean_per_s;
    let hour_s = seconds / f64::from(HOURS);
    let rate_at = |hour: u32| {
        let turns_from_peak = (f64::from(hour) - f64::from(PEAK_HOUR)) / f64::from(HOURS);
        mean_per_s * (1.0 + SWING * (TAU * turns_from_peak).cos())
    };
    let phases: Vec<_> = (0..HOURS).map(|hour| Phase { rate: rate_at(hour), seconds: hour_s }).collect();

    let scenario = Scenario { hour_s, whole_day: true, ..scenario.clone() };
    let run = Run::prepare(&scenario, seconds, progress).await?;
    let live = async |start: Instant| {
        let at = |hours: f64| sleep_until((start + Duration::from_secs_f64(hours * hour_s)).into());
        let tell_the_time = async {
            for hour in 0..HOURS {
                at(hour.into()).await;
                progress.set_message(format!("hour {} of {HOURS}, at {:.0}/s", hour + 1, rate_at(hour)));
            }
        };
        let kill_the_leader = async {
            at(f64::from(PEAK_HOUR) + 0.5).await;
            let leader = run.stage.leader().await?;
            leader.kill();
            sleep(DOWN_FOR).await;
            leader.start()
        };
        tokio::join!(tell_the_time, kill_the_leader).1
    };
    let (trial, ()) = run.trial(&phases, live).await?;
    Ok(Day {
        trial,
        jobs: run.stage.jobs().len(),
        releases: run.stage.schedule().count(),
        peak_per_s,
        server_cores,
        minutes: began.elapsed().as_secs_f64() / 60.0,
    })
}
