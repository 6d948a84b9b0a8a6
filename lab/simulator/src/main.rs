//! Deterministic simulation: the production code runs in one process, on simulated time, network and disks, while
//! faults strike it. Everything follows from a seed, so any failure can be replayed. See `lab/simulator/README.md`.
//!
//! [`kernel`] is the simulated operating system, and knows nothing of Tally. [`faults`] strikes whatever runs on it.
//! The [scenarios](Scenario) are in [`deployment`] and [`lone_store`], and [`campaign`] plays many seeds of them.

#[cfg(not(all(target_arch = "x86_64", target_os = "linux", target_env = "gnu")))]
compile_error!("the simulator runs only on x86-64 Linux with glibc; build with `--exclude simulator`");

mod campaign;
mod deployment;
mod faults;
mod kernel;
mod lone_store;

use std::{io, process::ExitCode, time::Duration};

use ::deployment::Core;
use anyhow::Result;
use clap::{Parser, ValueEnum};
use rand::{SeedableRng, seq::IndexedRandom};
use tracing::Level;
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

use crate::{
    faults::Round,
    kernel::{Random, kernel},
};

/// Plays fault schedules on simulated machines.
#[derive(Parser)]
enum Command {
    /// Play a range of seeds, each in a process of its own
    Run(campaign::Args),
    /// Play one seed, and print its log
    Replay(Replay),
}

#[derive(clap::Args)]
struct Replay {
    seed: u64,
    #[command(flatten)]
    choices: Choices,
    /// Print only the verdict
    #[arg(long)]
    quiet: bool,
    /// What else to log, such as node=debug,ledger=debug
    #[arg(long, value_name = "FILTER")]
    log: Option<Targets>,
}

/// What would otherwise follow from the seed.
#[derive(Clone, Copy, clap::Args)]
struct Choices {
    /// What to run [default: a storm for even seeds, a long deployment for those that end in 25, and else a deployment]
    #[arg(long)]
    scenario: Option<Scenario>,
    /// Play only rounds of this kind
    #[arg(long)]
    round: Option<Round>,
    /// Aim those rounds at the peers that the seed draws, such as the ledger, and not always at the first group
    // Off by default, so that a seed which is named with a round keeps its meaning. Turn it on for a campaign, whose
    // rounds then strike the ledger as often as drawn ones do. That gain was not measured. See
    // journal/bugs/z2-what-the-simulator-missed.md.
    #[arg(long, requires = "round")]
    any_peers: bool,
    #[arg(long, hide = true)]
    core: Option<Core>,
}

/// What runs in a simulation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Scenario {
    /// Every role, with phones and analysts, judged by `checker`
    Deployment,
    /// The same for several days, in which it must serve while a minority is sick, lost or replaced
    LongDeployment,
    /// A deployment with tokens that is upgraded, and goes on until the new group serves. Some ordinary seeds draw this too
    Upgrade,
    /// A short, small deployment with several faults a second
    Storm,
    /// One store of batches
    Store,
}

fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Run(args) => campaign::run(&args),
        Command::Replay(replay) => match kernel::simulate(replay.seed, move || play(replay))? {},
    }
}

/// Plays one seed, prints its verdict on one line and exits.
fn play(Replay { seed, choices, quiet, log }: Replay) {
    // A release build ends at any panic, so none is harmless.
    std::panic::set_hook(Box::new(|panic| conclude(Err(anyhow::anyhow!("{panic}")))));
    let usual = Targets::new().with_default(Level::INFO);
    let lines = tracing_subscriber::fmt::layer().without_time().with_target(false).with_writer(io::stderr);
    tracing_subscriber::registry().with(lines).with(usual.with_targets(log.unwrap_or_default())).init();
    kernel().prints_log = !quiet;

    // The schedule has a generator of its own, so that a seed keeps its faults when the code under test changes.
    let mut random = Random::seed_from_u64(!seed);
    let usual = match seed % 100 {
        25 => Scenario::LongDeployment,
        _ if seed.is_multiple_of(2) => Scenario::Storm,
        _ => Scenario::Deployment,
    };
    conclude(match choices.scenario.unwrap_or(usual) {
        scenario
        @ (Scenario::Deployment | Scenario::LongDeployment | Scenario::Upgrade | Scenario::Storm) => {
            deployment::play(scenario, choices, &mut random)
        }
        Scenario::Store => lone_store::play(&mut random),
    })
}

/// Ends the simulation at once. Any simulated process may call it.
fn conclude(verdict: Result<String>) -> ! {
    let (now, fingerprint) = kernel::progress();
    let (word, details) = match &verdict {
        Ok(summary) => ("passed", summary.clone()),
        Err(error) => ("FAILED", format!("{error:#}").replace('\n', " ")),
    };
    kernel::print(&format!(
        "{word} at {:.1} s, fingerprint {fingerprint:016x}: {details}\n",
        now.as_secs_f64()
    ));
    kernel::exit(verdict.is_err().into())
}

/// One of `choices`.
fn pick<T: Clone>(random: &mut Random, choices: &[T]) -> T {
    choices.choose(random).expect("there is a choice").clone()
}

/// One of `choices`, in milliseconds.
fn pick_ms(random: &mut Random, choices: &[u64]) -> Duration {
    Duration::from_millis(pick(random, choices))
}

impl Choices {
    /// The same, as arguments of the command line.
    fn arguments(&self) -> Vec<String> {
        let values = [
            self.scenario.and_then(|it| it.to_possible_value()),
            self.round.and_then(|it| it.to_possible_value()),
        ];
        let options = ["--scenario", "--round"].into_iter().zip(values);
        let options = options.filter_map(|(option, value)| Some(format!("{option}={}", value?.get_name())));
        options.chain(self.any_peers.then(|| "--any-peers".into())).collect()
    }
}
