//! How many check-ins of a release's own hours came from phones that can answer its job.
//!
//! [`coverage`](crate::coverage) is daily, counts newer apps with older ones, and begins afresh every 28 days. These jobs count
//! the check-ins of each schema, in periods as short as a job's releases, and for as long as that job runs.
//! See journal/counting-respondents.md.

use std::{collections::BTreeMap, ops::RangeBounds};

use phone::coverage::SCHEMA_SIZE;
use privacy::{Budget, Fraction, METER_DAYS};
use protocol::{CheckedJob, Day, Dimension, Domain, Job, Release, ReleaseKind, Slots};
use question::{Expr, Notes, Question, Value};

use crate::{
    Caveat, Schema, Total,
    coverage::{self, THRESHOLD, of_every_check_in},
    sampling::with_relative_noise,
};

/// For each 28 days. It takes 0.3% of what a phone allows.
const BUDGET: Budget = Budget { epsilon: 0.24, delta: 1e-12 };
/// So many times 28 days fit in a job.
const MAX_TERMS: u32 = 14;
/// So many sizes of schema have cohorts. The first and the last stand for all beyond them too.
const SIZES: i64 = 4096;
/// So many of them are below the size that the job was made for.
const OLDER_SIZES: i64 = 1024;

/// What a phone must have, or else it skips a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Demands {
    /// An SDK that reads this [edition](Question::edition) of questions.
    pub edition: u32,
    /// A schema of at least this size. It is 0 if any will do.
    pub schema: i64,
    /// Consent to name the domains of links.
    pub domains: bool,
}

/// One release's check-ins that answered, by the size of their apps' schemas. A size that few have is withheld.
#[derive(Clone, Debug, PartialEq)]
pub struct BySchema(BTreeMap<i64, Total>);

/// The job that counts them for `measured`, unless that needs none. One that other jobs can share begins on the day `first`.
pub fn job_for(measured: &Job, first: Day, schema: &Schema) -> Option<Job> {
    let (notes, hours) = (Notes::of(measured), period(measured));
    let size =
        notes.needed_schema().filter(|_| measured.budget.is_some() && !coverage::is_measuring(measured))?;
    if !(Caveat::depends_on_apps(measured) || hours < 24 || is_long(measured))
        || !schema.fills_in(SCHEMA_SIZE)
    {
        return None;
    }
    let notes = Notes {
        description: "How many check-ins have each schema, and so can answer other jobs".into(),
        schema_size: Some(schema.size()),
        ..Notes::default()
    };
    let least = size.saturating_sub(OLDER_SIZES).max(0);
    let domain = Domain::Range { first: least, count: SIZES as u64 };
    let job = Job {
        question: question(least, least.checked_add(SIZES - 1)?, schema.size()).text(),
        dimensions: vec![Dimension { column: SCHEMA_SIZE.into(), domain }],
        ..term(hours, is_long(measured).then_some(measured), first, BUDGET.epsilon, notes)
    };
    with_relative_noise(&job, &[1.0]).ok()
}

/// Whether `job` does for `measured` what [`job_for`]'s would, in its own term or a later one.
pub fn serves(job: &Job, measured: &Job) -> bool {
    lasts(job, is_long(measured).then_some(measured)) && suits(job, measured)
}

/// Whether it does so while both run.
pub fn suits(job: &Job, measured: &Job) -> bool {
    job.k <= THRESHOLD
        && job.releases.iter().all(|it| it.length == period(measured))
        && tells_apart(job, Notes::of(measured).needed_schema())
}

/// A job of the deployment's own with releases of so many `hours`, which asks nothing yet. It begins with a `long` job and
/// lasts as long, if one is given, and otherwise renews itself from the day `first`. Its `epsilon` is for each 28 days.
pub(crate) fn term(hours: u32, long: Option<&Job>, first: Day, epsilon: f64, notes: Notes) -> Job {
    let (slots, renews) = match long {
        Some(long) if Notes::of(long).renews => (long.slots, true),
        // Jobs that begin together can then share one, though they end apart.
        Some(long) => {
            let hours = long.slots.len().next_multiple_of(24 * METER_DAYS).min(24 * MAX_TERMS * METER_DAYS);
            (Slots::starting(long.slots.start, hours.max(long.slots.len())), false)
        }
        None => (Slots::starting(first.slots().start, 24 * METER_DAYS), true),
    };
    let terms = f64::from(slots.days_touched()) / f64::from(METER_DAYS);
    Job {
        name: if hours == 24 { "respondents-1d".into() } else { format!("respondents-{hours}h") },
        question: String::new(),
        notes: Notes { owner: admission::pauses::DEPLOYMENT.into(), renews, ..notes }.text(),
        dimensions: Vec::new(),
        counters: Vec::new(),
        max_cohorts: 1,
        k: THRESHOLD,
        slots,
        budget: Some(Budget { epsilon: epsilon * terms.sqrt(), delta: BUDGET.delta * terms }),
        releases: vec![ReleaseKind::new(hours, Fraction::ONE)],
    }
}

