//! The routes by which the ledger of release 0.1 leaves its entries here, and its successor takes them.

use std::{io, sync::Arc};

use anyhow::{Context, Result};
use axum::{
    Router,
    body::Body,
    extract::{Path, State},
    routing::{get, post},
};
use register::{Name, Server};
use serde::Serialize;
use tlog::{Checkpoint, MAX_NOTE_BYTES, VerifierKey};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
};
use transport::{HeaderMap, PlainText, Problem, StatusCode};
use witness_client::{AddEntries, DiskProblems, KeeperSetup, MAX_PAGE_BYTES, Proposal, is_from_the_log};

use crate::{BODY_TIMEOUT, EntryStore};

#[derive(Clone)]
struct Shared {
    log: VerifierKey,
    own: VerifierKey,
    plain_text: PlainText,
    copy: Arc<Mutex<EntryStore>>,
    cosigned: watch::Receiver<Checkpoint>,
    problems: DiskProblems,
    registers: Option<Server>,
}

pub(crate) fn router(setup: &KeeperSetup, registers: Option<Server>) -> Result<Router> {
    let copy =
        EntryStore::open(&setup.folder, &setup.log).context("cannot read this keeper's copy of the log")?;
    let shared = Shared {
        log: setup.log.clone(),
        own: setup.key.clone(),
        plain_text: setup.plain_text,
        copy: Arc::new(Mutex::new(copy)),
        cosigned: setup.cosigned.clone(),
        problems: setup.problems.clone(),
        registers,
    };
    Ok(Router::new()
        .route("/add-entries", post(add_entries))
        .route("/entries/{from}", get(entries))
        .route("/promise", post(promise))
        .with_state(shared))
}

impl Shared {
    /// Only the log may send or ask for pages of entries, which are large.
    fn require_the_log(&self, headers: &HeaderMap) -> Result<(), Problem> {
        let refusal = || Problem::new(StatusCode::UNAUTHORIZED, "wrong_token", "this needs the log's token");
        is_from_the_log(headers, &self.log, &self.own, self.plain_text).then_some(()).ok_or_else(refusal)
    }

    fn require_signed(&self, proposal: &Proposal) -> Result<(), Problem> {
        let refusal =
            || Problem::new(StatusCode::FORBIDDEN, "unsigned", "the log did not sign this proposal");
        proposal.is_by(&self.log).then_some(()).ok_or_else(refusal)
    }

    /// Does `work` where it may block, and encodes what it returns.
    async fn with_copy<T: Serialize + Send + 'static>(
        self,
        work: impl FnOnce(&mut EntryStore) -> io::Result<T> + Send + 'static,
    ) -> Result<Vec<u8>, Problem> {
        let mut copy = self.copy.lock_owned().await;
        let answer = spawn_blocking(move || work(&mut copy)).await.unwrap_or_else(|error| Err(error.into()));
        answer.and_then(|answer| postcard::to_stdvec(&answer).map_err(io::Error::other)).map_err(|error| {
            tracing::error!("cannot use the copy of the log: {error}");
            Problem::unavailable("disk", "this keeper cannot use its disk")
        })
    }
}

async fn add_entries(
    State(shared): State<Shared>,
    headers: HeaderMap,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    shared.require_the_log(&headers)?;
    // The promise that fences the old ledger can be lost with this disk, whereas a vote comes back from the other keepers.
    if shared.registers.as_ref().is_some_and(|registers| registers.has_voted(Name::Log)) {
        return Err(Problem::new(
            StatusCode::GONE,
            "imported",
            "a newer release has taken this log over: upgrade `tally`",
        ));
    }
    let body = transport::read_body(body, MAX_PAGE_BYTES, BODY_TIMEOUT).await?;
    let request: AddEntries =
        postcard::from_bytes(&body).map_err(|error| Problem::bad_request("malformed", error))?;
    shared.require_signed(&request.proposal)?;
    let proven = request.prove().map_err(|error| Problem::bad_request("unproven", error))?;
    let cosigned = shared.cosigned.clone();
    let problems = shared.problems.clone();
    let add = move |copy: &mut EntryStore| {
        let cosigned = cosigned.borrow().clone();
        problems.note("entries", copy.add(proven, &cosigned))
    };
    shared.with_copy(add).await
}

async fn entries(
    State(shared): State<Shared>,
    headers: HeaderMap,
    Path(from): Path<usize>,
) -> Result<Vec<u8>, Problem> {
    shared.require_the_log(&headers)?;
    shared.with_copy(move |copy| copy.page(from)).await
}

async fn promise(State(shared): State<Shared>, headers: HeaderMap, body: Body) -> Result<Vec<u8>, Problem> {
    shared.require_the_log(&headers)?;
    let body = transport::read_body(body, MAX_NOTE_BYTES, BODY_TIMEOUT).await?;
    let request = postcard::from_bytes(&body).map_err(|error| Problem::bad_request("malformed", error))?;
    shared.require_signed(&request)?;
    let problems = shared.problems.clone();
    shared.with_copy(move |copy| problems.note("entries", copy.promise(request))).await
}
