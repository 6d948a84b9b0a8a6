//! `tally sandbox`: a test deployment in which one real phone's upload is released at once, exactly as it was sent.
//!
//! Its clock stands still until an upload has come, and then leaps to the next day. See `journal/a-sandbox-for-one-phone.md`.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use cli::job_file::{JobFile, read_schema};
use deployment::{Binaries, Cluster, Options, Service, Shape, Topology, init};
use front::api::{self, Role};
use platform::{Clock, ClockPlan};
use privacy::Fraction;
use protocol::{Entry, Job, ReleaseKind, Slot, Slots};
use query::Schema;
use results::ReleaseReport;
use tokio::time::{sleep, timeout};
use transport::{Bytes, Client, Method};

use crate::{
    demo::{PATIENCE, jump_to, patiently},
    door::Door,
    output::{harmless, say, table},
};

const WARNING: &str = "This is a sandbox. It has no privacy: it publishes each phone's counts exactly.";
/// Each upload takes one. An endorsement lasts longer.
const DAYS: u32 = 28;
const POLL_EVERY: Duration = Duration::from_millis(250);
/// Only time in which the aggregators were in service counts towards a close, and they can miss a leap. Another hour then passes.
const RELEASE_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(after_help = "Example:
  tally sandbox --schema examples/schema.toml examples/jobs/warnings-by-region.sql")]
pub struct Args {
    /// Files of SQL. Each job runs with no noise and no threshold, and has a release for each day
    #[arg(required = true, value_name = "JOB")]
    jobs: Vec<PathBuf>,
    /// The app's schema [default: the example's]
    #[arg(long, value_name = "FILE")]
    schema: Option<PathBuf>,
    /// A new folder for its files, which is deleted at the end
    #[arg(long, default_value = "tally-sandbox", value_name = "FOLDER")]
    dir: PathBuf,
    /// Where it listens
    #[arg(long, default_value = "127.0.0.1")]
    address: String,
}

pub async fn run(args: Args) -> Result<()> {
    let (text, schema) = match &args.schema {
        Some(path) => read_schema(path)?,
        None => (Schema::EXAMPLE.into(), Schema::EXAMPLE.parse()?),
    };
    let days = Slots::starting(Slot::at(Clock::system().now()).day().slots().start, DAYS * 24);
    let jobs = args.jobs.iter().map(|file| exact_job(file, &schema, days)).collect::<Result<Vec<_>>>()?;
    let told_to_stop = platform::shutdown_signal();
    fs::create_dir(&args.dir).with_context(|| {
        format!("cannot make {}; delete it, or name another with --dir", args.dir.display())
    })?;
    // However it ends, dropping the cluster kills every process that it started.
    tokio::select! {
        // The error may name a log, so the folder then stays.
        outcome = serve(&args, text, &jobs, days) => outcome?,
        () = told_to_stop => {}
    }
    fs::remove_dir_all(&args.dir)?;
    say!("\nThe sandbox has stopped, and its files are gone.");
    Ok(())
}

/// Phones count for it as for the job in `file`, with the same caps.
fn exact_job(file: &Path, schema: &Schema, slots: Slots) -> Result<Job> {
    let job = JobFile::with_schema(file, schema.clone())?.compile(slots.start)?;
    let releases = vec![ReleaseKind::new(24, Fraction::ONE)];
    Ok(Job { budget: None, k: 1, slots, releases, ..job }.calibrated()?)
}

async fn serve(args: &Args, schema: String, jobs: &[Job], days: Slots) -> Result<()> {
    let plan = fs::canonicalize(&args.dir)?.join("clock.json");
    ClockPlan::starting_now(days.start.time(), 0.0).write(&plan)?;
    let topology = Topology { name: "sandbox".into(), ..Topology::local(Shape::default(), &args.address) };
    let options =
        Options { no_noise_jobs: true, schema, clock_plan: Some(plan.clone()), ..Options::default() };
    let cluster = Cluster::start(init(&topology, args.dir.join("cluster"), options)?, Binaries::current()?)?;
    cluster.wait_until_ready(PATIENCE).await?;
    let deployment = cluster.deployment();
    let (engineer, reader) = (deployment.api(Role::Engineer)?, deployment.api(Role::Reader)?);
    for job in jobs {
        patiently("create a job", async || Ok(engineer.create_job(job).await?)).await?;
    }
    patiently("publish the build", async || cluster.publish_build("sandbox").await).await?;
    cluster.wait_for_offer(PATIENCE).await?;
    let door = Door::with_banner(deployment, 0, Some(WARNING.into())).await?;
    say!(
        "{WARNING}\n\nGive the app {}, and open it with testSandbox().",
        deployment.path().join("public").display()
    );
    say!("The console is at {}\nCtrl-C stops it.", door.link);

    let mut receipts = 0;
    for day in days.iter().step_by(24).map(|midnight| midnight.day().slots()) {
        cluster.wait_until_planned(PATIENCE).await?;
        say!("\nWaiting for a check-in.");
        receipts = more_receipts_than(receipts, &cluster).await?;
        for (job, report) in jobs.iter().zip(end_day(day, jobs, &reader, &plan).await?) {
            say!("\n{}, exactly:\n{}", harmless(&job.name), rows_of(&report));
        }
    }
    say!("\nIts {DAYS} days are over. Start it again.");
    Ok(())
}

/// Waits until the front has given more than `before`, and returns how many.
async fn more_receipts_than(before: u64, cluster: &Cluster) -> Result<u64> {
    let front = cluster.process("front-1")?.node().address(Service::Status);
    let client = Client::holding(cluster.deployment().operator_token()?.for_metrics());
    let count = async || {
        let metrics = client.call(Method::GET, &front, "/metrics", Bytes::new(), PATIENCE).await?.ok()?.body;
        let mut lines = str::from_utf8(&metrics)?.lines();
        let count = lines.find_map(|it| it.strip_prefix("tally_uploads_total{outcome=\"receipt\"} "));
        Ok(count.context("it counts no receipts")?.parse::<u64>()?)
    };
    loop {
        match patiently("ask the front", count).await? {
            receipts if receipts > before => return Ok(receipts),
            _ => sleep(POLL_EVERY).await,
        }
    }
}

/// Moves the clock on until each job's release for `day` is out.
async fn end_day(day: Slots, jobs: &[Job], reader: &api::Client, plan: &Path) -> Result<Vec<ReleaseReport>> {
    let read_all = async || {
        let mut reports = Vec::new();
        for job in jobs {
            reports.push(reader.release(Entry::Job(job.clone()).id(), day).await?);
        }
        Ok(reports)
    };
    for hour in Slots::starting(day.end.plus(1), 22).iter() {
        jump_to(plan, hour)?;
        if let Ok(reports) = timeout(RELEASE_PATIENCE, patiently("read the releases", read_all)).await {
            return reports;
        }
    }
    bail!("the releases are not out a day later; the servers' logs are in the sandbox's folder")
}

/// With its subtotals, and the rows that `HAVING` or `LIMIT` leave out, since one phone's seldom pass those.
fn rows_of(report: &ReleaseReport) -> String {
    if report.every_row().next().is_none() {
        return "No upload had a row for it. If it reads actions, call testSettleWarnings() first.".into();
    }
    let heading = report.dimensions.iter().chain(report.columns.iter().map(|it| &it.name));
    let rows = report.every_row().map(|row| {
        let labels = row.labels.iter().map(ToString::to_string).chain(std::iter::repeat("(all)".into()));
        let labels = labels.take(report.dimensions.len());
        labels.chain(row.estimates.iter().map(|it| it.value.to_string())).collect()
    });
    harmless(&table(heading, rows))
}
