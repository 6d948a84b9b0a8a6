//! Finding damage to the files at rest, and mending it.
//!
//! A frozen part is written once, and may not be read again for weeks. The first to read it would often be the transfer that
//! refills another machine, just when the group can least spare a disk. So each replica reads all its parts over and over,
//! slowly. One that does not verify is fetched again from a peer. The log and the standing stay, so the disk never counts as lost.
//!
//! The log and the manifest are otherwise read only at a start. They are in memory too, and are mended from there.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep};

use super::Node;
use crate::StateMachine;
use crate::disk::checkpoint::StoredPart;
use crate::disk::wal;
use crate::ids::MachineId;
use crate::net::calls::{Answer, Request};
use crate::store::{Store, blocking};

/// At this pace, and with its rest, a pass over 16 GiB takes under an hour.
const BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const PAUSE_PER_PART: Duration = Duration::from_millis(2);
/// The rest after a pass is this many times as long as the pass, and at least [`SHORTEST_REST`].
const REST_FACTOR: u32 = 4;
const SHORTEST_REST: Duration = Duration::from_secs(10);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn scrub<S: StateMachine>(node: &Arc<Node<S>>) -> Infallible {
    let mut rest = SHORTEST_REST;
    loop {
        sleep(rest).await;
        let began = Instant::now();
        // The checkpoint is not held meanwhile, which would keep its files. A part that moves is met in the next pass.
        for place in 0.. {
            let Some(store) = node.store().filter(|store| store.is_caught_up()) else { break };
            let Some(part) = store.newest_checkpoint().and_then(|it| it.parts.get(place).cloned()) else {
                break;
            };
            let pause = pause_after(part.outline.length);
            check(node, store, part).await;
            sleep(pause).await;
        }
        if let Some(store) = node.store().filter(|store| store.is_caught_up()) {
            _ = store.shelve(|shelf| shelf.scrub_manifest()).await;
        }
        scrub_log(node).await;
        rest = SHORTEST_REST.max(REST_FACTOR * began.elapsed());
    }
}

async fn scrub_log<S: StateMachine>(node: &Node<S>) {
    for place in 0.. {
        let Some(store) = node.store().filter(|store| store.is_caught_up()) else { return };
        let folder = store.site.folder.clone();
        // The first reading may only have met a write or a purge.
        let verify =
            move || wal::verify_on_disk(&folder, place).or_else(|_| wal::verify_on_disk(&folder, place));
        match blocking(verify).await {
            Ok(Some(length)) => sleep(pause_after(length as u64)).await,
            Ok(None) => return,
            Err(error) => {
                tracing::warn!(
                    "this replica's log is damaged ({error}), and is written anew; check its disk"
                );
                _ = store.mend_log();
                return;
            }
        }
    }
}

fn pause_after(bytes: u64) -> Duration {
    PAUSE_PER_PART + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}

/// The frozen part `role`, for a peer whose own copy is damaged. If ours is too, our own pass will find that.
pub(crate) async fn part_for_peer<S: StateMachine>(node: &Node<S>, role: String) -> Option<Bytes> {
    let store = node.store().filter(|store| store.is_caught_up())?;
    let manifest = store.newest_checkpoint()?;
    let part = manifest.parts.iter().find(|part| part.outline.frozen && part.outline.role == role)?.clone();
    blocking(move || part.load(&store.site.folder)).await.ok()
}

async fn check<S: StateMachine>(node: &Arc<Node<S>>, store: Arc<Store<S>>, part: StoredPart) {
    let (folder, read) = (store.site.folder.clone(), part.clone());
    let Err(error) = blocking(move || read.verify_on_disk(&folder)).await else { return };
    // A newer checkpoint may have deleted it.
    let Some(holder) = store.newest_checkpoint().filter(|it| it.parts.iter().any(|it| it.is(&part))) else {
        return;
    };
    let (checkpointed, role) = (holder.progress.applied, part.outline.role.clone());
    drop(holder);
    tracing::warn!("the part {role:?} of this replica's checkpoint is damaged ({error}); check its disk");
    if !part.outline.frozen {
        // Every checkpoint writes it anew, but there is none to take until something more has been applied.
        let applied = store.progress.borrow().applied;
        if applied > checkpointed {
            store.checkpoint_wanted.fetch_max(applied.next_index(), Ordering::Relaxed);
        }
        return;
    }
    for peer in (0..node.peers.machines.len() as MachineId).filter(|peer| *peer != node.peers.me) {
        if let Ok(Answer::Reply(bytes)) = node.call(peer, Request::Part(role.clone()), FETCH_TIMEOUT).await {
            if store.mend(part, bytes).await.is_ok() {
                tracing::info!("the part {role:?} has been mended from {}", node.peers.name(peer));
            }
            return;
        }
    }
}
