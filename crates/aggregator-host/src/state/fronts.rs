//! The fronts whose word a group needs after a cold start.
//!
//! A short rollback looks exactly like a power cut, and only the fronts that passed on the last receipts can tell
//! the two apart. So the group closes nothing until each of them has shown its watermarks. If one does not in time,
//! the slots that were open are closed as unconfirmed, and their releases say so.

use std::collections::BTreeMap;

use protocol::{
    Slot,
    service::{FrontId, Reminder},
};
use serde::{Deserialize, Serialize};

use super::State;

/// How long after a cold start the group waits for its fronts, in witnessed time.
const WAIT_SECONDS: u64 = 3600;
/// Bounds the state, whatever ids the host makes up.
const MAX_FRONTS: usize = 4096;

/// By the id that each drew when its process started. One that has restarted remembers nothing, and is a new front.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Fronts(BTreeMap<FrontId, Front>);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Front {
    /// The last slot for which it may have passed on a receipt.
    last_slot: Slot,
    /// Whether it has been silent since the last cold start.
    awaited: bool,
}

impl State {
    /// Whether hearing from `front` again would change nothing that is noted of it.
    pub fn has_noted(&self, front: FrontId) -> bool {
        match self.fronts.0.get(&front) {
            Some(noted) => *noted == self.front_heard_now(),
            None => self.fronts.0.len() >= MAX_FRONTS,
        }
    }

    pub(super) fn hear_front(&mut self, Reminder { front, watermarks, .. }: Reminder) {
        watermarks.into_iter().for_each(|shown| self.check_watermark(shown));
        if self.fronts.0.len() < MAX_FRONTS || self.fronts.0.contains_key(&front) {
            self.fronts.0.insert(front, self.front_heard_now());
        }
    }

    pub(super) fn waits_for_fronts(&self) -> bool {
        let now = self.catalog.position().time();
        let in_time = self.history.started_at.is_none_or(|start| now < start.saturating_add(WAIT_SECONDS));
        in_time && self.fronts.0.values().any(|front| front.awaited)
    }

    fn front_heard_now(&self) -> Front {
        Front { last_slot: self.last_slot_in_use(), awaited: false }
    }
}

impl Fronts {
    /// At a cold start.
    pub fn await_all(&mut self) {
        self.0.values_mut().for_each(|front| front.awaited = true);
    }

    /// Once it is known in which slot that start was. The disks may be old, so any front may have gone on passing
    /// receipts until then.
    pub fn note_start(&mut self, last_slot: Slot) {
        self.0.values_mut().for_each(|front| front.last_slot = last_slot);
    }

    /// Whether every front that may have passed on a receipt for `slot` has spoken since the last cold start.
    pub fn confirm(&self, slot: Slot) -> bool {
        !self.0.values().any(|front| front.awaited && slot <= front.last_slot)
    }

    /// Forgets the fronts that know nothing of `slot`, or of any later one.
    pub fn forget_before(&mut self, slot: Slot) {
        self.0.retain(|_, front| front.last_slot >= slot);
    }
}
