//! The witness on the network.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use axum::{
    Router,
    body::Body,
    extract::{Path, State},
    http::header::{CACHE_CONTROL, CONTENT_TYPE},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde::Serialize;
use tlog::{AddCheckpoint, Ed25519, Hash, MAX_NOTE_BYTES, NoteError, Signed, VerifierKey};
use tokio::{
    net::TcpListener,
    sync::{Mutex, Semaphore, watch},
    task::{JoinSet, spawn_blocking},
};
use transport::{HeaderMap, Health, Limits, Metrics, PlainText, Problem, StatusCode, health_routes};
use witness_client::{KeeperSetup, MountKeeper, Seat, Witness, is_from_the_log};

use crate::{
    Config, Refusal,
    cosigner::{Cosigner, Shown},
};

/// A note, and a proof of 63 hashes with room to spare.
const MAX_REQUEST_BYTES: usize = MAX_NOTE_BYTES + (4 << 10);
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// With the bounds on a stranger's headers and body, this bounds the memory that strangers can hold.
const MAX_CONNECTIONS: usize = 1024;
/// How many strangers' checkpoints may wait to be judged. Far fewer than the connections, so that those which wait
/// never crowd out the log's.
const MAX_STRANGERS_WAITING: usize = 64;

/// Short, since at a first start the peers come up within moments of each other.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// How many failures to reach a peer pass before one is logged, and between two that are.
const COMPLAIN_EVERY: u64 = 100;

#[derive(Clone)]
struct Shared {
    log: VerifierKey,
    own: VerifierKey,
    plain_text: PlainText,
    shown: Arc<Shown>,
    cosigner: Arc<Mutex<Cosigner>>,
    strangers: Arc<Queue>,
    is_keeper_joining: watch::Receiver<bool>,
}

/// Lets strangers wait for the cosigner one at a time.
struct Queue {
    places: Semaphore,
    head: Mutex<()>,
}

/// Runs a witness, and a `keeper` on the same port and folder, until the future is dropped. It returns only if it cannot start.
pub async fn run(config: Config, keeper: MountKeeper) -> Result<()> {
    let listener = transport::listen(&config.listen).await?;
    serve(config, keeper, listener).await
}

/// As [`run`], on a socket that the caller has bound in place of `config.listen`.
pub async fn serve(config: Config, keeper: MountKeeper, listener: TcpListener) -> Result<()> {
    let seats = config.checked_seats()?;
    let (log, own) = (config.policy.log.clone(), config.key());
    let (identity, plain_text) = (config.identity(), config.plain_text);
    let peer = |seat: &Seat| Witness::new(seat.client(), &seat.address, seat.key.clone(), log.clone());
    let peers: Vec<_> = seats.iter().filter(|seat| seat.key != own).map(peer).collect();
    let (is_joining, is_keeper_joining) = watch::channel(false);
    let open = move || {
        let cosigner = Cosigner::open(&config)?;
        let keeper = keeper(KeeperSetup {
            key: config.key(),
            seed: config.seed,
            log: config.policy.log,
            segments_key: config.segments_key,
            seats,
            plain_text,
            folder: config.folder,
            problems: cosigner.shown().problems.clone(),
            is_joining,
        })?;
        anyhow::Ok((cosigner, keeper))
    };
    let (cosigner, keeper) = spawn_blocking(open).await??;
    let (shown, cosigner) = (cosigner.shown(), Arc::new(Mutex::new(cosigner)));
    let size = shown.status().size;
    tracing::info!("witnessing {} on {}, with size {size} on disk", log.name(), listener.local_addr()?);

    let _asking: JoinSet<()> = peers.into_iter().map(|peer| ask(peer, cosigner.clone())).collect();
    let strangers = Arc::new(Queue { places: Semaphore::new(MAX_STRANGERS_WAITING), head: Mutex::new(()) });
    let shared = Shared { log: log.clone(), own, plain_text, shown, cosigner, strangers, is_keeper_joining };
    let router = Router::new()
        .route("/add-checkpoint", post(add_checkpoint))
        .route(&format!("/{}/checkpoint", Hash::of(log.name().as_bytes())), get(checkpoint))
        .route("/report/{nonce}", get(report))
        .route("/status", get(status))
        .with_state(shared.clone())
        .merge(keeper)
        .merge(health_routes(Arc::new(shared), None));
    let limits = Limits { connections: MAX_CONNECTIONS, ..Limits::default() };
    match transport::serve_within(listener, identity, router, limits).await {}
}

