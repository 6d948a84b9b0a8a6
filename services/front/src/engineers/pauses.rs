//! Who may [pause](admission::pauses) which jobs, and which are paused. No I/O.

use admission::{
    Amended, days_of,
    pauses::{DEPLOYMENT, can_be_paused, paused_by},
};
use protocol::{CheckedJob, Job, Slots};
use query::coverage;
use question::{Notes, Rollout};
use transport::{Problem, StatusCode};

use super::{create::Neighbours, teams::Caller};
use crate::api::Pause;

impl Neighbours {
    /// Refuses a `job` that pauses any which `caller` could not retire. [`Self::check_pauses`] refuses an unknown name.
    pub(super) fn authorize_pauses(&self, job: &Job, caller: &Caller) -> Result<(), Problem> {
        paused_by(job)
            .iter()
            .filter_map(|name| Some((name, self.team_of(name)?)))
            .try_for_each(|(name, team)| caller.require_owner(name, &team))
    }

    /// Refuses a `job` that would pass for one of the deployment's own, which cannot be paused. One that is logged may renew.
    pub(super) fn check_owner(&self, job: &Job) -> Result<(), Problem> {
        let Notes { owner, renewal_of, .. } = Notes::of(job);
        let is_renewed = |it: &Job| it.name == job.name && Notes::of(it).owner == DEPLOYMENT;
        let renews_one = self.jobs.iter().any(|it| Some(it.id()) == renewal_of && is_renewed(it));
        if owner != DEPLOYMENT || renews_one || coverage::is_measuring(job) {
            return Ok(());
        }
        let detail = format!(
            "the owner {DEPLOYMENT} is kept for the jobs that measure who answers; name another with the option `owner`"
        );
        Err(Problem::bad_request("bad_job", detail))
    }

    /// Refuses to hand a name to a team that could not end a pause of it. Pauses go by name.
    pub(super) fn check_transfer(&self, job: &Job) -> Result<(), Problem> {
        let (name, team) = (&job.name, Notes::of(job).team);
        let pausing = self.jobs.iter().filter(|it| self.amended.lasts_until(it, job.slots.start));
        let mut pausing = pausing.filter(|it| paused_by(it).contains(name));
        let is_transfer = || self.team_of(name).is_some_and(|it| it != team);
        match pausing.find(|it| self.team_of(&it.name).as_ref() != Some(&team)).filter(|_| is_transfer()) {
            Some(other) => {
                let detail = format!(
                    "{} pauses {name}, and its new team could not end that; retire that job first, or transfer it",
                    other.name
                );
                Err(Problem::new(StatusCode::CONFLICT, "cannot_amend", detail))
            }
            None => Ok(()),
        }
    }

    /// Refuses a `job` that pauses what cannot be paused.
    pub(super) fn check_pauses(&self, job: &Job) -> Result<(), Problem> {
        for name in paused_by(job) {
            let named = Vec::from_iter(self.jobs.iter().filter(|it| it.name == name));
            let why = match () {
                () if Notes::of(job).renews => "a job that renews itself would pause it for ever",
                () if name == job.name => "that is this job's own name",
                () if named.is_empty() => "no such job is running or scheduled; `tally job list` shows those",
                () if named.iter().any(|it| !paused_by(it).is_empty()) => {
                    "it pauses others; retire it instead"
                }
                () if named.iter().any(|it| Rollout::of(it).is_some()) => {
                    "it is part of a rollout; `tally rollout back` ends that"
                }
                () if named.iter().any(|it| !can_be_paused(it) || coverage::is_measuring(it)) => {
                    "it measures who answers the other jobs"
                }
                () => continue,
            };
            return Err(Problem::new(
                StatusCode::CONFLICT,
                "cannot_pause",
                format!("{name} cannot be paused: {why}"),
            ));
        }
        Ok(())
    }
}

/// What these `pausing` jobs, none of which is retired, do to `job`. A job's pause and its lead-in's are one.
pub(super) fn pauses_of(job: &CheckedJob, pausing: &[&CheckedJob], amended: &Amended) -> Vec<Pause> {
    let mut pauses = Vec::<Pause>::new();
    for other in pausing.iter().filter(|it| {
        amended.lasts_until(it, it.slots.start) && paused_by(it).contains(&job.name) && can_be_paused(job)
    }) {
        let days = days_of(other);
        let days = Slots { end: amended.at(other).unwrap_or(days.end), ..days };
        let meets =
            |it: &&mut Pause| it.by == other.name && it.slots.start <= days.end && days.start <= it.slots.end;
        match pauses.iter_mut().find(meets) {
            Some(Pause { slots, .. }) => {
                *slots = Slots { start: slots.start.min(days.start), end: slots.end.max(days.end) }
            }
            None => pauses.push(Pause { by: other.name.clone(), slots: days }),
        }
    }
    pauses.retain(|it| it.slots.overlaps(job.slots));
    pauses
}
