//! This replica's copy of the files in which earlier releases' issuers kept their lines, until the issuer has imported them
//! (`issuer/src/import.rs`). It is no part of the replicated state.

use std::{
    io,
    path::{Path as Folder, PathBuf},
    sync::Arc,
    time::Duration,
};

use axum::{
    Router,
    body::Body,
    extract::{Path, State},
    http::Uri,
    routing::{delete, get},
};
use platform::{FencingToken, IssuanceLog, RegisterName};
use protocol::encode;
use tokio::{sync::Mutex, task::spawn_blocking};
use transport::{Problem, StatusCode, read_body};

/// Six times what 40 million accounts need. Whoever has the issuer's token must not be able to fill the disk.
const MAX_BYTES: u64 = 8 << 30;
const MAX_FILES: usize = 1 << 16;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
struct Shared {
    /// They are opened at the first request.
    files: Arc<Mutex<(PathBuf, Option<IssuanceLog>)>>,
}

pub(crate) fn router(data_folder: &Folder) -> Router {
    Router::new()
        .route("/v1/registers", get(lengths))
        .route("/v1/registers/{name}/{at}", get(read).put(append))
        .route("/v1/registers-before/{day}", delete(forget))
        .with_state(Shared { files: Mutex::new((data_folder.join("issuer"), None)).into() })
}

async fn lengths(State(shared): State<Shared>, uri: Uri) -> Result<Vec<u8>, Problem> {
    shared.on_disk(&uri, |registers| Ok(encode(&registers.scrubbed_lengths()?))).await
}

async fn read(
    State(shared): State<Shared>,
    uri: Uri,
    Path((name, at)): Path<(String, u64)>,
) -> Result<Vec<u8>, Problem> {
    let name = parse(&name)?;
    shared.on_disk(&uri, move |registers| registers.read(name, at)).await
}

async fn append(
    State(shared): State<Shared>,
    uri: Uri,
    Path((name, at)): Path<(String, u64)>,
    body: Body,
) -> Result<(), Problem> {
    let (name, lines) = (parse(&name)?, read_body(body, IssuanceLog::PAGE_BYTES, BODY_TIMEOUT).await?);
    let append = move |registers: &IssuanceLog| {
        let lengths = registers.lengths();
        if lengths.len() >= MAX_FILES || lengths.values().sum::<u64>() >= MAX_BYTES {
            return Err(io::Error::other("it is larger than any fleet needs"));
        }
        registers.append(name, at, &lines)
    };
    shared.on_disk(&uri, append).await
}

async fn forget(State(shared): State<Shared>, uri: Uri, Path(day): Path<u32>) -> Result<(), Problem> {
    shared.on_disk(&uri, move |registers| registers.forget_before(day)).await
}

fn parse(name: &str) -> Result<RegisterName, Problem> {
    RegisterName::parse(name).ok_or_else(|| Problem::bad_request("malformed", "that is no register's name"))
}

impl Shared {
    /// Does `work` unless a higher term than the request's has called. No other request comes between the two.
    ///
    /// The lock goes with the work, so a disk that hangs takes only one thread.
    async fn on_disk<T: Send + 'static>(
        self,
        uri: &Uri,
        work: impl FnOnce(&IssuanceLog) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Problem> {
        let term = FencingToken::from_query(uri.query());
        let term = term.ok_or_else(|| Problem::bad_request("malformed", "this needs the issuer's term"))?;
        let work = move |registers: &IssuanceLog| match registers.admit(term)? {
            Ok(()) => work(registers).map(Ok),
            Err(higher) => Ok(Err(Problem::new(StatusCode::CONFLICT, FencingToken::SUPERSEDED, higher))),
        };
        let mut held = self.files.lock_owned().await;
        let working = spawn_blocking(move || match &mut *held {
            (_, Some(registers)) => work(registers),
            (folder, unopened) => work(unopened.insert(IssuanceLog::open(folder)?)),
        });
        let unusable =
            |why| Problem::unavailable("register_unusable", format!("the copy of the register: {why}"));
        working.await.unwrap_or_else(|why| Err(why.into())).map_err(unusable)?
    }
}
