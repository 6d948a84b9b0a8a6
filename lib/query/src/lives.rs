//! What phones' meters would hold back of a job, found by running the real meter over made-up lives.
//!
//! Holding back falls on the phones with most events, so an even fleet would flatter it. Here each phone has a lasting daily
//! chance of its own, drawn from an exponential distribution: a tenth of the phones have a third of all the events.

use std::cell::Cell;

use phone::{Limits, Meter, Squares, Tariff};
use privacy::METER_DAYS;
use protocol::{CheckedJob, Domain, Job};
use question::Question;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Crowd, Fleet, Schema, forecast::ratio};

const LIVES: usize = 4000;
/// Rarer values of a column than its first so many are left out.
pub(crate) const VALUES: usize = 1000;
/// Rows drawn, times the size of the question and of a row. It bounds the time that any job takes to plan.
pub(crate) const MAX_WORK: usize = 100_000_000;

/// A sample of a job's non-empty sections, each with the earlier ones of the same phone.
pub(crate) struct Lives {
    /// The job, with its lists of names cut short.
    job: Job,
    /// Each section with its day, oldest first. The last of each life is the one sampled.
    lives: Vec<Vec<(u32, Squares)>>,
}

impl Lives {
    /// The same for the same arguments. It is empty if the guesses give the job nothing to count.
    pub fn of(job: &Job, schema: &Schema, fleet: &Fleet) -> Self {
        let job = with_short_lists(job);
        let parts = job.clone().check_for(false).ok().zip(job.question.parse().ok());
        Self { lives: parts.map_or(Vec::new(), |(job, question)| draw(&job, &question, schema, fleet)), job }
    }

    /// The share of non-empty sections that is held back, if the job has the releases of `calibrated`.
    pub fn share_held_back(&self, calibrated: &Job) -> f64 {
        let Some(tariffs) = self.tariffs(calibrated) else { return 0.0 };
        let is_held_back = |life: &&Vec<(u32, Squares)>| {
            let (mut meter, limits) = (Meter::default(), Limits::default());
            let paid = life.iter().map(|(day, section)| meter.pay(&tariffs[*day as usize], section, &limits));
            paid.fold(false, |_, paid| paid.is_err())
        };
        ratio(self.lives.iter().filter(is_held_back).count() as f64, self.lives.len() as f64)
    }

    /// How many sections of middling size a phone can send in the job's first 28 days, if it has one every day.
    pub fn uploads_afforded(&self, calibrated: &Job) -> Option<u32> {
        let mut sampled: Vec<_> = self.sampled().collect();
        sampled.sort_by_key(|section| section.sums().iter().sum::<u64>());
        let (middling, mut meter) = (sampled.get(sampled.len() / 2)?, Meter::default());
        let tariffs = self.tariffs(calibrated)?.into_iter().take(METER_DAYS as usize);
        Some(tariffs.filter(|tariff| meter.pay(tariff, middling, &Limits::default()).is_ok()).count() as u32)
    }

    /// The root mean square of what a section adds to `column`, among those that add anything.
    pub fn typical_size(&self, column: usize) -> Option<f64> {
        let squares: Vec<_> =
            self.sampled().map(|it| it.sums()[column] as f64).filter(|it| *it > 0.0).collect();
        (!squares.is_empty()).then(|| (squares.iter().sum::<f64>() / squares.len() as f64).sqrt())
    }

    fn sampled(&self) -> impl Iterator<Item = &Squares> {
        self.lives.iter().filter_map(|life| Some(&life.last()?.1))
    }

    fn tariffs(&self, calibrated: &Job) -> Option<Vec<Tariff>> {
        let job = Job { releases: calibrated.releases.clone(), ..self.job.clone() }.check_for(false).ok()?;
        (0..days(&job)).map(|day| Tariff::of(&job, job.slots.start.plus(24 * day))).collect()
    }
}

/// With only the names that made-up phones have, so that it fits in an entry.
pub(crate) fn with_short_lists(job: &Job) -> Job {
    let mut job = job.clone();
    for dimension in &mut job.dimensions {
        if let Domain::Names(names) = &mut dimension.domain {
            names.truncate(VALUES);
        }
    }
    job
}

/// After two periods of the meter, a long job's pace has settled.
fn days(job: &Job) -> u32 {
    job.slots.len().div_ceil(24).min(2 * METER_DAYS)
}

/// What it takes of [`MAX_WORK`] to draw and count one phone, given its number of rows.
pub(crate) fn counting_work(job: &Job, question: &Question, schema: &Schema) -> impl Fn(usize) -> usize {
    let names = |domain: &Domain| if let Domain::Names(names) = domain { names.len() } else { 1 };
    let searched: usize = question.dimensions(job).map(|it| names(&it.domain)).sum();
    let (levels, columns) = (question.levels(job), schema.columns(&question.from).count());
    let per_row = 100 + job.question.len() * levels + 20 * columns + searched / 4;
    // Each row looks for its cohorts among those of the rows before it.
    move |rows| (1 + rows) * per_row + (rows * levels).pow(2)
}

fn draw(job: &CheckedJob, question: &Question, schema: &Schema, fleet: &Fleet) -> Vec<Vec<(u32, Squares)>> {
    let crowd = Crowd::with_commonest(VALUES as u64, schema, fleet);
    let (share, _) = fleet.rows_of(schema, &question.from);
    let work_of = counting_work(job, question, schema);
    let (mut dice, mut lives, work) = (ChaCha8Rng::seed_from_u64(0), Vec::new(), Cell::new(0));
    while lives.len() < LIVES && work.get() < MAX_WORK {
        let phone = crowd.description(&mut dice);
        let section = |dice: &mut ChaCha8Rng| {
            let rows = crowd.events(&phone, &question.from, dice);
            work.set(work.get() + work_of(rows.len()));
            Squares::of(job, &question.cells(job, rows.iter(), &(), || dice.random()))
        };
        let sampled = section(&mut dice);
        if sampled.sums().is_empty() {
            continue;
        }
        // A section is likelier to be a busy phone's. Given one, its phone's chance is the sum of two exponentials.
        let chance = -share * (dice.random::<f64>() * dice.random::<f64>()).ln();
        let (today, mut life) = (dice.random_range(0..days(job)), Vec::new());
        for day in 0..today {
            if dice.random_bool(chance.min(1.0)) && work.get() < MAX_WORK {
                life.push((day, section(&mut dice)));
            }
        }
        life.push((today, sampled));
        lives.push(life);
    }
    lives
}
