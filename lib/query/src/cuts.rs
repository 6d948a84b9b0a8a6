//! What a job's bounds cut off, found by running the phones' own counting over made-up phones.

use protocol::{CheckedJob, CohortKey, Counter, Job};
use question::{CHECK_INS, Expr, Question, Row};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    Crowd, Fleet, Schema, chances,
    lives::{MAX_WORK, VALUES, counting_work},
    mean_sent,
};

/// Phones are drawn until so many have had something to count.
const PHONES: usize = 10_000;
/// A count to which fewer rows added than this is too rare to judge.
const ENOUGH_ROWS: u32 = 30;

/// The count that loses most to the bounds.
pub(crate) struct Cut {
    /// `None` in a job without counters, where it is the rows themselves.
    pub counter: Option<String>,
    /// The share of its true total that phones report.
    pub kept: f64,
}

#[derive(Clone, Default)]
struct Sums {
    rows: u32,
    whole: f64,
    kept: f64,
}

/// What `row` would add to a counter of `adds` if the job had no bounds. It is negative if the row is below an average's.
pub fn without_bounds(adds: &Expr, row: &impl Row) -> f64 {
    match adds {
        Expr::First(_, inner) => without_bounds(inner, row),
        Expr::Clamp(inner, low, _) => inner.integer(row, 0).map_or(0.0, |value| value as f64 - *low as f64),
        _ => adds.integer(row, 0).unwrap_or(0) as f64,
    }
}

/// The same for the same arguments. `None` if the guesses give the job too little to count.
pub(crate) fn worst(job: &Job, question: &Question, schema: &Schema, fleet: &Fleet) -> Option<Cut> {
    if question.has_steps() {
        return Some(Cut { counter: None, kept: 1.0 });
    }
    let job = job.clone().check_for(true).ok()?;
    let crowd = Crowd::with_tails(VALUES.max(phone::MAX_WARNINGS + 1) as u64, schema, fleet);
    let (work_of, mut dice) = (counting_work(&job, question, schema), ChaCha8Rng::seed_from_u64(0));
    let (mut sums, mut phones, mut work) = (vec![Sums::default(); job.counters.len().max(1)], 0, 0);
    while phones < PHONES && work < MAX_WORK {
        let rows = if question.from == CHECK_INS {
            let day = crowd.phone(&mut dice);
            work += 100 * schema.table_names().map(|table| day.rows(table).len()).sum::<usize>();
            day.rows(CHECK_INS).to_vec()
        } else {
            crowd.events(&crowd.description(&mut dice), &question.from, &mut dice)
        };
        work += work_of(rows.len());
        let passes = |row: &_| question.filter.as_ref().is_none_or(|test| test.holds(row, 0) == Some(true));
        for row in rows.iter().filter(passes) {
            for (at, sum) in sums.iter_mut().enumerate() {
                let adds = job.counters.get(at).and_then(|counter| question.select.get(&counter.name));
                // A value below an average's bounds is cut by as much as one that is so far above them.
                let amount = adds.map_or(1.0, |adds| without_bounds(adds, &row).abs());
                if amount > 0.0 {
                    (sum.rows, sum.whole) = (sum.rows + 1, sum.whole + amount);
                }
            }
        }
        let touched = question.touched(&job, rows.iter(), &());
        if let Some(sample) = &question.sample {
            phones += usize::from(!touched.is_empty());
            for (cohort, chance) in chances(&touched).filter(|(it, _)| it.level == 0) {
                for (at, (sum, counter)) in sums.iter_mut().zip(&job.counters).enumerate() {
                    // No cap cuts a mean.
                    sum.kept += match sample.is_mean(counter) {
                        true => cohort.sum(at) as f64,
                        false => {
                            mean_sent(&job, sample, cohort, chance, at)[0] * sample.unit_of(counter) as f64
                        }
                    };
                }
            }
            continue;
        }
        let mut cells = question.choose(&job, touched.clone(), || dice.random());
        cells.retain(|cell| !is_subtotal(&job, question, cell.cohort));
        phones += usize::from(!cells.is_empty());
        for cell in &cells {
            for ((sum, count), counter) in sums.iter_mut().zip(&cell.counts).zip(&job.counters) {
                sum.kept += f64::from(*count.min(&counter.cap));
            }
        }
        if job.counters.is_empty() {
            let named = touched.iter().filter(|it| cells.iter().any(|cell| cell.cohort == it.cell.cohort));
            sums[0].kept += named.map(|it| f64::from(it.rows)).sum::<f64>();
        }
    }
    let is_shown = |at: usize| job.counters.get(at).is_none_or(|it| is_counted(question, it));
    let judged = sums.iter().enumerate().filter(|(at, sum)| is_shown(*at) && sum.rows >= ENOUGH_ROWS);
    let (at, kept) = judged.map(|(at, sum)| (at, sum.kept / sum.whole)).min_by(|a, b| a.1.total_cmp(&b.1))?;
    // The plan takes 0 for too little to count.
    let kept = kept.max(f64::MIN_POSITIVE);
    Some(Cut { counter: job.counters.get(at).map(|counter| counter.name.clone()), kept })
}

/// Whether `counter` holds one of the job's counts, and does not repeat one or tell of a cut.
pub(crate) fn is_counted(question: &Question, counter: &Counter) -> bool {
    question.sample.as_ref().is_none_or(|sample| !sample.is_narrow(counter) && !sample.is_cut(counter))
}

fn is_subtotal(job: &CheckedJob, question: &Question, cohort: CohortKey) -> bool {
    let last = job.dimensions.last().filter(|_| question.rollup).map(|it| it.domain.size());
    last.zip(cohort.number()).is_some_and(|(size, number)| number % size == size - 1)
}
