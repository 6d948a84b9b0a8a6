//! The phones that can answer a job, and the time that their uploads cover, in that job's own hours.
//!
//! [`coverage`] is daily, and counts phones that skip some jobs. A *roll* is answered by just the phones that answer its jobs,
//! so it gives them their share of the check-ins and their phone-days. Jobs share one if phones skip them for the same
//! reasons. See journal/rolls.md.

use std::collections::BTreeSet;

use phone::coverage::{HOURS_COVERED, SCHEMA_SIZE};
use protocol::{CohortKey, Day, Dimension, Domain, Job};
use question::{Expr, Notes, Question, Value, domain_name};

use crate::{
    Caveat, Schema,
    aggregate::unused,
    coverage::{self, REGION, THRESHOLD, of_every_check_in},
    respondents::{self, Demands, period},
    sampling::with_relative_noise,
};

/// For each 28 days. It takes 0.26% of what a phone allows.
pub const EPSILON: f64 = 0.2;
/// Phones that do not name domains skip any job with an opaque dimension. All others give this one the same value, or one
/// for their region.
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
    /// Those of them that the job has.
    wanted: Vec<Value>,
}

impl Class {
    /// Those of an engineer's `job`. It has none if [`coverage`] and the [`respondents`] measure all that it needs. `first_schema`
    /// is the size of the deployment's first.
    ///
    /// An opaque dimension is a job's only one and has no subtotal, so a job by region that reads domains has two.
    pub fn of(job: &Job, schema: &Schema, first_schema: i64) -> Vec<Self> {
        if !can_have(job) || !schema.fills_in(SCHEMA_SIZE) || !schema.fills_in(HOURS_COVERED) {
            return Vec::new();
        }
        let (demands, hours) = (Demands::of(job, Some(schema)).of_their_roll(), period(job));
        let (has_days, regions) =
            (coverage::matters_to(job), coverage::regions(schema).filter(|_| coverage::is_by_region(job)));
        let has_other_phones =
            demands.go_beyond_schema() || demands.schema > first_schema || respondents::is_long(job);
        let is_needed = match &regions {
            // Coverage may not list the regions that the schema has gained.
            Some(_) if has_other_phones || Notes::of(job).schema_size > Some(first_schema) => true,
            _ => demands.edition > 2 || has_days && (has_other_phones || hours < 24),
        };
        let of_fleet = Self { demands, hours, regions: None, wanted: Vec::new() };
        let by_region = regions.map(|it| Self { wanted: regions_of(job), regions: Some(it), ..of_fleet });
        let needs_total = by_region.is_none() || demands.domains;
        needs_total.then_some(of_fleet).into_iter().chain(by_region).filter(|_| is_needed).collect()
    }

    /// Whether `roll` counts this class. It may list fewer regions than the schema has by now.
    pub fn is_counted_by(&self, roll: &Job) -> bool {
        let has_regions = || {
            let listed = BTreeSet::from_iter(coverage::listed_regions(roll).into_iter().map(|it| it.1));
            !listed.is_empty() && self.wanted.iter().all(|it| listed.contains(it))
        };
        demands(roll) == Some(self.demands)
            && roll.k <= THRESHOLD
            && roll.releases[0].length == self.hours
            && if self.regions.is_some() { has_regions() } else { has_total(roll) }
    }

    /// Its roll. That begins and ends with `long`, if a [long](respondents::is_long) job is given, and otherwise renews itself
    /// from the day `first`. Its `epsilon` is for each 28 days.
    pub fn roll(&self, long: Option<&Job>, first: Day, epsilon: f64) -> Option<Job> {
        let Demands { edition, schema, domains } = self.demands;
        let mut description =
            "How many check-ins can answer other jobs, and the time that they cover".to_owned();
        if schema > 0 {
            description += &format!("; of apps whose schema has a size of {schema} or more");
        }
        if edition > 2 {
            description += &format!("; of SDKs that read edition {edition} of questions");
        }
        if domains {
            description += "; of phones that name domains";
        }
        let opaque = domains.then(|| Dimension { column: DOMAIN.into(), domain: Domain::Opaque });
        let mut regions = self.regions.iter().find_map(|it| coverage::values(&it.domain)).unwrap_or_default();
        regions.pop();
        let rollup = self.regions.clone().filter(|_| !domains);
        let (counter, _) = coverage::hours_covered();
        let noise = [FOR_UPLOADS.sqrt().recip(), f64::from(counter.cap) / (1.0 - FOR_UPLOADS).sqrt()];
        let job = Job {
            question: question(self.demands, rollup.is_some(), &regions).text(),
            max_cohorts: 1 + u32::from(rollup.is_some()),
            dimensions: rollup.into_iter().chain(opaque).collect(),
            counters: vec![counter],
            ..respondents::term(self.hours, long, first, epsilon, Notes { description, ..Notes::default() })
        };
        with_relative_noise(&job, &noise).ok()
    }
}

