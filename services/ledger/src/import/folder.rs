//! Reading an old replica's folder: its checkpoint, and then the commands in its Raft log. The encodings here must not change.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use configuration::v0_1::Directory;
use ledger_client::Visibility;
use protocol::{GroupId, Hash, Slot, decode};
use replica::Stopped;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use zeroize::Zeroizing;

use super::{Imported, OLD_FILES, Remains};
use crate::{
    Config,
    blobs::Shelves,
    head::{Head, Published},
    quotas::{Account, Quotas},
    state::{Command, State},
};

/// A blob's name, and the hashes of its pieces.
type Pieces = ((Visibility, Hash), Vec<Hash>);

/// The checkpoint's first part. The blobs' pieces follow it.
#[derive(Serialize, Deserialize)]
struct Saved {
    entries: Vec<Bytes>,
    published: Option<Published>,
    gate: Gate,
    blobs: Vec<Pieces>,
    directory: Directory,
    clocks: BTreeMap<String, u64>,
    confirmed: u64,
    quotas: Quotas,
}

/// Whether new entries were taken.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
enum Gate {
    Unchecked,
    Open,
    Shut(String),
}

/// Those with the name of a [`Command`] mean what that does.
#[derive(Serialize, Deserialize)]
enum OldCommand {
    Append(Vec<Bytes>),
    AppendWithin(Vec<(Account, Bytes)>),
    Reserve(usize),
    AppendJob { jobs: u64, entry: Bytes },
    AppendFenced { group: GroupId, read: u64, entries: Vec<Bytes> },
    AppendPlanned { now: Slot, entries: Vec<Bytes> },
    Refill { from: u64, entries: Vec<Bytes> },
    DropEnd { from: u64, root: Hash },
    Publish(Published),
    SetGate(Gate),
    ConfirmTime(u64),
    Clock { machine: String, time: u64 },
    Store { piece: Bytes, completes: Option<Pieces> },
    Free(BTreeSet<Hash>),
    Amend(Directory),
    AmendChecked { withdrawals: u64, changes: Directory },
    Swap { previous: Hash, entries: Vec<Bytes> },
}

/// An old replica's state, replayed.
pub(crate) struct OldFolder {
    files: Stopped,
    state: State,
    is_open: bool,
    directory: Directory,
    blobs: Vec<Pieces>,
    /// Those that came after the checkpoint.
    pieces: BTreeMap<Hash, Bytes>,
}

impl OldFolder {
    /// Replays the folder on an empty `state`. `None` if there is none, or it is damaged. It blocks.
    pub fn open(config: &Config, state: State) -> Result<Option<Self>> {
        if !config.folder.join(OLD_FILES).try_exists()? {
            return Ok(None);
        }
        let Some(mut files) = Stopped::open(&replica_config(config))? else { return Ok(None) };
        let commands = std::mem::take(&mut files.commands);
        let (is_open, directory, blobs, pieces) = Default::default();
        let mut old = Self { files, state, is_open, directory, blobs, pieces };
        let unknown =
            || format!("{} is not from a release that this one can import", config.folder.display());
        if old.files.has_checkpoint() {
            let Some(saved) = old.files.part("log")? else { return Ok(None) };
            old.restore(decode(&saved).with_context(unknown)?);
        }
        for command in commands {
            match command {
                Some(bytes) => old.apply(decode(&bytes).with_context(unknown)?),
                None => old.is_open = false,
            }
        }
        Ok(Some(old))
    }

    /// Gives `shelves` the blobs, and `copy` the published entries, if they lack them. A damaged blob will come from a peer.
    pub async fn import(self, shelves: &Shelves, copy: &mut State) -> Result<Imported> {
        let old = Arc::new(self);
        for ((shelf, _), pieces) in old.blobs.iter().filter(|((shelf, name), _)| !shelves.has(*shelf, *name))
        {
            let (old, pieces) = (old.clone(), pieces.clone());
            if let Some(blob) = spawn_blocking(move || old.join(&pieces)).await?? {
                shelves
                    .put(*shelf, blob)
                    .await
                    .context("cannot import a blob: the disk needs room for a second copy of each")?;
            }
        }
        let (entries, head) =
            (Vec::from_iter(old.state.entries().range(0..u64::MAX)), old.state.head.clone());
        let (from, to) = (copy.tree.size(), old.state.published_size());
        if copy.head.serial == 0 && from <= to && old.state.holds(&copy.checkpoint()) {
            copy.splice(from, entries[from as usize..to as usize].to_vec());
            copy.adopt(&head);
        }
        let remains = Remains { position: old.files.last, head, directory: old.directory.clone() };
        Ok(Imported { remains, entries })
    }

