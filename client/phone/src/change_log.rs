//! The change log: a fixed run of blocks at the end of the state file, which makes recording an event cheap.
//!
//! The state is padded to half a megabyte, so writing all of it for each event would wear the phone's flash. Instead a call
//! that records overwrites the next free block, and opening the phone replays the blocks. Every write of the whole file
//! empties the log, so the file's size never follows from the events (P7), and whatever wipes the events wipes them here too.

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
pub(crate) const LOG_BYTES: usize = 64 * BLOCK_BYTES;
/// A record is a checksum, a length of four bytes, and then the changes of one call with their padding. A block holds two copies of
/// one if they fit, so that a flipped bit loses nothing.
const FRAMING: usize = size_of::<Hash>() + 4;

/// The offsets of the blocks that may still be written. By default there are none, so the whole file must be written.
#[derive(Clone, Default)]
pub(crate) struct FreeBlocks(Range<usize>);

impl FreeBlocks {
    /// Those of an empty log that follows the first `used` bytes of a file.
    pub fn after(used: usize) -> Self {
        let start = used.next_multiple_of(BLOCK_BYTES);
        Self(start..start + LOG_BYTES)
    }

    /// Reads the log that follows the first `used` bytes of `file`.
    ///
    /// A block that fails its checksum is from a write that never succeeded. Later blocks still count.
    pub fn read(file: &[u8], used: usize) -> (Vec<Change>, Self) {
        let all = Self::after(used).0;
        let (mut changes, mut free) = (Vec::new(), all.start..all.end.min(file.len()));
        for offset in free.clone().step_by(BLOCK_BYTES) {
            let Some(block) = file.get(offset..offset + BLOCK_BYTES) else { break };
            let mut records =
                block.chunks(BLOCK_BYTES / 2).chain([block]).filter_map(<[u8]>::split_first_chunk);
            let whole = records.find(|(checksum, padded)| Hash::of(padded).0 == **checksum);
            if let Some(more) = whole.and_then(|(_, padded)| unpad::<Vec<Change>>(padded)) {
                changes.extend(more);
                free.start = offset + BLOCK_BYTES;
            }
        }
        (changes, Self(free))
    }

    /// Where the file ends.
    pub fn end(&self) -> usize {
        self.0.end
    }

    /// The offset and the bytes of a block that holds `changes`. `None` if no block is free, or if they need more than one.
    pub fn block_for(&self, changes: &[Change]) -> Option<(usize, Bytes)> {
        let block_of = |copies: usize| {
            let padded = pad(&changes, BLOCK_BYTES / copies - FRAMING);
            let checksum = (padded.len() < BLOCK_BYTES).then(|| Hash::of(&padded))?;
            let block = Zeroizing::new([&checksum.0[..], &padded].repeat(copies).concat());
            (block.len() == BLOCK_BYTES).then(|| (self.0.start, Bytes::from_owner(block)))
        };
        if self.0.len() < BLOCK_BYTES { None } else { block_of(2).or_else(|| block_of(1)) }
    }

    /// Says that the first of them has been written.
    pub fn use_first(&mut self) {
        self.0.start += BLOCK_BYTES;
    }
}
