//! Creating jobs, and saying where they stand.

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Json,
    body::Body,
    extract::{Path, State},
};
use bytes::Bytes;
use ledger_client::{Directory, Shelf};
use protocol::{Catalog, CheckedJob, Domain, Entry, Hash, Job, JobError, Layout, LoggedJob, Slot, decode};
use transport::{Problem, StatusCode};

use super::{Shared, ledger_down, read_document};
use crate::{
    api::{JobReport, JobState, JobSummary, move_long_lists_out},
    groups::Groups,
};

pub(super) async fn create(State(shared): State<Shared>, body: Body) -> Result<Json<JobReport>, Problem> {
    log(&shared, read_document(body).await?).await
}

/// Checks `job`, and logs it unless it is logged already.
pub(super) async fn log(shared: &Shared, mut job: Job) -> Result<Json<JobReport>, Problem> {
    let trust = shared.read(|catalog| Ok(catalog.trust().clone()))?;
    let lists = move_long_lists_out(&mut job);
    let job = Arc::new(job.check(&trust).map_err(bad_job)?);
    shared.check_listed_names(&job, &lists).await?;
    let id = job.id().to_string();
    if let Ok(report) = shared.describe(&id) {
        return Ok(report);
    }
    shared.read(|catalog| check_admissible(catalog, &shared.groups, &job))?;
    for list in lists {
        shared.ledger.put_blob(Shelf::Public, list).await.map_err(ledger_down)?;
    }
    shared.log(Entry::Job(Job::clone(&job))).await?;
    shared.describe(&id)
}

pub(super) async fn list(State(shared): State<Shared>) -> Result<Json<Vec<JobSummary>>, Problem> {
    shared.read(|catalog| {
        let jobs = catalog.in_log_order(catalog.jobs());
        Ok(Json(jobs.map(|(_, logged)| shared.summary(catalog, logged)).collect()))
    })
}

pub(super) async fn show(
    State(shared): State<Shared>,
    Path(id): Path<String>,
) -> Result<Json<JobReport>, Problem> {
    shared.describe(&id)
}

pub(super) async fn retire(
    State(shared): State<Shared>,
    Path(id): Path<String>,
) -> Result<Json<JobSummary>, Problem> {
    let retired = BTreeSet::from([shared.read_job(&id, |_, logged| Ok(logged.job.id()))?]);
    let changes = Directory { retired, ..Directory::default() };
    shared.ledger.amend(&changes).await.map_err(ledger_down)?;
    shared.groups.learn(changes);
    shared.read_job(&id, |catalog, logged| Ok(Json(shared.summary(catalog, logged))))
}

impl Shared {
    fn describe(&self, id: &str) -> Result<Json<JobReport>, Problem> {
        self.read_job(id, |catalog, logged| {
            Ok(Json(JobReport { summary: self.summary(catalog, logged), job: Job::clone(&logged.job) }))
        })
    }

    pub(super) fn summary(&self, catalog: &Catalog, logged: &LoggedJob) -> JobSummary {
        summary(catalog, logged, self.groups.is_retired(&logged.job.id()))
    }

    /// The job's own check cannot see names that are in a blob, whether stored already or still `at_hand`.
    async fn check_listed_names(&self, job: &Job, at_hand: &[Bytes]) -> Result<(), Problem> {
        for dimension in &job.dimensions {
            let Domain::Listed { blob, count } = &dimension.domain else { continue };
            let list = match at_hand.iter().find(|list| Hash::of(list) == *blob) {
                Some(list) => list.clone(),
                None => self.stored_file(blob).await?,
            };
            let names: Vec<String> = decode(&list).unwrap_or_default();
            if names.len() as u64 != *count || names.iter().collect::<BTreeSet<_>>().len() != names.len() {
                let detail =
                    format!("dimension {} is not a list of {count} different names", dimension.column);
                return Err(Problem::bad_request("bad_job", detail));
            }
        }
        Ok(())
    }
}

/// Refuses a job that phones could not be offered from start to end.
fn check_admissible(catalog: &Catalog, groups: &Groups, job: &Arc<CheckedJob>) -> Result<(), Problem> {
    let (first, now) = (job.slots.start, Slot::at(catalog.position().time()));
    if first < now {
        let detail = format!("the job's first hour is {} h in the past; start it later", now.0 - first.0);
        return Err(Problem::new(StatusCode::CONFLICT, "starts_in_past", detail));
    }
    let others = catalog.jobs().values().map(|logged| &logged.job).filter(|j| j.slots.overlaps(job.slots));
    let together: Vec<_> = others.filter(|other| !groups.is_retired(&other.id())).chain([job]).collect();
    // An upload is at its largest in an hour in which some job starts.
    let starts: BTreeSet<Slot> = together.iter().map(|other| other.slots.start.max(first)).collect();
    let running = |slot| together.iter().filter(|j| j.slots.contains(slot)).map(|j| Arc::clone(j)).collect();
    if starts.into_iter().any(|slot| Layout::new(running(slot)).is_none()) {
        let detail = "with the jobs already logged, an upload would be too large; lower `max_cohorts`, use \
                      fewer counters, or start after some of them end";
        return Err(Problem::new(StatusCode::CONFLICT, "upload_too_large", detail));
    }
    Ok(())
}

fn summary(catalog: &Catalog, logged: &LoggedJob, retired: bool) -> JobSummary {
    let (job, now) = (&logged.job, Slot::at(catalog.position().time()));
    JobSummary {
        id: job.id(),
        name: job.name.clone(),
        slots: job.slots,
        state: match now {
            _ if retired => JobState::Retired,
            now if now < job.slots.start => JobState::Scheduled,
            now if now < job.slots.end => JobState::Running,
            _ => JobState::Ended,
        },
        releases_scheduled: job.schedule().len(),
        releases_charged: logged.releases.len(),
        spending: spending::spending(job, logged.releases.values().map(|entry| (entry.slots, entry.share))),
    }
}

fn bad_job(error: JobError) -> Problem {
    Problem::bad_request("bad_job", error)
}
