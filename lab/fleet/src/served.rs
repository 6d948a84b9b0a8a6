//! What clients have been given so far, for whoever watches a run while it goes on.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use protocol::{GroupId, Slot};

/// Counts receipts and releases as they come. Clones share their counts.
#[derive(Clone, Default)]
pub struct Served(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    receipts: BTreeMap<GroupId, usize>,
    saved: BTreeMap<GroupId, usize>,
    releases: usize,
    settled_until: Option<Slot>,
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

    /// How many of the receipts of `group` said `saved`.
    pub fn saved(&self, group: GroupId) -> usize {
        self.0.lock().unwrap().saved.get(&group).copied().unwrap_or(0)
    }

    /// The latest end of a release that has its final answer.
    pub fn settled_until(&self) -> Option<Slot> {
        self.0.lock().unwrap().settled_until
    }

    pub(crate) fn receipt_came(&self, group: GroupId, is_saved: bool) {
        let mut counts = self.0.lock().unwrap();
        *counts.receipts.entry(group).or_default() += 1;
        *counts.saved.entry(group).or_default() += usize::from(is_saved);
    }

    pub(crate) fn release_settled(&self, end: Slot) {
        let mut counts = self.0.lock().unwrap();
        counts.settled_until = counts.settled_until.max(Some(end));
    }

    pub(crate) fn release_came(&self) {
        self.0.lock().unwrap().releases += 1;
    }
}
