//! A job's arithmetic on aggregates, and its `HAVING`, `ORDER BY` and `LIMIT`. They work on released numbers, so they cost
//! no privacy. Every form of a release, and every sum of releases, goes through here.

use std::{cmp::Ordering, mem::take};

use protocol::{Counter, Dimension, Domain, Job};
use query::{ByClass, Caveat, Interval, Released};
use question::{Expr, Formula, Notes, OTHER, Order, Question, Row, Term, Value};

use crate::{Estimate, LabelledRow, ReleaseReport};

/// Where a row stands by one term of the order. One term gives only one kind.
#[derive(PartialEq, PartialOrd)]
enum Rank {
    Label(Value),
    Number(f64),
}

impl ReleaseReport {
    /// The cohorts and subtotals that were released, whether or not the job's clauses left them out.
    pub fn every_row(&self) -> impl Iterator<Item = &LabelledRow> {
        self.rows.iter().chain(&self.totals).chain(&self.left_out)
    }

    /// Makes the job's result from rows that have each of the `notes`' measures. A term that reads a dimension which the rows
    /// are added up over is not NULL there, so it is `summed` for a row's labels instead.
    pub(crate) fn apply(
        &mut self,
        job: &Job,
        notes: &Notes,
        summed: impl Fn(&Term, &[Value]) -> Option<Interval>,
    ) {
        let is_summed =
            |term: &&Term| term.dimensions().any(|it| !self.dimensions.iter().any(|kept| kept == it));
        let across: Vec<_> = notes.terms().filter(is_summed).collect();
        self.measures = notes.shown_measures();
        let order = self.order(notes);
        self.is_ordered = !order.is_empty();
        // Values that the schema has gained may be below those that the job lists.
        let is_listed =
            |it: &&Dimension| !self.caveats.contains(&Caveat::Unlisted { column: it.column.clone() });
        let dimensions = notes.shown_dimensions(job);
        let listed: Vec<_> = dimensions.iter().filter(is_listed).collect();
        let question = notes.classes.as_ref().and_then(|_| job.question.parse::<Question>().ok());
        let in_full =
            |it: &Counter| f64::from(it.cap) * question.as_ref().map_or(1, |of| of.unit_of(it)) as f64;
        // That one upload adds to each column.
        let most = Vec::from_iter([1.0].into_iter().chain(job.counters.iter().map(in_full)));
        let mut ranked = Vec::new();
        for mut row in take(&mut self.rows).into_iter().chain(take(&mut self.totals)) {
            // A count stops at the largest integer, and arithmetic on it is then NULL.
            row.estimates.iter_mut().for_each(|it| it.at_least |= it.high == i64::MAX);
            let withheld = row.by_class.as_ref().map_or(0.0, ByClass::withheld);
            let count = |at: usize| {
                let count = row.estimates.get(at).filter(|it| it.high < i64::MAX)?.interval();
                // The classes of a percentile that were withheld may hold more of one count than of another.
                Some(Interval { high: count.high + withheld * most.get(at).unwrap_or(&0.0), ..count })
            };
            let measure = |name: &str| row.measures[notes.measures.iter().position(|it| it.name == name)?];
            let released = Released {
                dimensions: &self.dimensions,
                labels: &row.labels,
                count: &count,
                measure: &measure,
            };
            // Nobody knows which values that label stands for.
            let is_other = |name: &str| {
                notes.others.iter().any(|it| it == name)
                    && matches!(released.get(name), Some(Value::Name(it)) if it == OTHER)
            };
            let is_known = |term: &Term| notes.others.is_empty() || !term.dimensions().any(is_other);
            let passes = notes.having.as_ref().is_none_or(|test| is_known(test) && released.passes(test));
            let work_out = |term: &Term| match term {
                _ if !is_known(term) => None,
                _ if across.contains(&term) => summed(term, &row.labels),
                _ => released.work_out(term),
            };
            let rank = |term: &Term| match term {
                _ if !is_known(term) => None,
                Term::Label(expr) => expr.value(&released, 0).map(|it| Rank::Label(it.into_owned())),
                term => work_out(term).map(|it| Rank::Number(it.value)),
            };
            let ranks: Vec<_> = order.iter().map(|(term, _)| rank(term)).collect();
            let selected = row.measures.iter().zip(&notes.measures).filter(|(_, it)| !notes.is_hidden(it));
            let derived = notes.derived.iter().map(|(_, term)| work_out(term));
            row.measures = selected.map(|(found, _)| *found).chain(derived).collect();
            let is_cut = |column: &usize| row.estimates.get(*column).is_some_and(|it| it.at_least);
            let weights = Released {
                dimensions: &self.dimensions,
                labels: &row.labels,
                count: &|_| None,
                measure: &|_| None,
            };
            let is_not_negative = |it: &Term| match is_summed(&it) {
                true => matches!(it, Term::Label(expr) if is_never_negative(expr, &listed)),
                false => weights.work_out(it).is_some_and(|it| it.value >= 0.0),
            };
            let is_low = |at: &usize| match &self.measures[*at].formula {
                Formula::Hourly { column, .. } => is_cut(column),
                Formula::Arithmetic(term) => {
                    term.nodes().iter().any(|it| matches!(it, Term::Count(at) if is_cut(at)))
                        && term.rises_with_counts(&is_not_negative)
                }
                _ => false,
            };
            row.measures_at_least = (0..self.measures.len()).filter(is_low).collect();
            if passes { ranked.push((ranks, row)) } else { self.left_out.push(row) }
        }
        ranked.sort_by(|(a, _), (b, _)| {
            let by_term = order.iter().zip(a.iter().zip(b)).map(|((_, how), (a, b))| compare(how, a, b));
            by_term.fold(Ordering::Equal, Ordering::then)
        });
        let first = notes.offset.unwrap_or(0);
        let wanted = first..first.saturating_add(notes.limit.unwrap_or(u64::MAX));
        for (place, (_, row)) in (0..).zip(ranked) {
            match (wanted.contains(&place), row.labels.len() < self.dimensions.len()) {
                (false, _) => self.left_out.push(row),
                (true, false) => self.rows.push(row),
                (true, true) => self.totals.push(row),
            }
        }
    }

