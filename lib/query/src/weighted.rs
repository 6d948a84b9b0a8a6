//! What a phone that [draws its cohort](question::Sample) sends, on average over the draw.

use protocol::Job;
use question::{Question, Sample, Touched};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    Crowd, Fleet, Schema,
    lives::{MAX_WORK, VALUES, counting_work, with_short_lists},
};

/// Phones are made up until so many have had something to count.
const PHONES: usize = 5000;
/// A count that fewer of them would send is too rare to judge.
const ENOUGH: f64 = 30.0;
/// For a count that cannot be judged, the true total as a multiple of the narrow one.
const USUAL_RATIO: f64 = 1.1;

/// How many of a phone's rows add to one counter, once they are weighted, if the schema's guesses are right.
pub(crate) struct Weighted {
    /// Among the phones that send any.
    pub mean: f64,
    /// The share of the job's rows that add to the counter.
    pub per_row: f64,
    /// The true total, as a multiple of that of each phone's mean.
    pub ratio_to_mean: f64,
    /// Each number that a made-up phone may send, with its chance.
    outcomes: Vec<(f64, f64)>,
}

/// Each of the cohorts that a phone has `touched`, with the chance that it is drawn.
pub fn chances(touched: &[Touched]) -> impl Iterator<Item = (&Touched, f64)> {
    touched.iter().map(|cohort| {
        let rivals = touched.iter().filter(|it| it.level == cohort.level);
        (cohort, f64::from(cohort.counted_rows) / f64::from(rivals.map(|it| it.counted_rows).sum::<u32>()))
    })
}

/// What a phone sends for the counter of `job` at this place, on average and in its unit, if it draws the `cohort` with this
/// `chance`. With that comes what it would send under no cap.
pub fn mean_sent(job: &Job, sample: &Sample, cohort: &Touched, chance: f64, counter: usize) -> [f64; 2] {
    let (sum, counter) = (cohort.sum(counter) as f64, &job.counters[counter]);
    let weight = if sample.is_mean(counter) { chance / f64::from(cohort.counted_rows) } else { 1.0 };
    let whole = sum * weight / sample.unit_of(counter) as f64;
    [whole.min(chance * f64::from(counter.cap)), whole]
}

impl Weighted {
    /// One for each counter of `job`, whose `question` has no sample yet. Its caps must be 1, so that each row adds 1 or
    /// nothing. The same for the same arguments.
    pub fn guess(job: &Job, question: &Question, schema: &Schema, fleet: &Fleet) -> Vec<Self> {
        let (mut outcomes, mut rows) = (vec![Vec::new(); job.counters.len()], 0.0);
        let mut means = vec![0.0; job.counters.len()];
        if let Ok(probe) = with_short_lists(job).calibrated().and_then(|it| it.check_for(false)) {
            let crowd = Crowd::with_commonest(VALUES as u64, schema, fleet);
            let (work_of, mut dice) = (counting_work(&probe, question, schema), ChaCha8Rng::seed_from_u64(0));
            let (mut phones, mut work) = (0, 0);
            while phones < PHONES && work < MAX_WORK / 2 {
                let events = crowd.events(&crowd.description(&mut dice), &question.from, &mut dice);
                let touched = question.touched(&probe, events.iter(), &());
                (phones, work) = (phones + usize::from(!touched.is_empty()), work + work_of(events.len()));
                for (cohort, chance) in chances(&touched).filter(|(it, _)| it.level == 0) {
                    rows += f64::from(cohort.counted_rows);
                    for ((outcomes, mean), count) in
                        outcomes.iter_mut().zip(&mut means).zip(&cohort.cell.counts)
                    {
                        *mean += chance * f64::from(*count) / f64::from(cohort.counted_rows);
                        outcomes.extend((*count > 0).then(|| (f64::from(*count) / chance, chance)));
                    }
                }
            }
        }
        let each = 1.0 / (1.0 - fleet.rows_of(schema, &question.from).1);
        let of = |(outcomes, mean): (Vec<(f64, f64)>, f64)| {
            let total: f64 = outcomes.iter().map(|(count, chance)| count * chance).sum();
            match outcomes.iter().map(|(_, chance)| chance).sum::<f64>() {
                ..ENOUGH => Self { mean: each, per_row: 0.0, ratio_to_mean: each, outcomes: Vec::new() },
                phones => Self {
                    mean: total / phones,
                    per_row: total / rows,
                    ratio_to_mean: total / mean,
                    outcomes,
                },
            }
        };
        outcomes.into_iter().zip(means).map(of).collect()
    }

    /// The true total, as a multiple of the total under `cap`.
    pub fn ratio_to(&self, cap: f64) -> f64 {
        let total =
            |cap: f64| self.outcomes.iter().map(|(count, chance)| count.min(cap) * chance).sum::<f64>();
        if self.outcomes.is_empty() { USUAL_RATIO } else { total(f64::INFINITY) / total(cap) }
    }
}
