//! `tally fleet`.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use deployment::{Binaries, Deployment, Shape};
use fleet::{Options, Target, Workload};

use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// Phones, analysts and faults, as docs/workloads.md describes them
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// Write the report here too, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Keep what clients sent and got back, for `tally check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Multiply every rate by this, for a smaller machine
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    rate_scale: f64,
    /// Groups of aggregators
    #[arg(long, default_value_t = Shape::default().groups)]
    groups: u8,
    /// Aggregators in each group: 3 or 5
    #[arg(long, default_value_t = Shape::default().replicas)]
    replicas: u8,
    /// Fronts
    #[arg(long, default_value_t = Shape::default().fronts)]
    fronts: u8,
    /// Leave the cluster's files and logs in this new folder
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    #[command(flatten, next_help_heading = "On other machines")]
    elsewhere: Elsewhere,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("agreed").requires("start_at"))]
struct Elsewhere {
    /// Start no cluster: drive this one, which was made with `tally init --test-clock` and is up
    #[arg(long, value_name = "DIR", group = "agreed", conflicts_with_all = ["groups", "replicas", "fronts"])]
    deployment: Option<PathBuf>,
    /// Run nothing: write the clock plan that every machine of that deployment is to follow
    #[arg(long, value_name = "FILE", group = "agreed")]
    write_clock: Option<PathBuf>,
    /// When the phases begin, in Unix seconds
    #[arg(long, value_name = "TIME", requires = "agreed")]
    start_at: Option<u64>,
}

pub async fn run(args: Args) -> Result<()> {
    let Args { groups, replicas, fronts, history, keep, .. } = args;
    let workload = Workload::read(&args.workload)?.scaled(args.rate_scale)?;
    let target = match args.elsewhere {
        Elsewhere { write_clock: Some(path), start_at: Some(start_s), .. } => {
            return fleet::agreed_plan(&workload, start_s)?.write(path);
        }
        Elsewhere { deployment: Some(folder), start_at: Some(start_s), .. } => {
            Target::Running { deployment: Deployment::open(folder)?, start_s }
        }
        _ => Target::Local(Shape { groups, replicas, fronts }),
    };
    let write_report = |json: &[u8]| {
        let write = |path: &PathBuf| {
            fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
        };
        args.report.iter().try_for_each(write)
    };
    // A bad path should not cost a whole run, nor a run that fails leave an earlier one's report.
    write_report(b"{\"ok\": false}\n")?;
    let report =
        fleet::run(workload, Options { target, binaries: Binaries::current()?, history, keep }).await?;
    say!("{report}");
    write_report(&serde_json::to_vec_pretty(&report)?)?;
    ensure!(report.ok, "the run did not pass; docs/promises.md explains each check");
    Ok(())
}
