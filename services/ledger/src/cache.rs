//! A proposer's copy of the committed state on its own disk.
//!
//! No commit waits for it, and it may be short, old or missing. It spares a start the copying of the whole log, and refills
//! keepers that have all lost theirs. For that, the holder signs no entry until its own copy is synced.
//!
//! Entries go to a *journal* first, and later into [volumes](crate::archive).

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use ledger_client::Visibility;
use platform::{DataFolder, replace_file};
use tlog::{Checkpoint, Hash};
use tokio::{task::spawn_blocking, time::timeout};

use crate::{Config, head::Head, node::Node, state::State};

/// Each entry's leaf hash and bytes in turn, in postcard. The head's version is this file's too. Unless it begins with the
/// log's first entry, its name ends with the number of the one that it does begin with.
const ENTRIES: &str = "entries";
const HEAD: &str = "head";
const STOPPED: &str = "the ledger has stopped; check its disk, then start it again";
const HANGS_AFTER: Duration = Duration::from_secs(5);

pub(crate) struct Cache {
    folder: DataFolder,
    journal: PathBuf,
    /// Of the entries in the file, unless it must be written anew.
    entries: Option<Checkpoint>,
    head: Head,
}

/// What the disk lacks.
struct Unwritten {
    /// The number of the first of `entries` if they begin a new journal, and do not follow those in the file.
    first: Option<u64>,
    entries: Vec<Bytes>,
    end: Checkpoint,
    head: Head,
}

impl Cache {
    /// Gives an empty `state` all that comes before any damage. It blocks.
    pub fn open(config: &Config, state: &mut State) -> Result<Self> {
        let folder = DataFolder::claim(config.folder.join("log"), &config.trust.deployment)?;
        let head = folder.load(HEAD)?.map(|bytes| Head::from_bytes(&bytes)).transpose()?.unwrap_or_default();
        state.load(folder.path())?;
        for (first, path) in journals(folder.path())?.range(..=state.tree.size()) {
            let mut entries =
                parse(&fs::read(path).with_context(|| format!("cannot read {}", path.display()))?);
            let new = entries.split_off(entries.len().min((state.tree.size() - first) as usize));
            if state.entries().range(*first..u64::MAX).eq(entries) {
                state.splice(state.tree.size(), new);
            }
        }
        state.adopt(&head);
        // What was read may have a torn end, or be only in the kernel's memory after a sync that failed.
        Ok(Self { folder, journal: PathBuf::new(), entries: None, head })
    }

    /// Writes each change. It returns only if the disk fails.
    pub async fn keep_writing(mut self, node: &Node) -> Result<()> {
        loop {
            let unwritten = node.wait_for_copy(|state| self.lacks(state)).await;
            node.read_copy(|state| state.require_sound())?;
            let end = unwritten.end.clone();
            let mut writing = spawn_blocking(move || self.write(unwritten).map(|()| self));
            let written = match timeout(HANGS_AFTER, &mut writing).await {
                Ok(written) => written,
                Err(_) => {
                    let mut duty = node.duty("write to its disk");
                    duty.give_up("it hangs");
                    node.disk.send_modify(|disk| disk.hangs = true);
                    writing.await
                }
            };
            self = written?.context(STOPPED)?;
            node.disk.send_replace(Disk { synced: Some(end), hangs: false });
            if let Some(state) = node.read_copy(|state| state.can_be_saved().then(|| state.clone())) {
                let (folder, shelves) = (self.folder.path().to_owned(), node.shelves.clone());
                let save = move || state.save(&folder, |numbers| shelves.has(Visibility::Private, *numbers));
                let base = spawn_blocking(save).await?.context(STOPPED)?;
                node.change_copy(|state| state.shed(&base));
                self.entries = None;
            }
        }
    }

    fn lacks(&self, state: &State) -> Option<Unwritten> {
        let from = self.entries.as_ref().filter(|written| state.holds(written)).map(|written| written.size);
        (from != Some(state.tree.size()) || self.head != state.head).then(|| Unwritten {
            first: from.is_none().then(|| state.entries().on_disk()),
            entries: state.entries().range(from.unwrap_or(state.entries().on_disk())..u64::MAX).collect(),
            end: state.checkpoint(),
            head: state.head.clone(),
        })
    }

    fn write(&mut self, Unwritten { first, entries, end, head }: Unwritten) -> Result<()> {
        if let Some(first) = first {
            let name = if first == 0 { ENTRIES.into() } else { format!("{ENTRIES}{first}") };
            self.journal = self.folder.path().join(name);
            replace_file(&self.journal, &records(&entries))?;
            let others = journals(self.folder.path())?.into_values().filter(|path| *path != self.journal);
            others.into_iter().try_for_each(fs::remove_file)?;
        } else if !entries.is_empty() {
            let mut file = File::options().append(true).open(&self.journal)?;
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

/// How the writing goes.
#[derive(Default)]
pub(crate) struct Disk {
    synced: Option<Checkpoint>,
    pub hangs: bool,
}

/// Waits until the first `size` entries are on this proposer's disk.
pub(crate) async fn until_synced(node: &Node, size: u64) {
    let covers = |synced: &Checkpoint| synced.size >= size && node.read_copy(|state| state.holds(synced));
    _ = node.disk.subscribe().wait_for(|disk| disk.synced.as_ref().is_some_and(covers)).await;
}

/// By their first entries. A crash can leave two.
fn journals(folder: &Path) -> Result<BTreeMap<u64, PathBuf>> {
    let first = |path: &Path| format!("0{}", path.file_name()?.to_str()?.strip_prefix(ENTRIES)?).parse().ok();
    let paths = fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter_map(|path| Some((first(&path)?, path))).collect())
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
