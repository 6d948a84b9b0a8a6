//! The phones that can answer a job, and the time that their uploads cover, in that job's own hours.
//!
//! [`coverage`] is daily, and counts phones that skip some jobs. A *roll* is answered by just the phones that answer its jobs,
//! so it gives them their share of the check-ins and their phone-days. Jobs share one if phones skip them for the same
//! reasons. See journal/rolls.md.

use phone::coverage::{HOURS_COVERED, SCHEMA_SIZE};
use protocol::{Day, Dimension, Domain, Job};
use question::{Expr, Notes, Question, Value};

use crate::{
    Schema,
    aggregate::unused,
    coverage::{self, REGION, THRESHOLD, of_every_check_in},
    days::ByDay,
    respondents::{self, Demands, period},
    sampling::with_relative_noise,
};

/// For each 28 days. It takes 0.26% of what a phone allows.
pub const EPSILON: f64 = 0.2;
/// Phones that do not name domains skip any job with an opaque dimension. All others give this one the same value.
const DOMAIN: &str = "domain";
const ANY_DOMAIN: &str = "any.example";
/// The part of its ρ that is for `uploads`. The rest is for the hours.
const FOR_UPLOADS: f64 = 0.5;

/// What some jobs have in common that share a roll.
#[derive(Clone, PartialEq)]
pub struct Class {
    demands: Demands,
    /// The length of the roll's releases.
    hours: u32,
    regions: Option<Dimension>,
}

impl Class {
    /// That of an engineer's `job`, unless [`coverage`] and the [`respondents`] measure all that it needs. `first_schema` is the
    /// size of the deployment's first.
    pub fn of(job: &Job, schema: &Schema, first_schema: i64) -> Option<Self> {
        let is_measured = Notes::of(job).schema_size.is_some() && job.budget.is_some();
        // A job by the day of the event needs all of the days that `coverage` counts.
        if !is_measured || !coverage::matters_to(job) || ByDay::of(job).is_some() {
            return None;
        }
        let (demands, hours) = (Demands::of(job, Some(schema)), period(job));
        // An opaque dimension is a job's only one.
        let regions = coverage::regions(schema).filter(|_| coverage::is_by_region(job) && !demands.domains);
        let differs =
            hours < 24 || demands.domains || demands.schema > first_schema || respondents::is_long(job);
        (differs && schema.fills_in(SCHEMA_SIZE) && schema.fills_in(HOURS_COVERED)).then_some(Self {
            demands,
            hours,
            regions,
        })
    }

    /// Whether `roll` counts this class. It may list fewer regions than the schema has by now, but has all that the jobs do.
    pub fn is_counted_by(&self, roll: &Job) -> bool {
        demands(roll) == Some(self.demands)
            && roll.k <= THRESHOLD
            && roll.releases[0].length == self.hours
            && (self.regions.is_none() || coverage::is_by_region(roll))
    }

    /// Its roll. That begins and ends with `long`, if a [long](respondents::is_long) job is given, and otherwise renews itself
    /// from the day `first`. Its `epsilon` is for each 28 days.
    pub fn roll(&self, long: Option<&Job>, first: Day, epsilon: f64) -> Option<Job> {
        let Demands { schema, domains, .. } = self.demands;
        let mut description =
            "How many check-ins can answer other jobs, and the time that they cover".to_owned();
        if schema > 0 {
            description += &format!("; of apps whose schema has a size of {schema} or more");
        }
        if domains {
            description += "; of phones that name domains";
        }
        let opaque = domains.then(|| Dimension { column: DOMAIN.into(), domain: Domain::Opaque });
        let (counter, _) = coverage::hours_covered();
        let noise = [FOR_UPLOADS.sqrt().recip(), f64::from(counter.cap) / (1.0 - FOR_UPLOADS).sqrt()];
        let job = Job {
            question: question(self.demands, self.regions.is_some()).text(),
            dimensions: self.regions.iter().cloned().chain(opaque).collect(),
            counters: vec![counter],
            max_cohorts: 1 + u32::from(self.regions.is_some()),
            ..respondents::term(self.hours, long, first, epsilon, Notes { description, ..Notes::default() })
        };
        with_relative_noise(&job, &noise).ok()
    }
}

/// The roll that `job` needs or else its count of respondents, from the day `first`, unless one of the `others` will do. This is
/// what a front logs while the schema has not grown, if there is room.
pub fn lacking(job: &Job, first: Day, schema: &Schema, others: &[Job]) -> Option<Job> {
    let long = respondents::is_long(job).then_some(job);
    let found = match Class::of(job, schema, schema.size()) {
        Some(class) if others.iter().any(|it| class.is_counted_by(it) && respondents::lasts(it, long)) => {
            None
        }
        Some(class) => class.roll(long, first, EPSILON),
        None if others.iter().any(|it| respondents::serves(it, job)) => None,
        None => respondents::job_for(job, first, schema),
    }?;
    let name = unused(found.name, others.iter().map(|it| &it.name));
    Some(Job { name, ..found })
}

/// What a phone must have to be counted in `job`, if that is a roll.
pub fn demands(job: &Job) -> Option<Demands> {
    let is_by_region = match &job.dimensions[..] {
        [] => false,
        [Dimension { column, domain: Domain::Opaque }] if column == DOMAIN => false,
        [Dimension { column, domain: Domain::Names(_) | Domain::Range { .. } }] if column == REGION => true,
        _ => return None,
    };
    if job.releases.len() != 1 || job.counters != [coverage::hours_covered().0] {
        return None;
    }
    let asked: Question = job.question.parse().ok()?;
    let schema = asked.filter.as_ref()?.nodes().into_iter().find_map(|it| match it {
        Expr::Between(_, None, Some(too_old)) => too_old.checked_add(1),
        _ => None,
    })?;
    let demands = Demands { newer_sdk: true, schema, domains: job.is_opaque() };
    (asked == question(demands, is_by_region)).then_some(demands)
}

/// A phone that was given no schema skips nothing for want of one, so it is counted.
fn question(demands: Demands, rollup: bool) -> Question {
    let is_too_old = Expr::column(SCHEMA_SIZE).between(None, Some(demands.schema.saturating_sub(1)));
    let filter = Expr::Case(vec![(is_too_old, Expr::Value(Value::Integer(0))), (Expr::ONE, Expr::ONE)]);
    let question = Question { rollup, ..of_every_check_in() }.filtered(filter);
    let question = question.selecting(HOURS_COVERED, coverage::hours_covered().1);
    match demands.domains {
        true => question.selecting(DOMAIN, Expr::Value(Value::Name(ANY_DOMAIN.into()))),
        false => question,
    }
}
