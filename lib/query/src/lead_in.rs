//! A first answer within three hours.
//!
//! A job starts at a round time, and its first release is of full length. Until it starts, its *lead-in* asks the same
//! question under the same name, with hourly releases. That lies within one UTC day, so it costs what one of the job's days
//! does, and the SQL's budget is spread over one day more. A job's entry says all that there is to know of its lead-in.
//! See journal/lead-ins.md.

use privacy::{Budget, Fraction};
use protocol::{CheckedJob, Job, ReleaseKind, Slot, Slots};
use question::{LeadsInto, Notes, Question};

use crate::{portion, sampling::with_relative_noise};

/// A release comes 65 minutes after its hour. So a job that is created early in an hour cannot wait for the next one.
const WITH_TIME_LEFT: u64 = 45 * 60;

/// The first hour of the lead-in of a job that is created at this witnessed `time`.
pub fn first_hour(time: u64) -> Slot {
    Slot::at(time.saturating_add(WITH_TIME_LEFT))
}

/// When the lead-in of `job` runs, if it has one. A later term has none.
pub fn hours(job: &Job) -> Option<Slots> {
    let (Notes { lead_in_hours, renewal_of, .. }, end) = (Notes::of(job), job.slots.start);
    Some(Slots {
        start: Slot(end.0.checked_sub(lead_in_hours.filter(|it| *it > 0 && renewal_of.is_none())?)?),
        end,
    })
}

/// The lead-in of `job`, if it has one.
pub fn of(job: &CheckedJob) -> Option<Job> {
    let (slots, leads_into) = (hours(job)?, Some(LeadsInto { job: job.id(), hours: job.window() }));
    let notes = Notes { leads_into, lead_in_hours: None, ..Notes::of(job) }.text();
    hourly(&Job { notes, ..Job::clone(job) }, slots)
}

/// The most that one phone loses to `job` and to any lead-in together.
pub fn whole_budget(job: &Job) -> Option<Budget> {
    let days = f64::from(job.slots.days_touched());
    let times = if hours(job).is_some() { (days + 1.0) / days } else { 1.0 };
    let is_a_part = Notes::of(job).lead_in_hours.is_some();
    job.budget.map(|budget| if is_a_part { portion::times(budget, times) } else { budget })
}

/// `job`, with hourly releases in these `slots` of one day, and with the budget of one of its days.
///
/// One day has no quiet days to pay for a busy one, so its noise is always for the worst case.
pub fn hourly(job: &Job, slots: Slots) -> Option<Job> {
    let budget = job.budget.filter(|_| slots.days_touched() == 1)?;
    let variances = &job.releases.first()?.calibrations.values().next()?.variances;
    let caps = [1].into_iter().chain(job.counters.iter().map(|it| it.cap)).map(f64::from);
    let price: f64 = caps.zip(variances).map(|(cap, variance)| cap * cap / *variance as f64).sum();
    let relative = Vec::from_iter(variances.iter().map(|variance| (*variance as f64 * price).sqrt()));
    let short = Job {
        notes: Notes { renews: false, ..Notes::of(job) }.text(),
        slots,
        budget: Some(portion::of(budget, f64::from(job.slots.days_touched()).recip())),
        releases: vec![ReleaseKind::new(1, Fraction::ONE)],
        ..job.clone()
    };
    with_relative_noise(&short, &relative).ok()
}

/// Whether an hour's uploads answer `question`.
pub(crate) fn suits(question: &Question) -> bool {
    !question.whole_days && !question.has_steps()
}

/// Has `job`, which is not yet calibrated, follow a lead-in in these `hours`, and leave it one day's part of the budget.
pub(crate) fn make_way(job: &mut Job, notes: &mut Notes, hours: Slots) {
    job.slots = Slots::starting(hours.end, job.slots.len());
    let days = f64::from(job.slots.days_touched());
    job.budget = job.budget.map(|whole| portion::of(whole, days / (days + 1.0)));
    notes.lead_in_hours = Some(hours.len());
}
