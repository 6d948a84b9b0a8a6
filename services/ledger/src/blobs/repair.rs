//! Each proposer copies the blobs that a peer has and it lacks, and slowly reads its own to find any that have rotted.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::Result;
use axum::{Router, body::Body, extract, routing::post};
use protocol::encode;
use tlog::Hash;
use tokio::time::sleep;
use transport::Problem;

use super::{Name, Shelves, fetch_from};
use crate::{
    node::Node,
    peers::{self, Peer},
};

const NAMES_PATH: &str = "/blob-names";
const NAMES_TIMEOUT: Duration = Duration::from_secs(30);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
const COMPARE_EVERY: Duration = Duration::from_secs(1);
/// The same until the first comparison, for which the proposer is not ready.
const FIRST_COMPARE_AFTER: Duration = Duration::from_millis(50);
const SCRUB_BYTES_PER_SECOND: u64 = 1 << 20;
const SCRUB_PAUSE: Duration = Duration::from_secs(600);

/// For peers: the names of all our blobs, unless theirs have the same digest.
pub(super) fn routes() -> Router<Arc<Node>> {
    let names = async |node: extract::State<Arc<Node>>, body: Body| {
        let is_same = peers::request::<Hash>(body).await? == node.shelves.digest();
        Ok::<_, Problem>(encode(&(!is_same).then(|| node.shelves.list().1)))
    };
    Router::new().route(NAMES_PATH, post(names))
}

/// The names of the peer's blobs, in order, unless they have this `digest`.
pub(super) async fn names_at(peer: &Peer, digest: Hash) -> Result<Option<Vec<Name>>> {
    // A connection that died with its machine fails only by its timeout, which must allow for a long list.
    let ask = || peer.ask(NAMES_PATH, &digest, NAMES_TIMEOUT);
    let again = async {
        sleep(ASK_AGAIN_AFTER).await;
        ask().await
    };
    tokio::select! {
        names = ask() => names,
        names = again => names,
    }
}

/// Runs for as long as the proposer does.
pub(crate) async fn keep_repairing(node: &Node) -> Infallible {
    tokio::join!(keep_copying(node), keep_scrubbing(&node.shelves), crate::lost_blobs::keep_looking(node)).0
}

async fn keep_copying(node: &Node) -> Infallible {
    while !node.standing().is_in_touch {
        sleep(FIRST_COMPARE_AFTER).await;
    }
    loop {
        _ = node.is_replaced.subscribe().wait_for(|is_replaced| !is_replaced).await;
        let peers = node.heard_peers();
        let (mut is_whole, mut problem) = (node.config.is_majority(1 + peers.len()), None);
        // Our own disk may be an old copy, and among five so may a peer's.
        let hears_all = peers.len() == node.peers.len();
        for peer in peers {
            let copied = tokio::select! {
                copied = copy_from(peer, &node.shelves) => copied,
                () = falls_silent(node, peer) => Ok(false),
            };
            is_whole &= copied == Ok(true);
            problem = problem.or(copied.err().map(|error| format!("it cannot store blobs: {error}")));
        }
        node.has_peers_blobs.fetch_or(is_whole, Relaxed);
        node.has_all_blobs.fetch_or(is_whole && hears_all, Relaxed);
        node.blob_problem.send_replace(problem);
        sleep(if node.has_all_blobs.load(Relaxed) { COMPARE_EVERY } else { COMPARE_EVERY / 4 }).await;
    }
}

/// Whether we now have all that the peer had. It fails only if our own disk does.
async fn copy_from(peer: &Peer, shelves: &Shelves) -> Result<bool, store::Error> {
    let Ok(names) = names_at(peer, shelves.digest()).await else {
        return Ok(false);
    };
    let mut is_whole = true;
    for name in names.into_iter().flatten().filter(|(shelf, hash)| !shelves.has(*shelf, *hash)) {
        match fetch_from(peer, name).await {
            Ok(blob) => shelves.put(name.0, blob).await?,
            Err(_) => is_whole = false,
        }
    }
    Ok(is_whole)
}

async fn falls_silent(node: &Node, peer: &Peer) {
    while node.heard_peers().iter().any(|heard| heard.rank == peer.rank) {
        sleep(COMPARE_EVERY).await;
    }
}

async fn keep_scrubbing(shelves: &Shelves) {
    loop {
        sleep(SCRUB_PAUSE).await;
        for name in shelves.list().1 {
            let bytes = shelves.get(name).await.ok().flatten().map_or(0, |blob| blob.len() as u64);
            sleep(Duration::from_millis(100 + 1000 * bytes / SCRUB_BYTES_PER_SECOND)).await;
        }
    }
}
