//! The keys that a group holds. Their secrets are in each enclave's keyring, and here they are only named.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use aggregator::api::SealingKeyId;
use enclave_host::KeyName;
use protocol::{Closing, Day, Generation, GroupId, Hash, KeyTerms, PublicKey, Slot, Slots};
use serde::{Deserialize, Serialize};

use super::{EnclaveState, State};

/// A group needs one key a day, and one more for each change of readers. Each leaves a trace for good, so there is a limit.
pub(crate) const MAX_MINTS_PER_DAY: u32 = 64;

/// A key that one enclave has drawn, and that the group is to use.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum NewKey {
    Sealing(SealingKeyId),
    /// With the generation that it was drawn for.
    Upload(Box<KeyTerms>, Generation),
}

/// An upload key.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct HeldKey {
    pub terms: KeyTerms,
    /// It has expired, and no release needs its counts. It stays, so that it is not taken for a key that was lost.
    pub is_finished: bool,
    /// A slot is open until it is here.
    pub closings: BTreeMap<Slot, Closing>,
    /// How many uploads were counted in each open slot that has been sent any.
    pub uploads: BTreeMap<Slot, usize>,
    /// The jobs whose releases of these slots are all charged. One long release keeps a month of keys alive, and uploads would
    /// wait while all their jobs were looked through again. This only saves time, so checkpoints leave it out.
    #[serde(skip)]
    pub done_jobs: BTreeSet<Hash>,
    /// The slots that the command in hand has closed, of which the enclave has yet to be told.
    #[serde(skip)]
    pub just_closed: Vec<Slot>,
}

/// The sealing keys that a command may be sealed under.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct SealingKeys {
    newest: Option<SealingKeyId>,
    /// Commands that were sealed just before the newest key came may follow it in the log.
    previous: Option<SealingKeyId>,
}

/// The day of the newest sealing key that this replica has applied, where its log can see it without the state.
#[derive(Clone, Default)]
pub(crate) struct DayInUse(Arc<AtomicU32>);

impl DayInUse {
    pub(super) fn set(&self, key: Option<SealingKeyId>) {
        self.0.store(key.map_or(0, |key| key.day.0), Relaxed);
    }

    pub(super) fn is_after(&self, day: Day) -> bool {
        self.0.load(Relaxed) > day.0
    }
}

impl NewKey {
    pub fn name(&self) -> KeyName {
        match self {
            Self::Sealing(id) => KeyName::Sealing(*id),
            Self::Upload(terms, _) => KeyName::Upload(terms.public, terms.slots.end),
        }
    }
}

impl SealingKeys {
    pub fn include(self, key: SealingKeyId) -> bool {
        [self.newest, self.previous].contains(&Some(key))
    }
}

impl State {
    /// The upload key with these terms, if one is held and can still be used.
    pub fn key_for(&self, group: GroupId, slots: Slots, readers: &BTreeSet<Hash>) -> Option<&KeyTerms> {
        let usable = |key: &&HeldKey| !key.closings.values().any(|closing| *closing == Closing::Unused);
        let mut terms = self.keys.values().filter(usable).map(|key| &key.terms);
        terms.find(|terms| (terms.group, terms.slots, &terms.readers) == (group, slots, readers))
    }

    /// Whether the group has ever taken this upload key.
    pub fn has_key(&self, public: &PublicKey) -> bool {
        self.keys.contains_key(public)
    }

    /// How many upload keys have been made today, by witnessed time.
    pub fn minted_today(&self) -> u32 {
        self.minted_today
    }

    /// The key under which the enclave is to seal. A group does nothing else until it has one.
    pub fn sealing_key(&self) -> Option<SealingKeyId> {
        self.sealing_keys.newest
    }

    /// Neither this state nor any later command needs a sealing key of an earlier day than this.
    pub fn first_day_of_sealing_keys(&self) -> Day {
        self.sealing_keys_in_use().map(|key| key.day).min().unwrap_or(Day(0))
    }

    /// The keys that a replica must have, to go on from this state.
    pub fn needed_keys(&self) -> Vec<KeyName> {
        let upload_keys = self.live_keys().map(|key| KeyName::Upload(key.terms.public, key.terms.slots.end));
        let sealing_keys: BTreeSet<_> = self.sealing_keys_in_use().collect();
        sealing_keys.into_iter().map(KeyName::Sealing).chain(upload_keys).collect()
    }

    pub(super) fn add_sealing_key(&mut self, key: SealingKeyId) -> io::Result<()> {
        if self.inside.is_none() {
            self.inside = Some(EnclaveState::empty(&self.enclave)?);
        }
        if self.sealing_key().is_none_or(|in_use| in_use.day < key.day) {
            self.sealing_keys = SealingKeys { newest: Some(key), previous: self.sealing_key() };
            self.day_in_use.set(Some(key));
            // So that what was sealed under older keys can leave the disk.
            self.has_stale_files = true;
        }
        Ok(())
    }

    /// Whether a key that was `drawn_for` that generation may still be added. Another history may have taken the same key, and
    /// counted uploads that this one lacks. That one must not come back as new.
    pub fn may_add_key(&self, public: &PublicKey, drawn_for: Generation) -> bool {
        drawn_for == self.watermark().generation
            && !self.has_key(public)
            && self.catalog.key(public).is_none()
    }

    /// Holds the key, unless it comes too late, one with the same terms is held, or today's are all made.
    pub(super) fn add_upload_key(&mut self, terms: KeyTerms, drawn_for: Generation) {
        let is_new = self.key_for(terms.group, terms.slots, &terms.readers).is_none();
        if is_new && self.may_add_key(&terms.public, drawn_for) && self.minted_today < MAX_MINTS_PER_DAY {
            self.minted_today += 1;
            let (closings, uploads, done_jobs, just_closed) = Default::default();
            self.keys.insert(
                terms.public,
                HeldKey { terms, is_finished: false, closings, uploads, done_jobs, just_closed },
            );
        }
    }

    fn sealing_keys_in_use(&self) -> impl Iterator<Item = SealingKeyId> {
        let of_drafts = self.drafts.values().map(|draft| draft.sealing_key);
        self.sealing_keys.newest.into_iter().chain(self.sealing_keys.previous).chain(of_drafts)
    }
}
