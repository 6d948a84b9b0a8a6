//! The blob store: builds, models and releases, on the disks of most proposers, and soon of all (`repair`).
//!
//! A blob never changes and is never deleted, so the proposers need agree on nothing. One is **stored** once most of them have
//! it, and nobody is told that it is there before then, since its sender would drop his own copy.

mod repair;
mod shelves;
mod unstored;

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use axum::{
    Router,
    body::Body,
    extract::{self, Path},
    routing::{get, post},
};
use bytes::Bytes;
use futures_util::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use ledger_client::{MAX_BLOB_BYTES, Visibility};
use protocol::encode;
pub(crate) use repair::keep_repairing;
pub(crate) use shelves::Shelves;
use tlog::Hash;
use tokio::time::timeout;
use transport::{Method, Problem, read_body};
pub(crate) use unstored::{Lacked, unstored_releases};

use crate::{
    node::Node,
    peers::{self, Peer},
};

const LENGTH_PATH: &str = "/blob-length";
const LENGTH_TIMEOUT: Duration = Duration::from_secs(2);
/// For the largest blob, over a slow link.
pub(crate) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);

/// A blob's shelf and hash.
pub(crate) type Name = (Visibility, Hash);

/// One proposer's disk: a peer's, or else our own.
type Place<'a> = Option<&'a Peer>;

/// What the proposers have said of one blob.
#[derive(Default)]
struct Census {
    copies: usize,
    answers: usize,
    length: Option<u64>,
}

/// For peers.
pub(crate) fn routes() -> Router<Arc<Node>> {
    type Shared = extract::State<Arc<Node>>;
    let length = async |node: Shared, body| {
        Ok::<_, Problem>(encode(&node.shelves.length(peers::request(body).await?).await?))
    };
    let give = async |node: Shared, path| {
        let name = name_in(path)?;
        node.shelves.get(name).await?.ok_or_else(|| absent(name))
    };
    let take = async |node: Shared, path, body: Body| {
        let blob = read_body(body, MAX_BLOB_BYTES, TRANSFER_TIMEOUT).await?;
        Ok::<_, Problem>(node.shelves.put(name_in(path)?.0, blob).await?)
    };
    let routes =
        Router::new().route(LENGTH_PATH, post(length)).route("/blobs/{shelf}/{hash}", get(give).put(take));
    routes.merge(repair::routes())
}

/// Returns once most proposers have synced the blob.
pub(crate) async fn store(node: &Node, name: Name, blob: Bytes) -> Result<(), Problem> {
    let put = async |place: Place<'_>| match place {
        Some(peer) => peer.call(Method::PUT, &path_of(name), blob.clone(), TRANSFER_TIMEOUT).await.map(drop),
        None => Ok(node.shelves.put(name.0, blob.clone()).await?),
    };
    let (mut puts, mut copies, mut failure) = (FuturesUnordered::new(), 0, None);
    for place in places(node) {
        puts.push(put(place));
    }
    while !node.config.is_majority(copies) {
        match puts.next().await {
            Some(Ok(())) => copies += 1,
            Some(Err(error)) => failure = Some(error),
            None => return Err(too_few(failure)),
        }
    }
    // The rest get a moment, which mostly spares them a repair.
    _ = timeout(Duration::from_millis(50), puts.count()).await;
    Ok(())
}

/// Whether any proposer that answers has the blob.
pub(crate) async fn is_known(node: &Node, name: Name) -> bool {
    node.shelves.has(name.0, name.1) || census(node, name).await.copies > 0
}

/// The blob's length, if it is stored. One that too few proposers have is stored first.
pub(crate) async fn find(node: &Node, name: Name) -> Result<Option<u64>, Problem> {
    let Census { copies, answers, length } = census(node, name).await;
    if !node.config.is_majority(answers) {
        return Err(too_few(None));
    }
    if copies > 0 && !node.config.is_majority(copies) {
        store(node, name, fetch(node, name).await.ok_or_else(|| too_few(None))?).await?;
    }
    Ok(length)
}

