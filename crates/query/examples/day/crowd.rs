//! Phones and their events, drawn one by one and counted by the phones' own code.

use std::collections::BTreeMap;

use protocol::{CheckedJob, CohortKey};
use query::{Column, Fleet, Schema, Subject};
use question::{CHECK_INS, Expr, Question, Value};
use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
};
use rand_chacha::ChaCha8Rng;

/// One job's sums, by hour and then by cohort.
pub type Totals = Vec<BTreeMap<CohortKey, Sums>>;

/// A cohort's sums. `true_counts` and `bounded` are by column of the release.
#[derive(Clone, Default)]
pub struct Sums {
    pub rows: u64,
    /// Those that phones reported, given the job's largest cap.
    pub rows_within_bounds: u64,
    /// What the columns would be with no bounds.
    pub true_counts: Vec<u64>,
    /// What the aggregators hold.
    pub bounded: Vec<u64>,
}

/// A column, its values, and how likely each is.
struct Source<'a> {
    column: &'a Column,
    values: Vec<Value>,
    chances: WeightedIndex<f64>,
}

#[derive(Clone, Default)]
struct Row<'a>(Vec<(&'a str, &'a Value)>);

impl question::Row for &Row<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0.iter().find(|(name, _)| *name == column).map(|(_, value)| *value)
    }
}

pub fn live(jobs: &[CheckedJob], schema: &Schema, fleet: &Fleet, days: usize, seed: u64) -> Vec<Totals> {
    let questions: Vec<Question> =
        jobs.iter().map(|job| job.question.parse().expect("it was compiled")).collect();
    let sources = |table| schema.columns(table).map(|column| Source::of(column, fleet.skew));
    let (of_phone, seen): (Vec<_>, Vec<_>) =
        sources(CHECK_INS).partition(|it| it.column.of == Subject::Phone);
    // Each table of events, in the order of `seen`, with the columns of its own.
    let tables: Vec<(_, Vec<_>)> = (schema.table_names().filter(|table| *table != CHECK_INS))
        .map(|table| (table, sources(table).filter(|it| it.column.of != Subject::Phone).collect()))
        .collect();
    let mut totals = vec![vec![BTreeMap::new(); 24 * days]; jobs.len()];
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    for day in (0..days).flat_map(|day| (0..fleet.phones).map(move |_| day)) {
        let phone = Row::default().with(&of_phone, &mut dice);
        let (hour, mut check_in) = (24 * day + dice.random_range(0..24), phone.clone());
        let mut answer = |table: &str, rows: &[Row<'_>]| {
            let asked = jobs.iter().zip(&questions).zip(&mut totals);
            for ((job, question), totals) in asked.filter(|((_, it), _)| it.from == table && !rows.is_empty())
            {
                count(job, question, rows, &mut totals[hour]);
            }
        };
        for ((table, columns), seen) in tables.iter().zip(&seen) {
            let (mut rows, (mut chance, again)) = (Vec::new(), fleet.rows_of(schema, table));
            while rows.len() < phone::MAX_WARNINGS && dice.random_bool(chance) {
                rows.push(phone.clone().with(columns, &mut dice));
                chance = again;
            }
            check_in.0.push((&seen.column.name, &seen.values[rows.len()]));
            answer(table, &rows);
        }
        answer(CHECK_INS, &[check_in]);
    }
    totals
}

impl<'a> Source<'a> {
    fn of(column: &'a Column, skew: f64) -> Self {
        let zipf = (1..=column.values.size()).map(|rank| (rank as f64).powf(-skew));
        let weights = if column.expect.is_empty() { zipf.collect() } else { column.expect.clone() };
        let (first, last) = column.values.ends();
        let values = (first..=last).map(|number| column.values.value(number)).collect();
        Self { column, values, chances: WeightedIndex::new(weights).expect("a schema's weights are sound") }
    }
}

impl<'a> Row<'a> {
    fn with(mut self, sources: &'a [Source<'_>], dice: &mut ChaCha8Rng) -> Self {
        self.0
            .extend(sources.iter().map(|it| (it.column.name.as_str(), &it.values[it.chances.sample(dice)])));
        self
    }
}

/// Adds one upload.
fn count(job: &CheckedJob, question: &Question, rows: &[Row<'_>], hour: &mut BTreeMap<CohortKey, Sums>) {
    let caps = || job.counters.iter().map(|counter| u64::from(counter.cap));
    let limit = |expr: &Expr| if let Expr::First(rows, _) = expr { Some(u64::from(*rows)) } else { None };
    let most_rows = question.select.values().filter_map(limit).max().or(caps().max()).unwrap_or(u64::MAX);
    for (rank, touched) in question.touched(job, rows.iter(), &()).into_iter().enumerate() {
        let sums = hour.entry(touched.cell.cohort).or_insert_with(|| Sums::zero(job.columns()));
        let named = u64::from(rank < job.max_cohorts as usize);
        // A counter that takes only a cohort's first rows leaves the others out by a bound, not by a test.
        let is_cut = u64::from(touched.counted_rows) == most_rows;
        let rows = u64::from(if is_cut && question.select.values().any(|it| limit(it).is_some()) {
            touched.rows
        } else {
            touched.counted_rows
        });
        sums.rows += rows;
        sums.rows_within_bounds += named * most_rows.min(rows);
        let counts = touched.cell.counts.iter().map(|count| u64::from(*count));
        for (column, (count, cap)) in [(1, 1)].into_iter().chain(counts.zip(caps())).enumerate() {
            sums.true_counts[column] += count;
            sums.bounded[column] += named * count.min(cap);
        }
    }
}

impl Sums {
    pub fn zero(columns: usize) -> Self {
        Self { true_counts: vec![0; columns], bounded: vec![0; columns], ..Self::default() }
    }

    pub fn add(&mut self, other: &Self) {
        self.rows += other.rows;
        self.rows_within_bounds += other.rows_within_bounds;
        for column in 0..self.bounded.len() {
            self.true_counts[column] += other.true_counts[column];
            self.bounded[column] += other.bounded[column];
        }
    }
}
