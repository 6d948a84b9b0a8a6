//! Serving and changing the deployment's configuration. Its rules are in the crate `configuration`.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::{
    Extension,
    body::Body,
    extract::{self, Request},
};
use bytes::Bytes;
use configuration::{Change, Configuration, Swap, from_wire, to_wire};
use ledger_client::Reading;
use protocol::{Entry, Hash, encode};
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use transport::{Party, Problem, read_body};

use crate::{
    node::{Node, Unavailable},
    permissions::may_ask,
    server::{not_witnessed, require_in_touch, unavailable},
    state::{Command, State},
};

const MAX_BODY_BYTES: usize = 4 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// Less than a reader waits, so that it hears why the configuration is in doubt.
const CONFIRM_WAIT: Duration = Duration::from_millis(500);

type Shared = extract::State<Arc<Node>>;

pub(crate) async fn read(node: Shared) -> Result<Vec<u8>, Problem> {
    encoded_reading(&node).await
}

pub(crate) async fn schemas(node: Shared) -> Result<Vec<u8>, Problem> {
    confirmed(&node).await?;
    node.read(|state| to_wire(&state.config.schemas())).map_err(unavailable)
}

/// A copy that does not revoke the caller's token is from a time when that token could read it.
pub(crate) async fn held(node: Shared) -> Result<Vec<u8>, Problem> {
    let copy = node.read_copy(|state| state.configuration().map(to_wire));
    copy.map_err(|why| Problem::unavailable("unconfigured", why))
}

pub(crate) async fn swap(node: Shared, body: Body) -> Result<Vec<u8>, Problem> {
    let swap: Swap = parse(body).await?;
    if swap.document.require_bridged().is_err() {
        return Err(Problem::bad_request(
            "malformed",
            "no group may have `hosts`, and `imported` must be empty",
        ));
    }
    let Configuration { version, document, .. } = confirmed(&node).await?;
    let changes_nothing =
        swap.previous == version && swap.document == document && swap.withdrawals.is_empty();
    let took_effect = changes_nothing || commit(&node, &swap).await?;
    if took_effect {
        // Even for a repeat, whose first try may have ended before the witnesses had signed.
        until_witnessed(&node).await?;
    }
    Ok(to_wire(&took_effect))
}

pub(crate) async fn change(
    extract::State(node): Shared,
    Extension(caller): Extension<Party>,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    let change: Change = parse(body).await?;
    if !may_ask(caller, &change) {
        return Err(caller.may_not("ask for that change to the configuration"));
    }
    let changes_offers =
        matches!(change, Change::RetireJobs(_) | Change::HoldModel(_) | Change::OfferModel(_));
    // A version that loses a race must be sealed and proposed again. So there is one at a time, even if callers hang up.
    let (turn, worker) = (node.changing.clone().lock_owned().await, node.clone());
    let work = tokio::spawn(async move {
        let _turn = turn;
        make(&worker, caller, &change).await
    });
    work.await.map_err(|error| Problem::unavailable("stopping", error))??;
    if changes_offers {
        until_witnessed(&node).await?;
    }
    encoded_reading(&node).await
}

async fn make(node: &Node, caller: Party, change: &Change) -> Result<(), Problem> {
    loop {
        let current = confirmed(node).await?;
        let next = node.read(|state| change.applied_to(&current, &state.catalog)).map_err(unavailable)?;
        let swap = current.swap_for(next.map_err(|why| caller.may_not(&why.to_string()))?, Hash::default());
        let is_made = match (swap.document == current.document, &swap.withdrawals[..]) {
            (true, []) => true,
            (true, withdrawals) => {
                let entries = encoded(withdrawals.iter().copied().map(Entry::Withdrawal));
                node.propose(Command::Append(entries)).await.map_err(unavailable)?
            }
            (false, _) => commit(node, &swap).await?,
        };
        if is_made {
            return Ok(());
        }
    }
}

