//! Reading what a replica has left in its folder, without its group.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};

use super::entries::Entries;
use crate::disk::checkpoint::{SnapshotStore, StoredPart};
use crate::disk::folder::Folder;
use crate::disk::is_damage;
use crate::disk::wal::Wal;
use crate::raft::{self, Action};
use crate::{Config, Position, StartError};

/// A replica's folder, which is locked for as long as this lives. Everything here blocks.
pub struct Stopped {
    /// How far its log goes. Of all the machines of a group, the one with the greatest has every committed command.
    pub last: Option<Position>,
    /// The encoded commands after the checkpoint, with `None` for each cold start. The last ones may not be committed.
    pub commands: Vec<Option<Bytes>>,
    parts: HashMap<String, StoredPart>,
    folder: Arc<Folder>,
}

impl Stopped {
    /// `None` if the files are damaged. A replica can still start on the folder afterwards.
    pub fn open(config: &Config) -> Result<Option<Self>, StartError> {
        let folder =
            Folder::claim(&config.folder, &crate::handle::peers(config)?.label, &config.sealing_key)?;
        unless_damaged(Self::read(Arc::new(folder), config))
            .map_err(|source| StartError::Disk { folder: config.folder.clone(), source })
    }

    /// A part of the checkpoint, unless it has none such, or that is damaged.
    pub fn part(&self, role: &str) -> io::Result<Option<Bytes>> {
        self.parts.get(role).map_or(Ok(None), |part| unless_damaged(part.load(&self.folder)))
    }

    /// Whether the commands follow a checkpoint.
    pub fn has_checkpoint(&self) -> bool {
        !self.parts.is_empty()
    }

    fn read(folder: Arc<Folder>, config: &Config) -> io::Result<Self> {
        let checkpoint = SnapshotStore::open(folder.clone())?.newest();
        let mut entries = Entries::default();
        let replay = |frame| entries.replay(frame);
        Wal::open(folder.clone(), config.checkpoint_every_bytes, 1.0, checkpoint.is_some(), replay)?;
        let applied = checkpoint.as_ref().and_then(|manifest| manifest.progress.applied);
        entries.check_follows(applied)?;
        // A checkpoint that came from the leader may have overtaken entries that lost.
        let later = || entries.since(applied.next_index()).filter(|entry| Some(entry.log_id) > applied);
        let commands = later().filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(Action::Command(bytes)) => Some(Some(bytes.clone())),
            EntryPayload::Normal(Action::ColdStart { .. }) => Some(None),
            EntryPayload::Membership(_) | EntryPayload::Blank => None,
        });
        let parts = checkpoint.iter().flat_map(|manifest| &manifest.parts);
        Ok(Self {
            last: later().next_back().map(|entry| entry.log_id).or(applied).map(raft::position),
            commands: commands.collect(),
            parts: parts.map(|part| (part.outline.role.clone(), part.clone())).collect(),
            folder,
        })
    }
}

fn unless_damaged<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if is_damage(&error) => {
            tracing::warn!("some of this replica's data cannot be used: {error}");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
