//! `tally release`.

mod sync;
mod wait;
mod words;

use std::io::{ErrorKind, IsTerminal, Write, stdout};

use anyhow::{Context, Result, ensure};
use front::api::{self, Role, VerifiedJob, VerifiedRelease, VerifyingClient};
use jiff::{Timestamp, civil::DateTime, tz::TimeZone};
use protocol::{CheckedJob, Hash, Slot};
use results::{
    ExportQuery, Period, PeriodSum, Presented, ReleaseReport, ReleaseStanding, ReleaseSummary, Selection,
    Table,
};

use self::words::{Comparison, notes};
pub use self::words::{as_table, bounds};
use crate::{
    job,
    output::{self, date, harmless, length, one_line, period, say, table},
    target::{Folder, Target},
};

#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  tally release get warnings-by-region --wait
  tally release get warnings-by-region 3 --format csv
  tally release get new-model-trial --compare model_version=3,4
  tally release sum warnings-by-region --hours 24 --from 2030-01-01 --to 2030-02-01 --by region
  tally release sum warnings-by-region --hours 24 --per month --by
  tally release export warnings-by-region --hours 24 --format parquet > daily.parquet
  tally release sync warehouse/")]
pub enum Command {
    /// List a job's releases, past and to come
    ///
    /// A release is `open` until about an hour after its period ends, even if the period has not begun. MISSED is the
    /// number of its hours in which phones were not asked the job's question.
    List(List),
    /// Print a release's numbers, with 95% intervals
    Get(Get),
    /// Add up a job's releases, and print the sum with 95% intervals
    ///
    /// It is more precise than a sum of the printed numbers, whose errors do not all cancel. For a job that groups by
    /// event_date, it puts each day's instalments together, and --from and --to choose the days of the events.
    Sum(Sum),
    /// Print a job's releases as one table, for pandas, DuckDB or a spreadsheet
    Export(Export),
    /// Keep every job's releases in a folder, for a warehouse. Each run fetches only what is new or has changed
    ///
    /// A release is the file NAME/LENGTH/START-ID.FORMAT, with an export's columns. A job that groups by event_date has a
    /// file for each day of events. A file is rewritten when its marks or its instalments change.
    Sync(sync::Args),
    /// As the operator, declare lost the charged releases whose numbers no server has any more
    ///
    /// After a restore they would be `pending` for ever. Every front, aggregator and replica of the ledger must be running.
    /// It cannot be undone, so first bring back any newer disk that you have.
    GiveUp(Folder),
}

#[derive(clap::Args)]
pub struct List {
    /// A name, which covers every job that has had it, or the start of one job's id
    job: String,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct Get {
    /// A name, which covers every job that has had it, or the start of one job's id
    job: String,
    /// The release's number in `tally release list` [default: the latest that is out]
    number: Option<usize>,
    /// How to print it
    #[arg(long, default_value = "table", default_value_if("json", "true", "json"))]
    format: Format,
    /// The same as --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
    /// Print how the second value's cohorts differ from the first's, as in model_version=3,4
    #[arg(long, value_name = "COLUMN=A,B", conflicts_with_all = ["format", "json"])]
    compare: Option<Comparison>,
    /// If it is not out, wait until it is. With no number, wait until any is
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct Export {
    /// A name, which covers every job that has had it, or the start of one job's id
    job: String,
    /// csv, jsonl or parquet
    #[arg(long, default_value = "csv")]
    format: results::Format,
    #[command(flatten)]
    range: Range,
    /// Keep only these of the columns that the job groups by, and add up each release over the others
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',', num_args = 0..=1)]
    by: Option<Vec<String>>,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct Sum {
    /// A name, which covers every job that has had it, or the start of one job's id
    job: String,
    #[command(flatten)]
    range: Range,
    /// Keep only these of the columns that the job groups by, and add up over the others. With none, add up everything
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',', num_args = 0..=1)]
    by: Option<Vec<String>>,
    /// Print a sum for each week from Monday, or each calendar month, in UTC. A release counts where it starts
    #[arg(long, value_name = "week|month")]
    per: Option<Period>,
    /// Print how the second value's cohorts differ from the first's, as in model_version=3,4
    #[arg(long, value_name = "COLUMN=A,B", conflicts_with = "json")]
    compare: Option<Comparison>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, clap::Args)]
