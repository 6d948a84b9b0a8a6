//! Bytes that only grow, and that are too many for memory: they move to the disk in immutable chunks.
//!
//! The host stores each chunk once, as a part of a checkpoint, and deletes it when no checkpoint names it any more. A long release
//! can keep a chunk for months. So it is not sealed under the day's sealing key, which could then not be dropped, but under a
//! secret that belongs to its log and is erased with it.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use protocol::{Hash, encode};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    api::Refusal,
    seal::{Purpose, Secret},
};

/// Bytes are gathered in pages of about this size, so that no append or checkpoint has to copy many of them.
const PAGE_BYTES: usize = 64 << 10;
const PAGES_PER_CHUNK: usize = 64;

/// It encodes without the contents of its chunks, which are parts of their own.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChunkLog {
    /// A hash of what the log is for, and of the public cause of every append so far.
    lineage: Hash,
    secret: Secret,
    chunks: Vec<Chunk>,
    /// What comes after the chunks: some full pages, and the one that is being filled.
    pages: Vec<Bytes>,
    page: Vec<u8>,
}

/// Cheap to clone.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Chunk {
    /// It follows from public facts that fix the contents. A hash of the contents themselves would show the host
    /// whether two clones hold the same cells.
    pub name: Hash,
    pub length: usize,
    secret: Secret,
    /// `None` once the host has stored it.
    #[serde(skip)]
    pages: Option<Arc<[Bytes]>>,
}

impl ChunkLog {
    /// An empty log. No other log may have the same `purpose`.
    pub fn new(purpose: &impl Serialize, storage_secret: &Secret) -> Self {
        let (lineage, secret) = (Hash::of(&encode(purpose)), storage_secret.derive(&("chunks", purpose)));
        Self { lineage, secret, chunks: Vec::new(), pages: Vec::new(), page: Vec::new() }
    }

    /// Has `write` append the bytes of each of `items`. No item is split between chunks.
    ///
    /// `cause` must be public, and must fix those bytes: a clone that appends others must give another.
    pub fn append<T>(&mut self, cause: &Hash, items: &[T], write: impl Fn(&T, &mut Vec<u8>)) {
        self.lineage = Hash::of_parts(&[&self.lineage.0, &cause.0]);
        for item in items {
            write(item, &mut self.page);
            if self.page.len() >= PAGE_BYTES {
                self.end_page();
                if self.pages.len() == PAGES_PER_CHUNK {
                    self.end_chunk();
                }
            }
        }
    }

    /// Makes a chunk of all that is in none yet, however short.
    pub fn end_chunk(&mut self) {
        self.end_page();
        let pages = std::mem::take(&mut self.pages);
        let length = pages.iter().map(Bytes::len).sum();
        if length > 0 {
            let start: usize = self.chunks.iter().map(|chunk| chunk.length).sum();
            let name = Hash::of(&encode(&(self.lineage, start, length)));
            self.chunks.push(Chunk { name, length, secret: self.secret.clone(), pages: Some(pages.into()) });
        }
    }

    /// Its chunks, if they hold all of it.
    pub fn whole(&self) -> Option<&[Chunk]> {
        (self.pages.is_empty() && self.page.is_empty()).then_some(&self.chunks)
    }

    pub fn chunks(&self) -> &[Chunk] {
        &self.chunks
    }

    /// What comes after the chunks, in pieces that split no item.
    pub fn tail(&self) -> impl Iterator<Item = &[u8]> {
        self.pages.iter().map(|page| &page[..]).chain([&self.page[..]])
    }

    /// Marks the tail as secret again, for the taint check, after it has been through a checkpoint.
    pub fn classify(&mut self) {
        for page in &mut self.pages {
            let mut bytes = page.to_vec();
            constant_time::classify(&mut bytes);
            *page = bytes.into();
        }
        constant_time::classify(&mut self.page);
    }

    /// Frees the memory of the chunks with these names.
    pub fn free_chunks(&mut self, names: &BTreeSet<Hash>) {
        self.chunks
            .iter_mut()
            .filter(|chunk| names.contains(&chunk.name))
            .for_each(|chunk| chunk.pages = None);
    }

    fn end_page(&mut self) {
        if !self.page.is_empty() {
            self.pages.push(std::mem::take(&mut self.page).into_boxed_slice().into());
        }
    }
}

impl Chunk {
    /// Its sealed bytes, unless the host has stored them already.
    pub fn seal(&self) -> Option<Bytes> {
        Some(self.secret.seal(Purpose::Chunk(self.name), &Zeroizing::new(self.pages.as_ref()?.concat())))
    }

    pub fn open(&self, sealed: &[u8]) -> Result<Zeroizing<Vec<u8>>, Refusal> {
        self.secret.open(Purpose::Chunk(self.name), sealed)
    }
}
