//! How likely a row is to count in each of a job's cohorts.
//!
//! Columns are taken to be independent. A test or a bucket can tie several together, so the columns are split into
//! *factors* that share no expression, and the combinations of each factor's values are gone through one by one.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use protocol::Job;
use question::{Expr, Question, Row, Value};

use crate::{Column, Fleet, Schema, Subject, Values, cuts::is_counted, forecast::ratio};

/// Values, and cohorts, whose sizes differ by less than this are treated as one band.
const BAND_WIDTH: f64 = 0.03;
/// Rarer cohorts than this share one band. None would be released.
const RAREST: f64 = 1e-12;
/// A factor with more combinations than this is forecast from its likeliest.
const MAX_COMBINATIONS: usize = 1 << 16;
/// Each combination goes through the question, so a long question gets fewer: this many, divided by its bytes.
const MAX_WORK: usize = 1 << 28;
/// More bands than this are merged before they are paired with others.
const MAX_BANDS: usize = 1024;

/// `count` values, or combinations of values, each with the chance `each`.
#[derive(Clone, Copy)]
pub(crate) struct Band {
    pub each: f64,
    pub count: f64,
}

/// The chances of a job's cohorts, in two parts: from the columns that all of a phone's rows share, and from the rest.
pub(crate) struct Chances {
    pub by_phone: Vec<Band>,
    pub by_row: Vec<Band>,
}

/// Columns that expressions tie together.
#[derive(Default)]
struct Factor<'a> {
    columns: BTreeSet<&'a str>,
    /// A row must pass all of these.
    tests: Vec<&'a Expr>,
    /// The dimensions that are worked out from the columns.
    buckets: Vec<&'a Expr>,
}

/// For each of a factor's columns, a value that stands for a run of them, and the run's chance.
#[derive(Clone, Default)]
struct Combination<'a>(Vec<(&'a str, &'a (Value, Band))>);

impl Row for Combination<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0.iter().find(|(name, _)| *name == column).map(|(_, (value, _))| value)
    }
}

impl Chances {
    pub fn of(job: &Job, question: &Question, schema: &Schema, fleet: &Fleet) -> Self {
        let expr = |name: &String| question.select.get(name);
        let counters = job.counters.iter().filter(|it| is_counted(question, it));
        let counters: Option<Vec<_>> = counters.map(|it| expr(&it.name).cloned()).collect();
        let adds_something = counters.filter(|all| !all.is_empty()).map(Expr::Or);
        let mut tests: Vec<_> = match &question.filter {
            Some(Expr::And(terms)) => terms.iter().collect(),
            other => other.iter().collect(),
        };
        tests.extend(&adds_something);
        let (mut factors, mut plain) = (Vec::new(), BTreeSet::new());
        for test in tests {
            join(&mut factors, test.columns()).tests.push(test);
        }
        for dimension in question.dimensions(job) {
            match expr(&dimension.column) {
                Some(Expr::Column(column)) => plain.insert(column.as_str()),
                None => plain.insert(dimension.column.as_str()),
                Some(bucket) => {
                    join(&mut factors, bucket.columns()).buckets.push(bucket);
                    continue;
                }
            };
        }
        plain.iter().for_each(|column| _ = join(&mut factors, [*column].into_iter()));

        let mut chances = Self { by_phone: vec![Band::CERTAIN], by_row: vec![Band::CERTAIN] };
        let most = (MAX_WORK / job.question.len().max(1)).clamp(1, MAX_COMBINATIONS);
        for factor in factors {
            let columns: Vec<_> =
                schema.columns(&question.from).filter(|it| factor.columns.contains(&*it.name)).collect();
            let varies = columns.iter().any(|column| matches!(column.of, Subject::Events(_)));
            let side = if varies { &mut chances.by_row } else { &mut chances.by_phone };
            let bands = factor.bands(&columns, &plain, most, schema, fleet);
            *side =
                cross(side, &if bands.len() > MAX_BANDS { cross(&[Band::CERTAIN], &bands) } else { bands });
        }
        chances
    }
}

/// The factor that holds `columns`, made by merging all that hold any of them.
fn join<'a, 'b>(
    factors: &'b mut Vec<Factor<'a>>,
    columns: impl Iterator<Item = &'a str>,
) -> &'b mut Factor<'a> {
    let columns: BTreeSet<_> = columns.collect();
    let mut joined = Factor { columns: columns.clone(), ..Factor::default() };
    for other in factors.extract_if(.., |factor| !factor.columns.is_disjoint(&columns)) {
        joined.columns.extend(other.columns);
        joined.tests.extend(other.tests);
        joined.buckets.extend(other.buckets);
    }
    factors.push(joined);
    factors.last_mut().expect("it was just pushed")
}

