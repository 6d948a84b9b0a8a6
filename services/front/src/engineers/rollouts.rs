//! Rollouts. Their stages are the jobs of one name, so a later stage is an amendment, and to roll back is to retire them.
//!
//! A *candidate* is a logged model that the configuration keeps out of offers. Promotion ends that.

mod admitting;
mod drafting;
pub(super) mod stopping;

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, State},
};
use configuration::Change;
use ledger_client::Basis;
use protocol::{Catalog, CheckedJob, Hash, Job, Slot, Slots};
use query::verdict::Verdict;
use question::{Notes, Rollout, Stage};
use results::{Audience, Evidence, ReleaseStanding, RolloutReport, RolloutState, StageReport};
use transport::{Problem, StatusCode};

use super::{
    Shared,
    changes::{Premise, changed, is_changed},
    compute, compute_plan,
    create::{self, Neighbours, check_name, prepare},
    may_have, read_document,
    series::Series,
    teams::Caller,
};
use crate::api::{JobState, JobSummary, NewRollout, NextStage, Promotion, Seen};

/// The latest rollout of one name.
struct Logged {
    /// Oldest first. There is at least one.
    stages: Vec<Arc<CheckedJob>>,
    /// What the last is.
    stage: Stage,
    state: RolloutState,
    /// Those of its jobs that have not ended and are not retired, with those that measure its rates.
    live: BTreeSet<Hash>,
    /// Whether a stage is among those.
    has_live_stage: bool,
    /// Whether one of its rates has none of those, so that nothing could stop it.
    is_unguarded: bool,
    /// The stages that were retired before they began.
    called_off: BTreeSet<Hash>,
    /// The name of a later rollout of the same candidate.
    successor: Option<String>,
    /// Whether the candidate was promoted, by this rollout or by that one.
    is_on_all_phones: bool,
    /// How many releases all its jobs have had.
    releases: usize,
}

type Answer = Result<Json<RolloutReport>, Problem>;

