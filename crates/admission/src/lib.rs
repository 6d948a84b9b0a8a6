//! Admission control for jobs. No I/O.
//!
//! A phone protects itself silently: it sends an empty section to a job that would pass its privacy limits, and it
//! drops an offer that is too large. Neither shows in a release, so both must be prevented or reported. This crate
//! applies the phones' own limits on the servers' side, in three places:
//!
//! - A front calls [`check`] before it logs a job, whichever route the job came by.
//! - The ledger's planner calls [`select`], so a job that was logged behind the fronts' backs is not offered.
//! - Reports call [`hours_missed`], so an offer that was written by hand does not pass for a whole answer.

mod missed;
mod size;

use std::{collections::BTreeSet, sync::Arc};

use phone::{Excess, Limits};
use protocol::{CheckedJob, Hash, Job, Slot, Slots, Trust};

pub use crate::{
    missed::hours_missed,
    size::{TooLarge, check_size},
};

/// Why a job cannot join others.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    /// Phones would send it, or a job beside it, empty sections.
    #[error("phones would refuse this job: {0}")]
    Declined(#[from] Excess),
    /// The offer would be too large on some day.
    #[error("with the jobs already logged, {0}; make it smaller, or start after some of them end")]
    OfferTooLarge(#[from] TooLarge),
}

/// Whether `job` can be offered from its first hour to its last beside `others`, without harm to any of them.
pub fn check(trust: &Trust, job: &Arc<CheckedJob>, others: &[Arc<CheckedJob>]) -> Result<(), Refusal> {
    // An offer holds every job that runs at any time in its day, so sizes add up by the day.
    let days = Slots { start: job.slots.start.day().slots().start, end: last_day(job).end };
    let together: Vec<_> = others.iter().filter(|it| it.slots.overlaps(days)).chain([job]).cloned().collect();
    let first_days: BTreeSet<_> = together.iter().map(|it| it.slots.start.max(days.start).day()).collect();
    for day in first_days {
        let offered: Vec<_> = together.iter().filter(|it| it.slots.overlaps(day.slots())).cloned().collect();
        size::check_offer(&offered)?;
    }
    Ok(expected_limits(trust, &together).would_accept(job, others.iter().map(|other| -> &Job { other }))?)
}

/// Splits `jobs`, which are oldest first, into those that an offer for `slots` holds and those that it leaves out.
/// An older job is never left out for the sake of a newer one.
pub fn select(
    trust: &Trust,
    jobs: Vec<Arc<CheckedJob>>,
    slots: Slots,
) -> (Vec<Arc<CheckedJob>>, Vec<(Hash, Refusal)>) {
    // Usually fronts have checked every job, and one pass shows that they all fit.
    let limits = expected_limits(trust, &jobs);
    let starts: BTreeSet<_> = jobs.iter().map(|job| job.slots.start.max(slots.start)).collect();
    let all_answered = |slot| limits.declined(&jobs, slot).is_empty();
    if size::check_offer(&jobs).is_ok() && starts.into_iter().all(all_answered) {
        return (jobs, Vec::new());
    }
    let (mut offered, mut left_out) = (Vec::new(), Vec::new());
    for job in jobs {
        match check(trust, &job, &offered) {
            Ok(()) => offered.push(job),
            Err(refusal) => left_out.push((job.id(), refusal)),
        }
    }
    (offered, left_out)
}

/// The limits of the phones that `jobs` are meant for. They are the default ones, with one exception: in a test
/// deployment, a job that real phones would decline even by itself shows that the phones are simulated.
fn expected_limits(trust: &Trust, jobs: &[Arc<CheckedJob>]) -> Limits {
    let real = Limits::default();
    let is_simulated = trust.no_noise_jobs && jobs.iter().any(|job| real.would_accept(job, []).is_err());
    if is_simulated { Limits::for_tests() } else { real }
}

fn last_day(job: &Job) -> Slots {
    Slot(job.slots.end.0 - 1).day().slots()
}
