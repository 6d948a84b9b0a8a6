//! Rollouts. Their stages are the jobs of one name, so a later stage is an amendment, and to roll back is to retire the name.
//!
//! A *candidate* is a logged model that the configuration keeps out of offers. Promotion ends that.

use std::sync::Arc;

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, State},
};
use configuration::Change;
use protocol::{Catalog, CheckedJob, Hash};
use query::rollout::{first_stage, next_stage};
use question::{Aim, Notes, Stage};
use transport::{Problem, StatusCode};

use super::{
    Shared, compute_plan,
    create::{self, Neighbours, check_name},
    jobs, ledger_down, read_document,
    sql::as_new,
    teams::Caller,
};
use crate::api::{JobState, NewRollout, NextStage, RolloutReport, RolloutState, Selection, StageReport};

/// The latest rollout of one name.
struct Rollout {
    stages: Vec<Arc<CheckedJob>>,
    last: Arc<CheckedJob>,
    stage: Stage,
    state: RolloutState,
}

type Answer = Result<Json<RolloutReport>, Problem>;

pub(super) async fn show(State(shared): State<Shared>, Path(name): Path<String>) -> Answer {
    let Rollout { stages, last, state, .. } = shared.rollout(&name)?;
    let mut reports = Vec::new();
    for job in stages {
        let keep = |all: &mut Vec<_>, _: &Arc<CheckedJob>, report| {
            all.push(report);
            Some(())
        };
        let (releases, _) =
            shared.fold(job.id().to_string(), Selection::default(), |_| Vec::new(), keep).await?;
        reports.extend(StageReport::of(&job, &releases));
    }
    Ok(Json(RolloutReport::of(last.name.clone(), state, reports)))
}

