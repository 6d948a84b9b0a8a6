//! `tally demo`: some days in the life of a real cluster, which then goes on as a sandbox. This file tells the story, and
//! checks each thing that it says before saying it.

mod app;
mod chart;
mod cheat;
mod crowd;
mod days;
mod outbreak;
mod rollout;
mod screen;
mod stage;

use std::{env, thread::available_parallelism};

use anyhow::{Context, Result, ensure};
use console::style;
use deployment::{Binaries, Shape};
use indicatif::ProgressBar;
use protocol::{Day, GroupId, Hash, Slot, Slots};
use query::Fleet;
use results::ReleaseReport;
use tempfile::TempDir;
use transport::Bytes;

pub use self::stage::{PATIENCE, jump_to, patiently};
use self::{
    app::Truth,
    cheat::Cheat,
    crowd::Crowd,
    screen::{aside, done, grouped, heading},
    stage::Stage,
};
use crate::{door::Door, output::say_styled as say, switch::Switch};

const CHARTED_JOB: &str = "daily-warnings";
/// Phones that are shown the tampered build.
const ENCORE_PHONES: u32 = 200;
/// The story's clock moves by this many hours at a time, which is quicker than by one.
const STEP_HOURS: u32 = 3;

#[derive(clap::Args)]
pub struct Args {
    /// Stop the cluster at the end, without waiting for Ctrl-C
    #[arg(long)]
    exit: bool,
    /// Stop the phones and the clock at the end, and leave the cluster up
    #[arg(long, conflicts_with = "exit")]
    freeze: bool,
    /// How many phones check in each day [default: 6,000 for each core, from 12,000 to 36,000]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(100..=1_000_000))]
    phones: Option<u32>,
    /// How many days the story lasts
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=27))]
    days: u32,
    /// Whether phones go through a relay
    #[arg(long, default_value = "on")]
    relay: Switch,
    /// Whether each phone must get an anonymous token from the issuer
    #[arg(long, default_value = "on")]
    tokens: Switch,
}

/// The last day's warnings, as an engineer reads them and as the ledger's entry names them.
struct Numbers {
    report: ReleaseReport,
    raw: Bytes,
}

pub async fn run(args: Args) -> Result<()> {
    let (told_to_stop, folder) = (platform::shutdown_signal(), TempDir::with_prefix("tally-demo-")?);
    // However the story ends, dropping it kills every process that it started.
    let outcome = tokio::select! {
        outcome = story(&args, &folder) => outcome,
        () = told_to_stop => Ok(()),
    };
    match outcome {
        Ok(()) => say!("\nThe cluster has stopped, and its files are gone."),
        // The error may name a log in it.
        Err(_) => drop(folder.keep()),
    }
    outcome
}

async fn story(args: &Args, folder: &TempDir) -> Result<()> {
    say!(
        "\n{} counts what happens on phones without anyone seeing one phone's counts.",
        style("Tally").bold()
    );
    let (stage, crowd) = set_up(args, folder).await?;
    let last_day = Day(stage.first_day.0 + args.days - 1);
    let truth = live_the_days(&stage, &crowd, last_day).await?;
    let (numbers, hour) = show_numbers(&stage, &crowd, last_day, &truth).await?;
    kill_an_aggregator(&stage, &crowd, hour, &numbers).await?;
    offer_a_tampered_build(&stage, &crowd).await?;
    if args.exit {
        return Ok(());
    }
    let door = Door::with_banner(stage.deployment(), 0, Some(banner(&truth, args.freeze))).await?;
    say!("\n{} This link signs you in:\n\n   {}", style("See it in the console.").bold(), door.link);
    if !args.freeze {
        say!("\nThe phones keep checking in, and a day takes a minute at most. Write a job of your own");
        say!("under Jobs, and its chart will begin within a minute.");
    }
    suggest_commands(&stage)?;
    door.show_in_browser();
    if args.freeze {
        std::future::pending::<()>().await;
    }
    match days::keep_going(&stage, &crowd, hour.plus(1)).await? {}
}

