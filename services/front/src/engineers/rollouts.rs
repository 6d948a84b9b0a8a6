//! Rollouts. Their stages are the jobs of one name, so a later stage is an amendment, and to roll back is to retire them.
//!
//! A *candidate* is a logged model that the configuration keeps out of offers. Promotion ends that.

mod admitting;
pub(super) mod stopping;

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, State},
};
use configuration::Change;
use protocol::{CheckedJob, Hash, Job, Slot};
use query::{
    Circumstances,
    rollout::{self, Request, RolloutError},
    verdict::Verdict,
};
use question::{Notes, Rollout, Stage};
use results::{Evidence, ReleaseStanding, RolloutReport, RolloutState, StageReport};
use transport::{Problem, StatusCode};

use super::{
    Shared, compute, compute_plan,
    create::{self, Neighbours, check_name, prepare},
    ledger_down, read_document,
    series::Series,
    sql::as_new,
    teams::Caller,
};
use crate::api::{JobState, NewRollout, NextStage, Promotion};

/// The latest rollout of one name.
struct Logged {
    /// Oldest first. There is at least one.
    stages: Vec<Arc<CheckedJob>>,
    /// What the last is.
    stage: Stage,
    state: RolloutState,
    /// Those of its jobs that have not ended and are not retired, with those that measure its rates.
    live: BTreeSet<Hash>,
    /// How many releases all its jobs have had.
    releases: usize,
}

type Answer = Result<Json<RolloutReport>, Problem>;

pub(super) async fn show(State(shared): State<Shared>, Path(name): Path<String>) -> Answer {
    Ok(Json(shared.judge(&shared.rollout(&name)?).await?.0))
}

