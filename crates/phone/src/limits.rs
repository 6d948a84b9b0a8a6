//! The phone's own limits. The operator can log any job; these decide which get an answer.

use std::sync::Arc;

use protocol::{CheckedJob, Hash, Job, Slot, encode};

/// What a phone will agree to. A job that exceeds them gets an empty section, which looks like any other.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    /// The largest epsilon of one job, over its life.
    pub max_epsilon: f64,
    /// The largest delta of one job, over its life.
    pub max_delta: f64,
    /// The least k of one job.
    pub min_k: u64,
    /// The most that one upload may cost across all jobs: the sum of each one's ρ divided by its days.
    pub max_daily_rho: f64,
    /// The same for delta.
    pub max_daily_delta: f64,
    /// The most counting that one upload may call for: the sum of each job's [`work`].
    pub max_work: u64,
    /// How far witnessed time may be behind the phone's clock, in seconds.
    pub max_staleness_seconds: u64,
    /// How far it may be ahead. Whoever could race the witnesses' clocks would otherwise get a fresh day's
    /// allowance out of every retry.
    pub max_lead_seconds: u64,
    /// Whether to answer jobs without noise. The trust configuration must allow them too.
    pub no_noise_jobs: bool,
}

/// Why phones would not answer a job.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Excess {
    #[error("phones answer only jobs with noise; give the job an epsilon and a delta")]
    NoNoise,
    #[error("phones allow one job an epsilon of at most {0}")]
    Epsilon(f64),
    #[error("phones allow one job a delta of at most {0:e}")]
    Delta(f64),
    #[error("phones demand a k of at least {0}")]
    K(u64),
    #[error(
        "the jobs together would cost a phone rho = {total:.4} a day, and it allows {limit}; \
         lower epsilon, run for more days, or wait for another job to end"
    )]
    DailyRho { total: f64, limit: f64 },
    #[error(
        "the jobs together would cost a phone delta = {total:e} a day, and it allows {limit:e}; lower delta"
    )]
    DailyDelta { total: f64, limit: f64 },
    #[error(
        "the jobs together would give a phone {total} units of counting to do, and it allows {limit}; \
         shorten filters and lists of names, lower max_groups_contributed, or wait for another job to end"
    )]
    Work { total: u64, limit: u64 },
}

/// What one upload costs the phone.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cost {
    rho: f64,
    delta: f64,
    work: u64,
}

/// What is left of one upload's allowance.
pub(crate) struct Allowance<'a> {
    limits: &'a Limits,
    spent: Cost,
}

impl Default for Limits {
    /// For real phones. The daily cap fits 35 jobs that each spend ε = 4, δ = 1e-9 over 28 days.
    fn default() -> Self {
        Self {
            max_epsilon: 8.0,
            max_delta: 1e-8,
            min_k: 50,
            max_daily_rho: 0.25,
            max_daily_delta: 1e-8,
            max_work: 128 << 10,
            max_staleness_seconds: 36 * 3600,
            max_lead_seconds: 36 * 3600,
            no_noise_jobs: false,
        }
    }
}

impl Limits {
    /// For simulated phones, which answer every valid job and have **no privacy**.
    pub fn for_tests() -> Self {
        Self {
            max_epsilon: f64::INFINITY,
            max_delta: 1.0,
            min_k: 1,
            max_daily_rho: f64::INFINITY,
            max_daily_delta: f64::INFINITY,
            max_work: u64::MAX,
            max_lead_seconds: u64::MAX,
            no_noise_jobs: true,
            ..Self::default()
        }
    }