struct Range {
    /// The releases' length. Jobs of the name that have no such releases are left out [default: each job's shortest]
    #[arg(long)]
    hours: Option<u32>,
    /// Only releases that start then or later, such as 2027-01-31 or 2027-01-31T06:00. It is UTC unless it gives an offset
    #[arg(long, value_name = "TIME", value_parser = first_slot_from)]
    from: Option<u32>,
    /// Only releases that start before then
    #[arg(long, value_name = "TIME", value_parser = first_slot_from)]
    to: Option<u32>,
}

impl From<Range> for Selection {
    fn from(Range { hours, from, to }: Range) -> Self {
        Self { hours, from, to }
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Table,
    Csv,
    Json,
    Jsonl,
    Parquet,
    /// The bytes that the ledger's entry names, for `tally audit release`
    Raw,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::List(args) => list(args).await,
        Command::Get(args) => get(args).await,
        Command::Sum(args) => sum(args).await,
        Command::Export(args) => export(args).await,
        Command::Sync(args) => sync::run(args).await,
        Command::GiveUp(folder) => give_up(folder).await,
    }
}

async fn give_up(folder: Folder) -> Result<()> {
    let lost = deployment::Survey::of(&folder.open()?).await?.give_up_releases().await?;
    for entry in &lost {
        say!("{}  {}", entry.job.short(), period(entry.slots));
    }
    say!("Releases declared lost: {}", lost.len());
    Ok(())
}

async fn list(List { job, json, target }: List) -> Result<()> {
    let client = target.client(Role::Reader)?;
    let series = job::find(&client, &job).await?;
    let releases = target.verifying_client().await?.releases(&series).await?;
    if json {
        return output::json(&releases);
    }
    say!("{}", listing(&releases));
    Ok(())
}

async fn get(Get { job, number, format, compare, wait, target, .. }: Get) -> Result<()> {
    let client = target.client(Role::Reader)?;
    let job = job::find(&client, &job).await?;
    let releases =
        if wait { wait::until_out(&client, &job, number).await? } else { client.releases(&job).await? };
    let is_retired = client.job(&job).await?.summary.state == api::JobState::Retired;
    let &ReleaseSummary { job: id, slots, .. } = choose(&releases, number, is_retired)?;
    let verifying = target.verifying_client().await?;
    let verified = verifying.job(&job, id).await?;
    let (job, title) = (&verified.job, format!("{}, {}", one_line(&verified.job.name), period(slots)));
    let release = verifying.release(&verified, slots).await;
    let VerifiedRelease { report, raw, .. } = release.with_context(|| format!("no numbers for {title}"))?;
    let held_back = held_back(&target, &verifying, &verified, slots.end).await;
    if let Some(large) = held_back.filter(|it| it.is_large && !matches!(format, Format::Table)) {
        eprintln!("{}", words::held_back(large));
    }
    let format = match format {
        Format::Table => {
            let table = compare.map_or_else(|| Ok(as_table(&report)), |it| it.table(&report))?;
            let note = held_back
                .filter(|it| it.share > 0.0 || words::can_be_held_back(job))
                .map(|it| words::held_back(it) + "\n");
            // A name proves nothing: the operator can log another question under it.
            let (note, asked) = (note.unwrap_or_default(), job::definition(job));
            let lines = [bounds(job), words::instalment(job)].into_iter().flatten();
            let lines: String = lines.map(|it| one_line(&it) + "\n").collect();
            let text = format!("{title}\n\n{table}\n{lines}{note}\njob        {id}\n{asked}\n");
            return print(harmless(&text).as_bytes());
        }
        Format::Json => return output::json(&Presented::of(job, report)),
        Format::Raw => return print_binary(&raw),
        Format::Csv => results::Format::Csv,
        Format::Jsonl => results::Format::JsonLines,
        Format::Parquet => results::Format::Parquet,
    };
    notes(&report).for_each(|note| eprintln!("{note}"));
    let mut table = Table::default();
    table.add_rows(job, &report).context("the front's release does not fit its job")?;
    print_file(&table.write(format), format)
}

