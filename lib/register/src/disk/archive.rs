//! A list's older entries, which a keeper reads from its file when it is asked for them.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use tlog::Hash;

use super::Frames;
use crate::{Archive, Change, List, Page, stored::ENTRIES_PER_CHANGE};

/// The frames that hold a list from its start, [`ENTRIES_PER_CHANGE`] to each.
#[derive(Clone)]
pub(super) struct FileArchive {
    file: Arc<Frames>,
    /// Each one's offset, and the chain's hash after it.
    frames: Vec<(u64, Hash)>,
    bytes: u64,
}

impl FileArchive {
    pub fn new(file: Arc<Frames>) -> Self {
        Self { file, frames: Vec::new(), bytes: 0 }
    }

    /// Takes the frame at `offset`, which holds only `page`, if that is full and comes next.
    pub fn add(&mut self, offset: u64, page: &Page) -> bool {
        let is_next = page.from == self.length() && self.hash_at(page.from) == Some(page.previous);
        let fits = is_next && page.entries.len() as u64 == ENTRIES_PER_CHANGE;
        if fits {
            self.frames.push((offset, hash_after(page.previous, &page.entries)));
            self.bytes +=
                page.entries.iter().map(|entry| (entry.len() + size_of::<u32>()) as u64).sum::<u64>();
        }
        fits
    }

    pub fn list(&self) -> List {
        List::archived(Arc::new(self.clone())).expect("its last hash is in memory")
    }

    fn page(&self, number: u64) -> Option<Page> {
        let payload = self.file.read(self.frames.get(number as usize)?.0).ok()??;
        match postcard::from_bytes::<Vec<Change>>(&payload).ok()?.pop()? {
            Change::Vote(_, _, page) => Some(page),
            _ => None,
        }
    }
}

impl Archive for FileArchive {
    fn length(&self) -> u64 {
        self.frames.len() as u64 * ENTRIES_PER_CHANGE
    }

    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn hash_at(&self, length: u64) -> Option<Hash> {
        match (length / ENTRIES_PER_CHANGE, length % ENTRIES_PER_CHANGE) {
            (0, 0) => Some(Hash::default()),
            (full, 0) => Some(self.frames.get(full as usize - 1)?.1),
            (full, rest) => {
                self.page(full).map(|page| hash_after(page.previous, &page.entries[..rest as usize]))
            }
        }
    }

    fn entries(&self, positions: Range<u64>) -> Option<Vec<Bytes>> {
        let mut entries = Vec::new();
        for number in positions.start / ENTRIES_PER_CHANGE..positions.end.div_ceil(ENTRIES_PER_CHANGE) {
            let page = self.page(number)?;
            entries.extend(
                (page.from..).zip(page.entries).filter(|(at, _)| positions.contains(at)).map(|it| it.1),
            );
        }
        Some(entries)
    }
}

fn hash_after(previous: Hash, entries: &[Bytes]) -> Hash {
    entries.iter().fold(previous, |hash, entry| List::hash_after(hash, entry))
}
