//! The files in which earlier releases kept the issuer's lines, at the issuer, the ledger's replicas and the witnesses. The issuer
//! now only imports them.
//!
//! A file is only ever appended to, and only one run of the issuer's process chooses what. So of two copies one is a
//! prefix of the other, and the longer is the better. Whatever follows damage is dropped, to be fetched from another copy.

use std::{
    collections::BTreeMap,
    fmt,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};

use crate::{Seed, create_folder, read_if_present, real_ms, remove_unfinished, replace_file};

/// A record and its checksum. The size divides that of a sector.
const LINE_BYTES: usize = IssuanceLog::RECORD_BYTES + 2;
/// Holds the highest [`FencingToken`] that was admitted, as one line.
const TERM_FILE: &str = "term";

/// A fencing token, which ranks the issuer's processes: a number, and then random bytes, so that no two are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FencingToken([u8; IssuanceLog::RECORD_BYTES]);

/// Names one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RegisterName {
    /// The first day of the tokens that it is about.
    pub day: u32,
    /// Drawn at random each time that the issuer has caught up.
    pub writer: u64,
}

/// A folder of such files. One caller at a time may change it, while any number read.
pub struct IssuanceLog {
    folder: PathBuf,
    /// How much of each file is whole, and synced.
    lengths: Mutex<BTreeMap<RegisterName, u64>>,
    term: Mutex<FencingToken>,
    /// How many pages [`Self::finds_damage`] has read.
    scrubbed: AtomicUsize,
}

impl IssuanceLog {
    /// What a line holds.
    pub const RECORD_BYTES: usize = 14;
    /// How long a line is.
    pub const LINE_BYTES: usize = LINE_BYTES;
    /// The most that is read at once.
    pub const PAGE_BYTES: usize = 1 << 20;

    /// Reads every file through, and cuts each off where it is torn, damaged or unreadable.
    pub fn open(folder: &Path) -> io::Result<Self> {
        create_folder(folder)?;
        let lengths = cut_at_damage(folder)?;
        // A term that is damaged is lost, as lines are, and the issuer gives it again.
        let line = read_if_present(&folder.join(TERM_FILE)).map_err(io::Error::other)?.unwrap_or_default();
        let term = Self::records(&line).next().copied().map(FencingToken).unwrap_or_default();
        Ok(Self { folder: folder.into(), lengths: lengths.into(), term: term.into(), scrubbed: 0.into() })
    }

    /// Does that again, after a read has failed. Whoever has chosen a file's lines must then go on in a new one, since other
    /// copies may have more of it.
    pub fn reopen(&self) -> io::Result<()> {
        let lengths = cut_at_damage(&self.folder)?;
        *self.held() = lengths;
        Ok(())
    }

