//! Phones and their events, drawn one by one and counted by the phones' own code.

use std::collections::BTreeMap;

use protocol::{CheckedJob, CohortKey};
use query::{Crowd, DrawnRow, Fleet, Schema};
use question::{Expr, Question};
use rand::{RngExt, SeedableRng};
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

pub fn live(jobs: &[CheckedJob], schema: &Schema, fleet: &Fleet, days: usize, seed: u64) -> Vec<Totals> {
    let questions: Vec<Question> =
        jobs.iter().map(|job| job.question.parse().expect("it was compiled")).collect();
    let (crowd, mut dice) = (Crowd::new(schema, fleet), ChaCha8Rng::seed_from_u64(seed));
    let mut totals = vec![vec![BTreeMap::new(); 24 * days]; jobs.len()];
    for day in (0..days).flat_map(|day| (0..fleet.phones).map(move |_| day)) {
        let (phone, hour) = (crowd.phone(&mut dice), 24 * day + dice.random_range(0..24));
        for ((job, question), totals) in jobs.iter().zip(&questions).zip(&mut totals) {
            let rows = phone.rows(&question.from);
            if !rows.is_empty() {
                count(job, question, rows, &mut totals[hour]);
            }
        }
    }
    totals
}

/// Adds one upload.
fn count(job: &CheckedJob, question: &Question, rows: &[DrawnRow<'_>], hour: &mut BTreeMap<CohortKey, Sums>) {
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
