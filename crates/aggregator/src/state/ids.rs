//! The ids of one slot's uploads, or of one day's tokens: tens of millions, with no long pause to grow or to checkpoint.
//!
//! Ids are stored once, in order of arrival, in chunks that never change when full. Every replica has the same
//! chunks, so a checkpoint writes each once. The index holds only positions, and is sharded so that it grows a
//! thousandth at a time. Shards of equal size would all fill at once, so the largest takes twice the smallest's share.

use std::hash::BuildHasher;

use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashTable, hash_table::Entry};
use protocol::{Hash, UploadId};

const ID_BYTES: usize = size_of::<UploadId>();
const CHUNK_BYTES: usize = 1 << 20;
const SHARDS: usize = 1024;
/// A set with more chunks than this takes milliseconds to free.
const MAX_CHUNKS_FREED_IN_LINE: usize = 16;

pub(super) struct IdSet {
    chunks: Chunks,
    index: Vec<HashTable<u32>>,
    /// Randomly keyed, because phones can grind the ids of uploads, and choose those of tokens.
    hasher: DefaultHashBuilder,
}

#[derive(Default)]
struct Chunks {
    full: Vec<(Hash, Bytes)>,
    last: Vec<u8>,
}

impl Default for IdSet {
    fn default() -> Self {
        Self {
            chunks: Chunks::default(),
            index: vec![HashTable::new(); SHARDS],
            hasher: DefaultHashBuilder::default(),
        }
    }
}

impl IdSet {
    /// The set whose chunks these were. Room is made for the ids that are there, never for a number claimed.
    pub fn from_chunks(parts: &[Bytes]) -> Self {
        let mut set = Self::default();
        let Self { chunks, index, hasher } = &mut set;
        parts.iter().for_each(|part| chunks.adopt(part));
        let hash_at = |at: &u32| hash_of(hasher, chunks.get(*at));
        for (shard, table) in index.iter_mut().enumerate() {
            table.reserve(share_of(shard, chunks.len()), hash_at);
        }
        for at in 0..chunks.end() {
            let hash = hash_at(&at);
            index[shard_of(hash)].insert_unique(hash, at, hash_at);
        }
        set
    }

    pub fn contains(&self, id: &UploadId) -> bool {
        let hash = hash_of(&self.hasher, id);
        self.index[shard_of(hash)].find(hash, |at| self.chunks.get(*at) == id).is_some()
    }

    /// Adds `id`, and says whether it was new.
    pub fn insert(&mut self, id: &UploadId) -> bool {
        let Self { chunks, index, hasher } = self;
        let hash = hash_of(hasher, id);
        let shard = &mut index[shard_of(hash)];
        let Entry::Vacant(place) =
            shard.entry(hash, |at| chunks.get(*at) == id, |at| hash_of(hasher, chunks.get(*at)))
        else {
            return false;
        };
        place.insert(chunks.end());
        chunks.push(id);
        true
    }

    /// Drops the set. A large one goes on a thread of its own, if one can be had, so that counting does not wait.
    pub fn discard(self) {
        if self.chunks.full.len() > MAX_CHUNKS_FREED_IN_LINE {
            _ = std::thread::Builder::new().spawn(move || drop(self));
        }
    }

    pub fn len(&self) -> usize {
        self.chunks.len()
    }

    /// The chunks that will never change, each with its hash.
    pub fn full_chunks(&self) -> &[(Hash, Bytes)] {
        &self.chunks.full
    }

    /// The ids after them.
    pub fn last_chunk(&self) -> &[u8] {
        &self.chunks.last
    }
}

impl Chunks {
    fn len(&self) -> usize {
        (self.full.len() * CHUNK_BYTES + self.last.len()) / ID_BYTES
    }

    /// The position of the next id.
    fn end(&self) -> u32 {
        self.len().try_into().expect("memory runs out long before 2^32 ids")
    }

    /// Appends the ids in `part`. A whole chunk is shared, so that a restore does not need its memory twice.
    fn adopt(&mut self, part: &Bytes) {
        if part.len() == CHUNK_BYTES && self.last.is_empty() {
            self.full.push((Hash::of(part), part.clone()));
        } else {
            part.as_chunks().0.iter().for_each(|id| self.push(id));
        }
    }

    fn get(&self, position: u32) -> &UploadId {
        let at = position as usize * ID_BYTES;
        let chunk = self.full.get(at / CHUNK_BYTES).map_or(&self.last[..], |(_, chunk)| chunk);
        chunk[at % CHUNK_BYTES..].first_chunk().expect("the index holds only positions that were pushed")
    }

    fn push(&mut self, id: &UploadId) {
        self.last.extend_from_slice(id);
        if self.last.len() == CHUNK_BYTES {
            let chunk = std::mem::replace(&mut self.last, Vec::with_capacity(CHUNK_BYTES));
            self.full.push((Hash::of(&chunk), chunk.into()));
        }
    }
}

fn hash_of(hasher: &DefaultHashBuilder, id: &UploadId) -> u64 {
    hasher.hash_one(u128::from_ne_bytes(*id))
}

/// The root of a number drawn evenly from `SHARDS²` to `(2 SHARDS)²`, less `SHARDS`.
fn shard_of(hash: u64) -> usize {
    // The table itself uses the lowest bits and the highest seven.
    let draw = (hash >> 32) as usize % (1 << 24);
    let square = SHARDS * SHARDS + ((3 * SHARDS * SHARDS * draw) >> 24);
    (square as f64).sqrt() as usize - SHARDS
}

/// How many of so many `ids` [`shard_of`] can be expected to give to `shard`.
fn share_of(shard: usize, ids: usize) -> usize {
    ids * (2 * (SHARDS + shard) + 1) / (3 * SHARDS * SHARDS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_and_the_last_hash_have_a_shard() {
        assert_eq!([shard_of(0), shard_of(u64::MAX)], [0, SHARDS - 1]);
    }

    /// Shards of equal size would double it within a fifth more ids.
    #[test]
    fn the_index_grows_in_step_with_the_ids() {
        let (mut set, mut rooms) = (IdSet::default(), Vec::new());
        for step in 0..20u128 {
            (step << 16..(step + 1) << 16).for_each(|id| assert!(set.insert(&id.to_le_bytes())));
            rooms.push(set.index.iter().map(HashTable::capacity).sum::<usize>() * 100 / set.len());
        }
        assert!(rooms[8..].iter().all(|percent| (130..160).contains(percent)), "{rooms:?}");
    }
}
