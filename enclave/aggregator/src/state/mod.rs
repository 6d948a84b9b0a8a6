//! A state: what one history of commands has counted. Honest hosts give every replica the same commands in the same order,
//! so that all hold the same state. Privacy does not depend on that.

mod budget;
mod chunks;
mod counts;
mod ids;
mod late;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use constant_time::classify;
use id_table::Use;
use protocol::{
    Catalog, CheckedOffer, Day, Hash, Header, LogUpdate, Nullifier, PublicKey, Slot, Slots, Trust, UploadId,
    Verdict,
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub(crate) use self::{
    budget::{Budget, work_of},
    chunks::Chunk,
};
use self::{
    counts::{Counts, Partial},
    ids::Ids,
    late::Late,
};
use crate::{
    api::{PartialId, Refusal, StateSummary},
    intake::covers,
    seal::{Secret, parse},
    snapshot::{NextPart, Part},
};

pub(crate) struct State {
    pub catalog: Catalog,
    /// The witnessed checkpoint of the catalog's entries, as a signed note. It is empty at first.
    pub checkpoint: String,
    pub ids: Ids,
    /// For each upload key that has been sent anything that a release may still need.
    keys: BTreeMap<PublicKey, Counts>,
    /// The slots that take no more uploads, of the days whose ids are not forgotten.
    closed: BTreeSet<(Slot, PublicKey)>,
    late: Late,
}

/// Opened uploads that share a header, with what a replica needs to count them without the upload key.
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
    pub fn new(trust: Arc<Trust>) -> Self {
        Self {
            catalog: Catalog::new(trust),
            checkpoint: String::new(),
            ids: Ids::default(),
            keys: BTreeMap::new(),
            closed: BTreeSet::new(),
            late: Late::default(),
        }
    }

    pub fn summary(&self, dropped_chunks: bool) -> StateSummary {
        let has_leftovers = |(key, counts): (_, &Counts)| {
            counts.waiting_slots().any(|slot| is_closed(&self.closed, &self.ids, key, slot))
        };
        StateSummary {
            log_size: self.catalog.position().size(),
            remembered_ids: self.ids.len(),
            late_uploads: self.late.total,
            has_leftovers: self.keys.iter().any(has_leftovers),
            dropped_chunks,
        }
    }

    /// Every replica checks the witnesses' signatures for itself, so the host cannot make up an entry or a time.
    pub fn follow(&mut self, update: LogUpdate) -> Result<StateSummary, Refusal> {
        let checked = self.catalog.position().clone().check(update, &self.catalog.trust().ledger);
        let (advance, witnessed) = checked.map_err(Refusal::because)?;
        self.checkpoint = witnessed.note().to_owned();
        let has_entries = !advance.entries().is_empty();
        self.catalog.advance(advance);
        let dropped_chunks = has_entries && self.forget_what_no_release_needs();
        Ok(self.summary(dropped_chunks))
    }

    /// The host decides when to close. Closing early or late only changes which uploads are counted, as dropping them would.
    pub fn close(&mut self, slots: Vec<(PublicKey, Slot)>, forget_before: Option<Day>) -> StateSummary {
        for (key, slot) in slots {
            self.closed.insert((slot, key));
            self.keys.get_mut(&key).into_iter().for_each(|counts| counts.close(slot));
        }
        let dropped_chunks = forget_before.is_some_and(|day| self.ids.forget_before(day));
        self.closed.retain(|(slot, _)| !self.ids.has_forgotten(slot.day()));
        let mut budget = Budget::default();
        for (key, counts) in &mut self.keys {
            counts.count_leftovers(|slot| is_closed(&self.closed, &self.ids, key, slot), &mut budget);
        }
        self.summary(dropped_chunks)
    }

    /// Counts each upload that is new to its day and whose token, if it needs one, is too. Adds how many to `new_uploads`.
    /// Returns each upload's verdict, or none at all if this state has not seen their offer.
    pub fn count(
        &mut self,
        records: Records,
        new_uploads: &mut Vec<(PublicKey, Slot, usize)>,
    ) -> Result<Vec<Verdict>, Refusal> {
        let Records { header, readers, storage_secret, bytes } = records;
        let offer = self.catalog.offer(&header.offer).filter(|offer| covers(offer, &header));
        let Some(offer) = offer else { return Ok(Vec::new()) };
        let mut bytes = Zeroizing::new(Vec::from(bytes));
        let uploads: Vec<_> =
            bytes.chunks_exact_mut(Records::stride(offer)).map(|it| Records::split(offer, it)).collect();
        if is_closed(&self.closed, &self.ids, &header.key, header.slot) {
            for (id, nullifier, _) in &uploads {
                self.late.note(nullifier.map_or(&id[..], |nullifier| &nullifier[..]));
            }
            return Ok(vec![Verdict::Closed; uploads.len()]);
        }
        let ids = self.ids.on(header.slot.day(), &storage_secret)?;
        let uses = ids.insert(uploads.iter().map(|(id, nullifier, _)| (*id, *nullifier)));
        let mut verdicts = Vec::with_capacity(uploads.len());
        let mut fresh = Vec::with_capacity(uploads.len());
        for ((id, _, record), known) in uploads.into_iter().zip(uses) {
            // Exactly once: a retry is acknowledged again, but not counted again.
            if known == Use::First {
                fresh.push((id, record));
            }
            verdicts.push(if known == Use::Second { Verdict::Refused } else { Verdict::Saved });
        }
        let counts = self.keys.entry(header.key).or_insert_with(|| Counts::new(readers));
        counts.add(offer, &header, &storage_secret, &fresh);
        new_uploads.push((header.key, header.slot, fresh.len()));
        Ok(verdicts)
    }

    /// Says of each upload whether it was counted, if their slot is closed. `Closed` means that their day's ids are forgotten.
    pub fn look_up(&self, Records { header, bytes, .. }: Records) -> Result<Vec<Verdict>, Refusal> {
        let mut bytes = Zeroizing::new(Vec::from(bytes));
        let offer = self.catalog.offer(&header.offer).filter(|offer| covers(offer, &header));
        let offer = offer.filter(|_| is_closed(&self.closed, &self.ids, &header.key, header.slot));
        let Some(offer) = offer else { return Ok(Vec::new()) };
        let verdict = |upload| {
            let (id, nullifier, _) = Records::split(offer, upload);
            Ok(match self.ids.holds(header.slot.day(), id, nullifier)? {
                Some(true) => Verdict::Saved,
                Some(false) => Verdict::Refused,
                None => Verdict::Closed,
            })
        };
        bytes.chunks_exact_mut(Records::stride(offer)).map(verdict).collect()
    }

    /// The partial aggregate `id`, if the build `requester` may have it.
    pub fn partial(&self, id: PartialId, requester: Hash) -> Result<Partial, Refusal> {
        let not_ready = || Refusal::because("by this group's ledger, that release cannot be computed now");
        let logged = self.catalog.jobs().get(&id.job).ok_or_else(not_ready)?;
        let release = logged.job.scheduled(id.slots).ok_or_else(not_ready)?;
        // Counts are erased only when no release needs them, so these are all still here.
        if !self.catalog.standing(logged, &release).needs_counts() {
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

    /// The day of a logged upload key. A state counts only for those.
    pub fn day_of(&self, key: &PublicKey) -> Option<Day> {
        Some(self.catalog.key(key)?.0.slots.start.day())
    }

    /// The latest day of which it holds anything secret. Counts for a key that is not logged might be of any day.
    pub fn last_day(&self) -> Day {
        let of_keys = self.keys.keys().map(|key| self.day_of(key).unwrap_or(Day(u32::MAX)));
        of_keys.chain(self.ids.last_day()).max().unwrap_or(Day(0))
    }

    pub fn chunk_of_cells(&self, name: Hash) -> Option<Chunk> {
        self.keys.values().flat_map(Counts::chunks).find(|chunk| chunk.name == name).cloned()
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
    pub fn restore(&mut self, next: NextPart<'_>) -> Result<(), Refusal> {
        let keys: Vec<PublicKey>;
        (self.closed, keys) = parse(&next()?)?;
        self.ids = Ids::restore(next)?;
        for key in keys {
            self.keys.insert(key, Counts::restore(&self.catalog, next)?);
        }
        Ok(())
    }

    /// Returns whether any chunk on the host's disk was dropped.
    fn forget_what_no_release_needs(&mut self) -> bool {
        let catalog = &self.catalog;
        let is_needed = |job: &Hash, window: &Slots| {
            let logged = &catalog.jobs()[job];
            logged
                .job
                .schedule_during(*window)
                .iter()
                .any(|release| catalog.standing(logged, release).needs_counts())
        };
        let mut dropped_chunks = false;
        for counts in self.keys.values_mut() {
            dropped_chunks |= counts.retain(is_needed);
        }
        self.keys.retain(|_, counts| !counts.is_empty());
        dropped_chunks
    }
}

/// A day whose ids are forgotten takes no upload again, under any key, since a retry could no longer be recognised.
fn is_closed(closed: &BTreeSet<(Slot, PublicKey)>, ids: &Ids, key: &PublicKey, slot: Slot) -> bool {
    closed.contains(&(slot, *key)) || ids.has_forgotten(slot.day())
}

impl Records {
    /// The bytes that each upload takes.
    pub fn stride(offer: &CheckedOffer) -> usize {
        let token = if offer.needs_token() { size_of::<Nullifier>() } else { 0 };
        size_of::<UploadId>() + token + offer.layout().bytes()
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
