//! Planning and creating jobs from SQL.

use axum::{Json, body::Body, extract::State};
use protocol::{Job, Slot};
use query::Schema;
use tokio::{sync::Semaphore, task::spawn_blocking};
use transport::{Problem, StatusCode};

use super::{Shared, jobs, read_document};
use crate::api::{JobReport, Prospect, Query, move_long_lists_out};

const MAX_NAME_BYTES: usize = 100;
/// Planning is the only slow sum that a front does, and phones need the processor more.
static PLANNER: Semaphore = Semaphore::const_new(1);

pub(super) async fn schema(State(shared): State<Shared>) -> Json<Schema> {
    Json(Schema::clone(&shared.schema))
}

pub(super) async fn plan(State(shared): State<Shared>, body: Body) -> Result<Json<Prospect>, Problem> {
    shared.prospect(read_document(body).await?).await.map(Json)
}

pub(super) async fn create(State(shared): State<Shared>, body: Body) -> Result<Json<JobReport>, Problem> {
    match shared.prospect(read_document(body).await?).await? {
        Prospect::Mistake(mistake) => Err(Problem::bad_request("bad_sql", mistake)),
        Prospect::Planned { job, plan, .. } => match plan.phone.refusal {
            Some(why) => {
                let detail = format!("phones would refuse this job: {why}");
                Err(Problem::new(StatusCode::CONFLICT, "phones_would_refuse", detail))
            }
            None => jobs::log(&shared, *job).await,
        },
    }
}

impl Shared {
    async fn prospect(&self, query: Query) -> Result<Prospect, Problem> {
        if query.name.trim().is_empty() || query.name.len() > MAX_NAME_BYTES {
            return Err(Problem::bad_request(
                "bad_name",
                format!("give the job a name of 1 to {MAX_NAME_BYTES} bytes"),
            ));
        }
        let (now, others) = self.read(|catalog| {
            let now = Slot::at(catalog.position().time());
            let live = catalog.jobs().values().map(|logged| &logged.job);
            let live = live.filter(|job| job.slots.end > now && !self.groups.is_retired(&job.id()));
            Ok((now, live.map(|job| Job::clone(job)).collect::<Vec<_>>()))
        })?;
        let (schema, turn) = (self.schema.clone(), PLANNER.acquire().await);
        let planning = spawn_blocking(move || {
            let _turn = turn;
            prospect(&query, &schema, now.plus(1), &others)
        });
        planning.await.map_err(|error| Problem::unavailable("planner_failed", error))?
    }
}

fn prospect(query: &Query, schema: &Schema, earliest: Slot, others: &[Job]) -> Result<Prospect, Problem> {
    let compile = |earliest| query::compile(&query.name, &query.sql, schema, earliest);
    // Asking twice must not spend phones' privacy twice, even if the day has turned in between.
    let twin = others.iter().find(|other| other.name == query.name);
    let job = match compile(twin.map_or(earliest, |twin| twin.slots.start)) {
        Ok(job) => job,
        Err(mistake) => return Ok(Prospect::Mistake(mistake)),
    };
    let mut as_logged = job.clone();
    move_long_lists_out(&mut as_logged);
    if twin.is_some_and(|twin| *twin != as_logged) {
        let detail = format!("another job named {} has not ended; choose another name", query.name);
        return Err(Problem::new(StatusCode::CONFLICT, "name_taken", detail));
    }
    let plan =
        query::plan(&job, schema, &query.fleet).map_err(|why| Problem::bad_request("bad_fleet", why))?;
    let plan = plan.beside(&as_logged, others);
    Ok(Prospect::Planned { job: job.into(), sections: plan.sections(), plan: plan.into() })
}