/// Whether `job` runs when a term would that was made for `long`, or else for any job that is not long.
pub fn lasts(job: &Job, long: Option<&Job>) -> bool {
    let renews = Notes::of(job).renews;
    match long {
        Some(long) if Notes::of(long).renews => job.slots == long.slots && renews,
        Some(long) => job.slots.start == long.slots.start && job.slots.end >= long.slots.end,
        None => renews && !is_long(job) && job.slots.start == job.slots.start.day().slots().start,
    }
}

/// Whether `job` counts them at all, and if a `size` is given, whether it tells that schema from all others.
pub fn tells_apart(job: &Job, size: Option<i64>) -> bool {
    sizes(job).is_some_and(|(least, most)| size.is_none_or(|it| least < it && it < most))
}

/// Whether a phone whose meter was wiped while `job` ran can be answering newer jobs for a day or more before it ends.
pub fn is_long(job: &Job) -> bool {
    job.slots.len() > 24 * METER_DAYS
}

impl Demands {
    /// Those of the job that measures [coverage].
    pub const OF_COVERAGE: Self = Self { edition: 2, schema: 0, domains: false };

    /// Those of an engineer's `job`. `schema` is the newest that is known, which is enough for a job that names none.
    pub fn of(job: &Job, schema: Option<&Schema>) -> Self {
        let needed = Notes::of(job).needed_schema().or(schema.map(Schema::size)).unwrap_or(i64::MAX);
        Self {
            edition: coverage::edition(job),
            schema: if Caveat::depends_on_apps(job) { needed } else { 0 },
            domains: Caveat::domains_off(job, schema).is_some(),
        }
    }

    /// Those of `job`, if it is a roll.
    pub fn of_roll(job: &Job) -> Option<Self> {
        crate::rolls::demands(job)
    }

    /// Those of a roll that counts the phones which meet these, but for any that skip coverage.
    pub fn of_their_roll(self) -> Self {
        Self { edition: self.edition.max(Self::OF_COVERAGE.edition), ..self }
    }

    /// Whether a phone that coverage counts can fail these for another reason than its schema.
    pub fn go_beyond_schema(self) -> bool {
        self.domains || self.edition > Self::OF_COVERAGE.edition
    }

    /// Whether every phone that meets these meets the `others` too.
    pub fn include(self, others: Self) -> bool {
        self.edition >= others.edition && self.schema >= others.schema && self.domains >= others.domains
    }
}

impl BySchema {
    /// `None` unless `job` [tells schemas apart](tells_apart).
    pub fn of(job: &CheckedJob, release: &Release) -> Option<Self> {
        let ((least, most), scheduled) = sizes(job).zip(job.scheduled(release.slots))?;
        let variance = scheduled.calibration.variances[0] as f64;
        let rows = release.rows.iter().filter_map(|row| {
            let size = least.checked_add_unsigned(row.cohort.number()?).filter(|it| *it <= most)?;
            Some((size, Total { value: *row.values.first()? as f64, variance, cap: 1.0 }))
        });
        Some(Self(rows.collect()))
    }

    /// Those that are shown to have one of these `sizes`.
    pub fn within(&self, sizes: impl RangeBounds<i64>) -> Total {
        Total::sum(self.0.iter().filter(|it| sizes.contains(it.0)).map(|it| *it.1))
    }
}

/// The most hours that divide a day, and of which each release of `job` is made.
pub(crate) fn period(job: &Job) -> u32 {
    let fits = |hours: &u32| {
        let lengths = job.releases.iter().map(|it| it.length);
        lengths.chain([24, job.slots.start.0]).all(|it| it.is_multiple_of(*hours))
    };
    (1..=24).rfind(fits).unwrap_or(1)
}

/// The least and the greatest size that have a cohort, if `job` counts respondents.
fn sizes(job: &Job) -> Option<(i64, i64)> {
    let [Dimension { column, domain: Domain::Range { first, count } }] = &job.dimensions[..] else {
        return None;
    };
    let last = first.checked_add_unsigned(count.checked_sub(1)?)?;
    let asks_it = || {
        let asked = Notes::of(job).schema_size.map(|own| question(*first, last, own));
        asked.is_some() && job.question.parse().ok() == asked
    };
    (column == SCHEMA_SIZE && job.counters.is_empty() && job.releases.len() == 1 && asks_it())
        .then_some((*first, last))
}

/// A phone that was given no schema skips nothing for want of one. As in coverage, it is taken to have the job's `own`.
fn question(least: i64, most: i64, own: i64) -> Question {
    let size = || Expr::column(SCHEMA_SIZE);
    let within = Expr::Case(vec![
        (size().between(None, Some(least)), Expr::Value(Value::Integer(least))),
        (size().between(Some(most), None), Expr::Value(Value::Integer(most))),
        (size().between(None, None), size()),
        (Expr::ONE, Expr::Value(Value::Integer(own.max(least).min(most)))),
    ]);
    of_every_check_in().selecting(SCHEMA_SIZE, within)
}