/// Whether a roll could tell anything of `job`: its phone-days, or the share of each region that answered it.
pub fn can_have(job: &Job) -> bool {
    Notes::of(job).schema_size.is_some()
        && job.budget.is_some()
        && (coverage::matters_to(job)
            || coverage::edition(job) > 2
            || coverage::is_by_region(job) && Caveat::can_be_whole(job))
}

/// The rolls and the count of respondents that `job` needs, from the day `first`, unless some of the `others` will do. This is
/// what a front logs while the schema has not grown, if there is room.
pub fn lacking(job: &Job, first: Day, schema: &Schema, others: &[Job]) -> Vec<Job> {
    let (long, classes) = (respondents::is_long(job).then_some(job), Class::of(job, schema, schema.size()));
    let is_served =
        |class: &Class| others.iter().any(|it| class.is_counted_by(it) && respondents::lasts(it, long));
    let rolls = classes.iter().filter(|it| !is_served(it)).filter_map(|it| it.roll(long, first, EPSILON));
    // No roll counts the phones with an older SDK, which answer a job on check-ins.
    let has_share = !classes.is_empty() && coverage::matters_to(job)
        || others.iter().any(|it| respondents::serves(it, job));
    let mut found = Vec::<Job>::new();
    for job in respondents::job_for(job, first, schema).filter(|_| !has_share).into_iter().chain(rolls) {
        let name = unused(job.name, others.iter().chain(&found).map(|it| &it.name));
        found.push(Job { name, ..job });
    }
    found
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
        Expr::Between(_, Some(1), Some(0)) => Some(0),
        Expr::Between(_, None, Some(too_old)) => too_old.checked_add(1),
        _ => None,
    })?;
    let demands = Demands { edition: asked.edition(), schema, domains: job.is_opaque() };
    (asked == question(demands, is_by_region, &regions_in(&asked))).then_some(demands)
}

/// Whether `roll` counts the whole fleet, as all do but those of domains by region.
pub fn has_total(roll: &Job) -> bool {
    regions_as_domains(roll).is_empty()
}

/// The one cohort of a roll for domains that has no regions.
pub(crate) fn any_domain() -> Option<CohortKey> {
    domain_name::pack(ANY_DOMAIN)
}

/// The regions of a `roll` for domains, each with its cohort.
pub(crate) fn regions_as_domains(roll: &Job) -> Vec<(CohortKey, Value)> {
    let regions = roll.question.parse().map(|it| regions_in(&it)).unwrap_or_default();
    regions
        .into_iter()
        .enumerate()
        .filter_map(|(at, it)| Some((domain_name::pack(&domain(at))?, it)))
        .collect()
}

/// That of the region at this place.
fn domain(at: usize) -> String {
    format!("r{at}.example")
}

fn regions_in(question: &Question) -> Vec<Value> {
    let Some(Expr::Case(cases)) = question.select.get(DOMAIN) else { return Vec::new() };
    let tested =
        cases.iter().filter_map(|it| if let Expr::In(_, values) = &it.0 { Some(values) } else { None });
    tested.flatten().cloned().collect()
}

/// Those that an engineer's `job` by region lists.
fn regions_of(job: &Job) -> Vec<Value> {
    let listed = job.question.parse().ok().and_then(|question: Question| {
        let dimension = question.dimension_with(job, REGION)?;
        let mut all = coverage::values(&dimension.domain)?;
        all.truncate(Notes::of(job).listed(dimension, question.rollup) as usize);
        Some(all)
    });
    listed.unwrap_or_default()
}

/// A phone that was given no schema skips nothing for want of one, so it is counted.
fn question(demands: Demands, rollup: bool, regions: &[Value]) -> Question {
    let is_too_old = match demands.schema {
        // None is. Phones would skip a job that tested for a size below 0, since the column has no such value.
        0 => Expr::column(SCHEMA_SIZE).between(Some(1), Some(0)),
        least => Expr::column(SCHEMA_SIZE).between(None, Some(least.saturating_sub(1))),
    };
    let filter = Expr::Case(vec![(is_too_old, Expr::Value(Value::Integer(0))), (Expr::ONE, Expr::ONE)]);
    let least_edition = (demands.edition > 2).then_some(3);
    let question = Question { least_edition, rollup, ..of_every_check_in() }.filtered(filter);
    let question = question.selecting(HOURS_COVERED, coverage::hours_covered().1);
    let case = |(at, region): (usize, &Value)| {
        (Expr::In(Expr::column(REGION).into(), [region.clone()].into()), Expr::Value(Value::Name(domain(at))))
    };
    match (demands.domains, regions) {
        (false, _) => question,
        (true, []) => question.selecting(DOMAIN, Expr::Value(Value::Name(ANY_DOMAIN.into()))),
        (true, _) => question.selecting(DOMAIN, Expr::Case(regions.iter().enumerate().map(case).collect())),
    }
}
