//! Percentiles whose buckets widen with their values, so that each is within 10%.
//!
//! Such buckets far outnumber a job's counters. So a run of them makes a [class](Classes), which is a cohort of its own, and a
//! front puts a cohort's classes together again. See journal/percentiles-in-classes.md.

use std::iter::successors;

use question::{Classes, Expr, Formula, Value};

use crate::{Interval, Total, Z_95, estimate::crossing, expression::between};

/// A bucket is at most this part of its distance from the value that is nearest to zero...
const PART_OF_VALUE: u64 = 11;
/// ...and this part of the whole range.
const PART_OF_RANGE: u64 = 16;

/// How phones count the values of one expression in classes.
pub(crate) struct Ranking {
    pub classes: Classes,
    /// A row's position in their dimension.
    pub class: Expr,
    /// What a row adds to each of a percentile's counters.
    pub tests: Vec<Expr>,
}

/// The totals of one cohort, or of a sum of cohorts, for each class.
#[derive(Clone, Debug, PartialEq)]
pub struct ByClass(Vec<Class>);

#[derive(Clone, Debug, PartialEq)]
struct Class {
    /// Of the parts that were released. There are none if no part was.
    totals: Vec<Total>,
    /// The most uploads that the other parts have.
    withheld: f64,
}

impl Ranking {
    /// Of a `value` that has these `ends`, with so many `buckets` in a class. The outer buckets take all that lies beyond.
    /// Unless it `widens_from_zero` both ways, it does so from the least value, as earlier compilers did.
    pub fn of(
        value: &Expr,
        ends @ (least, most): (i64, i64),
        buckets: usize,
        widens_from_zero: bool,
    ) -> Self {
        let widest = (most.abs_diff(least) + 1).div_ceil(PART_OF_RANGE);
        // The distances at which the buckets of one side begin, and then its `span`.
        let side = |span: u64| {
            let next =
                move |at: &u64| (*at < span).then(|| span.min(at + (at / PART_OF_VALUE).clamp(1, widest)));
            successors(Some(0), next)
        };
        let origin = if widens_from_zero { 0.clamp(least, most) } else { least };
        let mut edges =
            Vec::from_iter(side(origin.abs_diff(least)).map(|at| origin.saturating_sub_unsigned(at)));
        edges.reverse();
        edges.extend(side(most.abs_diff(origin) + 1).skip(1).map(|at| origin.saturating_add_unsigned(at)));
        let (last, firsts) = (edges.len() - 1, (0..edges.len() - 1).step_by(buckets));
        let within = |from: usize, to: usize| {
            between(value, ends, (from > 0).then(|| edges[from]), (to < last).then(|| edges[to] - 1))
        };
        let tests = firsts.clone().map(|first| within(0, first + buckets)).chain([Expr::ONE]);
        let class = Expr::Case(tests.zip((0..).map(|at| Expr::Value(Value::Integer(at)))).collect());
        let test =
            |count: usize| Expr::Or(firsts.clone().map(|first| within(first, first + count)).collect());
        Self { class, tests: (1..buckets).map(test).collect(), classes: Classes { buckets, edges } }
    }
}

/// Whether so many equal `buckets` from `least` to `most` are each one value, or within a tenth of theirs.
pub(crate) fn are_fine_enough(buckets: usize, (least, most): (i64, i64)) -> bool {
    (most.abs_diff(least) + 1).div_ceil(buckets.max(1) as u64) <= (least / 10).max(1).unsigned_abs()
}

impl ByClass {
    /// From the totals of each class that was `released`. Any other has at most `threshold` uploads.
    pub fn new(released: impl Iterator<Item = Option<Vec<Total>>>, threshold: f64) -> Self {
        let class = |totals: Option<Vec<Total>>| Class {
            withheld: if totals.is_none() { threshold } else { 0.0 },
            totals: totals.unwrap_or_default(),
        };
        Self(released.map(class).collect())
    }

    /// Adds those of an `other` cohort or release.
    pub fn add(&mut self, other: &Self) {
        for (class, more) in self.0.iter_mut().zip(&other.0) {
            class.totals.resize(class.totals.len().max(more.totals.len()), Total::default());
            for (total, more) in class.totals.iter_mut().zip(&more.totals) {
                *total = Total::sum([*total, *more].into_iter());
            }
            class.withheld += more.withheld;
        }
    }