pub(super) async fn show(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> Answer {
    let rollout = shared.rollout(&name)?;
    let rates = rollout.stages.iter().flat_map(|it| rates_of(it));
    shared.read(|catalog| rates.into_iter().try_for_each(|rate| caller.require_reader(catalog, &rate)))?;
    Ok(Json(shared.judge(&rollout).await?.0))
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
    let (name, new, schema) = (new.name.clone(), Arc::new(new), Arc::new(shared.schema().await?));
    let live = || shared.rollout(&name).ok().filter(|it| it.state.is_live());
    loop {
        // In this order, so that the neighbours have all the jobs of any that is found.
        let (logged, neighbours) = (live(), shared.neighbours().await?);
        let (new, schema, others, owner) = (new.clone(), schema.clone(), neighbours.clone(), caller.clone());
        let jobs = compute_plan(&caller, move || match logged {
            None => others.first_jobs(&new, candidate, &schema, &owner),
            Some(logged) if others.has_logged(&new, candidate, &schema, &logged.stages[0])? => Ok(Vec::new()),
            Some(_) => Err(refusal("a rollout of that name is under way; widen it, or take it back first")),
        })
        .await?;
        let is_free = || live().map_or(Ok(()), |_| Err(changed("a rollout of that name was started")));
        match shared.log_together(jobs, neighbours, &caller, &is_free).await {
            Err(problem) if is_changed(&problem) && live().is_some() => {}
            outcome => break outcome?,
        }
    }
    shared.show_to(&caller, name).await
}

pub(super) async fn widen(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    seen: Seen,
    Path(name): Path<String>,
    body: Body,
) -> Answer {
    let NextStage { percent } = read_document(body).await?;
    loop {
        let (rollout, _) = shared.own_rollout(&caller, &name).await?;
        let (neighbours, last) = (shared.neighbours().await?, rollout.last());
        let is_repeat = rollout.stage.percent == percent && Notes::of(last).amends == seen.job;
        rollout.require(if is_repeat { Seen { job: None, ..seen } } else { seen })?;
        let verdict = shared.judge(&rollout).await?.0.verdict;
        if !rollout.state.is_live() || verdict.stops() {
            return Err(refusal("this rollout is over; `tally rollout start` begins another"));
        }
        require_verdict(seen, verdict)?;
        // A new stage counts from nothing, so the same share gets one only when its own runs out.
        if rollout.stage.percent == percent && neighbours.next_midnight() < last.slots.end {
            break;
        }
        let jobs = neighbours.next_jobs(last, percent, &caller)?;
        let decided_on = Seen { job: Some(last.id()), state: Some(rollout.state), verdict: None };
        match shared
            .log_together(jobs, neighbours, &caller, &|| shared.rollout(&name)?.require(decided_on))
            .await
        {
            Err(problem) if is_changed(&problem) && shared.rollout(&name)?.require(decided_on).is_err() => {}
            outcome => break outcome?,
        }
    }
    shared.show_to(&caller, name).await
}

pub(super) async fn promote(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    seen: Seen,
    Path(name): Path<String>,
    body: Body,
) -> Answer {
    let Promotion { force } = read_document(body).await?;
    loop {
        let (rollout, basis) = shared.own_rollout(&caller, &name).await?;
        if rollout.state == RolloutState::Promoted {
            rollout.require(Seen { state: None, ..seen })?;
            if shared.end(basis, rollout).await? {
                return shared.show_to(&caller, name).await;
            }
            continue;
        }
        rollout.require(seen)?;
        shared.read(|catalog| shared.check_candidate(catalog, &rollout.stage.candidate))?;
        if let Some(later) = &rollout.successor {
            return Err(refusal(&format!("its model has since had the rollout {later}; promote that one")));
        }
        if !force || seen.verdict.is_some() {
            let verdict = shared.judge(&rollout).await?.0.verdict;
            require_verdict(seen, verdict)?;
            let obstacle = match (rollout.state, verdict) {
                (RolloutState::RolledBack, _) => Some("this rollout was rolled back".into()),
                (_, Verdict::Better) => None,
                (_, other) => Some(format!("its verdict is {}, and not better", other.code())),
            };
            if let Some(obstacle) = obstacle.filter(|_| !force) {
                let detail = format!("{obstacle}; to promote its model all the same, force it (--force)");
                return Err(Problem::new(StatusCode::CONFLICT, "not_better", detail));
            }
        }
        // Before its stages are retired, so that no phone goes back to the old model in between.
        if shared.change(basis, Change::OfferModel(rollout.stage.candidate)).await? {
            tracing::info!(name, force, token = caller.name, "promoted a model");
        }
    }
}

pub(super) async fn back(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
    seen: Seen,
    Path(name): Path<String>,
) -> Answer {
    loop {
        let (rollout, basis) = shared.own_rollout(&caller, &name).await?;
        if rollout.is_on_all_phones {
            return Err(refusal("its model is promoted already; `tally model retire` takes that back"));
        }
        let is_repeat = rollout.state == RolloutState::RolledBack;
        rollout.require(if is_repeat { Seen { state: None, ..seen } } else { seen })?;
        if shared.end(basis, rollout).await? {
            break;
        }
    }
    tracing::info!(name, token = caller.name, "rolled a model back");
    shared.show_to(&caller, name).await
}

fn require_verdict(seen: Seen, verdict: Verdict) -> Result<(), Problem> {
    match seen.verdict.is_none_or(|it| it == verdict) {
        true => Ok(()),
        false => Err(changed(&format!("its verdict has become {}", verdict.code()))),
    }
}

/// The names of the jobs that measure the rates of a `stage`.
fn rates_of(stage: &Job) -> BTreeSet<String> {
    Notes::of(stage).rollout.into_iter().flat_map(|it| it.rates).map(|it| it.job).collect()
}

impl Logged {
    fn last(&self) -> &Arc<CheckedJob> {
        self.stages.last().expect("a rollout has a stage")
    }

    /// Refuses a change unless this is what was `seen`. A stage that has merely begun is the same.
    fn require(&self, seen: Seen) -> Result<(), Problem> {
        let is_same = |state: RolloutState| state == self.state || state.is_live() && self.state.is_live();
        if seen.job.is_some_and(|id| id != self.last().id()) {
            let model = Notes::of(self.last()).rollout.map_or(0, |it| it.model);
            return Err(changed(&format!(
                "a stage of model {model} on {}% of phones was logged",
                self.stage.percent
            )));
        }
        if seen.state.is_none_or(is_same) {
            return Ok(());
        }
        Err(changed(match self.state {
            RolloutState::Scheduled | RolloutState::Running => "the rollout was started",
            RolloutState::Ended => "the rollout has ended",
            RolloutState::RolledBack => "the rollout was rolled back",
            RolloutState::Promoted => "its model was promoted",
        }))
    }
}

/// The stage that `job` is, if it is one. Few questions need be parsed for that.
pub(super) fn stage_of(job: &Job) -> Option<Stage> {
    may_have(&job.question, "attach").then(|| Stage::of(job)).flatten()
}

/// Whether `stage` was retired before it began. The offer for a day is planned when the day before begins.
fn never_ran(catalog: &Catalog, stage: &CheckedJob) -> bool {
    let is_last_offered =
        |slot| catalog.current_offer(slot).is_some_and(|it| it.offer().jobs.contains(&stage.id()));
    let has_begun = stage.slots.start <= Slot::at(catalog.position().time());
    let later_days = Slots { start: stage.slots.start.plus(24).min(stage.slots.end), ..stage.slots };
    !has_begun
        || !(is_last_offered(stage.slots.start) || admission::was_offered(catalog, stage.id(), later_days))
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
        // Until the configuration is confirmed, every candidate would seem to be promoted.
        self.basis()?;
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
            let since = catalog.jobs_logged_from(catalog.index_of(&last.job.id()).map_or(0, |it| it + 1));
            let successor =
                since.filter(|it| stage_of(&it.job).is_some_and(|it| it.candidate == stage.candidate)).last();
            let is_withdrawn = config.retired.contains(&stage.candidate);
            let is_on_all_phones = !is_withdrawn && !config.document.candidates.contains(&stage.candidate);
            let is_live = |it: &&JobSummary| matches!(it.state, JobState::Scheduled | JobState::Running);
            let has_live_stage = all[..stages.len()].iter().any(|it| is_live(&it));
            let state = match states[stages.len() - 1] {
                _ if is_withdrawn => RolloutState::RolledBack,
                _ if is_on_all_phones && (successor.is_none() || has_live_stage) => RolloutState::Promoted,
                _ if states[..stages.len()].contains(&JobState::Running) => RolloutState::Running,
                JobState::Scheduled => RolloutState::Scheduled,
                JobState::Retired => RolloutState::RolledBack,
                _ => RolloutState::Ended,
            };
            let live = all.iter().filter(is_live);
            let is_measured = |rate: &String| live.clone().any(|it| it.name == *rate);
            let retired = stages.iter().map(|it| &it.job).filter(|it| self.groups.is_retired(it));
            Ok(Logged {
                has_live_stage,
                is_unguarded: !rates_of(&last.job).iter().all(is_measured),
                called_off: retired.filter(|it| never_ran(catalog, it)).map(|it| it.id()).collect(),
                successor: successor.map(|it| it.job.name.clone()),
                is_on_all_phones,
                stages: stages.iter().map(|it| it.job.clone()).collect(),
                stage,
                state,
                live: live.map(|it| it.id).collect(),
                releases: all.iter().map(|it| it.releases_charged).sum(),
            })
        })
    }

    /// As it stands at the ledger, if the `caller` may change it.
    async fn own_rollout(&self, caller: &Caller, name: &str) -> Result<(Logged, Basis), Problem> {
        let (basis, rollout) = (self.catch_up().await?, self.rollout(name)?);
        self.read(|catalog| caller.require_owner(name, &Audience::of(catalog, name).team))?;
        Ok((rollout, basis))
    }

    async fn show_to(&self, caller: &Caller, name: String) -> Answer {
        Ok(Json(self.judge(&self.own_rollout(caller, &name).await?.0).await?.0))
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
            let is_called_off = rollout.called_off.contains(&job.id());
            let stage = compute(move || Ok(StageReport::of(&job, until, &evidence))).await?;
            stages.extend(stage.map(|it| StageReport { is_called_off, ..it }));
        }
        Ok((RolloutReport::of(rollout.last().name.clone(), rollout.state, stages), is_waiting))
    }

    /// Logs `jobs` in order, unless some of them could not join the `neighbours`. Only the last, which is a stage, gives phones a model.
    /// Each is logged only while the `premise` holds and those before it stand.
    async fn log_together(
        &self,
        jobs: Vec<Job>,
        mut neighbours: Neighbours,
        caller: &Caller,
        premise: Premise<'_>,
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
        .await
        .map_err(|why| premise().err().unwrap_or(why))?;
        let (_turn, mut earlier) = (create::ARRIVING.acquire().await, Vec::<JobSummary>::new());
        for job in jobs {
            let stands = |catalog: &Catalog, JobSummary { id, name, .. }: &JobSummary| {
                catalog
                    .jobs_named(name)
                    .last()
                    .is_some_and(|it| it.id() == *id && !self.groups.is_retired(it))
            };
            let all_hold = || {
                premise()?;
                let do_stand = self.read(|catalog| Ok(earlier.iter().all(|it| stands(catalog, it))))?;
                do_stand.then_some(()).ok_or_else(|| changed("one of its rates was replaced or retired"))
            };
            let logged = create::log(self, job, caller, &all_hold).await;
            earlier.push(
                logged
                    .map_err(|why| if why.code == "retired" { premise().err().unwrap_or(why) } else { why })?
                    .0
                    .summary,
            );
        }
        Ok(())
    }

    /// Retires all its jobs at once. False if the log has moved on from the `basis`.
    async fn end(&self, basis: Basis, Logged { live, .. }: Logged) -> Result<bool, Problem> {
        Ok(live.is_empty() || self.change(basis, Change::RetireJobs(live)).await?)
    }
}

fn refusal(detail: &str) -> Problem {
    Problem::new(StatusCode::CONFLICT, "cannot_roll_out", detail)
}
