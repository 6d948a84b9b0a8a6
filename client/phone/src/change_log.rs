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
const BLOCK_BYTES: usize = 4096;
const BLOCKS: usize = 64;
/// A block holds a checksum, a length of four bytes, and then the changes of one call with their padding.
const ROOM: usize = BLOCK_BYTES - size_of::<Hash>() - 4;

/// The offsets of the blocks that may still be written. By default there are none, so the whole file must be written.
#[derive(Clone, Default)]
pub(crate) struct FreeBlocks(Range<usize>);

impl FreeBlocks {
    /// Those of an empty log that follows the first `used` bytes of a file.
    pub fn after(used: usize) -> Self {
        let start = used.next_multiple_of(BLOCK_BYTES);
        Self(start..start + BLOCKS * BLOCK_BYTES)
    }

    /// Reads the log that follows the first `used` bytes of `file`.
    ///
    /// A block that fails its checksum is from a write that never succeeded. Later blocks still count.
    pub fn read(file: &[u8], used: usize) -> (Vec<Change>, Self) {
        let (mut changes, mut free) = (Vec::new(), Self::after(used).0.start..file.len());
        for offset in free.clone().step_by(BLOCK_BYTES) {
            let block = file.get(offset..offset + BLOCK_BYTES).and_then(<[u8]>::split_first_chunk);
            let whole = block.filter(|(checksum, padded)| Hash::of(padded).0 == **checksum);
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
        let padded = (self.0.len() >= BLOCK_BYTES).then(|| pad(&changes, ROOM))?;
        let block = Zeroizing::new([&Hash::of(&padded).0[..], &padded].concat());
        (block.len() == BLOCK_BYTES).then(|| (self.0.start, Bytes::from_owner(block)))
    }

    /// Says that the first of them has been written.
    pub fn use_first(&mut self) {
        self.0.start += BLOCK_BYTES;
    }
}
