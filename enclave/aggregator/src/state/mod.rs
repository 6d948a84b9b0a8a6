//! A state: what one history of requests has counted. A node makes one for each count of a shard's slot, and for each partial.

mod chunks;
mod counts;
mod ids;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use constant_time::classify;
use protocol::{Catalog, CheckedOffer, Closing, Day, Hash, Header, Nullifier, PublicKey, Slot, UploadId};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub(crate) use self::{
    chunks::Chunk,
    counts::{JobWindow, Partial},
};
use self::{counts::Counts, ids::Ids};
use crate::{
    api::{PartialId, Refusal, Uses},
    checkpoint::{Part, Parts},
    intake::covers,
    log::Log,
    seal::{Secret, parse},
};

pub(crate) struct State {
    pub log: Log,
    /// The hash of the root from which it was loaded, for as long as it is unchanged.
    pub mark: Option<Hash>,
    pub ids: Ids,
    /// For each upload key that has been sent anything that a release may still need.
    keys: BTreeMap<PublicKey, Counts>,
    /// The slots that take no more uploads.
    closed: BTreeSet<(Slot, PublicKey)>,
}

/// Opened uploads that share a header, with what a state needs to count them without the upload key.
#[derive(Serialize, Deserialize)]
pub(crate) struct Records {
    pub header: Header,
    /// The builds that may read what is sent to the key, as the opener's keyring has them.
    pub readers: BTreeSet<Hash>,
    /// Derived from the upload key. The secrets of the table of ids and of chunks are derived from it in turn.
    pub storage_secret: Secret,
    /// For each upload: its id, its token's nullifier if the offer needs one, and its record.
    pub bytes: Bytes,
}

impl State {
    pub fn new(log: Log) -> Self {
        Self { log, mark: None, ids: Ids::default(), keys: BTreeMap::new(), closed: BTreeSet::new() }
    }

    /// Counts each upload whose token, or whose id if it needs none, is new to its day.
    ///
    /// Their receipts have left already. So what cannot be counted is an error, and is never passed over.
    pub fn count_section(&mut self, records: Records, uses: &mut Uses) -> Result<(), Refusal> {
        let Records { header, readers, storage_secret, bytes } = records;
        let offer =
            self.offer_of(&header).ok_or(Refusal::because("the enclave's ledger lacks a section's offer"))?;
        if self.closed.contains(&(header.slot, header.key)) {
            return Err(Refusal::because("a section is of a slot that this state has closed"));
        }
        let mut bytes = Zeroizing::new(Vec::from(bytes));
        let uploads: Vec<_> =
            bytes.chunks_exact_mut(Records::stride(&offer)).map(|it| Records::split(&offer, it)).collect();
        let ids = self.ids.on(header.slot.day(), &storage_secret)?;
        let are_new = ids.spend(uploads.iter().map(|(id, nullifier, _)| (*id, *nullifier)));
        let fresh = uploads.iter().zip(are_new).filter(|(_, is_new)| *is_new);
        let fresh: Vec<_> = fresh.map(|((id, _, record), _)| (*id, *record)).collect();
        self.mark = None;
        let counts = self.keys.entry(header.key).or_insert_with(|| Counts::new(readers));
        counts.add(&offer, &header, &storage_secret, &fresh);
        uses.first += fresh.len() as u64;
        uses.repeats += (uploads.len() - fresh.len()) as u64;
        Ok(())
    }

    /// Closes `slots`. The host decides when: closing early or late only changes which uploads count, as dropping them would.
    pub fn finish(&mut self, slots: Vec<(PublicKey, Slot)>) {
        for (key, slot) in slots {
            self.closed.insert((slot, key));
            if let Some(counts) = self.keys.get_mut(&key) {
                counts.close(slot);
            }
        }
        self.mark = None;
        let catalog = self.log.catalog();
        self.keys.values_mut().for_each(|counts| counts.retain(|window| is_needed(&catalog, window)));
        self.keys.retain(|_, counts| !counts.is_empty());
    }

    /// The partial aggregate `id`, if the build `requester` may have it.
    pub fn partial(&self, id: PartialId, requester: Hash) -> Result<Partial, Refusal> {
        self.require_named_for(id)?;
        let not_ready = || Refusal::because("by the enclave's ledger, that release cannot be computed now");
        let catalog = self.log.catalog();
        let logged = catalog.jobs().get(&id.job).ok_or_else(not_ready)?;
        let release = logged.job.scheduled(id.slots).ok_or_else(not_ready)?;
        // Counts are erased only when no release needs them, so these are all still here.
        if !catalog.standing(logged, &release).needs_counts() {
            return Err(not_ready());
        }
        match self.keys.get(&id.key) {
            Some(counts) if counts.may_be_read_by(requester) => {
                counts.partial(&logged.job, id.slots).ok_or_else(not_ready)
            }
            Some(_) => Err(Refusal::because("the build that asks is not one of the key's readers")),
            None => Ok(Partial::empty(&logged.job)),
        }
    }

