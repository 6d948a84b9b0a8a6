//! Planning and creating jobs from SQL.

use std::sync::Arc;

use axum::{Extension, Json, body::Body, extract::State};
use protocol::Job;
use query::{Fleet, Schema, SqlError};
use question::Notes;
use transport::{Problem, StatusCode, read_body};

use super::{
    BODY_TIMEOUT, MAX_DOCUMENT_BYTES, Shared,
    auth::Caller,
    compute_plan,
    create::{self, Neighbours, check_name, prepare},
    parse_document,
};
use crate::api::{JobReport, NamedSql, Prospect, Query};

/// Bounds the work of one plan.
const MAX_JOBS_BEFORE: usize = 100;

pub(super) async fn fleet(State(shared): State<Shared>) -> Json<Fleet> {
    Json(shared.fleet())
}

pub(super) async fn plan(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<Prospect>, Problem> {
    shared.prospect(shared.read_query(body).await?, caller).await.map(Json)
}

pub(super) async fn create(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<JobReport>, Problem> {
    let job = admitted(shared.prospect(shared.read_query(body).await?, caller.clone()).await?)?;
    let _turn = create::ARRIVING.acquire().await;
    create::log(&shared, job, &caller).await
}

/// The job that would be logged, or else the refusal.
fn admitted(prospect: Prospect) -> Result<Job, Problem> {
    let refuse =
        |code, who, why| Err(Problem::new(StatusCode::CONFLICT, code, format!("{who} this job: {why}")));
    match prospect {
        Prospect::Mistake(mistake) => Err(Problem::bad_request("bad_sql", mistake)),
        // A job in SQL is meant for a real fleet, even in a test deployment.
        Prospect::Planned { job, plan, .. } => match (plan.phone.refusal, plan.servers.refusal) {
            (Some(why), _) => refuse("phones_would_refuse", "phones would refuse", why),
            (_, Some(why)) => refuse("too_costly", "the aggregators have no room for", why),
            (None, None) => Ok(*job),
        },
    }
}

/// Why a new deployment would refuse one of these `jobs`, if they were created in order at the Unix time `now`.
pub fn why_refused_by_any(jobs: Vec<NamedSql>, schema: &Schema, now: u64) -> Option<String> {
    let mut neighbours = Neighbours::none(now, schema);
    jobs.into_iter()
        .try_for_each(|job| neighbours.take(job, schema, "engineer"))
        .err()
        .map(|problem| problem.detail)
}

impl Neighbours {
    /// Adds this job, if creating it would succeed.
    fn take(
        &mut self,
        NamedSql { name, sql }: NamedSql,
        schema: &Schema,
        token: &str,
    ) -> Result<(), Problem> {
        let query = Query { name, sql, fleet: Fleet::default(), after: Vec::new() };
        let named = |it: Problem| Problem { detail: format!("{}: {}", query.name, it.detail), ..it };
        let job = prospect(&query, schema, self, token).and_then(admitted).map_err(named)?;
        self.add(prepare(job, self.trust())?.0);
        Ok(())
    }
}

impl Shared {
    fn fleet(&self) -> Fleet {
        Fleet { phones: self.groups.configuration().document.phones(), ..Fleet::default() }
    }

    /// One that gives no number of phones is about this deployment's.
    pub(super) async fn read_query(&self, body: Body) -> Result<Query, Problem> {
        let body = read_body(body, MAX_DOCUMENT_BYTES, BODY_TIMEOUT).await?;
        let mut query: Query = parse_document(&body)?;
        if parse_document::<serde_json::Value>(&body)?.pointer("/fleet/phones").is_none() {
            query.fleet.phones = self.fleet().phones;
        }
        Ok(query)
    }

    async fn prospect(&self, mut query: Query, caller: Caller) -> Result<Prospect, Problem> {
        if query.after.len() > MAX_JOBS_BEFORE {
            return Err(Problem::bad_request(
                "bad_json",
                format!("plan after at most {MAX_JOBS_BEFORE} jobs"),
            ));
        }
        let (schema, mut neighbours) = (Arc::new(self.schema().await?), self.neighbours().await?);
        // Each job takes a turn of its own, so that other requests get theirs, and the work ends if the caller hangs up.
        for earlier in std::mem::take(&mut query.after) {
            let (schema, token) = (schema.clone(), caller.0.clone());
            neighbours = compute_plan(&caller, move || {
                neighbours.take(earlier, &schema, &token)?;
                Ok(neighbours)
            })
            .await?;
        }
        let token = caller.0.clone();
        compute_plan(&caller, move || prospect(&query, &schema, &neighbours, &token)).await
    }
}

fn prospect(
    query: &Query,
    schema: &Schema,
    neighbours: &Neighbours,
    token: &str,
) -> Result<Prospect, Problem> {
    check_name(&query.name)?;
    let (job, is_logged) = match compile(query, schema, neighbours, token) {
        Ok(compiled) => compiled,
        Err(mistake) => return Ok(Prospect::Mistake(mistake)),
    };
    let (as_logged, _) = prepare(job.clone(), neighbours.trust())?;
    if neighbours.retired.contains(&as_logged.id()) {
        return Err(create::was_retired());
    }
    let others: Vec<_> = neighbours.jobs.iter().map(|other| Job::clone(other)).collect();
    let plan =
        query::plan(&job, schema, &query.fleet).map_err(|why| Problem::bad_request("bad_fleet", why))?;
    let mut plan = plan.beside(&as_logged, &others);
    plan.servers.refusal =
        plan.servers.refusal.or(neighbours.why_too_large(&as_logged).filter(|_| !is_logged));
    // The plan itself says when phones or aggregators have no room for the job. Only admission looks as far as renewals.
    if let Some(problem) = neighbours.admit(&as_logged).err().filter(|_| !is_logged) {
        let refusal = match &*problem.code {
            "phones_would_refuse" => &mut plan.phone.refusal,
            "too_costly" => &mut plan.servers.refusal,
            _ => return Err(problem),
        };
        let why = problem.detail.split_once(": ").map_or(&*problem.detail, |(_, why)| why);
        refusal.get_or_insert(format!("counting the jobs that renew themselves, {why}"));
    }
    let (sections, share_free) = (plan.sections(), neighbours.share_free_beside(&as_logged));
    Ok(Prospect::Planned { job: job.into(), sections, plan: plan.into(), share_free, is_logged })
}

/// The job that `query` describes, and whether it is logged already. Asking twice must not spend phones' privacy
/// twice, even if the day has turned in between, so the query is first tried at the start of each job of its name.
/// Unless the query names an owner, the job belongs to the `token` that creates it.
fn compile(
    query: &Query,
    schema: &Schema,
    neighbours: &Neighbours,
    token: &str,
) -> Result<(Job, bool), SqlError> {
    for twin in neighbours.jobs.iter().filter(|it| it.name == query.name && it.slots.end > neighbours.now) {
        let is_it =
            |job: &Job| prepare(job.clone(), neighbours.trust()).is_ok_and(|(it, _)| it.id() == twin.id());
        if let Some(job) = query::recompile(twin, &query.sql, schema).find(is_it) {
            return Ok((job, true));
        }
    }
    let job = query::compile(&query.name, &query.sql, schema, neighbours.earliest)?;
    let job = query::with_least_schema(job, schema, &neighbours.earlier_schemas);
    let notes = Notes::of(&job);
    let owner = if notes.owner.is_empty() { token.into() } else { notes.owner };
    Ok((Job { notes: Notes { owner, ..notes }.text(), ..job }, false))
}
