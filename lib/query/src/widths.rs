//! How wide a job's rates and averages will be, and would be per phone. The front's own estimator is given the totals that
//! made-up phones lead one to expect.

use protocol::Job;
use question::{CHECK_INS, Formula, Measure, Notes, Question, Term};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::{
    Crowd, Estimator, Fleet, Schema, Total,
    forecast::Forecast,
    lives::{MAX_WORK, VALUES, counting_work, with_short_lists},
    per_phone::twin,
    sampling::main_kind,
};

/// Phones are made up until so many have sent something.
const PHONES: u32 = 5000;
/// Another form is worth naming if its interval is at most this part of the job's own.
const WORTH_NAMING: f64 = 0.5;

/// A forecast of half the width of one measure's interval, in the job's largest cohort and its main kind of release.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Width {
    /// The name of the measure, or of the selected number that is worked out from it.
    pub column: String,
    /// Whether it is a share from 0 to 1, as its margins then are. Otherwise they are shares of its value.
    pub is_rate: bool,
    /// `None` if the noise would hide what to divide by.
    pub margin: Option<f64>,
    /// The same with `per = 'phone'`, if the job lacks that and it would halve the margin.
    pub margin_per_phone: Option<f64>,
}

impl Width {
    /// One for each quotient and average of `job`. The same for the same arguments.
    pub fn of(job: &Job, schema: &Schema, fleet: &Fleet) -> Vec<Self> {
        let notes = Notes::of(job);
        let is_ratio = |it: &&Measure| matches!(it.formula, Formula::Ratio { .. });
        let has_any = notes.classes.is_none() && notes.measures.iter().any(|it| is_ratio(&it));
        let Some(own) = has_any.then(|| margins(job, schema, fleet)).flatten() else { return Vec::new() };
        let other = job.question.parse().ok().and_then(|question| twin(job, &question, schema));
        let other = other.and_then(|it| margins(&it, schema, fleet)).unwrap_or_default();
        let width = |(at, measure): (usize, &Measure)| {
            let operand = Term::Measure(measure.name.clone());
            let shown = notes.derived.iter().find(|(_, term)| term.nodes().contains(&&operand));
            let is_better = |it: &f64| own[at].is_none_or(|own| *it <= WORTH_NAMING * own);
            Self {
                column: shown.filter(|_| notes.is_hidden(measure)).map_or(&measure.name, |it| &it.0).clone(),
                is_rate: measure.formula.is_rate(),
                margin: own[at],
                margin_per_phone: other.get(at).copied().flatten().filter(is_better),
            }
        };
        notes.measures.iter().enumerate().filter(|(_, it)| is_ratio(it)).map(width).collect()
    }
}

/// One for each measure. `None` if the guesses give the job nothing to count.
fn margins(job: &Job, schema: &Schema, fleet: &Fleet) -> Option<Vec<Option<f64>>> {
    let (question, kind) = (job.question.parse().ok()?, job.budget.map(|_| main_kind(job))?);
    let (touched, calibration) = kind.calibrations.last_key_value()?;
    let cohorts = Forecast::of(job, &question, schema, fleet).cohorts;
    let uploads = cohorts.iter().map(|it| it.uploads).fold(0.0, f64::max) * f64::from(kind.length) / 24.0;
    let counters = job.counters.iter().map(|it| (it.cap, question.unit_of(it)));
    let columns = [(1, 1)].into_iter().chain(counters).zip(mean_cell(job, &question, schema, fleet)?);
    let totals =
        Vec::from_iter(columns.zip(&calibration.variances).map(|(((cap, unit), mean), variance)| {
            let cap = f64::from(cap) * f64::from(*touched);
            Total { value: uploads * mean, variance: *variance as f64, cap }.in_full(unit, uploads)
        }));
    let row = Estimator::new(job, [(0, totals.clone())].into_iter()).row(0, &totals);
    let margin = |Measure { formula, .. }: &Measure| {
        let found = row.measure(formula, job.slots, &[])?;
        let whole = if formula.is_rate() { 1.0 } else { found.value.abs() };
        Some((found.high - found.low) / 2.0 / whole).filter(|it| it.is_finite())
    };
    Some(Notes::of(job).measures.iter().map(margin).collect())
}

/// What an upload that names a cohort adds to each of its columns, on average.
fn mean_cell(job: &Job, question: &Question, schema: &Schema, fleet: &Fleet) -> Option<Vec<f64>> {
    let job = with_short_lists(job).check_for(false).ok()?;
    let crowd = Crowd::with_tails(VALUES.max(phone::MAX_WARNINGS + 1) as u64, schema, fleet);
    let (work_of, mut dice) = (counting_work(&job, question, schema), ChaCha8Rng::seed_from_u64(0));
    let (mut sums, mut work) = (vec![0.0; job.columns()], 0);
    while sums[0] < PHONES.into() && work < MAX_WORK / 4 {
        let rows = match &*question.from {
            CHECK_INS => {
                let day = crowd.phone(&mut dice);
                work += 100 * schema.table_names().map(|table| day.rows(table).len()).sum::<usize>();
                day.rows(CHECK_INS).to_vec()
            }
            table => crowd.events(&crowd.description(&mut dice), table, &mut dice),
        };
        work += work_of(rows.len());
        if let Some(cell) = question.cells(&job, rows.iter(), &(), || dice.random()).first() {
            let counts = cell.counts.iter().zip(&job.counters).map(|(count, it)| it.cap.min(*count));
            sums.iter_mut().zip([1].into_iter().chain(counts)).for_each(|(sum, it)| *sum += f64::from(it));
        }
    }
    (sums[0] > 0.0).then(|| sums.iter().map(|it| it / sums[0]).collect())
}
