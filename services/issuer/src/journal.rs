//! The issuer's own copy of the register. If the keepers forget, it gives them what they have lost.
//!
//! It is a file like a keeper's, whose votes are blank.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use register::{Change, Disk, List, Name, Page, Signed, Stored, Vote};
use tokio::{sync::watch, task::spawn_blocking, time::Instant};
use transport::Bytes;

use crate::Contents;

const SCRUB_EVERY: Duration = Duration::from_secs(10);

pub struct Journal {
    folder: PathBuf,
    /// `None` until the file has been [replaced](Self::replace).
    disk: Option<Disk>,
    entries: List,
    scrubbed_at: Instant,
    writing_since: watch::Sender<Option<Instant>>,
}

/// What the data folder of an issuer or of a keeper has of the register, if anything. It sets a damaged file aside.
pub fn contents_in(folder: &Path) -> Result<Option<Contents>> {
    Disk::read(folder)?.0.entries(Name::ISSUER)?.map(|entries| Contents::of(&entries)).transpose()
}

impl Journal {
    pub fn new(folder: PathBuf) -> Self {
        Self {
            folder,
            disk: None,
            entries: List::default(),
            scrubbed_at: Instant::now(),
            writing_since: watch::Sender::new(None),
        }
    }

    /// When the write that is under way began.
    pub fn writing_since(&self) -> watch::Receiver<Option<Instant>> {
        self.writing_since.subscribe()
    }

    /// Whether this process has [replaced](Self::replace) the file, and so may append to it.
    pub fn is_begun(&self) -> bool {
        self.disk.is_some()
    }

    /// Now and then reads the file through, so that damage is found while memory still has the lines.
    pub async fn finds_damage(&mut self) -> bool {
        if self.scrubbed_at.elapsed() < SCRUB_EVERY {
            return false;
        }
        self.scrubbed_at = Instant::now();
        let folder = self.folder.clone();
        self.writing_since.send_replace(Some(Instant::now()));
        let is_whole = spawn_blocking(move || Disk::is_whole(&folder)).await;
        self.writing_since.send_replace(None);
        !is_whole.unwrap_or(false)
    }

    /// Begins the file anew, at a stroke.
    pub async fn replace(&mut self, entries: Vec<Bytes>) -> Result<()> {
        (self.disk, self.entries) = (None, List::default());
        self.append(entries).await
    }

    /// Once this returns, they outlive a power cut. After an error nobody knows what the disk holds, so the issuer stops.
    pub async fn append(&mut self, entries: Vec<Bytes>) -> Result<()> {
        let from = self.entries.length();
        let previous = self.entries.hash_at(from).expect("a list has its own end");
        self.entries.extend(entries.iter().cloned());
        let value = Vote { ballot: Default::default(), end: Default::default() };
        let blank = Signed { value, signature: Default::default() };
        let changes = [Change::Vote(Name::ISSUER, blank, Page { from, previous, entries })];
        let (disk, folder) = (self.disk.take(), self.folder.clone());
        self.writing_since.send_replace(Some(Instant::now()));
        let written = spawn_blocking(move || match disk {
            Some(mut disk) => disk.append(&changes).map(|()| disk),
            None => {
                let mut stored = Stored::default();
                assert!(changes.into_iter().all(|change| stored.apply(change)), "the list begins here");
                Disk::create(&folder, &stored)
            }
        });
        self.disk = Some(written.await?.with_context(|| unusable(&self.folder))?);
        self.writing_since.send_replace(None);
        Ok(())
    }
}

pub fn unusable(folder: &Path) -> String {
    format!(
        "cannot record tokens in {}; mend or clear its disk, and the keepers will refill it",
        folder.display()
    )
}

#[cfg(test)]
mod tests {
    use id_table::Fingerprint;
    use protocol::Day;

    use super::*;

    #[tokio::test]
    async fn every_line_comes_back_but_for_those_of_a_torn_last_write() {
        let folder = tempfile::tempdir().unwrap();
        let mut journal = Journal::new(folder.path().into());
        for account in 0..600u64 {
            let mut new = Contents::default();
            new.enter(Day(5), Fingerprint { name: account.to_le_bytes(), check: [1; 6] });
            journal.append(new.entries()).await.unwrap();
        }
        let lines = || contents_in(folder.path()).unwrap().unwrap().lines().len();
        assert_eq!(lines(), 600);
        let file = std::fs::File::options().write(true).open(folder.path().join("registers")).unwrap();
        file.set_len(file.metadata().unwrap().len() - 5).unwrap();
        assert_eq!(lines(), 599);
    }
}
