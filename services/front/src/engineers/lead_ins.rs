//! Admitting a job's [lead-in](query::lead_in), and choosing the jobs that measure who answers it. No I/O.

use std::{collections::BTreeSet, sync::Arc};

use protocol::{CheckedJob, Hash, Job, Slots};
use query::{coverage, lead_in, respondents, rolls};
use question::Notes;
use transport::Problem;

use super::{create::Neighbours, may_have, measuring::Measuring};

const MEASURING_NAME: &str = "respondents-lead-ins";

/// The job whose lead-in this `job` is.
pub(super) fn leads_into(job: &Job) -> Option<Hash> {
    // Most jobs are renewals, whose notes need not be parsed.
    may_have(&job.notes, "leads_into").then(|| Some(Notes::of(job).leads_into?.job)).flatten()
}

pub(super) fn is_lead_in(job: &Job) -> bool {
    leads_into(job).is_some()
}

/// Whether it is a lead-in or measures some. Those last only until midnight, and may begin in the present hour.
pub(super) fn is_for_the_day(job: &Job) -> bool {
    is_lead_in(job) || job.name.starts_with(MEASURING_NAME) && coverage::is_measuring(job)
}

impl Neighbours {
    /// That of `job`, which is logged, if it has one for which there is room.
    pub(super) fn lead_in_of(&self, job: &CheckedJob) -> Option<Arc<CheckedJob>> {
        let lead_in = Arc::new(lead_in::of(job)?.check(self.trust()).ok()?);
        self.admit(&lead_in).is_ok().then_some(lead_in)
    }

    /// Whether a new `job` would be admitted, and left without the lead-in that it has paid for.
    pub(super) fn lacks_room_for_lead_in(&self, job: &Arc<CheckedJob>) -> bool {
        let mut with_it = self.clone();
        with_it.push(job.clone());
        lead_in::hours(job).is_some() && with_it.lead_in_of(job).is_none() && self.admit(job).is_ok()
    }

    /// Whether a new `job` has no room, and is to replace one that took less of each day because it had a lead-in.
    pub(super) fn lacks_room_as_successor(&self, job: &Arc<CheckedJob>) -> bool {
        let is_spread = |job: &Job| Notes::of(job).lead_in_hours.is_some();
        !is_spread(job)
            && self.jobs.iter().any(|it| it.name == job.name && is_spread(it))
            && self.admit(job).is_err()
    }

    /// Refuses a `job` that only says that it is a lead-in.
    pub(super) fn check_lead_in(&self, job: &Job) -> Result<(), Problem> {
        let Some(id) = leads_into(job) else { return Ok(()) };
        // The newest entry of a name speaks for all, so none may have come between.
        let led =
            self.jobs.iter().rfind(|it| it.name == job.name && !is_lead_in(it)).filter(|it| it.id() == id);
        let is_genuine = led.and_then(|it| lead_in::of(it)).as_ref() == Some(job);
        let refusal = || Problem::bad_request("bad_job", "this is not the lead-in of the job that it names");
        is_genuine.then_some(()).ok_or_else(refusal)
    }

    /// The next that `lead_in` lacks and that there is room for. It runs until midnight, so that the day's lead-ins share it.
    pub(super) fn measuring_for_lead_in(&self, lead_in: &Arc<CheckedJob>) -> Option<Measuring> {
        let (left, day) =
            (Slots { start: lead_in.slots.start.max(self.now), ..lead_in.slots }, lead_in.slots.start.day());
        let has =
            |serves: &dyn Fn(&Job) -> bool| self.jobs.iter().any(|it| it.slots.covers(left) && serves(it));
        let made = |term: Job| {
            let job = lead_in::hourly(&term, Slots { end: day.slots().end, ..left })?;
            let job = Job { name: self.unused_name(MEASURING_NAME, lead_in), ..job };
            let job = Arc::new(job.check(self.trust()).ok()?);
            let is_usable = !self.retired.contains(&job.id()) && self.has_room_for_both(&job, lead_in);
            is_usable.then_some(Measuring { job, replaced: BTreeSet::new() })
        };
        let classes = self.classes_of(lead_in);
        let mut lacking = classes.iter().filter(|class| !has(&|it| class.is_counted_by(it)));
        let by_schema = || {
            let has_share = !classes.is_empty() && coverage::matters_to(lead_in)
                || has(&|it| respondents::suits(it, lead_in));
            made(respondents::job_for(lead_in, day, &(self.schema)().filter(|_| !has_share)?)?)
        };
        lacking.find_map(|class| made(class.roll(None, day, rolls::EPSILON)?)).or_else(by_schema)
    }
}
