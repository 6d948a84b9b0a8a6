//! The leader makes the releases that its group coordinates.
//!
//! Each pass does whatever the state and the ledger say is undone, so a new leader needs no handover:
//! **draft** and commit the numbers, **log** their hash, and **publish** them if the ledger charged that entry.
//! A large job's draft can take minutes, so those are made in a loop of their own, and hold nothing else up.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, future::try_join_all, stream};
use ledger_client::Shelf;
use protocol::{CheckedKey, Entry, decode};
use tokio::{
    sync::{Mutex, Notify, mpsc},
    task::spawn_blocking,
};

use crate::{
    draft::Drawn,
    node::{Node, Setback},
    partial,
    scratch::ScratchFile,
    state::{Charged, Chunk, Command, Due},
};

/// Releases that are worked on side by side.
const AT_ONCE: usize = 8;
/// A large draft is committed in pieces, so that uploads can pass between them.
const PIECE_BYTES: usize = 1 << 20;
/// A large job's cells are sorted in this much memory, and on disk if there are more.
const SORT_MEMORY_BYTES: usize = 32 << 20;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Runs until dropped, which is when this replica stops leading.
pub(crate) async fn release(node: &Node) {
    let (large_is_due, sorting) = (Notify::new(), Mutex::new(()));
    let due = || node.replica.read(|state| state.releases_due(node.group));
    let draft_small_jobs = || async {
        let (small, large): (Vec<_>, Vec<_>) = due()?.into_iter().partition(|due| due.job.is_small());
        if !large.is_empty() {
            large_is_due.notify_one();
        }
        each(small, |due| draft_small(node, due)).await
    };
    let quick_pass = || async {
        let (drafted, logged, published) =
            (draft_small_jobs().await, log_all(node).await, publish_all(node).await);
        drafted.and(logged).and(published)
    };
    let slow_pass = || async {
        let large = due()?.into_iter().filter(|due| !due.job.is_small());
        each(large.collect(), |due| draft_large(node, due, &sorting)).await
    };
    tokio::join!(repeat(quick_pass, &node.news), repeat(slow_pass, &large_is_due));
}

/// Runs `pass` whenever `wake` is rung, and again after a pause if it fails.
async fn repeat<F: Future<Output = Result<(), Setback>>>(pass: impl Fn() -> F, wake: &Notify) {
    let mut pause = FIRST_PAUSE;
    loop {
        match pass().await {
            Ok(()) => {
                pause = FIRST_PAUSE;
                // Work can also come unannounced: with the time alone, or by a command that was applied late.
                let _ = tokio::time::timeout(LONGEST_PAUSE, wake.notified()).await;
            }
            Err(why) => {
                if pause < LONGEST_PAUSE && 2 * pause >= LONGEST_PAUSE {
                    tracing::warn!("a release is delayed, and will be tried until it works: {why}");
                }
                tokio::time::sleep(pause).await;
                pause = LONGEST_PAUSE.min(2 * pause);
            }
        }
    }
}

async fn draft_small(node: &Node, due: Due) -> Result<(), Setback> {
    let tables = partials(node, &due).await?;
    let keys = due.keys.clone();
    let drawn = spawn_blocking(move || Drawn::of_tables(&due.job, &due.release(), &tables)).await??;
    commit(node, drawn, &keys).await
}

/// Streams every key's chunks to a thread that sorts them. Only one sort runs at a time, to bound memory and disk.
async fn draft_large(node: &Node, due: Due, sorting: &Mutex<()>) -> Result<(), Setback> {
    let lists = partials(node, &due).await?;
    let lists = lists.iter().map(|list| decode(list)).collect::<Result<Vec<Vec<Chunk>>, _>>()?;
    let _turn = sorting.lock().await;

    let (keys, release) = (due.keys.clone(), (due.job.id(), due.slots));
    let bytes = lists.iter().flatten().map(|chunk| chunk.length as u64).fold(0, u64::saturating_add);
    let (wanted, (fetched, mut received)) = (Arc::new(()), mpsc::channel(1));
    let mut scratch = ScratchFile::new(node.folder.clone(), SORT_MEMORY_BYTES, Arc::downgrade(&wanted));
    let sort = spawn_blocking(move || {
        let chunks = std::iter::from_fn(|| received.blocking_recv());
        Drawn::of_cells(&due.job, &due.release(), bytes, chunks, &mut scratch)
    });
    let keys = &keys;
    let fetch = async move {
        for (key, chunk) in
            keys.iter().zip(&lists).flat_map(|(key, list)| list.iter().map(move |it| (key, it)))
        {
            // The sort stops listening if it has failed, or if the release is too large.
            let Ok(room) = fetched.reserve().await else { break };
            room.send(partial::fetch(node, key, release, Some(chunk.name)).await?);
        }
        Ok::<_, Setback>(())
    };
    let (fetching, drawn) = tokio::join!(fetch, sort);
    fetching?;
    commit(node, drawn??, keys).await?;
    node.news.notify_one();
    Ok(())
}

async fn partials(node: &Node, due: &Due) -> Result<Vec<Bytes>, Setback> {
    try_join_all(due.keys.iter().map(|key| partial::fetch(node, key, (due.job.id(), due.slots), None))).await
}

async fn commit(node: &Node, drawn: Drawn, keys: &[Arc<CheckedKey>]) -> Result<(), Setback> {
    let draft = drawn.attest(keys, |data| node.hardware.quote(data))?;
    let pieces: Vec<_> = draft.pieces(PIECE_BYTES).collect();
    // Commit point, at the last piece. Crash earlier: nothing has left, and the noise is drawn afresh. Crash
    // later: every leader goes on with these same bytes.
    for piece in pieces {
        node.replica.propose(Command::Draft(piece)).await?;
    }
    Ok(())
}

async fn log_all(node: &Node) -> Result<(), Setback> {
    let entries: Vec<_> =
        node.replica.read(|state| state.unlogged_releases().map(Entry::Release).collect())?;
    if !entries.is_empty() {
        node.ledger.append(&entries).await?;
    }
    Ok(())
}

async fn publish_all(node: &Node) -> Result<(), Setback> {
    each(node.replica.read(|state| state.charged_releases())?, |charged| publish(node, charged)).await
}

/// The only place where numbers leave the aggregators.
async fn publish(node: &Node, charged: Charged) -> Result<(), Setback> {
    let entry = *charged.entry();
    node.ledger.put_blob(Shelf::Private, spawn_blocking(|| charged.numbers()).await?).await?;
    node.replica.propose(Command::Published(entry)).await?;
    tracing::info!(job = %entry.job.short(), slots = %entry.slots, "released");
    Ok(())
}

/// Tries every item, even after one has failed.
async fn each<T, F>(items: Vec<T>, work: impl FnMut(T) -> F) -> Result<(), Setback>
where
    F: Future<Output = Result<(), Setback>>,
{
    stream::iter(items).map(work).buffer_unordered(AT_ONCE).collect::<Vec<_>>().await.into_iter().collect()
}
