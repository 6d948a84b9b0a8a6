//! The API's routes from which the console shows results, answered on this machine from verified jobs and releases.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::Result;
use axum::{
    Json, Router,
    extract::{Path, RawQuery, State},
    http::{
        HeaderMap,
        header::{AUTHORIZATION, CONTENT_TYPE},
    },
    response::IntoResponse,
    routing::get,
};
use deployment::Deployment;
use front::api::{
    Client, Error, Format, JobReport, ReleaseReport, ReleaseSummary, Selection, VerifyingClient,
};
use protocol::{Endorsers, Job, Slot, Slots, Trust};
use rustls::ClientConfig;
use transport::{Problem, StatusCode};

/// All from the deployment's `public/` folder.
struct Public {
    fronts: Vec<String>,
    tls: Arc<ClientConfig>,
    trust: Trust,
    endorsers: Endorsers,
}

pub(super) fn router(deployment: &Deployment) -> Result<Router> {
    let public = Public {
        fronts: deployment.fronts()?,
        tls: deployment.tls()?,
        trust: deployment.trust()?,
        endorsers: deployment.endorsers()?,
    };
    Ok(Router::new()
        .route("/api/jobs/{job}", get(job))
        .route("/api/jobs/{job}/releases", get(releases))
        .route("/api/jobs/{job}/releases/{start}/{end}", get(release))
        .route("/api/jobs/{job}/export/{format}", get(export))
        .with_state(Arc::new(public)))
}

/// True numbers would still mislead under another job's question.
async fn job(
    State(public): State<Arc<Public>>,
    Path(series): Path<String>,
    headers: HeaderMap,
) -> Result<Json<JobReport>, Problem> {
    let client = public.client(&headers)?;
    let verify = async {
        let claimed = client.job(&series).await?;
        let verified = public.verifying(client.clone()).await?.job(&series, claimed.summary.id).await?;
        Ok(JobReport { job: Job::clone(&verified.job), ..claimed })
    };
    verify.await.map(Json).map_err(as_problem)
}

/// The console asks for each release by its job's id, so those must be of the job or name that it shows.
async fn releases(
    State(public): State<Arc<Public>>,
    Path(series): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Vec<ReleaseSummary>>, Problem> {
    let client = public.client(&headers)?;
    let verify = async {
        let (listed, verifying) = (client.releases(&series).await?, public.verifying(client.clone()).await?);
        for id in listed.iter().map(|release| release.job).collect::<BTreeSet<_>>() {
            verifying.job(&series, id).await?;
        }
        Ok(listed)
    };
    verify.await.map(Json).map_err(as_problem)
}

async fn release(
    State(public): State<Arc<Public>>,
    Path((series, start, end)): Path<(String, u32, u32)>,
    headers: HeaderMap,
) -> Result<Json<ReleaseReport>, Problem> {
    let (client, slots) = (public.client(&headers)?, Slots { start: Slot(start), end: Slot(end) });
    let verify = async {
        let claimed = client.release(&series, slots).await?;
        let verifying = public.verifying(client.clone()).await?;
        let job = verifying.job(&series, claimed.job).await?;
        verifying.release(&job, slots, claimed.hours_missed, claimed.hours_unconfirmed).await
    };
    Ok(Json(verify.await.map_err(as_problem)?.report))
}

async fn export(
    State(public): State<Arc<Public>>,
    Path((series, format)): Path<(String, String)>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let format: Format = format.parse().map_err(|why| Problem::not_found("unknown_format", why))?;
    let (client, selection) = (public.client(&headers)?, Selection::parse(&query.unwrap_or_default())?);
    let verifying = public.verifying(client).await.map_err(as_problem)?;
    let table = verifying.export(&series, selection).await.map_err(as_problem)?;
    Ok(([(CONTENT_TYPE, format.media_type())], table.write(format)))
}

impl Public {
    /// With the token that the browser sent.
    fn client(&self, headers: &HeaderMap) -> Result<Client, Problem> {
        let token =
            headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.strip_prefix("Bearer ")?.parse().ok());
        let token =
            token.ok_or_else(|| Problem::new(StatusCode::UNAUTHORIZED, "no_token", "sign in first"))?;
        Ok(Client::new(self.fronts.clone(), self.tls.clone(), token))
    }

    async fn verifying(&self, client: Client) -> Result<VerifyingClient, Error> {
        VerifyingClient::new(client, self.trust.clone(), self.endorsers.clone()).await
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