    /// A `LIMIT` with no `ORDER BY` keeps the largest cohorts.
    fn order(&self, notes: &Notes) -> Vec<(Term, Order)> {
        let term = |Order { column, term, .. }: &Order| {
            let label = || self.dimensions.contains(column).then(|| Term::Label(Expr::column(column)));
            let count = || self.columns.iter().position(|it| it.name == *column).map(Term::Count);
            let measure = || match &self
                .measures
                .iter()
                .chain(&notes.measures)
                .find(|it| it.name == *column)?
                .formula
            {
                Formula::Arithmetic(term) => Some(term.clone()),
                _ => Some(Term::Measure(column.clone())),
            };
            term.clone().or_else(label).or_else(count).or_else(measure)
        };
        let largest = Order { term: Some(Term::Count(0)), is_descending: true, ..Order::default() };
        let unsaid = (notes.order.is_empty() && notes.limit.is_some()).then_some(largest);
        notes.order.iter().cloned().chain(unsaid).filter_map(|it| Some((term(&it)?, it))).collect()
    }
}

/// In any cohort of a job that has these `dimensions`.
fn is_never_negative(weight: &Expr, dimensions: &[&Dimension]) -> bool {
    match weight {
        Expr::Value(value) => matches!(value, Value::Integer(0..)),
        Expr::Case(cases) => cases.iter().all(|(_, it)| is_never_negative(it, dimensions)),
        Expr::Column(name) => dimensions
            .iter()
            .any(|it| it.column == *name && matches!(it.domain, Domain::Range { first: 0.., .. })),
        Expr::First(..) => false,
        Expr::In(..)
        | Expr::Between(..)
        | Expr::Less(..)
        | Expr::Not(_)
        | Expr::And(_)
        | Expr::Or(_)
        | Expr::Clamp(..) => true,
    }
}

/// What is unknown is NULL.
fn compare(how: &Order, a: &Option<Rank>, b: &Option<Rank>) -> Ordering {
    let rising = a.partial_cmp(b).unwrap_or(Ordering::Equal);
    let is_null_moved = how.is_null_greatest && (a.is_none() || b.is_none());
    if how.is_descending == is_null_moved { rising } else { rising.reverse() }
}

impl Estimate {
    /// Its value and its ends.
    pub fn interval(self) -> Interval {
        Interval { value: self.value as f64, low: self.low as f64, high: self.high as f64 }
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Hash, Release, Row, Slot, Slots};

    use super::*;

    struct Score(Value);

    impl question::Row for &Score {
        fn get(&self, _: &str) -> Option<&Value> {
            Some(&self.0)
        }
    }

    /// The counting is the phones', and the noise the aggregators'. The truths are worked out here by hand.
    #[test]
    fn intervals_of_arithmetic_hold_the_truth() {
        const PHONES: [(i64, u64); 3] = [(5, 10_000), (7, 20_000), (9, 30_000)];
        let (a, b) = ("COUNTIF(score = 9)", "COUNTIF(score = 5)");
        for options in ["", ", max_groups_contributed = 1"] {
            for (term, truth) in [
                (format!("{a} / 24"), 1250.0),
                (format!("{a} - {b}"), 20_000.0),
                (format!("{a} / ({a} + {b})"), 0.75),
                (format!("ROUND(100 * {a} / COUNT(*), 2)"), 50.0),
                (format!("LN({a}) - LN({b})"), 3f64.ln()),
                ("SUM(score - 8)".into(), -20_000.0),
            ] {
                let sql = format!(
                    "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) {term} FROM warnings"
                );
                let job =
                    query::compile("a", &sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
                let (job, slots) = (job.check_for(false).unwrap(), Slots::starting(Slot(0), 24));
                let (question, mut exact) =
                    (job.question.parse::<Question>().unwrap(), vec![0; job.columns()]);
                for (score, phones) in PHONES {
                    for cell in question.cells(&job, [&Score(Value::Integer(score))].into_iter(), &(), || 0) {
                        let sent = [1].into_iter().chain(cell.counts.iter().copied());
                        exact.iter_mut().zip(sent).for_each(|(sum, it)| *sum += phones * u64::from(it));
                    }
                }
                let (mut noise, mut held) = (privacy::Noise::from_seed([3; 32]), 0);
                for _ in 0..2000 {
                    let values =
                        job.scheduled(slots).unwrap().calibration.release(&exact, &mut noise).unwrap();
                    let rows = vec![Row { cohort: 0.into(), values }];
                    let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
                    let report =
                        crate::label(&job, &[], &release, Hash::default(), Default::default()).unwrap();
                    held += u32::from(
                        report.rows[0].measures[0].is_some_and(|it| (it.low..=it.high).contains(&truth)),
                    );
                }
                println!("{term}{options}: {held} of 2,000");
                assert!(held >= 1870, "{term}{options}");
            }
        }
    }
}
