//! The tokens that a group has seen spent. They are kept by day and not by key, since a group can have two keys in a day.

use std::collections::BTreeMap;

use protocol::{Day, Slot};

use super::ids::IdSet;

pub(super) struct Spent {
    /// Earlier days have been forgotten, so they take no more tokens, even under a key made since.
    pub first_day: Day,
    pub days: BTreeMap<Day, IdSet>,
}

impl Default for Spent {
    fn default() -> Self {
        Self { first_day: Day(0), days: BTreeMap::new() }
    }
}

impl Spent {
    pub fn has_forgotten(&self, day: Day) -> bool {
        day < self.first_day
    }

    /// The tokens spent on `day`, which must not have been forgotten.
    pub fn on(&mut self, day: Day) -> &mut IdSet {
        self.days.entry(day).or_default()
    }

    /// Forgets each day whose slots all come before `slot`.
    pub fn forget_before(&mut self, slot: Slot) {
        self.first_day = self.first_day.max(slot.day());
        let kept = self.days.split_off(&self.first_day);
        std::mem::replace(&mut self.days, kept).into_values().for_each(IdSet::discard);
    }
}