    /// Reads the next page of all the files in turn, so that damage is found before the lines are needed.
    pub fn finds_damage(&self) -> bool {
        let pages = |(name, length)| (0..length).step_by(Self::PAGE_BYTES).map(move |at: u64| (name, at));
        let pages = Vec::from_iter(self.lengths().into_iter().flat_map(pages));
        let Some(next) = self.scrubbed.fetch_add(1, Relaxed).checked_rem(pages.len()) else { return false };
        let (name, at) = pages[next];
        let is_damage = |error: io::Error| {
            matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound)
        };
        // The file may have been forgotten meanwhile.
        self.read(name, at).is_err_and(is_damage) && self.length(name) > 0
    }

    /// Each file's length in a copy, which is first cut off at any damage that it [finds](Self::finds_damage). The issuer asks
    /// this every few seconds, and sends what is missing.
    pub fn scrubbed_lengths(&self) -> io::Result<BTreeMap<RegisterName, u64>> {
        if self.finds_damage() {
            self.reopen()?;
        }
        Ok(self.lengths())
    }

    /// Refuses `term` if a higher one was ever admitted, and returns that. An admission outlives a power cut.
    pub fn admit(&self, term: FencingToken) -> io::Result<Result<(), FencingToken>> {
        let mut highest = self.term.lock().expect("no holder panics");
        if term < *highest {
            return Ok(Err(*highest));
        }
        if term > *highest {
            remove_unfinished(&self.folder).map_err(io::Error::other)?;
            replace_file(self.folder.join(TERM_FILE), &Self::line(&term.0)).map_err(io::Error::other)?;
            *highest = term;
        }
        Ok(Ok(()))
    }

    /// The line that holds `record`.
    pub fn line(record: &[u8; Self::RECORD_BYTES]) -> [u8; LINE_BYTES] {
        let checksum =
            record.iter().fold(1u16, |sum, byte| sum.wrapping_mul(31).wrapping_add((*byte).into()));
        let mut line = [0; LINE_BYTES];
        line[..Self::RECORD_BYTES].copy_from_slice(record);
        line[Self::RECORD_BYTES..].copy_from_slice(&checksum.to_le_bytes());
        line
    }

    /// The records in `lines`, up to the first line that is not whole.
    pub fn records(lines: &[u8]) -> impl Iterator<Item = &[u8; Self::RECORD_BYTES]> {
        let (lines, _) = lines.as_chunks::<LINE_BYTES>();
        lines.iter().map_while(|line| line.first_chunk().filter(|record| Self::line(record) == *line))
    }

    /// Whether `lines` has nothing but whole lines.
    pub fn are_whole(lines: &[u8]) -> bool {
        Self::records(lines).count() * LINE_BYTES == lines.len()
    }

    /// Each file's length in bytes.
    pub fn lengths(&self) -> BTreeMap<RegisterName, u64> {
        self.held().clone()
    }

    /// The length of one file, or 0 if there is none.
    pub fn length(&self, name: RegisterName) -> u64 {
        self.held().get(&name).copied().unwrap_or(0)
    }

    /// The lines from byte `from` on, or the first page of them.
    pub fn read(&self, name: RegisterName, from: u64) -> io::Result<Vec<u8>> {
        let mut lines = vec![0; self.length(name).saturating_sub(from).min(Self::PAGE_BYTES as u64) as usize];
        if !lines.is_empty() {
            File::open(self.path(name))?.read_exact_at(&mut lines, from)?;
        }
        require_whole(&lines)?;
        Ok(lines)
    }

    /// Adds whichever of `lines` are new, given that they belong at byte `at`. Once this returns, they outlive a power cut.
    pub fn append(&self, name: RegisterName, at: u64, lines: &[u8]) -> io::Result<()> {
        require_whole(lines)?;
        let length = self.length(name);
        let known = length.checked_sub(at).filter(|known| known % LINE_BYTES as u64 == 0);
        let known = known.ok_or_else(|| io::Error::other("the lines before these are missing"))?;
        let Some(new) = lines.get(known as usize..).filter(|new| !new.is_empty()) else { return Ok(()) };
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(self.path(name))?;
        file.write_all_at(new, length)?;
        file.sync_data()?;
        if length == 0 {
            File::open(&self.folder)?.sync_all()?;
        }
        self.held().insert(name, length + new.len() as u64);
        Ok(())
    }

    /// Removes the files of earlier days than `day`.
    pub fn forget_before(&self, day: u32) -> io::Result<()> {
        for name in self.lengths().into_keys().filter(|name| name.day < day) {
            self.held().remove(&name);
            fs::remove_file(self.path(name))?;
        }
        Ok(())
    }

    fn path(&self, name: RegisterName) -> PathBuf {
        self.folder.join(name.to_string())
    }

    fn held(&self) -> MutexGuard<'_, BTreeMap<RegisterName, u64>> {
        self.lengths.lock().expect("no holder panics")
    }
}

impl FencingToken {
    /// The code of a keeper's refusal of a term. Its detail is the higher one.
    pub const SUPERSEDED: &str = "superseded";

    /// A new term above this one. Its number is at least the time, so that it is nearly always above unknown ones too.
    pub fn next(self) -> Self {
        let number = u64::from_be_bytes(*self.0.first_chunk().expect("a term is longer"));
        let mut bytes = *Seed::generate().bytes().first_chunk().expect("a seed is longer");
        bytes[..8].copy_from_slice(&number.saturating_add(1).max(real_ms()).to_be_bytes());
        Self(bytes)
    }

    /// The reverse of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        let term = Self(*u128::from_str_radix(text, 16).ok()?.to_be_bytes().last_chunk()?);
        (term.to_string() == text).then_some(term)
    }

    /// The term in a URL's query, which is `term=` and nothing but the term.
    pub fn from_query(query: Option<&str>) -> Option<Self> {
        Self::parse(query?.strip_prefix("term=")?)
    }
}

impl fmt::Display for FencingToken {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(to, "{byte:02x}"))
    }
}

impl RegisterName {
    /// The reverse of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        let (day, writer) = text.strip_prefix("day-")?.split_once('-')?;
        let name = Self { day: day.parse().ok()?, writer: u64::from_str_radix(writer, 16).ok()? };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for RegisterName {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(to, "day-{}-{:016x}", self.day, self.writer)
    }
}

