//! One file of the write-ahead log: a run of sealed, chained frames.
//!
//! ```text
//! number u32 | length u32 | header's tag | sealed body | body's tag | zeros to the next block
//! ```
//! A frame is written only once the one before it is durable. So a crash can tear only the last,
//! and a genuine header anywhere beyond an unreadable frame proves damage. Headers have a tag of
//! their own so that they can be recognised wherever they lie.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::Serialize;

use super::damaged;
use super::seal::{Chain, FileKey, TAG_BYTES, extend};

/// Frames start on block boundaries, so that no write touches a block that is already durable.
pub(super) const BLOCK: usize = 4096;
const FIELD_BYTES: usize = 8;
const HEADER_BYTES: usize = FIELD_BYTES + TAG_BYTES;

/// The end of a segment that this process started.
pub(super) struct Appender {
    file: File,
    key: FileKey,
    frames: u32,
    buffer: Vec<u8>,
    pub chain: Chain,
    pub length: u64,
}

impl Appender {
    /// Writes over whatever the file holds, which no longer unseals under the new key.
    pub fn create(path: &Path, key: FileKey, chain: Chain) -> io::Result<Self> {
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
        Ok(Self { file, key, frames: 0, buffer: Vec::new(), chain, length: 0 })
    }

    /// Durable on return. After an error the appender must not be used again.
    pub fn append(&mut self, body: &impl Serialize) -> io::Result<()> {
        let length = postcard::experimental::serialized_size(body).map_err(io::Error::other)?;
        let padded = frame_bytes(length);
        if self.buffer.len() < padded {
            self.buffer = vec![0; padded];
        }
        let frame = &mut self.buffer[..padded];
        let (header, rest) = frame.split_at_mut(HEADER_BYTES);
        let (text, trailer) = rest.split_at_mut(length);

        let fields =
            [self.frames.to_le_bytes(), u32::try_from(length).map_err(io::Error::other)?.to_le_bytes()];
        header[..FIELD_BYTES].copy_from_slice(fields.as_flattened());
        let header_tag = self.key.seal(header_nonce(self.frames), fields.as_flattened(), &mut []);
        header[FIELD_BYTES..].copy_from_slice(&header_tag);

        postcard::to_slice(body, text).map_err(io::Error::other)?;
        let tag = self.key.seal(body_nonce(self.frames), &self.chain, text);
        trailer.fill(0);
        trailer[..TAG_BYTES].copy_from_slice(&tag);

        self.file.write_all_at(frame, self.length)?;
        self.file.sync_data()?;
        super::pulse::beat();
        self.frames += 1;
        self.length += padded as u64;
        self.chain = extend(&self.chain, &tag);
        Ok(())
    }
}

