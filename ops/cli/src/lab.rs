//! How `tally` hands a command over to `tally-lab`, the program that holds the simulators, attackers and judges.

use std::{env, ffi::OsString, os::unix::process::CommandExt, process::Command};

use anyhow::{Context, Result, ensure};
use deployment::Binaries;

// What the help of both programs says of each such command.
pub const DEMO: &str = "See it all work: a cluster, days of phones, a crash and a cheat, and then a sandbox";
pub const SANDBOX: &str =
    "Run a deployment with no privacy, which shows your own phone's upload within a minute";
pub const JOB_TRY: &str = "Show a job's noisy answer beside the true one, from simulated phones or your own events, with no cluster";
pub const FLEET: &str = "Run simulated phones, analysts and faults against a test cluster";
pub const CHECK: &str = "Judge the history of a run against the promises";
pub const BENCH: &str = "Measure check-ins per second per server core";
pub const LOAD: &str =
    "Offer the benchmark's load from several machines to a test deployment on others, and check the counts";

/// The words that name those commands.
const COMMANDS: [&[&str]; 7] =
    [&["demo"], &["sandbox"], &["job", "try"], &["fleet"], &["check"], &["bench"], &["load"]];

/// Any arguments at all, `--help` among them. Only `tally-lab` knows which ones are right.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true, hide = true)]
    arguments: Vec<OsString>,
}

/// Whether this program was run as `tally help demo` or the like, which only `tally-lab` can answer.
pub fn is_asked_for_help() -> bool {
    let mut words: Vec<_> = env::args_os().skip(1).collect();
    let Some(help) = words.iter().position(|word| word == "help") else { return false };
    words.remove(help);
    COMMANDS.iter().any(|command| words == *command)
}

/// Replaces this process with `tally-lab`, given the same arguments. It returns only if that fails.
pub fn hand_over() -> Result<()> {
    let lab = Binaries::current()?.lab();
    ensure!(
        lab.exists(),
        "this command needs the program tally-lab, which is not at {}. `make release` builds it; install it in the \
         same folder as tally",
        lab.display()
    );
    let error = Command::new(&lab).args(env::args_os().skip(1)).exec();
    Err(error).with_context(|| format!("cannot run {}", lab.display()))
}
