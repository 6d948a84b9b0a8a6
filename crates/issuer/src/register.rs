//! Which accounts have had their token for one run of days: a table in memory, and an append-only log of it on disk.
//!
//! One write and one sync commit all the requests that came since the last, so a slow disk adds delay and takes away
//! little throughput. A line is never changed. After a crash, a line that was synced is there, and any other was never
//! answered.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

use id_table::{Fingerprint, IdTable, Use};

/// A fingerprint and its checksum. The size divides that of a sector, so a power cut should never tear a line.
type Line = [u8; Fingerprint::BYTES + 2];

const LINE_BYTES: u64 = size_of::<Line>() as u64;
const LINES_PER_READ: u64 = 1 << 18;

pub struct Register {
    table: IdTable,
    file: File,
    /// The end of the last whole line in the file.
    end: u64,
    unwritten: Vec<Line>,
}

impl Register {
    /// Reads the log at `path`, or begins one. It takes a few seconds for 40 million accounts.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())?;
        // A process that crashed may have written lines and never synced them, and we are about to answer by them.
        file.sync_all()?;
        let (table, count) = (IdTable::default(), file.metadata()?.len() / LINE_BYTES);
        for first in (0..count).step_by(LINES_PER_READ as usize) {
            let mut lines = vec![Line::default(); LINES_PER_READ.min(count - first) as usize];
            file.read_exact_at(lines.as_flattened_mut(), first * LINE_BYTES)?;
            table.restore(lines.iter().filter_map(read_line), count as usize);
        }
        Ok(Self { table, file, end: count * LINE_BYTES, unwritten: Vec::new() })
    }

    /// Notes an account's request, unless it has made one. Whatever the answer, act on it only after
    /// [`commit`](Self::commit).
    pub fn enter(&mut self, request: Fingerprint) -> Use {
        let known = self.table.insert(request);
        if known == Use::First {
            self.unwritten.push(line(request));
        }
        known
    }

    /// Makes every request so far durable. After an error the register must not be used again.
    pub fn commit(&mut self) -> io::Result<()> {
        if self.unwritten.is_empty() {
            return Ok(());
        }
        self.file.write_all_at(self.unwritten.as_flattened(), self.end)?;
        self.end += self.unwritten.drain(..).len() as u64 * LINE_BYTES;
        self.file.sync_data()
    }
}

fn line(request: Fingerprint) -> Line {
    let (bytes, mut line) = (request.to_bytes(), Line::default());
    let checksum = bytes.iter().fold(1u16, |sum, byte| sum.wrapping_mul(31).wrapping_add((*byte).into()));
    line[..Fingerprint::BYTES].copy_from_slice(&bytes);
    line[Fingerprint::BYTES..].copy_from_slice(&checksum.to_le_bytes());
    line
}

/// `None` for what a power cut left of a line that was not synced.
fn read_line(bytes: &Line) -> Option<Fingerprint> {
    bytes.first_chunk().map(Fingerprint::from_bytes).filter(|request| line(*request) == *bytes)
}

#[cfg(test)]
mod tests {
    use std::{fs, ops::Range};

    use protocol::Hash;

    use super::*;

    /// Opens the register, has each of `accounts` make the same request, and commits.
    fn enter(path: &Path, accounts: Range<u32>, request: u8) -> Vec<Use> {
        let mut register = Register::open(path).unwrap();
        let of = |account: u32| Fingerprint::from_hashes(&Hash::of(&account.to_le_bytes()).0, &[request; 6]);
        let known = accounts.map(|account| register.enter(of(account))).collect();
        register.commit().unwrap();
        known
    }

    #[test]
    fn every_account_is_remembered_after_reopening_and_takes_one_line() {
        const ACCOUNTS: u32 = 300_000;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("run");
        for (request, expected) in [(1, Use::First), (2, Use::Second), (1, Use::Retry)] {
            assert!(enter(&path, 0..ACCOUNTS, request).iter().all(|known| *known == expected));
        }
        assert_eq!(path.metadata().unwrap().len(), LINE_BYTES * u64::from(ACCOUNTS));
    }

    /// A power cut may keep any part of what was not synced.
    #[test]
    fn losing_or_tearing_lines_that_were_not_synced_hides_none_that_were_and_locks_nobody_out() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("run");
        enter(&path, 0..1_900, 1);
        enter(&path, 1_900..12_000, 2);
        let mut bytes = fs::read(&path).unwrap();
        let unsynced = bytes.chunks_mut(size_of::<Line>()).skip(1_900).step_by(3);
        unsynced.zip([0, 8].into_iter().cycle()).for_each(|(line, kept)| line[kept..].fill(0));
        fs::write(&path, &bytes[..bytes.len() - 5]).unwrap();

        let again = enter(&path, 1_900..12_000, 2);
        assert!(again.contains(&Use::First) && !again.contains(&Use::Second));
        assert!(enter(&path, 0..12_000, 3).iter().all(|known| *known == Use::Second));
        assert!(enter(&path, 0..1_900, 1).iter().all(|known| *known == Use::Retry));
    }

    #[test]
    fn a_file_of_rubbish_is_written_after() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("run");
        fs::write(&path, vec![0xa5; 100_001]).unwrap();
        for expected in [Use::First, Use::Retry] {
            assert!(enter(&path, 0..1000, 1).iter().all(|known| *known == expected));
        }
    }
}