/// Returns what is left of each file.
fn cut_at_damage(folder: &Path) -> io::Result<BTreeMap<RegisterName, u64>> {
    let mut lengths = BTreeMap::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let Some(name) = entry.file_name().to_str().and_then(RegisterName::parse) else { continue };
        let file = File::options().read(true).write(true).open(entry.path())?;
        let length = whole_length(&file)?;
        if length < file.metadata()?.len() {
            tracing::warn!("{} is torn, damaged or unreadable from byte {length} on", entry.path().display());
        }
        file.set_len(length)?;
        // A process that crashed may have written lines and never synced them.
        file.sync_all()?;
        lengths.insert(name, length);
    }
    File::open(folder)?.sync_all()?;
    Ok(lengths)
}

/// A block whose write once failed can give an error until the file system is mounted again.
fn whole_length(file: &File) -> io::Result<u64> {
    let (end, mut length) = (file.metadata()?.len(), 0);
    loop {
        let mut page = vec![0; (end - length).min(IssuanceLog::PAGE_BYTES as u64) as usize];
        let read = file.read_exact_at(&mut page, length);
        let whole = read.map_or(0, |()| IssuanceLog::records(&page).count() * LINE_BYTES);
        length += whole as u64;
        if whole < IssuanceLog::PAGE_BYTES {
            return Ok(length);
        }
    }
}

fn require_whole(lines: &[u8]) -> io::Result<()> {
    match IssuanceLog::are_whole(lines) {
        true => Ok(()),
        false => Err(io::Error::new(ErrorKind::InvalidData, "a line of the register is damaged")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: RegisterName = RegisterName { day: 5, writer: 7 };

    fn lines(numbers: std::ops::Range<u8>) -> Vec<u8> {
        numbers.flat_map(|number| IssuanceLog::line(&[number; IssuanceLog::RECORD_BYTES])).collect()
    }

    #[test]
    fn a_term_shuts_out_lower_ones_after_reopening_too() {
        let (folder, old) = (tempfile::tempdir().unwrap(), FencingToken::default().next());
        let (registers, new) = (IssuanceLog::open(folder.path()).unwrap(), old.next());
        let answers = [old, old, new, old].map(|term| registers.admit(term).unwrap());
        assert_eq!(answers, [Ok(()), Ok(()), Ok(()), Err(new)]);
        let registers = IssuanceLog::open(folder.path()).unwrap();
        assert_eq!([old, new].map(|term| registers.admit(term).unwrap()), [Err(new), Ok(())]);
        assert_eq!(FencingToken::parse(&new.to_string()), Some(new));
    }

    #[test]
    fn a_term_that_cannot_be_read_is_not_taken_for_none() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join(TERM_FILE)).unwrap();
        assert!(IssuanceLog::open(folder.path()).is_err());
    }

    #[test]
    fn lines_may_come_again_but_may_leave_no_gap() {
        let folder = tempfile::tempdir().unwrap();
        let registers = IssuanceLog::open(folder.path()).unwrap();
        registers.append(NAME, 0, &lines(0..3)).unwrap();
        registers.append(NAME, 16, &lines(1..5)).unwrap();
        registers.append(NAME, 0, &lines(0..1)).unwrap();
        registers.append(NAME, 96, &lines(6..7)).unwrap_err();
        registers.append(NAME, 80, &[0; 16]).unwrap_err();
        assert_eq!(IssuanceLog::open(folder.path()).unwrap().read(NAME, 0).unwrap(), lines(0..5));
    }

    #[test]
    fn a_file_ends_where_it_is_torn_or_damaged_and_another_copy_fills_it_again() {
        let (folder, whole) = (tempfile::tempdir().unwrap(), lines(0..10));
        let holed = [&whole[..40], &[0; 8], &whole[48..]].concat();
        for (found, kept) in [(&whole[..155], 144), (&holed[..], 32), (&[0xa5; 1001][..], 0)] {
            fs::write(folder.path().join(NAME.to_string()), found).unwrap();
            let registers = IssuanceLog::open(folder.path()).unwrap();
            assert_eq!(registers.length(NAME), kept);
            registers.append(NAME, kept, &whole[kept as usize..]).unwrap();
            assert_eq!(IssuanceLog::open(folder.path()).unwrap().read(NAME, 0).unwrap(), whole);
        }
    }
}
