//! Each proposer copies the blobs that a peer has and it lacks, and slowly reads its own to find any that have rotted.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use tokio::{sync::watch, time::sleep};

use super::{
    remote::{fetch_from, names_at},
    shelves::Shelves,
    store::BlobStore,
};
use crate::{
    election::{elector::Elector, succession::Succession},
    peers::Peer,
};

const COMPARE_EVERY: Duration = Duration::from_secs(1);
/// The same until the first comparison, for which the proposer is not ready.
const FIRST_COMPARE_AFTER: Duration = Duration::from_millis(50);
const SCRUB_BYTES_PER_SECOND: u64 = 1 << 20;
const SCRUB_PAUSE: Duration = Duration::from_secs(600);

/// How far the copying has come since this proposer started.
#[derive(Default)]
pub(crate) struct Repair {
    has_peers_blobs: AtomicBool,
    has_all_blobs: AtomicBool,
    problem: watch::Sender<Option<String>>,
}

impl Repair {
    /// Whether it has had the blobs of most proposers, and so may serve.
    pub fn has_peers_blobs(&self) -> bool {
        self.has_peers_blobs.load(Relaxed)
    }

    /// Whether it has had those of all, so that another disk may be lost.
    pub fn has_all_blobs(&self) -> bool {
        self.has_all_blobs.load(Relaxed)
    }

    /// Why it cannot copy them now, in words.
    pub fn problem(&self) -> Option<String> {
        self.problem.borrow().clone()
    }

    /// Runs for as long as the proposer does.
    pub async fn keep_copying(
        &self,
        shelves: &Shelves,
        elector: &Elector,
        succession: &Succession,
    ) -> Infallible {
        while !elector.standing().is_in_touch {
            sleep(FIRST_COMPARE_AFTER).await;
        }
        loop {
            succession.until_in_place().await;
            let peers = elector.heard_peers();
            let (mut is_whole, mut problem) = (elector.is_majority(1 + peers.len()), None);
            // Our own disk may be an old copy, and among five so may a peer's.
            let hears_all = peers.len() == elector.peers.len();
            for peer in peers {
                let copied = tokio::select! {
                    copied = copy_from(peer, shelves) => copied,
                    () = falls_silent(elector, peer) => Ok(false),
                };
                is_whole &= copied == Ok(true);
                problem = problem.or(copied.err().map(|error| format!("it cannot store blobs: {error}")));
            }
            self.has_peers_blobs.fetch_or(is_whole, Relaxed);
            self.has_all_blobs.fetch_or(is_whole && hears_all, Relaxed);
            self.problem.send_replace(problem);
            sleep(if self.has_all_blobs.load(Relaxed) { COMPARE_EVERY } else { COMPARE_EVERY / 4 }).await;
        }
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

async fn falls_silent(elector: &Elector, peer: &Peer) {
    while elector.heard_peers().iter().any(|heard| heard.rank == peer.rank) {
        sleep(COMPARE_EVERY).await;
    }
}

pub(crate) async fn keep_scrubbing(store: &BlobStore) {
    let shelves = &store.shelves;
    loop {
        sleep(SCRUB_PAUSE).await;
        for name in shelves.list().1 {
            let bytes = match shelves.get(name).await {
                Ok(blob) => blob.map_or(0, |blob| blob.len() as u64),
                // One that cannot be read is still listed, so no comparison would bring it.
                Err(_) => {
                    if let Some(blob) = store.fetch(name).await {
                        _ = shelves.put(name.0, blob).await;
                    }
                    0
                }
            };
            sleep(Duration::from_millis(100 + 1000 * bytes / SCRUB_BYTES_PER_SECOND)).await;
        }
    }
}
