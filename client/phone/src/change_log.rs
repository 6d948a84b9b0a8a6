//! The change log: a fixed run of blocks at the end of the state file, which makes recording an event cheap.
//!
//! The state is padded to half a megabyte, so writing all of it for each event would wear the phone's flash. Instead a call
//! that records overwrites one free block, and opening the phone replays the blocks. Every write of the whole file
//! empties the log, so the file's size never follows from the events (P7), and whatever wipes the events wipes them here too.
//!
//! Small changes share a *page*, so that a full disk does not use up the log. Each call writes the whole of the last page to another
//! block, and only then is the block that had it free. It then writes the *parity* of all the pages to the log's last block,
//! so that one damaged block loses nothing. A parity that is torn or out of date gives no page that passes its checksum, but one that was written.

use std::ops::Range;

use bytes::Bytes;
use tlog::Hash;
use zeroize::Zeroizing;

use crate::{
    Change,
    padding::{pad, unpad},
    parity,
};

/// A whole page of flash, so that a write which a power cut tears cannot damage an earlier one.
pub(crate) const BLOCK_BYTES: usize = 4096;
const BLOCKS: usize = u64::BITS as usize;
/// The place of the parity.
const PARITY: usize = BLOCKS - 1;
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
    /// A page that only the parity gave, and the offset of the free block that is kept for it.
    pub repaired: Option<(usize, Bytes)>,
}

/// The block of a page. A new log has a blank for its last, so that to drop it takes the same time whatever was recorded.
#[derive(Clone, Default)]
pub(crate) struct Block {
    pub offset: usize,
    pub bytes: Bytes,
    /// Of the latest version of each page, once this one has been written.
    pub parity: Bytes,
    /// A bit for each block that has the latest version of a page, once this one has been written.
    in_use: u64,
}

impl FreeBlocks {
    /// Those of an empty log that follows the first `used` bytes of a file.
    pub fn after(used: usize) -> Self {
        let start = used.next_multiple_of(BLOCK_BYTES);
        let blank = secret(vec![0; BLOCK_BYTES]);
        let last = Block { offset: start, bytes: blank, parity: parity_of([]), in_use: 0 };
        Self { log: start..start + LOG_BYTES, last, needs_sync: false, repaired: None }
    }

    /// Reads the log that follows the first `used` bytes of `file`.
    ///
    /// A block that fails its checksum is damaged, or is from a write that never succeeded. The others still count.
    pub fn read(file: &[u8], used: usize) -> (Vec<Change>, Self) {
        let (mut free, mut pages) = (Self::after(used), Pages::default());
        free.log.end = free.log.end.min(file.len());
        let (blocks, _) = file.get(free.log.clone()).unwrap_or_default().as_chunks::<BLOCK_BYTES>();
        for (place, block) in blocks.iter().enumerate() {
            // Before format 4, each call had the next block to itself.
            let earlier = || Some((place as u32, unpad(record_in(block, Hash::of)?)?));
            let page = if place < PARITY { whole_page(block) } else { None };
            let page = page.or_else(|| Some((earlier()?, secret(block.to_vec()))));
            let count = pages.0.len();
            if let Some((page, bytes)) = page {
                pages.add(place, page, bytes);
                free.needs_sync |= pages.0.len() == count;
            }
        }
        let place = pages.in_use().trailing_ones() as usize;
        if let Some((page, bytes)) = blocks.get(PARITY).and_then(|parity| pages.missing_from(parity))
            && place < PARITY
            && pages.add(place, page, bytes.clone())
        {
            free.repaired = Some((free.offset_of(place), bytes));
        }
        if let Some((place, _, bytes)) = pages.0.last() {
            let parity = parity_of(pages.0.iter().map(|(.., bytes)| &bytes[..]));
            free.last = Block {
                offset: free.offset_of(*place),
                bytes: bytes.clone(),
                parity,
                in_use: pages.in_use(),
            };
        }
        let mut changes = Vec::new();
        pages.0.into_iter().for_each(|(_, (_, more), _)| changes.extend(more));
        (changes, free)
    }

    /// Where the file ends.
    pub fn end(&self) -> usize {
        self.log.end
    }

