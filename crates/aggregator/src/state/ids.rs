//! The ids of one slot's uploads: tens of millions, with no long pause to grow or to checkpoint.
//!
//! Ids are stored once, in order of arrival, in chunks that never change when full. Every replica has the same
//! chunks, so a checkpoint writes each once. The index holds only positions, and is sharded so that it grows a
//! thousandth at a time.

use std::hash::BuildHasher;

use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashTable, hash_table::Entry};
use protocol::{Hash, UploadId};

const ID_BYTES: usize = size_of::<UploadId>();
const CHUNK_BYTES: usize = 1 << 20;
const SHARDS: usize = 1024;

pub(super) struct IdSet {
    chunks: Chunks,
    index: Vec<HashTable<u32>>,
    /// Randomly keyed, because phones can grind their ids.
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
    pub fn from_chunks(chunks: &[Bytes]) -> Self {
        let count = chunks.iter().map(Bytes::len).sum::<usize>() / ID_BYTES;
        let index = (0..SHARDS).map(|_| HashTable::with_capacity(count / SHARDS)).collect();
        let mut set = Self { index, ..Self::default() };
        chunks.iter().flat_map(|chunk| chunk.as_chunks().0).for_each(|id| _ = set.insert(id));
        set
    }

    /// Adds `id`, and says whether it was new.
    pub fn insert(&mut self, id: &UploadId) -> bool {
        let Self { chunks, index, hasher } = self;
        let hash_of = |id: &UploadId| hasher.hash_one(u128::from_ne_bytes(*id));
        let hash = hash_of(id);
        // The table itself uses the lowest bits and the highest seven.
        let shard = &mut index[(hash >> 40) as usize % SHARDS];
        let Entry::Vacant(place) =
            shard.entry(hash, |at| chunks.get(*at) == id, |at| hash_of(chunks.get(*at)))
        else {
            return false;
        };
        place.insert(chunks.len().try_into().expect("memory runs out long before 2^32 ids"));
        chunks.push(id);
        true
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
