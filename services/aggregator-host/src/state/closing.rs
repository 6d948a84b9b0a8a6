//! Closing slots, and finding out from the ledger that some were lost.

use ledger_client::unverified::last_slot_in_use;
use protocol::{Close, Closing, GroupId, Hash, PublicKey, ReleaseEntry, Slot, Slots, encode};
use serde::{Deserialize, Serialize};

use super::{State, keys::HeldKey};

/// Which slots may lack acknowledged uploads, of those whose close the ledger does not confirm.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Doubt {
    None,
    /// Generations up to this number may have been rolled back. They cannot have counted for slots that began after our
    /// next one started.
    GenerationsUpTo(u64),
    /// The ledger contradicts the state, which a twin that is still running could cause too.
    SlotsUntilNow,
}

/// What the ledger says of the way in which a state closed a slot.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CloseStatus {
    /// Nothing yet, so another copy of the group may close it with other uploads.
    Unconfirmed,
    /// It has the same close. So any release of the slot holds exactly the uploads that this state counted.
    Confirmed,
    /// The state does not know which uploads the slot had.
    Lost,
}

impl State {
    pub fn close_status(&self, key: &PublicKey, slot: Slot) -> CloseStatus {
        match self.keys.get(key).and_then(|key| key.closings.get(&slot).copied()) {
            Some(Closing::Lost) => CloseStatus::Lost,
            ours @ Some(_) if ours == self.catalog.closing(key, slot) => CloseStatus::Confirmed,
            _ => CloseStatus::Unconfirmed,
        }
    }

    /// Whether acknowledged uploads may be missing from slots that are not marked lost yet.
    pub fn is_in_doubt(&self) -> bool {
        self.doubt != Doubt::None
    }

    /// Whether the state is known to hold all that the group ever acknowledged, or to have marked what it lacks.
    /// Only then may it count uploads and close slots.
    pub fn is_current(&self) -> bool {
        self.has_taken_over() && !self.is_in_doubt()
    }

    /// Whether this generation has read the ledger and ended all earlier ones, so that it knows which slots they can have counted for.
    pub fn has_taken_over(&self) -> bool {
        !self.awaits_ledger() && self.history.has_ended_earlier_generations()
    }

    pub fn has_open_slot_before(&self, before: Slot) -> bool {
        self.live_keys().any(|key| key.open_slots().any(|slot| slot < before))
    }

    /// What the ledger should say about `group`'s keys and does not yet: how we closed their slots, or that a
    /// key is gone.
    pub fn unlogged_closes(&self, group: GroupId) -> Vec<Close> {
        let mut closes = Vec::new();
        if !self.is_current() {
            return closes;
        }
        for key in self.catalog.keys().filter(|key| key.group == group) {
            let held = self.keys.get(&key.public);
            for slot in key.slots.iter() {
                let ours = match held {
                    Some(held) => held.closings.get(&slot).copied(),
                    None if slot <= self.last_slot_in_use() => Some(Closing::Lost),
                    None => Some(Closing::Unused),
                };
                let is_news = |ours: &Closing| match self.catalog.closing(&key.public, slot) {
                    None => true,
                    Some(Closing::Frozen { .. }) => *ours == Closing::Lost,
                    Some(Closing::Unused) => *ours == Closing::Lost && held.is_some(),
                    Some(Closing::Lost) => false,
                };
                if let Some(closing) = ours.filter(is_news) {
                    extend(&mut closes, key.public, slot, closing);
                }
            }
        }
        closes
    }

    pub(super) fn close(&mut self, before: Slot, mark: Hash) {
        if self.has_open_slot_before(before) {
            // A close is logged only once the witnesses hold this new watermark. So another copy of the group has either shut us
            // out by then, or will see that it lacks something, and take no more uploads for these slots.
            self.history.step();
        }
        // The same command may also be in another log, where it was never committed and followed other uploads.
        let mark = Hash::of(&encode(&(mark, self.watermark())));
        for key in self.keys.values_mut() {
            for slot in key.open_slots().filter(|slot| *slot < before).collect::<Vec<_>>() {
                let uploads = key.uploads.get(&slot).map_or(0, |count| *count as u64);
                key.close(slot, Closing::Frozen { mark, uploads });
            }
        }
    }

