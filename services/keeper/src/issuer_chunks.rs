//! Keeps the chunks that the issuer's register names.
//!
//! They hold keyed hashes, which tell a keeper nothing of the accounts. `witness-client` lists the routes.

mod refill;

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use axum::{
    Extension, Router,
    body::Body,
    extract::{Path, State},
    routing::{delete, get, put},
};
use platform::DataFolder;
use store::{FileName, Store};
use tlog::{Hash, VerifierKey};
use tokio::{
    sync::{Mutex, OnceCell},
    task::{JoinSet, spawn_blocking},
};
use transport::{Bytes, HeaderMap, Problem, StatusCode, read_body};
use witness_client::{
    ChunkName, DiskProblems, IssuerTerms, KeeperSetup, MAX_CHUNK_BYTES, NO_ISSUER, Shelf,
    is_from_the_holder_of,
};

use crate::BODY_TIMEOUT;

const NO_SUCH_CHUNK: &str = "no_such_chunk";

type Shared = State<Arc<Chunks>>;

struct Chunks {
    log: VerifierKey,
    own: VerifierKey,
    terms: Option<IssuerTerms>,
    folder: PathBuf,
    /// It is opened at the first request, so that a full disk keeps no witness from starting.
    store: OnceCell<Store>,
    /// Held through each put, so that two cannot pass the limit together.
    putting: Mutex<()>,
    problems: DiskProblems,
}

pub(crate) fn router(setup: &KeeperSetup, registers: Option<register::Server>) -> Router {
    let chunks = Arc::new(Chunks {
        log: setup.log.clone(),
        own: setup.key.clone(),
        terms: setup.issuer,
        folder: setup.folder.join(ChunkName::FOLDER),
        store: OnceCell::new(),
        putting: Mutex::new(()),
        problems: setup.problems.clone(),
    });
    let mut tasks = JoinSet::new();
    if let Some(registers) = registers.filter(|_| setup.issuer.is_some()) {
        tasks.spawn(refill::start(chunks.clone(), setup, registers));
    }
    Router::new()
        .route("/v1/shelf/{known}", get(shelf))
        .route("/v1/chunks/{run}", put(keep))
        .route("/v1/chunks/{run}/{bytes}/{hash}", get(read))
        .route("/v1/chunks-before/{run}", delete(forget))
        .with_state(chunks)
        // The task ends when the routes are dropped.
        .layer(Extension(Arc::new(tasks)))
}

async fn shelf(chunks: Shared, headers: HeaderMap, Path(known): Path<Hash>) -> Result<Vec<u8>, Problem> {
    let (store, terms) = chunks.admit(&headers).await?;
    let shelf = Shelf { terms, chunks: names(store) }.encode();
    Ok(if Hash::of(&shelf) == known { Vec::new() } else { shelf })
}

async fn keep(chunks: Shared, headers: HeaderMap, Path(run): Path<u32>, body: Body) -> Result<(), Problem> {
    chunks.admit(&headers).await?;
    chunks.keep(run, read_body(body, MAX_CHUNK_BYTES, BODY_TIMEOUT).await?).await
}

/// It needs no token, since only the issuer and the keepers know any chunk's hash.
async fn read(chunks: Shared, Path((run, bytes, hash)): Path<(u32, u32, Hash)>) -> Result<Bytes, Problem> {
    chunks.terms()?;
    let chunk = chunks.store().await?.get_file(file_name(ChunkName { run, bytes, hash })).await?;
    chunk.ok_or_else(|| Problem::not_found(NO_SUCH_CHUNK, "this keeper lacks that chunk"))
}

async fn forget(chunks: Shared, headers: HeaderMap, Path(run): Path<u32>) -> Result<(), Problem> {
    let (store, _) = chunks.admit(&headers).await?;
    for name in names(store).into_iter().take_while(|name| name.run < run) {
        store.delete_file(file_name(name)).await?;
    }
    Ok(())
}

impl Chunks {
    async fn admit(&self, headers: &HeaderMap) -> Result<(&Store, IssuerTerms), Problem> {
        let terms = self.terms()?;
        if !is_from_the_holder_of(headers, &terms.key.0, &self.own) {
            return Err(Problem::new(StatusCode::UNAUTHORIZED, NO_ISSUER, "this needs the issuer's token"));
        }
        Ok((self.store().await?, terms))
    }

    fn terms(&self) -> Result<IssuerTerms, Problem> {
        self.terms.ok_or_else(|| {
            Problem::new(StatusCode::FORBIDDEN, NO_ISSUER, "this keeper's settings have no `issuer`")
        })
    }

    async fn keep(&self, run: u32, bytes: Bytes) -> Result<(), Problem> {
        let (store, _turn) = (self.store().await?, self.putting.lock().await);
        let (name, mut all) = (ChunkName::of(run, &bytes), names(store));
        if all.insert(name) && ChunkName::total_bytes(&all) > self.terms()?.max_bytes() {
            let detail = "the issuer's chunks have reached this keeper's `max_gib`";
            return Err(Problem::new(StatusCode::INSUFFICIENT_STORAGE, "full", detail));
        }
        Ok(self.problems.note("issuer's chunks", store.put_file(file_name(name), bytes).await)?)
    }

    async fn store(&self) -> Result<&Store, Problem> {
        let open = async || {
            let (folder, log) = (self.folder.clone(), self.log.to_string());
            spawn_blocking(move || Store::open(DataFolder::claim(folder, &log)?, 0)).await?
        };
        let unusable = |why| Problem::unavailable("disk", format!("the issuer's chunks: {why:#}"));
        self.store.get_or_try_init(open).await.map_err(unusable)
    }
}

fn names(store: &Store) -> BTreeSet<ChunkName> {
    store.list_files().iter().filter_map(|file| ChunkName::labelled(&file.label, file.hash)).collect()
}

fn file_name(name: ChunkName) -> FileName {
    FileName { label: name.label(), hash: name.hash }
}
