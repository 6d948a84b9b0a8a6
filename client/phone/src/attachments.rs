//! Entries of any kind that an offer's jobs attach, which is how the protocol grows.
//!
//! This version uses only candidate models. It fetches, proves and keeps the rest all the same, so that it makes the very requests that a
//! later version will. It never stops for want of one, since version 0.1 would go on, and so be singled out.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use protocol::{Entry, decode};
use tlog::Hash;

/// An offer's further attachments are ignored. So they come to at most 32 MiB.
const MAX_ATTACHMENTS: usize = 512;

/// Proven entries, by id.
pub(crate) type Attached = BTreeMap<Hash, Bytes>;

/// The ids that `first` lists, and then those that the jobs among them attach, breadth first. It stops at one that is not `held`,
/// so that the list depends on nothing but how far the phone has got.
pub(crate) fn wanted<'a>(first: &[Hash], held: impl Fn(&Hash) -> Option<&'a Bytes>) -> Vec<Hash> {
    let mut seen = BTreeSet::new();
    let mut is_new = |id: &Hash| seen.len() < MAX_ATTACHMENTS && seen.insert(*id);
    let mut ids: Vec<_> = first.iter().copied().filter(&mut is_new).collect();
    let mut next = 0;
    while let Some(entry) = ids.get(next).and_then(&held) {
        if let Ok(Entry::Job(job)) = decode(entry) {
            ids.extend(question::attachments(&job.question).into_iter().filter(&mut is_new));
        }
        next += 1;
    }
    ids
}