    /// Takes in evidence that a generation numbered `number`, or an earlier one, acknowledged something that we lack.
    /// Evidence of a loss that has been reported already changes nothing, so one rollback costs slots only once.
    pub(super) fn doubt_generations_up_to(&mut self, number: u64) {
        if self.keys.is_empty() {
            // Keys that were lost whole need no doubt: the ledger names them, and so they are reported lost.
            self.history.note_empty();
        } else if self.awaits_ledger() || !self.history.has_reported(number) {
            // Only the ledger knows the true order of generations, so until it has been read nothing is dismissed.
            self.doubt = self.doubt.max(Doubt::GenerationsUpTo(number));
        }
    }

    /// The ledger cannot be rolled back, so where it disagrees with us, we were.
    pub(super) fn compare_closes_with_ledger(&mut self) {
        for key in self.keys.values_mut().filter(|key| !key.is_finished) {
            for slot in key.terms.slots.iter() {
                match (self.catalog.closing(&key.terms.public, slot), key.closings.get(&slot).copied()) {
                    (None, _) | (_, Some(Closing::Lost)) => {}
                    (Some(logged), ours) if ours == Some(logged) => {}
                    (Some(Closing::Frozen { .. }), _) => {
                        key.close(slot, Closing::Lost);
                        self.doubt = Doubt::SlotsUntilNow;
                    }
                    (Some(Closing::Unused), None) if !key.uploads.contains_key(&slot) => {
                        key.close(slot, Closing::Unused);
                    }
                    // Whoever logged `Unused` for a slot that took uploads did not know of them.
                    (Some(Closing::Unused | Closing::Lost), _) => key.close(slot, Closing::Lost),
                }
            }
        }
    }

    /// If the ledger has just charged a release of ours for numbers that we do not hold, we were rolled back.
    /// Saying that its slots are lost is how operators learn that this group will never store them.
    pub(super) fn compare_charge_with_drafts(&mut self, entry: &ReleaseEntry) {
        let drafter = self.catalog.drafter(entry).filter(|_| !self.holds_draft(entry));
        let Some(key) = drafter.and_then(|drafter| self.keys.get_mut(&drafter.public)) else { return };
        key.terms.slots.within(entry.slots).iter().for_each(|slot| key.close(slot, Closing::Lost));
        self.doubt = Doubt::SlotsUntilNow;
    }

    /// Only slots whose close the ledger confirms are known to be whole.
    pub(super) fn give_up_doubtful_slots(&mut self) {
        if !self.has_taken_over() {
            return;
        }
        let last = match std::mem::replace(&mut self.doubt, Doubt::None) {
            Doubt::None => return,
            Doubt::GenerationsUpTo(number) if self.history.has_reported(number) => return,
            Doubt::GenerationsUpTo(number) => last_slot_in_use(self.history.report(number)),
            Doubt::SlotsUntilNow => {
                self.history.report(u64::MAX);
                self.last_slot_in_use()
            }
        };
        for key in self.keys.values_mut() {
            for slot in key.terms.slots.iter().filter(|slot| *slot <= last) {
                if self.catalog.closing(&key.terms.public, slot).is_none() {
                    key.close(slot, Closing::Lost);
                }
            }
        }
    }

    /// Keys that may still take uploads, or whose counts a release may still need.
    pub(super) fn live_keys(&self) -> impl Iterator<Item = &HeldKey> {
        self.keys.values().filter(|key| !key.is_finished)
    }

    /// No phone has sealed an upload for a later slot.
    pub(super) fn last_slot_in_use(&self) -> Slot {
        last_slot_in_use(self.catalog.position().time())
    }
}

impl HeldKey {
    pub fn open_slots(&self) -> impl Iterator<Item = Slot> {
        self.terms.slots.iter().filter(|slot| !self.closings.contains_key(slot))
    }

    /// The slot never counts an upload again.
    fn close(&mut self, slot: Slot, closing: Closing) {
        if self.closings.insert(slot, closing).is_none() {
            self.just_closed.push(slot);
        }
        self.uploads.remove(&slot);
    }
}

/// Adds `slot` to the last close if it continues it, or else starts another.
fn extend(closes: &mut Vec<Close>, key: PublicKey, slot: Slot, closing: Closing) {
    match closes.last_mut() {
        Some(last) if (last.key, last.slots.end, last.closing) == (key, slot, closing) => {
            last.slots.end = slot.plus(1)
        }
        _ => closes.push(Close { key, slots: Slots::starting(slot, 1), closing }),
    }
}
