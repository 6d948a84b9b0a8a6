//! The lines that the issuer of release 0.1 left with this replica. Its successor takes them (`issuer/src/import.rs`), and no more are
//! accepted.

use std::{
    io,
    path::{Path as Folder, PathBuf},
    sync::Arc,
};

use axum::{
    Router,
    extract::{Path, State},
    http::Uri,
    routing::{delete, get},
};
use platform::{FencingToken, IssuanceLog, RegisterName};
use protocol::encode;
use tokio::{sync::Mutex, task::spawn_blocking};
use transport::{Problem, StatusCode};

#[derive(Clone)]
struct Shared {
    /// They are opened at the first request.
    files: Arc<Mutex<(PathBuf, Option<IssuanceLog>)>>,
}

pub(crate) fn router(data_folder: &Folder) -> Router {
    Router::new()
        .route("/v1/registers", get(lengths))
        .route("/v1/registers/{name}/{at}", get(read))
        .route("/v1/registers-before/{day}", delete(forget))
        .with_state(Shared { files: Mutex::new((data_folder.join("issuer"), None)).into() })
}

async fn lengths(State(shared): State<Shared>, uri: Uri) -> Result<Vec<u8>, Problem> {
    shared.on_disk(&uri, |registers| Ok(encode(&registers.lengths()))).await
}

async fn read(
    State(shared): State<Shared>,
    uri: Uri,
    Path((name, at)): Path<(String, u64)>,
) -> Result<Vec<u8>, Problem> {
    let name = parse(&name)?;
    shared.on_disk(&uri, move |registers| registers.read(name, at)).await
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
