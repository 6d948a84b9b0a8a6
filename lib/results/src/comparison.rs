//! How the cohorts that have one value of a dimension differ from those that have another.

use std::collections::{BTreeSet, HashMap};

use query::Interval;
use question::{Formula, Measure, Term, Value};
use serde::{Deserialize, Serialize};

use crate::{LabelledRow, Lack, Rate, ReleaseReport};

/// One row less another, with 95% intervals.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Difference {
    /// Those that the two have in the other dimensions. A subtotal has fewer.
    pub labels: Vec<Value>,
    /// One for each column, in whole numbers.
    pub estimates: Vec<Interval>,
    /// The places of those that are of a lower bound, so that the truth may be larger or smaller.
    pub of_lower_bounds: Vec<usize>,
    /// One for each measure. `None` if either row has none.
    pub measures: Vec<Option<Interval>>,
    /// One for each selected count, if both rows have a divisor.
    #[serde(default)]
    pub rates: Vec<Interval>,
    /// The same, if both have a base.
    pub per_1000: Vec<Interval>,
    /// What either row lacks.
    pub lacks: BTreeSet<Lack>,
    /// In both rows together.
    pub beyond_bounds: Option<u64>,
}

impl ReleaseReport {
    /// Each released row whose `column` reads `second`, less its like that reads `first`. `None` if that is no dimension.
    pub fn compared(&self, column: &str, first: &str, second: &str) -> Option<Vec<Difference>> {
        let at = self.dimensions.iter().position(|name| name == column)?;
        let with = |value: &str| {
            let rows = self.every_row().filter(|row| match row.labels.get(at) {
                Some(Value::Name(name)) => name == value,
                Some(Value::Integer(number)) => number.to_string() == value,
                None => false,
            });
            rows.map(|row| ([&row.labels[..at], &row.labels[at + 1..]].concat(), row)).collect::<Vec<_>>()
        };
        let before: HashMap<_, _> = with(first).into_iter().collect();
        let pairs = with(second)
            .into_iter()
            .filter_map(|(labels, after)| Some((*before.get(&labels)?, after, labels)));
        Some(
            pairs
                .map(|(before, after, labels)| Difference::of(before, after, labels, &self.measures))
                .collect(),
        )
    }
}

impl Difference {
    fn of(before: &LabelledRow, after: &LabelledRow, labels: Vec<Value>, formulas: &[Measure]) -> Self {
        let counts = before.estimates.iter().zip(&after.estimates);
        let measures = before.measures.iter().zip(&after.measures);
        let rates = |old: &[Rate], new: &[Rate]| {
            old.iter().zip(new).map(|(old, new)| new.interval.minus(old.interval)).collect()
        };
        let lower_bounds = counts.clone().enumerate().filter(|(_, (old, new))| old.at_least || new.at_least);
        Self {
            labels,
            of_lower_bounds: lower_bounds.map(|(at, _)| at).collect(),
            estimates: counts.map(|(old, new)| whole(new.interval().minus(old.interval()))).collect(),
            measures: measures
                .zip(formulas)
                .map(|((old, new), it)| Some(less((*new)?, (*old)?, &it.formula)))
                .collect(),
            rates: rates(&before.rates, &after.rates),
            per_1000: rates(&before.per_1000, &after.per_1000),
            lacks: &before.lacks | &after.lacks,
            beyond_bounds: before
                .beyond_bounds
                .into_iter()
                .chain(after.beyond_bounds)
                .reduce(u64::saturating_add),
        }
    }
}

/// Rounded outwards, here, so that whoever shows it has the same ends, and the same verdict on whether it holds zero.
fn whole(Interval { value, low, high }: Interval) -> Interval {
    Interval { value, low: low.floor(), high: high.ceil() + 0.0 }
}

/// Where a percentile lies in its bucket is no matter of chance, so two can be at opposite ends in every release. A report does
/// not say which measures its arithmetic is on.
fn less(new: Interval, old: Interval, formula: &Formula) -> Interval {
    let may_have_buckets = match formula {
        Formula::Percentile { .. } => true,
        Formula::Arithmetic(term) => term.nodes().iter().any(|it| matches!(it, Term::Measure(_))),
        Formula::Ratio { .. } | Formula::Hourly { .. } => false,
    };
    match may_have_buckets {
        true => new.plus(Interval { value: -old.value, low: -old.high, high: -old.low }),
        false => new.minus(old),
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Hash, Release, Row, Slot, Slots};

    #[test]
    fn a_difference_of_percentiles_holds_wherever_they_lie_in_their_buckets() {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, per = 'row') \
                   platform, PERCENTILE_CONT(app_version, 0.5) FROM check_ins GROUP BY 1";
        let job = query::compile("a", sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
        let (domains, job) = ([job.dimensions[0].domain.clone()], job.check_for(false).unwrap());
        // Android has versions from 9 to 12, and iOS from 13 to 16.
        let row = |platform: u64| {
            let values =
                (0..job.columns() as u64).map(|at| 1_000_000 * i64::from(at == 0 || at == 3 + platform));
            Row { cohort: platform.into(), values: values.collect() }
        };
        let (slots, rows) = (Slots::starting(Slot(0), 24), vec![row(0), row(1)]);
        let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
        let report = crate::label(&job, &domains, &release, Hash::default(), Default::default()).unwrap();
        let found = report.compared("platform", "android", "ios").unwrap()[0].measures[0].unwrap();
        assert_eq!([found.low, found.high], [1.0, 7.0]);
    }
}
