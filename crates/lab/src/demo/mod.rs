//! `tally demo`: a day in the life of a real cluster. This file tells the story, and checks each thing that it
//! says before saying it.

mod chart;
mod cheat;
mod crowd;
mod screen;
mod stage;

use std::{env, time::Instant};

use anyhow::{Result, ensure};
use console::style;
use deployment::{Binaries, Shape};
use front::api::ReleaseReport;
use protocol::{GroupId, Hash};
use tempfile::TempDir;
use transport::Bytes;

use self::{
    cheat::Cheat,
    crowd::{Crowd, Truth},
    screen::{aside, done, grouped, heading},
    stage::{Stage, patiently},
};
use crate::{door::Door, output::say, switch::Switch};

/// Phones that check in once the leader is dead, and phones that are shown the tampered build.
const ENCORE_PHONES: u32 = 200;

#[derive(clap::Args)]
pub struct Args {
    /// Stop the cluster at the end, without waiting for Ctrl-C
    #[arg(long)]
    exit: bool,
    /// How many phones check in during the day
    #[arg(long, default_value_t = 20_000, value_name = "N")]
    phones: u32,
    /// Whether phones go through a relay
    #[arg(long, default_value = "on")]
    relay: Switch,
    /// Whether each phone must get an anonymous token from the issuer
    #[arg(long, default_value = "on")]
    tokens: Switch,
}

/// The day's warnings, as an engineer reads them and as the ledger's entry names them.
struct Numbers {
    report: ReleaseReport,
    raw: Bytes,
}

pub async fn run(args: Args) -> Result<()> {
    let (told_to_stop, folder) = (host::shutdown_signal(), TempDir::with_prefix("tally-demo-")?);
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
    let truth = live_a_day(&stage, &crowd, args.phones).await?;
    let numbers = show_numbers(&stage, &truth).await?;
    kill_the_leader(&stage, &crowd, &numbers).await?;
    offer_a_tampered_build(&stage, &crowd).await?;
    if !args.exit {
        let door = Door::open(stage.deployment(), 0).await?;
        say!("\n{} This link signs you in:\n\n   {}", style("See it in the console.").bold(), door.link);
        suggest_commands(&stage)?;
        door.show_in_browser();
        std::future::pending::<()>().await;
    }
    Ok(())
}

async fn set_up(args: &Args, folder: &TempDir) -> Result<(Stage, Crowd)> {
    heading(1, "A cluster starts");
    let shape = Shape { tokens: args.tokens.is_on(), relays: args.relay.is_on().into(), ..Shape::default() };
    let stage = screen::during("starting", Stage::start(folder.path(), shape)).await?;
    done("3 aggregators on emulated chips, 3 ledger replicas, 4 witnesses and a front");
    if shape.tokens {
        done("An issuer, which gives each account an anonymous token for one upload a day");
    }
    if args.relay.is_on() {
        done("A relay stands before the front, which never learns a phone's address");
    }
    let crowd = screen::during("publishing", async {
        stage.publish().await?;
        Crowd::gather(&stage).await
    });
    let crowd = crowd.await?;
    done(format!(
        "The public ledger lists build {}, 2 models and {} jobs",
        stage.build()?.short(),
        stage.jobs.len()
    ));
    Ok((stage, crowd))
}

async fn live_a_day(stage: &Stage, crowd: &Crowd, phones: u32) -> Result<Truth> {
    heading(2, &format!("{} phones live through a day", grouped(phones.into())));
    aside("Each runs a scam classifier on its links, verifies the ledger and the");
    aside("aggregators' attestation, and sends one sealed upload.");
    let (bar, mut truth) = (screen::bar(phones), Truth::default());
    let by = |hour| (u64::from(phones) * hour / 24) as u32;
    for (hour, slot) in (0..).zip(stage.day.slots().iter()) {
        bar.set_prefix(format!("{hour:02}:00"));
        stage.begin(slot).await?;
        crowd.check_in(by(hour)..by(hour + 1), &mut truth, &bar).await?;
    }
    bar.finish_and_clear();
    done(format!("{} uploads saved, each with a receipt", grouped(truth.phones)));
    if crowd.needs_tokens() {
        crowd.double_dip().await?;
        done("Each spent a blind token; an account that asked for a second was refused");
    }
    Ok(truth)
}

