//! Sending a checkpoint to a replica that is too far behind for the log.
//!
//! The leader lists the parts, the learner says which it wants, and those follow in chunks. Each side
//! seals under its own key. What is skipped goes by role alone, never by contents (A13).

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::SnapshotResponse;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::wire::Wire;
use super::{refused, within};
use crate::StateMachine;
use crate::appendix::Appendix;
use crate::disk::checkpoint::{Manifest, Outline, Progress, SnapshotStore};
use crate::node::Member;
use crate::raft::{LogId, Types, Vote};
use crate::store::{Store, blocking, snapshot};

pub(super) const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);

/// For the learner to finish a checkpoint of its own, or to sync ours. The transfer is cancelled
/// sooner if the learner falls silent, because the leader then removes it.
pub(super) const WORK_TIMEOUT: Duration = Duration::from_secs(120);

/// Chunks between the disk and the network.
const CHUNKS_IN_HAND: usize = 4;

#[derive(Serialize, Deserialize)]
struct Offer {
    progress: Progress,
    /// How many outlines follow, each in a message of its own, since together they may not fit in one.
    parts: usize,
    before_alarm: Appendix<LogId>,
}

pub(crate) async fn send<S: StateMachine>(
    mut wire: Wire,
    store: &Store<S>,
    vote: Vote,
    manifest: Arc<Manifest>,
) -> io::Result<SnapshotResponse<Types>> {
    let _sending = store.sending.read().await;
    wire.writer.queue(&vote)?;
    send_parts(&mut wire, store, manifest).await?;
    within(WORK_TIMEOUT, wire.reader.receive()).await
}

pub(super) async fn send_parts<S: StateMachine>(
    wire: &mut Wire,
    store: &Store<S>,
    manifest: Arc<Manifest>,
) -> io::Result<()> {
    let (progress, before_alarm) = (manifest.progress.clone(), Appendix(manifest.progress.before_alarm));
    wire.writer.queue(&Offer { progress, parts: manifest.parts.len(), before_alarm })?;
    for part in &manifest.parts {
        if !wire.writer.queue(&part.outline)? {
            within(CHUNK_TIMEOUT, wire.writer.flush()).await?;
        }
    }
    within(CHUNK_TIMEOUT, wire.writer.flush()).await?;
    let wanted: Vec<bool> = within(WORK_TIMEOUT, wire.reader.receive()).await?;

    let (chunks, mut read) = mpsc::channel(CHUNKS_IN_HAND);
    let site = store.site.clone();
    let reading = blocking(move || {
        let mut parts =
            manifest.parts.iter().zip(wanted).filter(|(_, wanted)| *wanted && !chunks.is_closed());
        let pass_on = |chunk: &[u8]| chunks.blocking_send(Bytes::copy_from_slice(chunk)).is_ok();
        let read = parts.try_for_each(|(part, _)| part.read(&site.folder, pass_on));
        read.map_err(|error| site.alarm.raise(format_args!("reading its checkpoint failed ({error})")))
    });
    let writing = async {
        while let Some(chunk) = read.recv().await {
            within(CHUNK_TIMEOUT, wire.writer.send(&chunk)).await?;
        }
        Ok(())
    };
    tokio::try_join!(reading, writing).map(drop)
}

pub(crate) async fn receive<S: StateMachine>(mut wire: Wire, member: &Member<S>) -> io::Result<()> {
    let vote: Vote = within(CHUNK_TIMEOUT, wire.reader.receive()).await?;
    let manifest = receive_parts(&mut wire, &member.store).await?;

    // Only now, with the checkpoint durable, may Raft drop the log that it replaces (F3).
    member.store.adopt(&manifest);
    member.store.log.note_membership(member.target.id, manifest.progress.membership.membership());
    let response =
        member.raft.install_full_snapshot(vote, snapshot(manifest)).await.map_err(io::Error::other)?;
    within(CHUNK_TIMEOUT, wire.writer.send(&response)).await
}

/// Returns once the checkpoint is durable.
pub(super) async fn receive_parts<S: StateMachine>(
    wire: &mut Wire,
    store: &Arc<Store<S>>,
) -> io::Result<Arc<Manifest>> {
    let Offer { progress, parts: count, before_alarm } = within(CHUNK_TIMEOUT, wire.reader.receive()).await?;
    let progress = Progress { before_alarm: before_alarm.0, ..progress };
    let mut parts = Vec::<Outline>::new();
    while parts.len() < count {
        parts.push(within(CHUNK_TIMEOUT, wire.reader.receive()).await?);
    }
    for part in &parts {
        S::prepare_for_part(&store.site.context, &part.role).await?;
    }
    let (want, wanted) = oneshot::channel();
    let (chunks, received) = mpsc::channel(CHUNKS_IN_HAND);
    let outlines = parts.clone();
    let shelving = store.shelve(move |shelf| shelve(shelf, progress, outlines, want, received));
    let fetching = async {
        let wanted = wanted.await.map_err(|_| refused())?;
        within(CHUNK_TIMEOUT, wire.writer.send(&wanted)).await?;
        for (outline, _) in parts.iter().zip(wanted).filter(|(_, wanted)| *wanted) {
            for length in outline.chunk_lengths() {
                let chunk: Bytes = within(CHUNK_TIMEOUT, wire.reader.receive()).await?;
                if chunk.len() != length || chunks.send(chunk).await.is_err() {
                    return Err(refused());
                }
            }
        }
        Ok(())
    };
    let (manifest, ()) = tokio::try_join!(shelving, fetching)?;
    manifest.ok_or_else(refused)
}

/// Returns `None` if the transfer breaks off.
fn shelve(
    shelf: &mut SnapshotStore,
    progress: Progress,
    outlines: Vec<Outline>,
    want: oneshot::Sender<Vec<bool>>,
    mut chunks: mpsc::Receiver<Bytes>,
) -> io::Result<Option<Arc<Manifest>>> {
    let find = shelf.finder();
    let held: Vec<_> = outlines.iter().map(|outline| find(&outline.role, outline.frozen)).collect();
    _ = want.send(held.iter().map(Option::is_none).collect());
    let mut parts = Vec::new();
    for (outline, held) in outlines.into_iter().zip(held) {
        if let Some(held) = held {
            parts.push(held);
            continue;
        }
        let lengths = outline.chunk_lengths();
        let mut writer = shelf.begin_part(outline.role, outline.frozen)?;
        for _ in lengths {
            let Some(chunk) = chunks.blocking_recv() else { return Ok(None) };
            writer.write(&chunk)?;
        }
        parts.push(shelf.finish_part(writer)?);
    }
    shelf.commit(Manifest { progress, parts }).map(Some)
}
