//! This keeper's copy of the files in which earlier releases' issuers kept their lines. It may be upgraded weeks before the issuer,
//! which then imports them (`issuer/src/import.rs`).
//!
//! A line is a keyed hash, which tells a keeper nothing of the account. Every route needs the issuer's token.

use std::{io, path::PathBuf, sync::Arc};

use axum::{
    Router,
    body::Body,
    extract::{Path, State},
    http::Uri,
    routing::{delete, get},
};
use platform::{FencingToken, IssuanceLog, RegisterName};
use tlog::VerifierKey;
use tokio::{sync::Mutex, task::spawn_blocking};
use transport::{HeaderMap, PlainText, Problem, StatusCode, read_body};
use witness_client::{KeeperSetup, MAX_ISSUER_BYTES, MAX_ISSUER_FILES, is_from_the_issuer};

use crate::BODY_TIMEOUT;

#[derive(Clone)]
struct Shared {
    log: VerifierKey,
    own: VerifierKey,
    plain_text: PlainText,
    registers: Option<register::Server>,
    /// They are opened at the first request.
    files: Arc<Mutex<(PathBuf, Option<IssuanceLog>)>>,
}

pub(crate) fn router(setup: &KeeperSetup, registers: Option<register::Server>) -> Router {
    let files = Mutex::new((setup.folder.join("issuer"), None)).into();
    Router::new()
        .route("/v1/registers", get(lengths))
        .route("/v1/registers/{name}/{at}", get(read).put(append))
        .route("/v1/registers-before/{day}", delete(forget))
        .with_state(Shared {
            log: setup.log.clone(),
            own: setup.key.clone(),
            plain_text: setup.plain_text,
            registers,
            files,
        })
}

async fn lengths(State(shared): State<Shared>, uri: Uri, headers: HeaderMap) -> Result<Vec<u8>, Problem> {
    let list =
        |files: &IssuanceLog| postcard::to_stdvec(&files.scrubbed_lengths()?).map_err(io::Error::other);
    shared.for_issuer(&headers)?.on_disk(&uri, list).await
}

async fn read(
    State(shared): State<Shared>,
    uri: Uri,
    headers: HeaderMap,
    Path((name, at)): Path<(String, u64)>,
) -> Result<Vec<u8>, Problem> {
    let (shared, name) = (shared.for_issuer(&headers)?, parse(&name)?);
    shared.on_disk(&uri, move |files| files.read(name, at)).await
}

async fn append(
    State(shared): State<Shared>,
    uri: Uri,
    headers: HeaderMap,
    Path((name, at)): Path<(String, u64)>,
    body: Body,
) -> Result<(), Problem> {
    let (shared, name) = (shared.for_issuer(&headers)?, parse(&name)?);
    // A vote comes back to an empty disk, and the importer's term does not.
    if shared.registers.as_ref().is_some_and(|it| it.voted(register::Name::ISSUER).is_some()) {
        return Err(Problem::new(
            StatusCode::CONFLICT,
            "imported",
            "a later release's issuer has taken over",
        ));
    }
    let lines = read_body(body, IssuanceLog::PAGE_BYTES, BODY_TIMEOUT).await?;
    let append = move |files: &IssuanceLog| {
        let mut lengths = files.lengths();
        lengths.insert(name, files.length(name).max(at.saturating_add(lines.len() as u64)));
        let bytes = lengths.values().copied().fold(0, u64::saturating_add);
        if lengths.len() > MAX_ISSUER_FILES || bytes > MAX_ISSUER_BYTES {
            return Err(io::Error::other("this keeper keeps no more of them"));
        }
        files.append(name, at, &lines)
    };
    shared.on_disk(&uri, append).await
}

async fn forget(
    State(shared): State<Shared>,
    uri: Uri,
    headers: HeaderMap,
    Path(day): Path<u32>,
) -> Result<(), Problem> {
    shared.for_issuer(&headers)?.on_disk(&uri, move |files| files.forget_before(day)).await
}

fn parse(name: &str) -> Result<RegisterName, Problem> {
    RegisterName::parse(name).ok_or_else(|| Problem::bad_request("malformed", "that is no register's name"))
}

impl Shared {
    fn for_issuer(self, headers: &HeaderMap) -> Result<Self, Problem> {
        let refusal =
            || Problem::new(StatusCode::UNAUTHORIZED, "wrong_token", "this needs the issuer's token");
        is_from_the_issuer(headers, &self.log, &self.own, self.plain_text).then_some(self).ok_or_else(refusal)
    }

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
        let work = move |files: &IssuanceLog| match files.admit(term)? {
            Ok(()) => work(files).map(Ok),
            Err(higher) => Ok(Err(Problem::new(StatusCode::CONFLICT, FencingToken::SUPERSEDED, higher))),
        };
        let mut held = self.files.lock_owned().await;
        let working = spawn_blocking(move || match &mut *held {
            (_, Some(files)) => work(files),
            (folder, unopened) => work(unopened.insert(IssuanceLog::open(folder)?)),
        });
        let unusable = |why| Problem::unavailable("disk", format!("the issuer's lines: {why}"));
        working.await.unwrap_or_else(|why| Err(why.into())).map_err(unusable)?
    }
}
