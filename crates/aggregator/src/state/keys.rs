//! The keys that a group holds.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use protocol::{Closing, GroupId, Hash, KeyTerms, Slot, UploadSecret, service::KeyRequest};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Counts, State};
use crate::node::random;

/// A group needs one key a day, and one more for each change of readers. Each leaves a trace for good, so the
/// host may not have any number of them.
pub(crate) const MAX_MINTS_PER_DAY: u32 = 64;

pub(super) struct HeldKey {
    pub terms: KeyTerms,
    /// Erased once the key has expired, whatever releases are still to come. They need only the counts.
    pub secret: Option<Secret>,
    /// It has expired, and no release needs its counts. It stays, so that it is not taken for a key that was lost.
    pub is_finished: bool,
    /// The jobs whose releases of these slots are all charged. One long release keeps a month of keys alive, and uploads would
    /// wait while all their jobs were looked through again. This only saves time, so snapshots leave it out.
    pub done_jobs: BTreeSet<Hash>,
    /// A slot is open until it is here.
    pub closings: BTreeMap<Slot, Closing>,
    /// How many uploads were counted in each open slot that has been sent any.
    pub uploads: BTreeMap<Slot, usize>,
    pub counts: Counts,
}

/// An upload key's secret. It is encoded only into Raft's messages and sealed files.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "[u8; 32]", into = "[u8; 32]")]
pub(crate) struct Secret(Arc<(Zeroizing<[u8; 32]>, UploadSecret)>);

impl State {
    /// The key that answers `request`, if one is held and can still be used.
    pub fn key_for(&self, group: GroupId, request: &KeyRequest) -> Option<&KeyTerms> {
        let usable = |key: &&HeldKey| !key.closings.values().any(|closing| *closing == Closing::Unused);
        let mut terms = self.keys.values().filter(usable).map(|key| &key.terms);
        terms.find(|terms| {
            (terms.group, terms.slots, &terms.readers) == (group, request.slots, &request.readers)
        })
    }

    /// How many keys have been made today, by witnessed time.
    pub fn minted_today(&self) -> u32 {
        self.minted_today
    }

    /// Erases the secret of each key whose last slot ended longer ago than any phone goes on resending. So an intruder
    /// who comes later, with old disks and recorded uploads, finds an enclave that will not open them.
    pub(super) fn erase_expired_secrets(&mut self) {
        let oldest_in_use = Slot::first_not_overdue(self.catalog.position().time());
        for key in self.keys.values_mut().filter(|key| key.terms.slots.end <= oldest_in_use) {
            // The next snapshot takes the place of the files that hold it.
            self.has_stale_files |= key.secret.take().is_some();
        }
    }

    pub(super) fn mint(&mut self, group: GroupId, request: KeyRequest, secret: Secret) {
        if self.key_for(group, &request).is_none() && self.minted_today < MAX_MINTS_PER_DAY {
            self.minted_today += 1;
            let (public, ml_kem) = (secret.key().public(), secret.key().ml_kem());
            let terms = KeyTerms { public, ml_kem, group, slots: request.slots, readers: request.readers };
            self.keys.entry(public).or_insert(HeldKey::new(terms, Some(secret), BTreeMap::new()));
        }
    }
}

impl HeldKey {
    pub fn new(terms: KeyTerms, secret: Option<Secret>, closings: BTreeMap<Slot, Closing>) -> Self {
        Self {
            terms,
            secret,
            is_finished: false,
            done_jobs: BTreeSet::new(),
            closings,
            uploads: BTreeMap::new(),
            counts: Counts::default(),
        }
    }
}

impl Secret {
    pub fn generate() -> Self {
        Self::from(*random())
    }

    pub fn key(&self) -> &UploadSecret {
        &self.0.1
    }

    /// A key for another `purpose`, which says nothing of this one.
    pub fn derive(&self, purpose: &[u8]) -> [u8; 32] {
        Hash::of_parts(&[purpose, &*self.0.0]).0
    }
}

impl From<[u8; 32]> for Secret {
    fn from(bytes: [u8; 32]) -> Self {
        Self(Arc::new((Zeroizing::new(bytes), UploadSecret::new(&bytes))))
    }
}

impl From<Secret> for [u8; 32] {
    fn from(secret: Secret) -> Self {
        *secret.0.0
    }
}
