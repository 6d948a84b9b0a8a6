//! The disk's copy of the entries that are in no volume yet: a line that names the format, and then each update with its hash.
//!
//! It is only a cache. Whatever follows a torn or damaged update is fetched again.

#[cfg(fuzzing)]
#[path = "../../../../fuzz/inside/node_log.rs"]
pub mod fuzzing;

use std::{fs::File, io::Read, os::unix::fs::FileExt, path::Path};

use anyhow::{Result, ensure};
use protocol::{Hash, LogUpdate, decode, encode};

const MAGIC: &[u8] = b"tally node log\n";
const VERSION: u8 = 1;

pub(crate) struct LogFile {
    file: File,
    /// Where the last whole update ends, or zero if there is none.
    length: u64,
    entries: u64,
}

impl LogFile {
    /// Also gives all that the file holds, as one update.
    pub fn open(path: &Path) -> Result<(Self, Option<LogUpdate>)> {
        if !path.exists() {
            platform::replace_file(path, &[])?;
        }
        let (mut file, mut bytes) = (File::options().read(true).write(true).open(path)?, Vec::new());
        file.read_to_end(&mut bytes)?;
        let (length, stored) = parse(&bytes)?.unzip();
        let entries = stored.as_ref().map_or(0, |it| it.size);
        Ok((Self { file, length: length.unwrap_or(0) as u64, entries }, stored))
    }

    pub fn entries(&self) -> u64 {
        self.entries
    }

    /// Has the next update replace all that the file holds. That one begins after so many `entries`.
    pub fn begin_again(&mut self, entries: u64) {
        (self.length, self.entries) = (0, entries);
    }

    /// `update` must begin after the file's [`entries`](Self::entries). After an error the file holds what it held.
    pub fn append(&mut self, update: &LogUpdate) -> std::io::Result<()> {
        let (start, body) = (if self.length == 0 { header(VERSION) } else { Vec::new() }, encode(update));
        let bytes = [start, encode(&(Hash::of(&body), body))].concat();
        self.file.set_len(self.length)?;
        self.file.write_all_at(&bytes, self.length)?;
        self.file.sync_data()?;
        (self.length, self.entries) = (self.length + bytes.len() as u64, update.size);
        Ok(())
    }
}

/// The version is there twice, so that damage is not taken for a newer one.
fn header(version: u8) -> Vec<u8> {
    [MAGIC, &[version, !version]].concat()
}

/// The whole updates, joined, and how many bytes they take.
fn parse(bytes: &[u8]) -> Result<Option<(usize, LogUpdate)>> {
    let version = bytes.get(MAGIC.len()).copied().unwrap_or(0);
    let Some(mut rest) = bytes.strip_prefix(&header(version)[..]) else { return Ok(None) };
    ensure!(
        version <= VERSION,
        "it has version {version}, and this program knows only {VERSION}: run a newer release"
    );
    let (mut entries, mut last) = (Vec::new(), None::<LogUpdate>);
    while let Ok(((hash, body), after)) = postcard::take_from_bytes::<(Hash, &[u8])>(rest)
        && hash == Hash::of(body)
        && let Ok(mut update) = decode::<LogUpdate>(body)
        && let Some(from) = update.size.checked_sub(update.entries.len() as u64)
        && last.as_ref().is_none_or(|last| last.size == from)
    {
        entries.append(&mut update.entries);
        (rest, last) = (after, Some(update));
    }
    Ok(last.map(|last| (bytes.len() - rest.len(), LogUpdate { entries, ..last })))
}

#[cfg(test)]
mod tests {
    use std::{fs, ops::Range};

    use super::*;

    fn update(entries: Range<u64>) -> LogUpdate {
        let (size, entries) = (entries.end, entries.map(|it| it.to_string().into()).collect());
        LogUpdate { checkpoint: format!("of {size}"), size, entries }
    }

    #[test]
    fn a_cut_or_damaged_file_gives_its_whole_updates_and_takes_the_rest_again() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("log");
        let (mut file, _) = LogFile::open(&path).unwrap();
        file.append(&update(0..2)).unwrap();
        let first_end = file.length as usize;
        file.append(&update(2..5)).unwrap();
        let whole = fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 2;
            for bytes in [&whole[..at], &flipped] {
                fs::write(&path, bytes).unwrap();
                let (mut file, _) = LogFile::open(&path).unwrap();
                assert_eq!(file.entries(), if at < first_end { 0 } else { 2 });
                file.append(&update(file.entries()..6)).unwrap();
                assert_eq!(encode(&LogFile::open(&path).unwrap().1), encode(&Some(update(0..6))));
            }
        }
    }

    #[test]
    fn a_newer_version_is_refused_as_such() {
        assert!(parse(&header(2)).unwrap_err().to_string().contains("run a newer release"));
    }
}