    /// Each column's total over the classes. An upload is in only one of them.
    pub fn totals(&self) -> Vec<Total> {
        let of = |column: usize| {
            let each = self.0.iter().map(move |class| class.total(column));
            Total { cap: each.clone().map(|it| it.cap).fold(0.0, f64::max), ..Total::sum(each) }
        };
        (0..self.0.iter().map(|class| class.totals.len()).max().unwrap_or(0)).map(of).collect()
    }

    /// What was released below an `edge` of the buckets, and from it on. `columns` are a percentile's.
    pub(crate) fn split(&self, columns: &[usize], edge: usize) -> [Total; 2] {
        let (at, inside) = (edge / (columns.len() + 1), edge % (columns.len() + 1));
        let with_values = || self.0.iter().take(self.0.len().saturating_sub(1));
        let part =
            inside.checked_sub(1).zip(with_values().nth(at)).map(|(it, class)| class.total(columns[it]));
        let rest = part.map(|it| Total { value: -it.value, ..it });
        let whole = |class: &Class| class.total(0);
        [
            Total::sum(with_values().take(at).map(whole).chain(part)),
            Total::sum(with_values().skip(at).map(whole).chain(rest)),
        ]
    }

    /// The most uploads that those totals lack.
    pub fn withheld(&self) -> f64 {
        self.0.iter().map(|class| class.withheld).sum()
    }

    /// The measure in a row that has these `totals`, with an interval that allows for its withheld classes. `released` is what the
    /// totals alone give.
    pub fn measure(
        &self,
        formula: &Formula,
        classes: &Classes,
        totals: &[Total],
        released: Option<Interval>,
    ) -> Option<Interval> {
        match *formula {
            Formula::Percentile { quantile, ref buckets, .. } => {
                self.percentile(quantile, buckets, classes, totals.first()?.cap)
            }
            Formula::Ratio { numerator, denominator, offset, most_per_row } => {
                let (found, least, rows) = (released?, offset as f64, totals.get(denominator)?.value);
                let more = |column: usize| Some(self.withheld() * totals.get(column)?.cap / rows);
                let most = least + most_per_row.map_or(f64::INFINITY, f64::from);
                let low = least + (found.low - least) / (1.0 + more(denominator)?);
                Some(Interval { low, high: most.min(found.high + more(numerator)?), ..found })
            }
            Formula::Hourly { .. } | Formula::Arithmetic(_) => released,
        }
    }

    /// One phone has at most so many `uploads` in it.
    fn percentile(
        &self,
        quantile: f64,
        columns: &[usize],
        classes: &Classes,
        uploads: f64,
    ) -> Option<Interval> {
        let (_, with_values) = self.0.split_last()?;
        let sum = |of: &[Class]| {
            (Total::sum(of.iter().map(|it| it.total(0))), of.iter().map(|it| it.withheld).sum::<f64>())
        };
        let ((all, withheld), rest) = (sum(with_values), 1.0 - quantile);
        if all.interval().low <= 0.0
            || columns.len() + 1 != classes.buckets
            || !(0.0..=1.0).contains(&quantile)
        {
            return None;
        }
        let (mut excess, mut margins) = (Vec::new(), Vec::new());
        for (at, class) in with_values.iter().enumerate() {
            let (before, withheld_before) = sum(&with_values[..at]);
            let variance = before.variance * rest.powi(2)
                + (all.variance - before.variance) * quantile.powi(2)
                + uploads * all.value * quantile * rest;
            let inside = columns.iter().map(|column| (class.total(*column), class.withheld));
            for (below, withheld_below) in [Default::default()].into_iter().chain(inside) {
                let margin = Z_95 * (variance + below.variance).sqrt();
                excess.push(before.value + below.value - quantile * all.value);
                margins.push([
                    margin + rest * (withheld_before + withheld_below),
                    margin + quantile * (withheld - withheld_before),
                ]);
            }
        }
        excess.truncate(classes.edges.len() - 1);
        excess.push(rest * all.value);
        (excess.len() == classes.edges.len()).then(|| crossing(excess, |edge| margins[edge], &classes.edges))
    }
}

impl Class {
    fn total(&self, column: usize) -> Total {
        self.totals.get(column).copied().unwrap_or_default()
    }
}
