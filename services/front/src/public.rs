//! What anyone may read: the log as C2SP static files, single entries with their proofs, public blobs and verdicts.
//! Everything but the checkpoint and verdicts is immutable, so any HTTP cache can serve it.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Router,
    body::Body,
    extract::{Path, State},
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use digests::{Answer, Inquiry, Proof};
use http::{
    HeaderMap, HeaderName, Method, Uri,
    header::{CACHE_CONTROL, CONTENT_TYPE},
};
use ledger_client::Visibility;
use log_copy::TilePath;
use protocol::{Hash, decode, encode, service::RELAY_CHECKPOINT_PATH};
use serving::{Kept, part_of};
use tokio::{sync::Semaphore, time::timeout};
use transport::{Problem, StatusCode};

use crate::{
    blobs::Blobs,
    freshness::Freshness,
    groups::Groups,
    mirror::{Log, Mirror},
};

const IMMUTABLE: [(HeaderName, &str); 2] =
    [(CONTENT_TYPE, "application/octet-stream"), (CACHE_CONTROL, "max-age=604800, immutable")];
const FETCH_WAIT: Duration = Duration::from_secs(2);
/// A host may have to read a list, and have its entry witnessed. After this long the next is asked as well.
const USUAL_INQUIRY: Duration = Duration::from_secs(3);
const LONGEST_INQUIRY: Duration = Duration::from_secs(8);
/// At once, for each group, so that one which is silent keeps no phone from the others.
pub const MAX_INQUIRIES: usize = 32;

#[derive(Clone)]
struct Shared {
    mirror: Mirror,
    blobs: Blobs,
    groups: Arc<Groups>,
    freshness: Freshness,
    turns: Arc<Turns>,
}

/// For loading a blob from the disk or the ledger, with one turn of each kind. Anyone can ask for a blob, and each load can
/// take a whole one of memory here, which no connection is charged for, and two at the ledger.
struct Turns {
    /// It is apart, so that requests for made-up hashes or for builds keep no phone from a model or a list.
    for_phones: Semaphore,
    others: Semaphore,
}

pub fn router(freshness: Freshness, blobs: Blobs) -> Router {
    let (mirror, groups) = (freshness.mirror.clone(), freshness.groups.clone());
    Router::new()
        .route("/log/checkpoint", get(checkpoint))
        .route(RELAY_CHECKPOINT_PATH, get(checkpoint_for_relay))
        .route("/log/{*tile}", get(tile))
        .route("/v1/entry/{id}/{size}", get(entry))
        .route(&format!("{}{{*inquiry}}", digests::PATH), get(verdict))
        .route("/v1/blobs/{hash}", get(blob))
        .fallback(async || {
            Problem::not_found("no_such_path", "nothing is served at this path; see docs/protocol.md")
        })
        .with_state(Shared {
            mirror,
            blobs,
            groups,
            freshness,
            turns: Turns { for_phones: Semaphore::new(1), others: Semaphore::new(1) }.into(),
        })
}

async fn checkpoint(State(shared): State<Shared>) -> Result<Response, Problem> {
    shared.look(|log| Ok(([(CACHE_CONTROL, "no-cache")], log.note.clone()).into_response()))
}

/// The status 203 tells the relay that this front can reach no group. A header would not do, since relays read none.
async fn checkpoint_for_relay(shared: State<Shared>) -> Result<Response, Problem> {
    // A relay takes any checkpoint as a sign that its hour is still the present one.
    shared.freshness.check()?;
    let status =
        if shared.groups.reaches_any() { StatusCode::OK } else { StatusCode::NON_AUTHORITATIVE_INFORMATION };
    Ok((status, checkpoint(shared).await?).into_response())
}

async fn tile(State(shared): State<Shared>, Path(path): Path<String>) -> Result<Response, Problem> {
    let missing =
        || Problem::not_found("no_such_tile", "the log has no such tile; read its checkpoint again");
    let path: TilePath = path.parse().map_err(|_| missing())?;
    let read = |log: &Log| match path {
        TilePath::Hashes(id) => log.tree.tile(id).map(Bytes::from),
        TilePath::Entries(id) => log.bundles.get(id, log.catalog.entries()),
    };
    shared.look(|log| read(log).ok_or_else(missing)).map(kept)
}

