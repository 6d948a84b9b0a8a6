//! From the SQL of some rates to the jobs of a [rollout](Rollout). See journal/rollouts.md.

use std::collections::BTreeSet;

use privacy::{Budget, METER_DAYS};
use protocol::{Dimension, Domain, Job, JobError, Slot, Slots};
use question::{CHECK_INS, Criteria, Criterion, Expr, Formula, Notes, Question, Rollout, Stage, Value};

use crate::{Circumstances, Schema, SqlError, compile::compile_per_phone, revision::Rules};

/// The one dimension of those jobs.
const ARM: &str = "arm";
/// Its values.
pub const ARMS: [&str; 2] = ["control", "candidate"];
/// An aim and three guards.
pub const MAX_RATES: usize = 4;
/// The part of the aim's epsilon that counting the arms takes besides. That is a sixteenth of its privacy loss.
const FOR_SIZES: f64 = 0.25;

/// What an engineer asks of a rollout.
pub struct Request<'a> {
    /// That of its stages.
    pub name: &'a str,
    /// Each selects one rate or more. The first rate of all is the aim, and the rest are guards.
    pub sql: &'a [String],
    /// The names of the rates that the candidate should raise. It should lower the others.
    pub higher_is_better: &'a [String],
    /// The candidate's version.
    pub model: u32,
    /// The first stage.
    pub stage: Stage,
}

/// Why there can be no such rollout.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RolloutError {
    /// With the place of the SQL that has it.
    #[error("{1}")]
    Sql(usize, SqlError),
    #[error(
        "a rollout is judged by rates or averages, with no groups, steps, arithmetic, alerts or other clauses, as in \
         COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings"
    )]
    NotRates,
    #[error(
        "a rollout's rates are per phone, since bounds on rows can cut off more in one arm; leave out `per`"
    )]
    PerRow,
    #[error("a rollout takes one rate as its aim and up to three as guards, each with a name of its own")]
    Count,
    #[error("no rate is called {0}")]
    NoSuchRate(String),
    #[error(
        "all of a stage's rates last the same 2 to 28 days from a midnight, with daily releases, and do not renew"
    )]
    Schedule,
    #[error(
        "a rollout has one `team` and one list of `readers`; give them in its first file, and the same or none in a guard's"
    )]
    Readers,
    #[error("a candidate goes to between 1% and 99% of phones; to give it to all, promote it")]
    Percent,
    #[error(transparent)]
    Job(#[from] JobError),
}

/// One job for each text of SQL, and then the first stage. They begin at the first midnight that the `circumstances` allow, unless the SQL names a later one.
/// The first text says whose they all are, and who may read them.
pub fn jobs(
    request: &Request<'_>,
    schema: &Schema,
    circumstances: Circumstances,
) -> Result<Vec<Job>, RolloutError> {
    jobs_by(Rules::Present, request, schema, circumstances)
}

/// The same as the first release with rollouts made them, so that one which it logged is found again.
pub fn earlier_jobs(
    request: &Request<'_>,
    schema: &Schema,
    circumstances: Circumstances,
) -> Result<Vec<Job>, RolloutError> {
    jobs_by(Rules::Fifth, request, schema, circumstances)
}

fn jobs_by(
    rules: Rules,
    request: &Request<'_>,
    schema: &Schema,
    circumstances: Circumstances,
) -> Result<Vec<Job>, RolloutError> {
    let circumstances = Circumstances { lead_in: None, ..circumstances };
    let &Request { name, sql, higher_is_better, model, stage } = request;
    if !(1..=MAX_RATES).contains(&sql.len()) {
        return Err(RolloutError::Count);
    }
    let (mut jobs, mut rates) = (Vec::new(), Vec::new());
    for (at, sql) in sql.iter().enumerate() {
        let job = compile_per_phone(rules, name, sql, schema, circumstances)
            .map_err(|why| RolloutError::Sql(at, why))?;
        let names = rates_of(&job)?;
        let job = Job { name: format!("{name}.{}", names[0]), ..job };
        rates.extend(names.into_iter().map(|name| Criterion {
            job: job.name.clone(),
            higher_is_better: higher_is_better.contains(&name),
            name,
        }));
        jobs.push(job);
    }
    let names = BTreeSet::from_iter(rates.iter().map(|it| &it.name));
    if names.len() != rates.len() || rates.len() > MAX_RATES {
        return Err(RolloutError::Count);
    }
    if let Some(unknown) = higher_is_better.iter().find(|it| !names.contains(it)) {
        return Err(RolloutError::NoSuchRate(unknown.clone()));
    }
    if !jobs.iter().all(|it| has_a_stages_schedule(it) && it.slots == jobs[0].slots) {
        return Err(RolloutError::Schedule);
    }
    let aim = jobs[0].clone();
    let Notes { team, readers, .. } = Notes::of(&aim);
    let agrees = |it: Notes| {
        (it.team.is_empty() || it.team == team) && (it.readers.is_none() || it.readers == readers)
    };
    if !jobs.iter().map(Notes::of).all(agrees) {
        return Err(RolloutError::Readers);
    }
    let sizes = Job {
        name: name.into(),
        question: Question { attach: vec![stage.candidate], ..Question::of(CHECK_INS) }.text(),
        notes: Notes { rollout: Some(Criteria { model, rates }), ..Notes::default() }.text(),
        counters: Vec::new(),
        budget: aim.budget.map(|it| Budget { epsilon: FOR_SIZES * it.epsilon, ..it }),
        ..aim.clone()
    };
    jobs.push(sizes.calibrated()?);
    let mut jobs = Vec::from_iter(jobs.into_iter().map(|it| by_arm(rules, it, request, &aim, schema)));
    let last = jobs.len() - 1;
    jobs[last] = for_stage(&jobs[last], stage.percent, aim.slots.start)?;
    Ok(jobs)
}

