//! `tally job`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use front::api::{Client, JobReport, JobState, JobSummary, Role, move_long_lists_out};
use phone::Limits;
use protocol::{Condition, Domain, Entry, Job, ReleaseKind, Rows, Slot, Test, Trust, Value};

use crate::{
    job_file::JobFile,
    output::{self, date, length, period, say, table},
    target::Target,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Log a job, for good. Unless its file says when, it starts on the next hour
    Create {
        /// A job file, such as those in examples/jobs/
        file: PathBuf,
        /// Check it and show its noise, but do not log it
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        target: Target,
    },
    /// List every job
    List {
        #[command(flatten)]
        target: Target,
    },
    /// Show a job's terms, its noise, and what it has spent
    Show {
        /// Its name, or the start of its id
        job: String,
        #[command(flatten)]
        target: Target,
    },
    /// Stop collecting for a job, for good. What was collected is still released on its schedule
    Retire {
        /// Its name, or the start of its id
        job: String,
        #[command(flatten)]
        target: Target,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { file, dry_run, target } => create(&file, dry_run, &target).await,
        Command::List { target } => list(&target.client(Role::Reader)?).await,
        Command::Retire { job, target } => {
            let client = target.client(Role::Engineer)?;
            let name = client.retire_job(find(&client, &job).await?.id).await?.name;
            say!("{name} is retired: phones stop answering it with the next offer.");
            say!(
                "`tally release list{} {job}` shows how much of each release was collected.",
                target.folder.option()
            );
            Ok(())
        }
        Command::Show { job, target } => {
            let client = target.client(Role::Reader)?;
            show(&client.job(find(&client, &job).await?.id).await?);
            Ok(())
        }
    }
}

/// The newest job with this name, or else the only one whose id starts so.
pub async fn find(client: &Client, wanted: &str) -> Result<JobSummary> {
    let jobs = client.jobs().await?;
    if let Some(job) = jobs.iter().rfind(|job| job.name == wanted) {
        return Ok(job.clone());
    }
    match jobs.iter().filter(|job| job.id.to_string().starts_with(wanted)).collect::<Vec<_>>()[..] {
        [job] => Ok(job.clone()),
        [] => bail!("no job is named {wanted} or has such an id; `tally job list` shows them"),
        _ => bail!("several jobs' ids start with {wanted}; give more digits"),
    }
}

async fn create(path: &Path, dry_run: bool, target: &Target) -> Result<()> {
    let unusable = || format!("{} is not a usable job", path.display());
    let file = JobFile::read(path).with_context(unusable)?;
    let client = target.client(Role::Engineer)?;
    let next_hour = Slot::at(client.time().await?.witnessed_time).plus(1);
    let job = file.compile(next_hour).with_context(unusable)?;
    let mut others = client.jobs().await?;
    others.retain(|other| other.slots.overlaps(job.slots) && other.state != JobState::Retired);

    // Giving the command twice must not spend phones' privacy twice, even if the hour has turned in between.
    if let Some(twin) = others.iter().rfind(|other| other.name == job.name) {
        let mut same = file.compile(twin.slots.start)?;
        move_long_lists_out(&mut same);
        if Entry::Job(same).id() != twin.id {
            bail!("another job named {} runs {}; choose another name", job.name, period(twin.slots));
        }
        say!("This job is logged already.\n");
        show(&client.job(twin.id).await?);
        return Ok(());
    }
    let trust = target.folder.open()?.trust()?;
    check_phones_would_answer(&job, &others, &client, &trust).await?;
    warn_of_little_room(job.clone(), &trust)?;
    if dry_run {
        show_terms(&job);
        say!("\nPhones would answer this job. It was not logged.");
    } else {
        show(&client.create_job(&job).await?);
        say!("\nLogged. Follow it with: tally release list{} {}", target.folder.option(), job.name);
    }
    Ok(())
}

async fn check_phones_would_answer(
    job: &Job,
    others: &[JobSummary],
    client: &Client,
    trust: &Trust,
) -> Result<()> {
    let mut checked = Vec::new();
    for other in others {
        checked.push(client.job(other.id).await?.job);
    }
    let mut job = job.clone();
    move_long_lists_out(&mut job);
    Limits::default().would_accept(&*job.check(trust)?, &checked).context("phones would refuse this job")
}