pub(super) async fn start(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Answer {
    let new: NewRollout = read_document(body).await?;
    check_name(&new.name)?;
    shared.catch_up().await?;
    let candidate = shared.read(|catalog| {
        let logged = catalog.in_log_order(catalog.models()).find(|(_, it)| it.version == new.model);
        Ok(*logged.ok_or_else(admitting::no_candidate)?.0)
    })?;
    let (name, schema, neighbours) = (new.name.clone(), shared.schema().await?, shared.neighbours().await?);
    let (others, owner) = (neighbours.clone(), caller.clone());
    let jobs = compute_plan(&caller, move || first_jobs(new, candidate, &schema, &others, &owner)).await?;
    match shared.rollout(&name).ok().filter(|it| it.state.is_live()) {
        None => shared.log_together(jobs, neighbours, &caller).await?,
        // The day may have turned since the first try.
        Some(_) if jobs.iter().all(|job| neighbours.jobs.iter().any(|it| asks_the_same(it, job))) => {}
        Some(_) => {
            return Err(refusal("a rollout of that name is under way; widen it, or take it back first"));
        }
    }
    shared.show_to(&caller, name).await
}

pub(super) async fn widen(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> Answer {
    let NextStage { percent } = read_document(body).await?;
    let rollout = shared.own_rollout(&caller, &name).await?;
    if !rollout.state.is_live() || shared.judge(&rollout).await?.0.verdict.stops() {
        return Err(refusal("this rollout is over; `tally rollout start` begins another"));
    }
    if rollout.stage.percent != percent {
        let (neighbours, last) = (shared.neighbours().await?, rollout.last());
        let start = neighbours.next_midnight().max(last.slots.start);
        // Each stage gives its rates a whole term. They do not depend on the percentage, so one that starts then will do.
        let rates = rates_of(last).into_iter().filter_map(|name| neighbours.newest.get(&name));
        let mut jobs = Vec::new();
        for job in rates.filter(|it| it.slots.start != start).chain([last]) {
            let job = rollout::for_stage(job, percent, start).map_err(bad_rollout)?;
            jobs.push(as_new(job, true, &neighbours, &caller)?);
        }
        shared.log_together(jobs, neighbours, &caller).await?;
    }
    shared.show_to(&caller, name).await
}

pub(super) async fn promote(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> Answer {
    let Promotion { force } = read_document(body).await?;
    let rollout = shared.own_rollout(&caller, &name).await?;
    if rollout.state != RolloutState::Promoted {
        shared.read(|catalog| shared.check_candidate(catalog, &rollout.stage.candidate))?;
        let obstacle = match (rollout.state, force) {
            (_, true) => None,
            (RolloutState::RolledBack, _) => Some("this rollout was rolled back".into()),
            _ => match shared.judge(&rollout).await?.0.verdict {
                Verdict::Better => None,
                other => Some(format!("its verdict is {}, and not better", other.code())),
            },
        };
        if let Some(obstacle) = obstacle {
            let detail = format!("{obstacle}; to promote its model all the same, force it (--force)");
            return Err(Problem::new(StatusCode::CONFLICT, "not_better", detail));
        }
        // Before its stages are retired, so that no phone goes back to the old model in between.
        shared.ledger.change(&Change::OfferModel(rollout.stage.candidate)).await.map_err(ledger_down)?;
        tracing::info!(name, force, token = caller.name, "promoted a model");
    }
    shared.end(rollout).await?;
    shared.show_to(&caller, name).await
}

pub(super) async fn back(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> Answer {
    let rollout = shared.own_rollout(&caller, &name).await?;
    if rollout.state == RolloutState::Promoted {
        return Err(refusal("its model is promoted already; `tally model retire` takes that back"));
    }
    shared.end(rollout).await?;
    tracing::info!(name, token = caller.name, "rolled a model back");
    shared.show_to(&caller, name).await
}

/// Those of a `new` rollout, in the order in which they are logged.
fn first_jobs(
    new: NewRollout,
    candidate: Hash,
    schema: &query::Schema,
    neighbours: &Neighbours,
    caller: &Caller,
) -> Result<Vec<Job>, Problem> {
    let NewRollout { name, sql, guards, model, percent, higher_is_better } = new;
    let (sql, stage) = ([vec![sql], guards].concat(), Stage { candidate, percent });
    let request = Request { name: &name, sql: &sql, higher_is_better: &higher_is_better, model, stage };
    let circumstances =
        Circumstances { parts: neighbours.circumstances.parts, ..neighbours.next_midnight().into() };
    let jobs = rollout::jobs(&request, schema, circumstances).map_err(|why| match why {
        RolloutError::Sql(0, why) => Problem::bad_request("bad_sql", why.render(&name, &sql[0])),
        RolloutError::Sql(at, why) => {
            Problem::bad_request("bad_sql", why.render(&format!("guard {at}"), &sql[at]))
        }
        other => bad_rollout(other),
    })?;
    let complete = |job: Job| {
        // A request that failed half way may have left one that measures a rate.
        let is_left_over =
            |it: &Arc<CheckedJob>| it.name == job.name && neighbours.to_amend(&it.name).is_ok();
        let amend = Stage::of(&job).is_none() && neighbours.jobs.iter().any(is_left_over);
        as_new(query::with_least_schema(job, schema, &neighbours.earlier_schemas), amend, neighbours, caller)
    };
    jobs.into_iter().map(complete).collect()
}

fn asks_the_same(one: &Job, other: &Job) -> bool {
    (&one.name, &one.question, one.budget, Notes::of(one).rollout)
        == (&other.name, &other.question, other.budget, Notes::of(other).rollout)
}

/// The names of the jobs that measure the rates of a `stage`.
fn rates_of(stage: &Job) -> BTreeSet<String> {
    Notes::of(stage).rollout.into_iter().flat_map(|it| it.rates).map(|it| it.job).collect()
}

impl Logged {
    fn last(&self) -> &Arc<CheckedJob> {
        self.stages.last().expect("a rollout has a stage")
    }
}

impl Shared {
    /// Refuses `series` if it is a stage or a rate of a rollout that is under way, whose jobs must end together.
    pub(super) fn refuse_part_of_rollout(&self, series: &str) -> Result<(), Problem> {
        let stages = self.read_series(series, |catalog, series| {
            let job = &series.current().job;
            let running = catalog.jobs_ending_after(Slot::at(catalog.position().time())).map(|it| &it.job);
            let has_it = |it: &&Arc<CheckedJob>| it.name == job.name || rates_of(it).contains(&job.name);
            let stages =
                running.filter(|it| Rollout::of(job).is_some() && Stage::of(it).is_some()).filter(has_it);
            Ok(BTreeSet::from_iter(stages.map(|it| it.name.clone())))
        })?;
        match stages.iter().find(|name| self.rollout(name).is_ok_and(|it| it.state.is_live())) {
            Some(name) => Err(refusal(&format!(
                "that job is part of a rollout; `tally rollout back {name}` ends it all"
            ))),
            None => Ok(()),
        }
    }

    fn rollout(&self, name: &str) -> Result<Logged, Problem> {
        let missing = || Problem::not_found("no_such_rollout", "the latest job of that name is no rollout");
        self.read_series(name, |catalog, series| {
            let last = *series.jobs.last().filter(|it| it.job.name == name).ok_or_else(missing)?;
            let stage = Stage::of(&last.job).ok_or_else(missing)?;
            let is_its = |job: &Job| Rollout::of(job).is_some_and(|it| it.candidate == stage.candidate);
            let before =
                |job: &Job| series.jobs.iter().copied().find(|it| Some(it.job.id()) == Notes::of(job).amends);
            let stages = std::iter::successors(Some(last), |it| before(&it.job).filter(|it| is_its(&it.job)));
            let stages = Vec::from_iter(Vec::from_iter(stages).into_iter().rev());
            let rates =
                rates_of(&last.job).into_iter().filter_map(|it| Series::find(catalog, &it, |_| false));
            let rates = Vec::from_iter(rates.flat_map(|it| it.jobs).filter(|it| is_its(&it.job)));
            let all = self.summaries(catalog, stages.iter().chain(&rates).copied());
            let (config, states) =
                (self.groups.configuration(), Vec::from_iter(all.iter().map(|it| it.state)));
            let state = match states[stages.len() - 1] {
                _ if config.retired.contains(&stage.candidate) => RolloutState::RolledBack,
                _ if !config.document.candidates.contains(&stage.candidate) => RolloutState::Promoted,
                _ if states[..stages.len()].contains(&JobState::Running) => RolloutState::Running,
                JobState::Scheduled => RolloutState::Scheduled,
                JobState::Retired => RolloutState::RolledBack,
                _ => RolloutState::Ended,
            };
            let live = all.iter().filter(|it| matches!(it.state, JobState::Scheduled | JobState::Running));
            Ok(Logged {
                stages: stages.iter().map(|it| it.job.clone()).collect(),
                stage,
                state,
                live: live.map(|it| it.id).collect(),
                releases: all.iter().map(|it| it.releases_charged).sum(),
            })
        })
    }

    /// As it stands at the ledger, if the `caller` may change it.
    async fn own_rollout(&self, caller: &Caller, name: &str) -> Result<Logged, Problem> {
        self.catch_up().await?;
        let rollout = self.rollout(name)?;
        caller.require_owner(name, &Notes::of(rollout.last()).team).map(|()| rollout)
    }

    async fn show_to(&self, caller: &Caller, name: String) -> Answer {
        Ok(Json(self.judge(&self.own_rollout(caller, &name).await?).await?.0))
    }

    /// Also returns whether some release is on its way.
    async fn judge(&self, rollout: &Logged) -> Result<(RolloutReport, bool), Problem> {
        let (mut stages, mut is_waiting) = (Vec::new(), false);
        for (at, job) in rollout.stages.iter().cloned().enumerate() {
            let until: Option<Slot> = rollout.stages.get(at + 1).map(|it| it.slots.start);
            let mut evidence = Evidence::new();
            for (series, selection) in StageReport::sources(&job, until) {
                let (out, not_out, _) = self.reports(series.clone(), selection).await?;
                is_waiting |= not_out.iter().any(|it| it.standing == ReleaseStanding::Pending);
                evidence.insert(series, (out, not_out));
            }
            stages.extend(compute(move || Ok(StageReport::of(&job, until, &evidence))).await?);
        }
        Ok((RolloutReport::of(rollout.last().name.clone(), rollout.state, stages), is_waiting))
    }

    /// Logs `jobs` in order, unless some of them could not join the `neighbours`. Only the last, which is a stage, gives phones a model.
    async fn log_together(
        &self,
        jobs: Vec<Job>,
        mut neighbours: Neighbours,
        caller: &Caller,
    ) -> Result<(), Problem> {
        let (shared, planned, owner) = (self.clone(), jobs.clone(), caller.clone());
        compute_plan(caller, move || {
            for job in planned {
                let (job, _) = prepare(job, neighbours.trust())?;
                if neighbours.retired.contains(&job.id()) {
                    return Err(create::was_retired());
                }
                neighbours.authorize(&job, &owner)?;
                shared.check_rollout(&job, &neighbours)?;
                neighbours.admit(&job)?;
                neighbours.amended.add(&job, neighbours.jobs.iter().map(|it| &**it));
                neighbours.add(job);
            }
            Ok(())
        })
        .await?;
        let _turn = create::ARRIVING.acquire().await;
        for job in jobs {
            _ = create::log(self, job, caller).await?;
        }
        Ok(())
    }

    /// Retires all its jobs at once.
    async fn end(&self, Logged { live, .. }: Logged) -> Result<(), Problem> {
        if !live.is_empty() {
            self.ledger.change(&Change::RetireJobs(live)).await.map_err(ledger_down)?;
        }
        Ok(())
    }
}

fn bad_rollout(why: RolloutError) -> Problem {
    Problem::bad_request("bad_rollout", why)
}

fn refusal(detail: &str) -> Problem {
    Problem::new(StatusCode::CONFLICT, "cannot_roll_out", detail)
}
