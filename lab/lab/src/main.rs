//! `tally-lab`: the commands that simulate phones, attack a cluster or judge a run.
//!
//! They are a program of their own so that servers, which run `tally`, hold none of that code. People still type
//! `tally demo` and so on: `tally` passes such a command line to this program unchanged.

mod bench;
mod check;
mod demo;
mod fleet;
mod load;
mod sandbox;
mod trial;

use std::process::ExitCode;

use clap::Parser;
use cli::{door, files, lab, output, switch, target};

/// Made-up phones allocate much, and their memory matters less than a server's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates, attacks and judges. `tally` runs this program for the commands below.
#[derive(Parser)]
#[command(name = "tally-lab", bin_name = "tally", version)]
enum Command {
    #[command(about = lab::DEMO)]
    Demo(demo::Args),
    #[command(about = lab::SANDBOX)]
    Sandbox(sandbox::Args),
    /// Try a job
    #[command(subcommand)]
    Job(JobCommand),
    #[command(about = lab::FLEET)]
    Fleet(fleet::Args),
    #[command(about = lab::CHECK)]
    Check(check::Args),
    #[command(about = lab::BENCH)]
    Bench(bench::Args),
    #[command(about = lab::LOAD)]
    Load(load::Args),
    /// What a front runs when the console's editor tries a job
    #[command(hide = true)]
    TryForFront,
    /// What `tally bench` runs when its phones need more connections than one process may have
    #[command(hide = true)]
    GenerateForBench,
}

#[derive(clap::Subcommand)]
enum JobCommand {
    #[command(about = lab::JOB_TRY)]
    Try(trial::Args),
}

#[tokio::main]
async fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Demo(args) => demo::run(args).await,
        Command::Sandbox(args) => sandbox::run(args).await,
        Command::Job(JobCommand::Try(args)) => trial::run(args).await,
        Command::TryForFront => trial::run_for_front(),
        Command::GenerateForBench => ::bench::generate().await,
        Command::Fleet(args) => fleet::run(args).await,
        Command::Check(args) => check::run(&args),
        Command::Bench(args) => bench::run(args).await,
        Command::Load(args) => load::run(args).await,
    };
    outcome
        .and_then(|()| output::check_written())
        .map_or_else(|error| output::fail(&error), |()| ExitCode::SUCCESS)
}
