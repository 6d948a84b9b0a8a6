//! Which accounts have had their token for one run of days: a table in memory, and append-only files of it on disk.
//!
//! One write and one sync commit all the requests that came since the last, so a slow disk adds delay and takes away
//! little throughput. Each run of the process begins a file of its own, and reads all the earlier ones.

use std::{collections::BTreeSet, io};

use id_table::{Fingerprint, IdTable, Use};
use platform::{IssuanceLog, RegisterName};

pub struct Register {
    table: IdTable,
    /// Accounts that have two requests on file, because the first was lost before it was answered, and has turned up
    /// since. We cannot tell which of them was signed, so neither is now.
    disputed: BTreeSet<[u8; 8]>,
    own_file: RegisterName,
    unwritten: Vec<u8>,
}

impl Register {
    /// Reads all the files for the day of `own_file`. It takes some seconds for 40 million accounts.
    pub fn open(files: &IssuanceLog, own_file: RegisterName) -> io::Result<Self> {
        let (mut table, mut disputed) = (IdTable::default(), BTreeSet::new());
        for (name, length) in files.lengths().into_iter().filter(|(name, _)| name.day == own_file.day) {
            for from in (0..length).step_by(IssuanceLog::PAGE_BYTES) {
                for request in IssuanceLog::records(&files.read(name, from)?).map(Fingerprint::from_bytes) {
                    if table.insert(request) == Use::Second {
                        disputed.insert(request.name);
                    }
                }
            }
        }
        Ok(Self { table, disputed, own_file, unwritten: Vec::new() })
    }

    /// Notes an account's request, unless it has made one. Whatever the answer, act on it only after
    /// [`commit`](Self::commit).
    pub fn enter(&mut self, request: Fingerprint) -> Use {
        if self.disputed.contains(&request.name) {
            return Use::Second;
        }
        let known = self.table.insert(request);
        if known == Use::First {
            self.unwritten.extend(IssuanceLog::line(&request.to_bytes()));
        }
        known
    }

    /// What is on file of the one request that the account of `request` has made.
    pub fn check_of(&self, request: Fingerprint) -> Option<[u8; 5]> {
        self.table.check_of(request).filter(|_| !self.disputed.contains(&request.name))
    }

    /// Puts every request so far on our own disk. After an error the register must not be used again.
    pub fn commit(&mut self, files: &IssuanceLog) -> io::Result<()> {
        files.append(self.own_file, files.length(self.own_file), &std::mem::take(&mut self.unwritten))
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, ops::Range, path::Path};

    use protocol::Hash;

    use super::*;

    /// Starts as `writer`, has each of `accounts` make the same request, and commits.
    fn enter(folder: &Path, writer: u64, accounts: Range<u32>, request: u8) -> Vec<Use> {
        let files = IssuanceLog::open(folder).unwrap();
        let mut register = Register::open(&files, RegisterName { day: 5, writer }).unwrap();
        let of = |account: u32| Fingerprint::from_hashes(&Hash::of(&account.to_le_bytes()).0, &[request; 6]);
        let known = accounts.map(|account| register.enter(of(account))).collect();
        register.commit(&files).unwrap();
        known
    }

    fn file(folder: &Path, writer: u64) -> std::path::PathBuf {
        folder.join(RegisterName { day: 5, writer }.to_string())
    }

    #[test]
    fn every_account_is_remembered_after_reopening_and_takes_one_line() {
        const ACCOUNTS: u32 = 300_000;
        let folder = tempfile::tempdir().unwrap();
        for (writer, request, expected) in [(1, 1, Use::First), (2, 2, Use::Second), (3, 1, Use::Retry)] {
            assert!(
                enter(folder.path(), writer, 0..ACCOUNTS, request).iter().all(|known| *known == expected)
            );
        }
        let lengths = IssuanceLog::open(folder.path()).unwrap().lengths();
        assert_eq!(lengths.values().sum::<u64>(), 16 * u64::from(ACCOUNTS));
    }

    /// A power cut may keep any part of what was not synced.
    #[test]
    fn losing_or_tearing_lines_that_were_not_synced_hides_none_that_were_and_locks_nobody_out() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, path) = (folder.path(), file(folder.path(), 1));
        enter(folder, 1, 0..1_900, 1);
        enter(folder, 1, 1_900..12_000, 2);
        let mut bytes = fs::read(&path).unwrap();
        let unsynced = bytes.chunks_mut(16).skip(1_900).step_by(3);
        unsynced.zip([0, 8].into_iter().cycle()).for_each(|(line, kept)| line[kept..].fill(0));
        fs::write(&path, &bytes[..bytes.len() - 5]).unwrap();

        let again = enter(folder, 2, 1_900..12_000, 2);
        assert!(again.contains(&Use::First) && !again.contains(&Use::Second));
        assert!(enter(folder, 3, 0..12_000, 3).iter().all(|known| *known == Use::Second));
        assert!(enter(folder, 4, 0..1_900, 1).iter().all(|known| *known == Use::Retry));
    }

    #[test]
    fn a_file_of_rubbish_stops_nothing() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(file(folder.path(), 1), vec![0xa5; 100_001]).unwrap();
        for (writer, expected) in [(2, Use::First), (3, Use::Retry)] {
            assert!(enter(folder.path(), writer, 0..1000, 1).iter().all(|known| *known == expected));
        }
    }

    #[test]
    fn a_lost_request_that_turns_up_later_is_not_signed_beside_the_one_that_took_its_place() {
        let [lost, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        enter(lost.path(), 1, 0..1, 1);
        assert_eq!(enter(new.path(), 2, 0..1, 2), [Use::First]);
        fs::copy(file(lost.path(), 1), file(new.path(), 1)).unwrap();
        assert_eq!(enter(new.path(), 3, 0..1, 1), [Use::Second]);
    }
}
