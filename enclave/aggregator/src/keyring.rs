//! The keyring: a machine's upload keys and sealing keys, and the time by which they expire.
//!
//! Keys are drawn here. They leave only sealed to this machine's chip, or over mutual RA-TLS to the same build, on a chip that is
//! endorsed for their days. They are never
//! in a section or a checkpoint, so replaying those cannot bring back a key that was erased, or give one other terms.

#[cfg(fuzzing)]
#[path = "../../../fuzz/inside/aggregator.rs"]
pub mod fuzzing;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use protocol::{Day, GroupId, Hash, KeyTerms, PublicKey, Slot, Slots, UploadSecret};
use serde::{Deserialize, Serialize};

use crate::{
    Enclave, Host,
    api::{KeyringSummary, Refusal, SealingKeyId},
    peer,
    ratchet::{Links, Ratchet, days_awaiting_counts},
    seal::{Purpose, Secret, encode_secret, parse, random},
};

pub(crate) struct Keyring {
    /// The key that the chip gives only to this build, under this trust configuration.
    chip_secret: Secret,
    /// The latest witnessed time that we, or a peer, have verified. It never falls.
    time: u64,
    is_fresh: bool,
    /// The upload keys that came from a disk, and so may have expired long before `time` says. Each has a nonce that was
    /// drawn after it came. A checkpoint that holds that nonce, or a peer that is using that very key, ends the doubt.
    stale: BTreeMap<PublicKey, Hash>,
    sealing_keys: BTreeMap<SealingKeyId, Secret>,
    /// Each goes wherever the checkpoints' secret of that name goes.
    ratchets: BTreeMap<SealingKeyId, Ratchet>,
    upload_keys: BTreeMap<PublicKey, Arc<UploadKey>>,
}

/// An upload key, with the terms that were fixed when it was drawn.
pub(crate) struct UploadKey {
    pub terms: KeyTerms,
    pub seed: Secret,
    pub secret: UploadSecret,
}

/// A keyring as it is stored, or sent to a peer.
#[derive(Serialize, Deserialize)]
struct Keys {
    time: u64,
    sealing_keys: BTreeMap<SealingKeyId, Secret>,
    /// Each goes wherever the checkpoints' secret of that name goes.
    ratchets: BTreeMap<SealingKeyId, Ratchet>,
    upload_keys: Vec<(KeyTerms, Secret)>,
}

/// Keeps a keyring from passing for any other message between two enclaves.
const LABEL: &[u8] = b"tally keyring v1\n";

impl Enclave {
    pub(crate) fn give_keys(&self, host: &mut dyn Host) -> Result<(), Refusal> {
        peer::give(&self.tls().same_build, host, LABEL, |peer| {
            let keyring = self.keyring();
            let stale: BTreeSet<_> = keyring.stale.keys().collect();
            Ok(encode_secret(&(keyring.keys().until(peer.endorsed_until), keyring.is_fresh, stale)))
        })
    }

    /// The handshake shows that the peer is running now. So we may use the keys that it may, but its time says nothing of our others.
    pub(crate) fn take_keys(&self, host: &mut dyn Host) -> Result<(), Refusal> {
        let (peer, message) = peer::take(&self.tls().same_build, host, LABEL)?;
        let (keys, is_fresh, stale): (Keys, _, BTreeSet<PublicKey>) = parse(&message)?;
        // Whoever has broken a retired chip could otherwise have us use a key that he knows.
        let keys = keys.until(peer.endorsed_until);
        self.keyring().add(keys, is_fresh, |key| stale.contains(key), Hash(*random()));
        Ok(())
    }

    /// A release never needs counts again once it has ceased to, so an old log only erases too little.
    pub(crate) fn erase_released_counts(&self) -> BTreeMap<SealingKeyId, Day> {
        let days = BTreeSet::from_iter(self.keyring().ratchets.keys().map(|id| id.last_day()));
        let first_needed = |day| (day, days_awaiting_counts(&self.log.catalog(), day).min());
        let first_needed = BTreeMap::from_iter(days.into_iter().map(first_needed));
        let ratchets = &mut self.keyring().ratchets;
        ratchets.retain(|id, ratchet| match first_needed.get(&id.last_day()) {
            Some(needed) => needed.inspect(|day| ratchet.advance_to(*day)).is_some(),
            None => true,
        });
        ratchets.iter().map(|(id, ratchet)| (*id, ratchet.day)).collect()
    }
}

impl Keys {
    /// Those that a chip may hold whose endorsements end with `last_day`.
    fn until(mut self, last_day: Day) -> Self {
        self.sealing_keys.retain(|id, _| id.last_day() <= last_day);
        self.ratchets.retain(|id, _| id.last_day() <= last_day);
        self.upload_keys.retain(|(terms, _)| terms.slots.start.day() <= last_day);
        self
    }
}

impl Keyring {
    /// The keyring that was `saved`, and true. If there is none, or it does not unseal, an empty one and false.
    pub fn load(chip_secret: Secret, saved: Option<Bytes>, nonce: Hash) -> (Self, bool) {
        let saved = saved.and_then(|sealed| chip_secret.open_value(Purpose::Keyring, &sealed).ok());
        let mut keyring = Self {
            chip_secret,
            time: 0,
            is_fresh: false,
            stale: BTreeMap::new(),
            sealing_keys: BTreeMap::new(),
            ratchets: BTreeMap::new(),
            upload_keys: BTreeMap::new(),
        };
        let Some(keys) = saved else { return (keyring, false) };
        keyring.add(keys, false, |_| true, nonce);
        (keyring, true)
    }

