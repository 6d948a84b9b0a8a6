//! Protocol time: one-hour slots and UTC days, counted from the Unix epoch.

use std::fmt;

use serde::{Deserialize, Serialize};

const SLOT_SECONDS: u64 = 3600;
const DAY_SLOTS: u32 = 24;

/// How long after its end a slot still takes uploads. It takes them for longer if its group's probes go unanswered.
pub const GRACE_SECONDS: u64 = 3600;
/// This long after its end a slot closes, however few of its group's probes were answered.
pub const LONGEST_GRACE_SECONDS: u64 = 24 * 3600;

/// An hour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u32);

/// A UTC day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Day(pub u32);

/// The slots from `start` up to, but not including, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slots {
    /// The first slot.
    pub start: Slot,
    /// The slot after the last.
    pub end: Slot,
}

impl Slot {
    /// The slot that holds `time`, in Unix seconds.
    pub fn at(time: u64) -> Self {
        Self(u32::try_from(time / SLOT_SECONDS).unwrap_or(u32::MAX))
    }

    /// At `time`, every slot before this one is past its grace, unless there has been an outage.
    pub fn first_not_due(time: u64) -> Self {
        Self::at(time.saturating_sub(GRACE_SECONDS))
    }

    /// At `time`, every slot before this one is past its grace, whatever outages there have been.
    pub fn first_not_overdue(time: u64) -> Self {
        Self::at(time.saturating_sub(LONGEST_GRACE_SECONDS))
    }

    /// When the slot begins, in Unix seconds.
    pub fn time(self) -> u64 {
        u64::from(self.0) * SLOT_SECONDS
    }

    /// The slot `count` hours later.
    pub fn plus(self, count: u32) -> Self {
        Self(self.0.saturating_add(count))
    }

    /// The day that holds the slot.
    pub fn day(self) -> Day {
        Day(self.0 / DAY_SLOTS)
    }
}

impl Day {
    /// The day's 24 slots.
    pub fn slots(self) -> Slots {
        Slots::starting(Slot(self.0.saturating_mul(DAY_SLOTS)), DAY_SLOTS)
    }
}

impl Slots {
    /// Every slot.
    pub const ALL: Self = Self { start: Slot(0), end: Slot(u32::MAX) };

    /// `count` slots, of which `start` is the first.
    pub fn starting(start: Slot, count: u32) -> Self {
        Self { start, end: start.plus(count) }
    }

    /// How many slots there are.
    pub fn len(self) -> u32 {
        self.end.0.saturating_sub(self.start.0)
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// Each slot, in order.
    pub fn iter(self) -> impl Iterator<Item = Slot> {
        (self.start.0..self.end.0).map(Slot)
    }

    /// Whether `slot` is one of these.
    pub fn contains(self, slot: Slot) -> bool {
        self.start <= slot && slot < self.end
    }

    /// Whether all of `other` lies within these.
    pub fn covers(self, other: Slots) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// The slots that are in both; perhaps none.
    pub fn within(self, other: Slots) -> Slots {
        Self { start: self.start.max(other.start), end: self.end.min(other.end) }
    }

    /// Whether any slot is in both.
    pub fn overlaps(self, other: Slots) -> bool {
        !self.within(other).is_empty()
    }

    /// How many days the slots touch, which is how many uploads one phone can send into them.
    pub fn days_touched(self) -> u32 {
        if self.is_empty() { 0 } else { Slot(self.end.0 - 1).day().0 - self.start.day().0 + 1 }
    }
}

impl fmt::Display for Slots {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}", self.start.0, self.end.0)
    }
}