/// Gives each frame's body to `visit`, and returns the chain after the last.
///
/// Every segment but the newest has a known `end`, and must reach it.
pub(super) fn read(
    file: &mut [u8],
    key: &FileKey,
    mut chain: Chain,
    end: Option<Chain>,
    mut visit: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<Chain> {
    let (mut offset, mut number) = (0, 0);
    while Some(chain) != end {
        let rest = file.get_mut(offset..).unwrap_or_default();
        let length = header(rest, key).filter(|(found, _)| *found == number).map(|(_, length)| length);
        let Some(sealed) =
            length.and_then(|length| rest.get_mut(HEADER_BYTES..HEADER_BYTES + length + TAG_BYTES))
        else {
            break;
        };
        let Some(body) = key.open(body_nonce(number), &chain, sealed) else { break };
        visit(body)?;
        let length = body.len();
        chain = extend(&chain, &sealed[length..]);
        offset += frame_bytes(length);
        number += 1;
    }

    let whole =
        match end {
            Some(end) => chain == end,
            None => file.get(offset..).unwrap_or_default().chunks(BLOCK).enumerate().all(|(block, bytes)| {
                header(bytes, key).is_none_or(|(found, _)| block == 0 && found == number)
            }),
        };
    if whole { Ok(chain) } else { Err(damaged("a record in the middle of its log is missing or altered")) }
}

/// The number and length of a frame, if `bytes` start with a genuine header.
fn header(bytes: &[u8], key: &FileKey) -> Option<(u32, usize)> {
    let (fields, rest) = bytes.split_first_chunk::<FIELD_BYTES>()?;
    let (number, length) =
        (u32::from_le_bytes(*fields.first_chunk()?), u32::from_le_bytes(*fields.last_chunk()?));
    let mut tag = *rest.first_chunk::<TAG_BYTES>()?;
    key.open(header_nonce(number), fields, &mut tag).map(|_| (number, length as usize))
}

fn frame_bytes(length: usize) -> usize {
    (HEADER_BYTES + length + TAG_BYTES).next_multiple_of(BLOCK)
}

fn header_nonce(number: u32) -> u64 {
    u64::from(number) * 2
}

fn body_nonce(number: u32) -> u64 {
    header_nonce(number) + 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::seal::Sealer;

    fn key(salt: u8) -> FileKey {
        Sealer::new(&[1; 32], "test").key("segment", &[salt; 24])
    }

    /// A file of four frames, one block each, written over an older segment; and its last chain.
    fn written() -> (Vec<u8>, Chain) {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut chain = Chain::default();
        for (salt, frames) in [(0, 8u8), (1, 4)] {
            let mut appender = Appender::create(file.path(), key(salt), Chain::default()).unwrap();
            (0..frames).for_each(|number| appender.append(&[number; 32]).unwrap());
            chain = appender.chain;
        }
        (std::fs::read(file.path()).unwrap(), chain)
    }

    fn frames(mut file: Vec<u8>, start: Chain, end: Option<Chain>) -> Option<Vec<u8>> {
        let mut seen = Vec::new();
        let note = |body: &[u8]| {
            seen.push(body[0]);
            Ok(())
        };
        read(&mut file, &key(1), start, end, note).ok().map(|_| seen)
    }

    #[test]
    fn what_an_older_segment_left_in_the_file_is_ignored() {
        let (file, end) = written();
        assert_eq!(frames(file.clone(), Chain::default(), None), Some(vec![0, 1, 2, 3]));
        assert_eq!(frames(file, Chain::default(), Some(end)), Some(vec![0, 1, 2, 3]));
    }

    #[test]
    fn f11_only_the_last_frame_of_the_last_segment_may_be_torn() {
        let (file, end) = written();
        for (frame, byte) in
            (0..4).flat_map(|frame| (0..HEADER_BYTES + 32 + TAG_BYTES).map(move |byte| (frame, byte)))
        {
            let mut flipped = file.clone();
            flipped[frame * BLOCK + byte] ^= 1;
            assert_eq!(frames(flipped.clone(), Chain::default(), None), (frame == 3).then(|| vec![0, 1, 2]));
            assert_eq!(frames(flipped, Chain::default(), Some(end)), None);
        }
        for cut in [0, 5, HEADER_BYTES + 5] {
            assert_eq!(frames(file[..3 * BLOCK + cut].to_vec(), Chain::default(), None), Some(vec![0, 1, 2]));
        }
    }

    #[test]
    fn a16_frames_cannot_be_repeated_omitted_swapped_or_moved_to_another_log() {
        let (file, _) = written();
        let orders: [&[usize]; 6] =
            [&[1, 2, 3], &[0, 1, 3], &[0, 1, 3, 2], &[0, 1, 2, 2, 3], &[0, 1, 2, 3, 3], &[0, 1, 2, 7, 3]];
        for order in orders {
            let spliced = order.iter().flat_map(|frame| &file[frame * BLOCK..][..BLOCK]).copied().collect();
            assert_eq!(frames(spliced, Chain::default(), None), None, "{order:?}");
        }
        assert_eq!(frames(file, [9; 32], None), None);
    }
}
