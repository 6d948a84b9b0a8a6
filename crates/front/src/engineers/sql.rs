//! Planning and creating jobs from SQL.

use axum::{Json, body::Body, extract::State};
use protocol::Job;
use query::{Schema, SqlError};
use transport::{Problem, StatusCode};

use super::{
    Shared, compute,
    create::{self, Neighbours, check_name, prepare},
    read_document,
};
use crate::api::{JobReport, Prospect, Query};

pub(super) async fn schema(State(shared): State<Shared>) -> Json<Schema> {
    Json(Schema::clone(&shared.schema))
}

pub(super) async fn plan(State(shared): State<Shared>, body: Body) -> Result<Json<Prospect>, Problem> {
    shared.prospect(read_document(body).await?).await.map(Json)
}

pub(super) async fn create(State(shared): State<Shared>, body: Body) -> Result<Json<JobReport>, Problem> {
    match shared.prospect(read_document(body).await?).await? {
        Prospect::Mistake(mistake) => Err(Problem::bad_request("bad_sql", mistake)),
        // A job in SQL is meant for a real fleet, even in a test deployment.
        Prospect::Planned { job, plan, .. } => {
            let refuse = |code, who, why| {
                Err(Problem::new(StatusCode::CONFLICT, code, format!("{who} this job: {why}")))
            };
            match (plan.phone.refusal, plan.servers.refusal) {
                (Some(why), _) => refuse("phones_would_refuse", "phones would refuse", why),
                (_, Some(why)) => refuse("too_costly", "the aggregators have no room for", why),
                (None, None) => create::log(&shared, *job).await,
            }
        }
    }
}

impl Shared {
    async fn prospect(&self, query: Query) -> Result<Prospect, Problem> {
        check_name(&query.name)?;
        let (schema, neighbours) = (self.schema.clone(), self.read(|catalog| Ok(self.neighbours(catalog)))?);
        compute(move || prospect(&query, &schema, &neighbours)).await
    }
}

fn prospect(query: &Query, schema: &Schema, neighbours: &Neighbours) -> Result<Prospect, Problem> {
    let (job, is_logged) = match compile(query, schema, neighbours) {
        Ok(compiled) => compiled,
        Err(mistake) => return Ok(Prospect::Mistake(mistake)),
    };
    let (as_logged, _) = prepare(job.clone(), neighbours.trust())?;
    let others: Vec<_> = neighbours.jobs.iter().map(|other| Job::clone(other)).collect();
    let plan =
        query::plan(&job, schema, &query.fleet).map_err(|why| Problem::bad_request("bad_fleet", why))?;
    let plan = plan.beside(&as_logged, &others);
    match neighbours.admit(&as_logged) {
        // The plan itself says when phones or aggregators have no room for the job.
        Err(problem) if !is_logged && !["phones_would_refuse", "too_costly"].contains(&&*problem.code) => {
            Err(problem)
        }
        _ => Ok(Prospect::Planned { job: job.into(), sections: plan.sections(), plan: plan.into() }),
    }
}

/// The job that `query` describes, and whether it is logged already. Asking twice must not spend phones' privacy
/// twice, even if the day has turned in between, so the query is first tried at the start of each job of its name.
fn compile(query: &Query, schema: &Schema, neighbours: &Neighbours) -> Result<(Job, bool), SqlError> {
    let starting = |earliest| query::compile(&query.name, &query.sql, schema, earliest);
    for twin in neighbours.jobs.iter().filter(|it| it.name == query.name && it.slots.end > neighbours.now) {
        let Ok(job) = starting(twin.slots.start) else { continue };
        if prepare(job.clone(), neighbours.trust()).is_ok_and(|(same, _)| same.id() == twin.id()) {
            return Ok((job, true));
        }
    }
    Ok((starting(neighbours.now.plus(1))?, false))
}
