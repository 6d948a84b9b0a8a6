//! Which groups are probed, and with what.

use std::collections::BTreeSet;

use protocol::{Catalog, GroupId, Header, Slot, Slots, UPLOAD_OVERHEAD_BYTES};

/// The last upload that a phone can have sealed for a group.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Target {
    header: Header,
    length: usize,
}

impl Target {
    /// The target while phones are shown the slot `shown`. A group that has left the offer is still sent retries, and so is probed
    /// under the last offer that named it. There is none if that key can take no upload, or if every earlier slot in which
    /// the group was offered has closed. Its floor is then `shown`.
    pub fn of(group: GroupId, catalog: &Catalog, shown: Slot) -> Option<Self> {
        let mut newest_first = catalog.offers_during(not_overdue(shown)).rev();
        let (offer, key) = newest_first
            .find_map(|offer| Some((offer, offer.keys().iter().find(|key| key.group == group)?)))?;
        let slot = shown.min(Slot(offer.slots().end.0 - 1));
        let is_usable = catalog.closing(&key.public, slot).is_none() && !catalog.is_retired(&key.build());
        (is_usable && has_an_earlier_open_slot(group, catalog, shown)).then(|| Self {
            header: Header { offer: offer.id(), key: key.public, slot },
            length: UPLOAD_OVERHEAD_BYTES + offer.plaintext_bytes(),
        })
    }

    /// What is sent.
    pub fn probe(&self) -> Vec<u8> {
        crate::probe(&self.header, self.length)
    }
}

/// The groups that have a [`Target`].
pub fn groups_to_probe(catalog: &Catalog, shown: Slot) -> BTreeSet<GroupId> {
    let keys = catalog.offers_during(not_overdue(shown)).flat_map(|offer| offer.keys());
    let mut groups: BTreeSet<_> = keys.map(|key| key.group).collect();
    groups.retain(|group| Target::of(*group, catalog, shown).is_some());
    groups
}

fn has_an_earlier_open_slot(group: GroupId, catalog: &Catalog, shown: Slot) -> bool {
    let earlier = Slots { end: shown, ..not_overdue(shown) };
    catalog.offers_during(earlier).any(|offer| {
        let mut keys = offer.keys().iter().filter(|key| key.group == group);
        keys.any(|key| {
            offer.slots().within(earlier).iter().any(|slot| catalog.closing(&key.public, slot).is_none())
        })
    })
}

fn not_overdue(shown: Slot) -> Slots {
    Slots { start: Slot::first_not_overdue(shown.time()), end: shown.plus(1) }
}
