//! The change log: a fixed run of blocks at the end of the state file, which makes recording an event cheap.
//!
//! The state is padded to half a megabyte, so writing all of it for each event would wear the phone's flash. Instead a call
//! that records overwrites one free block, and opening the phone replays the blocks. Every write of the whole file
//! empties the log, so the file's size never follows from the events (P7), and whatever wipes the events wipes them here too.
//!
//! Small changes share a *page*, so that a full disk does not use up the log. Each call writes the whole of the last page to another
//! block, and only then is the block that had it free. It then writes a *spare* of the page, so that one damaged block loses nothing.
//! Pages fill the log from its start, and spares from its end. A spare's block counts as free, so on a full disk pages take it.

use std::ops::Range;

use bytes::Bytes;
use tlog::Hash;
use zeroize::Zeroizing;

use crate::{
    Change,
    padding::{pad, unpad},
};

/// A whole page of flash, so that a write which a power cut tears cannot damage an earlier one.
pub(crate) const BLOCK_BYTES: usize = 4096;
const BLOCKS: usize = u64::BITS as usize;
pub(crate) const LOG_BYTES: usize = BLOCKS * BLOCK_BYTES;
/// A record is a checksum, a length of four bytes, and then a [`Page`] with its padding. A block holds two copies of
/// one if they fit, so that a flipped bit loses nothing.
const FRAMING: usize = size_of::<Hash>() + 4;

/// Its number, which gives the pages their order, and its changes.
type Page = (u32, Vec<Change>);

/// Which blocks may be written. By default none may, so the whole file must be written.
#[derive(Clone, Default)]
pub(crate) struct FreeBlocks {
    log: Range<usize>,
    last: Block,
    /// Whether a free block may have the only durable version of a page, since the process that wrote the next was killed.
    pub needs_sync: bool,
}

/// The block of a page. A new log has a blank for its last, so that to drop it takes the same time whatever was recorded.
#[derive(Clone, Default)]
pub(crate) struct Block {
    pub offset: usize,
    pub bytes: Bytes,
    /// A bit for each block that has the latest version of a page, once this one has been written.
    in_use: u64,
}

impl FreeBlocks {
    /// Those of an empty log that follows the first `used` bytes of a file.
    pub fn after(used: usize) -> Self {
        let start = used.next_multiple_of(BLOCK_BYTES);
        let last = Block { offset: start, bytes: secret(vec![0; BLOCK_BYTES]), in_use: 0 };
        Self { log: start..start + LOG_BYTES, last, needs_sync: false }
    }

    /// Reads the log that follows the first `used` bytes of `file`.
    ///
    /// A block that fails its checksum is from a write that never succeeded. The others still count.
    pub fn read(file: &[u8], used: usize) -> (Vec<Change>, Self) {
        let (mut free, mut pages) = (Self::after(used), Vec::<(usize, Page)>::new());
        free.log.end = free.log.end.min(file.len());
        let (blocks, _) = file.get(free.log.clone()).unwrap_or_default().as_chunks::<BLOCK_BYTES>();
        for (place, block) in blocks.iter().enumerate() {
            // Before format 4, each call had the next block to itself.
            let Some(page) =
                page_in(block).or_else(|| Some((place as u32, unpad(record_in(block, Hash::of)?)?)))
            else {
                continue;
            };
            let found = pages.binary_search_by_key(&page.0, |(_, (number, _))| *number);
            free.needs_sync |= found.is_ok();
            match found {
                Ok(found) if pages[found].1.1.len() < page.1.len() => pages[found] = (place, page),
                Ok(_) => {}
                Err(gap) => pages.insert(gap, (place, page)),
            }
        }
        if let Some(&(place, _)) = pages.last() {
            let in_use = pages.iter().map(|(place, _)| 1 << place).sum();
            free.last =
                Block { offset: free.offset_of(place), bytes: secret(blocks[place].to_vec()), in_use };
        }
        let mut changes = Vec::new();
        pages.into_iter().for_each(|(_, (_, more))| changes.extend(more));
        (changes, free)
    }

    /// Where the file ends.
    pub fn end(&self) -> usize {
        self.log.end
    }

    /// A block that adds `changes` to the log. `None` if no block is free, or if they need more than one.
    pub fn block_for(&self, changes: &[Change]) -> Option<Block> {
        let place = self.last.in_use.trailing_ones() as usize;
        let offset = Some(self.offset_of(place)).filter(|offset| offset + BLOCK_BYTES <= self.log.end)?;
        let (in_use, mut next) = (self.last.in_use | 1 << place, BLOCKS as u32);
        if let Some((number, mut longer)) = page_in(&self.last.bytes) {
            longer.extend_from_slice(changes);
            if let Some(bytes) = block_of(number, &longer, 2) {
                let freed = (self.last.offset - self.log.start) / BLOCK_BYTES;
                return Some(Block { offset, bytes, in_use: in_use & !(1 << freed) });
            }
            next = number.checked_add(1)?;
        }
        let bytes = block_of(next, changes, 2).or_else(|| block_of(next, changes, 1))?;
        Some(Block { offset, bytes, in_use })
    }

    /// The offset for a spare of `block`, which is free once `block` has been written. `None` if half of the log is in use.
    pub fn spare_for(&self, block: &Block) -> Option<usize> {
        let place = BLOCKS - block.in_use.count_ones() as usize;
        let is_free = place > BLOCKS / 2 && block.in_use & (1 << place) == 0;
        Some(self.offset_of(place)).filter(|offset| is_free && offset + BLOCK_BYTES <= self.log.end)
    }

    /// Says that `block` has been written.
    pub fn add(&mut self, block: Block) {
        (self.last, self.needs_sync) = (block, false);
    }

    fn offset_of(&self, place: usize) -> usize {
        self.log.start + place * BLOCK_BYTES
    }
}

fn block_of(number: u32, changes: &[Change], copies: usize) -> Option<Bytes> {
    let padded = pad(&(number, changes), BLOCK_BYTES / copies - FRAMING);
    let fits = copies * (size_of::<Hash>() + padded.len()) == BLOCK_BYTES;
    fits.then(|| secret([&checksum(&padded).0[..], &padded].repeat(copies).concat()))
}

fn page_in(block: &[u8]) -> Option<Page> {
    unpad(record_in(block, checksum)?)
}

/// The first copy that is whole.
fn record_in(block: &[u8], checksum: fn(&[u8]) -> Hash) -> Option<&[u8]> {
    let mut records = block.chunks(BLOCK_BYTES / 2).chain([block]).filter_map(<[u8]>::split_first_chunk);
    records.find(|(sum, padded)| **sum != [0; 32] && checksum(padded).0 == **sum).map(|(_, padded)| padded)
}

fn checksum(padded: &[u8]) -> Hash {
    Hash::of_parts(&[b"page\n", padded])
}

fn secret(bytes: Vec<u8>) -> Bytes {
    Bytes::from_owner(Zeroizing::new(bytes))
}
