//! A report as it is served, with all that a page needs to show it and need not work out.

use std::collections::{BTreeMap, HashMap};

use protocol::{GRACE_SECONDS, Job};
use query::{Caveat, Interval};
use question::{Formula, Term, Value};
use serde::Serialize;

use crate::{BadQuery, Difference, Lack, Limit, ReleaseReport, ReleaseSummary, Selection};

/// One line of a job's list of releases.
#[derive(Serialize)]
pub struct PresentedSummary {
    #[serde(flatten)]
    summary: ReleaseSummary,
    /// In Unix seconds.
    due: u64,
    /// The `hours` of the exports that hold it. A job's last release can be in several.
    lengths: Vec<u32>,
    /// Those of them that it falls short of, because its job ended.
    short_of: Vec<u32>,
}

impl PresentedSummary {
    /// Of a release of `job`.
    pub fn new(job: &Job, summary: ReleaseSummary) -> Self {
        let holds = |hours: &u32| {
            Selection { hours: Some(*hours), ..Selection::default() }.includes(job, summary.slots)
        };
        let lengths: Vec<_> = job.releases.iter().map(|kind| kind.length).filter(holds).collect();
        let short_of = lengths.iter().copied().filter(|hours| summary.slots.len() < *hours).collect();
        Self { summary, due: summary.slots.end.time() + GRACE_SECONDS, lengths, short_of }
    }
}

/// A release, or a sum of releases.
#[derive(Serialize)]
pub struct Presented {
    headline: String,
    #[serde(flatten)]
    report: ReleaseReport,
    /// One for each caveat.
    explanations: Vec<String>,
    limits: Vec<ExplainedLimit>,
    #[serde(skip_serializing_if = "Option::is_none")]
    differences: Option<Vec<Compared>>,
}

#[derive(Serialize)]
struct ExplainedLimit {
    #[serde(flatten)]
    limit: Limit,
    explanation: String,
}

#[derive(Serialize)]
struct Compared {
    #[serde(flatten)]
    difference: Difference,
    /// If the two rows lack withheld cohorts, they may lack different ones, and this is the fairer comparison.
    #[serde(skip_serializing_if = "Option::is_none")]
    shared: Option<Shared>,
}

/// The mean difference over the cohorts that both rows have. Each weighs as much as its uploads on the side that has fewer.
#[derive(Serialize)]
struct Shared {
    cohorts: usize,
    /// `None` for a measure that grows with a cohort's size.
    measures: Vec<Option<Interval>>,
}

/// Two values of one dimension.
pub(crate) struct Comparison {
    column: String,
    values: [String; 2],
}

impl Comparison {
    /// From `model_version=3,4`.
    pub fn parse(text: &str) -> Result<Self, BadQuery> {
        let parts = text.split_once('=').and_then(|(column, values)| Some((column, values.split_once(',')?)));
        let (column, (first, second)) = parts.ok_or_else(bad_comparison)?;
        Ok(Self { column: column.into(), values: [first.into(), second.into()] })
    }

    fn of(&self, report: &ReleaseReport) -> Result<Vec<Difference>, BadQuery> {
        report.compared(&self.column, &self.values[0], &self.values[1]).ok_or_else(bad_comparison)
    }

    /// For the sums of `cohorts` by the dimensions that are `kept`.
    fn shared(
        &self,
        cohorts: &ReleaseReport,
        kept: &[String],
    ) -> Result<BTreeMap<Vec<Value>, Shared>, BadQuery> {
        let at = cohorts.dimensions.iter().position(|it| *it == self.column).ok_or_else(bad_comparison)?;
        let mut weights = HashMap::<_, f64>::new();
        for row in cohorts.every_row().filter(|row| row.labels.len() == cohorts.dimensions.len()) {
            let mut labels = row.labels.clone();
            if self.values.contains(&labels.remove(at).to_string()) {
                let weight = weights.entry(labels).or_insert(f64::MAX);
                *weight = weight.min(row.estimates[0].value.max(1) as f64);
            }
        }
        let others = cohorts.dimensions.iter().filter(|name| **name != self.column);
        let mut sums = BTreeMap::<_, Vec<_>>::new();
        for difference in self.of(cohorts)? {
            let Some(weight) = weights.get(&difference.labels) else { continue };
            let labels = difference.labels.iter().zip(others.clone()).filter(|(_, name)| kept.contains(name));
            let labels = labels.map(|(label, _)| label.clone()).collect();
            sums.entry(labels).or_default().push((*weight, difference.measures));
        }
        let shared = |parts: Vec<(f64, Vec<Option<Interval>>)>| {
            let of = |at: usize| parts.iter().filter_map(move |(weight, all)| Some((*weight, all[at]?)));
            let measures = cohorts.measures.iter().enumerate();
            let measures = measures.map(|(at, it)| mean(of(at)).filter(|_| !grows_with_size(&it.formula)));
            Shared { cohorts: parts.len(), measures: measures.collect() }
        };
        Ok(sums.into_iter().map(|(labels, parts)| (labels, shared(parts))).collect())
    }
}

impl Presented {
    /// A `report` of `job`, with no differences.
    pub fn of(job: &Job, report: ReleaseReport) -> Self {
        let explained = |limit: Limit| ExplainedLimit { explanation: limit.explanation(), limit };
        Self {
            headline: report.headline().to_string(),
            explanations: report.caveats.iter().map(Caveat::explanation).collect(),
            limits: Limit::of(job).into_iter().map(explained).collect(),
            differences: None,
            report,
        }
    }

    /// If `report` is a sum, `cohorts` is the same sum by every dimension.
    pub(crate) fn new(
        job: &Job,
        report: ReleaseReport,
        comparison: Option<&Comparison>,
        cohorts: Option<&ReleaseReport>,
    ) -> Result<Self, BadQuery> {
        let compare = |comparison: &Comparison| {
            let (differences, mut shared) = (comparison.of(&report)?, BTreeMap::new());
            let lacks_cohorts = |it: &Difference| it.lacks.contains(&Lack::Cohorts);
            if let Some(cohorts) = cohorts.filter(|_| differences.iter().any(lacks_cohorts)) {
                shared = comparison.shared(cohorts, &report.dimensions)?;
            }
            let compared = |difference: Difference| Compared {
                shared: shared.remove(&difference.labels).filter(|_| lacks_cohorts(&difference)),
                difference,
            };
            Ok::<_, BadQuery>(differences.into_iter().map(compared).collect())
        };
        let differences = comparison.map(compare).transpose()?;
        Ok(Self { differences, ..Self::of(job, report) })
    }
}

/// Of independent estimates, each with its weight.
fn mean(parts: impl Iterator<Item = (f64, Interval)> + Clone) -> Option<Interval> {
    let whole: f64 = parts.clone().map(|(weight, _)| weight).sum();
    let shares = parts.map(|(weight, part)| part.scaled(weight / whole));
    shares.reduce(|sum, share| sum.minus(Interval::exactly(0.0).minus(share)))
}

fn grows_with_size(formula: &Formula) -> bool {
    match formula {
        Formula::Ratio { .. } | Formula::Percentile { .. } => false,
        Formula::Hourly { .. } => true,
        Formula::Arithmetic(term) => term.nodes().iter().any(|it| matches!(it, Term::Count(_))),
    }
}

fn bad_comparison() -> BadQuery {
    BadQuery::new("`compare` takes a dimension that is kept and two of its values, as model_version=3,4")
}
