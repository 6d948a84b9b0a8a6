//! How large a job, and all the jobs of one offer, may be. The limits follow from what a phone will download.

use std::{collections::BTreeMap, sync::Arc};

use phone::{MAX_LIST_BYTES, MAX_OFFER_BYTES, MAX_VIEW_BYTES};
use protocol::{CheckedJob, Domain, Job, Layout, MAX_ENTRY_BYTES, MAX_RECORD_BYTES, encode};

/// Keeps an offer within the size of an entry, however small its jobs are.
const MAX_JOBS: usize = 1024;
/// More than any question needs. It bounds the work of checking a job, which has a step for each dimension.
pub const MAX_DIMENSIONS: usize = 16;
/// A new phone's view holds every job's entry. The other half is for their proofs, and for builds, keys and models.
const MAX_ENTRIES_BYTES: usize = MAX_VIEW_BYTES / 2;
/// A phone keeps the entries of its view and the jobs' lists.
const MAX_LISTS_BYTES: usize = MAX_OFFER_BYTES - MAX_VIEW_BYTES;

/// Which limit on size was passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum TooLarge {
    #[error("a job's question and notes may take at most {} KiB", MAX_ENTRY_BYTES >> 10)]
    Question,
    #[error("its later terms, which are a little longer, would not fit an entry")]
    Renewal,
    #[error("a job may group by at most {MAX_DIMENSIONS} columns")]
    Dimensions,
    #[error("phones download a list of names only if it has at most {} MiB", MAX_LIST_BYTES >> 20)]
    List,
    #[error("the lists of names would pass the {} MiB that a phone keeps", MAX_LISTS_BYTES >> 20)]
    Lists,
    #[error("the jobs' entries would pass the {} MiB that a phone downloads", MAX_ENTRIES_BYTES >> 20)]
    Entries,
    #[error("an offer would have more than {MAX_JOBS} jobs")]
    Jobs,
    #[error("an upload would pass {} KiB", MAX_RECORD_BYTES >> 10)]
    Upload,
}

/// Whether `job` is small enough by itself. This takes one pass over it and fetches nothing, so it comes before
/// every other check of a job that an engineer sent.
pub fn check_size(job: &Job) -> Result<(), TooLarge> {
    require(job.dimensions.len() <= MAX_DIMENSIONS, TooLarge::Dimensions)?;
    require(job.question.len() + job.notes.len() <= MAX_ENTRY_BYTES, TooLarge::Question)?;
    let mut total = 0;
    for dimension in &job.dimensions {
        let bytes = match &dimension.domain {
            Domain::Names(names) => encode(names).len() as u64,
            Domain::Listed { bytes, .. } => *bytes,
            Domain::Range { .. } | Domain::Opaque => 0,
        };
        require(bytes <= MAX_LIST_BYTES as u64, TooLarge::List)?;
        total += bytes;
    }
    require(total <= MAX_LISTS_BYTES as u64, TooLarge::Lists)
}

/// Whether phones would accept an offer of all these jobs.
pub(crate) fn check_offer(jobs: &[Arc<CheckedJob>]) -> Result<(), TooLarge> {
    require(jobs.len() <= MAX_JOBS, TooLarge::Jobs)?;
    require(jobs.iter().map(|job| job.entry_bytes()).sum::<usize>() <= MAX_ENTRIES_BYTES, TooLarge::Entries)?;
    // Jobs that share a list make a phone download it once.
    let mut lists = BTreeMap::new();
    for dimension in jobs.iter().flat_map(|job| &job.dimensions) {
        if let Domain::Listed { blob, bytes, .. } = dimension.domain {
            require(bytes <= MAX_LIST_BYTES as u64, TooLarge::List)?;
            lists.insert(blob, bytes);
        }
    }
    require(lists.values().sum::<u64>() <= MAX_LISTS_BYTES as u64, TooLarge::Lists)?;
    require(Layout::new(jobs.to_vec()).is_some(), TooLarge::Upload)
}

fn require(holds: bool, otherwise: TooLarge) -> Result<(), TooLarge> {
    holds.then_some(()).ok_or(otherwise)
}
