//! The API's routes from which the console shows results, answered on this machine from verified jobs and releases.

use std::sync::Arc;

use anyhow::Result;
use axum::{
    Json, Router,
    extract::{Path, RawQuery, State},
    http::header::CONTENT_TYPE,
    response::IntoResponse,
    routing::{get, post},
};
use deployment::Deployment;
use front::api::{
    Client, Error, JobReport, NewRollout, Query, Seen, UnknownShare, VerifiedLog, VerifyingClient,
};
use protocol::{Endorsers, Hash, Slot, Slots, Trust};
use query::{HeldBack, Schema};
use results::{
    ExportQuery, Format, PeriodSum, Presented, PresentedSummary, RolloutReport, SumQuery, page_start,
    summed_by,
};
use transport::{BearerToken, Bytes, Problem, StatusCode};

use super::TIMEOUT;

/// A client, and what the deployment's `public/` folder says to trust.
struct Reader {
    client: Client,
    trust: Trust,
    log: VerifiedLog,
    schema: Option<Schema>,
    endorsers: Endorsers,
    distrusted: std::collections::BTreeSet<Hash>,
}

pub(super) fn router(deployment: &Deployment, token: BearerToken) -> Result<Router> {
    let reader = Reader {
        client: Client::new(deployment.fronts()?, deployment.tls()?, token).with_timeout(TIMEOUT),
        trust: deployment.trust()?,
        log: deployment.verified_log()?,
        schema: deployment.schema()?,
        endorsers: deployment.endorsers()?,
        distrusted: deployment.distrusted()?,
    };
    Ok(Router::new()
        .route("/api/schema", get(schema))
        .route("/api/alerts", get(alerts))
        .route("/api/sql/jobs", post(create))
        .route("/api/rollouts", post(start_rollout))
        .route("/api/rollouts/{job}", get(rollout))
        .route("/api/rollouts/{job}/stages", post(widen_rollout))
        .route("/api/rollouts/{job}/promote", post(promote_rollout))
        .route("/api/rollouts/{job}/back", post(roll_back))
        .route("/api/jobs/{job}", get(job))
        .route("/api/jobs/{job}/releases", get(releases))
        .route("/api/jobs/{job}/releases/{start}/{end}", get(release))
        .route("/api/jobs/{job}/sum", get(sum))
        .route("/api/jobs/{job}/sums/{period}", get(sums))
        .route("/api/jobs/{job}/held-back/{end}", get(held_back))
        .route("/api/jobs/{job}/export/{format}", get(export))
        .with_state(Arc::new(reader)))
}

async fn schema(State(reader): State<Arc<Reader>>) -> Result<Json<Schema>, Problem> {
    reader.client.schema_or(reader.schema.as_ref()).await.map(Json).map_err(as_problem)
}

async fn alerts(State(reader): State<Arc<Reader>>) -> Result<Json<Vec<results::Watched>>, Problem> {
    async { reader.verifying().await?.alerts().await }.await.map(Json).map_err(as_problem)
}

/// The front compiles the SQL, and could log another job in its place.
async fn create(
    State(reader): State<Arc<Reader>>,
    seen: Seen,
    body: Bytes,
) -> Result<Json<JobReport>, Problem> {
    let query: Query = parse(&body)?;
    let verify = async {
        let schema = reader.client.schema_for_jobs(reader.schema.as_ref()).await?;
        reader.client.having(seen).create_sql_job(&query).await?.verified_against(
            &query,
            &schema,
            &reader.trust,
        )
    };
    verify.await.map(Json).map_err(as_problem)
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
    RawQuery(query): RawQuery,
) -> Result<Json<Vec<PresentedSummary>>, Problem> {
    let from = page_start(&query.unwrap_or_default())?;
    let verify = async {
        let verifying = reader.verifying().await?;
        let releases = match from {
            Some(from) => verifying.releases_from(&series, from).await?,
            None => verifying.releases(&series).await?,
        };
        Ok(verifying.presented(releases).await)
    };
    verify.await.map(Json).map_err(as_problem)
}

async fn release(
    State(reader): State<Arc<Reader>>,
    Path((series, start, end)): Path<(String, u32, u32)>,
    RawQuery(query): RawQuery,
) -> Result<Json<Presented>, Problem> {
    let (client, slots) = (&reader.client, Slots { start: Slot(start), end: Slot(end) });
    let verify = async {
        let id = match series.parse() {
            Ok(id) => id,
            Err(_) => client.release(&series, slots).await?.job,
        };
        let verifying = reader.verifying().await?;
        let job = verifying.job(&series, id).await?;
        Ok((verifying.release(&job, slots).await?.report, job.job))
    };
    let (report, job) = verify.await.map_err(as_problem)?;
    Ok(Json(summed_by(&query.unwrap_or_default(), &job, report)?))
}

