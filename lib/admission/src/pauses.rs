//! Jobs that make room for themselves by pausing others.
//!
//! On each day that such a job touches, offers leave out the jobs that it names, unless it is retired. That follows from its
//! one entry, so nothing has to be undone for them to resume. See journal/pauses.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use protocol::{CheckedJob, Job};
use question::{Notes, Rollout};

/// The owner of the jobs that measure who answered, which others rest on.
pub const DEPLOYMENT: &str = "tally";
/// Admission heeds the pauses of so many jobs on one day. Each doubles the cases that it checks.
const MAX_HEEDED: usize = 4;

/// The names of those that `job` pauses.
pub fn paused_by(job: &Job) -> BTreeSet<String> {
    // Few jobs pause any, and parsing every job's notes would take most of a check.
    if job.notes.contains(r#""pauses""#) { Notes::of(job).pauses } else { BTreeSet::new() }
}

/// Whether another job can pause this one. One that pauses others cannot be, so no pause undoes another. Nor can a
/// rollout's, since its stage and the jobs that guard it must be on offer together.
pub fn can_be_paused(job: &Job) -> bool {
    paused_by(job).is_empty() && Notes::of(job).owner != DEPLOYMENT && Rollout::of(job).is_none()
}

/// Those of one day's `jobs` that none of them pauses.
pub fn unpaused<'a>(jobs: impl Iterator<Item = &'a Arc<CheckedJob>> + Clone) -> Vec<Arc<CheckedJob>> {
    let paused = BTreeSet::from_iter(jobs.clone().flat_map(|job| paused_by(job)));
    jobs.filter(|job| !(paused.contains(&job.name) && can_be_paused(job))).cloned().collect()
}

/// Each set of one day's `jobs` that an offer may hold. Any that pauses others may be retired, and those then resume.
pub(crate) fn possible_offers(jobs: &[Arc<CheckedJob>]) -> impl Iterator<Item = Vec<Arc<CheckedJob>>> {
    // A job and its lead-in are retired together.
    let mut pausing = BTreeMap::<&str, BTreeSet<String>>::new();
    for job in jobs {
        let names = paused_by(job);
        if !names.is_empty() && pausing.len() < MAX_HEEDED {
            pausing
                .entry(&job.name)
                .and_modify(|known| known.retain(|it| names.contains(it)))
                .or_insert(names);
        }
    }
    (0..1u32 << pausing.len()).map(move |retired| {
        let is_left_out = |job: &CheckedJob| {
            pausing.iter().enumerate().any(|(at, (name, paused))| match retired >> at & 1 {
                1 => job.name == *name && !paused_by(job).is_empty(),
                _ => paused.contains(&job.name) && can_be_paused(job),
            })
        };
        jobs.iter().filter(|job| !is_left_out(job)).cloned().collect()
    })
}
