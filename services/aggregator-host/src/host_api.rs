//! What the operator's processes may ask: see [`protocol::service`].

use std::{sync::Arc, time::Duration};

use aggregator::Request;
use axum::{
    Router,
    body::Body,
    extract::{self, Path, State},
    http::{HeaderMap, Uri, header::CONTENT_TYPE},
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use protocol::{
    GroupId, Key, Malformed, decode, encode,
    service::{
        CHIP_PATH, COMMITTED_HEADER, FOLLOWER_HEADER, GROUP_HEADER, KEYS_PATH, KeyRequest, LOG_PATH,
        REMINDER_PATH, Reminder, ReminderAnswer, STATUS_PATH, UNPUBLISHED_PATH, UPLOADS_PATH,
    },
};
use replica::Unavailable;
use serde::{Serialize, de::DeserializeOwned};
use transport::{Callers, Party, Problem, StatusCode, read_body};

use crate::{keyring_upkeep::add_key, ledger_copy, node::Node, state::MAX_MINTS_PER_DAY};

const BODY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_KEY_REQUEST_BYTES: usize = 4096;
const MAX_REMINDER_BYTES: usize = 256;

pub(crate) fn router(node: Arc<Node>, callers: &Callers) -> Router {
    let for_fronts = Router::new()
        .route(UPLOADS_PATH, post(uploads))
        .route(REMINDER_PATH, post(hear_front))
        .route(&format!("{}{{*inquiry}}", digests::PATH), get(inquiry))
        .route(UNPUBLISHED_PATH, get(ledger_copy::unpublished))
        .route_layer(from_fn_with_state(node.group, refuse_other_groups))
        .route(STATUS_PATH, get(status));
    let for_the_ledger = Router::new()
        .route(KEYS_PATH, post(key))
        .route(CHIP_PATH, get(async |State(node): State<Arc<Node>>| encode(&node.chip.evidence)))
        .route(&format!("{LOG_PATH}/checkpoint"), get(ledger_copy::checkpoint))
        .route(&format!("{LOG_PATH}/{{from}}"), get(ledger_copy::entries));
    let for_the_operator = Router::new().route("/v1/machines/{name}/lost", post(declare_lost));
    callers
        .guard(&[Party::Front], for_fronts)
        .merge(callers.guard(&[Party::Ledger], for_the_ledger))
        .merge(callers.guard(&[], for_the_operator))
        .with_state(node)
}

/// All groups know the same tokens and use the same ports, so an address that is reused can lead a front to the wrong one.
async fn refuse_other_groups(
    State(group): State<GroupId>,
    request: extract::Request,
    next: Next,
) -> Result<Response, Problem> {
    let meant = request.headers().get(GROUP_HEADER).and_then(|text| text.to_str().ok()?.parse().ok());
    match meant.map(GroupId) {
        Some(meant) if meant == group => Ok(next.run(request).await),
        Some(meant) => Err(Problem::unavailable(
            "wrong_group",
            format!(
                "this is a replica of group {group}, not of group {meant}; check its address and moves.txt"
            ),
        )),
        None => {
            Err(Problem::bad_request("no_group", format!("name the group in the header `{GROUP_HEADER}`")))
        }
    }
}

async fn hear_front(State(node): State<Arc<Node>>, body: Body) -> Result<Vec<u8>, Problem> {
    read::<Reminder>(body, MAX_REMINDER_BYTES).await?;
    let time = node.replica.read(|state| state.catalog().position().time()).map_err(unavailable)?;
    Ok(encode(&ReminderAnswer { has_quorum: node.replica.has_quorum(), time }))
}

async fn uploads(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let batch = enclave_host::read_batch(body).await?;
    let time = node.replica.read(|state| state.catalog().position().time()).map_err(unavailable)?;
    let (outcomes, committed) = node.rounds.take_begun(batch, time, &headers).await.map_err(unavailable)?;
    let committed = committed.then_some([(COMMITTED_HEADER, "1")]);
    let follows = (!node.replica.leads()).then_some([(FOLLOWER_HEADER, "1")]);
    Ok((committed, follows, encode(&outcomes)))
}

async fn inquiry(State(node): State<Arc<Node>>, uri: Uri) -> Result<Vec<u8>, Problem> {
    node.inquiries.answer(&*node, &node.ledger, uri.path()).await
}

async fn key(State(node): State<Arc<Node>>, body: Body) -> Result<Vec<u8>, Problem> {
    let mut request: KeyRequest = read(body, MAX_KEY_REQUEST_BYTES).await?;
    if request.slots.days_touched() != 1 {
        return Err(Problem::bad_request("bad_slots", "a key's slots must lie within one day"));
    }
    request.readers.insert(node.measurement);
    let KeyRequest { slots, readers } = request;
    let held = || {
        node.replica.read(|state| state.key_for(node.group, slots, &readers).cloned()).map_err(unavailable)
    };
    let failed = |error| Problem::unavailable("no_key", error);
    if held()?.is_none() {
        let (minted, has_begun) = node
            .replica
            .read(|state| (state.minted_today(), state.sealing_key().is_some()))
            .map_err(unavailable)?;
        if minted >= MAX_MINTS_PER_DAY {
            let detail = format!("this group has made {MAX_MINTS_PER_DAY} keys today; ask again tomorrow");
            return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "too_many_keys", detail));
        }
        if !has_begun || !node.replica.has_quorum() {
            return Err(unavailable(Unavailable::NoQuorum));
        }
        let key = node.drawn.key_for(&node, slots, &readers).await;
        let key = key.map_err(|why| Problem::unavailable("no_key", why))?;
        // Commit point. A key is shown to nobody until a majority has synced its secret.
        add_key(&node, key).await.map_err(|why| Problem::unavailable("no_key", why))?;
        node.replica.barrier().await.map_err(unavailable)?;
    }
    let terms = held()?.ok_or_else(|| unavailable(Unavailable::CatchingUp))?;
    // A copy of the group that has shut this one out would lack a new key, and would report its slots lost. A generation that has
    // yet to read the ledger cannot ask the witnesses.
    let unconfirmed = node.replica.read(|state| {
        (!state.awaits_ledger() && state.catalog().key(&terms.public).is_none()).then(|| state.watermark())
    });
    if let Some(watermark) = unconfirmed.map_err(unavailable)?
        && !node.register.confirm(&node.replica, watermark).await
    {
        let detail = format!("too few witnesses have stored its watermark{}", node.register.troubles());
        return Err(Problem::unavailable("no_key", detail));
    }
    let key: Key = node.enclave.call(Request::QuoteKey(terms.public)).await.map_err(failed)?;
    Ok(encode(&key))
}

