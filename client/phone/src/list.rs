//! A job's long list of names, searched where it lies. A list can have millions of names, and a string for each would take
//! twenty times the room.

use bytes::Bytes;
use protocol::JobError;

/// An encoded list of distinct names, with eight bytes of index for each.
pub(crate) struct List {
    bytes: Bytes,
    /// Where each name's encoding starts, in the list's order.
    starts: Vec<u32>,
    /// The same, in the order of the names.
    sorted: Vec<u32>,
}

impl List {
    pub fn index(bytes: Bytes) -> Result<Self, JobError> {
        let starts = starts(&bytes).ok_or(JobError::Shape("a list is malformed"))?;
        let mut sorted = starts.clone();
        sorted.sort_unstable_by_key(|start| name_at(&bytes, *start));
        if sorted.windows(2).any(|pair| name_at(&bytes, pair[0]) == name_at(&bytes, pair[1])) {
            return Err(JobError::Shape("a list repeats a name"));
        }
        Ok(Self { bytes, starts, sorted })
    }

    /// It takes two binary searches, so under fifty steps in the longest list.
    pub fn position(&self, name: &str) -> Option<usize> {
        let rank = self.sorted.binary_search_by_key(&Some(name.as_bytes()), |it| name_at(&self.bytes, *it));
        self.starts.binary_search(&self.sorted[rank.ok()?]).ok()
    }

    pub fn get(&self, position: usize) -> Option<&str> {
        str::from_utf8(name_at(&self.bytes, *self.starts.get(position)?)?).ok()
    }
}

/// How many names `list` says that it has.
pub(crate) fn count(list: &[u8]) -> Option<usize> {
    split_length(list).map(|(count, _)| count)
}

/// `None` unless `list` is the one encoding of a list of strings.
fn starts(list: &[u8]) -> Option<Vec<u32>> {
    let (count, mut rest) = split_length(list)?;
    let mut starts = Vec::with_capacity(count.min(rest.len()));
    for _ in 0..count {
        starts.push(u32::try_from(list.len() - rest.len()).ok()?);
        let name;
        (name, rest) = split_name(rest)?;
        str::from_utf8(name).ok()?;
    }
    rest.is_empty().then_some(starts)
}

fn name_at(list: &[u8], start: u32) -> Option<&[u8]> {
    split_name(list.get(start as usize..)?).map(|(name, _)| name)
}

fn split_name(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = split_length(bytes)?;
    rest.split_at_checked(length)
}

/// A varint in its shortest spelling, and what follows it. Four bytes are enough for any list that a phone downloads.
fn split_length(bytes: &[u8]) -> Option<(usize, &[u8])> {
    let last = bytes.iter().take(4).position(|byte| *byte < 0x80)?;
    let length = bytes[..=last].iter().rev().fold(0, |length, byte| length << 7 | usize::from(byte & 0x7f));
    (last == 0 || bytes[last] != 0).then(|| (length, &bytes[last + 1..]))
}

#[cfg(test)]
mod tests {
    use protocol::{decode, encode};

    use super::*;

    #[test]
    fn it_reads_exactly_the_lists_that_the_codec_does() {
        let long = "é".repeat(70);
        let whole = encode(&vec!["b", "", &long, "a", "c"]);
        let changed = (0..whole.len()).flat_map(|at| {
            [0, 1, b'a', 0x80, 0x81, 0xff].map(|byte| [&whole[..at], &[byte], &whole[at + 1..]].concat())
        });
        let cut = (0..=whole.len()).map(|length| whole[..length].to_vec());
        for bytes in changed.chain(cut).chain([vec![0x80, 0], vec![1, 0x80, 0]]) {
            let is_distinct =
                |names: &Vec<String>| (1..names.len()).all(|at| !names[..at].contains(&names[at]));
            let (names, list) = (decode(&bytes).ok().filter(is_distinct), List::index(bytes.into()).ok());
            assert_eq!(names.is_some(), list.is_some());
            let Some((names, list)) = names.zip(list) else { continue };
            for (at, name) in names.iter().enumerate() {
                assert_eq!((list.position(name), list.get(at)), (Some(at), Some(&**name)));
            }
            assert_eq!((list.position("absent"), list.get(names.len())), (None, None));
        }
    }
}