async fn sum(Sum { job, range, by, per, compare, json, target }: Sum) -> Result<()> {
    let series = job::find(&target.client(Role::Reader)?, &job).await?;
    let verifying = target.verifying_client().await?;
    let (releases, not_out) = verifying.reports(&series, range.into()).await?;
    let releases = Vec::from_iter(releases.iter().map(|(job, report)| (job, report)));
    let (job, _) = *releases.last().ok_or(results::SumError::Nothing)?;
    let ends = releases.iter().map(|(_, it)| (it.job, it.slots.end)).collect();
    warn_if_held_back(&target, &verifying, &series, ends).await?;
    let in_words = |report: &ReleaseReport, slots, what: String| {
        let table = compare.as_ref().map_or_else(|| Ok(as_table(report)), |it| it.table(report))?;
        anyhow::Ok(format!("{}, {}: {what}\n\n{table}\n", one_line(&job.name), period(slots)))
    };
    let Some(per) = per else {
        let report = results::sum(&releases, &not_out, by.as_deref(), range.into())?;
        if json {
            return output::json(&Presented::of(releases[0].0, report));
        }
        return print_sums(
            &in_words(
                &report,
                report.summed(&releases),
                format!("the sum of {} release(s)", releases.len()),
            )?,
            job,
        );
    };
    let (mut documents, mut tables) = (Vec::new(), Vec::new());
    for part in per.divide(&releases, &not_out, range.into()) {
        let PeriodSum { period: slots, is_whole, summed, sum } = part.sum(by.as_deref())?;
        tables.push(match &sum {
            Some(sum) => in_words(
                sum,
                summed.unwrap_or(slots),
                format!("{}a whole {per}", if is_whole { "" } else { "not " }),
            )?,
            None => format!("{}, {}: no release is out\n", one_line(&job.name), period(slots)),
        });
        let sum = sum.map(|it| Presented::of(part.releases[0].0, it));
        documents.push(PeriodSum { period: slots, is_whole, summed, sum });
    }
    if json { output::json(&documents) } else { print_sums(&tables.join("\n"), job) }
}

fn print_sums(tables: &str, job: &CheckedJob) -> Result<()> {
    let lacking = match query::days::ByDay::of(job) {
        Some(_) => {
            "A day's count is a lower bound for a week, while late phones still send it. Its rate is of those that have."
        }
        None => "A count is also a lower bound if its cohort was withheld from any of the releases.",
    };
    let limits: String = words::limits(job).map(|it| one_line(&it) + "\n").collect();
    print(harmless(&format!("{tables}{limits}{lacking}\n\n{}\n", job::definition(job))).as_bytes())
}

async fn export(Export { job, format, range, by, target }: Export) -> Result<()> {
    let client = target.client(Role::Reader)?;
    let series = job::find(&client, &job).await?;
    let mut job = client.job(&series).await?;
    let selection = Selection::from(range);
    let verifying = target.verifying_client().await?;
    let (table, out) = verifying.export(&series, ExportQuery { selection, by }).await?;
    print_file(&table.write(format), format)?;
    warn_if_held_back(&target, &verifying, &series, out.iter().map(|it| (it.job, it.slots.end)).collect())
        .await?;
    // A gap in a chart must not pass for a quiet hour.
    let mut gaps = client.releases(&series).await?;
    gaps.retain(|it| !matches!(it.standing, ReleaseStanding::Released | ReleaseStanding::Open));
    for ReleaseSummary { job: id, slots, standing, .. } in gaps {
        if job.summary.id != id {
            job = client.job(id).await?;
        }
        if selection.includes(&job.job, slots) {
            eprintln!("{} is left out: {}.", period(slots), standing.explanation());
        }
    }
    Ok(())
}