/// `job`, which is one of a rollout's, for a stage with this `percent` of phones from the midnight `start`.
pub fn for_stage(job: &Job, percent: u8, start: Slot) -> Result<Job, RolloutError> {
    let mut question = job.question.parse::<Question>().or(Err(RolloutError::NotRates))?;
    let percent = Some(percent).filter(|it| Stage::PERCENTS.contains(it)).ok_or(RolloutError::Percent)?;
    if let Some(rollout) = question.rollout.as_mut().filter(|_| !question.attach.is_empty()) {
        rollout.percent = Some(percent);
    }
    Ok(Job { question: question.text(), slots: Slots::starting(start, job.slots.len()), ..job.clone() })
}

/// Whether a verdict holds when `job` is read on each of its days.
pub fn has_a_stages_schedule(job: &Job) -> bool {
    let days = job.slots.days_touched();
    matches!(&job.releases[..], [kind] if kind.length == 24)
        && job.slots.len() == 24 * days
        && (2..=METER_DAYS).contains(&days)
        && !Notes::of(job).renews
}

/// The names of those that `job` selects. There is at least one.
fn rates_of(job: &Job) -> Result<Vec<String>, RolloutError> {
    let notes = Notes::of(job);
    let are_rates = !notes.measures.is_empty()
        && notes.measures.iter().all(|it| matches!(it.formula, Formula::Ratio { .. }))
        && job.dimensions.is_empty()
        && job.question.parse().is_ok_and(|it: Question| !it.has_steps())
        && notes.alerts.is_empty()
        && notes.terms().next().is_none()
        && !notes.leaves_rows_out()
        && notes
            .measures
            .iter()
            .map(|it| &it.name)
            .chain(job.counters.iter().map(|it| &it.name))
            .all(|it| it != ARM);
    if !are_rates {
        return Err(RolloutError::NotRates);
    }
    if !notes.per_phone {
        return Err(RolloutError::PerRow);
    }
    Ok(notes.measures.into_iter().map(|it| it.name).collect())
}

/// All rows of `job` are counted in one cohort, and the phone puts its arm in that one's place.
fn by_arm(rules: Rules, job: Job, request: &Request<'_>, aim: &Job, schema: &Schema) -> Job {
    let candidate = request.stage.candidate;
    let mut question = job.question.parse::<Question>().expect("it has just been compiled");
    // An app that passes over the candidate would run one model in both arms.
    question.needs.extend(schema.need_for_model(request.model).filter(|_| matches!(rules, Rules::Present)));
    // Earlier SDKs skip it anyway, so it need take none of their room.
    let question = Question { least_edition: Some(3), ..question };
    let question = question.selecting(ARM, Expr::Value(Value::Name(ARMS[0].into())));
    let Notes { owner, team, readers, description, .. } = Notes::of(aim);
    Job {
        question: Question { rollout: Some(Rollout { candidate, percent: None }), ..question }.text(),
        notes: Notes {
            owner,
            team,
            readers,
            description,
            schema_size: Some(schema.size()),
            ..Notes::of(&job)
        }
        .text(),
        dimensions: vec![Dimension {
            column: ARM.into(),
            domain: Domain::Names(ARMS.map(Into::into).into()),
        }],
        ..job
    }
}
