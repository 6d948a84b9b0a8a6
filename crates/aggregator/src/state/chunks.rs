//! Bytes that only grow, and that are too many for memory: they move to the disk in immutable chunks.
//!
//! A chunk is a frozen part of the checkpoint. So it is sealed, written once, sent to replicas that lack it, and deleted
//! when no checkpoint names it any more. It stays in memory only until the next checkpoint has been written.

use std::sync::Arc;

use bytes::Bytes;
use protocol::{Hash, Malformed, encode};
use replica::Part;
use serde::{Deserialize, Serialize};

/// Bytes are gathered in pages of about this size, so that no append or checkpoint has to copy many of them.
const PAGE_BYTES: usize = 64 << 10;
const PAGES_PER_CHUNK: usize = 64;
const ROLE_PREFIX: &str = "chunk ";

/// It encodes without the contents of its chunks, which are parts of their own.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChunkLog {
    /// A hash of what the log is for, and of the public cause of every append so far.
    lineage: Hash,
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
    /// `None` once it is on this machine's disk.
    #[serde(skip)]
    pages: Option<Arc<[Bytes]>>,
}

impl ChunkLog {
    /// An empty log. No other log may have the same `purpose`.
    pub fn new(purpose: &impl Serialize) -> Self {
        Self { lineage: Hash::of(&encode(purpose)), chunks: Vec::new(), pages: Vec::new(), page: Vec::new() }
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
            self.chunks.push(Chunk { name, length, pages: Some(pages.into()) });
        }
    }

    /// Its chunks, if they hold all of it.
    pub fn whole(&self) -> Option<&[Chunk]> {
        (self.pages.is_empty() && self.page.is_empty()).then_some(&self.chunks)
    }

    /// All of it that is not on disk only, in pieces that split no item.
    pub fn in_memory(&self) -> impl Iterator<Item = Bytes> {
        let chunks = self.chunks.iter().filter_map(Chunk::in_memory);
        chunks.chain(self.pages.iter().cloned()).chain([Bytes::copy_from_slice(&self.page)])
    }

    /// Whether one of its chunks has `role`.
    pub fn holds(&self, role: &str) -> bool {
        let name = role.strip_prefix(ROLE_PREFIX).and_then(|name| name.parse().ok());
        self.chunks.iter().any(|chunk| Some(chunk.name) == name)
    }

    pub fn takes_disk(&self) -> bool {
        self.chunks.iter().any(|chunk| chunk.pages.is_none())
    }

    /// One part for each chunk.
    pub fn parts(&self) -> impl Iterator<Item = Part> {
        self.chunks.iter().cloned().map(|chunk| Part {
            role: chunk.role(),
            frozen: true,
            // If that ever fails, a restart is better than a file that would pass for the chunk for good.
            bytes: Box::new(move || chunk.in_memory().expect("a part that is on disk is not asked for")),
        })
    }

    /// Takes back its [`parts`](Self::parts) after it was decoded. One that stayed on disk comes empty.
    pub fn restore(&mut self, mut next: impl FnMut() -> Result<Bytes, Malformed>) -> Result<(), Malformed> {
        for chunk in &mut self.chunks {
            chunk.pages = Some(next()?).filter(|bytes| !bytes.is_empty()).map(|bytes| [bytes].into());
        }
        Ok(())
    }

    /// Frees the memory of the chunks that have reached the disk.
    pub fn shelved(&mut self, is_on_disk: &dyn Fn(&str) -> bool) {
        for chunk in self.chunks.iter_mut().filter(|chunk| chunk.pages.is_some()) {
            if is_on_disk(&chunk.role()) {
                chunk.pages = None;
            }
        }
    }

    fn end_page(&mut self) {
        if !self.page.is_empty() {
            self.pages.push(std::mem::take(&mut self.page).into_boxed_slice().into());
        }
    }
}

impl Chunk {
    pub fn has_role(role: &str) -> bool {
        role.starts_with(ROLE_PREFIX)
    }

    /// What [`replica::Replica::read_part`] knows it by.
    pub fn role(&self) -> String {
        format!("{ROLE_PREFIX}{}", self.name)
    }

    /// Its bytes, unless they must be read from the disk.
    pub fn in_memory(&self) -> Option<Bytes> {
        self.pages.as_ref().map(|pages| pages.concat().into())
    }
}
