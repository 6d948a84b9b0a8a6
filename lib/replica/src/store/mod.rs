//! What one machine holds: its log, its checkpoint and the state that they add up to.

mod entries;
mod log;
mod machine;
mod stopped;
#[cfg(test)]
mod suite;
mod writer;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};
use tokio::sync::watch;

use self::entries::Entries;
use self::log::Log;
pub(crate) use self::log::RaftLog;
pub(crate) use self::machine::{RaftMachine, Snapshot, snapshot};
pub use self::stopped::Stopped;
use crate::alarm::Alarm;
use crate::cold_start::{Loss, Report};
use crate::disk::checkpoint::{Manifest, Progress, SnapshotStore, StoredPart};
use crate::disk::folder::Folder;
use crate::disk::is_damage;
use crate::disk::wal::Wal;
use crate::ids::{Generation, NodeId};
use crate::locks::{Mutex, RwLock};
use crate::raft::{self, Action, Entry, StoredMembership};
use crate::record::Candidate;
use crate::{Part, StateMachine};

/// What it takes to open a store.
pub(crate) struct Site<S: StateMachine> {
    pub folder: Arc<Folder>,
    pub context: S::Context,
    pub checkpoint_every_bytes: u64,
    /// See [`Wal::open`].
    pub first_segment_share: f64,
    pub alarm: Alarm,
}

pub(crate) struct Store<S: StateMachine> {
    pub site: Arc<Site<S>>,
    pub log: Arc<Log>,
    /// Changed only under the state's write lock, but readable without waiting for a command.
    pub progress: watch::Sender<Progress>,
    /// Read-locked by each transfer of a checkpoint to a peer.
    pub sending: tokio::sync::RwLock<()>,
    /// The state has asked for a checkpoint that covers at least this many entries.
    pub checkpoint_wanted: AtomicU64,
    /// How many entries the log had when the last [era](StateMachine::era) began, and when this one did.
    eras: Mutex<[u64; 2]>,
    /// How many entries it had when it was last found damaged.
    damaged_below: AtomicU64,
    state: RwLock<Owned<S>>,
    /// Whether this process has applied and synced its own admission.
    is_admitted: AtomicBool,
    /// Whether [`Owned::awaits`] is set, for those who must not wait for the state's lock.
    is_restoring: AtomicBool,
    /// Held while the state is being rebuilt.
    rebuilding: Mutex<()>,
    is_closed: AtomicBool,
    /// `None` once the store is closed.
    shelf: Arc<tokio::sync::Mutex<Option<SnapshotStore>>>,
    newest: Mutex<Option<Arc<Manifest>>>,
}

/// A stopped Raft id may still have work under way, which must not land once the next has begun.
struct Owned<S> {
    state: S,
    owner: Option<NodeId>,
    /// A checkpoint that has been installed but not yet restored. Until then `state` is an empty one, which nobody may use.
    awaits: Option<Arc<Manifest>>,
}

impl<S: StateMachine> Store<S> {
    /// Loads the folder. One that does not verify is set aside, and the store is then empty.
    pub async fn open(site: Arc<Site<S>>) -> io::Result<Arc<Self>> {
        let opened = blocking(move || match Self::load(&site) {
            Err(error) if is_damage(&error) => site.folder.set_aside(&error).and_then(|()| Self::load(&site)),
            loaded => loaded,
        });
        opened.await.map(Arc::new)
    }

    /// Sets everything aside, and returns an empty store in its place.
    pub async fn abandon(&self, reason: &'static str) -> io::Result<Arc<Self>> {
        self.is_admitted.store(false, Ordering::Release);
        self.is_closed.store(true, Ordering::Release);
        self.shelf.lock().await.take();
        self.log.close().await?;
        let folder = self.site.folder.clone();
        blocking(move || folder.set_aside(&reason)).await?;
        Self::open(self.site.clone()).await
    }

    fn load(site: &Arc<Site<S>>) -> io::Result<Self> {
        site.folder.prepare()?;
        let mut shelf = SnapshotStore::open(site.folder.clone())?;
        let checkpoint = shelf.newest();
        let mut entries = Entries::default();
        let replay = |frame| entries.replay(frame);
        let wal = Wal::open(
            site.folder.clone(),
            site.checkpoint_every_bytes,
            site.first_segment_share,
            checkpoint.is_some(),
            replay,
        )?;
        let (state, progress) = match &checkpoint {
            Some(manifest) => (Self::rebuild(site, manifest)?, manifest.progress.clone()),
            None => (S::new(&site.context), Progress::default()),
        };
        entries.check_follows(progress.applied)?;
        shelf.sweep()?;

        let store = Self {
            site: site.clone(),
            log: Arc::new(Log::start(wal, entries, site.alarm.clone())?),
            eras: Mutex::new([0, progress.applied.next_index()]),
            progress: watch::Sender::new(progress),
            sending: Default::default(),
            checkpoint_wanted: AtomicU64::new(0),
            damaged_below: AtomicU64::new(0),
            state: RwLock::new(Owned { state, owner: None, awaits: None }),
            is_admitted: AtomicBool::new(false),
            is_restoring: AtomicBool::new(false),
            rebuilding: Mutex::default(),
            is_closed: AtomicBool::new(false),
            shelf: Arc::new(Some(shelf).into()),
            newest: Mutex::new(checkpoint),
        };
        store.settle()?;
        Ok(store)
    }