async fn set_up(args: &Args, folder: &TempDir) -> Result<(Stage, Crowd)> {
    heading(1, "A cluster starts");
    let shape = Shape { tokens: args.tokens.is_on(), relays: args.relay.is_on().into(), ..Shape::default() };
    let stage = screen::during("starting", Stage::start(folder.path(), shape, args.days + 1)).await?;
    done("3 aggregators on emulated chips, 3 ledger replicas, 4 witnesses and a front");
    if shape.tokens {
        done("An issuer, which gives each account an anonymous token for one upload a day");
    }
    if args.relay.is_on() {
        done("A relay stands before the front, which never learns a phone's address");
    }
    let cores = available_parallelism().map_or(1, usize::from);
    let phones = args.phones.unwrap_or(6_000 * cores.clamp(2, 6) as u32);
    let crowd = screen::during("publishing", async {
        stage.publish().await?;
        Crowd::gather(&stage, phones, outbreak::hours(Day(stage.first_day.0 + args.days - 1))).await
    });
    let crowd = crowd.await?;
    done(format!(
        "The public ledger lists build {}, 2 models, a rollout and {} jobs",
        stage.build()?.short(),
        stage.jobs.len()
    ));
    Ok((stage, crowd))
}

/// Returns what phones saw on the last day.
async fn live_the_days(stage: &Stage, crowd: &Crowd, last_day: Day) -> Result<Truth> {
    let days = last_day.0 - stage.first_day.0 + 1;
    let length = if days == 1 { "a day".into() } else { format!("{days} days") };
    heading(2, &format!("{} phones live through {length}", grouped(crowd.size().into())));
    aside("Each runs a scam classifier on its links, verifies the ledger and the");
    aside("aggregators' attestation, and sends one sealed upload a day.");
    let (bar, mut truth, mut uploads) = (screen::bar(days * crowd.size()), Truth::default(), 0);
    for (day, number) in (stage.first_day.0..=last_day.0).map(Day).zip(1..) {
        truth = Truth::default();
        for hour in (0..24).step_by(STEP_HOURS as usize) {
            bar.set_prefix(format!("day {number}, {hour:02}:00"));
            truth.add(
                days::live(stage, crowd, Slots::starting(day.slots().start.plus(hour), STEP_HOURS), &bar)
                    .await?,
            );
        }
        uploads += truth.phones;
    }
    bar.finish_and_clear();
    done(format!("{} uploads saved, each with a receipt", grouped(uploads)));
    if crowd.needs_tokens() {
        crowd.double_dip().await?;
        done("Each spent a blind token; an account that asked for a second was refused");
    }
    Ok(truth)
}

/// Also returns the hour that has come by then.
async fn show_numbers(stage: &Stage, crowd: &Crowd, day: Day, truth: &Truth) -> Result<(Numbers, Slot)> {
    heading(3, "The last day closes, and its totals come out with noise (ε = 8)");
    let released = days::until_released(stage, crowd, stage.job(CHARTED_JOB), day);
    let hour = screen::during("releasing", released).await?;
    let numbers = read_numbers(stage, day.slots()).await?;
    say!("\n{}\n", chart::bars(&numbers.report, truth));
    aside("± and ├─┤ are 95% intervals. Only the simulator knows the true counts.");
    scaling(truth).iter().for_each(aside);
    aside("These phones also accept a smaller threshold and more jobs than real ones would.");
    let read = async |name| {
        let release = async || Ok(stage.reader.release(stage.job(name), day.slots()).await?);
        screen::during("releasing", patiently("read the day's release", release)).await
    };
    say!("\n{}\n", chart::overruled(&read("overruled-warnings").await?));
    rollout::tell_verdict(stage, day).await?;
    say!("\n{}\n", chart::domains(&read("scam-domains").await?));
    aside("Nobody listed these domains. Each phone named one, and never a subdomain or a path.");
    outbreak::tell_alerts(stage, day).await?;
    Ok((numbers, hour))
}

