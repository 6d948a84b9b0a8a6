//! The witness's copy of the log's entries.
//!
//! A cosignature binds the log to those entries for good. If the log then lost them, it could never sign again. So it
//! leaves them here before it asks for one. Nothing relies on the copy being right: the log checks it against roots.
//!
//! The log's key also signs forks, as a replica that was restored or cloned may do by accident. So entries that are known
//! to be cosigned are never replaced.

use std::{
    fs::File,
    io::{self, BufReader, Read},
    os::unix::fs::FileExt,
    path::Path,
};

use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Hash, MAX_ENTRY_BYTES, ProofError, Tree, verify_inclusion};
use transport::Bytes;

/// Each entry in turn, after its length in four bytes.
const FILE: &str = "entries";
const LENGTH_BYTES: u64 = 4;

/// The most disk that a log can take from a witness. Past it, the witness cosigns without keeping a copy.
const MAX_COPY_BYTES: u64 = 1 << 30;
/// The same for memory, of which each entry takes 72 bytes however short it is.
const MAX_COPY_ENTRIES: u64 = 1 << 22;
/// The most entries in a request or an answer.
pub const PAGE_ENTRIES: usize = 16;
/// Room for a page of the longest entries, with their proofs and a note.
pub(crate) const MAX_PAGE_BYTES: usize = 2 << 20;

/// Asks a witness to keep some entries, in place of any others that it holds from there on and has not cosigned.
#[derive(Serialize, Deserialize)]
pub struct AddEntries {
    /// A checkpoint that the log signed. A witness keeps only what this proves.
    pub note: String,
    /// The number of the first.
    pub from: u64,
    /// Each with its inclusion proof. With none, the request only asks what is held.
    pub entries: Vec<(Bytes, Vec<Hash>)>,
}

/// What is on the witness's disk, up to the end of the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// How many entries.
    pub size: u64,
    /// Their root.
    pub root: Hash,
}

/// A request whose entries are all in a checkpoint of the log.
pub struct Proven {
    from: u64,
    entries: Vec<Bytes>,
}

/// The entries, in a file.
pub struct LogCopy {
    file: File,
    tree: Tree,
    /// Where in the file each entry ends.
    ends: Vec<u64>,
    /// How many entries have been seen to hash to a root that this witness cosigned.
    firm: u64,
}

impl AddEntries {
    /// Checks the entries against `at`, which the caller has read from the note.
    pub fn prove(self, at: &Checkpoint) -> Result<Proven, ProofError> {
        let fits = |(entry, _): &(Bytes, _)| is_entry_length(entry.len());
        if self.from > at.size || self.entries.len() > PAGE_ENTRIES || !self.entries.iter().all(fits) {
            return Err(ProofError::OutOfRange);
        }
        for ((entry, proof), index) in self.entries.iter().zip(self.from..=at.size) {
            verify_inclusion(&Hash::leaf(entry), index, proof, at)?;
        }
        Ok(Proven { from: self.from, entries: self.entries.into_iter().map(|(entry, _)| entry).collect() })
    }
}

impl LogCopy {
    /// A torn end is left out. Other damage gives a wrong root, and the log then sends everything again.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(folder.join(FILE))?;
        // A process that was killed may have written entries, and not synced them.
        file.sync_all()?;
        File::open(folder)?.sync_all()?;
        let mut reader = BufReader::new(file.try_clone()?);
        let mut copy = Self { file, tree: Tree::default(), ends: Vec::new(), firm: 0 };
        while let Some(entry) = next_entry(&mut reader) {
            copy.note(&entry);
        }
        Ok(copy)
    }

    /// Blocks on the disk, unless nothing is new. `None` if the copy is full, or the entries are at odds with `cosigned`.
    pub fn add(
        &mut self,
        Proven { from, entries }: Proven,
        cosigned: &Checkpoint,
    ) -> io::Result<Option<Held>> {
        if self.tree.root(cosigned.size) == Some(cosigned.root) {
            self.firm = self.firm.max(cosigned.size);
        }
        let is_held = |(index, entry): &(u64, &Bytes)| self.tree.leaf(*index) == Some(Hash::leaf(entry));
        let held = (from..).zip(&entries).take_while(is_held).count();
        let (first, new) = (from + held as u64, &entries[held..]);
        if first <= self.tree.size() && !new.is_empty() {
            let start = self.start_of(first as usize);
            if first < self.firm || start >= MAX_COPY_BYTES || first >= MAX_COPY_ENTRIES {
                return Ok(None);
            }
            if first < self.tree.size() {
                self.tree = (0..first).filter_map(|index| self.tree.leaf(index)).collect();
                self.ends.truncate(first as usize);
            }
            let record = |entry: &Bytes| [&(entry.len() as u32).to_le_bytes()[..], entry].concat();
            self.file.set_len(start)?;
            self.file.write_all_at(&new.iter().flat_map(record).collect::<Vec<_>>(), start)?;
            self.file.sync_data()?;
            new.iter().for_each(|entry| self.note(entry));
        }
        let size = self.tree.size().min(from + entries.len() as u64);
        Ok(self.tree.root(size).map(|root| Held { size, root }))
    }

    /// The first entries from number `from` on.
    pub fn page(&self, from: usize) -> io::Result<Vec<Bytes>> {
        let read = |index| {
            let start = self.start_of(index) + LENGTH_BYTES;
            let mut entry = vec![0; (self.ends[index] - start) as usize];
            self.file.read_exact_at(&mut entry, start).map(|()| entry.into())
        };
        (from..self.ends.len()).take(PAGE_ENTRIES).map(read).collect()
    }

    fn note(&mut self, entry: &[u8]) {
        self.tree.push(Hash::leaf(entry));
        self.ends.push(self.start_of(self.ends.len()) + LENGTH_BYTES + entry.len() as u64);
    }

    fn start_of(&self, index: usize) -> u64 {
        self.ends[..index].last().copied().unwrap_or(0)
    }
}

