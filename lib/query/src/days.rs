//! Jobs that count by the day of the event. See journal/measuring-coverage.md.
//!
//! A phone sends each day whole, at its first check-in after the day has ended. So a day arrives in up to seven
//! *instalments*, one in each later release, and [coverage](crate::coverage) says how many phone-days each stands for.

use jiff::{Timestamp, tz::TimeZone};
use phone::{Action, HOURS_AGO, HOURS_TO_ACT, coverage::EVENT_DATE};
use protocol::{Day, Job};
use question::{Expr, Notes, Question, Term, Value};

pub use phone::coverage::MAX_DAYS_AGO;

use crate::{Schema, narrowing::passing};

/// The hint for SQL that tests the date.
pub(crate) const CHOOSE_DAYS: &str = "choose days with --from and --to when you read the results";

/// How a job counts by the day of the event.
#[derive(Clone, Copy)]
pub struct ByDay {
    /// The dimension that holds the day.
    pub dimension: usize,
}

impl ByDay {
    /// `None` if `job` counts by the time of the upload.
    pub fn of(job: &Job) -> Option<Self> {
        let question = job
            .question
            .parse::<Question>()
            .ok()
            .filter(|it| it.whole_days && !it.rollup && is_daily(job))?;
        Some(Self { dimension: question.dimension_of(job, EVENT_DATE)? })
    }
}

/// Whether phones keep a day from `job` until its last warning has had time for an action. They do not wait for a column
/// that the `schema` declares itself.
pub fn awaits_actions(job: &Job, schema: Option<&Schema>) -> bool {
    let is_action = |name: &&str| Action::COLUMNS.contains(name) && schema.is_none_or(|it| it.fills_in(name));
    job.question.parse().is_ok_and(|it: Question| it.columns(job).iter().any(is_action))
}

/// The label of `day`, as in `2030-01-31`.
pub fn label(day: Day) -> Value {
    let time = Timestamp::from_second(day.slots().start.time() as i64).unwrap_or(Timestamp::MAX);
    Value::Name(time.to_zoned(TimeZone::UTC).date().to_string())
}

/// Whether the phones must send whole days to `job`. If what it asks about time would get a wrong answer, this gives why, and
/// a hint.
pub(crate) fn needs_whole_days(
    job: &Job,
    question: &Question,
    notes: &Notes,
    schema: &Schema,
) -> Result<bool, (&'static str, &'static str)> {
    let columns = question.columns(job);
    let reads = |name: &str| columns.contains(name) && schema.fills_in(name);
    if !reads(EVENT_DATE) {
        let ages = schema.columns(&question.from).find(|it| it.name == HOURS_AGO);
        let least_age =
            question.filter.as_ref().zip(ages).and_then(|(filter, ages)| passing(filter, ages).ends());
        let waits = least_age.is_some_and(|(least, _)| least > HOURS_TO_ACT.into());
        if reads(HOURS_AGO) && Action::COLUMNS.into_iter().any(reads) && !waits {
            return Err((
                "a job that reads hours_ago sees each warning at once, and so would miss what people do about it later",
                "add hours_ago > 3 to WHERE, count actions in a job of their own, or group by event_date instead",
            ));
        }
        return Ok(false);
    }
    let dimension = question.dimension_with(job, EVENT_DATE).map(|it| &it.column);
    let others = question.select.iter().filter(|(name, _)| Some(*name) != dimension).map(|(_, it)| it);
    // Terms are compiled for a day's age, and a released row has its date.
    let reads_date = |term: &Term| match (term, dimension) {
        (Term::Label(expr), Some(date)) => expr.columns().any(|it| it == date),
        _ => false,
    };
    if dimension.is_none()
        || notes.terms().flat_map(Term::nodes).any(reads_date)
        || others.chain(&question.filter).flat_map(Expr::columns).any(|it| it == EVENT_DATE)
    {
        Err(("a job can only group by event_date, and not test it or work with it", CHOOSE_DAYS))
    } else if question.rollup {
        Err((
            "a job that groups by event_date cannot roll up",
            "`tally release sum --by` adds up its days and cohorts",
        ))
    } else if reads(HOURS_AGO) {
        Err((
            "a job cannot read both event_date and hours_ago",
            "use hours_ago for the present, and event_date for whole days",
        ))
    } else if !is_daily(job) {
        Err((
            "a job that groups by event_date has one release a day, from midnight UTC",
            "leave out `releases`, and give `start` as a date",
        ))
    } else {
        Ok(true)
    }
}

fn is_daily(job: &Job) -> bool {
    job.slots.start == job.slots.start.day().slots().start
        && job.releases.iter().all(|kind| kind.length == 24)
}