/// Returns whether `swap` has taken effect, now or at an earlier try. If not, it never will.
async fn commit(node: &Node, swap: &Swap) -> Result<bool, Problem> {
    let (entries, version) = node.config_key.seal(swap);
    let (previous, entries) = (swap.previous, encoded(entries));
    if node.read(|state| state.config.current().version == previous).map_err(unavailable)? {
        // Commit point.
        node.propose(Command::Swap { previous, entries }).await.map_err(unavailable)?;
    } else {
        confirmed(node).await?;
    }
    node.read(|state| state.config.took_effect(&version)).map_err(unavailable)
}

/// Gives a log that is known to be whole the first version, from this replica's file, if it has none.
pub(crate) fn log_first_version(node: &Node, draft: &mut State) {
    if draft.config.is_empty()
        && let Some(document) = node.config.first_config.clone()
    {
        let first = Configuration { document, ..draft.config.current().clone() };
        // Withdrawals that the log has are not logged again.
        let swap = Configuration::default().swap_for(first, Hash::default());
        draft.accept(Command::Append(encoded(node.config_key.seal(&swap).0)));
    }
}

/// Holds the operator's request until this replica has every revocation. While the keepers cannot confirm that, he may
/// only read, and only if they have done so since it started.
pub(crate) async fn confirm_for_operator(
    node: Shared,
    Extension(caller): Extension<Party>,
    request: Request,
) -> Result<Request, Problem> {
    let may_read = request.method().is_safe() && node.was_confirmed.load(Relaxed);
    if caller == Party::Operator
        && !(may_read && node.standing().obstacle.is_some())
        && let Some(why) = doubt(&node).await?
    {
        return Err(Problem::unavailable("unchecked", why));
    }
    node.config.callers.identify(request.headers())?;
    Ok(request)
}

/// Waits until this replica has all that is committed, or else says what keeps the leader from confirming that.
async fn doubt(node: &Node) -> Result<Option<String>, Problem> {
    require_in_touch(node)?;
    let obstructed = async {
        tokio::time::sleep(CONFIRM_WAIT).await;
        node.standings().wait_for(|it| it.obstacle.is_some()).await.ok()?.obstacle.clone()
    };
    let outcome = tokio::select! {
        outcome = node.barrier() => outcome,
        Some(why) = obstructed => Err(Unavailable::Obstructed(why)),
    };
    match outcome {
        Err(Unavailable::Obstructed(why)) => Ok(Some(why.to_string())),
        outcome => outcome.map(|()| None).map_err(unavailable),
    }
}

async fn encoded_reading(node: &Node) -> Result<Vec<u8>, Problem> {
    let reading = reading(node).await?;
    Ok(configuration::to_wire_in(reading.configuration.document.format(), &reading))
}

async fn reading(node: &Node) -> Result<Reading, Problem> {
    let doubt = doubt(node).await?;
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
    node.read(look).map_err(unavailable)?
}

pub(crate) async fn confirmed(node: &Node) -> Result<Configuration, Problem> {
    let reading = reading(node).await?;
    reading.require_confirmed().map(|()| reading.configuration)
}

/// Waits until all that this replica has applied is witnessed.
async fn until_witnessed(node: &Node) -> Result<(), Problem> {
    let head = node.read(State::checkpoint).map_err(unavailable)?;
    let covered = node.wait_for(|state| (state.published_size() >= head.size).then(|| state.holds(&head)));
    let is_witnessed =
        timeout(node.witnessing_wait(), covered).await.unwrap_or(Ok(false)).map_err(unavailable)?;
    is_witnessed.then_some(()).ok_or_else(not_witnessed)
}

async fn parse<T: DeserializeOwned>(body: Body) -> Result<T, Problem> {
    let body = read_body(body, MAX_BODY_BYTES, BODY_TIMEOUT).await?;
    from_wire(&body).map_err(|why| Problem::bad_request("malformed", why))
}

fn encoded(entries: impl IntoIterator<Item = Entry>) -> Vec<Bytes> {
    entries.into_iter().map(|entry| encode(&entry).into()).collect()
}