/// Of the latest day on which much was held back, among the releases that have these jobs and `ends`, oldest first.
async fn warn_if_held_back(
    target: &Target,
    verifying: &VerifyingClient,
    series: &str,
    mut ends: Vec<(Hash, Slot)>,
) -> Result<()> {
    ends.reverse();
    ends.dedup_by_key(|(job, end)| (*job, end.day()));
    for of_job in ends.chunk_by(|one, next| one.0 == next.0) {
        let job = verifying.job(series, of_job[0].0).await?;
        for (_, end) in of_job.iter().filter(|_| words::can_be_held_back(&job.job)) {
            let Some(found) = held_back(target, verifying, &job, *end).await else { return Ok(()) };
            if found.is_large {
                eprintln!("{}", words::held_back(found));
                return Ok(());
            }
            // A forecast is the same for all of a job's days.
            if found.measured_in.is_none() {
                break;
            }
        }
    }
    Ok(())
}

/// The numbers are worth having even if this fails, but a front must not hide a warning by making it fail.
async fn held_back(
    target: &Target,
    verifying: &VerifyingClient,
    job: &VerifiedJob,
    end: Slot,
) -> Option<query::HeldBack> {
    // Making `verifying` has already failed on a schema that cannot be used.
    let schema = target.folder.open().ok().and_then(|deployment| deployment.schema().ok()?);
    let held_back = verifying.held_back(job, end, schema.as_ref()).await;
    if let Err(why) = held_back
        && words::can_be_held_back(&job.job)
    {
        eprintln!("These counts may be too low. How many answers phones held back is not known: {why}.");
    }
    held_back.ok()
}

fn first_slot_from(time: &str) -> Result<u32> {
    let seconds = match time.parse::<Timestamp>() {
        Ok(exact) => exact.as_second(),
        Err(_) => {
            ensure!(!time.contains('['), "give the time zone as an offset, such as +01:00");
            time.parse::<DateTime>()?.to_zoned(TimeZone::UTC)?.timestamp().as_second()
        }
    };
    Ok(Slot::at(u64::try_from(seconds).unwrap_or(0).next_multiple_of(3600)).0)
}

fn print_file(file: &[u8], format: results::Format) -> Result<()> {
    match format {
        results::Format::Parquet => print_binary(file),
        _ if stdout().is_terminal() => print(harmless(&String::from_utf8_lossy(file)).as_bytes()),
        _ => print(file),
    }
}

fn print_binary(bytes: &[u8]) -> Result<()> {
    ensure!(!stdout().is_terminal(), "that format is not text; send it to a file with `> FILE`");
    print(bytes)
}

fn print(bytes: &[u8]) -> Result<()> {
    match stdout().write_all(bytes).and_then(|()| stdout().flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        written => written.context("cannot write the release"),
    }
}

fn listing(releases: &[ReleaseSummary]) -> String {
    let row = |(number, ReleaseSummary { slots, standing, hours_missed, .. }): (usize, &ReleaseSummary)| {
        let (from, to) = (date(slots.start.time()), date(slots.end.time()));
        let missed = if *hours_missed > 0 { format!("{hours_missed}h") } else { String::new() };
        let standing = standing.code().replace('_', " ");
        vec![number.to_string(), from, to, length(slots.len()), standing, missed]
    };
    table(["NUMBER", "FROM (UTC)", "TO", "LENGTH", "STANDING", "MISSED"], (1..).zip(releases).map(row))
}

/// A job that `is_retired` may have a last release in which no phone was asked.
fn choose(releases: &[ReleaseSummary], number: Option<usize>, is_retired: bool) -> Result<&ReleaseSummary> {
    let Some(number) = number else {
        let out = releases.iter().filter(|release| release.standing == ReleaseStanding::Released);
        let latest = out
            .max_by_key(|it| (!is_retired || it.hours_missed < it.slots.len(), it.slots.end, it.slots.start));
        return latest.context(match releases.iter().all(|it| it.standing.is_final()) {
            true => "none of this job's releases is out, and none will be; `tally release list` says why",
            false => "none of this job's releases is out; add --wait to wait for the first, or see where each stands with `tally release list`",
        });
    };
    let release = number.checked_sub(1).and_then(|index| releases.get(index));
    release.with_context(|| format!("this job's releases are numbered 1 to {}", releases.len()))
}