    /// Whether phones would answer `job` in all of its slots beside `others`, without dropping any of those for
    /// its sake, in whatever order an offer lists them.
    pub fn would_accept<'a>(
        &self,
        job: &Job,
        others: impl IntoIterator<Item = &'a Job>,
    ) -> Result<(), Excess> {
        self.check_alone(job)?;
        let competes = |other: &&Job| {
            *other != job && other.slots.overlaps(job.slots) && self.check_alone(other).is_ok()
        };
        let mut all: Vec<_> =
            others.into_iter().filter(competes).map(|other| (other.slots, Cost::of(other))).collect();
        all.push((job.slots, Cost::of(job)));
        // The sum rises only where a job starts.
        let peaks = all.iter().map(|(slots, _)| slots.start.max(job.slots.start));
        peaks.into_iter().try_for_each(|slot: Slot| {
            let running = all.iter().filter(|(slots, _)| slots.contains(slot));
            self.check_daily(running.fold(Cost::default(), |sum, (_, cost)| sum.plus(*cost)))
        })
    }

    /// Which of an offer's `jobs` run in `slot`, and yet get an empty section from every phone with these limits.
    pub fn declined(&self, jobs: &[Arc<CheckedJob>], slot: Slot) -> Vec<Hash> {
        let mut allowance = self.allowance();
        let running = jobs.iter().filter(|job| job.slots.contains(slot));
        running.filter(|job| allowance.spend(job, Cost::of(job)).is_err()).map(|job| job.id()).collect()
    }

    /// The share of a day's allowance that `job` takes: of its ρ or its delta, whichever is the greater.
    pub fn share_of_day(&self, job: &Job) -> f64 {
        let Cost { rho, delta, .. } = Cost::of(job);
        (rho / self.max_daily_rho).max(delta / self.max_daily_delta)
    }

    pub(crate) fn allowance(&self) -> Allowance<'_> {
        Allowance { limits: self, spent: Cost::default() }
    }

    fn check_alone(&self, job: &Job) -> Result<(), Excess> {
        require(job.k >= self.min_k, Excess::K(self.min_k))?;
        let Some(budget) = job.budget else { return require(self.no_noise_jobs, Excess::NoNoise) };
        require(budget.epsilon <= self.max_epsilon, Excess::Epsilon(self.max_epsilon))?;
        require(budget.delta <= self.max_delta, Excess::Delta(self.max_delta))
    }

    fn check_daily(&self, Cost { rho, delta, work }: Cost) -> Result<(), Excess> {
        require(work <= self.max_work, Excess::Work { total: work, limit: self.max_work })?;
        require(rho <= self.max_daily_rho, Excess::DailyRho { total: rho, limit: self.max_daily_rho })?;
        require(
            delta <= self.max_daily_delta,
            Excess::DailyDelta { total: delta, limit: self.max_daily_delta },
        )
    }
}

impl Allowance<'_> {
    /// Takes `cost` for `job`, if the limits allow. What the phone counted has no say in it.
    pub fn spend(&mut self, job: &Job, cost: Cost) -> Result<(), Excess> {
        let total = self.spent.plus(cost);
        self.limits.check_alone(job)?;
        self.limits.check_daily(total)?;
        self.spent = total;
        Ok(())
    }

    /// The work of the jobs that it has paid for.
    pub fn work(&self) -> u64 {
        self.spent.work
    }
}

impl Cost {
    /// A job's noise is calibrated so that each of its days costs an equal part of its budget.
    pub fn of(job: &Job) -> Self {
        let days = f64::from(job.slots.days_touched());
        let (rho, delta) = job.budget.map_or((0.0, 0.0), |budget| (budget.rho(), budget.delta));
        Self { rho: rho / days, delta: delta / days, work: work(job) }
    }

    fn plus(self, other: Self) -> Self {
        Self { rho: self.rho + other.rho, delta: self.delta + other.delta, work: self.work + other.work }
    }
}

/// A bound on what `job` makes a phone do, whatever the phone has recorded. The tests that each row goes through are all
/// spelt out in the job, so its length in bytes bounds them. The rest is for the job itself and for each field of its section.
pub fn work(job: &Job) -> u64 {
    let fields = u64::from(job.max_cohorts) * (job.dimensions.len() + job.columns()) as u64;
    encode(job).len() as u64 + 1024 + 64 * fields
}

/// Tests are written as what must hold, so that a NaN fails them.
fn require(holds: bool, otherwise: Excess) -> Result<(), Excess> {
    holds.then_some(()).ok_or(otherwise)
}