    /// Fails unless this is a checkpoint that one of the key's frozen closes in the range names, and that builds on all the
    /// others. Any other state may lack uploads that were acknowledged. This guards against accidents: privacy does not need it.
    fn require_named_for(&self, id: PartialId) -> Result<(), Refusal> {
        let (catalog, mut is_named, mut is_whole) = (self.log.catalog(), false, true);
        for slot in catalog.key(&id.key).into_iter().flat_map(|(key, _)| key.slots.within(id.slots).iter()) {
            let closing = catalog.closing(&id.key, slot);
            // The catalog of the enclave that asks may be ahead of ours.
            is_whole &= closing.is_some();
            if let Some(Closing::Frozen { mark, uploads }) = closing {
                is_named |= self.mark == Some(mark);
                is_whole &= uploads == 0 || self.closed.contains(&(slot, id.key));
            }
        }
        let other = || Refusal::because("that is not the checkpoint which the key's closes name");
        (is_named && is_whole).then_some(()).ok_or_else(other)
    }

    fn offer_of(&self, header: &Header) -> Option<Arc<CheckedOffer>> {
        self.log.catalog().offer(&header.offer).filter(|offer| covers(offer, header)).cloned()
    }

    /// The day of a logged upload key. A state counts only for those.
    pub fn day_of(&self, key: &PublicKey) -> Option<Day> {
        Some(self.log.catalog().key(key)?.0.slots.start.day())
    }

    /// The latest day of which it holds anything secret. Counts for a key that is not logged might be of any day.
    pub fn last_day(&self) -> Day {
        let of_keys = self.keys.keys().map(|key| self.day_of(key).unwrap_or(Day(u32::MAX)));
        of_keys.chain(self.ids.last_day()).max().unwrap_or(Day(0))
    }

    /// Frees the memory of the chunks that the host says it has stored. If it lies, it only loses them.
    pub fn free_chunks(&mut self, names: &BTreeSet<Hash>) {
        self.keys.values_mut().for_each(|counts| counts.free_chunks(names));
        self.ids.free_chunks(names);
    }

    /// All of the state but its catalog. This is quick, since parts share their memory with the state.
    pub fn capture(&self) -> Vec<Part> {
        let mut parts = vec![Part::of((self.closed.clone(), Vec::from_iter(self.keys.keys().copied())))];
        self.ids.capture(&mut parts);
        self.keys.values().for_each(|counts| counts.capture(&mut parts));
        parts
    }

    /// The inverse of [`Self::capture`], for a state that has only its catalog.
    pub fn restore(&mut self, parts: &mut dyn Parts) -> Result<(), Refusal> {
        let keys: Vec<PublicKey>;
        (self.closed, keys) = parse(&parts.next()?)?;
        self.ids = Ids::restore(parts)?;
        for key in keys {
            self.keys.insert(key, Counts::restore(&self.log, parts)?);
        }
        Ok(())
    }
}

/// Whether a release may still need the counts of this job's window.
pub(crate) fn is_needed(catalog: &Catalog, (job, window): JobWindow) -> bool {
    // The catalog may be behind the one under which a checkpoint was made.
    let Some(logged) = catalog.jobs().get(&job) else { return true };
    logged.job.schedule_during(window).iter().any(|release| catalog.standing(logged, release).needs_counts())
}

impl Records {
    /// The bytes that each upload takes.
    pub fn stride(offer: &CheckedOffer) -> usize {
        let token = if offer.needs_token() { size_of::<Nullifier>() } else { 0 };
        size_of::<UploadId>() + token + offer.layout().bytes()
    }

    /// What each upload spends: its token's nullifier, or its id if it needs no token.
    pub fn names(&self, offer: &CheckedOffer) -> impl Iterator<Item = &[u8]> {
        let end = Self::stride(offer) - offer.layout().bytes();
        self.bytes.chunks_exact(Self::stride(offer)).map(move |it| &it[end - size_of::<UploadId>()..end])
    }

    /// One upload's id, nullifier and record. The record is marked as secret again, for the taint check.
    fn split<'a>(
        offer: &CheckedOffer,
        bytes: &'a mut [u8],
    ) -> (&'a UploadId, Option<&'a Nullifier>, &'a [u8]) {
        let (ids, record) = bytes.split_at_mut(bytes.len() - offer.layout().bytes());
        classify(record);
        let (id, nullifier) = ids.split_first_chunk().expect("a stride begins with an id");
        (id, nullifier.first_chunk(), record)
    }
}
