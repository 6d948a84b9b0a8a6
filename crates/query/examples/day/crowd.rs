//! Phones and their warnings, drawn one by one and counted by the rules of `docs/protocol.md`.

use std::{cmp::Reverse, collections::BTreeMap};

use protocol::{Condition, Job, Rows, Value};
use query::{Column, Fleet, Schema, Subject, Values};
use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
};
use rand_chacha::ChaCha8Rng;

/// One job's sums, by hour and then by cohort.
pub type Totals = Vec<BTreeMap<u64, Sums>>;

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

/// For each column of the schema, the place of its value.
type Row = Vec<usize>;

/// A job, with its columns looked up beforehand.
struct Question<'a> {
    job: &'a Job,
    filter: Tests,
    counters: Vec<Tests>,
    dimensions: Vec<(usize, u64)>,
}

/// Columns, each with whether its every value passes.
struct Tests(Vec<(usize, Vec<bool>)>);

pub fn live(jobs: &[Job], schema: &Schema, fleet: &Fleet, days: usize, seed: u64) -> Vec<Totals> {
    let of_upload = schema.columns(Rows::CheckIns).filter(|column| column.of == Subject::CheckIn);
    let columns: Vec<_> = schema.columns(Rows::Warnings).chain(of_upload).collect();
    let chances: Vec<_> = columns.iter().map(|column| chances(column, fleet.skew)).collect();
    let questions: Vec<_> = jobs.iter().map(|job| Question::new(job, &columns)).collect();
    let draw = |row: &mut Row, of: Subject, dice: &mut ChaCha8Rng| {
        (0..row.len()).filter(|at| columns[*at].of == of).for_each(|at| row[at] = chances[at].sample(dice));
    };
    let mut totals = vec![vec![BTreeMap::new(); 24 * days]; jobs.len()];
    let (mut dice, mut phone) = (ChaCha8Rng::seed_from_u64(seed), vec![0; columns.len()]);
    for day in (0..days).flat_map(|day| (0..fleet.phones).map(move |_| day)) {
        draw(&mut phone, Subject::Phone, &mut dice);
        let (mut warnings, mut chance) = (Vec::new(), fleet.warned);
        while warnings.len() < phone::MAX_WARNINGS && dice.random_bool(chance) {
            draw(&mut phone, Subject::Warning, &mut dice);
            warnings.push(phone.clone());
            chance = 1.0 - 1.0 / fleet.warnings_each;
        }
        phone[columns.len() - 1] = warnings.len();
        let hour = 24 * day + dice.random_range(0..24);
        for (question, totals) in questions.iter().zip(&mut totals) {
            let rows =
                if question.job.rows == Rows::Warnings { &warnings } else { std::slice::from_ref(&phone) };
            question.count(rows, &mut totals[hour]);
        }
    }
    totals
}

fn chances(column: &Column, skew: f64) -> WeightedIndex<f64> {
    let zipf = (1..=column.values.size()).map(|rank| (rank as f64).powf(-skew));
    let weights = if column.expect.is_empty() { zipf.collect() } else { column.expect.clone() };
    WeightedIndex::new(weights).expect("a schema's weights are sound")
}

impl<'a> Question<'a> {
    fn new(job: &'a Job, columns: &[&Column]) -> Self {
        let place =
            |name: &str| columns.iter().position(|it| it.name == name).expect("the job fits the schema");
        let test = |condition: &Condition| {
            let values: Vec<_> = match &columns[place(&condition.column)].values {
                Values::Names(names) => names.iter().cloned().map(Value::Name).collect(),
                Values::Range { from, to } => (*from..=*to).map(Value::Integer).collect(),
            };
            (place(&condition.column), values.iter().map(|value| condition.holds(Some(value))).collect())
        };
        let tests = |filter: &[Condition]| Tests(filter.iter().map(test).collect());
        let dimensions = job.dimensions.iter().map(|dimension| place(&dimension.column));
        Self {
            job,
            filter: tests(&job.filter),
            counters: job.counters.iter().map(|counter| tests(&counter.filter)).collect(),
            dimensions: dimensions.map(|at| (at, columns[at].values.size())).collect(),
        }
    }

    /// Adds one upload.
    fn count(&self, rows: &[Row], hour: &mut BTreeMap<u64, Sums>) {
        let counts =
            |row: &&Row| self.counters.is_empty() || self.counters.iter().any(|tests| tests.pass(row));
        let mut cells: Vec<(u64, Vec<&Row>)> = Vec::new();
        for row in rows.iter().filter(|row| self.filter.pass(row)).filter(counts) {
            let cohort = self.dimensions.iter().fold(0, |cohort, (at, size)| cohort * size + row[*at] as u64);
            match cells.iter_mut().find(|(known, _)| *known == cohort) {
                Some((_, rows)) => rows.push(row),
                None => cells.push((cohort, vec![row])),
            }
        }
        cells.sort_by_key(|(_, rows)| Reverse(rows.len()));
        let caps = || self.job.counters.iter().map(|counter| u64::from(counter.cap));
        for (rank, (cohort, rows)) in cells.into_iter().enumerate() {
            let sums = hour.entry(cohort).or_insert_with(|| Sums::zero(1 + self.counters.len()));
            let named = u64::from(rank < self.job.max_cohorts as usize);
            sums.rows += rows.len() as u64;
            sums.rows_within_bounds += named * caps().max().unwrap_or(u64::MAX).min(rows.len() as u64);
            let counts =
                self.counters.iter().map(|tests| rows.iter().filter(|row| tests.pass(row)).count() as u64);
            for (column, (count, cap)) in [(1, 1)].into_iter().chain(counts.zip(caps())).enumerate() {
                sums.true_counts[column] += count;
                sums.bounded[column] += named * count.min(cap);
            }
        }
    }
}

impl Tests {
    fn pass(&self, row: &Row) -> bool {
        self.0.iter().all(|(at, passes)| passes[row[*at]])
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
