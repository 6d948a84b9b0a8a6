//! A peer's shelves: the calls to them, and the routes that answer those.

use std::time::Duration;

use anyhow::{Result, ensure};
use axum::{
    Router,
    body::Body,
    extract::{self, Path},
    routing::{get, post},
};
use bytes::Bytes;
use ledger_client::{MAX_BLOB_BYTES, Visibility};
use protocol::encode;
use tlog::Hash;
use tokio::time::sleep;
use transport::{Method, Problem, read_body};

use super::shelves::{self, Name, Shelves};
use crate::peers::{self, Peer};

const LENGTH_PATH: &str = "/blob-length";
pub(super) const LENGTH_TIMEOUT: Duration = Duration::from_secs(2);
/// For the largest blob, over a slow link.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);
const NAMES_PATH: &str = "/blob-names";
const NAMES_TIMEOUT: Duration = Duration::from_secs(30);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// For peers.
pub(crate) fn routes(shelves: Shelves) -> Router {
    type Shared = extract::State<Shelves>;
    let length = async |shelves: Shared, body| {
        Ok::<_, Problem>(encode(&shelves.length(peers::request(body).await?).await?))
    };
    let give = async |shelves: Shared, path| {
        let name = name_in(path)?;
        shelves.get(name).await?.ok_or_else(|| absent(name))
    };
    let take = async |shelves: Shared, path, body: Body| {
        let blob = read_body(body, MAX_BLOB_BYTES, TRANSFER_TIMEOUT).await?;
        Ok::<_, Problem>(shelves.put(name_in(path)?.0, blob).await?)
    };
    // The names of all our blobs, unless theirs have the same digest.
    let names = async |shelves: Shared, body: Body| {
        let is_same = peers::request::<Hash>(body).await? == shelves.digest();
        Ok::<_, Problem>(encode(&(!is_same).then(|| shelves.list().1)))
    };
    Router::new()
        .route(LENGTH_PATH, post(length))
        .route("/blobs/{shelf}/{hash}", get(give).put(take))
        .route(NAMES_PATH, post(names))
        .with_state(shelves)
}

pub(super) async fn put_at(peer: &Peer, name: Name, blob: Bytes) -> Result<()> {
    peer.call(Method::PUT, &path_of(name), blob, TRANSFER_TIMEOUT).await.map(drop)
}

pub(super) async fn length_at(peer: &Peer, name: Name) -> Result<Option<u64>> {
    peer.ask(LENGTH_PATH, &name, LENGTH_TIMEOUT).await
}

pub(super) async fn fetch_from(peer: &Peer, name: Name) -> Result<Bytes> {
    let length = length_at(peer, name).await?;
    // A second for each MiB, so that a peer that freezes does not hold up a small blob for minutes.
    let patience = 2 * LENGTH_TIMEOUT + Duration::from_secs(length.ok_or_else(|| absent(name))? >> 20);
    let blob = peer.call(Method::GET, &path_of(name), Bytes::new(), patience).await?;
    ensure!(Hash::of(&blob) == name.1, "{} gave other bytes than were asked for", peer.name);
    Ok(blob)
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
