//! Choosing a job's noise. Less noise makes each answer dearer, so that phones' meters hold more of them back.

use admission::spending::daily_rho_at_bounds;
use privacy::METER_DAYS;
use protocol::{Job, JobError};
use question::{CHECK_INS, Formula, Notes, Question};

use crate::{Fleet, Schema, lives::Lives};

/// The share of a job's answers that typical noise lets an uneven fleet hold back.
const HELD_BACK: f64 = 0.005;
/// The same for a job with a rate or an average. An answer that adds to a numerator costs more, and so is held back sooner.
/// That lowers the rate, by more than its interval allows for if much is held back.
const HELD_BACK_FROM_RATES: f64 = 0.0005;
/// Whatever the guesses say, the budget pays for one counter at its cap this many times.
const CAPS_AFFORDED: f64 = 4.0;

/// What the SQL says about noise.
pub(crate) enum Noise {
    /// Enough that no phone ever holds back.
    WorstCase,
    /// The standard deviation of each column, `uploads` first, where one is given. The others get typical noise.
    Given(Vec<Option<f64>>),
}

/// Why a job cannot have its noise.
#[derive(Debug, thiserror::Error)]
pub(crate) enum NoiseError {
    #[error(transparent)]
    Job(#[from] JobError),
    #[error("every phone answers a job on check_ins every day, and with this noise its budget would run out")]
    CheckIns,
}

/// Fills in the integers of `job`, which reads `table`.
pub(crate) fn calibrate(job: Job, table: &str, noise: Noise, schema: &Schema) -> Result<Job, NoiseError> {
    let given = match noise {
        Noise::Given(given) if table != CHECK_INS || given.iter().any(Option::is_some) => given,
        _ => return Ok(job.calibrated()?),
    };
    // This refuses a job of the wrong shape before any work is spent on it.
    let job = job.with_noise(&vec![1.0; given.len()])?;
    let complete: Option<Vec<f64>> = given.iter().copied().collect();
    let defaults = match complete {
        Some(noise) => noise,
        None if table == CHECK_INS => worst_case(&job),
        None => sensible(&job, schema),
    };
    let noise: Vec<_> = given.iter().zip(defaults).map(|(given, default)| given.unwrap_or(default)).collect();
    let job = job.with_noise(&noise)?;
    if table == CHECK_INS && can_run_out(&job) {
        return Err(NoiseError::CheckIns);
    }
    Ok(job)
}

/// Whether the job's own budget can make a phone hold a whole answer back. Narrow counts are left out before that, and
/// the wide ones measure the loss.
pub(crate) fn can_run_out(job: &Job) -> bool {
    let mut without_narrow = job.clone();
    let is_of_means = job.question.parse().is_ok_and(|it: Question| it.has_means());
    let pairs = Notes::of(job).pairs.into_iter().filter(|_| !is_of_means);
    pairs.for_each(|pair| without_narrow.counters[pair.narrow - 1].cap = 0);
    !affords_every_cap(&without_narrow)
}

/// Whether a phone that reached every bound on every day would stay within the job's budget and its pace.
pub(crate) fn affords_every_cap(job: &Job) -> bool {
    job.budget.is_none_or(|budget| {
        daily_rho_at_bounds(job) * f64::from(job.slots.days_touched()) * job.pace_margin() <= budget.rho()
    })
}

/// The least noise at which little is held back. Counters get noise in step with what a phone typically adds to them.
/// `uploads` gets half as much, because its noise also sets how large a cohort must be to appear.
fn sensible(job: &Job, schema: &Schema) -> Vec<f64> {
    let worst = worst_case(job);
    let lives = Lives::of(job, schema, &Fleet::default());
    let pace = rho(job) * f64::from(METER_DAYS) / f64::from(job.slots.days_touched().max(METER_DAYS));
    let mut sizes: Vec<_> =
        caps(job).enumerate().map(|(column, cap)| lives.typical_size(column).unwrap_or(cap)).collect();
    sizes[0] /= 2.0;
    let at_scale = |scale: f64| -> Vec<f64> {
        let column = |(size, cap): (&f64, f64)| {
            let least = cap * (CAPS_AFFORDED / 2.0 / pace).sqrt();
            rounded_up((scale * size).max(least))
        };
        sizes.iter().zip(caps(job)).map(column).collect()
    };
    let has_rate = Notes::of(job).measures.iter().any(|it| matches!(it.formula, Formula::Ratio { .. }));
    let most = if has_rate { HELD_BACK_FROM_RATES } else { HELD_BACK };
    let is_enough = |scale| {
        job.clone().with_noise(&at_scale(scale)).map_or(true, |it| lives.share_held_back(&it) <= most)
    };
    let (mut low, mut high) = (pace.sqrt().recip(), 1000.0 / pace.sqrt());
    for _ in 0..9 {
        let middle = (low * high).sqrt();
        (low, high) = if is_enough(middle) { (low, middle) } else { (middle, high) };
    }
    let noise = at_scale(high);
    if noise.iter().zip(&worst).all(|(noise, worst)| noise >= worst) { worst } else { noise }
}

/// About what [`Job::calibrated`] gives the job's longest kind of release, were that to have the whole budget.
fn worst_case(job: &Job) -> Vec<f64> {
    let touched = job.releases.iter().flat_map(|kind| kind.calibrations.keys().copied()).max();
    let parts =
        f64::from(touched.unwrap_or(1) * job.slots.days_touched() * job.max_cohorts) * job.columns() as f64;
    let margin = job.pace_margin();
    caps(job).map(|cap| rounded_up(cap * (parts * margin / 2.0 / rho(job)).sqrt())).collect()
}

fn caps(job: &Job) -> impl Iterator<Item = f64> {
    [1].into_iter().chain(job.counters.iter().map(|counter| counter.cap)).map(f64::from)
}

fn rho(job: &Job) -> f64 {
    job.budget.map_or(f64::INFINITY, |budget| budget.rho())
}

/// To two digits, so that the same SQL gives the same job on machines whose logarithms differ.
fn rounded_up(noise: f64) -> f64 {
    let step = 10f64.powi(noise.log10().floor() as i32 - 1);
    (noise / step).ceil() * step
}
