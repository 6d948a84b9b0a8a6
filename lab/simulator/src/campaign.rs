//! Playing many seeds at once.
//!
//! Each gets a new process, exactly as in a replay, so no seed can affect another.

use std::{
    io::Read,
    process::{Child, Command, ExitCode, Stdio},
    thread::{available_parallelism, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};

use crate::Choices;

const LOOK_EVERY: Duration = Duration::from_millis(5);
const TELL_EVERY: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// The first seed
    first: u64,
    /// The last seed
    last: u64,
    #[command(flatten)]
    choices: Choices,
    /// How many seeds to play at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    /// Play every Nth seed twice, and fail it unless both runs are the same
    #[arg(long, value_name = "N")]
    repeat_every: Option<u64>,
    /// Start no more seeds once one has failed
    #[arg(long)]
    fail_fast: bool,
    /// Print the verdicts of seeds that pass, too
    #[arg(long)]
    verbose: bool,
}

/// A seed that is being played.
struct Play {
    seed: u64,
    child: Child,
    /// If this is its second run: the verdict of the first.
    first_verdict: Option<String>,
}

/// Prints each failure as it comes, and the totals last.
pub fn run(args: &Args) -> Result<ExitCode> {
    let jobs = args.jobs.map_or_else(|| available_parallelism().map(usize::from), Ok)?.max(1);
    let (mut seeds, mut playing) = (args.first..=args.last, Vec::new());
    let (mut passed, mut failed, mut told) = (0, 0, Instant::now());
    loop {
        let room = if args.fail_fast && failed > 0 { 0 } else { jobs - playing.len() };
        for seed in seeds.by_ref().take(room) {
            playing.push(Play::start(args, seed, None)?);
        }
        if playing.is_empty() {
            println!("{passed} passed, {failed} failed");
            return Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE });
        }
        sleep(LOOK_EVERY);
        let Some(ended) = playing.iter_mut().position(Play::has_ended) else { continue };
        let mut play = playing.swap_remove(ended);
        let (seed, mut verdict) = (play.seed, play.verdict()?);
        match play.first_verdict {
            None if args.repeat_every.is_some_and(|every| seed.is_multiple_of(every)) => {
                playing.push(Play::start(args, seed, Some(verdict))?);
                continue;
            }
            Some(first) if first != verdict => {
                verdict = format!("FAILED to repeat: `{first}`, then `{verdict}`")
            }
            _ => {}
        }
        let has_passed = verdict.starts_with("passed");
        *(if has_passed { &mut passed } else { &mut failed }) += 1;
        if args.verbose || !has_passed {
            println!("seed {seed} {verdict}");
        }
        if told.elapsed() > TELL_EVERY {
            eprintln!("played {} of {} seeds", passed + failed, args.last - args.first + 1);
            told = Instant::now();
        }
    }
}

impl Play {
    fn start(args: &Args, seed: u64, first_verdict: Option<String>) -> Result<Self> {
        // Not the program's path, where a build may have put another program by now.
        let mut command = Command::new("/proc/self/exe");
        command.args(["replay", "--quiet", &seed.to_string()]).stdout(Stdio::piped());
        command.args(args.choices.arguments());
        Ok(Self { seed, child: command.spawn().context("cannot start a simulation")?, first_verdict })
    }

    fn has_ended(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    fn verdict(&mut self) -> Result<String> {
        let mut verdict = String::new();
        self.child.stdout.take().context("its output is piped")?.read_to_string(&mut verdict)?;
        let status = self.child.wait()?;
        Ok(if verdict.is_empty() {
            format!("FAILED without a verdict ({status})")
        } else {
            verdict.trim().into()
        })
    }
}