    fn join(&self, pieces: &[Hash]) -> Result<Option<Bytes>> {
        let read = |hash| match self.pieces.get(hash) {
            Some(piece) => Ok(Some(piece.clone())),
            None => self.files.part(&format!("piece-{hash}")),
        };
        let pieces: Option<Vec<_>> = pieces.iter().map(read).collect::<Result<_, _>>()?;
        Ok(pieces.map(|pieces| pieces.concat().into()))
    }

    fn restore(&mut self, saved: Saved) {
        let Saved { entries, published, gate, blobs, directory, confirmed, quotas, .. } = saved;
        (self.is_open, self.blobs) = (gate == Gate::Open, blobs);
        self.state.splice(0, entries);
        self.state.adopt(&Head { published, confirmed, quotas, serial: 0 });
        self.amend(directory);
    }

    fn apply(&mut self, command: OldCommand) {
        use OldCommand as Old;
        let (state, is_open) = (&mut self.state, self.is_open);
        let mut append = |command| _ = is_open && state.accept(command);
        match command {
            Old::Append(entries) => append(Command::Append(entries)),
            Old::AppendWithin(entries) => append(Command::AppendWithin(entries)),
            Old::AppendJob { jobs, entry } => append(Command::AppendJob { jobs, entry }),
            Old::AppendFenced { group, read, entries } => {
                append(Command::AppendFenced { group, read, entries })
            }
            Old::AppendPlanned { now, entries } => append(Command::AppendPlanned { now, entries }),
            Old::Swap { previous, entries } => append(Command::Swap { previous, entries }),
            Old::Reserve(bytes) => _ = state.accept(Command::Reserve(bytes)),
            Old::Publish(published) => _ = state.accept(Command::Publish(published)),
            Old::ConfirmTime(time) => _ = state.accept(Command::ConfirmTime(time)),
            Old::SetGate(gate) => self.is_open = gate == Gate::Open,
            Old::Refill { from, entries } if from == state.tree.size() => {
                state.splice(from, entries);
                state.head.published = None;
            }
            Old::DropEnd { from, root } if !is_open && root == state.checkpoint().root => {
                state.splice(from, Vec::new());
                self.amend(Directory::default());
            }
            Old::Store { piece, completes } => {
                self.pieces.insert(Hash::of(&piece), piece);
                self.blobs.extend(completes);
            }
            Old::AmendChecked { withdrawals, changes }
                if withdrawals != state.config.current().withdrawals().count() as u64
                    || !self.directory.has_schema_behind(&changes) => {}
            Old::Amend(changes) | Old::AmendChecked { changes, .. } => self.amend(changes),
            Old::Refill { .. } | Old::DropEnd { .. } | Old::Clock { .. } | Old::Free(_) => {}
        }
    }

    /// Its withdrawals took effect before they were logged, and later commands were judged by them.
    fn amend(&mut self, changes: Directory) {
        self.directory.amend(changes);
        self.directory
            .withdrawals()
            .into_iter()
            .for_each(|withdrawal| self.state.config.withdraw(withdrawal));
    }
}

fn replica_config(config: &Config) -> replica::Config {
    let derive = |purpose: &[u8]| Zeroizing::new(Hash::of_parts(&[purpose, config.peer_seed.bytes()]).0);
    let (tls_client, tls_server) = platform::pinned_tls(&derive(b"tally ledger peers v1\n"));
    replica::Config {
        deployment: config.trust.deployment.clone(),
        group: "ledger".to_owned(),
        machines: config.machines.clone(),
        me: config.machine.clone(),
        folder: config.folder.clone(),
        sealing_key: derive(b"tally ledger files v1\n"),
        program: String::new(),
        tls_client,
        tls_server,
        checkpoint_every_bytes: config.checkpoint_every_bytes.unwrap_or_default(),
    }
}
