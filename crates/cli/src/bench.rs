//! `tally bench`.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use bench::{Cores, Fault, Measured, Mode, Scenario, measure};
use indicatif::{ProgressBar, ProgressStyle};

use crate::output::{say, table};

#[derive(clap::Args)]
pub struct Args {
    /// Print JSON, with a key for each mode
    #[arg(long)]
    json: bool,
    /// Measure only this mode
    #[arg(long)]
    mode: Option<Mode>,
    /// Offer this many check-ins a second, rather than search for the most that hold a p99 of 100 ms
    #[arg(long)]
    rate: Option<f64>,
    /// How long the reported trial lasts
    #[arg(long, default_value_t = 20.0)]
    seconds: f64,
    /// Real seconds in a simulated hour, and so between slot closes
    #[arg(long, default_value_t = 2.5)]
    hour_s: f64,
    /// Cores that all the servers share; the phones get the rest [default: 2, or 1 on a small machine]
    #[arg(long)]
    server_cores: Option<usize>,
    /// How many jobs run: a multiple of 20
    #[arg(long, default_value_t = 20)]
    jobs: u32,
    /// Put every check-in in one cohort
    #[arg(long)]
    hot: bool,
    /// Give one job a million cohorts
    #[arg(long)]
    million_cohorts: bool,
    /// Fill the trial's slots with this many uploads first
    #[arg(long, default_value_t = 0)]
    ids: u64,
    /// Break something during each trial
    #[arg(long)]
    fault: Option<Fault>,
    /// Groups of three aggregators
    #[arg(long, default_value_t = 1)]
    groups: u8,
    /// Fronts
    #[arg(long, default_value_t = 1)]
    fronts: u8,
}

pub async fn run(args: Args) -> Result<()> {
    let Args { rate, seconds, hour_s, hot, million_cohorts, ids, fault, groups, fronts, .. } = args;
    ensure!(args.jobs > 0 && args.jobs.is_multiple_of(20), "--jobs must be a multiple of 20");
    let sound =
        [seconds, hour_s, rate.unwrap_or(1.0)].iter().all(|number| number.is_finite() && *number > 0.0);
    ensure!(sound, "--rate, --seconds and --hour-s must be above 0");
    let (cores, job_copies) = (Cores::split(args.server_cores)?, args.jobs / 20);
    let mut measured = BTreeMap::new();
    for mode in args.mode.map_or(vec![Mode::Direct, Mode::Pooled], |mode| vec![mode]) {
        let style = ProgressStyle::with_template("{spinner} {elapsed} {prefix}: {msg}")?;
        let progress = ProgressBar::new_spinner().with_style(style).with_prefix(name(mode));
        progress.enable_steady_tick(Duration::from_millis(200));
        let cores = cores.clone();
        let scenario = Scenario {
            mode,
            cores,
            rate,
            seconds,
            hour_s,
            job_copies,
            hot,
            million_cohorts,
            ids,
            fault,
            groups,
            fronts,
        };
        let outcome = tokio::select! {
            outcome = measure(&scenario, &progress) => outcome,
            _ = host::shutdown_signal() => Err(anyhow::anyhow!("interrupted")),
        };
        progress.finish_and_clear();
        measured.insert(mode, outcome?);
    }
    if args.json {
        say!("{}", serde_json::to_string(&measured)?);
    } else {
        let heads = [
            "mode",
            "check-ins/s",
            "per core",
            "p99 ms",
            "CPU µs each",
            "floor µs",
            "ratio",
            "exact numbers",
        ];
        say!("{}", table(heads, measured.iter().map(|(mode, measured)| row(*mode, measured))));
        say!(
            "The servers shared {} of this machine's cores. Every release matched what was sent.",
            cores.servers.len()
        );
    }
    Ok(())
}

fn name(mode: Mode) -> String {
    format!("{mode:?}").to_lowercase()
}

fn row(mode: Mode, measured: &Measured) -> Vec<String> {
    let trial = &measured.trial;
    vec![
        name(mode),
        format!("{:.0}", trial.checkins_per_s),
        format!("{:.0}", measured.checkins_per_s_per_core),
        format!("{:.1}", trial.p99_ms),
        format!("{:.1}", trial.cpu_us_per_checkin),
        format!("{:.1}", measured.floor_us),
        format!("{:.2}", measured.ratio),
        trial.exact_numbers.to_string(),
    ]
}
