//! The releases that should be out and are not, judged from the log and the blob store.

use ledger_client::{Visibility, given_up};
use protocol::{GRACE_SECONDS, Hash, ReleaseStatus, Slot, Slots, coordinator};
use serde::{Deserialize, Serialize};

use crate::{
    blobs::shelves::Shelves,
    errors::Unavailable,
    log::{local::LocalLog, state::State},
};

/// How long after its slots were due to close a release is late.
const ALLOWED_SECONDS: u64 = 15 * 60;
/// How far back an overdue release is looked for. It bounds the work, however long a job runs.
const OVERDUE_FOR_SLOTS: u32 = 30 * 24;
/// For how long a release that will never come is still mentioned.
const MENTIONED_FOR_SLOTS: u32 = 2 * 24;

/// A scheduled release that engineers cannot read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing {
    /// Its job's id.
    pub job: Hash,
    /// Its job's name.
    pub name: String,
    /// What it covers.
    pub slots: Slots,
    /// Where it is stuck.
    pub why: Why,
}

/// Why a release is [`Missing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    /// Some group has not closed its slots.
    NotClosed,
    /// Its coordinator has not logged it.
    NotDrafted,
    /// It is charged, but its numbers are not in the blob store.
    NotStored,
    /// It is charged, its numbers are not in the blob store, and its group has lost them. Only a disk that is away can have them.
    Stranded,
    /// It will never come: uploads were lost, or its share was spent on something else.
    Lost,
    /// It will never come: it had more uploads than its job has room for.
    TooLarge,
}

impl Why {
    /// Whether the release is late, and should come once the servers are well.
    pub fn is_overdue(self) -> bool {
        !matches!(self, Self::Stranded | Self::Lost | Self::TooLarge)
    }
}

/// Oldest first. It may take a while, and lets commands be applied between one job and the next.
pub(crate) fn backlog(log: &LocalLog, shelves: &Shelves) -> Result<Vec<Missing>, Unavailable> {
    let mut missing = Vec::new();
    let recent = |state: &State| {
        let jobs = looked_at(state).into_iter().flat_map(|slots| state.catalog.jobs_during(slots));
        Vec::from_iter(jobs.map(|job| job.id()))
    };
    for job in log.read(recent)? {
        missing.extend(log.read(|state| of_job(state, shelves, &job))?);
    }
    missing.sort_by_key(|missing| missing.slots.end);
    Ok(missing)
}

/// The slots whose releases would be late by now, as far back as any is looked for.
fn looked_at(state: &State) -> Option<Slots> {
    let end = Slot::at(state.head.published.as_ref()?.time.saturating_sub(GRACE_SECONDS + ALLOWED_SECONDS));
    Some(Slots { start: Slot(end.0.saturating_sub(OVERDUE_FOR_SLOTS)), end })
}

fn of_job(state: &State, shelves: &Shelves, job: &Hash) -> Vec<Missing> {
    let (Some(logged), Some(recent @ Slots { end, .. })) = (state.catalog.jobs().get(job), looked_at(state))
    else {
        return Vec::new();
    };
    let due = logged.job.schedule_during(recent);
    let missing = due.into_iter().filter(|release| release.slots.end <= end).filter_map(|release| {
        let why = match state.catalog.standing(logged, &release) {
            ReleaseStatus::NotCollected => return None,
            ReleaseStatus::Open => Why::NotClosed,
            ReleaseStatus::Ready(keys) if coordinator(*job, release.slots, &keys).is_none() => Why::Lost,
            ReleaseStatus::Ready(_) => Why::NotDrafted,
            ReleaseStatus::Lost | ReleaseStatus::Unaffordable => Why::Lost,
            ReleaseStatus::Charged(entry) if entry.is_too_large => Why::TooLarge,
            ReleaseStatus::Charged(entry) if shelves.has(Visibility::Private, entry.numbers) => {
                return None;
            }
            ReleaseStatus::Charged(entry) if given_up::is_logged(&state.catalog, &entry) => Why::Lost,
            ReleaseStatus::Charged(entry) if state.catalog.draft_is_lost(&entry) => Why::Stranded,
            ReleaseStatus::Charged(_) => Why::NotStored,
        };
        let is_news = why.is_overdue() || release.slots.end.plus(MENTIONED_FOR_SLOTS) > end;
        is_news.then(|| Missing { job: *job, name: logged.job.name.clone(), slots: release.slots, why })
    });
    missing.collect()
}