async fn kill_an_aggregator(stage: &Stage, crowd: &Crowd, hour: Slot, before: &Numbers) -> Result<()> {
    heading(4, "The busiest aggregator is killed");
    let busiest = async || stage.cluster.leader(Some(GroupId(0))).await.context("none answers");
    let old = patiently("find the busiest aggregator", busiest).await?;
    let old_name = &old.node().name;
    old.kill();
    done(format!("{old_name} is dead"));

    let hour = Slots::starting(hour, 1);
    let truth = screen::during("checking in", days::live(stage, crowd, hour, &ProgressBar::hidden())).await?;
    done(format!("The others took over: {} more phones checked in without it", grouped(truth.phones)));

    let after = read_numbers(stage, before.report.slots).await?;
    ensure!(after.raw == before.raw && after.report == before.report, "the release has changed");
    done("Asking again gives the same numbers, so nobody can average the noise away");
    say!("\n{}\n", chart::grid(&after.report));

    old.start()?;
    screen::during("rejoining", stage.wait_until_ready()).await?;
    done(format!("{old_name} was started again, and has caught up"));
    Ok(())
}

async fn offer_a_tampered_build(stage: &Stage, crowd: &Crowd) -> Result<()> {
    heading(5, "The operator cheats");
    let cheat = screen::during("tampering", Cheat::start(stage)).await?;
    aside("He alters the aggregator, runs it on a genuine chip, logs it and offers");
    aside("its key to phones. Its source is not what he says, so no endorser signs for it.");
    let (refusal, published) = (crowd.refuse(cheat.front(), ENCORE_PHONES).await?, stage.build()?);
    ensure!(cheat.uploads() == 0, "a phone sent its counts to the tampered build");
    let (tampered, published) = (cheat.build().short(), published.short());
    done(format!("The chip attests to build {tampered}, and the endorsers to {published}"));
    done(format!("All {ENCORE_PHONES} phones refused it ({refusal}), and it was sent no upload"));
    Ok(())
}

/// How the demo's numbers differ from a real fleet's.
fn scaling(truth: &Truth) -> [String; 3] {
    let Fleet { phones, warned, .. } = Fleet::default();
    [
        format!(
            "These are counts of {} phones a day, where a real fleet has {}.",
            grouped(truth.phones),
            grouped(phones)
        ),
        format!(
            "To make up for that, {}% of them see a warning each day, in place of {}%, and",
            100 * truth.warned / truth.phones.max(1),
            100.0 * warned
        ),
        "their privacy meters start afresh each day. No count or noise is multiplied.".into(),
    ]
}

/// What the console says at the top of every page.
fn banner(truth: &Truth, is_frozen: bool) -> String {
    let clock = if is_frozen {
        "Its clock has stopped."
    } else {
        "Dates and waits are by its own clock, on which a day takes about a minute or less."
    };
    format!("This is the demo. {clock} {}", scaling(truth).join(" "))
}

fn suggest_commands(stage: &Stage) -> Result<()> {
    let (program, here) = (Binaries::current()?.tally, env::current_dir()?);
    let tally = program.strip_prefix(&here).ok().filter(|path| path.components().count() > 1);
    let tally = tally.unwrap_or(&program).display();
    say!("\n{} Ctrl-C stops it. In another terminal, try:\n", style("The cluster is still up.").bold());
    say!("   export TALLY_DIR={}", stage.deployment().path().display());
    for command in [
        "status",
        "alerts",
        "release get overruled-warnings",
        "job create examples/jobs/new-model-trial.sql",
        "release get new-model-trial --wait",
        &format!("rollout show {}", rollout::NAME),
    ] {
        say!("   {tally} {command}");
    }
    let clock = stage.plan.display();
    say!("   {tally} audit --test-clock {clock}   {}", style("# finds the operator's attempt").dim());
    Ok(())
}

async fn read_numbers(stage: &Stage, slots: Slots) -> Result<Numbers> {
    let job = stage.job(CHARTED_JOB);
    let read = async || {
        let (report, raw) =
            (stage.reader.release(job, slots).await?, stage.reader.raw_release(job, slots).await?);
        ensure!(report.can_answer.is_some(), "the day's coverage is not out");
        ensure!(Hash::of(&raw) == report.numbers, "it is not the one that the ledger names");
        Ok(Numbers { report, raw })
    };
    patiently("read the day's release", read).await
}
