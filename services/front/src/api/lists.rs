//! The one change that a front makes to a job. Whoever makes it too knows the job's id beforehand.

use bytes::Bytes;
use protocol::{Domain, Entry, Hash, Job, MAX_ENTRY_BYTES, encode};

/// Turns lists of names into blobs, longest first, until the job fits in an entry. Returns the blobs.
pub fn move_long_lists_out(job: &mut Job) -> Vec<Bytes> {
    let mut lists: Vec<(usize, Bytes)> = (job.dimensions.iter().enumerate())
        .filter_map(|(index, dimension)| match &dimension.domain {
            Domain::Names(names) => Some((index, encode(names).into())),
            Domain::Range { .. } | Domain::Listed { .. } | Domain::Opaque => None,
        })
        .collect();
    lists.sort_by_key(|(_, list)| list.len());
    let mut blobs = Vec::new();
    while encode(&Entry::Job(job.clone())).len() > MAX_ENTRY_BYTES
        && let Some((index, list)) = lists.pop()
    {
        let domain = &mut job.dimensions[index].domain;
        *domain = Domain::Listed { blob: Hash::of(&list), count: domain.size(), bytes: list.len() as u64 };
        blobs.push(list);
    }
    blobs
}
