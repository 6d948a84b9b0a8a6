//! `tally fleet`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use deployment::{Binaries, Core, Deployment, Shape};
use fleet::{Options, Schedule, Share, Target, Workload};

use crate::{files, output::say, switch::Switch};

#[derive(clap::Args)]
pub struct Args {
    /// Phones, analysts and faults, as workloads/README.md describes them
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
    /// Groups of aggregators [default: 1]
    #[arg(long)]
    groups: Option<u8>,
    /// Aggregators in each group: 3 or 5 [default: 3]
    #[arg(long)]
    replicas: Option<u8>,
    #[arg(long, hide = true)]
    core: Option<Core>,
    /// Fronts [default: 1]
    #[arg(long)]
    fronts: Option<u8>,
    /// Whether there is an issuer, and uploads need its tokens
    #[arg(long, default_value = "on")]
    tokens: Switch,
    /// Whether phones go through relays, one for each front. With --deployment, through those that it has
    #[arg(long, default_value = "on")]
    relay: Switch,
    /// It has no effect, and is taken because workload files quote it
    #[arg(long, hide = true)]
    checkpoint_bytes: Option<u64>,
    /// For how many days a token is good [default: 16]
    #[arg(long, value_name = "DAYS")]
    days_per_token: Option<protocol::RunLength>,
    /// Leave the cluster's files and logs in this new folder
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Faults")]
    faults: Faults,
    #[command(flatten, next_help_heading = "On other machines")]
    elsewhere: Elsewhere,
}

#[derive(clap::Args)]
struct Faults {
    /// Add faults drawn from this seed. It also draws the cluster's sizes, where they are not given
    #[arg(long, value_name = "SEED", conflicts_with = "agreed")]
    random_faults: Option<u32>,
    /// The mean time between them
    #[arg(long, value_name = "SECONDS", default_value_t = 2.0, requires = "random_faults")]
    fault_every: f64,
    /// Have one of them wipe most of a group's disks
    // This and `roll_back` are off by default, since they go beyond the minority that P1 covers, and the judge must
    // then excuse some lost releases. Turn them on to test that such a loss is reported, and never released short. That
    // gain was not measured. See journal/fault-campaign.md and journal/what-lost-disks-excuse.md.
    #[arg(long, requires = "random_faults")]
    lose_majority: bool,
    /// Have one of them restore all of a group's disks from a backup, and some phones retry hours late
    #[arg(long, requires = "random_faults")]
    roll_back: bool,
    /// Fail too if a group gives no receipt for this long with no fault in force
    #[arg(long, value_name = "SECONDS")]
    recover_within: Option<f64>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("agreed").requires("start_at"))]
struct Elsewhere {
    /// Start no cluster: drive this one, which was made with `tally init --test-clock` and is up
    #[arg(long, value_name = "DIR", group = "agreed", conflicts_with_all = ["groups", "replicas", "core", "fronts", "tokens", "checkpoint_bytes", "days_per_token"])]
    deployment: Option<PathBuf>,
    /// Run nothing: write the clock plan that every machine of that deployment is to follow
    #[arg(long, value_name = "FILE", group = "agreed")]
    write_clock: Option<PathBuf>,
    /// When the phases begin, in Unix seconds
    #[arg(long, value_name = "TIME", requires = "agreed")]
    start_at: Option<u64>,
    /// Play only this share of the phones, from 0. Share 0 is also the engineers and the analysts
    #[arg(long, value_name = "N", requires_all = ["deployment", "shares", "history"], conflicts_with = "write_clock")]
    share: Option<u32>,
    /// How many shares there are. `tally check` judges their histories together
    #[arg(long, value_name = "N", requires = "share")]
    shares: Option<u32>,
}

pub async fn run(args: Args) -> Result<()> {
    let Args { groups, replicas, fronts, days_per_token, history, keep, .. } = args;
    let Faults {
        random_faults,
        fault_every: every_s,
        lose_majority: loses_majority,
        roll_back,
        recover_within,
    } = args.faults;
    let relay = args.relay.is_on();
    let schedule =
        random_faults.map(|seed| Schedule { seed, every_s, loses_majority, rolls_back: roll_back });
    let mut workload = Workload::read(&args.workload)?.scaled(args.rate_scale)?;
    let target = match args.elsewhere {
        Elsewhere { write_clock: Some(path), start_at: Some(start_s), .. } => {
            return fleet::agreed_plan(&workload, start_s)?.write(path);
        }
        Elsewhere { deployment: Some(folder), start_at: Some(start_s), share, shares, .. } => {
            let share = Share::new(share.unwrap_or(0), shares.unwrap_or(1))?;
            Target::Running { deployment: Deployment::open(folder)?, start_s, share }
        }
        _ => {
            let usual = schedule.as_ref().map(Schedule::cluster).unwrap_or_default();
            let shape = Shape {
                relays: if relay { fronts.unwrap_or(usual.fronts) } else { 0 },
                groups: groups.unwrap_or(usual.groups),
                replicas: replicas.unwrap_or(usual.replicas),
                fronts: fronts.unwrap_or(usual.fronts),
                tokens: args.tokens.is_on(),
            };
            if let Some(schedule) = &schedule {
                ensure!(shape.groups > 0 && shape.replicas > 0, "there must be some aggregators");
                workload = workload.with_faults(schedule, shape)?;
            }
            Target::Local { shape, days_per_token }
        }
    };
    let write_report = |json: &[u8]| args.report.iter().try_for_each(|path| files::write(path, json));
    // A bad path should not cost a whole run, nor a run that fails leave an earlier one's report.
    write_report(b"{\"ok\": false}\n")?;
    let report = fleet::run(
        workload,
        Options { target, relay, binaries: Binaries::current()?, history, keep, served: Default::default() },
    )
    .await?;
    say!("{report}");
    write_report(&serde_json::to_vec_pretty(&report)?)?;
    ensure!(report.ok != Some(false), "the run did not pass; lab/checker/README.md explains each check");
    report.demand_healing()?;
    recover_within.map_or(Ok(()), |limit_s| report.demand_recovery(limit_s))
}
