//! What makes uploads idempotent (P1): one table for each day, of the uploads that were counted and the tokens that they
//! spent. It belongs to the group and not to a key, because a group can have two keys in one day.
//!
//! The table is in memory. Its fingerprints also go, in order of arrival, into a log whose chunks are kept only on disk.
//! A checkpoint writes each chunk once, and a restore builds the table from them again.

use std::collections::BTreeMap;

use bytes::Bytes;
use id_table::{Fingerprint, IdTable, Use};
use protocol::{Day, Hash, Malformed, Nullifier, Slot, UploadId, decode, encode};
use replica::Part;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use super::{Secret, chunks::ChunkLog};

/// A table with more fingerprints than this takes milliseconds to free.
const MAX_FREED_IN_LINE: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Ids {
    /// Earlier days have been forgotten, so they take no more uploads, even under a key made since.
    first_day: Option<Day>,
    days: BTreeMap<Day, DayIds>,
}

/// What a checkpoint's outline says of [`Ids`]. Each day is a part of its own, followed by its chunks.
#[derive(Serialize, Deserialize)]
pub(super) struct IdsOutline {
    first_day: Option<Day>,
    days: Vec<Day>,
}

/// It encodes without its table, and without the chunks from which that is restored.
#[derive(Serialize, Deserialize)]
pub(super) struct DayIds {
    /// The key of the fingerprints. It decides verdicts, so every replica has the same. It is secret, because phones
    /// can grind the ids of uploads and choose the nonces of tokens.
    key: [u8; 32],
    count: usize,
    log: ChunkLog,
    #[serde(skip)]
    table: IdTable,
}

impl Ids {
    pub fn has_forgotten(&self, day: Day) -> bool {
        Some(day) < self.first_day
    }

    /// How many uploads it remembers.
    pub fn len(&self) -> usize {
        self.days.values().map(|day| day.count).sum()
    }

    /// The table of `day`, which must not have been forgotten. A new one derives its key from `secret`.
    pub fn on(&mut self, day: Day, secret: &Secret) -> &mut DayIds {
        self.days.entry(day).or_insert_with(|| DayIds {
            key: secret.derive(b"tally id table\n"),
            count: 0,
            log: ChunkLog::new(&("ids", day)),
            table: IdTable::default(),
        })
    }

    /// Says that every slot before `slot` is closed. Forgets the days that are over, and returns whether there were any.
    pub fn close_before(&mut self, slot: Slot) -> bool {
        self.first_day = self.first_day.max(Some(slot.day()));
        let kept = self.days.split_off(&slot.day());
        let forgotten = std::mem::replace(&mut self.days, kept);
        // Until they are in a chunk, the newest fingerprints are written again by every checkpoint.
        self.days.values_mut().for_each(|day| day.log.end_chunk());
        let were_any = !forgotten.is_empty();
        if forgotten.values().any(|day| day.count > MAX_FREED_IN_LINE) {
            // On a thread of its own, if one can be had, so that counting does not wait.
            _ = std::thread::Builder::new().spawn(move || drop(forgotten));
        }
        were_any
    }

    pub fn write(&self, parts: &mut Vec<Part>) -> IdsOutline {
        for (day, ids) in &self.days {
            let copy = DayIds { log: ids.log.clone(), table: IdTable::default(), ..*ids };
            let bytes = Box::new(move || Bytes::from_owner(Zeroizing::new(encode(&copy))));
            parts.push(Part { role: format!("ids {}", day.0), frozen: false, bytes });
            parts.extend(ids.log.parts());
        }
        IdsOutline { first_day: self.first_day, days: self.days.keys().copied().collect() }
    }

    /// Takes back its parts. Those that stayed on disk come empty, and are given to [`Self::index`] afterwards.
    pub fn read(
        outline: IdsOutline,
        mut next: impl FnMut() -> Result<Bytes, Malformed>,
    ) -> Result<Self, Malformed> {
        let mut days = BTreeMap::new();
        for day in outline.days {
            let mut ids: DayIds = decode(&next()?)?;
            ids.log.restore(&mut next)?;
            ids.log.in_memory().for_each(|bytes| ids.table.restore(fingerprints(&bytes), 0));
            days.insert(day, ids);
        }
        Ok(Self { first_day: outline.first_day, days })
    }

    /// Puts the fingerprints of the chunk `role` back into their table, if it is one of ours.
    pub fn index(&self, role: &str, bytes: &[u8]) {
        if let Some(day) = self.days.values().find(|day| day.log.holds(role)) {
            day.table.restore(fingerprints(bytes), day.count);
        }
    }

    pub fn shelved(&mut self, is_on_disk: &dyn Fn(&str) -> bool) {
        self.days.values_mut().for_each(|day| day.log.shelved(is_on_disk));
    }
}

impl DayIds {
    /// Remembers each of `uploads`, with its token's nullifier if it has one. Says of each, in order, whether it is the
    /// first use of its token, a retry of that, or a second use. Without a token, an upload can only be new or a retry.
    pub fn insert<'a>(
        &mut self,
        uploads: impl Iterator<Item = (&'a UploadId, Option<&'a Nullifier>)>,
    ) -> Vec<Use> {
        let hash = |label: u8, id: &[u8; 16]| {
            Sha256::new().chain_update(self.key).chain_update([label]).chain_update(id).finalize()
        };
        let fingerprint = |(id, nullifier): (&UploadId, Option<&Nullifier>)| {
            let name = nullifier.map_or_else(|| hash(b'u', id), |nullifier| hash(b't', nullifier));
            Fingerprint::from_hashes(&name, &hash(b'c', id))
        };
        // All the hashing comes first, so that the processor can overlap the table's cache misses.
        let fingerprints: Vec<_> = uploads.map(fingerprint).collect();
        let uses: Vec<_> = fingerprints.iter().map(|fingerprint| self.table.insert(*fingerprint)).collect();
        let new = fingerprints.iter().zip(&uses).filter(|(_, known)| **known == Use::First);
        let new: Vec<_> = new.map(|(fingerprint, _)| fingerprint.to_bytes()).collect();
        // A clone that took other uploads gives its chunks other names, so they cannot pass for ours (A26).
        self.log.append(&Hash::of(new.as_flattened()), &new, |bytes, page| page.extend_from_slice(bytes));
        self.count += new.len();
        uses
    }
}

fn fingerprints(bytes: &[u8]) -> impl Iterator<Item = Fingerprint> {
    bytes.as_chunks().0.iter().map(Fingerprint::from_bytes)
}
