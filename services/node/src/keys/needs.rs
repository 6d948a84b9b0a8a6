//! Which keys and secrets the witnessed log still needs, and which it never will again. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use aggregator::api::SealingKeyId;
use enclave_host::KeyName;
use protocol::{Catalog, CheckedKey, Day, Endorsers, GroupId, Hash, KeyTerms, PublicKey, Slot};

/// What the log asks of one build's keyring.
#[derive(Clone, Default)]
pub(super) struct Needs {
    /// All that a node should hold.
    pub names: Vec<KeyName>,
    /// The keys under which uploads may be opened. With each is what a majority of the triple must have synced first.
    pub open: BTreeMap<PublicKey, Vec<KeyName>>,
    /// Those to which phones are sending now.
    pub current: Vec<PublicKey>,
    /// The batches' secrets of the keys whose slots are all closed, of the days that are not spent.
    counted: BTreeSet<SealingKeyId>,
    /// The days whose counts no release needs, each with the slot in which we first saw that. A draft may still be sealed.
    finished: BTreeMap<Day, Slot>,
    /// Those of them of which nothing at all is needed.
    spent: BTreeSet<Day>,
}

/// An upload key and its two secrets.
pub(super) fn names_of(key: &KeyTerms) -> [KeyName; 3] {
    let (public, day) = (&key.public, key.slots.start.day());
    [
        KeyName::Upload(*public, key.slots.end),
        KeyName::Sealing(SealingKeyId::of_checkpoints(public, day)),
        KeyName::Sealing(SealingKeyId::of_batches(public, day)),
    ]
}

impl Needs {
    /// Takes in a later `catalog`. `held` are the keyring's secrets, of which some may belong to no logged key.
    pub fn update(
        &mut self,
        catalog: &Catalog,
        build: Hash,
        is_shard: impl Fn(GroupId) -> bool,
        held: &BTreeSet<SealingKeyId>,
    ) {
        let now = Slot::at(catalog.position().time());
        let is_ours = |key: &&Arc<CheckedKey>| key.build() == build && is_shard(key.group);
        let keys = Vec::from_iter(
            catalog.keys().filter(is_ours).filter(|key| !self.spent.contains(&key.slots.start.day())),
        );
        let days = keys.iter().map(|key| key.slots.start.day()).chain(held.iter().map(|id| id.last_day()));
        for day in BTreeSet::from_iter(days) {
            if !self.finished.contains_key(&day) && is_finished(catalog, day) {
                self.finished.insert(day, now);
            }
        }
        (self.names, self.open, self.counted) = Default::default();
        for key in keys {
            let (day, names) = (key.slots.start.day(), names_of(key));
            let (mut kept, mut before_writing) = (&names[..], &names[..]);
            if is_closed(catalog, key) {
                // It now opens only late uploads, for their verdicts.
                (kept, before_writing) = (&names[..2], &[]);
                self.counted.insert(SealingKeyId::of_batches(&key.public, day));
            }
            if !self.finished.contains_key(&day) {
                self.names.extend(kept);
                self.open
                    .extend((!catalog.is_retired(&build)).then(|| (key.public, before_writing.to_vec())));
            }
        }
        let offered = catalog.current_offer(now).into_iter().flat_map(|offer| offer.keys());
        self.current = offered.map(|key| key.public).filter(|key| self.open.contains_key(key)).collect();
    }

    /// Whether the secret `id` is to be erased.
    pub fn is_spent(&self, id: &SealingKeyId) -> bool {
        self.counted.contains(id) || self.spent.contains(&id.last_day())
    }

    /// The days that have been finished for over an hour, by when every proposer knows of their last charge, and are not spent.
    pub fn awaiting_drafts(&self, now: Slot) -> Vec<Day> {
        let due =
            self.finished.iter().filter(|(day, since)| since.plus(1) < now && !self.spent.contains(day));
        due.map(|(day, _)| *day).collect()
    }

    /// Spends each of those `days`, unless a release that touches it is charged, and its numbers are still `unstored`.
    pub fn spend(&mut self, catalog: &Catalog, days: Vec<Day>, unstored: &[Hash]) {
        let sealed = Vec::from_iter(unstored.iter().flat_map(|numbers| catalog.releases_of(numbers)));
        self.spent
            .extend(days.into_iter().filter(|day| !sealed.iter().any(|it| it.slots.overlaps(day.slots()))));
    }
}

fn is_closed(catalog: &Catalog, key: &KeyTerms) -> bool {
    key.slots.iter().all(|slot| catalog.closing(&key.public, slot).is_some())
}

/// Whether some offer of `key` had enough endorsements of its build that a phone may have accepted it.
pub(crate) fn may_be_in_use(catalog: &Catalog, endorsers: &Endorsers, key: &CheckedKey) -> bool {
    let mut offers =
        catalog.offers_during(key.slots).filter(|it| it.keys().iter().any(|it| it.public == key.public));
    offers.any(|offer| endorsing::had_quorum(catalog, endorsers, offer, key.build()))
}

/// Whether the keys of `day` have expired, all that were offered are closed, and no release needs their counts.
pub(super) fn is_finished(catalog: &Catalog, day: Day) -> bool {
    aggregator::days_awaiting_counts(catalog, day).next().is_none()
}
