//! One batch in a file: a header, the bytes, and zeros to the end of a block.
//!
//! Records stand alone. So a torn write or a bad block costs the records that it touches and no others, and nobody has
//! to tell the one from the other.

use std::ops::Range;

use bytes::Bytes;
use protocol::{Hash, encode};
use segment::{BatchName, MAX_BATCH_BYTES};

/// Records start on these boundaries, so that no write touches a block that holds an acknowledged batch.
pub const BLOCK: usize = 4096;
/// A check, then the batch's name, length and hash, then zeros.
const HEADER_BYTES: usize = 128;
const CHECK_BYTES: usize = 16;

/// What a batch of `length` bytes takes up.
pub fn size_on_disk(length: usize) -> usize {
    (HEADER_BYTES + length).next_multiple_of(BLOCK)
}

/// Adds to `buffer` the record that will lie at `offset` of its file.
pub fn write(buffer: &mut Vec<u8>, offset: u64, name: BatchName, bytes: &[u8]) {
    let end = buffer.len() + size_on_disk(bytes.len());
    let mut fields = encode(&(name, bytes.len() as u32, Hash::of(bytes)));
    assert!(fields.len() <= HEADER_BYTES - CHECK_BYTES, "every name fits");
    fields.resize(HEADER_BYTES - CHECK_BYTES, 0);
    [&check(offset, &fields), &fields[..], bytes].iter().for_each(|part| buffer.extend_from_slice(part));
    buffer.resize(end, 0);
}

/// The record at `offset`, if a whole one starts there. `fill` reads the file, and says if it had that many bytes.
pub fn read<E>(
    offset: u64,
    fill: impl Fn(&mut [u8], u64) -> Result<bool, E>,
) -> Result<Option<(BatchName, Bytes)>, E> {
    let mut header = [0; HEADER_BYTES];
    if !fill(&mut header, offset)? {
        return Ok(None);
    }
    let (found, fields) = header.split_at(CHECK_BYTES);
    let parsed = postcard::from_bytes::<(BatchName, u32, Hash)>(fields).ok();
    let is_sound = |length: u32| found == check(offset, fields) && length as usize <= MAX_BATCH_BYTES;
    let Some((name, length, hash)) = parsed.filter(|it| is_sound(it.1)) else { return Ok(None) };
    let mut bytes = vec![0; length as usize];
    let is_whole = fill(&mut bytes, offset + HEADER_BYTES as u64)? && Hash::of(&bytes) == hash;
    Ok(is_whole.then(|| (name, bytes.into())))
}

/// That `range` of the batch in the record at `offset`. Nothing is checked.
pub fn read_part(
    offset: u64,
    range: Range<usize>,
    fill: impl FnOnce(&mut [u8], u64) -> bool,
) -> Option<Bytes> {
    let mut bytes = (range.end <= MAX_BATCH_BYTES).then(|| vec![0; range.len()])?;
    fill(&mut bytes, offset + (HEADER_BYTES + range.start) as u64).then(|| bytes.into())
}

/// It covers the offset, so that a record inside a batch, or one that was written to the wrong place, is none.
fn check(offset: u64, fields: &[u8]) -> [u8; CHECK_BYTES] {
    *Hash::of_parts(&[&offset.to_le_bytes(), fields]).0.first_chunk().expect("a hash is longer")
}