async fn list(client: &Client) -> Result<()> {
    let jobs = client.jobs().await?;
    if jobs.is_empty() {
        say!("There are no jobs. `tally job create` makes one.");
        return Ok(());
    }
    let row = |job: &JobSummary| {
        vec![
            job.id.short(),
            job.name.clone(),
            state(job).to_owned(),
            date(job.slots.start.time()),
            length(job.slots.len()),
            format!("{} of {}", job.releases_charged, job.releases_scheduled),
            job.spending
                .map_or("no noise".into(), |it| format!("{:.2} of {}", it.epsilon_spent, it.budget.epsilon)),
        ]
    };
    let heading = ["ID", "NAME", "STATE", "STARTS (UTC)", "LASTS", "RELEASES", "EPSILON SPENT"];
    say!("{}", table(heading, jobs.iter().map(row)));
    Ok(())
}

/// Only the engineer knows how many phones to expect.
fn warn_of_little_room(mut job: Job, trust: &Trust) -> Result<()> {
    move_long_lists_out(&mut job);
    let job = job.check(trust)?;
    if let Some(room) = job.schedule().iter().filter_map(|release| job.room_in(release)).min() {
        say!(
            "With so many cohorts, a release has room for {room} uploads, counting those with nothing to say."
        );
        say!(
            "One that gets more is reported as too large. For more room, lower `max_cohorts` or use fewer cohorts.\n"
        );
    }
    Ok(())
}

fn show(JobReport { summary, job }: &JobReport) {
    say!("id         {}", summary.id);
    say!(
        "state      {}, {} of {} releases made",
        state(summary),
        summary.releases_charged,
        summary.releases_scheduled
    );
    if let Some(spending) = summary.spending {
        say!("epsilon    {:.2} spent, {:.2} left", spending.epsilon_spent, spending.epsilon_left);
    }
    show_terms(job);
}

fn show_terms(job: &Job) {
    say!("name       {}", job.name);
    say!("collects   {}", period(job.slots));
    let rows = if job.rows == Rows::Warnings { "warnings" } else { "check-ins" };
    say!("counts     {rows}{}", filter(&job.filter));
    for dimension in &job.dimensions {
        say!("by         {} ({})", dimension.column, domain(&dimension.domain));
    }
    for counter in &job.counters {
        say!(
            "counter    {}: up to {} in a cohort of one upload{}",
            counter.name,
            counter.cap,
            filter(&counter.filter)
        );
    }
    say!(
        "bounds     an upload names up to {} cohort(s); those under k = {} are withheld",
        job.max_cohorts,
        job.k
    );
    match job.budget {
        Some(budget) => {
            say!("privacy    epsilon {}, delta {:e}, over the job's life", budget.epsilon, budget.delta)
        }
        None => say!("privacy    none: this is a test job without noise"),
    }
    let counters = job.counters.iter().map(|counter| counter.name.as_str());
    let noise = ["uploads"].into_iter().chain(counters).map(|name| format!("NOISE IN {name}"));
    let heading: Vec<_> =
        ["RELEASE", "SHARE", "UPLOADS TO APPEAR"].map(String::from).into_iter().chain(noise).collect();
    say!("\n{}", table(heading, job.releases.iter().filter_map(noise_row)));
}

/// At its worst: for the release of this kind that touches most days.
fn noise_row(kind: &ReleaseKind) -> Option<Vec<String>> {
    let (_, calibration) = kind.calibrations.last_key_value()?;
    let terms =
        [format!("every {}", length(kind.length)), kind.share.to_string(), calibration.threshold.to_string()];
    let noise = calibration.variances.iter().map(|variance| format!("sd {:.1}", (*variance as f64).sqrt()));
    Some(terms.into_iter().chain(noise).collect())
}

fn state(job: &JobSummary) -> &'static str {
    match job.state {
        JobState::Scheduled => "scheduled",
        JobState::Running => "running",
        JobState::Ended => "ended",
        JobState::Retired => "retired",
    }
}

fn domain(domain: &Domain) -> String {
    match domain {
        Domain::Names(names) if names.len() <= 8 => names.join(", "),
        Domain::Range { first, count } => {
            format!("{first} to {}", i128::from(*first) + i128::from(*count) - 1)
        }
        names => format!("{} names", names.size()),
    }
}

fn filter(conditions: &[Condition]) -> String {
    let list = |values: &[Value]| values.iter().map(output::value).collect::<Vec<_>>().join(" or ");
    let describe = |Condition { column, test }: &Condition| match test {
        Test::In(values) => format!(", where {column} is {}", list(values)),
        Test::NotIn(values) => format!(", where {column} is not {}", list(values)),
        Test::Between(low, high) => format!(", where {column} is {low} to {high}"),
    };
    conditions.iter().map(describe).collect()
}
