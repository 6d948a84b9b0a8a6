//! What makes uploads idempotent (P1): one table for each day, of the uploads that were counted and the tokens that they
//! spent. It belongs to the shard and not to a key, because a shard can have two keys in one day.
//!
//! The table is in memory. Its fingerprints also go, in order of arrival, into a log whose chunks are kept only on disk.
//! A checkpoint writes each chunk once, and a load builds the table from them again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Mutex,
};

use id_table::{Fingerprint, IdTable, Use};
use protocol::{Day, Hash, Nullifier, UploadId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::chunks::ChunkLog;
use crate::{
    api::{PartName, Refusal},
    checkpoint::{Part, Parts},
    seal::{Secret, parse},
};

#[derive(Default)]
pub(crate) struct Ids {
    days: BTreeMap<Day, DayIds>,
    /// The chunks of a loaded state that the host has yet to show it.
    unindexed: Mutex<BTreeSet<Hash>>,
}

/// It encodes without its table, and without the chunks from which that is restored.
#[derive(Serialize, Deserialize)]
pub(crate) struct DayIds {
    /// The key of the fingerprints. It is secret, because phones can grind the ids of uploads and
    /// choose the nonces of tokens.
    key: Secret,
    count: usize,
    log: ChunkLog,
    #[serde(skip)]
    table: IdTable,
}

impl Ids {
    pub fn last_day(&self) -> Option<Day> {
        self.days.keys().next_back().copied()
    }

    /// The table of `day`. A new one derives its key from `storage_secret`.
    pub fn on(&mut self, day: Day, storage_secret: &Secret) -> Result<&mut DayIds, Refusal> {
        self.require_every_chunk()?;
        Ok(self.days.entry(day).or_insert_with(|| DayIds {
            key: storage_secret.derive(&"id table"),
            count: 0,
            log: ChunkLog::new(&("ids", day), storage_secret),
            table: IdTable::default(),
        }))
    }

    /// A table with a chunk left out would take that chunk's uploads for new ones.
    fn require_every_chunk(&self) -> Result<(), Refusal> {
        let is_whole = self.unindexed.lock().expect("no holder panics").is_empty();
        let lacks_some = || Refusal::because("this state has not been shown all its chunks of ids");
        is_whole.then_some(()).ok_or_else(lacks_some)
    }

    pub fn capture(&self, parts: &mut Vec<Part>) {
        parts.push(Part::of(Vec::from_iter(self.days.keys().copied())));
        for ids in self.days.values() {
            let (key, log) = (ids.key.clone(), ids.log.clone());
            parts.push(Part::of(DayIds { key, log, count: ids.count, table: IdTable::default() }));
            parts.extend(
                ids.log.chunks().iter().map(|chunk| Part::Chunk(PartName::Ids(chunk.name), chunk.clone())),
            );
        }
    }

    /// The inverse of [`Self::capture`]. The chunks are given to [`Self::index`] afterwards.
    pub fn restore(parts: &mut dyn Parts) -> Result<Self, Refusal> {
        let listed: Vec<Day> = parse(&parts.next()?)?;
        let (mut days, mut unindexed) = (BTreeMap::new(), BTreeSet::new());
        for day in listed {
            let ids: DayIds = parse(&parts.next()?)?;
            ids.log.tail().for_each(|bytes| ids.table.restore(fingerprints(bytes), 0));
            unindexed.extend(ids.log.chunks().iter().map(|chunk| chunk.name));
            days.insert(day, ids);
        }
        Ok(Self { days, unindexed: Mutex::new(unindexed) })
    }

    /// Puts the fingerprints of the chunk `name` back into their table. Several threads may do this at once.
    pub fn index(&self, name: Hash, sealed: &[u8]) -> Result<(), Refusal> {
        let unindexed = || self.unindexed.lock().expect("no holder panics");
        for day in self.days.values().filter(|_| unindexed().contains(&name)) {
            if let Some(chunk) = day.log.chunks().iter().find(|chunk| chunk.name == name) {
                day.table.restore(fingerprints(&chunk.open(sealed)?), day.count);
                unindexed().remove(&name);
            }
        }
        Ok(())
    }

    pub fn free_chunks(&mut self, names: &BTreeSet<Hash>) {
        self.days.values_mut().for_each(|day| day.log.free_chunks(names));
    }
}

impl DayIds {
    /// Remembers each upload's token, or its id if it has none. Says of each, in order, whether that was new.
    ///
    /// Nobody needs to tell a retry from a second use, so all 108 bits of a fingerprint name the token. Two tokens that passed for
    /// one would lose an acknowledged upload, unseen.
    pub fn spend<'a>(
        &mut self,
        uploads: impl Iterator<Item = (&'a UploadId, Option<&'a Nullifier>)>,
    ) -> Vec<bool> {
        // All the hashing comes first, so that the processor can overlap the table's cache misses.
        let names: Vec<_> = uploads.map(|(id, nullifier)| self.name(id, nullifier)).collect();
        let taken: Vec<_> = names.into_iter().map(|name| self.take(name)).collect();
        self.remember(taken.iter().flatten().map(|fingerprint| fingerprint.to_bytes()).collect());
        taken.iter().map(Option::is_some).collect()
    }

    /// The fingerprint under which `name` is now remembered, unless it was already.
    fn take(&mut self, mut name: [u8; 32]) -> Option<Fingerprint> {
        loop {
            let fingerprint = Fingerprint::from_hashes(&name, &name[8..]);
            match self.table.insert(fingerprint) {
                Use::First => return Some(fingerprint),
                Use::Retry => return None,
                // Another name begins with the same 64 bits, and the table has one place for those.
                Use::Second => name = Hash::of(&name).0,
            }
        }
    }

    fn remember(&mut self, new: Vec<[u8; Fingerprint::BYTES]>) {
        // A clone that took other uploads gives its chunks other names, so they cannot pass for ours (A26).
        self.log.append(&Hash::of(new.as_flattened()), &new, |bytes, page| page.extend_from_slice(bytes));
        self.count += new.len();
    }

    fn name(&self, id: &UploadId, nullifier: Option<&Nullifier>) -> [u8; 32] {
        nullifier.map_or_else(|| self.hash(b'u', id), |nullifier| self.hash(b't', nullifier))
    }

    fn hash(&self, label: u8, id: &[u8; 16]) -> [u8; 32] {
        Sha256::new().chain_update(self.key.bytes()).chain_update([label]).chain_update(id).finalize().into()
    }
}

fn fingerprints(bytes: &[u8]) -> impl Iterator<Item = Fingerprint> {
    bytes.as_chunks().0.iter().map(Fingerprint::from_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_share_their_first_64_bits_are_each_taken_once() {
        let mut ids = Ids::default();
        let day = ids.on(Day(1), &Secret::generate()).unwrap();
        let names = [1, 2, 3].map(|tail| std::array::from_fn(|place| if place < 8 { 7 } else { tail }));
        let taken = names.map(|name| day.take(name).expect("it is new"));
        assert_eq!(names.map(|name| day.take(name)), [None; 3]);

        day.table = IdTable::default();
        day.table.restore(taken.into_iter().rev(), 3);
        assert_eq!(names.map(|name| day.take(name)), [None; 3]);
    }
}