    /// Gives the store to a new Raft id, or to none, with all that it holds consistent. The id must not run until the log is flushed.
    pub async fn hand_to(self: &Arc<Self>, owner: Option<NodeId>) -> io::Result<()> {
        let store = self.clone();
        blocking(move || {
            store.state.write().owner = None;
            store.settle()?;
            store.state.write().owner = owner;
            Ok(())
        })
        .await
    }

    /// Brings the log and the state up to the checkpoint, and applies what is known to be committed. It never waits
    /// for a restore, since a promise needs only the log and the checkpoint's position.
    fn settle(&self) -> io::Result<()> {
        let applied = || self.progress.borrow().applied;
        if let Some(manifest) = self.newest_checkpoint() {
            self.log.rest_on(manifest.progress.applied)?;
            if manifest.progress.applied > applied() {
                self.install(None, manifest)?;
            }
        }
        if self.is_restoring() {
            return Ok(());
        }
        let committed: Vec<_> = {
            let entries = self.log.entries();
            let unapplied = entries.since(applied().next_index());
            unapplied
                .take_while(|entry| entry.log_id.index < entries.committed.next_index())
                .cloned()
                .collect()
        };
        committed.into_iter().try_for_each(|entry| self.apply(None, entry).map(drop))
    }

    /// To be called when `me` has applied more. Raft applies what others have committed without waiting for this disk, and
    /// whoever is told that this replica has caught up may go on to lose another.
    async fn note_progress(&self, me: NodeId) -> io::Result<()> {
        if !self.is_admitted.load(Ordering::Acquire)
            && self.progress.borrow().membership.get_node(&me).is_some()
        {
            self.log.flush().await?;
            self.is_admitted.store(true, Ordering::Release);
        }
        Ok(())
    }

    /// Whether this process has applied and synced its own admission, and so all committed before it started, and has a state to read.
    pub fn is_caught_up(&self) -> bool {
        self.is_admitted.load(Ordering::Acquire) && !self.is_restoring()
    }

    pub fn is_restoring(&self) -> bool {
        self.is_restoring.load(Ordering::Acquire)
    }

    /// `None` unless it has caught up.
    pub fn read<T>(&self, look: impl FnOnce(&S) -> T) -> Option<T> {
        let owned = self.is_caught_up().then(|| self.state.read())?;
        owned.awaits.is_none().then(|| look(&owned.state))
    }

    /// What the disk has to say in a cold start.
    pub fn report(&self) -> Report {
        let mut progress = self.progress.borrow().clone();
        let (applied, entries) = (progress.applied, self.log.entries());
        // While a checkpoint is being installed, the entries that it covers are gone, and any of them may have been vital.
        if entries.purged > applied {
            (progress.last_vital, progress.before_alarm) = (entries.purged, None);
        }
        let (mut pending, mut before) = (Vec::new(), applied.map(raft::position));
        for entry in entries.since(applied.next_index()) {
            let at = raft::position(entry.log_id);
            progress.lineage.note(before.replace(at), at);
            Self::note_if_vital(&mut progress, entry);
            if let EntryPayload::Membership(later) = &entry.payload {
                pending.push(raft::roll(entry.log_id, later));
            }
        }
        let Progress { membership, lineage, last_vital, before_alarm, .. } = progress;
        Report {
            id: None,
            leads: None,
            withdrawn: false,
            written_off: Default::default(),
            last: entries.last().map(raft::position),
            committed: applied.map(raft::position),
            last_vital: last_vital.map(raft::position),
            before_alarm: before_alarm.map(raft::position),
            lineage,
            settled: membership.log_id().map(|at| raft::roll(at, membership.membership())),
            pending,
            standing: self.log.standing(),
        }
    }

