//! Serving many releases, of one job or of all that share a name, as one file or as their sum.

use std::{collections::HashMap, sync::Arc};

use axum::{
    Json,
    extract::{Path, RawQuery, State},
    response::{IntoResponse, Response},
};
use http::header::CONTENT_TYPE;
use protocol::CheckedJob;
use results::{Export, ExportQuery, Format, ReleaseReport, ReleaseSummary, Selection, SumQuery, charged};
use transport::Problem;

use super::{
    Shared, compute,
    releases::{report, unfit},
    room::Room,
    series::{Listed, Series},
};

/// The file is made in memory. A single release may have more, if its [`Room`] allows.
const MAX_ROWS: usize = 1_000_000;

pub(super) async fn export(
    State(shared): State<Shared>,
    Path((job, format)): Path<(String, String)>,
    RawQuery(query): RawQuery,
) -> Result<Response, Problem> {
    let format: Format = format.parse().map_err(|why| Problem::not_found("unknown_format", why))?;
    let query = ExportQuery::parse(&query.unwrap_or_default())?;
    let selection = query.selection;
    let begin = |jobs: &[Arc<CheckedJob>]| Ok(Export::new(jobs.iter().map(|it| &**it), query)?);
    let (export, not_out, room) =
        shared.fold(job, selection, begin, |export, job, report| export.add(job, report)).await?;
    let file = compute(move || Ok((export.finish(&not_out).ok_or_else(unfit)?.write(format), room))).await?.0;
    Ok(([(CONTENT_TYPE, format.media_type())], file).into_response())
}

pub(super) async fn sum(
    State(shared): State<Shared>,
    Path(job): Path<String>,
    RawQuery(query): RawQuery,
) -> Result<Response, Problem> {
    let query = SumQuery::parse(&query.unwrap_or_default())?;
    let (reports, not_out, _room) = shared.reports(job, query.selection).await?;
    compute(move || {
        Ok(Json(query.of(reports.iter().map(|(job, it)| (&**job, it)), &not_out)?).into_response())
    })
    .await
}

pub(super) async fn sums(
    State(shared): State<Shared>,
    Path((job, period)): Path<(String, String)>,
    RawQuery(query): RawQuery,
) -> Result<Response, Problem> {
    let period = period.parse().map_err(|why| Problem::not_found("unknown_period", why))?;
    let query = SumQuery::parse(&query.unwrap_or_default())?;
    let (reports, not_out, _room) = shared.reports(job, query.selection).await?;
    compute(move || {
        Ok(Json(query.per(period, reports.iter().map(|(job, it)| (&**job, it)), &not_out)?).into_response())
    })
    .await
}

/// Releases, each with its job.
pub(super) type Reports = Vec<(Arc<CheckedJob>, ReleaseReport)>;

impl Shared {
    /// The selected releases of `series` that are out, and the others.
    pub(super) async fn reports(
        &self,
        series: String,
        selection: Selection,
    ) -> Result<(Reports, Vec<ReleaseSummary>, Room), Problem> {
        let keep = |all: &mut Vec<_>, job: &Arc<CheckedJob>, report| {
            all.push((job.clone(), report));
            Some(())
        };
        self.fold(series, selection, |_| Ok(Vec::new()), keep).await
    }

    /// Adds each selected release of `series` that is out to what `begin` makes of its jobs, and lists the others.
    async fn fold<T: Send + 'static>(
        &self,
        series: String,
        selection: Selection,
        begin: impl FnOnce(&[Arc<CheckedJob>]) -> Result<T, Problem>,
        add: fn(&mut T, &Arc<CheckedJob>, ReleaseReport) -> Option<()>,
    ) -> Result<(T, Vec<ReleaseSummary>, Room), Problem> {
        let (mut room, reader) = (Room::wait().await?, self.clone());
        let (jobs, releases) =
            compute(move || reader.read_series(&series, |_, series| select(series, selection))).await?;
        let (mut all, mut rows, mut domains_of) = (begin(&jobs)?, 0, HashMap::new());
        let mut not_out = Vec::new();
        for release in releases {
            let (id, blob) = match charged(release.standing.clone()) {
                Ok(entry) => (entry.job, self.numbers(&entry).await?),
                Err(standing) => (release.job.id(), Err(standing)),
            };
            let Ok(blob) = blob.map_err(|standing| not_out.push(release.summary(standing))) else { continue };
            let domains = match domains_of.get(&id) {
                Some(domains) => Arc::clone(domains),
                None => Arc::new(self.domains(&release.job).await?),
            };
            domains_of = HashMap::from([(id, domains.clone())]);
            let context = self.context(&release).await?;
            (all, rows, room) = compute(move || {
                let report = report(&release, &domains, &blob, context, |rows| {
                    room.take(&release.job, &domains, rows)
                })?;
                if rows > 0 && rows + report.rows.len() > MAX_ROWS {
                    let detail =
                        format!("that is over {MAX_ROWS} rows; ask for fewer releases, with `from` and `to`");
                    return Err(Problem::bad_request("too_many_rows", detail));
                }
                let rows = rows + report.rows.len() + report.totals.len();
                add(&mut all, &release.job, report).ok_or_else(unfit)?;
                Ok((all, rows, room))
            })
            .await?;
        }
        Ok((all, not_out, room))
    }
}

/// The series' jobs that have releases of the chosen length, and the chosen releases.
fn select(series: &Series<'_>, selection: Selection) -> Result<(Vec<Arc<CheckedJob>>, Vec<Listed>), Problem> {
    let current = &series.current().job;
    let jobs = series.listed_jobs().map(|logged| logged.job.clone());
    let jobs: Vec<_> = jobs.filter(|job| selection.suits(job)).collect();
    if jobs.is_empty() {
        return Err(crate::api::no_such_length(current));
    }
    Ok((jobs, series.releases(|job, slots| selection.includes(job, slots))))
}