impl Shared {
    fn verify(&self, note: &str) -> Result<Signed, Problem> {
        Signed::verify(note, &self.log, &Ed25519).map_err(|error| match error {
            NoteError::Malformed(_) => Problem::bad_request("malformed", error),
            NoteError::WrongOrigin(_) => Problem::not_found("unknown_log", error),
            _ => Problem::new(StatusCode::FORBIDDEN, "unsigned", error),
        })
    }
}

impl Health for Shared {
    /// Not until it has cosigned since it started: before that, a fellow that restarts learns nothing new from it.
    fn is_ready(&self) -> bool {
        let status = self.shown.status();
        status.caught_up && status.problems.is_empty() && !*self.is_keeper_joining.borrow()
    }

    fn measure(&self, metrics: &mut Metrics) {
        let status = self.shown.status();
        metrics.log(status.size, status.time);
        for (name, help, value) in status.clock.gauges() {
            metrics.gauge(name, help, value);
        }
    }
}

/// Goes on after the judge is ready, because one of the first answers may prove to be a fork.
async fn ask(peer: Witness, cosigner: Arc<Mutex<Cosigner>>) {
    let mut failures = 0u64;
    while !cosigner.lock().await.judge.is_caught_up() {
        match peer.last_cosigned().await {
            Ok(stored) => return cosigner.lock().await.hear(peer.key(), stored.as_ref()),
            Err(error) => {
                failures += 1;
                if failures.is_multiple_of(COMPLAIN_EVERY) {
                    tracing::warn!("still asking {} what it last cosigned: {error}", peer.key().name());
                }
            }
        }
        tokio::time::sleep(ASK_AGAIN_AFTER).await;
    }
}

async fn add_checkpoint(
    State(shared): State<Shared>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let body = transport::read_body(body, MAX_REQUEST_BYTES, BODY_TIMEOUT).await?;
    let text = str::from_utf8(&body).map_err(|error| Problem::bad_request("malformed", error))?;
    let request = AddCheckpoint::parse(text).map_err(|error| Problem::bad_request("malformed", error))?;
    let signed = shared.verify(&request.note)?;

    let mut _turn = None;
    if !is_from_the_log(&headers, &shared.log, &shared.own, shared.plain_text) {
        let busy = |_| Problem::unavailable("busy", "too many checkpoints wait to be cosigned; try again");
        _turn =
            Some((shared.strangers.places.try_acquire().map_err(busy)?, shared.strangers.head.lock().await));
    }
    let mut cosigner = shared.cosigner.lock_owned().await;
    let approved = match cosigner.judge.judge(request.old, &request.proof, signed) {
        Ok(approved) => approved,
        Err(refusal) => return Ok(refuse(refusal)),
    };
    // The lock goes with the work, so a caller that hangs up cannot part the verdict from the write.
    let line = spawn_blocking(move || cosigner.cosign(&approved)).await.unwrap_or_else(|e| Err(e.into()));
    line.map(String::into_response).map_err(|error| {
        tracing::error!("cannot cosign: {error:#}");
        Problem::unavailable("disk", "this witness cannot write to its disk")
    })
}

fn refuse(refusal: Refusal) -> Response {
    match refusal {
        Refusal::Backwards => Problem::bad_request("backwards", refusal).into_response(),
        Refusal::ProveFrom(size) => {
            (StatusCode::CONFLICT, [(CONTENT_TYPE, "text/x.tlog.size")], format!("{size}\n")).into_response()
        }
        Refusal::Inconsistent => {
            Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "inconsistent", refusal).into_response()
        }
        Refusal::AwaitingPeers => Problem::unavailable("awaiting_peers", refusal).into_response(),
    }
}

async fn checkpoint(State(shared): State<Shared>) -> Result<String, Problem> {
    let note = shared.shown.note();
    note.ok_or_else(|| Problem::not_found("nothing_cosigned", "this witness has cosigned nothing yet"))
}

async fn report(State(shared): State<Shared>, Path(nonce): Path<Hash>) -> Response {
    json(&shared.shown.report(&nonce))
}

async fn status(State(shared): State<Shared>) -> Response {
    let mut status = serde_json::json!(shared.shown.status());
    status["plain_text"] = serde_json::json!(shared.plain_text);
    json(&status)
}

fn json(value: &impl Serialize) -> Response {
    let body = serde_json::to_vec(value).expect("strings and numbers always encode");
    ([(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-store")], body).into_response()
}
