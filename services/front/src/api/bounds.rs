//! Which numbers are only bounds, and how a number and its interval are written. Every format goes by this. No I/O.

use query::{Caveat, Interval};
use question::{Formula, Notes, Term};
use serde::{Deserialize, Serialize};

use super::{LabelledRow, Rate, ReleaseReport};

/// An interval is written with ± only if its shorter side is at least this share of its longer. So it is in `states.js`.
const NEARLY_EVEN: f64 = 0.9;

/// What a number's interval does not cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bound {
    /// The truth may be larger.
    AtLeast,
    /// The truth may be smaller.
    AtMost,
    /// It is worked out from lower bounds, and the truth may be larger or smaller.
    OfLowerBounds,
}

impl Bound {
    /// Of a difference or a quotient, given whether each of its operands is a lower bound.
    pub fn of_opposed(first: bool, second: bool) -> Option<Self> {
        match (first, second) {
            (false, false) => None,
            (true, false) => Some(Self::AtLeast),
            (false, true) => Some(Self::AtMost),
            (true, true) => Some(Self::OfLowerBounds),
        }
    }

    /// A `number` in words, with its `bound`.
    pub fn words(bound: Option<Self>, number: &str) -> String {
        match bound {
            None => number.into(),
            Some(Self::AtLeast) => format!("at least {number}"),
            Some(Self::AtMost) => format!("at most {number}"),
            Some(Self::OfLowerBounds) => format!("{number}, of lower bounds"),
        }
    }
}

/// `40 ± 5`, with the longer side, or `40 (38 to 55)` if the sides differ by more than a little and the `rounding`.
pub fn interval_in_words(it: Interval, rounding: f64, number: impl Fn(f64) -> String) -> String {
    let (below, above) = (it.value - it.low, it.high - it.value);
    if below.min(above) + rounding >= NEARLY_EVEN * below.max(above) {
        format!("{} ± {}", number(it.value), number(below.max(above)).trim_start_matches('+'))
    } else {
        format!("{} ({} to {})", number(it.value), number(it.low), number(it.high))
    }
}

impl Rate {
    pub(crate) fn new(interval: Interval, bound: Option<Bound>) -> Self {
        Self { interval, at_least: bound == Some(Bound::AtLeast), bound }
    }
}

impl LabelledRow {
    /// Of the measure at this place.
    pub fn bound(&self, at: usize) -> Option<Bound> {
        let unsure = || self.measures_of_lower_bounds.contains(&at).then_some(Bound::OfLowerBounds);
        self.measures_at_least.contains(&at).then_some(Bound::AtLeast).or_else(unsure)
    }
}

impl ReleaseReport {
    /// The caveats of one `row`, such as `at_most:n_per_1000`. Lower bounds have columns and metrics of their own.
    pub fn marks(&self, row: &LabelledRow) -> Vec<String> {
        let measures = self.measures.iter().enumerate().map(|(at, it)| (row.bound(at), &it.name, ""));
        let rates = self.counts().zip(&row.per_1000);
        let rates = rates.map(|(at, rate)| (rate.bound, &self.columns[at].name, "_per_1000"));
        let mark = |(bound, name, end)| match bound {
            Some(Bound::AtMost) => Some(format!("at_most:{name}{end}")),
            Some(Bound::OfLowerBounds) => Some(format!("of_lower_bounds:{name}{end}")),
            _ => None,
        };
        let rest = row.rest_of.iter().map(|at| format!("rest_of:{}", self.dimensions[*at]));
        measures.chain(rates).filter_map(mark).chain(rest).collect()
    }

    /// Of the measure with this `formula`, in a job with these `notes`.
    pub(crate) fn bound_of(&self, row: &LabelledRow, formula: &Formula, notes: &Notes) -> Option<Bound> {
        let is_low = |at: &usize| row.estimates.get(*at).is_some_and(|it| it.at_least);
        // These say of the whole release that its rates are of what some phones sent.
        let is_said = || self.caveats.iter().any(|it| matches!(it, Caveat::Bounded | Caveat::OlderSdks));
        let unsure = |is_low: bool| (is_low && !is_said()).then_some(Bound::OfLowerBounds);
        match formula {
            Formula::Hourly { column, .. } => is_low(column).then_some(Bound::AtLeast),
            Formula::Ratio { numerator, denominator, .. } => unsure(is_low(numerator) || is_low(denominator)),
            Formula::Percentile { buckets, .. } => unsure(buckets.iter().any(is_low)),
            Formula::Arithmetic(term) => {
                let is_bound = |operand: &&Term| match operand {
                    Term::Count(at) => is_low(at),
                    Term::Measure(name) => notes.measures.iter().any(|it| {
                        it.name == *name
                            && !matches!(it.formula, Formula::Arithmetic(_))
                            && self.bound_of(row, &it.formula, notes).is_some()
                    }),
                    _ => false,
                };
                let bound = if term.rises_with_counts() { Bound::AtLeast } else { Bound::OfLowerBounds };
                term.nodes().iter().any(is_bound).then_some(bound)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_uneven_interval_is_written_with_both_its_ends() {
        let words =
            |low, high| interval_in_words(Interval { value: 40.0, low, high }, 1.0, |it| format!("{it:+}"));
        assert_eq!(
            [words(40.0, 40.0), words(37.0, 42.0), words(20.0, 58.0)],
            ["+40 ± 0", "+40 ± 3", "+40 ± 20"]
        );
        assert_eq!([words(38.0, 55.0), words(-5.0, 41.0)], ["+40 (+38 to +55)", "+40 (-5 to +41)"]);
    }
}