    /// A block that adds `changes` to the log. `None` if no block is free, or if they need more than one.
    pub fn block_for(&self, changes: &[Change]) -> Option<Block> {
        let place = self.last.in_use.trailing_ones() as usize;
        let offset = (place < PARITY && self.log.len() == LOG_BYTES).then(|| self.offset_of(place))?;
        let (in_use, mut next) = (self.last.in_use | 1 << place, BLOCKS as u32);
        if let Some((number, mut longer)) = page_in(&self.last.bytes) {
            longer.extend_from_slice(changes);
            if let Some(bytes) = block_of(number, &longer, 2) {
                let freed = (self.last.offset - self.log.start) / BLOCK_BYTES;
                let parity = parity_of([&self.last.parity[..], &self.last.bytes, &bytes]);
                return Some(Block { offset, bytes, parity, in_use: in_use & !(1 << freed) });
            }
            next = number.checked_add(1)?;
        }
        let bytes = block_of(next, changes, 2).or_else(|| block_of(next, changes, 1))?;
        let parity = parity_of([&self.last.parity[..], &bytes]);
        // An earlier format may have a page where the parity goes.
        (in_use >> PARITY == 0).then_some(Block { offset, bytes, parity, in_use })
    }

    pub fn parity_offset(&self) -> usize {
        self.offset_of(PARITY)
    }

    /// Says that `block` has been written, and any page that was repaired.
    pub fn add(&mut self, block: Block) {
        (self.last, self.needs_sync, self.repaired) = (block, false, None);
    }

    fn offset_of(&self, place: usize) -> usize {
        self.log.start + place * BLOCK_BYTES
    }
}

/// The latest version of each page, in order, with its place in the log and its block.
#[derive(Default)]
struct Pages(Vec<(usize, Page, Bytes)>);

impl Pages {
    /// Returns whether `page` is new, or longer than the version that was known.
    fn add(&mut self, place: usize, page: Page, bytes: Bytes) -> bool {
        match self.0.binary_search_by_key(&page.0, |(_, (number, _), _)| *number) {
            Ok(found) if self.0[found].1.1.len() < page.1.len() => self.0[found] = (place, page, bytes),
            Ok(_) => return false,
            Err(gap) => self.0.insert(gap, (place, page, bytes)),
        }
        true
    }

    fn in_use(&self) -> u64 {
        self.0.iter().map(|(place, ..)| 1 << place).sum()
    }

    /// The one page that `parity` has beyond these. A free block may have given an earlier version of it in its place.
    fn missing_from(&self, parity: &[u8]) -> Option<(Page, Bytes)> {
        let blocks = || self.0.iter().map(|(.., bytes)| &bytes[..]);
        let rest = parity_of(blocks().chain([parity]));
        // If nothing is missing, each page would pass for the missing one.
        let is_whole = rest.iter().all(|byte| *byte == 0);
        let instead_of = |earlier| whole_page(&parity_of([&rest[..], earlier]));
        whole_page(&rest).or_else(|| blocks().filter(|_| !is_whole).find_map(instead_of))
    }
}

fn parity_of<'a>(blocks: impl IntoIterator<Item = &'a [u8]>) -> Bytes {
    let mut parity = vec![0; BLOCK_BYTES];
    blocks.into_iter().for_each(|block| parity::flip(&mut parity, block));
    secret(parity)
}

/// The page in `block`, and that block as it was written.
fn whole_page(block: &[u8]) -> Option<(Page, Bytes)> {
    let padded = record_in(block, checksum)?;
    Some((unpad(padded)?, filled_with(padded)))
}

fn filled_with(padded: &[u8]) -> Bytes {
    let copies = BLOCK_BYTES / (size_of::<Hash>() + padded.len());
    secret([&checksum(padded).0[..], padded].repeat(copies).concat())
}

fn block_of(number: u32, changes: &[Change], copies: usize) -> Option<Bytes> {
    let padded = pad(&(number, changes), BLOCK_BYTES / copies - FRAMING);
    let fits = copies * (size_of::<Hash>() + padded.len()) == BLOCK_BYTES;
    fits.then(|| filled_with(&padded))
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