async fn entry(
    State(shared): State<Shared>,
    Path((id, size)): Path<(Hash, u64)>,
) -> Result<Response, Problem> {
    let proven = shared.look(|log| match log.prove(&id, size) {
        Some(proven) => Ok(proven),
        None if size > log.tree.size() => {
            Err(Problem::unavailable("behind", "this front is behind you; try again"))
        }
        None => Err(Problem::not_found("no_such_entry", "the log did not hold that entry at that size")),
    });
    Ok(immutable(encode(&proven?)))
}

async fn verdict(State(shared): State<Shared>, uri: Uri) -> Result<Response, Problem> {
    let malformed = || Problem::bad_request("malformed", "ask for /v1/verdict/KEY/SLOT/PREFIX/SIZE");
    let inquiry = Inquiry::parse(uri.path()).ok_or_else(malformed)?;
    let answer = match shared.ask_group(inquiry).await? {
        Some(proof) => {
            let id = proof.entry(inquiry.key, inquiry.slot).id();
            let entry = shared.look(|log| Ok(log.prove(&id, inquiry.size)))?;
            entry.map_or(Answer::Newer, |entry| Answer::Proven(proof, entry))
        }
        None => Answer::NoList,
    };
    Ok(([(CACHE_CONTROL, "no-store")], encode(&answer)).into_response())
}

async fn blob(
    State(shared): State<Shared>,
    Path(hash): Path<Hash>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    // Only of this copy, since a part is charged for its own length and holds the whole.
    if let Some(blob) = shared.blobs.kept_copy(Visibility::Public, &hash) {
        return Ok((Extension(Kept), IMMUTABLE, part_of(blob, &headers).map(Body::from)).into_response());
    }
    let overloaded = |_| Problem::unavailable("overloaded", "too many blobs are being fetched; try again");
    let turn =
        if shared.blobs.is_for_phones(&hash) { &shared.turns.for_phones } else { &shared.turns.others };
    let _fetching = timeout(FETCH_WAIT, turn.acquire()).await.map_err(overloaded)?;
    // A crowd waits for the same new model, and the first of them has brought it by now.
    let blob = shared.blobs.get(Visibility::Public, &hash).await;
    let blob = blob.map_err(|why| Problem::unavailable("ledger_unavailable", why))?;
    let blob = blob.ok_or_else(|| Problem::not_found("no_such_blob", "no public blob has that hash"))?;
    Ok(kept(blob))
}

impl Shared {
    async fn ask_group(&self, inquiry: Inquiry) -> Result<Option<Proof>, Problem> {
        let not_yet = || {
            Problem::unavailable(
                "no_verdict_yet",
                "the slot is open, or its group does not answer; try again later",
            )
        };
        let group = self.look(|log| {
            let key = log.catalog.closing(&inquiry.key, inquiry.slot).and(log.catalog.key(&inquiry.key));
            key.map(|(key, _)| key.group).ok_or_else(not_yet)
        })?;
        if self.groups.configuration().document.removed.contains(&group) {
            return Ok(None);
        }
        let (route, path) = (self.groups.get(group).ok_or_else(not_yet)?, inquiry.path());
        let _turn = route.inquiries.try_acquire().map_err(|_| not_yet())?;
        let call =
            route.replicas.call_patiently(Method::GET, &path, Bytes::new(), USUAL_INQUIRY, LONGEST_INQUIRY);
        let answer = timeout(LONGEST_INQUIRY, call).await.ok().and_then(|answer| answer.ok()?.ok().ok());
        answer.and_then(|answer| decode(&answer.body).ok()).ok_or_else(not_yet)
    }

    fn look<T>(&self, look: impl FnOnce(&Log) -> Result<T, Problem>) -> Result<T, Problem> {
        let starting =
            || Problem::unavailable("starting", "this front has no witnessed checkpoint yet; try again");
        self.mirror.look(look).ok_or_else(starting)?
    }
}

/// A body that turns out to be the caller's own copy is charged to him all the same.
fn kept(body: Bytes) -> Response {
    (Extension(Kept), immutable(body)).into_response()
}

fn immutable(body: impl Into<Bytes>) -> Response {
    (IMMUTABLE, body.into()).into_response()
}