async fn sum(
    State(reader): State<Arc<Reader>>,
    Path(series): Path<String>,
    RawQuery(query): RawQuery,
) -> Result<Json<Presented>, Problem> {
    let query = SumQuery::parse(&query.unwrap_or_default())?;
    let verify = async { reader.verifying().await?.reports(&series, query.selection).await };
    let (reports, not_out) = verify.await.map_err(as_problem)?;
    Ok(Json(query.of(reports.iter().map(|(job, report)| (job, report)), &not_out)?))
}

async fn sums(
    State(reader): State<Arc<Reader>>,
    Path((series, period)): Path<(String, String)>,
    RawQuery(query): RawQuery,
) -> Result<Json<Vec<PeriodSum<Presented>>>, Problem> {
    let period = period.parse().map_err(|why| Problem::not_found("unknown_period", why))?;
    let query = SumQuery::parse(&query.unwrap_or_default())?;
    let verify = async { reader.verifying().await?.reports(&series, query.selection).await };
    let (reports, not_out) = verify.await.map_err(as_problem)?;
    Ok(Json(query.per(period, reports.iter().map(|(job, report)| (job, report)), &not_out)?))
}

async fn held_back(
    State(reader): State<Arc<Reader>>,
    Path((id, end)): Path<(Hash, u32)>,
) -> Result<Json<HeldBack>, Problem> {
    let verify = async {
        let verifying = reader.verifying().await.or(Err(UnknownShare::NotServed))?;
        let job = verifying.job(&id.to_string(), id).await.or(Err(UnknownShare::NotServed))?;
        verifying.held_back(&job, Slot(end), reader.schema.as_ref()).await
    };
    verify.await.map(Json).map_err(|why| Problem::new(StatusCode::CONFLICT, "no_estimate", why))
}

async fn export(
    State(reader): State<Arc<Reader>>,
    Path((series, format)): Path<(String, String)>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, Problem> {
    let format: Format = format.parse().map_err(|why| Problem::not_found("unknown_format", why))?;
    let query = ExportQuery::parse(&query.unwrap_or_default())?;
    let verifying = reader.verifying().await.map_err(as_problem)?;
    let (table, _) = verifying.export(&series, query).await.map_err(as_problem)?;
    Ok(([(CONTENT_TYPE, format.media_type())], table.write(format)))
}

type AboutRollout = Result<Json<RolloutReport>, Problem>;

async fn rollout(State(reader): State<Arc<Reader>>, Path(name): Path<String>) -> AboutRollout {
    reader.judged(&name, reader.client.rollout(&name).await).await
}

async fn start_rollout(State(reader): State<Arc<Reader>>, body: Bytes) -> AboutRollout {
    let new: NewRollout = parse(&body)?;
    reader.judged(&new.name, reader.client.start_rollout(&new).await).await
}

async fn widen_rollout(
    State(reader): State<Arc<Reader>>,
    Path(name): Path<String>,
    seen: Seen,
    body: Bytes,
) -> AboutRollout {
    reader.judged(&name, reader.client.having(seen).widen_rollout(&name, parse(&body)?).await).await
}

async fn promote_rollout(
    State(reader): State<Arc<Reader>>,
    Path(name): Path<String>,
    seen: Seen,
    body: Bytes,
) -> AboutRollout {
    reader.judged(&name, reader.client.having(seen).promote_rollout(&name, parse(&body)?).await).await
}

async fn roll_back(State(reader): State<Arc<Reader>>, Path(name): Path<String>, seen: Seen) -> AboutRollout {
    reader.judged(&name, reader.client.having(seen).roll_back(&name).await).await
}

fn parse<T: serde::de::DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    serde_json::from_slice(body).map_err(|why| Problem::bad_request("bad_json", why))
}

impl Reader {
    /// The pages show no verdict but one that is worked out here.
    async fn judged(&self, name: &str, served: Result<RolloutReport, Error>) -> AboutRollout {
        let verify = async {
            let served = served?;
            self.verifying().await?.rollout(name, served).await
        };
        verify.await.map(Json).map_err(as_problem)
    }

    async fn verifying(&self) -> Result<VerifyingClient, Error> {
        let client = VerifyingClient::new(self.client.clone(), self.log.clone(), self.endorsers.clone());
        Ok(client.await?.distrusting(self.distrusted.clone()).knowing(self.schema.clone()))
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
