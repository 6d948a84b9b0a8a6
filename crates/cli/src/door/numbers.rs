//! The API's routes from which the console shows results, answered on this machine from verified jobs and releases.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::Result;
use axum::{
    Json, Router,
    extract::{Path, RawQuery, State},
    http::header::CONTENT_TYPE,
    response::IntoResponse,
    routing::get,
};
use deployment::Deployment;
use front::api::{
    Client, Error, Format, JobReport, ReleaseReport, ReleaseSummary, Selection, VerifyingClient,
};
use protocol::{Endorsers, Slot, Slots, Trust};
use transport::{BearerToken, Problem, StatusCode};

use super::TIMEOUT;

/// A client, and what the deployment's `public/` folder says to trust.
struct Reader {
    client: Client,
    trust: Trust,
    endorsers: Endorsers,
    distrusted: std::collections::BTreeSet<protocol::Hash>,
}

pub(super) fn router(deployment: &Deployment, token: BearerToken) -> Result<Router> {
    let reader = Reader {
        client: Client::new(deployment.fronts()?, deployment.tls()?, token).with_timeout(TIMEOUT),
        trust: deployment.trust()?,
        endorsers: deployment.endorsers()?,
        distrusted: deployment.distrusted()?,
    };
    Ok(Router::new()
        .route("/api/jobs/{job}", get(job))
        .route("/api/jobs/{job}/releases", get(releases))
        .route("/api/jobs/{job}/releases/{start}/{end}", get(release))
        .route("/api/jobs/{job}/export/{format}", get(export))
        .with_state(Arc::new(reader)))
}

/// True numbers would still mislead under another job's question.
async fn job(
    State(reader): State<Arc<Reader>>,
    Path(series): Path<String>,
) -> Result<Json<JobReport>, Problem> {
    let verify = async { reader.client.job(&series).await?.verified(&series, &reader.trust) };
    verify.await.map(Json).map_err(as_problem)
}

/// The console asks for each release by its job's id, so those must be of the job or name that it shows.
async fn releases(
    State(reader): State<Arc<Reader>>,
    Path(series): Path<String>,
) -> Result<Json<Vec<ReleaseSummary>>, Problem> {
    let client = &reader.client;
    let verify = async {
        let (listed, verifying) = (client.releases(&series).await?, reader.verifying().await?);
        for id in listed.iter().map(|release| release.job).collect::<BTreeSet<_>>() {
            verifying.job(&series, id).await?;
        }
        Ok(listed)
    };
    verify.await.map(Json).map_err(as_problem)
}

async fn release(
    State(reader): State<Arc<Reader>>,
    Path((series, start, end)): Path<(String, u32, u32)>,
) -> Result<Json<ReleaseReport>, Problem> {
    let (client, slots) = (&reader.client, Slots { start: Slot(start), end: Slot(end) });
    let verify = async {
        let claimed = client.release(&series, slots).await?;
        let verifying = reader.verifying().await?;
        let job = verifying.job(&series, claimed.job).await?;
        verifying.release(&job, slots, claimed.hours_missed, claimed.hours_uneven).await
    };
    Ok(Json(verify.await.map_err(as_problem)?.report))
}

async fn export(
    State(reader): State<Arc<Reader>>,
    Path((series, format)): Path<(String, String)>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, Problem> {
    let format: Format = format.parse().map_err(|why| Problem::not_found("unknown_format", why))?;
    let selection = Selection::parse(&query.unwrap_or_default())?;
    let verifying = reader.verifying().await.map_err(as_problem)?;
    let table = verifying.export(&series, selection).await.map_err(as_problem)?;
    Ok(([(CONTENT_TYPE, format.media_type())], table.write(format)))
}

impl Reader {
    async fn verifying(&self) -> Result<VerifyingClient, Error> {
        let client = VerifyingClient::new(self.client.clone(), self.trust.clone(), self.endorsers.clone());
        Ok(client.await?.distrusting(self.distrusted.clone()))
    }
}

fn as_problem(error: Error) -> Problem {
    match error {
        Error::Refused(problem) => problem,
        Error::Unreachable(why) => Problem::unavailable("no_front", format!("no front answers ({why})")),
        Error::Garbled(_) => Problem::new(StatusCode::BAD_GATEWAY, "garbled", error),
        Error::Unattested(_) => Problem::new(StatusCode::BAD_GATEWAY, "unattested", error),
    }
}
