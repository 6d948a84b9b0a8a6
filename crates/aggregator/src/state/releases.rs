//! Which releases are due, who may read the counts for them, and when their numbers may leave.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use protocol::{
    Catalog, CheckedJob, CheckedKey, Closing, GroupId, Hash, LoggedJob, PublicKey, ReleaseEntry, Scheduled,
    Slot, Slots, Standing, coordinator,
};
use serde::{Deserialize, Serialize};

use super::{HeldKey, Partial, State};
use crate::draft::reveal;

/// A release that this group coordinates and has no draft of.
pub(crate) struct Due {
    pub job: Arc<CheckedJob>,
    pub slots: Slots,
    pub keys: Vec<Arc<CheckedKey>>,
}

/// Part `number` of the `of` parts of a padded draft.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub entry: ReleaseEntry,
    pub number: usize,
    pub of: usize,
    pub bytes: Bytes,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct HeldDraft {
    pub entry: ReleaseEntry,
    of: usize,
    pieces: Vec<Bytes>,
}

/// A draft whose entry the witnessed ledger has charged. There is no other way to a draft's numbers.
pub(crate) struct Charged {
    job: Arc<CheckedJob>,
    draft: HeldDraft,
}

/// Names a partial.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PartialName {
    pub key: PublicKey,
    pub job: Hash,
    pub slots: Slots,
}

/// Why a partial is not given.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Withheld {
    #[error("this group does not hold the partial's key")]
    KeyNotHeld,
    #[error("the build that asks is not one of the key's readers")]
    NotAReader,
    #[error("by this group's ledger, that release cannot be computed now")]
    NotReady,
}

impl State {
    /// The releases that `group` should draft now.
    pub fn releases_due(&self, group: GroupId) -> Vec<Due> {
        let outstanding: BTreeMap<_, _> =
            self.live_keys().flat_map(|key| outstanding(&self.catalog, key)).collect();
        let due = outstanding.into_iter().filter_map(|((job, slots), standing)| {
            let Standing::Ready(keys) = standing else { return None };
            let drafted = self.drafts.get(&(job, slots)).is_some_and(HeldDraft::is_whole);
            let ours = coordinator(job, slots, &keys).is_some_and(|key| key.group == group);
            (ours && !drafted).then(|| Due { job: self.catalog.jobs()[&job].job.clone(), slots, keys })
        });
        due.collect()
    }

    /// The partial `name`, if the build `asker` may have it.
    pub fn partial(&self, name: &PartialName, asker: &Hash) -> Result<Partial, Withheld> {
        let key = self.keys.get(&name.key).ok_or(Withheld::KeyNotHeld)?;
        if !key.terms.readers.contains(asker) {
            return Err(Withheld::NotAReader);
        }
        let logged = self.catalog.jobs().get(&name.job).ok_or(Withheld::NotReady)?;
        let release = logged.job.scheduled(name.slots).ok_or(Withheld::NotReady)?;
        // Counts are erased only when no release needs them, so these are all still here.
        let needed = self.catalog.standing(logged, &release).needs_counts();
        let whole = key.terms.slots.within(name.slots).iter().all(|slot| {
            let ours = key.closings.get(&slot).copied();
            matches!(ours, Some(Closing::Frozen { .. } | Closing::Unused))
                && ours == self.catalog.closing(&name.key, slot)
        });
        if !needed || !whole {
            return Err(Withheld::NotReady);
        }
        key.counts.partial(&logged.job, name.slots).ok_or(Withheld::NotReady)
    }

    /// The entries of whole drafts that the ledger has not decided on.
    pub fn unlogged_releases(&self) -> impl Iterator<Item = ReleaseEntry> {
        let undecided =
            |draft: &&HeldDraft| draft.is_whole() && charged(&self.catalog, &draft.entry).is_none();
        self.drafts.values().filter(undecided).map(|draft| draft.entry)
    }

    /// The drafts that may leave.
    pub fn charged_releases(&self) -> Vec<Charged> {
        let ours = |draft: &&HeldDraft| {
            draft.is_whole() && charged(&self.catalog, &draft.entry) == Some(draft.entry)
        };
        let with_job =
            |draft: HeldDraft| Charged { job: self.catalog.jobs()[&draft.entry.job].job.clone(), draft };
        self.drafts.values().filter(ours).cloned().map(with_job).collect()
    }

    /// A whole draft is never replaced: its entry may be on its way to the ledger.
    pub(super) fn store_draft(&mut self, Piece { entry, number, of, bytes }: Piece) {
        if !may_yet_be_charged(&self.catalog, &entry) {
            return;
        }
        let empty = || HeldDraft { entry, of, pieces: Vec::new() };
        let draft = self.drafts.entry((entry.job, entry.slots)).or_insert_with(empty);
        if number == 0 && draft.entry != entry && !draft.is_whole() {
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
        for key in self.keys.values_mut().filter(|key| !key.is_finished && !key.closings.is_empty()) {
            let is_charged = |logged: &&LoggedJob| {
                logged.job.ranges_during(key.terms.slots).all(|slots| logged.releases.contains_key(&slots))
            };
            let charged: Vec<_> =
                undone_jobs(catalog, key).filter(is_charged).map(|it| it.job.id()).collect();
            key.done_jobs.extend(charged);
            let outstanding = outstanding(catalog, key);
            let needed = |job: &Hash, window: &Slots| {
                let of_job = outstanding.range((*job, Slots::starting(Slot(0), 0))..);
                of_job.take_while(|((of, _), _)| of == job).any(|((_, slots), _)| slots.covers(*window))
            };
            self.has_stale_files |= key.counts.retain(needed);
            key.is_finished = key.secret.is_none()
                && key.open_slots().next().is_none()
                && !key.has_leftovers()
                && outstanding.is_empty();
        }
    }
}

impl Due {
    pub fn release(&self) -> Scheduled<'_> {
        self.job.scheduled(self.slots).expect("only scheduled releases are due")
    }
}

impl Charged {
    pub fn entry(&self) -> &ReleaseEntry {
        &self.draft.entry
    }

    /// The blob that the entry names.
    pub fn numbers(self) -> Bytes {
        reveal(&self.job, &self.draft.entry, &self.draft.pieces)
    }
}

impl HeldDraft {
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
fn outstanding(catalog: &Catalog, key: &HeldKey) -> BTreeMap<(Hash, Slots), Standing> {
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
