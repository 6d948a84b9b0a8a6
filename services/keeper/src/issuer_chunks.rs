//! Keeps the chunks that the issuer's register names.
//!
//! They hold keyed hashes, which tell a keeper nothing of the accounts. `witness-client` lists the routes.

mod refill;

use std::{path::PathBuf, sync::Arc};

use axum::{
    Router,
    body::Body,
    extract::{Path, State},
    routing::{delete, get, put},
};
use tlog::Hash;
use tokio::{
    sync::{Mutex, OnceCell},
    task::spawn_blocking,
};
use transport::{Bytes, HeaderMap, Problem, StatusCode, read_body};
use witness_client::{
    ChunkFolder, ChunkName, KeeperSetup, MAX_CHUNK_BYTES, MAX_SHELF_BYTES, NO_ISSUER, NO_SUCH_CHUNK,
};

use crate::{BODY_TIMEOUT, issuer_key::IssuerKey};

type Shared = State<Arc<Chunks>>;

pub(crate) struct Chunks {
    own: Hash,
    issuer: Arc<IssuerKey>,
    data_folder: PathBuf,
    /// It is opened at the first request, so that a full disk keeps no witness from starting.
    folder: OnceCell<ChunkFolder>,
    /// Held through each put, so that two cannot pass the limit together.
    putting: Mutex<()>,
}

impl Chunks {
    pub fn new(setup: &KeeperSetup, issuer: Arc<IssuerKey>) -> Arc<Self> {
        Arc::new(Self {
            own: Hash(*setup.key.public_key()),
            issuer,
            data_folder: setup.folder.clone(),
            folder: OnceCell::new(),
            putting: Mutex::new(()),
        })
    }

    pub fn routes(self: Arc<Self>) -> Router {
        Router::new()
            .route("/v1/shelf/{known}", get(list))
            .route("/v1/chunks/{name}", get(read))
            .route("/v1/chunks/{name}", put(keep))
            .route("/v1/chunks-before/{run}", delete(forget))
            .with_state(self)
    }

    async fn admit(&self, headers: &HeaderMap) -> Result<&ChunkFolder, Problem> {
        match self.issuer.certificate() {
            Some(certificate) if certificate.admits(headers, self.own) => self.folder().await,
            _ => Err(Problem::new(StatusCode::UNAUTHORIZED, NO_ISSUER, "this needs the issuer's token")),
        }
    }

    async fn keep(&self, name: ChunkName, bytes: Bytes) -> Result<(), Problem> {
        let (folder, _turn) = (self.folder().await?, self.putting.lock().await);
        let mut all = folder.names();
        if all.insert(name) && ChunkName::total_bytes(&all) > MAX_SHELF_BYTES {
            let detail = "this keeper keeps no more of the issuer's chunks";
            return Err(Problem::new(StatusCode::INSUFFICIENT_STORAGE, "full", detail));
        }
        folder.put(name, bytes).await.map_err(unusable)
    }

    async fn folder(&self) -> Result<&ChunkFolder, Problem> {
        let open = async || {
            let path = self.data_folder.clone();
            spawn_blocking(move || ChunkFolder::open(&path)).await?
        };
        self.folder.get_or_try_init(open).await.map_err(unusable)
    }
}

/// The issuer asks every few seconds, and sends what is missing.
async fn list(chunks: Shared, headers: HeaderMap, Path(known): Path<String>) -> Result<Vec<u8>, Problem> {
    let folder = chunks.admit(&headers).await?;
    folder.scrub().await;
    let listing = ChunkName::listing(&folder.names());
    Ok(if known.parse().ok() == Some(Hash::of(&listing)) { Vec::new() } else { listing })
}

async fn keep(
    chunks: Shared,
    headers: HeaderMap,
    Path(name): Path<String>,
    body: Body,
) -> Result<(), Problem> {
    chunks.admit(&headers).await?;
    let bytes = read_body(body, MAX_CHUNK_BYTES, BODY_TIMEOUT).await?;
    let name = ChunkName::parse(&name).filter(|name| *name == ChunkName::of(name.run, &bytes));
    chunks
        .keep(name.ok_or_else(|| Problem::bad_request("malformed", "that is not this chunk's name"))?, bytes)
        .await
}

async fn read(chunks: Shared, Path(name): Path<String>) -> Result<Bytes, Problem> {
    let lacking = || Problem::not_found(NO_SUCH_CHUNK, "this keeper lacks that chunk");
    let name = ChunkName::parse(&name).ok_or_else(lacking)?;
    chunks.folder().await?.get(name).await.ok_or_else(lacking)
}

async fn forget(chunks: Shared, headers: HeaderMap, Path(run): Path<u32>) -> Result<(), Problem> {
    chunks.admit(&headers).await?.forget_before(run).await.map_err(unusable)
}

#[allow(clippy::needless_pass_by_value, reason = "it maps errors")]
fn unusable(why: anyhow::Error) -> Problem {
    Problem::unavailable("disk", format!("the issuer's chunks: {why:#}"))
}