fn next_entry(reader: &mut impl Read) -> Option<Vec<u8>> {
    let mut length = [0; LENGTH_BYTES as usize];
    reader.read_exact(&mut length).ok()?;
    let length = Some(u32::from_le_bytes(length) as usize).filter(|length| is_entry_length(*length))?;
    let mut entry = vec![0; length];
    reader.read_exact(&mut entry).ok().map(|()| entry)
}

fn is_entry_length(length: usize) -> bool {
    (1..=MAX_ENTRY_BYTES).contains(&length)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter of `log` is an entry. The request is for those from number `from` on.
    fn request(log: &str, from: u64) -> (AddEntries, Checkpoint) {
        let tree: Tree = log.bytes().map(|letter| Hash::leaf(&[letter])).collect();
        let (size, all) = (tree.size(), (0..).zip(log.bytes()).skip(from as usize));
        let entries = all.map(|(index, letter)| (vec![letter].into(), tree.inclusion(index, size).unwrap()));
        let at = Checkpoint { origin: "log".into(), size, root: tree.root(size).unwrap() };
        (AddEntries { note: String::new(), from, entries: entries.collect() }, at)
    }

    /// Whether the copy says that it now holds `log`, and the letters that it does hold.
    fn add(copy: &mut LogCopy, log: &str, from: u64) -> (bool, String) {
        let (request, at) = request(log, from);
        let held = copy.add(request.prove(&at).unwrap(), &Checkpoint::empty("log")).unwrap();
        let letters = String::from_utf8(copy.page(0).unwrap().concat()).unwrap();
        (held == Some(Held { size: at.size, root: at.root }), letters)
    }

    #[test]
    fn only_entries_that_the_log_signed_are_taken() {
        assert!(request("abc", 1).0.prove(&request("abd", 1).1).is_err());
        let (mut longer, at) = request("abc", 3);
        longer.entries.push((vec![b'd'].into(), Vec::new()));
        assert!(longer.prove(&at).is_err());
    }

    #[test]
    fn a_replay_or_a_gap_changes_nothing_and_another_history_replaces_the_end() {
        let folder = tempfile::tempdir().unwrap();
        let mut copy = LogCopy::open(folder.path()).unwrap();
        assert_eq!(add(&mut copy, "abcd", 0), (true, "abcd".into()));
        assert_eq!(add(&mut copy, "ab", 0), (true, "abcd".into()));
        assert_eq!(add(&mut copy, "abcdef", 5), (false, "abcd".into()));
        assert_eq!(add(&mut copy, "abx", 3), (false, "abcd".into()));
        assert_eq!(add(&mut copy, "abx", 0), (true, "abx".into()));
        assert_eq!(add(&mut LogCopy::open(folder.path()).unwrap(), "abx", 3), (true, "abx".into()));
    }

    #[test]
    fn a_file_that_is_torn_or_damaged_anywhere_is_not_said_to_be_whole_and_is_mended() {
        let folder = tempfile::tempdir().unwrap();
        let (path, open) = (folder.path().join(FILE), || LogCopy::open(folder.path()).unwrap());
        add(&mut open(), "abc", 0);
        let whole = std::fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 2;
            for file in [&whole[..at], &flipped] {
                std::fs::write(&path, file).unwrap();
                assert!(!add(&mut open(), "abc", 3).0);
                assert!(add(&mut open(), "abc", 0).0);
                assert_eq!(std::fs::read(&path).unwrap(), whole);
            }
        }
    }
}