    pub fn save(&self) -> (Bytes, KeyringSummary) {
        (self.chip_secret.seal_value(Purpose::Keyring, &self.keys()), self.summary())
    }

    pub fn summary(&self) -> KeyringSummary {
        KeyringSummary {
            sealing_keys: self.sealing_keys.keys().copied().collect(),
            upload_keys: self.upload_keys.keys().copied().collect(),
            time: self.time,
            is_fresh: self.is_fresh,
            stale: self.stale.clone(),
        }
    }

    pub fn generate_sealing_key(&mut self, day: Day) -> SealingKeyId {
        let id = SealingKeyId { day, random: *random().first_chunk().expect("there are 32 bytes") };
        self.sealing_keys.insert(id, Secret::generate());
        id
    }

    pub fn sealing_key(&self, id: SealingKeyId) -> Result<Secret, Refusal> {
        let missing =
            || Refusal::Unsealing(format!("anything under a key of day {} that its keyring lacks", id.day.0));
        self.sealing_keys.get(&id).cloned().ok_or_else(missing)
    }

    /// The secrets of the counts in the checkpoints that are sealed under `id`.
    pub fn links(&self, id: SealingKeyId) -> Links {
        Links::of(self.ratchets.get(&id))
    }

    /// The secrets are drawn apart from the key and from each other, so that each can be erased in its own time.
    pub fn generate_shard_key(
        &mut self,
        shard: GroupId,
        slots: Slots,
        readers: BTreeSet<Hash>,
    ) -> Result<KeyTerms, Refusal> {
        if slots.days_touched() != 1 {
            return Err(Refusal::because("a key's slots must lie within one day"));
        }
        let (seed, day) = (Secret::generate(), slots.start.day());
        let secret = UploadSecret::new(seed.bytes());
        let terms =
            KeyTerms { public: secret.public(), ml_kem: secret.ml_kem(), group: shard, slots, readers };
        self.upload_keys.insert(terms.public, Arc::new(UploadKey { terms: terms.clone(), seed, secret }));
        self.erase_expired_keys();
        for id in [SealingKeyId::of_batches, SealingKeyId::of_checkpoints] {
            self.sealing_keys.entry(id(&terms.public, day)).or_insert_with(Secret::generate);
        }
        self.ratchets
            .entry(SealingKeyId::of_checkpoints(&terms.public, day))
            .or_insert_with(|| Ratchet::generate(day));
        Ok(terms)
    }

    pub fn erase(&mut self, ids: &BTreeSet<SealingKeyId>) {
        self.sealing_keys.retain(|id, _| !ids.contains(id));
        self.ratchets.retain(|id, _| !ids.contains(id));
    }

    pub fn upload_key(&self, public: &PublicKey) -> Option<Arc<UploadKey>> {
        self.upload_keys.get(public).cloned()
    }

    /// The key with which to open uploads, unless it has expired. Only a fresh time can show that it has not.
    pub fn key_to_open_with(&self, public: &PublicKey) -> Result<Option<Arc<UploadKey>>, Refusal> {
        match self.upload_key(public) {
            Some(_) if !self.is_fresh || self.stale.contains_key(public) => Err(Refusal::NotFresh),
            key => Ok(key),
        }
    }

    /// Takes in a time that the witnesses cosigned. It `is_fresh` if it is known to be newer than this process.
    pub fn note_time(&mut self, time: u64, is_fresh: bool) {
        self.time = self.time.max(time);
        self.is_fresh |= is_fresh;
        self.erase_expired_keys();
    }

    /// Ends the doubt about the keys whose nonces are in a witnessed checkpoint. Its time must have been noted.
    pub fn note_nonces(&mut self, is_logged: impl Fn(Hash) -> bool) {
        self.stale.retain(|_, nonce| !is_logged(*nonce));
    }

    /// A key expires when its last slot ended longer ago than any phone goes on resending. So an intruder who comes later,
    /// with old disks and recorded uploads, finds an enclave that will not open them.
    fn erase_expired_keys(&mut self) {
        let oldest_in_use = Slot::first_not_overdue(self.time);
        self.upload_keys.retain(|_, key| key.terms.slots.end > oldest_in_use);
        self.stale.retain(|public, _| self.upload_keys.contains_key(public));
    }

    fn keys(&self) -> Keys {
        let upload_keys =
            self.upload_keys.values().map(|key| (key.terms.clone(), key.seed.clone())).collect();
        Keys {
            time: self.time,
            sealing_keys: self.sealing_keys.clone(),
            ratchets: self.ratchets.clone(),
            upload_keys,
        }
    }

    /// `nonce` must have been drawn no earlier than this.
    fn add(&mut self, keys: Keys, is_fresh: bool, is_stale: impl Fn(&PublicKey) -> bool, nonce: Hash) {
        // One that we have used up must not come back.
        self.ratchets.extend(keys.ratchets.into_iter().filter(|(id, _)| !self.sealing_keys.contains_key(id)));
        for (id, secret) in keys.sealing_keys {
            self.sealing_keys.entry(id).or_insert(secret);
        }
        for (terms, seed) in keys.upload_keys {
            let public = terms.public;
            match self.upload_keys.get(&public) {
                None if is_stale(&public) => drop(self.stale.insert(public, nonce)),
                Some(ours) if ours.terms == terms && !is_stale(&public) => drop(self.stale.remove(&public)),
                _ => {}
            }
            let expand = || Arc::new(UploadKey { terms, secret: UploadSecret::new(seed.bytes()), seed });
            self.upload_keys.entry(public).or_insert_with(expand);
        }
        self.note_time(keys.time, is_fresh);
    }
}
