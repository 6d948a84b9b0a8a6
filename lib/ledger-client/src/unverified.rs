//! How the log says that nothing could show whether a slot is whole.
//!
//! No disk can show that it is not an old copy. Only a process that has kept running can. If the aggregators and most keepers
//! were all stopped together, a restore of all their disks looks just like a power cut. So the slots that had begun are kept, and
//! are logged as *unverified* before they can close. Their releases then tell readers so.
//!
//! The entry is a nonce that follows from the slot, which every build and every phone passes over.

use std::collections::BTreeSet;

use protocol::{Catalog, CheckedKey, Entry, Hash, Slot, Slots};

use crate::{Ledger, LedgerError};

/// Phones may have seen a witnessed time this much later than ours, from another quorum of cosignatures.
const TIME_SLACK_SECONDS: u64 = 600;

/// No phone has sealed an upload for a later slot, and no aggregator takes one, while no time later than `time` has been published.
pub fn last_slot_in_use(time: u64) -> Slot {
    Slot::at(time.saturating_add(TIME_SLACK_SECONDS))
}

/// Whether the log calls any of `slots` unverified.
pub fn is_any_of(catalog: &Catalog, slots: Slots) -> bool {
    slots.iter().any(|slot| is_logged(catalog, slot))
}

/// The slots that have begun and are still open, for the keys and slots that are `in_doubt`, less those that are logged already.
pub fn to_log(catalog: &Catalog, in_doubt: impl Fn(&CheckedKey, Slot) -> bool) -> BTreeSet<Slot> {
    let last = last_slot_in_use(catalog.position().time());
    let all = catalog.keys().flat_map(|key| key.slots.iter().map(move |slot| (key, slot)));
    all.filter(|(key, slot)| *slot <= last && in_doubt(key, *slot))
        .filter(|(key, slot)| catalog.closing(&key.public, *slot).is_none() && !is_logged(catalog, *slot))
        .map(|(_, slot)| slot)
        .collect()
}

impl Ledger {
    /// Logs `slots` as unverified, and returns once that is witnessed.
    pub async fn log_unverified(&self, slots: BTreeSet<Slot>) -> Result<(), LedgerError> {
        if slots.is_empty() {
            Ok(())
        } else {
            self.append(&Vec::from_iter(slots.into_iter().map(entry))).await
        }
    }
}

fn is_logged(catalog: &Catalog, slot: Slot) -> bool {
    catalog.index_of(&entry(slot).id()).is_some()
}

fn entry(Slot(number): Slot) -> Entry {
    Entry::Nonce(Hash::of(format!("tally unverified slot {number}\n").as_bytes()))
}
