//! The HTTP interface, as `ledger-client` documents it.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::{
    Extension, Router,
    body::Body,
    extract::{self, Path, RawQuery, Request},
    http::header::CONTENT_TYPE,
    middleware::map_request_with_state,
    response::IntoResponse,
    routing::{get, post, put},
};
use bytes::Bytes;
use ledger_client::{BLOB_SIZE_HEADER, FOLLOW_WAIT, MAX_BLOB_BYTES, Visibility};
use protocol::{GroupId, LogUpdate, MAX_ENTRY_BYTES, decode, encode, service::STATUS_PATH};
use tlog::Hash;
use tokio::{task::spawn_blocking, time::timeout};
use transport::{Callers, Party, Problem, read_body};

use crate::{
    Status,
    backlog::backlog,
    blobs, configuring,
    node::{Node, Unavailable},
    permissions::{may_append, may_store},
    quotas::Account,
    state::{Command, State},
};

/// The longest list of entries in one request.
const MAX_APPEND_BYTES: usize = 4 << 20;
/// Several years of a large deployment's log.
const MAX_REFILL_BYTES: usize = 1 << 30;
const APPEND_BODY_TIMEOUT: Duration = Duration::from_secs(10);
const BLOB_BODY_TIMEOUT: Duration = Duration::from_secs(120);

type Shared = extract::State<Arc<Node>>;
type Caller = Extension<Party>;
/// A shelf and a hash.
type BlobPath = Path<(String, String)>;

pub(crate) fn router(node: Arc<Node>, callers: &Callers) -> Router {
    use Party::{Aggregator, Front, Issuer};
    let confirmed = |routes: Router<Arc<Node>>| {
        routes.route_layer(map_request_with_state(node.clone(), configuring::confirm_for_operator))
    };
    // What is written through these is checked again, by `permissions`.
    let for_followers = Router::new()
        .route("/v1/entries", post(append))
        .route("/v1/blobs/{shelf}", put(put_blob))
        .route("/v1/config", get(configuring::read))
        .route("/v1/config/schema-versions", get(configuring::schemas))
        .route("/v1/config/changes", post(configuring::change));
    let for_groups = Router::new()
        .route("/v1/entries/{group}/{read}", post(append_fenced))
        .route("/v1/builds/{hash}", get(get_build))
        .merge(crate::segments::routes());
    let for_fronts = Router::new()
        .route("/v1/jobs/{count}", post(append_job))
        .route("/v1/blobs/{shelf}/{hash}", get(get_blob).head(head_blob));
    let for_the_operator = Router::new()
        .route("/v1/config", put(configuring::swap))
        .route("/v1/time/{time}", post(confirm_time));
    // These say only what the log does.
    let reading = Router::new()
        .route("/v1/follow/{size}/{time}", get(follow))
        .route("/v1/unstored", get(unstored_releases))
        .route("/v1/endorsers", get(endorsers))
        .route("/v1/chips/{id}", get(chip_standing));
    // The operator needs these, and the status, to bring back a ledger that can confirm nothing.
    let mending = Router::new()
        .route("/v1/refill", post(refill))
        .route("/v1/config/held", get(configuring::held))
        .route(ledger_client::REVOCATIONS_PATH, post(crate::revocations::take_order))
        .route("/v1/backlog", get(missing_releases));
    callers
        .guard(&[Front, Aggregator, Issuer], confirmed(for_followers))
        .merge(callers.guard(&[Aggregator], confirmed(for_groups)))
        .merge(callers.guard(&[Front], confirmed(for_fronts)))
        .merge(callers.guard(&[], confirmed(for_the_operator)))
        .merge(callers.guard(&[Front, Aggregator, Issuer], reading))
        .merge(callers.guard(&[Front], Router::new().route(STATUS_PATH, get(status))))
        .merge(callers.guard(&[], mending))
        .route_layer(map_request_with_state(node.clone(), count))
        .with_state(node)
}

async fn count(node: Shared, request: Request) -> Request {
    node.requests.fetch_add(1, Relaxed);
    request
}

async fn follow(node: Shared, Path((size, time)): Path<(u64, u64)>) -> Result<Vec<u8>, Problem> {
    require_in_touch(&node)?;
    let news = node.wait_for(|state| {
        let published = state.head.published.as_ref()?;
        (published.size > size || (published.size == size && published.time > time)).then_some(())
    });
    if timeout(FOLLOW_WAIT, news).await.is_err() {
        // Silence is an answer only if it is not because this replica was cut off meanwhile.
        require_in_touch(&node)?;
    }
    let behind = || {
        let detail = format!("this replica has no witnessed checkpoint of {size} entries or more yet");
        Problem::unavailable("behind", node.standing().obstacle.map_or(detail, |why| why.to_string()))
    };
    Ok(encode(&node.read(|state| page(state, size)).map_err(unavailable)?.ok_or_else(behind)?))
}

