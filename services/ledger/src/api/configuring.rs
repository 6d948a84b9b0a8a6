//! Serving and changing the deployment's configuration. Its rules are in the crate `configuration`.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension,
    body::Body,
    extract::{self, RawQuery, Request},
};
use bytes::Bytes;
use configuration::{Change, Configuration, Swap, from_wire, to_wire};
use ledger_client::{Basis, Reading};
use protocol::{Entry, Hash, encode};
use serde::de::DeserializeOwned;
use tokio::{sync::Mutex, time::timeout};
use transport::{Callers, Party, Problem, read_body};

use super::{permissions::may_ask, readiness::Readiness};
use crate::{
    election::elector::Elector,
    errors::{Unavailable, not_witnessed, unavailable},
    log::{
        local::LocalLog,
        state::{Command, State},
    },
    replication::proposing::Proposals,
};

const MAX_BODY_BYTES: usize = 4 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// Less than a reader waits, so that it hears why the configuration is in doubt.
const CONFIRM_WAIT: Duration = Duration::from_millis(500);

pub(crate) struct Settings {
    pub log: Arc<LocalLog>,
    pub elector: Arc<Elector>,
    pub proposals: Arc<Proposals>,
    pub readiness: Arc<Readiness>,
    pub callers: Callers,
    pub key: Arc<configuration::Key>,
    /// Held while a named change is made.
    pub changing: Arc<Mutex<()>>,
}

type Shared = extract::State<Arc<Settings>>;

pub(super) async fn read(api: Shared) -> Result<Vec<u8>, Problem> {
    encoded_reading(&api).await
}

pub(super) async fn schemas(api: Shared) -> Result<Vec<u8>, Problem> {
    confirmed(&api).await?;
    api.log.read(|state| to_wire(&state.config.schemas())).map_err(unavailable)
}

pub(super) async fn endorsers(api: Shared) -> Result<Vec<u8>, Problem> {
    Ok(encode(&confirmed(&api).await?.document.endorsers))
}

/// A copy that does not revoke the caller's token is from a time when that token could read it.
pub(super) async fn held(api: Shared) -> Result<Vec<u8>, Problem> {
    let copy = api.log.read_copy(|state| state.configuration().map(to_wire));
    copy.map_err(|why| Problem::unavailable("unconfigured", why))
}

pub(super) async fn swap(api: Shared, body: Body) -> Result<Vec<u8>, Problem> {
    let swap: Swap = parse(body).await?;
    if swap.document.require_bridged().is_err() {
        return Err(Problem::bad_request(
            "malformed",
            "no group may have `hosts`, and `imported` must be empty",
        ));
    }
    let Configuration { version, document, .. } = confirmed(&api).await?;
    let changes_nothing =
        swap.previous == version && swap.document == document && swap.withdrawals.is_empty();
    let took_effect = changes_nothing || commit(&api, None, &swap).await?;
    if took_effect {
        // Even for a repeat, whose first try may have ended before the witnesses had signed.
        until_witnessed(&api).await?;
    }
    Ok(to_wire(&took_effect))
}

pub(super) async fn change(
    extract::State(api): Shared,
    Extension(caller): Extension<Party>,
    RawQuery(query): RawQuery,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    let (basis, change): (_, Change) = (Basis::in_query(query.as_deref())?, parse(body).await?);
    if !may_ask(caller, &change) {
        return Err(caller.may_not("ask for that change to the configuration"));
    }
    let changes_offers =
        matches!(change, Change::RetireJobs(_) | Change::HoldModel(_) | Change::OfferModel(_));
    // A version that loses a race must be sealed and proposed again. So there is one at a time, even if callers hang up.
    let (turn, worker) = (api.changing.clone().lock_owned().await, api.clone());
    let work = tokio::spawn(async move {
        let _turn = turn;
        make(&worker, caller, basis, &change).await
    });
    let is_made = work.await.map_err(|error| Problem::unavailable("stopping", error))??;
    if changes_offers {
        until_witnessed(&api).await?;
    }
    if !is_made {
        return Err(Basis::refusal());
    }
    encoded_reading(&api).await
}