async fn status(State(node): State<Arc<Node>>) -> impl IntoResponse {
    let position = node.replica.read(|state| state.catalog().position().clone()).ok();
    let lack_of_room = node.lack_of_room.borrow().clone().filter(|_| node.replica.leads());
    let status = serde_json::json!({
        "replica": node.replica.status(),
        "measurement": node.measurement,
        "log_size": position.as_ref().map(|position| position.size()),
        "witnessed_time": position.as_ref().map(|position| position.time()),
        "lacks": node.lacks(),
        "problems": Vec::from_iter(node.chip.problem().into_iter().chain(lack_of_room)),
        "last_used_slot": node.replica.read(|state| state.last_used_slot()).ok(),
        "open_ids": node.replica.read(|state| state.open_ids()).ok(),
    });
    ([(CONTENT_TYPE, "application/json")], status.to_string())
}

async fn declare_lost(State(node): State<Arc<Node>>, Path(name): Path<String>) -> Result<(), Problem> {
    node.replica.declare_lost(&name).await.map_err(unavailable)
}

/// Reads and decodes a request's body.
async fn read<T: Serialize + DeserializeOwned>(body: Body, limit: usize) -> Result<T, Problem> {
    decode(&read_body(body, limit, BODY_TIMEOUT).await?).map_err(malformed)
}

fn malformed(error: Malformed) -> Problem {
    Problem::bad_request("malformed", error)
}

pub(crate) fn unavailable(why: Unavailable) -> Problem {
    Problem::unavailable("unavailable", why)
}
