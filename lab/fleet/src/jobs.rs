//! From a workload's `job` tables to the jobs that an engineer would publish.

use anyhow::{Context, Result};
use checker::history::SERIAL_COLUMN;
use privacy::{Budget, Fraction};
use protocol::{Counter, Dimension, Domain, Job, JobError, ReleaseKind, Slot, Slots};
use question::{Question, Sample};

use crate::{
    columns,
    workload::{self, Metric, Workload},
};

/// More uploads than any run will make.
const SERIALS: u64 = 1 << 36;

/// The serial job's windows are one hour long, unless that would make more of them than this.
const MOST_SERIAL_WINDOWS: u32 = 96;

/// Forgives the rounding in a sum that should come out whole or equal.
const SLACK: f64 = 1e-9;

/// Every job of a run.
pub struct Jobs {
    /// The serial job, then the workload's.
    pub planned: Vec<Planned>,
    /// Those that would not have had one window, each with the reason.
    pub skipped: Vec<String>,
}

/// A job, and when to publish it.
#[derive(Clone)]
pub struct Planned {
    /// What to publish.
    pub job: Job,
    /// In simulated hours. At 0, it exists before the run.
    pub publish_h: f64,
    /// Whether it chose its own noise, and so leaves its budget to the phones' meters.
    pub is_metered: bool,
}

impl Jobs {
    /// The jobs of a run of `workload` whose first hour is `first`.
    pub fn compile(workload: &Workload, first: Slot) -> Result<Self> {
        columns::check_size(workload)?;
        let serial = serial_job(workload, first).calibrated().context("the run spans too many days")?;
        let mut jobs = Self {
            planned: vec![Planned { job: serial, publish_h: 0.0, is_metered: false }],
            skipped: Vec::new(),
        };
        for (table, number) in workload.job.iter().zip(1..) {
            for copy in 0..table.count {
                let name = format!("job {number}.{copy} by [{}]", table.group_by.join(", "));
                let publish_h = table.start_h + f64::from(copy) * table.stagger_h;
                match term(workload, table, first, round_up(publish_h)) {
                    Ok((slots, budget)) => {
                        let job = job(workload, table, name, slots, budget)?;
                        let job = with_noise(job, table);
                        let job = job.with_context(|| format!("job {number} cannot be published"))?;
                        jobs.planned.push(Planned { job, publish_h, is_metered: table.noise.is_some() });
                    }
                    Err(reason) => jobs.skipped.push(format!("{name}: {reason}")),
                }
            }
        }
        Ok(jobs)
    }

    /// The slot after the last one that any job collects in.
    pub fn end(&self) -> Slot {
        self.planned.iter().fold(Slot(0), |end, planned| end.max(planned.job.slots.end))
    }
}

/// A job with no noise in which each upload is a cohort of its own. It runs through the drain, so its releases say
/// of every upload how often it was counted.
fn serial_job(workload: &Workload, first: Slot) -> Job {
    let hours = round_up((workload.duration_s() + workload.drain_s) / workload.hour_s()).saturating_add(1);
    let window = hours.div_ceil(MOST_SERIAL_WINDOWS);
    Job {
        name: "each upload, by serial number".into(),
        question: phone::Question::of(phone::CHECK_INS).text(),
        notes: String::new(),
        dimensions: vec![Dimension {
            column: SERIAL_COLUMN.into(),
            domain: Domain::Range { first: 0, count: SERIALS },
        }],
        counters: Vec::new(),
        max_cohorts: 1,
        k: 1,
        slots: Slots::starting(first, hours.div_ceil(window).saturating_mul(window)),
        budget: None,
        releases: vec![ReleaseKind::new(window, Fraction::ONE)],
    }
}

fn job(
    workload: &Workload,
    table: &workload::Job,
    name: String,
    slots: Slots,
    budget: Option<Budget>,
) -> Result<Job> {
    let dimension = |name: &String| {
        Ok(columns::dimension(workload, &workload.dimension[workload.dimension_named(name)?]))
    };
    let counter = |name: &str, cap| Counter { name: name.into(), cap };
    let (question, counters, max_cohorts) = match (table.metric, table.wide_count) {
        (Metric::Uploads, _) => (Question::of(phone::CHECK_INS), Vec::new(), table.max_cohorts),
        (Metric::Warnings, None) => {
            (Question::of(phone::WARNINGS), vec![counter("warnings", table.max_count)], table.max_cohorts)
        }
        (Metric::Warnings, Some(wide)) => {
            let sample =
                Some(Sample { narrow: vec!["narrow".into()], cut: Some("cut".into()), ..Sample::default() });
            let counters =
                vec![counter("warnings", wide), counter("narrow", table.max_count), counter("cut", 1)];
            (Question { sample, ..Question::of(phone::WARNINGS) }, counters, 1)
        }
    };
    let whole_days = table.metric == Metric::Warnings && crate::whole_days::dimension(workload).is_some();
    anyhow::ensure!(
        !whole_days || !table.group_by.iter().any(|it| it == phone::Action::COLUMN),
        "a workload that has event_date cannot group by action"
    );
    Ok(Job {
        name,
        question: Question { whole_days, ..question }.text(),
        notes: String::new(),
        dimensions: table.group_by.iter().map(dimension).collect::<Result<_>>()?,
        counters,
        max_cohorts,
        k: table.k.into(),
        slots,
        budget,
        releases: vec![ReleaseKind::new(table.window_h as u32, Fraction::ONE)],
    })
}