/// False, and nothing has changed, if the `basis` does not hold.
async fn make(api: &Settings, caller: Party, basis: Option<Basis>, change: &Change) -> Result<bool, Problem> {
    loop {
        let current = confirmed(api).await?;
        let next = api.log.read(|state| change.applied_to(&current, &state.catalog)).map_err(unavailable)?;
        let swap = current.swap_for(next.map_err(|why| caller.may_not(&why.to_string()))?, Hash::default());
        let is_made = match (swap.document == current.document, &swap.withdrawals[..]) {
            (true, []) => true,
            (true, withdrawals) => {
                let entries = encoded(withdrawals.iter().copied().map(Entry::Withdrawal));
                api.proposals.propose_on(basis, Command::Append(entries)).await.map_err(unavailable)?
            }
            (false, _) => commit(api, basis, &swap).await?,
        };
        let is_outdated = |state: &State| basis.is_some_and(|it| !it.holds_in(&state.catalog));
        if is_made || api.log.read(is_outdated).map_err(unavailable)? {
            return Ok(is_made);
        }
    }
}

/// Returns whether `swap` has taken effect, now or at an earlier try. If not, it never will.
async fn commit(api: &Settings, basis: Option<Basis>, swap: &Swap) -> Result<bool, Problem> {
    let (entries, version) = api.key.seal(swap);
    let (previous, entries) = (swap.previous, encoded(entries));
    if api.log.read(|state| state.config.current().version == previous).map_err(unavailable)? {
        // Commit point.
        api.proposals.propose_on(basis, Command::Swap { previous, entries }).await.map_err(unavailable)?;
    } else {
        confirmed(api).await?;
    }
    api.log.read(|state| state.config.took_effect(&version)).map_err(unavailable)
}

/// Holds the operator's request until this replica has every revocation. While the keepers cannot confirm that, he may
/// only read, and only if they have done so since it started.
pub(super) async fn confirm_for_operator(
    api: Shared,
    Extension(caller): Extension<Party>,
    request: Request,
) -> Result<Request, Problem> {
    let may_read = request.method().is_safe() && api.elector.was_confirmed();
    if caller == Party::Operator
        && !(may_read && api.elector.standing().obstacle.is_some())
        && let Some(why) = doubt(&api).await?
    {
        return Err(Problem::unavailable("unchecked", why));
    }
    api.callers.identify(request.headers())?;
    Ok(request)
}

/// Waits until this replica has all that is committed, or else says what keeps the leader from confirming that.
async fn doubt(api: &Settings) -> Result<Option<String>, Problem> {
    api.readiness.require_in_touch()?;
    let obstructed = async {
        tokio::time::sleep(CONFIRM_WAIT).await;
        api.elector.standings().wait_for(|it| it.obstacle.is_some()).await.ok()?.obstacle.clone()
    };
    let outcome = tokio::select! {
        outcome = api.proposals.barrier() => outcome,
        Some(why) = obstructed => Err(Unavailable::Obstructed(why)),
    };
    match outcome {
        Err(Unavailable::Obstructed(why)) => Ok(Some(why.to_string())),
        outcome => outcome.map(|()| None).map_err(unavailable),
    }
}

async fn encoded_reading(api: &Settings) -> Result<Vec<u8>, Problem> {
    let reading = reading(api).await?;
    Ok(configuration::to_wire_in(reading.configuration.document.format(), &reading))
}

async fn reading(api: &Settings) -> Result<Reading, Problem> {
    let doubt = doubt(api).await?;
    let look = |state: &State| {
        let unconfigured = |why| Problem::unavailable("unconfigured", doubt.clone().unwrap_or(why));
        let configuration = state.configuration().map_err(unconfigured)?;
        Ok(Reading {
            configuration: configuration.clone(),
            log_size: state.tree.size(),
            witnessed: state.head.published.as_ref().map(|it| (it.size, it.time)),
            doubt,
        })
    };
    api.log.read(look).map_err(unavailable)?
}

pub(super) async fn confirmed(api: &Settings) -> Result<Configuration, Problem> {
    let reading = reading(api).await?;
    reading.require_confirmed().map(|()| reading.configuration)
}

/// Waits until all that this replica has applied is witnessed.
async fn until_witnessed(api: &Settings) -> Result<(), Problem> {
    let head = api.log.read(State::checkpoint).map_err(unavailable)?;
    let covered = api.log.wait_for(|state| (state.published_size() >= head.size).then(|| state.holds(&head)));
    let is_witnessed =
        timeout(api.proposals.witnessing_wait(), covered).await.unwrap_or(Ok(false)).map_err(unavailable)?;
    is_witnessed.then_some(()).ok_or_else(not_witnessed)
}

async fn parse<T: DeserializeOwned>(body: Body) -> Result<T, Problem> {
    let body = read_body(body, MAX_BODY_BYTES, BODY_TIMEOUT).await?;
    from_wire(&body).map_err(|why| Problem::bad_request("malformed", why))
}

fn encoded(entries: impl IntoIterator<Item = Entry>) -> Vec<Bytes> {
    entries.into_iter().map(|entry| encode(&entry).into()).collect()
}
