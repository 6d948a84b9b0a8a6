//! Serving many releases of one job as one file.

use std::collections::HashSet;

use axum::{
    extract::{Path, RawQuery, State},
    response::{IntoResponse, Response},
};
use http::header::CONTENT_TYPE;
use protocol::{Job, Slots};
use tokio::task::spawn_blocking;
use transport::Problem;

use super::{
    Shared,
    releases::{charged, unfit},
};
use crate::{
    api::{Format, Selection, Table},
    phones::stopping,
};

/// The file is made in memory. A single release may have more.
const MAX_ROWS: usize = 1_000_000;

pub(super) async fn export(
    State(shared): State<Shared>,
    Path((id, format)): Path<(String, String)>,
    RawQuery(query): RawQuery,
) -> Result<Response, Problem> {
    let format: Format = format.parse().map_err(|why| Problem::not_found("unknown_format", why))?;
    let selection = parse(&query.unwrap_or_default())?;
    let (job, entries): (_, Vec<_>) = shared.read_job(&id, |catalog, logged| {
        let wanted = select(&logged.job, selection)?;
        let schedule = logged.job.schedule().into_iter().filter(|release| wanted.contains(&release.slots));
        let entries = schedule.filter_map(|release| charged(catalog.standing(logged, &release)).ok());
        Ok((logged.job.clone(), entries.collect()))
    })?;
    let (domains, mut releases, mut rows) = (shared.domains(&job).await?, Vec::new(), 0);
    for entry in entries {
        let Ok(blob) = shared.numbers(&entry).await? else { continue };
        let release = shared.report(&job, &domains, entry.slots, &blob)?;
        rows += release.rows.len();
        if rows > MAX_ROWS && !releases.is_empty() {
            let detail =
                format!("that is over {MAX_ROWS} rows; ask for fewer releases, with `from` and `to`");
            return Err(Problem::bad_request("too_many_rows", detail));
        }
        releases.push(release);
    }
    // Batches of uploads are sent from this runtime too.
    let file = spawn_blocking(move || Some(Table::new(&job, &releases)?.write(format))).await;
    let file = file.map_err(|_| stopping())?;
    Ok(([(CONTENT_TYPE, format.media_type())], file.ok_or_else(unfit)?).into_response())
}

fn parse(query: &str) -> Result<Selection, Problem> {
    let bad =
        || Problem::bad_request("bad_query", "the parameters are `hours`, `from` and `to`, each a number");
    let mut selection = Selection::default();
    for pair in query.split('&').filter(|pair| !pair.is_empty()) {
        let (parameter, number) = match pair.split_once('=') {
            Some(("hours", number)) => (&mut selection.hours, number),
            Some(("from", number)) => (&mut selection.from, number),
            Some(("to", number)) => (&mut selection.to, number),
            _ => return Err(bad()),
        };
        if parameter.replace(number.parse().map_err(|_| bad())?).is_some() {
            return Err(bad());
        }
    }
    Ok(selection)
}

fn select(job: &Job, selection: Selection) -> Result<HashSet<Slots>, Problem> {
    selection.of(job).ok_or_else(|| {
        let lengths: Vec<_> = job.releases.iter().map(|kind| kind.length.to_string()).collect();
        Problem::not_found(
            "unknown_release",
            format!("this job's releases are {} hours long", lengths.join(" or ")),
        )
    })
}