/// The witnessed entries from number `from` on, or the first of them.
fn page(state: &State, from: u64) -> Option<LogUpdate> {
    let published = state.head.published.as_ref().filter(|published| published.size >= from)?;
    let entries = state.page(from..published.size);
    Some(LogUpdate { checkpoint: published.note.clone(), size: published.size, entries })
}

/// The entries in `body`, if `caller` may append them all.
async fn entries_of(caller: Party, body: Body) -> Result<Vec<Bytes>, Problem> {
    let body = read_body(body, MAX_APPEND_BYTES, APPEND_BODY_TIMEOUT).await?;
    let entries: Vec<Bytes> = decode(&body)
        .map_err(|_| Problem::bad_request("malformed", "the body must be an encoded list of entries"))?;
    if let Some(entry) = entries.iter().find(|entry| !(1..=MAX_ENTRY_BYTES).contains(&entry.len())) {
        let detail = format!("an entry must have 1 to {MAX_ENTRY_BYTES} bytes, and one has {}", entry.len());
        return Err(Problem::bad_request("entry_size", detail));
    }
    if !entries.iter().all(|entry| may_append(caller, entry)) {
        return Err(caller.may_not("append that kind of entry"));
    }
    Ok(entries)
}

async fn append(node: Shared, Extension(caller): Caller, body: Body) -> Result<(), Problem> {
    let entries = entries_of(caller, body).await?;
    let ids = entries.iter().map(|entry| Hash::leaf(entry)).collect();
    let endorsers = node.read(|state| state.endorsers().clone()).map_err(unavailable)?;
    let charged = |entry: Bytes| (Account::of(&entry, &endorsers), entry);
    let command = match caller {
        Party::Front => Command::AppendWithin(entries.into_iter().map(charged).collect()),
        _ => Command::Append(entries),
    };
    commit(&node, ids, command).await
}

async fn append_fenced(
    node: Shared,
    Extension(caller): Caller,
    Path((group, read)): Path<(u32, u64)>,
    body: Body,
) -> Result<(), Problem> {
    let entries = entries_of(caller, body).await?;
    let ids = entries.iter().map(|entry| Hash::leaf(entry)).collect();
    commit(&node, ids, Command::AppendFenced { group: GroupId(group), read, entries }).await
}

async fn append_job(node: Shared, Path(jobs): Path<u64>, body: Body) -> Result<(), Problem> {
    let entry = read_body(body, MAX_ENTRY_BYTES, APPEND_BODY_TIMEOUT).await?;
    if !matches!(decode(&entry), Ok(protocol::Entry::Job(_))) {
        return Err(Problem::bad_request("malformed", "the body must be a job's entry"));
    }
    commit(&node, vec![Hash::leaf(&entry)], Command::AppendJob { jobs, entry }).await
}

/// Proposes `command`, and waits until the entries `ids` are witnessed.
async fn commit(node: &Node, ids: Vec<Hash>, command: Command) -> Result<(), Problem> {
    require_in_touch(node)?;
    // The holder checks again. If it refuses, the caller hears why at its next try.
    node.read(|state| state.admit(&command)).map_err(unavailable)??;
    let all_witnessed = |state: &State| ids.iter().all(|id| state.is_witnessed(id));
    let commit_and_wait = async {
        if node.read(all_witnessed)? {
            return Ok(true);
        }
        // Commit point. Whatever happens next, some leader will have the entries witnessed.
        if !node.propose_entries(command).await? {
            return Ok(false);
        }
        let witnessed = node.wait_for(|state| all_witnessed(state).then_some(true));
        timeout(node.witnessing_wait(), witnessed).await.unwrap_or(Ok(false))
    };
    if commit_and_wait.await == Ok(true) {
        return Ok(());
    }
    Err(match node.standing().obstacle {
        Some(reason) => Problem::unavailable("not_appending", reason),
        None => not_witnessed(),
    })
}

pub(crate) fn not_witnessed() -> Problem {
    let detail =
        "the entries are not witnessed yet; send them again, and if this lasts look at the witnesses";
    Problem::unavailable("not_witnessed", detail)
}

async fn put_blob(
    node: Shared,
    Extension(caller): Caller,
    Path(shelf): Path<String>,
    body: Body,
) -> Result<(), Problem> {
    let shelf = blobs::shelf_named(&shelf)?;
    if !may_store(caller, shelf) {
        return Err(caller.may_not(&format!("store {} blobs", shelf.name())));
    }
    require_in_touch(&node)?;
    let blob = read_body(body, MAX_BLOB_BYTES, BLOB_BODY_TIMEOUT).await?;
    let reserve = Command::Reserve(blob.len());
    let (name, blob) = in_background(move || (Hash::of(&blob), blob)).await?;
    // A front may give back any number of releases that the log names.
    let is_release =
        |state: &State| shelf == Visibility::Private && state.catalog.releases_of(&name).next().is_some();
    let is_charged = caller == Party::Front && !node.read(is_release).map_err(unavailable)?;
    if is_charged && !blobs::is_known(&node, (shelf, name)).await {
        node.read(|state| state.admit(&reserve)).map_err(unavailable)??;
        if !node.propose(reserve).await.map_err(unavailable)? {
            return Err(Problem::unavailable(
                "quota_used",
                "other files have just taken the rest of today's quota",
            ));
        }
    }
    blobs::store(&node, (shelf, name), blob).await
}