    /// Has the group's [record](crate::record), if any, check this log, in which no Raft id may run meanwhile.
    pub async fn consult_record(self: &Arc<Self>, fenced_for: Option<Generation>) -> Result<(), String> {
        let (Some(consult), store) = (S::RECORD, self.clone()) else { return Ok(()) };
        let consulting = blocking(move || {
            store.restore()?;
            let owned = store.state.read();
            let applied = store.progress.borrow().applied;
            let command = |entry: &Entry| match &entry.payload {
                EntryPayload::Normal(Action::Command(bytes)) => Some(bytes.clone()),
                _ => None,
            };
            let commands = store.log.entries().since(applied.next_index()).filter_map(command).collect();
            let candidate = Candidate { commands, history: store.report().history(), fenced_for };
            Ok(consult(&owned.state, &store.site.context, candidate))
        });
        consulting.await.map_err(|error| error.to_string())?.await
    }

    fn note_if_vital(progress: &mut Progress, entry: &Entry) {
        if Self::is_vital(entry) {
            let found_most_disks_empty = matches!(
                entry.payload,
                EntryPayload::Normal(Action::ColdStart { loss: Some(Loss::Anything) })
            );
            let before = progress.last_vital.replace(entry.log_id);
            progress.before_alarm = progress.before_alarm.or(before).filter(|_| found_most_disks_empty);
        }
    }

    fn is_vital(entry: &Entry) -> bool {
        match &entry.payload {
            EntryPayload::Normal(Action::Command(bytes)) => S::is_vital(bytes),
            EntryPayload::Normal(Action::ColdStart { loss }) => loss.is_some(),
            EntryPayload::Membership(_) | EntryPayload::Blank => false,
        }
    }

    /// The last entry that is too old to keep, or may be in a damaged file.
    pub fn expired(&self) -> Option<u64> {
        self.eras.lock()[0].max(self.damaged_below.load(Ordering::Relaxed)).checked_sub(1)
    }

    /// Has the log's head written anew, and all its segments replaced by a checkpoint. Their entries are in memory.
    pub fn mend_log(&self) -> io::Result<()> {
        let entries = self.log.start_a_new_file()?;
        self.damaged_below.store(entries, Ordering::Relaxed);
        self.checkpoint_wanted.fetch_max(entries, Ordering::Relaxed);
        self.log.purge_again()
    }

    pub fn newest_checkpoint(&self) -> Option<Arc<Manifest>> {
        self.newest.lock().clone()
    }

    /// Makes a durable checkpoint the one that Raft sees, unless it already sees a later one.
    pub fn adopt(&self, manifest: &Arc<Manifest>) {
        let mut newest = self.newest.lock();
        if newest.as_ref().is_none_or(|newest| newest.progress.applied < manifest.progress.applied) {
            *newest = Some(manifest.clone());
        }
    }

    /// Replaces a damaged part of the newest checkpoint with a peer's copy.
    pub async fn mend(self: &Arc<Self>, broken: StoredPart, bytes: Bytes) -> io::Result<()> {
        let store = self.clone();
        self.shelve(move |shelf| {
            if let Some(mended) = shelf.mend(&broken, &bytes)? {
                *store.newest.lock() = Some(mended);
            }
            Ok(())
        })
        .await
    }