/// Those of `hashes` that no proposer has. It fails unless all the others are stored, since callers both report losses and
/// delete their copies by the answer.
pub(crate) async fn absent_among(
    node: &Node,
    shelf: Visibility,
    mut hashes: Vec<Hash>,
) -> Result<Vec<Hash>, Problem> {
    let (digest, ours) = node.shelves.list();
    let theirs = names_at_peers(node, digest).await?;
    let lists = Vec::from_iter(theirs.iter().map(|names| names.as_ref().unwrap_or(&ours)).chain([&ours]));
    let copies =
        |hash: &Hash| lists.iter().filter(|names| names.binary_search(&(shelf, *hash)).is_ok()).count();
    let counts = hashes.iter().map(copies).chain([lists.len()]);
    if !counts.filter(|count| *count > 0).all(|count| node.config.is_majority(count)) {
        return Err(too_few(None));
    }
    hashes.retain(|hash| copies(hash) == 0);
    Ok(hashes)
}

/// For each peer that is heard, the names of its blobs, unless they have this `digest`.
async fn names_at_peers(node: &Node, digest: Hash) -> Result<Vec<Option<Vec<Name>>>, Problem> {
    let asking = try_join_all(node.heard_peers().into_iter().map(|peer| repair::names_at(peer, digest)));
    asking.await.map_err(|error| too_few(Some(error)))
}

/// The blob, from the first proposer that has a sound copy.
pub(crate) async fn fetch(node: &Node, name: Name) -> Option<Bytes> {
    for place in places(node) {
        let blob = match place {
            Some(peer) => fetch_from(peer, name).await.ok(),
            None => node.shelves.get(name).await.ok().flatten(),
        };
        if blob.is_some() {
            return blob;
        }
    }
    None
}

async fn fetch_from(peer: &Peer, name: Name) -> Result<Bytes> {
    let length: Option<u64> = peer.ask(LENGTH_PATH, &name, LENGTH_TIMEOUT).await?;
    // A second for each MiB, so that a peer that freezes does not hold up a small blob for minutes.
    let patience = 2 * LENGTH_TIMEOUT + Duration::from_secs(length.ok_or_else(|| absent(name))? >> 20);
    let blob = peer.call(Method::GET, &path_of(name), Bytes::new(), patience).await?;
    ensure!(Hash::of(&blob) == name.1, "{} gave other bytes than were asked for", peer.name);
    Ok(blob)
}

/// Unless most have the blob, it waits for all: of the two that stored it, one may have lost its disk since.
async fn census(node: &Node, name: Name) -> Census {
    let ask = async |place: Place<'_>| match place {
        Some(peer) => peer.ask(LENGTH_PATH, &name, LENGTH_TIMEOUT).await.ok(),
        None => timeout(LENGTH_TIMEOUT, node.shelves.length(name)).await.ok()?.ok(),
    };
    let (mut asking, mut census) = (FuturesUnordered::new(), Census::default());
    for place in places(node) {
        asking.push(ask(place));
    }
    while !node.config.is_majority(census.copies)
        && let Some(answer) = asking.next().await
    {
        census.answers += usize::from(answer.is_some());
        census.copies += usize::from(answer.flatten().is_some());
        census.length = census.length.max(answer.flatten());
    }
    census
}

/// Our own disk, and then those of the peers that are not silent.
fn places(node: &Node) -> Vec<Place<'_>> {
    [None].into_iter().chain(node.heard_peers().into_iter().map(Some)).collect()
}

pub(crate) fn shelf_named(name: &str) -> Result<Visibility, Problem> {
    let shelf = shelves::ALL.into_iter().find(|shelf| shelf.name() == name);
    shelf.ok_or_else(|| Problem::bad_request("no_shelf", "the shelves are `public` and `private`"))
}

pub(crate) fn name_in(Path((shelf, hash)): Path<(String, String)>) -> Result<Name, Problem> {
    let bad_hash = |_| Problem::bad_request("bad_hash", "a blob's name is 64 hex digits");
    Ok((shelf_named(&shelf)?, hash.parse().map_err(bad_hash)?))
}

fn path_of((shelf, hash): Name) -> String {
    format!("/blobs/{}/{hash}", shelf.name())
}

pub(crate) fn absent((shelf, hash): Name) -> Problem {
    Problem::not_found("no_blob", format!("there is no {} blob {hash}", shelf.name()))
}

pub(crate) fn too_few(failure: Option<anyhow::Error>) -> Problem {
    let cause = failure.map_or(String::new(), |error| format!(": {error}"));
    Problem::unavailable(
        "too_few_stores",
        format!("blobs need the disks of most of the ledger's machines{cause}"),
    )
}
