//! Copying chunks from the other keepers. A keeper is not ready until it has those that the issuer's register names, so all can be
//! replaced in turn while no issuer runs. The issuer has signed that list, so a lying peer can add nothing to it.

use std::{sync::Arc, time::Duration};

use register::{Name, Server, Status};
use tokio::time::sleep;
use transport::PlainText;
use witness_client::{ChunkName, Error, Keeper, KeeperSetup, Manifest};

use super::{Chunks, NO_SUCH_CHUNK, names};

const SUBJECT: &str = "missing chunks";
const JOINING: &str = "it has not copied the other keepers' registers since it started";
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// Says at once that the keeper is not ready, and returns the task that ends that.
pub(super) fn start(
    chunks: Arc<Chunks>,
    setup: &KeeperSetup,
    registers: Server,
) -> impl Future<Output = ()> + use<> {
    let seats = setup.seats.iter().filter(|seat| seat.key != setup.key && seat.address != "none");
    let peers =
        Vec::from_iter(seats.map(|it| Keeper::new(it.client(PlainText::Refused), it, setup.log.clone())));
    chunks.problems.set(SUBJECT, (!setup.may_have_old_peers).then(|| JOINING.into()));
    async move {
        while registers.status() != Status::Ready {
            sleep(RETRY_PAUSE).await;
        }
        // Only a new ballot names new chunks. One may have been put here just before this disk was lost.
        let mut copied = None;
        loop {
            let ballot = Some(registers.stored_state(Name::ISSUER).voted().map(|vote| vote.ballot));
            if ballot != copied {
                match refill(&chunks, &peers, &registers).await {
                    Ok(0) => {
                        chunks.problems.set(SUBJECT, None);
                        copied = ballot;
                    }
                    _ if copied.is_some() => {}
                    Ok(count) => chunks.problems.set(
                        SUBJECT,
                        Some(format!("it waits for {count} more chunks from the other keepers")),
                    ),
                    Err(why) => chunks
                        .problems
                        .set(SUBJECT, Some(format!("it cannot copy the issuer's chunks: {why}"))),
                }
            }
            sleep(CHECK_EVERY).await;
        }
    }
}

/// Returns how many it still lacks, apart from those that every peer says that it lacks too.
async fn refill(chunks: &Chunks, peers: &[Keeper], registers: &Server) -> anyhow::Result<usize> {
    let entries = registers.entries(Name::ISSUER)?;
    let mut wanted =
        Vec::from_iter(entries.iter().filter_map(|it| Manifest::of_entry(it)).flat_map(|it| it.chunks));
    if wanted.is_empty() {
        return Ok(0);
    }
    let held = names(chunks.store().await?);
    wanted.retain(|name| !held.contains(name));
    let (mut answering, mut awaited) = (peers.to_vec(), 0);
    for name in wanted {
        match fetch(&mut answering, name).await {
            Some(bytes) => chunks.keep(name.run, bytes).await?,
            None => awaited += usize::from(answering.len() < peers.len()),
        }
    }
    Ok(awaited)
}

/// It drops each peer that fails, so that a slow one costs one timeout and not thousands.
async fn fetch(peers: &mut Vec<Keeper>, name: ChunkName) -> Option<transport::Bytes> {
    for place in (0..peers.len()).rev() {
        match peers[place].chunk(name).await {
            Ok(bytes) => return Some(bytes),
            Err(Error::Refused(problem)) if problem.code == NO_SUCH_CHUNK => {}
            Err(_) => drop(peers.remove(place)),
        }
    }
    None
}