/// A sampled job's `noise` is that of its narrow counter alone. Its other columns keep noise for the worst case.
fn with_noise(job: Job, table: &workload::Job) -> Result<Job, JobError> {
    let Some(noise) = table.noise else { return job.calibrated() };
    let mut columns = vec![noise; job.columns()];
    if table.wide_count.is_some() {
        let worst_case = job.clone().calibrated()?;
        for column in [0, 1, 3] {
            let variances = worst_case.releases[0].calibrations.values().map(|it| it.variances[column]);
            columns[column] = (variances.max().unwrap_or(0) as f64).sqrt();
        }
    }
    job.with_noise(&columns)
}

/// When a copy that starts at hour `start_h` collects, and the budget that it publishes.
fn term(
    workload: &Workload,
    table: &workload::Job,
    first: Slot,
    start_h: u32,
) -> Result<(Slots, Option<Budget>), &'static str> {
    let window = table.window_h as u32;
    let left_h = round_up(24.0 * workload.days).saturating_sub(start_h);
    let windows = table.lifetime_h.map_or(left_h, round_up).min(left_h).div_ceil(window);
    let start = first.plus(start_h);
    if windows == 0 {
        return Err("it starts after the last phase");
    }
    if table.audit {
        return Ok((Slots::starting(start, windows * window), None));
    }
    let each = Budget { epsilon: table.epsilon, delta: table.delta };
    let cap = table.budget_epsilon.unwrap_or(table.epsilon * f64::from(windows));
    let (mut longest, mut widest) = (Err("`budget_epsilon` does not afford one release"), 1);
    for count in 1..=windows {
        let slots = Slots::starting(start, count * window);
        widest = Slots::starting(start.plus((count - 1) * window), window).days_touched().max(widest);
        let budget = composed(each, slots.days_touched(), widest);
        if budget.epsilon <= cap * (1.0 + SLACK) {
            longest = Ok((slots, Some(budget)));
        }
    }
    longest
}

/// The budget over `days` at which a release that touches `widest` of them costs `each`.
///
/// A phone uploads once a day, so it pays by the day, however many releases a day has.
fn composed(each: Budget, days: u32, widest: u32) -> Budget {
    let times = f64::from(days) / f64::from(widest);
    if days == widest { each } else { Budget::from_rho(each.rho() * times, each.delta * times) }
}

fn round_up(hours: f64) -> u32 {
    (hours - SLACK).ceil() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIDNIGHT: Slot = Slot(24 * 20_000);

    fn compile(days: f64, job: &str) -> Jobs {
        let text = format!(
            "phones = 100\ndays = {days}\nphase = [{{ duration_s = 10, rate = 1 }}]\n\
             dimension = [{{ name = 'model_version', cardinality = 2 }}]\n\
             publish = [{{ at_s = 1, kind = 'model' }}]\n\
             job = [{{ group_by = ['model_version'], {job} }}]"
        );
        Jobs::compile(&Workload::parse(&text).unwrap(), MIDNIGHT).unwrap()
    }

    fn hours(planned: &Planned) -> (u32, u32) {
        (planned.job.slots.start.0 - MIDNIGHT.0, planned.job.slots.end.0 - MIDNIGHT.0)
    }

    #[test]
    fn a_release_has_the_same_noise_however_long_its_job_runs() {
        let variances =
            |days| compile(days, "").planned[1].job.releases[0].calibrations[&1].variances.clone();
        assert_eq!(variances(1.0), variances(9.0));
    }

    #[test]
    fn a_job_is_cut_short_to_the_days_that_its_budget_affords() {
        let jobs = compile(30.0, "epsilon = 1.0, budget_epsilon = 2.0");
        assert_eq!(hours(&jobs.planned[1]), (0, 4 * 24));
        assert!(jobs.planned[1].job.budget.unwrap().epsilon <= 2.0);
        assert_eq!(compile(1.0, "epsilon = 1.0, budget_epsilon = 0.5").skipped.len(), 1);
    }

    #[test]
    fn copies_start_on_whole_hours_and_end_with_the_last_window_begun() {
        let jobs = compile(0.5, "count = 4, start_h = 0.5, stagger_h = 4, window_h = 5");
        assert_eq!(jobs.planned[1..].iter().map(hours).collect::<Vec<_>>(), [(1, 16), (5, 15), (9, 14)]);
        assert_eq!(jobs.skipped.len(), 1);
    }

    #[test]
    fn dimensions_have_room_for_published_models() {
        assert_eq!(compile(1.0, "").planned[1].job.dimensions[0].domain.size(), 3);
    }
}
