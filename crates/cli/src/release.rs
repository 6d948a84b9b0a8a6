//! `tally release`.

use std::io::{IsTerminal, Write, stdout};

use anyhow::{Context, Result, ensure};
use front::api::{Estimate, ReleaseReport, ReleaseStanding, ReleaseSummary, Role};

use crate::{
    job,
    output::{self, date, length, period, say, table},
    target::Target,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a job's releases, past and to come
    List {
        /// The job's name, or the start of its id
        job: String,
        #[command(flatten)]
        target: Target,
    },
    /// Print a release's numbers, with 95% intervals
    Get {
        /// The job's name, or the start of its id
        job: String,
        /// The release's number in `tally release list` [default: the latest that is out]
        number: Option<usize>,
        /// How to print it
        #[arg(long, default_value = "table")]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Table,
    Csv,
    Json,
    /// The bytes that the ledger's entry names, for `tally audit release`
    Raw,
}

pub async fn run(command: Command) -> Result<()> {
    let (Command::List { job, target } | Command::Get { job, target, .. }) = &command;
    let client = target.client(Role::Reader)?;
    let job = job::find(&client, job).await?;
    let releases = client.releases(job.id).await?;
    let Command::Get { number, format, .. } = command else {
        say!("{}", listing(&releases));
        return Ok(());
    };
    let slots = choose(&releases, number)?.slots;
    let title = format!("{}, {}", job.name, period(slots));
    let report = client.release(job.id, slots).await.with_context(|| format!("no numbers for {title}"))?;
    match format {
        Format::Table => say!("{title}\n\n{}", as_table(&report)),
        Format::Json => say!("{}", serde_json::to_string_pretty(&report)?),
        Format::Raw => {
            ensure!(!stdout().is_terminal(), "a raw release is not text; send it to a file with `> FILE`");
            let mut output = stdout();
            output.write_all(&client.raw_release(job.id, slots).await?)?;
            output.flush()?;
        }
        Format::Csv => {
            say!("{}", as_csv(&report)?.trim_end_matches('\n'));
            notes(&report).for_each(|note| eprintln!("{note}"));
        }
    }
    Ok(())
}

fn listing(releases: &[ReleaseSummary]) -> String {
    let row = |(number, ReleaseSummary { slots, standing, hours_missed, .. }): (usize, &ReleaseSummary)| {
        let (from, to) = (date(slots.start.time()), date(slots.end.time()));
        let missed = if *hours_missed > 0 { format!("{hours_missed}h") } else { String::new() };
        vec![number.to_string(), from, to, length(slots.len()), standing.code().replace('_', " "), missed]
    };
    table(["NUMBER", "FROM (UTC)", "TO", "LENGTH", "STANDING", "NOT OFFERED"], (1..).zip(releases).map(row))
}

fn choose(releases: &[ReleaseSummary], number: Option<usize>) -> Result<&ReleaseSummary> {
    let Some(number) = number else {
        let out = releases.iter().filter(|release| release.standing == ReleaseStanding::Released);
        let latest = out.max_by_key(|release| (release.slots.end, release.slots.start));
        return latest
            .context("none of this job's releases is out; `tally release list` shows where each stands");
    };
    let release = number.checked_sub(1).and_then(|index| releases.get(index));
    release.with_context(|| format!("this job's releases are numbered 1 to {}", releases.len()))
}

pub fn as_table(report: &ReleaseReport) -> String {
    let heading = report.dimensions.iter().chain(report.columns.iter().map(|column| &column.name));
    let cell = |estimate: &Estimate| {
        vec![format!("{} ± {}", estimate.value, estimate.high.abs_diff(estimate.value))]
    };
    let numbers = table(heading.collect::<Vec<_>>(), rows(report, cell));
    let notes: String = notes(report).map(|note| format!("\n{note}")).collect();
    format!("{numbers}\n\n± is a 95% interval for the noise.{notes}")
}

fn as_csv(report: &ReleaseReport) -> Result<String> {
    let columns =
        report.columns.iter().flat_map(|column| ["", "_low", "_high"].map(|end| column.name.clone() + end));
    let mut csv = csv::Writer::from_writer(Vec::new());
    csv.write_record(report.dimensions.iter().cloned().chain(columns))?;
    for row in rows(report, |it| [it.value, it.low, it.high].map(|number| number.to_string()).into()) {
        csv.write_record(row)?;
    }
    Ok(String::from_utf8(csv.into_inner()?)?)
}

/// Only released cohorts have rows.
fn rows(report: &ReleaseReport, cells: fn(&Estimate) -> Vec<String>) -> impl Iterator<Item = Vec<String>> {
    (report.rows.iter()).map(move |row| {
        row.labels.iter().map(output::value).chain(row.estimates.iter().flat_map(cells)).collect()
    })
}

fn notes(report: &ReleaseReport) -> impl Iterator<Item = String> {
    let (missed, hours) = (report.hours_missed, report.slots.len());
    let partial = format!("Partial: for {missed} of these {hours} hours, phones were not offered the job.");
    withheld(report).into_iter().chain((missed > 0).then_some(partial))
}

fn withheld(ReleaseReport { withheld, threshold, rows, .. }: &ReleaseReport) -> Option<String> {
    let cohorts = withheld.saturating_add(rows.len() as u64);
    (*withheld > 0).then(|| {
        format!(
            "{withheld} of {cohorts} cohorts are withheld, having under about {threshold} uploads. \
             Their counts are unknown, not zero."
        )
    })
}