    /// Runs `work` in the background as the only writer of checkpoints. Its error stops the replica.
    pub async fn shelve<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&mut SnapshotStore) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (mut shelf, store) = (self.shelf.clone().lock_owned().await, self.clone());
        blocking(move || {
            let shelf = shelf.as_mut().ok_or_else(|| io::Error::other("the store is closed"))?;
            let done = work(shelf).and_then(|done| shelf.sweep().map(|()| done));
            done.map_err(|error| {
                store.site.alarm.raise(format_args!("writing a checkpoint failed ({error})"))
            })
        })
        .await
    }

    fn apply(&self, by: Option<NodeId>, entry: Entry) -> io::Result<Option<S::Reply>> {
        let mut owned = self.state.write();
        let state = owned.for_owner(by)?;
        if self.progress.borrow().applied.map(|id| id.leader_id) != Some(entry.log_id.leader_id) {
            state.leader_changed();
        }
        let mut reply = None;
        match &entry.payload {
            EntryPayload::Normal(Action::Command(bytes)) => {
                let command =
                    postcard::from_bytes(bytes).map_err(|_| io::Error::other("a command does not decode"))?;
                let era = state.era();
                let applied = state.apply(command);
                if let (Err(error), Some(_)) = (&applied, by) {
                    self.site.alarm.raise(format_args!("applying a command failed ({error})"));
                }
                reply = Some(applied?);
                if state.era() != era {
                    let mut eras = self.eras.lock();
                    *eras = [eras[1], self.log.start_a_new_file()?];
                }
                if state.take_checkpoint_request() || state.era() != era {
                    self.checkpoint_wanted.store(entry.log_id.index + 1, Ordering::Relaxed);
                }
            }
            EntryPayload::Normal(Action::ColdStart { loss }) => {
                state.cold_started(raft::position(entry.log_id).generation, loss.clone())
            }
            EntryPayload::Membership(_) | EntryPayload::Blank => {}
        }
        self.advance(|progress| {
            let (before, at) = (progress.applied.replace(entry.log_id), raft::position(entry.log_id));
            progress.lineage.note(before.map(raft::position), at);
            Self::note_if_vital(progress, &entry);
            match entry.payload {
                EntryPayload::Membership(new) => {
                    progress.membership = StoredMembership::new(progress.applied, new)
                }
                // A leader takes no command until it has committed its first entry: see `Member::commit`.
                EntryPayload::Normal(Action::Command(_)) => progress.lineage.shorten(at.generation),
                EntryPayload::Normal(Action::ColdStart { .. }) => progress.lineage.forget_old_generations(),
                EntryPayload::Blank => {}
            }
        });
        Ok(reply)
    }

    fn checkpoint(&self) -> io::Result<(Progress, Vec<Part>)> {
        loop {
            self.restore()?;
            let owned = self.state.read();
            if owned.awaits.is_none() {
                let progress = self.progress.borrow().clone();
                return Ok((progress, owned.state.checkpoint()));
            }
        }
    }

    /// Tells the state which parts of `manifest` need no longer be in memory.
    fn note_shelved(&self, manifest: &Manifest) {
        let roles = manifest.parts.iter().map(|part| part.outline.role.as_str());
        let roles: Vec<_> = roles.filter(|role| S::stays_on_disk(role)).collect();
        self.state.write().state.shelved(&roles);
    }

    /// Takes a durable checkpoint's place in the log, and drops the old state so that it need not share the memory with the new.
    ///
    /// A restore can take minutes. If Raft waited for it, this replica would answer nothing meanwhile, and the leader would
    /// purge the entries that follow the checkpoint. So only applying them waits, in [`Self::restore`].
    fn install(&self, by: Option<NodeId>, manifest: Arc<Manifest>) -> io::Result<()> {
        let mut state = S::new(&self.site.context);
        let mut owned = self.state.write();
        std::mem::swap(owned.for_owner(by)?, &mut state);
        self.is_restoring.store(true, Ordering::Release);
        self.advance(|progress| *progress = manifest.progress.clone());
        owned.awaits = Some(manifest);
        Ok(())
    }

    /// Returns once the state has been rebuilt from whatever checkpoint was installed. That depends only on the checkpoint, so it
    /// runs on across a change of owner. Its error stops the replica.
    fn restore(&self) -> io::Result<()> {
        let _rebuilding = self.rebuilding.lock();
        while self.is_restoring() {
            let Some(manifest) = self.state.read().awaits.clone() else { break };
            let state = Self::rebuild(&self.site, &manifest).inspect_err(|error| {
                // The files of a closed store have been moved away.
                if !self.is_closed.load(Ordering::Acquire) {
                    self.site.alarm.raise(format_args!("reading its checkpoint failed ({error})"));
                }
            })?;
            let mut owned = self.state.write();
            if owned.awaits.take_if(|awaited| Arc::ptr_eq(awaited, &manifest)).is_some() {
                owned.state = state;
                self.is_restoring.store(false, Ordering::Release);
            }
        }
        Ok(())
    }

    fn rebuild(site: &Site<S>, manifest: &Manifest) -> io::Result<S> {
        let state =
            S::restore(&site.context, manifest.read(&site.folder, S::stays_on_disk)?).map_err(|error| {
                io::Error::new(error.kind(), format!("its checkpoint does not restore ({error})"))
            })?;
        manifest.visit(&site.folder, S::stays_on_disk, |role, bytes| state.index_part(role, bytes))?;
        Ok(state)
    }

    fn advance(&self, change: impl FnOnce(&mut Progress)) {
        self.progress.send_modify(|progress| {
            let before = raft::members(progress.membership.membership());
            change(progress);
            let after = raft::members(progress.membership.membership());
            if before != after {
                self.log.amend_standing(|standing| standing.note_admissions(&before, &after));
            }
        });
    }
}

impl<S> Owned<S> {
    fn for_owner(&mut self, claimant: Option<NodeId>) -> io::Result<&mut S> {
        if self.owner == claimant {
            Ok(&mut self.state)
        } else {
            Err(io::Error::other("this Raft id has stopped"))
        }
    }
}

pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|_| io::Error::other("background work panicked"))?
}
