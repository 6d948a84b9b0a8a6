//! Which releases are due, and the pending releases that the group holds until the ledger has charged them.

use std::collections::{BTreeMap, BTreeSet};

use aggregator::api::{PartialId, Sealed, SealingKeyId, StateId};
use bytes::Bytes;
use enclave_host::preparing::Due;
use protocol::{Catalog, GroupId, Hash, LoggedJob, ReleaseEntry, ReleaseStatus, Slot, Slots, coordinator};
use serde::{Deserialize, Serialize};

use super::{CloseStatus, HeldKey, State};

/// Part `number` of the `of` parts of a draft's sealed numbers.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub entry: ReleaseEntry,
    pub sealing_key: SealingKeyId,
    pub number: usize,
    pub of: usize,
    pub bytes: Bytes,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HeldDraft {
    pub entry: ReleaseEntry,
    pub sealing_key: SealingKeyId,
    of: usize,
    pieces: Vec<Bytes>,
}

impl State {
    /// The releases that `group` should draft now.
    pub fn releases_due(&self, group: GroupId) -> Vec<Due> {
        let Some(state) = self.enclave_state() else { return Vec::new() };
        let outstanding: BTreeMap<_, _> =
            self.live_keys().flat_map(|key| outstanding(&self.catalog, key)).collect();
        let due = outstanding.into_iter().filter_map(|((job, slots), standing)| {
            let ReleaseStatus::Ready(keys) = standing else { return None };
            let drafted = self.drafts.get(&(job, slots)).is_some_and(HeldDraft::is_whole);
            let ours = coordinator(job, slots, &keys).is_some_and(|key| key.group == group);
            (ours && !drafted).then(|| Due { state, job: self.catalog.jobs()[&job].job.clone(), slots, keys })
        });
        due.collect()
    }

    /// The enclave's state that holds the partial aggregate `id`, if it is whole: every slot was closed here just as the
    /// ledger says. Otherwise this may be a clone or a backup, which lacks uploads that were acknowledged.
    pub fn holder_of_partial(&self, id: PartialId) -> Option<StateId> {
        let key = self.keys.get(&id.key)?;
        let is_confirmed = |slot| self.close_status(&id.key, slot) == CloseStatus::Confirmed;
        let is_whole = key.terms.slots.within(id.slots).iter().all(is_confirmed);
        self.enclave_state().filter(|_| is_whole)
    }

    /// The entries of whole drafts that the ledger has not decided on.
    pub fn unlogged_releases(&self) -> impl Iterator<Item = ReleaseEntry> {
        let undecided =
            |draft: &&HeldDraft| draft.is_whole() && charged(&self.catalog, &draft.entry).is_none();
        self.drafts.values().filter(undecided).map(|draft| draft.entry)
    }

    /// The drafts whose numbers the enclave will reveal.
    pub fn charged_releases(&self) -> impl Iterator<Item = &HeldDraft> {
        self.drafts
            .values()
            .filter(|draft| draft.is_whole() && charged(&self.catalog, &draft.entry) == Some(draft.entry))
    }

    /// A whole draft is never replaced: its entry may be on its way to the ledger.
    pub(super) fn store_draft(&mut self, Piece { entry, sealing_key, number, of, bytes }: Piece) {
        if !may_yet_be_charged(&self.catalog, &entry) || !self.sealing_keys.include(sealing_key) {
            return;
        }
        let empty = || HeldDraft { entry, sealing_key, of, pieces: Vec::new() };
        let draft = self.drafts.entry((entry.job, entry.slots)).or_insert_with(empty);
        if number == 0 && !draft.is_whole() && draft.entry != entry {
            *draft = empty();
        }
        if draft.entry == entry && draft.pieces.len() == number {
            draft.pieces.push(bytes);
        }
    }

    pub(super) fn holds_draft(&self, entry: &ReleaseEntry) -> bool {
        self.drafts
            .get(&(entry.job, entry.slots))
            .is_some_and(|draft| draft.entry == *entry && draft.is_whole())
    }

    pub(super) fn forget_draft(&mut self, entry: &ReleaseEntry) {
        self.drafts.remove(&(entry.job, entry.slots));
    }

    pub(super) fn forget_what_no_release_needs(&mut self) {
        let catalog = &self.catalog;
        self.drafts.retain(|_, draft| match charged(catalog, &draft.entry) {
            Some(winner) => winner == draft.entry && draft.is_whole(),
            None => may_yet_be_charged(catalog, &draft.entry),
        });
        let oldest_in_use = Slot::first_not_overdue(catalog.position().time());
        for key in self.keys.values_mut().filter(|key| !key.is_finished && !key.closings.is_empty()) {
            let is_charged = |logged: &&LoggedJob| {
                logged.job.ranges_during(key.terms.slots).all(|slots| logged.releases.contains_key(&slots))
            };
            let charged: Vec<_> =
                undone_jobs(catalog, key).filter(is_charged).map(|it| it.job.id()).collect();
            key.done_jobs.extend(charged);
            key.is_finished = key.terms.slots.end <= oldest_in_use
                && key.open_slots().next().is_none()
                && outstanding(catalog, key).is_empty();
        }
    }
}

impl HeldDraft {
    pub fn sealed(&self) -> Sealed {
        Sealed { key: self.sealing_key, bytes: self.pieces.concat().into() }
    }

    fn is_whole(&self) -> bool {
        self.pieces.len() == self.of
    }
}

/// The entry that the ledger charged for the same job and range as `entry`.
fn charged(catalog: &Catalog, entry: &ReleaseEntry) -> Option<ReleaseEntry> {
    catalog.jobs().get(&entry.job)?.releases.get(&entry.slots).copied()
}

fn may_yet_be_charged(catalog: &Catalog, entry: &ReleaseEntry) -> bool {
    let Some(logged) = catalog.jobs().get(&entry.job) else { return false };
    logged.job.scheduled(entry.slots).is_some_and(|due| catalog.standing(logged, &due).needs_counts())
}

/// The jobs that were offered in the slots of `key`, less its [done](HeldKey::done_jobs) ones.
fn undone_jobs<'a>(catalog: &'a Catalog, key: &HeldKey) -> impl Iterator<Item = &'a LoggedJob> + use<'a> {
    let offered = catalog.offers_during(key.terms.slots).flat_map(|offer| &offer.offer().jobs);
    let undone: BTreeSet<_> = offered.filter(|id| !key.done_jobs.contains(id)).collect();
    undone.into_iter().map(|id| &catalog.jobs()[id])
}

/// The releases that cover any slot of `key` and may still need counts, by job and range.
fn outstanding(catalog: &Catalog, key: &HeldKey) -> BTreeMap<(Hash, Slots), ReleaseStatus> {
    let mut outstanding = BTreeMap::new();
    for logged in undone_jobs(catalog, key) {
        for release in logged.job.schedule_during(key.terms.slots) {
            let standing = catalog.standing(logged, &release);
            if standing.needs_counts() {
                outstanding.insert((logged.job.id(), release.slots), standing);
            }
        }
    }
    outstanding
}