/// For a node that is to run it.
async fn get_build(node: Shared, Path(hash): Path<String>) -> Result<Bytes, Problem> {
    get_blob(node, Path((Visibility::Public.name().to_owned(), hash))).await
}

async fn get_blob(node: Shared, path: BlobPath) -> Result<Bytes, Problem> {
    let name = blobs::name_in(path)?;
    stored_length(&node, name).await?;
    blobs::fetch(&node, name).await.ok_or_else(|| blobs::too_few(None))
}

async fn head_blob(node: Shared, path: BlobPath) -> Result<impl IntoResponse, Problem> {
    Ok([(BLOB_SIZE_HEADER, stored_length(&node, blobs::name_in(path)?).await?.to_string())])
}

async fn stored_length(node: &Node, name: blobs::Name) -> Result<u64, Problem> {
    blobs::find(node, name).await?.ok_or_else(|| blobs::absent(name))
}

async fn chip_standing(node: Shared, Path(id): Path<String>) -> Result<Vec<u8>, Problem> {
    let id = id.parse().map_err(|_| Problem::bad_request("bad_hash", "a chip's id is 64 hex digits"))?;
    require_in_touch(&node)?;
    let look = |state: &State| {
        Some(crate::chips::standing(&state.catalog, state.endorsers(), id, state.slot()?.day()))
    };
    let standing = node.read(look).map_err(unavailable)?;
    Ok(encode(&standing.ok_or_else(|| unavailable(Unavailable::CatchingUp))?))
}

async fn endorsers(node: Shared) -> Result<Vec<u8>, Problem> {
    Ok(encode(&configuring::confirmed(&node).await?.document.endorsers))
}

async fn refill(node: Shared, body: Body) -> Result<(), Problem> {
    let body = read_body(body, MAX_REFILL_BYTES, BLOB_BODY_TIMEOUT).await?;
    let (note, entries): (String, Vec<Bytes>) =
        decode(&body).map_err(|why| Problem::bad_request("malformed", why))?;
    in_background(move || node.change_copy(|state| crate::refill::take_copy(state, &note, &entries))).await?
}

async fn confirm_time(node: Shared, Path(time): Path<u64>) -> Result<(), Problem> {
    require_in_touch(&node)?;
    node.propose(Command::ConfirmTime(time)).await.map(drop).map_err(unavailable)
}

async fn status(node: Shared) -> impl IntoResponse {
    json(Status::of(&node))
}

async fn unstored_releases(node: Shared, RawQuery(size): RawQuery) -> Result<Vec<u8>, Problem> {
    require_in_touch(&node)?;
    let size: u64 =
        size.map_or(Ok(0), |it| it.parse()).map_err(|why| Problem::bad_request("malformed", why))?;
    if node.read(|state| state.tree.size()).map_err(unavailable)? < size {
        return Err(Problem::unavailable("behind", format!("this replica has fewer than {size} entries")));
    }
    Ok(encode(&blobs::unstored_releases(&node).await?))
}

async fn missing_releases(node: Shared) -> Result<impl IntoResponse, Problem> {
    require_in_touch(&node)?;
    in_background(move || backlog(&node)).await?.map(json).map_err(unavailable)
}

fn json(value: impl serde::Serialize) -> impl IntoResponse {
    let json = serde_json::to_vec(&value).expect("strings and numbers always encode");
    ([(CONTENT_TYPE, "application/json")], json)
}

/// A replica that is cut off, or that gets no entries, would go on serving an old checkpoint, and its callers would never move on.
pub(crate) fn require_in_touch(node: &Node) -> Result<(), Problem> {
    if *node.is_replaced.borrow() {
        return Err(Problem::unavailable("out_of_touch", crate::succession::REPLACED));
    }
    if node.standing().is_in_touch {
        return Ok(());
    }
    let status = crate::status::part_of(node);
    let reason = status.waiting_for.map_or("try another".to_owned(), |what| format!("it waits for {what}"));
    Err(Problem::unavailable(
        "out_of_touch",
        format!("this replica is out of touch with its group: {reason}"),
    ))
}

/// Keeps long work off the threads that answer requests.
pub(crate) async fn in_background<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Problem> {
    spawn_blocking(work).await.map_err(|_| Problem::unavailable("stopping", "this replica is stopping"))
}

pub(crate) fn unavailable(error: Unavailable) -> Problem {
    Problem::unavailable("unavailable", error)
}
