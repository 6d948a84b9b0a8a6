//! What clients have been given so far, for whoever watches a run while it goes on.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use protocol::GroupId;

/// Counts receipts and releases as they come. Clones share their counts.
#[derive(Clone, Default)]
pub struct Served(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    receipts: BTreeMap<GroupId, usize>,
    releases: usize,
}

impl Served {
    /// How many genuine receipts `group` has given.
    pub fn receipts(&self, group: GroupId) -> usize {
        self.0.lock().unwrap().receipts.get(&group).copied().unwrap_or(0)
    }

    /// How many releases have come with their numbers.
    pub fn releases(&self) -> usize {
        self.0.lock().unwrap().releases
    }

    pub(crate) fn receipt_came(&self, group: GroupId) {
        *self.0.lock().unwrap().receipts.entry(group).or_default() += 1;
    }

    pub(crate) fn release_came(&self) {
        self.0.lock().unwrap().releases += 1;
    }
}
