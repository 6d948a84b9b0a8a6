//! The user's state machine as one Raft id sees it.

use std::io;
use std::sync::Arc;

use futures_util::{Stream, TryStreamExt};
use openraft::RaftSnapshotBuilder;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias;

use super::{Store, blocking};
use crate::disk::checkpoint::{Manifest, Progress};
use crate::ids::NodeId;
use crate::locks::Mutex;
use crate::raft::{LogId, SnapshotMeta, StoredMembership, Types};
use crate::{Part, StateMachine};

pub(crate) type Snapshot = alias::SnapshotOf<Types, Arc<Manifest>>;

pub(crate) fn snapshot(manifest: Arc<Manifest>) -> Snapshot {
    Snapshot { meta: manifest.progress.meta(), snapshot: manifest }
}

pub(crate) struct RaftMachine<S: StateMachine> {
    pub store: Arc<Store<S>>,
    pub me: NodeId,
}

impl<S: StateMachine> RaftStateMachine<Types> for RaftMachine<S> {
    type SnapshotData = Arc<Manifest>;
    type SnapshotBuilder = Builder<S>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let progress = self.store.progress.borrow();
        Ok((progress.applied, progress.membership.clone()))
    }

    /// Runs off Raft's thread, so that a slow command or reader cannot cause an election.
    async fn apply<E>(&mut self, entries: E) -> io::Result<()>
    where
        E: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let entries: Vec<_> = entries.try_collect().await?;
        let (store, me) = (self.store.clone(), self.me);
        blocking(move || {
            store.restore()?;
            for (entry, responder) in entries {
                let reply = store.apply(Some(me), entry)?;
                if let Some(responder) = responder {
                    let encoded =
                        reply.as_ref().map(postcard::to_stdvec).transpose().map_err(io::Error::other)?;
                    responder.send(encoded.unwrap_or_default().into());
                }
            }
            Ok(())
        })
        .await?;
        self.store.note_progress(me).await
    }

    async fn get_snapshot_builder(&mut self) -> Builder<S> {
        let store = self.store.clone();
        let taken = blocking(move || store.checkpoint()).await;
        Builder { store: self.store.clone(), taken: Mutex::new(taken.ok()) }
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, manifest: Arc<Manifest>) -> io::Result<()> {
        self.store.adopt(&manifest);
        let (store, me) = (self.store.clone(), self.me);
        blocking(move || store.install(Some(me), manifest)).await?;
        let store = self.store.clone();
        tokio::task::spawn_blocking(move || store.restore());
        self.store.note_progress(me).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.newest_checkpoint().map(snapshot))
    }
}

/// A checkpoint that has been taken but not yet written.
pub(crate) struct Builder<S: StateMachine> {
    store: Arc<Store<S>>,
    taken: Mutex<Option<(Progress, Vec<Part>)>>,
}

impl<S: StateMachine> RaftSnapshotBuilder<Types> for Builder<S> {
    type SnapshotData = Arc<Manifest>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let taken = self.taken.lock().take();
        let (progress, parts) = taken.ok_or_else(|| io::Error::other("taking a checkpoint failed"))?;
        let (store, meta) = (self.store.clone(), progress.meta());
        let written = self.store.shelve(move |shelf| {
            let newest = shelf.write(progress, parts)?;
            store.adopt(&newest);
            store.note_shelved(&newest);
            Ok(newest)
        });
        // Raft reads only `meta` here. It learns of a later checkpoint from the leader when that one is installed.
        Ok(Snapshot { meta, snapshot: written.await? })
    }
}
