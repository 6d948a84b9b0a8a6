//! The leader makes the releases that its group coordinates.
//!
//! Each pass does whatever the state and the ledger say is undone, so a new leader needs no handover:
//! **draft** and commit the numbers, **log** their hash, and **publish** them if the ledger charged that entry.

use std::time::Duration;

use futures_util::{StreamExt, future::try_join_all, stream};
use ledger_client::Shelf;
use protocol::Entry;

use crate::{
    draft::Draft,
    node::{Node, Setback},
    partial,
    state::{Charged, Command, Due},
};

/// Releases that are worked on side by side.
const AT_ONCE: usize = 8;
/// A large draft is committed in pieces, so that uploads can pass between them.
const PIECE_BYTES: usize = 1 << 20;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Runs until dropped, which is when this replica stops leading.
pub(crate) async fn release(node: &Node) {
    let mut pause = FIRST_PAUSE;
    loop {
        let (drafted, logged, published) =
            (draft_all(node).await, log_all(node).await, publish_all(node).await);
        match drafted.and(logged).and(published) {
            Ok(()) => {
                pause = FIRST_PAUSE;
                // Work can also come unannounced: with the time alone, or by a command that was applied late.
                let _ = tokio::time::timeout(LONGEST_PAUSE, node.news.notified()).await;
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

async fn draft_all(node: &Node) -> Result<(), Setback> {
    each(node.replica.read(|state| state.releases_due(node.group))?, |due| draft(node, due)).await
}

async fn draft(node: &Node, Due { job, slots, keys }: Due) -> Result<(), Setback> {
    let partials = try_join_all(keys.iter().map(|key| partial::fetch(node, key, &job, slots))).await?;
    let drawing = tokio::task::spawn_blocking(move || {
        let release = job.scheduled(slots).expect("only scheduled releases are due");
        Draft::new(&job, &release, &partials)
    });
    let pieces: Vec<_> = drawing.await??.pieces(PIECE_BYTES).collect();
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
    node.ledger.put_blob(Shelf::Private, charged.numbers()).await?;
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
