//! Appending to the log, and following it.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension,
    body::Body,
    extract::{self, Path, RawQuery},
};
use bytes::Bytes;
use ledger_client::{Basis, FOLLOW_WAIT};
use protocol::{GroupId, LogUpdate, MAX_ENTRY_BYTES, decode, encode};
use tlog::Hash;
use tokio::time::timeout;
use transport::{Party, Problem, read_body};

use super::{permissions::may_append, readiness::Readiness};
use crate::{
    election::elector::Elector,
    errors::{Unavailable, in_background, not_witnessed, unavailable},
    log::{
        local::LocalLog,
        quotas::Account,
        state::{Command, State},
    },
    offers::chips,
    replication::{proposing::Proposals, refill::take_copy},
};

/// The longest list of entries in one request.
const MAX_APPEND_BYTES: usize = 4 << 20;
/// Several years of a large deployment's log.
const MAX_REFILL_BYTES: usize = 1 << 30;
const APPEND_BODY_TIMEOUT: Duration = Duration::from_secs(10);
const REFILL_BODY_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Entries {
    pub log: Arc<LocalLog>,
    pub elector: Arc<Elector>,
    pub proposals: Arc<Proposals>,
    pub readiness: Arc<Readiness>,
}

type Shared = extract::State<Arc<Entries>>;
type Caller = Extension<Party>;

pub(super) async fn follow(api: Shared, Path((size, time)): Path<(u64, u64)>) -> Result<Vec<u8>, Problem> {
    api.readiness.require_in_touch()?;
    let news = api.log.wait_for(|state| {
        let published = state.head.published.as_ref()?;
        (published.size > size || (published.size == size && published.time > time)).then_some(())
    });
    if timeout(FOLLOW_WAIT, news).await.is_err() {
        // Silence is an answer only if it is not because this replica was cut off meanwhile.
        api.readiness.require_in_touch()?;
    }
    let behind = || {
        let detail = format!("this replica has no witnessed checkpoint of {size} entries or more yet");
        Problem::unavailable("behind", api.elector.standing().obstacle.map_or(detail, |why| why.to_string()))
    };
    Ok(encode(&api.log.read(|state| page(state, size)).map_err(unavailable)?.ok_or_else(behind)?))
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

pub(super) async fn append(api: Shared, Extension(caller): Caller, body: Body) -> Result<(), Problem> {
    let entries = entries_of(caller, body).await?;
    let ids = entries.iter().map(|entry| Hash::leaf(entry)).collect();
    let endorsers = api.log.read(|state| state.endorsers().clone()).map_err(unavailable)?;
    let charged = |entry: Bytes| (Account::of(&entry, &endorsers), entry);
    let command = match caller {
        Party::Front => Command::AppendWithin(entries.into_iter().map(charged).collect()),
        _ => Command::Append(entries),
    };
    commit(&api, ids, None, command).await
}

pub(super) async fn append_fenced(
    api: Shared,
    Extension(caller): Caller,
    Path((group, read)): Path<(u32, u64)>,
    body: Body,
) -> Result<(), Problem> {
    let entries = entries_of(caller, body).await?;
    let ids = entries.iter().map(|entry| Hash::leaf(entry)).collect();
    commit(&api, ids, None, Command::AppendFenced { group: GroupId(group), read, entries }).await
}

pub(super) async fn append_job(
    api: Shared,
    Path(jobs): Path<u64>,
    RawQuery(query): RawQuery,
    body: Body,
) -> Result<(), Problem> {
    let basis = Basis::in_query(query.as_deref())?;
    let entry = read_body(body, MAX_ENTRY_BYTES, APPEND_BODY_TIMEOUT).await?;
    if !matches!(decode(&entry), Ok(protocol::Entry::Job(_))) {
        return Err(Problem::bad_request("malformed", "the body must be a job's entry"));
    }
    commit(&api, vec![Hash::leaf(&entry)], basis, Command::AppendJob { jobs, entry }).await
}

/// Proposes `command`, and waits until the entries `ids` are witnessed.
async fn commit(
    api: &Entries,
    ids: Vec<Hash>,
    basis: Option<Basis>,
    command: Command,
) -> Result<(), Problem> {
    api.readiness.require_in_touch()?;
    // The holder checks again. If it refuses, the caller hears why at its next try.
    api.log.read(|state| state.admit(&command)).map_err(unavailable)??;
    let all_witnessed = |state: &State| ids.iter().all(|id| state.is_witnessed(id));
    let commit_and_wait = async {
        if api.log.read(all_witnessed)? {
            return Ok(true);
        }
        // Commit point. Whatever happens next, some leader will have the entries witnessed.
        if !api.proposals.propose_entries(basis, command).await? {
            return Ok(false);
        }
        let witnessed = api.log.wait_for(|state| all_witnessed(state).then_some(true));
        timeout(api.proposals.witnessing_wait(), witnessed).await.unwrap_or(Ok(false))
    };
    if commit_and_wait.await == Ok(true) {
        return Ok(());
    }
    Err(match api.elector.standing().obstacle {
        Some(reason) => Problem::unavailable("not_appending", reason),
        None => not_witnessed(),
    })
}

pub(super) async fn chip_standing(api: Shared, Path(id): Path<String>) -> Result<Vec<u8>, Problem> {
    let id = id.parse().map_err(|_| Problem::bad_request("bad_hash", "a chip's id is 64 hex digits"))?;
    api.readiness.require_in_touch()?;
    let look =
        |state: &State| Some(chips::standing(&state.catalog, state.endorsers(), id, state.slot()?.day()));
    let standing = api.log.read(look).map_err(unavailable)?;
    Ok(encode(&standing.ok_or_else(|| unavailable(Unavailable::CatchingUp))?))
}

pub(super) async fn refill(api: Shared, body: Body) -> Result<(), Problem> {
    let body = read_body(body, MAX_REFILL_BYTES, REFILL_BODY_TIMEOUT).await?;
    let (note, entries): (String, Vec<Bytes>) =
        decode(&body).map_err(|why| Problem::bad_request("malformed", why))?;
    in_background(move || api.log.change_copy(|state| take_copy(state, &note, &entries))).await?
}

pub(super) async fn confirm_time(api: Shared, Path(time): Path<u64>) -> Result<(), Problem> {
    api.readiness.require_in_touch()?;
    api.proposals.propose(Command::ConfirmTime(time)).await.map(drop).map_err(unavailable)
}
