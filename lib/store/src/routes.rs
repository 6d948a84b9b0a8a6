//! A store's HTTP routes.

use std::time::Duration;

use axum::{
    Router,
    body::Body,
    extract::{Path, RawQuery, State},
    response::{AppendHeaders, IntoResponse},
    routing::{get, put},
};
use bytes::Bytes;
use protocol::{Hash, encode};
use segment::{MAX_BATCH_BYTES, NodeId, Purpose};
use serde::{Serialize, de::DeserializeOwned};
use transport::{Callers, Party, Problem, read_body};

use crate::{FileName, MAX_BLOB_BYTES, Store, files::from_hex};

/// The code with which a store says that it lacks something. No other 404 means that.
pub(crate) const ABSENT: &str = "absent";
/// The query of a put for [`Purpose::Open`], and the header of a list that [is firsthand](segment::Listing::is_firsthand).
/// Earlier releases ignore both.
pub(crate) const OPENING: &str = "opening";
pub(crate) const FIRSTHAND_HEADER: &str = "tally-firsthand";
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

type Answer = Result<Bytes, Problem>;

/// The routes of `node`'s store, for the operator and the `allowed` roles.
pub fn routes(store: Store, node: NodeId, callers: &Callers, allowed: &'static [Party]) -> Router {
    let at = |rest| format!("{}/{rest}", root(node));
    let put_batch =
        |purpose| put(move |store, name, query, body| put_batch(store, name, query, body, purpose));
    let router = Router::new()
        .route(&at("batches/{name}"), put_batch(Purpose::Write).get(get_batch))
        .route(&at("copies/{name}"), put_batch(Purpose::Copy))
        .route(&at("excerpts/{reading}"), get(get_excerpt))
        .route(&at("segments"), get(async |State(store): State<Store>| encode(&store.list_segments())))
        .route(&at("segments/{segment}"), get(list_batches).delete(delete_segment))
        .route(&at("blobs"), get(async |State(store): State<Store>| encode(&store.list_blobs())))
        .route(&at("blobs/{hash}"), put(put_blob).get(get_blob).delete(delete_blob))
        .route(&at("files"), get(async |State(store): State<Store>| encode(&store.list_files())))
        .route(&at("files/{name}"), put(put_file).get(get_file));
    callers.guard(allowed, router).with_state(store)
}

/// Paths name the node, so that a wrong address cannot make one store count as two, or answer for another.
pub(crate) fn root(node: NodeId) -> String {
    format!("/store/v1/{}", node.0)
}

async fn put_batch(
    store: State<Store>,
    name: Path<String>,
    RawQuery(query): RawQuery,
    body: Body,
    purpose: Purpose,
) -> Result<(), Problem> {
    let purpose = if query.as_deref() == Some(OPENING) { Purpose::Open } else { purpose };
    let name = parse(&name)?;
    let bytes = read_body(body, MAX_BATCH_BYTES, BODY_TIMEOUT).await?;
    Ok(store.put_batch(name, bytes, purpose).await?)
}

async fn get_batch(store: State<Store>, name: Path<String>) -> Answer {
    present(store.get_batch(parse(&name)?).await?)
}

async fn get_excerpt(store: State<Store>, reading: Path<String>) -> Answer {
    present(store.get_excerpt(parse(&reading)?).await?.map(|excerpt| encode(&excerpt).into()))
}

async fn list_batches(store: State<Store>, segment: Path<String>) -> Result<impl IntoResponse, Problem> {
    let listing = store.list_batches(parse(&segment)?).await?;
    Ok((AppendHeaders(listing.is_firsthand.then_some((FIRSTHAND_HEADER, "1"))), encode(&listing)))
}

async fn delete_segment(store: State<Store>, segment: Path<String>) -> Result<(), Problem> {
    Ok(store.delete_segment(parse(&segment)?).await?)
}

async fn put_blob(store: State<Store>, hash: Path<String>, body: Body) -> Result<(), Problem> {
    let hash: Hash = parse(&hash)?;
    let bytes = read_body(body, MAX_BLOB_BYTES, BODY_TIMEOUT).await?;
    Ok(store.put_blob_as(Some(hash), bytes).await.map(drop)?)
}

async fn get_blob(store: State<Store>, hash: Path<String>) -> Answer {
    present(store.get_blob(parse(&hash)?).await?)
}

async fn delete_blob(store: State<Store>, hash: Path<String>) -> Result<(), Problem> {
    Ok(store.delete_blob(parse(&hash)?).await?)
}

async fn put_file(store: State<Store>, name: Path<String>, body: Body) -> Result<(), Problem> {
    let name: FileName = parse(&name)?;
    Ok(store.put_file(name, read_body(body, MAX_BLOB_BYTES, BODY_TIMEOUT).await?).await?)
}

async fn get_file(store: State<Store>, name: Path<String>) -> Answer {
    present(store.get_file(parse(&name)?).await?)
}

fn parse<T: Serialize + DeserializeOwned>(text: &str) -> Result<T, Problem> {
    from_hex(text).ok_or_else(|| Problem::bad_request("bad_name", "the path does not end in a name, in hex"))
}

fn present(bytes: Option<Bytes>) -> Answer {
    bytes.ok_or_else(|| Problem::not_found(ABSENT, "this store does not have that"))
}
