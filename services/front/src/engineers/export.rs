//! Serving many releases, of one job or of all that share a name, as one file.

use std::{collections::HashMap, sync::Arc};

use axum::{
    extract::{Path, RawQuery, State},
    response::{IntoResponse, Response},
};
use http::header::CONTENT_TYPE;
use protocol::CheckedJob;
use transport::Problem;

use super::{
    Shared, compute,
    releases::{charged, report, unfit},
    room::Room,
    series::{Listed, Series},
};
use crate::api::{Format, Selection, Table};

/// The file is made in memory. A single release may have more, if its [`Room`] allows.
const MAX_ROWS: usize = 1_000_000;

pub(super) async fn export(
    State(shared): State<Shared>,
    Path((job, format)): Path<(String, String)>,
    RawQuery(query): RawQuery,
) -> Result<Response, Problem> {
    let format: Format = format.parse().map_err(|why| Problem::not_found("unknown_format", why))?;
    let (selection, reader) = (Selection::parse(&query.unwrap_or_default())?, shared.clone());
    let mut room = Room::wait().await?;
    let (jobs, releases) =
        compute(move || reader.read_series(&job, |_, series| select(series, selection))).await?;
    let (mut table, mut domains_of) = (Table::default(), HashMap::new());
    jobs.iter().for_each(|job| table.add_columns(job));
    for release in releases {
        let Ok(entry) = charged(release.standing.clone()) else { continue };
        let Ok(blob) = shared.numbers(&entry).await? else { continue };
        let domains = match domains_of.get(&entry.job) {
            Some(domains) => Arc::clone(domains),
            None => Arc::new(shared.domains(&release.job).await?),
        };
        domains_of = HashMap::from([(entry.job, domains.clone())]);
        let marks = shared.marks(&release).await?;
        (table, room) = compute(move || {
            let report =
                report(&release, &domains, &blob, marks, |rows| room.take(&release.job, &domains, rows))?;
            if table.rows() > 0 && table.rows() + report.rows.len() > MAX_ROWS {
                let detail =
                    format!("that is over {MAX_ROWS} rows; ask for fewer releases, with `from` and `to`");
                return Err(Problem::bad_request("too_many_rows", detail));
            }
            table.add_rows(&release.job, &report).ok_or_else(unfit)?;
            Ok((table, room))
        })
        .await?;
    }
    let file = compute(move || Ok((table.write(format), room))).await?.0;
    Ok(([(CONTENT_TYPE, format.media_type())], file).into_response())
}

/// The series' jobs that have releases of the chosen length, and the chosen releases.
fn select(series: &Series<'_>, selection: Selection) -> Result<(Vec<Arc<CheckedJob>>, Vec<Listed>), Problem> {
    let current = &series.current().job;
    let jobs = series.jobs.iter().map(|logged| logged.job.clone());
    let jobs: Vec<_> = jobs.filter(|job| selection.suits(job)).collect();
    if jobs.is_empty() {
        return Err(Selection::no_such_length(current));
    }
    Ok((jobs, series.releases(|job, slots| selection.includes(job, slots))))
}
