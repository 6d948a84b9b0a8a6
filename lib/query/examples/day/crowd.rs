//! Phones and their events, drawn one by one and counted by the phones' own code.

use std::collections::BTreeMap;

use protocol::{Cell, CheckedJob, CohortKey};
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
    pub rows_within_bounds: f64,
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
                count(job, question, rows, &mut totals[hour], &mut dice);
            }
        }
    }
    totals
}

/// Adds one upload.
fn count(
    job: &CheckedJob,
    question: &Question,
    rows: &[DrawnRow<'_>],
    hour: &mut BTreeMap<CohortKey, Sums>,
    dice: &mut ChaCha8Rng,
) {
    let caps = || job.counters.iter().map(|counter| u64::from(counter.cap));
    let limit = |expr: &Expr| if let Expr::First(rows, _) = expr { Some(u64::from(*rows)) } else { None };
    let most_rows = question.select.values().filter_map(limit).max().or(caps().max()).unwrap_or(u64::MAX);
    let touched = question.touched(job, rows.iter(), &());
    let cells = question.choose(job, touched.clone(), || dice.random());
    for (touched, chance) in query::chances(&touched) {
        let sums = hour.entry(touched.cell.cohort).or_insert_with(|| Sums::zero(job.columns()));
        let sent = cells.iter().find(|cell| cell.cohort == touched.cell.cohort);
        // A counter that takes only a cohort's first rows leaves the others out by a bound, not by a test.
        let is_cut = u64::from(touched.counted_rows) == most_rows;
        let rows = u64::from(if is_cut && question.select.values().any(|it| limit(it).is_some()) {
            touched.rows
        } else {
            touched.counted_rows
        });
        sums.rows += rows;
        sums.rows_within_bounds += match &question.sample {
            Some(sample) => {
                let counters = (0..job.counters.len()).filter(|at| !sample.is_narrow(&job.counters[*at]));
                let sent = counters.map(|at| query::mean_sent(job, sample, touched, chance, at));
                rows as f64
                    * sent.filter(|it| it[1] > 0.0).map(|[kept, whole]| kept / whole).fold(1.0, f64::min)
            }
            None => sent.map_or(0.0, |_| most_rows.min(rows) as f64),
        };
        let columns = |cell: &Cell| [1].into_iter().chain(cell.counts.clone()).map(u64::from);
        sums.true_counts.iter_mut().zip(columns(&touched.cell)).for_each(|(sum, count)| *sum += count);
        let capped = sent.into_iter().flat_map(columns).zip([1].into_iter().chain(caps()));
        sums.bounded.iter_mut().zip(capped).for_each(|(sum, (count, cap))| *sum += count.min(cap));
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