impl Factor<'_> {
    /// The chance of each cohort that the factor tells apart, from at `most` so many combinations. `plain` are the columns that are grouped by as they are.
    fn bands(
        &self,
        columns: &[&Column],
        plain: &BTreeSet<&str>,
        most: usize,
        schema: &Schema,
        fleet: &Fleet,
    ) -> Vec<Band> {
        let is_plain = |name: &str| plain.contains(name);
        let runs: Vec<_> =
            columns.iter().map(|it| self.runs(it, is_plain(&it.name), schema, fleet)).collect();
        let chance =
            |it: &Combination<'_>| it.0.iter().map(|(_, (_, run))| run.each * run.count).product::<f64>();
        let keep_likeliest = |combinations: &mut Vec<Combination<'_>>, count: usize| {
            // The bits of a chance, which is not negative, are in the order of its value.
            combinations.sort_by_cached_key(|it| std::cmp::Reverse(chance(it).to_bits()));
            combinations.truncate(count);
        };
        let mut combinations = vec![Combination::default()];
        for (column, runs) in columns.iter().zip(&runs) {
            keep_likeliest(&mut combinations, (most / runs.len().max(1)).max(1));
            let longer = combinations.iter().flat_map(|shorter| {
                runs.iter().map(|run| Combination([&shorter.0[..], &[(&*column.name, run)]].concat()))
            });
            combinations = longer.collect();
        }
        keep_likeliest(&mut combinations, most);
        let mut cohorts = BTreeMap::<Vec<Cow<'_, Value>>, Band>::new();
        for row in
            combinations.iter().filter(|row| self.tests.iter().all(|test| test.holds(*row, 0) == Some(true)))
        {
            let grouped = || row.0.iter().filter(|(name, _)| is_plain(name)).map(|(_, run)| *run);
            let buckets = self.buckets.iter().map(|bucket| bucket.value(row, 0));
            let Some(key) = grouped().map(|(value, _)| Some(Cow::Borrowed(value))).chain(buckets).collect()
            else {
                continue;
            };
            let count = grouped().map(|(_, run)| run.count).product();
            cohorts.entry(key).or_insert(Band { each: 0.0, count }).each += chance(row) / count;
        }
        cohorts.into_values().collect()
    }

    /// The column's values, in runs that fare the same in every test. If it `is_grouped_by`, the values of a run are
    /// also about as common as each other.
    fn runs(
        &self,
        column: &Column,
        is_grouped_by: bool,
        schema: &Schema,
        fleet: &Fleet,
    ) -> Vec<(Value, Band)> {
        let (size, first) = (column.values.size(), column.values.ends().0);
        let tested = self.cuts(column);
        let wider = |place: &u64| place.checked_add(1 + (*place as f64 * BAND_WIDTH) as u64);
        let even = std::iter::successors(Some(0), wider).chain(0..=column.expect.len() as u64);
        let cuts: BTreeSet<u64> =
            even.chain(tested.iter().copied()).filter(|it| *it < size).chain([size]).collect();
        // A bucket that is the column's own value tells every value apart.
        let mut nodes = self.tests.iter().chain(&self.buckets).flat_map(|expr| expr.nodes());
        let is_compared =
            nodes.any(|it| matches!(it, Expr::Less(..)) && it.columns().any(|name| name == column.name));
        let is_told_apart = is_grouped_by || is_compared || !self.buckets.is_empty() && size <= 64;
        let mut runs: Vec<(Value, Band)> = Vec::new();
        for (&place, &next) in cuts.iter().zip(cuts.iter().skip(1)) {
            let count = (next - place) as f64;
            let each = weight(column, place as f64 + (count - 1.0) / 2.0, schema, fleet);
            match runs.last_mut().filter(|_| !is_told_apart && !tested.contains(&place)) {
                Some((_, run)) => run.each += each * count / run.count,
                None => runs
                    .push((column.values.value(first.saturating_add_unsigned(place)), Band { each, count })),
            }
        }
        let everything = runs.iter().map(|(_, run)| run.each * run.count).sum();
        runs.iter_mut().for_each(|(_, run)| run.each = ratio(run.each, everything));
        runs
    }

    /// The places in `column` at which the outcome of some test may change.
    fn cuts(&self, column: &Column) -> BTreeSet<u64> {
        let mut numbers = Vec::new();
        for node in self.tests.iter().chain(&self.buckets).flat_map(|expr| expr.nodes()) {
            let reads = |operand: &Expr| operand.columns().any(|name| name == column.name);
            match node {
                Expr::In(operand, values) if reads(operand) => {
                    numbers.extend(values.iter().filter_map(|value| column.values.number(value)));
                }
                Expr::Between(operand, low, high) if reads(operand) => numbers.extend(low.iter().chain(high)),
                Expr::Clamp(operand, low, _) if reads(operand) => numbers.push(*low),
                _ => {}
            }
        }
        // A sum adds nothing for a zero.
        numbers.extend(matches!(column.values, Values::Range { .. }).then_some(0));
        let first = column.values.ends().0;
        let places =
            numbers.into_iter().filter(|number| *number >= first).map(|number| number.abs_diff(first));
        places.flat_map(|place| [place, place.saturating_add(1)]).collect()
    }
}

fn weight(column: &Column, place: f64, schema: &Schema, fleet: &Fleet) -> f64 {
    match &column.of {
        Subject::CheckIn(table) => {
            let (share, again) = fleet.rows_of(schema, table);
            if place == 0.0 { 1.0 - share } else { share * (1.0 - again) * again.powf(place - 1.0) }
        }
        _ if column.expect.is_empty() => (place + 1.0).powf(-fleet.skew),
        _ => column.expect.get(place as usize).copied().unwrap_or(0.0),
    }
}

impl Band {
    const CERTAIN: Self = Self { each: 1.0, count: 1.0 };
}

/// Every pairing, merged back into bands so that 2^63 cohorts take no longer than a thousand.
fn cross(left: &[Band], right: &[Band]) -> Vec<Band> {
    let mut merged = BTreeMap::<i64, (f64, f64)>::new();
    for (a, b) in left.iter().flat_map(|a| right.iter().map(move |b| (a, b))) {
        let (each, count) = (a.each * b.each, a.count * b.count);
        let (chance, all) = merged.entry((each.max(RAREST).ln() / BAND_WIDTH).round() as i64).or_default();
        (*chance, *all) = (*chance + each * count, *all + count);
    }
    merged.into_values().map(|(chance, count)| Band { each: chance / count, count }).collect()
}