pub(super) async fn start(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Answer {
    let NewRollout { name, sql, model, percent, higher_is_better } = read_document(body).await?;
    check_name(&name)?;
    shared.catch_up().await?;
    let (neighbours, candidate) = shared.read(|catalog| {
        let logged = catalog.in_log_order(catalog.models()).find(|(_, it)| it.version == model);
        Ok((shared.neighbours(catalog), *logged.ok_or_else(no_candidate)?.0))
    })?;
    let (owner, own_name) = (caller.clone(), name.clone());
    let job = compute_plan(move || {
        let schema =
            (neighbours.schema)().ok_or_else(|| refusal("the deployment's schema cannot be read"))?;
        let job = query::compile(&own_name, &sql, &schema, neighbours.next_midnight())
            .map_err(|why| Problem::bad_request("bad_sql", why.render(&own_name, &sql)))?;
        let job = first_stage(&job, Stage { candidate, percent }, Aim { model, higher_is_better });
        as_new(job.map_err(|why| Problem::bad_request("bad_rollout", why))?, false, &neighbours, &owner)
    })
    .await?;
    // The day may have turned since the first try.
    let is_repeat = shared.rollout(&name).is_ok_and(|it| {
        it.is_live()
            && (&it.last.question, &it.last.notes, it.last.budget) == (&job.question, &job.notes, job.budget)
    });
    if !is_repeat {
        _ = create::log(&shared, job, &caller).await?;
    }
    show(State(shared), Path(name)).await
}

pub(super) async fn widen(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> Answer {
    let NextStage { percent } = read_document(body).await?;
    shared.catch_up().await?;
    let rollout = shared.rollout(&name)?;
    if !rollout.is_live() {
        return Err(refusal("this rollout is over; `tally rollout start` begins another"));
    }
    if rollout.stage.percent != percent {
        let neighbours = shared.read(|catalog| Ok(shared.neighbours(catalog)))?;
        let job =
            next_stage(&rollout.last, percent, neighbours.next_midnight().max(rollout.last.slots.start));
        let job = job.map_err(|why| Problem::bad_request("bad_rollout", why))?;
        _ = create::log(&shared, as_new(job, true, &neighbours, &caller)?, &caller).await?;
    }
    show(State(shared), Path(name)).await
}

pub(super) async fn promote(
    State(shared): State<Shared>,
    caller: Extension<Caller>,
    Path(name): Path<String>,
) -> Answer {
    shared.catch_up().await?;
    let Rollout { stage, state, .. } = shared.rollout(&name)?;
    match state {
        RolloutState::RolledBack => return Err(refusal("this rollout was rolled back")),
        RolloutState::Promoted => {}
        _ => _ = shared.read(|catalog| shared.check_candidate(catalog, &stage.candidate))?,
    }
    // In this order, so that no phone goes back to the old model in between.
    shared.ledger.change(&Change::OfferModel(stage.candidate)).await.map_err(ledger_down)?;
    _ = jobs::retire(State(shared.clone()), caller, Path(name.clone())).await?;
    show(State(shared), Path(name)).await
}

pub(super) async fn back(
    State(shared): State<Shared>,
    caller: Extension<Caller>,
    Path(name): Path<String>,
) -> Answer {
    shared.catch_up().await?;
    if shared.rollout(&name)?.state == RolloutState::Promoted {
        return Err(refusal("its model is promoted already; `tally model retire` takes that back"));
    }
    _ = jobs::retire(State(shared.clone()), caller, Path(name.clone())).await?;
    show(State(shared), Path(name)).await
}

impl Rollout {
    fn is_live(&self) -> bool {
        matches!(self.state, RolloutState::Scheduled | RolloutState::Running)
    }
}

impl Shared {
    /// Refuses `job` if it would give phones a model that it may not, by whatever route it came.
    pub(super) fn check_stage(
        &self,
        job: &CheckedJob,
        neighbours: &Neighbours,
        caller: &Caller,
    ) -> Result<(), Problem> {
        let candidate = |job: &CheckedJob| Stage::of(job).map(|it| it.candidate);
        let mut namesakes =
            neighbours.jobs.iter().filter(|it| it.name == job.name && it.slots.end > neighbours.now);
        if namesakes.any(|it| candidate(it) != candidate(job)) {
            return Err(refusal(
                "a rollout cannot share its name with another job; end that one first, or choose another name",
            ));
        }
        let Some(stage) = Stage::of(job) else { return Ok(()) };
        if !caller.is_publisher {
            return Err(Problem::new(
                StatusCode::FORBIDDEN,
                "wrong_role",
                "only a publisher can give phones a model",
            ));
        }
        let (version, notes) =
            (self.read(|catalog| self.check_candidate(catalog, &stage.candidate))?, Notes::of(job));
        if notes.renews || notes.rollout.is_none_or(|aim| aim.model != version) {
            return Err(refusal("a stage's notes name its candidate's version, and it does not renew"));
        }
        let described = question::Value::Integer(version.into());
        if (neighbours.schema)().and_then(|it| it.may_describe("model_version", &described)) == Some(false) {
            return Err(refusal(
                "apps would pass over this model, since the schema's model_version cannot hold its version",
            ));
        }
        let is_rival = |it: &&Arc<CheckedJob>| {
            it.name != job.name && neighbours.amended.slots(it).overlaps(job.slots) && Stage::of(it).is_some()
        };
        match neighbours.jobs.iter().find(is_rival) {
            Some(rival) => {
                Err(refusal(&format!("phones take part in one rollout at a time; end {} first", rival.name)))
            }
            None => Ok(()),
        }
    }

    /// Returns the version of the model `id`, if that could take the place of the one that phones run.
    fn check_candidate(&self, catalog: &Catalog, id: &Hash) -> Result<u32, Problem> {
        let config = self.groups.configuration();
        let is_held = |id: &Hash| config.document.candidates.contains(id);
        let mut models = catalog.models().iter().filter(|(id, _)| !config.retired.contains(id));
        let newest = models.clone().filter(|(id, _)| !is_held(id)).map(|(_, it)| it.version).max();
        let (_, model) = models.find(|(it, _)| *it == id && is_held(id)).ok_or_else(no_candidate)?;
        match newest {
            Some(newest) if newest < model.version => Ok(model.version),
            _ => Err(refusal(
                "phones must have a model to compare it with, and its version must be above theirs",
            )),
        }
    }

    fn rollout(&self, name: &str) -> Result<Rollout, Problem> {
        let missing = || Problem::not_found("no_such_rollout", "the latest job of that name is no rollout");
        self.read_series(name, |_, series| {
            let last = series.jobs.last().filter(|it| it.job.name == name).ok_or_else(missing)?.job.clone();
            let stage = Stage::of(&last).ok_or_else(missing)?;
            let jobs = series.jobs.iter().copied();
            let jobs = Vec::from_iter(
                jobs.filter(|it| Stage::of(&it.job).is_some_and(|it| it.candidate == stage.candidate)),
            );
            let states =
                Vec::from_iter(self.summaries(series.log, jobs.iter().copied()).iter().map(|it| it.state));
            let config = self.groups.configuration();
            let state = match states.last() {
                _ if config.retired.contains(&stage.candidate) => RolloutState::RolledBack,
                _ if !config.document.candidates.contains(&stage.candidate) => RolloutState::Promoted,
                _ if states.contains(&JobState::Running) => RolloutState::Running,
                Some(JobState::Scheduled) => RolloutState::Scheduled,
                Some(JobState::Retired) => RolloutState::RolledBack,
                _ => RolloutState::Ended,
            };
            Ok(Rollout { stages: jobs.iter().map(|it| it.job.clone()).collect(), last, stage, state })
        })
    }
}

fn no_candidate() -> Problem {
    refusal("that model is not a candidate; `tally model publish --candidate` logs one")
}

fn refusal(detail: &str) -> Problem {
    Problem::new(StatusCode::CONFLICT, "cannot_roll_out", detail)
}
