//! Which accounts have had their token for one day: a hash table in a file, of which nothing is held in memory.
//!
//! The file is a series of levels, each with four times the pages of the last. An account has one page in each, and
//! its line is on the first of them that had room. A line is never moved or changed, so there is nothing to replay or
//! repair after a crash: a line that was synced is there, and any other was never answered.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

const PAGE_BYTES: usize = 4096;
const LINE_BYTES: usize = 2 * size_of::<Tag>();
const FIRST_LEVEL_PAGES: u64 = 16;
/// Eight hold 44 million accounts, and these eleven 2.8 billion.
const LEVELS: u32 = 11;

/// A keyed hash.
pub type Tag = [u8; 16];

/// An account, and what it asked to have signed.
#[derive(Clone, Copy)]
pub struct Line {
    pub account: Tag,
    pub request: Tag,
}

/// What an account had asked for before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Before {
    Nothing,
    TheSame,
    Another,
}

pub struct Register(File);

impl Register {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())?;
        Ok(Self(file))
    }

    /// Writes `line` unless its account has one. Whatever the answer, act on it only after [`sync`](Self::sync): a
    /// line that was found may be one that a crashed process wrote and never synced.
    pub fn enter(&mut self, line: &Line) -> io::Result<Before> {
        let place = u64::from_le_bytes(*line.account.first_chunk().expect("a tag is longer"));
        let mut first_page = 0;
        for pages in (0..LEVELS).map(|level| FIRST_LEVEL_PAGES << (2 * level)) {
            let offset = (first_page + place % pages) * PAGE_BYTES as u64;
            let page = self.read_page(offset)?;
            let lines = page.as_chunks::<LINE_BYTES>().0;
            if let Some(known) = lines.iter().find(|known| known.starts_with(&line.account)) {
                return Ok(if known.ends_with(&line.request) { Before::TheSame } else { Before::Another });
            }
            if let Some(free) = lines.iter().position(|known| *known == [0; LINE_BYTES]) {
                let bytes = [line.account, line.request];
                self.0.write_all_at(bytes.as_flattened(), offset + (free * LINE_BYTES) as u64)?;
                return Ok(Before::Nothing);
            }
            first_page += pages;
        }
        Err(io::Error::other("the day's register is full"))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    /// Beyond the file's end all is free.
    fn read_page(&self, offset: u64) -> io::Result<[u8; PAGE_BYTES]> {
        let (mut page, mut filled) = ([0; PAGE_BYTES], 0);
        while filled < PAGE_BYTES {
            match self.0.read_at(&mut page[filled..], offset + filled as u64)? {
                0 => break,
                count => filled += count,
            }
        }
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use protocol::Hash;

    use super::*;

    fn line(account: u32, request: u8) -> Line {
        Line { account: *Hash::of(&account.to_le_bytes()).0.first_chunk().unwrap(), request: [request; 16] }
    }

    #[test]
    fn every_account_is_remembered_on_every_level_and_after_reopening() {
        const ACCOUNTS: u32 = 200_000;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("day");
        for (request, before) in [(1, Before::Nothing), (2, Before::Another), (1, Before::TheSame)] {
            let mut register = Register::open(&path).unwrap();
            (0..ACCOUNTS)
                .for_each(|account| assert_eq!(register.enter(&line(account, request)).unwrap(), before));
        }
        assert!(path.metadata().unwrap().len() <= 4 * LINE_BYTES as u64 * u64::from(ACCOUNTS));
    }

    /// A power cut may keep any part of what was not synced.
    #[test]
    fn losing_lines_that_were_not_synced_hides_none_that_were() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("day");
        let enter = |accounts: std::ops::Range<u32>, request| -> Vec<_> {
            let mut register = Register::open(&path).unwrap();
            accounts.map(|account| register.enter(&line(account, request)).unwrap()).collect()
        };
        enter(0..1_900, 1);
        enter(1_900..12_000, 2);
        let mut bytes = std::fs::read(&path).unwrap();
        let unsynced = bytes.chunks_mut(LINE_BYTES).filter(|line| line.ends_with(&[2; 16]));
        unsynced.step_by(3).for_each(|line| line.fill(0));
        std::fs::write(&path, bytes).unwrap();

        let granted = enter(1_900..12_000, 3);
        assert!(enter(0..1_900, 1).iter().all(|before| *before == Before::TheSame));
        enter(12_000..20_000, 1);
        for (first, again) in granted.into_iter().zip(enter(1_900..12_000, 3)) {
            assert!(first != Before::Nothing || again == Before::TheSame);
        }
    }

    #[test]
    fn a_file_of_rubbish_is_written_around() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("day");
        std::fs::write(&path, vec![0xa5; 100_001]).unwrap();
        let mut register = Register::open(&path).unwrap();
        for before in [Before::Nothing, Before::TheSame] {
            (0..1000).for_each(|account| assert_eq!(register.enter(&line(account, 1)).unwrap(), before));
        }
    }
}
