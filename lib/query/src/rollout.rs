//! From the SQL of one rate to a [stage](Stage) of a rollout, which measures that rate in each arm.

use std::collections::BTreeMap;

use privacy::METER_DAYS;
use protocol::{Counter, Dimension, Domain, Job, JobError, Slot, Slots};
use question::{Aim, Expr, Formula, Measure, Notes, Question, Rollout, Stage, Value};

use crate::sampling::with_relative_noise;

/// The dimension of a stage, and its values.
const ARM: &str = "arm";
const ARMS: [&str; 2] = ["control", "candidate"];

/// The column of a stage's releases that holds each narrow row times the earlier days on which its phone had rows.
pub(crate) const REPEATS: usize = 2;
/// The rate that is judged. It has little noise.
pub(crate) const NARROW: Rate = Rate { hits: 3, rows: 4, cap: 3 };
/// It shows whether busy phones fare otherwise.
pub(crate) const WIDE: Rate = Rate { hits: 5, rows: 6, cap: 12 };
/// Each column's part of ρ. See journal/rollouts.md.
pub(crate) const SHARES: [f64; 7] = [0.08, 0.01, 0.03, 0.33, 0.06, 0.42, 0.07];

/// The columns of a rate among a phone's first `cap` rows of a day.
#[derive(Clone, Copy)]
pub(crate) struct Rate {
    pub hits: usize,
    pub rows: usize,
    pub cap: u32,
}

/// Why a job cannot become a stage.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum StageError {
    #[error(
        "a rollout is judged by one rate of events, with no groups, bounds or other clauses, as in \
         COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings"
    )]
    NotOneRate,
    #[error("a stage lasts 2 to 28 days from a midnight, with daily releases, and does not renew")]
    Schedule,
    #[error("a candidate goes to between 1% and 99% of phones; to give it to all, promote it")]
    Percent,
    #[error(transparent)]
    Job(#[from] JobError),
}

/// The first `stage` of a rollout that is judged by the rate which `job` selects.
pub fn first_stage(job: &Job, stage: Stage, aim: Aim) -> Result<Job, StageError> {
    let (notes, question) =
        (Notes::of(job), job.question.parse::<Question>().or(Err(StageError::NotOneRate))?);
    let (name, [hits, rows]) = only_rate(job, &question, &notes).ok_or(StageError::NotOneRate)?;
    let days = job.slots.days_touched();
    let is_daily = matches!(&job.releases[..], [kind] if kind.length == 24) && job.slots.len() == 24 * days;
    if notes.renews || !is_daily || !(2..=METER_DAYS).contains(&days) {
        return Err(StageError::Schedule);
    }
    let first = |rate: Rate, adds: &Expr| Expr::First(rate.cap, adds.clone().into());
    let columns = [
        ("phones", 1, Expr::Value(Value::Integer(0))),
        ("repeats", NARROW.cap * (days - 1), first(NARROW, &rows)),
        ("hits", NARROW.cap, first(NARROW, &hits)),
        ("rows", NARROW.cap, first(NARROW, &rows)),
        ("hits_wide", WIDE.cap, first(WIDE, &hits)),
        ("rows_wide", WIDE.cap, first(WIDE, &rows)),
    ]
    .map(|(part, cap, adds)| (Counter { name: format!("{name}_{part}"), cap }, adds));
    let mut select = BTreeMap::from_iter(columns.iter().map(|(it, adds)| (it.name.clone(), adds.clone())));
    // All rows are counted in one cohort, and the phone puts its arm in that one's place.
    select.insert(ARM.into(), Expr::Value(Value::Name(ARMS[0].into())));
    let formula =
        Formula::Ratio { numerator: NARROW.hits, denominator: NARROW.rows, offset: 0, most_per_row: Some(1) };
    let Notes { owner, team, readers, description, .. } = notes;
    let notes = Notes {
        owner,
        team,
        readers,
        description,
        rollout: Some(aim),
        measures: vec![Measure { name, formula }],
        parts: columns.iter().map(|(it, _)| it.name.clone()).collect(),
        ..Notes::default()
    };
    let job = Job {
        question: Question { select, sample: None, attach: vec![stage.candidate], ..question }.text(),
        notes: notes.text(),
        dimensions: vec![Dimension {
            column: ARM.into(),
            domain: Domain::Names(ARMS.map(Into::into).into()),
        }],
        counters: columns.map(|(counter, _)| counter).into(),
        ..job.clone()
    };
    let caps = [1].into_iter().chain(job.counters.iter().map(|it| it.cap));
    let noise = Vec::from_iter(caps.zip(SHARES).map(|(cap, share)| f64::from(cap) / share.sqrt()));
    next_stage(&with_relative_noise(&job, &noise)?, stage.percent, job.slots.start)
}

/// The stage `job` again, for another `percent` of phones, from the midnight `start`.
pub fn next_stage(job: &Job, percent: u8, start: Slot) -> Result<Job, StageError> {
    let question = job.question.parse::<Question>().or(Err(StageError::NotOneRate))?;
    let question = Question { rollout: Some(Rollout { percent }), ..question }.text();
    let job = Job { question, slots: Slots::starting(start, job.slots.len()), ..job.clone() };
    Stage::PERCENTS.contains(&percent).then_some(job).ok_or(StageError::Percent)
}

/// Its name, and what a row adds to each side.
fn only_rate(job: &Job, question: &Question, notes: &Notes) -> Option<(String, [Expr; 2])> {
    let [Measure { name, formula: formula @ Formula::Ratio { numerator, denominator, .. } }] =
        &notes.measures[..]
    else {
        return None;
    };
    let adds =
        |column: &usize| question.select.get(&job.counters[column - 1].name).cloned().unwrap_or(Expr::ONE);
    let is_alone = job.counters.iter().all(|it| notes.parts.contains(&it.name))
        && notes.terms().next().is_none()
        && !notes.leaves_rows_out();
    let is_plain = job.dimensions.is_empty() && question.sample.is_some() && !question.whole_days;
    (formula.is_rate() && is_alone && is_plain && name != ARM)
        .then(|| (name.clone(), [numerator, denominator].map(adds)))
}