async fn show_numbers(stage: &Stage, truth: &Truth) -> Result<Numbers> {
    heading(3, "The day closes, and its totals come out with noise (ε = 4)");
    stage.end_day()?;
    let numbers = screen::during("releasing", read_numbers(stage)).await?;
    say!("\n{}\n", chart::bars(&numbers.report, truth));
    let warned = 100 * truth.warned / truth.phones.max(1);
    aside("± and ├─┤ are 95% intervals. Only the simulator knows the true counts.");
    aside(format!("The rate is inflated for so small a crowd: {warned}% of phones saw a warning."));
    aside("These phones also accept smaller cohorts (k = 10) than real ones would.");
    let read = async |name| {
        let release = async || Ok(stage.reader.release(stage.job(name), stage.day.slots()).await?);
        screen::during("releasing", patiently("read the day's release", release)).await
    };
    say!("\n{}\n", chart::overruled(&read("what-people-did").await?));
    say!("{}\n", chart::domains(&read("new-scam-domains").await?));
    aside("Nobody listed these domains. Each phone named one, and never a subdomain or a path.");
    Ok(numbers)
}

async fn kill_the_leader(stage: &Stage, crowd: &Crowd, before: &Numbers) -> Result<()> {
    heading(4, "The aggregators' leader is killed");
    let leader = async || stage.cluster.leader(Some(GroupId(0))).await.ok_or(anyhow::anyhow!("none leads"));
    let (old, killed) = (patiently("find the leader", leader).await?, Instant::now());
    old.kill();
    let new = screen::during("electing", patiently("elect a leader", leader)).await?;
    let (old_name, new_name, seconds) = (&old.node().name, &new.node().name, killed.elapsed().as_secs_f64());
    done(format!("{old_name} is dead; {new_name} took over in {seconds:.1} s"));

    let (bar, mut truth) = (screen::bar(ENCORE_PHONES), Truth::default());
    crowd.check_in(0..ENCORE_PHONES, &mut truth, &bar).await?;
    bar.finish_and_clear();
    done(format!("{} more phones checked in without it", truth.phones));

    let after = read_numbers(stage).await?;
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
    aside("He alters the aggregator, runs it on a genuine chip, and offers its key");
    aside("to phones. He does not publish the build, since anyone could then read it.");
    let (refusal, published) = (crowd.refuse(cheat.front(), ENCORE_PHONES).await?, stage.build()?);
    ensure!(cheat.uploads() == 0, "a phone sent its counts to the tampered build");
    let (tampered, published) = (cheat.build().short(), published.short());
    done(format!("The chip attests to build {tampered}, where the ledger lists {published}"));
    done(format!("All {ENCORE_PHONES} phones refused it ({refusal}), and it was sent no upload"));
    Ok(())
}

fn suggest_commands(stage: &Stage) -> Result<()> {
    let (program, here) = (Binaries::current()?.tally, env::current_dir()?);
    let tally = program.strip_prefix(&here).ok().filter(|path| path.components().count() > 1);
    let tally = tally.unwrap_or(&program).display();
    say!("\n{} Ctrl-C stops it. In another terminal, try:\n", style("The cluster is still up.").bold());
    say!("   export TALLY_DIR={}", stage.deployment().path().display());
    for command in ["status", "job list", "release list warnings-by-region", "release get what-people-did"] {
        say!("   {tally} {command}");
    }
    say!("   {tally} audit   {}", style("# finds the operator's attempt").dim());
    Ok(())
}

async fn read_numbers(stage: &Stage) -> Result<Numbers> {
    let (job, slots) = (stage.job("warnings-by-region"), stage.day.slots());
    let read = async || {
        let (report, raw) =
            (stage.reader.release(job, slots).await?, stage.reader.raw_release(job, slots).await?);
        ensure!(Hash::of(&raw) == report.numbers, "it is not the one that the ledger names");
        Ok(Numbers { report, raw })
    };
    patiently("read the day's release", read).await
}
