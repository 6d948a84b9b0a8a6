//! A proposer's copy of the committed state on its own disk.
//!
//! No commit waits for it, and it may be short, old or missing. It spares a start the copying of the whole log, and refills
//! keepers that have all lost theirs. For that, the holder signs no entry until its own copy is synced.

use std::{fs::File, io::Write, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use configuration::{History, NeedsBridge, Unreadable};
use platform::{DataFolder, read_if_present, replace_file};
use tlog::{Checkpoint, Hash};
use tokio::{sync::watch, task::spawn_blocking, time::timeout};

use crate::{
    Config,
    election::elector::Elector,
    log::{head::Head, local::LocalLog, state::State},
};

/// Each entry's leaf hash and bytes in turn, in postcard. The head's version is this file's too.
const ENTRIES: &str = "entries";
const FOLDER: &str = "log";
const HEAD: &str = "head";
const HANGS_AFTER: Duration = Duration::from_secs(5);

pub(crate) struct Cache {
    folder: DataFolder,
    /// Of the entries in the file, unless it must be written anew.
    entries: Option<Checkpoint>,
    head: Head,
}

/// What the disk lacks.
struct Unwritten {
    /// Whether `entries` are all of them, or follow those in the file.
    is_whole: bool,
    entries: Vec<Bytes>,
    end: Checkpoint,
    head: Head,
}

impl Cache {
    /// Gives an empty `state` all that comes before any damage. It blocks.
    pub fn open(config: &Config, state: &mut State) -> Result<Self> {
        let folder = DataFolder::claim(config.folder.join(FOLDER), &config.trust.deployment)?;
        let head = folder.load(HEAD)?.map(|bytes| Head::from_bytes(&bytes)).transpose()?.unwrap_or_default();
        let file = read_if_present(&folder.path().join(ENTRIES))?.unwrap_or_default();
        state.splice(0, parse(&file));
        state.adopt(&head);
        // What was read may have a torn end, or be only in the kernel's memory after a sync that failed.
        Ok(Self { folder, entries: None, head })
    }

    /// Writes each change. It returns only if the disk fails.
    pub async fn keep_writing(mut self, log: &LocalLog, elector: &Elector, disk: &Disk) -> Result<()> {
        loop {
            let unwritten = log.wait_for_copy(|state| self.lacks(state)).await;
            let end = unwritten.end.clone();
            let mut writing = spawn_blocking(move || self.write(unwritten).map(|()| self));
            let written = match timeout(HANGS_AFTER, &mut writing).await {
                Ok(written) => written,
                Err(_) => {
                    let mut duty = elector.duty("write to its disk");
                    duty.give_up("it hangs");
                    disk.0.send_modify(|it| it.hangs = true);
                    writing.await
                }
            };
            self = written?.context("the ledger has stopped; check its disk, then start it again")?;
            disk.0.send_replace(Progress { synced: Some(end), hangs: false });
        }
    }

    fn lacks(&self, state: &State) -> Option<Unwritten> {
        let from = self.entries.as_ref().filter(|written| state.holds(written)).map(|written| written.size);
        (from != Some(state.tree.size()) || self.head != state.head).then(|| Unwritten {
            is_whole: from.is_none(),
            entries: state.catalog.entries()[from.unwrap_or(0) as usize..].to_vec(),
            end: state.checkpoint(),
            head: state.head.clone(),
        })
    }

    fn write(&mut self, Unwritten { is_whole, entries, end, head }: Unwritten) -> Result<()> {
        let path = self.folder.path().join(ENTRIES);
        if is_whole {
            replace_file(path, &records(&entries))?;
        } else if !entries.is_empty() {
            let mut file = File::options().append(true).open(path)?;
            file.write_all(&records(&entries))?;
            file.sync_data()?;
        }
        if head != self.head {
            self.folder.store(HEAD, &head.to_bytes())?;
        }
        (self.entries, self.head) = (Some(end), head);
        Ok(())
    }
}

/// Fails if the configuration in the replica's folder has a Raft group or the settings of release 0.1. It only reads.
///
/// A copy that is damaged or cut short may end before the migration did. It passes, and the keepers' copy is judged instead.
pub fn require_bridged(config: &Config) -> Result<(), NeedsBridge> {
    let folder = config.folder.join(FOLDER);
    let head = platform::load_checked(&folder.join(HEAD)).ok().flatten();
    let published = head.and_then(|bytes| Head::from_bytes(&bytes).ok()?.published);
    let entries = parse(&std::fs::read(folder.join(ENTRIES)).unwrap_or_default());
    if published.is_none_or(|published| published.size > entries.len() as u64) {
        return Ok(());
    }
    let (key, mut history) = (configuration::Key::new(config.peer_seed.bytes()), History::default());
    for bytes in entries {
        if let Ok(entry) = protocol::decode(&bytes) {
            history.apply(&key, Hash::leaf(&bytes), &entry);
        }
    }
    match history.require_readable() {
        Err(Unreadable::Older(why)) => Err(why),
        _ => Ok(()),
    }
}

/// How the writing goes.
#[derive(Default)]
pub(crate) struct Disk(watch::Sender<Progress>);

#[derive(Default)]
struct Progress {
    synced: Option<Checkpoint>,
    hangs: bool,
}

impl Disk {
    pub fn hangs(&self) -> bool {
        self.0.borrow().hangs
    }

    /// Waits until the first `size` entries are on this proposer's disk.
    pub async fn until_synced(&self, log: &LocalLog, size: u64) {
        let covers = |synced: &Checkpoint| synced.size >= size && log.read_copy(|state| state.holds(synced));
        _ = self.0.subscribe().wait_for(|disk| disk.synced.as_ref().is_some_and(covers)).await;
    }
}

fn records(entries: &[Bytes]) -> Vec<u8> {
    Vec::from_iter(entries.iter().map(|entry| protocol::encode(&(Hash::leaf(entry), entry)))).concat()
}

fn parse(mut file: &[u8]) -> Vec<Bytes> {
    let next = || {
        let ((hash, entry), rest): ((Hash, Bytes), _) = postcard::take_from_bytes(file).ok()?;
        file = rest;
        (Hash::leaf(&entry) == hash).then_some(entry)
    };
    std::iter::from_fn(next).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_cut_or_changed_anywhere_gives_exactly_the_entries_before_that_place() {
        let entries = ["first", "2", "the third"].map(Bytes::from);
        let file = records(&entries);
        assert_eq!(parse(&file), entries);
        for at in 0..file.len() {
            let whole = (1..=3).filter(|count| records(&entries[..*count]).len() <= at).count();
            let mut changed = file.clone();
            changed[at] ^= 1;
            assert_eq!(parse(&changed), entries[..whole]);
            assert_eq!(parse(&file[..at]), entries[..whole]);
        }
    }
}
