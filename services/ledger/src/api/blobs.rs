//! Storing and fetching blobs.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension,
    body::Body,
    extract::{self, Path, RawQuery},
    response::IntoResponse,
};
use bytes::Bytes;
use ledger_client::{BLOB_SIZE_HEADER, MAX_BLOB_BYTES, Visibility};
use protocol::encode;
use tlog::Hash;
use transport::{Party, Problem, read_body};

use super::{permissions::may_store, readiness::Readiness};
use crate::{
    blobs::{
        remote::{absent, name_in, shelf_named},
        shelves::Name,
        store::{BlobStore, too_few},
        unstored::Unstored,
    },
    errors::{in_background, unavailable},
    log::{
        local::LocalLog,
        state::{Command, State},
    },
    replication::proposing::Proposals,
};

const BODY_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Blobs {
    pub log: Arc<LocalLog>,
    pub proposals: Arc<Proposals>,
    pub readiness: Arc<Readiness>,
    pub store: Arc<BlobStore>,
    pub unstored: Arc<Unstored>,
}

type Shared = extract::State<Arc<Blobs>>;
/// A shelf and a hash.
type BlobPath = Path<(String, String)>;

pub(super) async fn put_blob(
    api: Shared,
    Extension(caller): Extension<Party>,
    Path(shelf): Path<String>,
    body: Body,
) -> Result<(), Problem> {
    let shelf = shelf_named(&shelf)?;
    if !may_store(caller, shelf) {
        return Err(caller.may_not(&format!("store {} blobs", shelf.name())));
    }
    api.readiness.require_in_touch()?;
    let blob = read_body(body, MAX_BLOB_BYTES, BODY_TIMEOUT).await?;
    let reserve = Command::Reserve(blob.len());
    let (name, blob) = in_background(move || (Hash::of(&blob), blob)).await?;
    // A front may give back any number of releases that the log names.
    let is_release =
        |state: &State| shelf == Visibility::Private && state.catalog.releases_of(&name).next().is_some();
    let is_charged = caller == Party::Front && !api.log.read(is_release).map_err(unavailable)?;
    if is_charged && !api.store.is_known((shelf, name)).await {
        api.log.read(|state| state.admit(&reserve)).map_err(unavailable)??;
        if !api.proposals.propose(reserve).await.map_err(unavailable)? {
            return Err(Problem::unavailable(
                "quota_used",
                "other files have just taken the rest of today's quota",
            ));
        }
    }
    api.store.store((shelf, name), blob).await
}

/// For a node that is to run it.
pub(super) async fn get_build(api: Shared, Path(hash): Path<String>) -> Result<Bytes, Problem> {
    get_blob(api, Path((Visibility::Public.name().to_owned(), hash))).await
}

pub(super) async fn get_blob(api: Shared, path: BlobPath) -> Result<Bytes, Problem> {
    let name = name_in(path)?;
    stored_length(&api, name).await?;
    api.store.fetch(name).await.ok_or_else(|| too_few(None))
}

pub(super) async fn head_blob(api: Shared, path: BlobPath) -> Result<impl IntoResponse, Problem> {
    Ok([(BLOB_SIZE_HEADER, stored_length(&api, name_in(path)?).await?.to_string())])
}

async fn stored_length(api: &Blobs, name: Name) -> Result<u64, Problem> {
    api.store.find(name).await?.ok_or_else(|| absent(name))
}

pub(super) async fn unstored_releases(api: Shared, RawQuery(size): RawQuery) -> Result<Vec<u8>, Problem> {
    api.readiness.require_in_touch()?;
    let size: u64 =
        size.map_or(Ok(0), |it| it.parse()).map_err(|why| Problem::bad_request("malformed", why))?;
    if api.log.read(|state| state.tree.size()).map_err(unavailable)? < size {
        return Err(Problem::unavailable("behind", format!("this replica has fewer than {size} entries")));
    }
    Ok(encode(&api.unstored.releases().await?))
}
