//! Finding the old ledger's directory: the groups, weights, API tokens and schema that it kept beside its log.
//!
//! An old folder has it, if that folder reaches the end of the log. Otherwise fronts have copies, which they give to any
//! proposer. Nothing here says how many fronts there are, so the import then waits for the operator, who brings every front's.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Router,
    body::Body,
    extract,
    routing::{get, post},
};
use configuration::v0_1::{Directory, DirectoryCopy};
use futures_util::future::join_all;
use protocol::{decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::sleep;
use transport::{Party, Problem, read_body};

use super::{Remains, TIMEOUT};
use crate::{election::Obstacle, node::Node, reconcile::ASK_AGAIN_AFTER, state::State};

const PATH: &str = "/directory-copies";
/// Every front that runs gives its copies within this time, so the first to do so need not have the newest.
const FRONTS_CALL_WITHIN: Duration = Duration::from_secs(2);
const MAX_COPY_BYTES: usize = 16 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const WAITING: &str = "no replica's disk has the latest groups, API tokens and schema of release 0.1, so it waits for a front's \
                       copy: start every front on its own disk. If none has one, `tally refill-ledger --settings-lost` goes on \
                       without them";
/// What the ledger waits for once it has a copy of the settings of release 0.1 that may not be the newest.
pub const AWAITS_EVERY_FRONT: &str = "no replica's disk has the latest groups, API tokens and schema of release 0.1, and a front \
                                      that is down may have a newer copy than those that run: start every front on its own disk \
                                      and on this release, and run `tally refill-ledger`";

/// What a proposer has been given since it started.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Given {
    /// The fronts' copies, merged.
    copies: Option<Directory>,
    /// Whether the operator has said that no more will come.
    is_all: bool,
}

type Shared = extract::State<Arc<Node>>;

pub(super) fn peers_routes() -> Router<Arc<Node>> {
    Router::new().route(PATH, post(async |node: Shared| encode(&*node.imported.given.borrow())))
}

/// Fronts are upgraded after the ledger, so these are as release 0.1 had them.
pub(crate) fn fronts_routes() -> Router<Arc<Node>> {
    Router::new().route("/v1/directory", get(ask_for_copies)).route("/v1/directory/copies", post(take_copy))
}

/// The operator's word comes with the fronts' copies, so that whoever hears of the one has the others.
pub(crate) async fn take_last_copies(node: Shared, body: Body) -> Result<(), Problem> {
    for copy in read_copies::<Vec<DirectoryCopy>>(body).await? {
        merge(&node, Party::Operator, copy)?;
    }
    let is_waiting = matches!(node.standing().obstacle, Some(Obstacle::Waiting(why)) if [WAITING, AWAITS_EVERY_FRONT].contains(&&*why));
    node.imported.given.send_modify(|given| given.is_all |= is_waiting);
    let not_waiting =
        || Problem::unavailable("not_waiting", "it is not waiting for the settings of release 0.1");
    node.imported.given.borrow().is_all.then_some(()).ok_or_else(not_waiting)
}

/// The directory that belongs to the log in `draft`. It waits for as long as it takes.
pub(crate) async fn find(node: &Node, draft: &State, folder: Remains) -> Directory {
    let is_needed = draft.config.is_empty() && draft.tree.size() > 0 && node.config.is_from_0_1();
    if !is_needed {
        return folder.directory;
    }
    let (is_whole, mut directory) = (folder.size >= draft.tree.size(), folder.directory);
    while !is_whole && let Some(lack) = gather(node, draft, &mut directory).await {
        node.explain(Obstacle::Waiting(lack.to_owned()));
        sleep(ASK_AGAIN_AFTER).await;
    }
    // Even a whole folder may be a few minutes old, since a change to the directory logged nothing.
    sleep(FRONTS_CALL_WITHIN).await;
    gather(node, draft, &mut directory).await;
    directory
}

/// Merges all that the proposers have been given into `directory`, and says what is still lacking.
async fn gather(node: &Node, draft: &State, directory: &mut Directory) -> Option<&'static str> {
    let answers = join_all(node.peers.iter().map(|peer| peer.ask::<Given>(PATH, &(), TIMEOUT))).await;
    let (mut has_copy, mut is_all) = (false, false);
    for given in answers.into_iter().flatten().chain([node.imported.given.borrow().clone()]) {
        (has_copy, is_all) = (has_copy || given.copies.is_some(), is_all || given.is_all);
        directory.amend(given.copies.unwrap_or_default());
    }
    (!is_all).then(|| {
        if has_copy && has_every_group(node, draft, directory) { AWAITS_EVERY_FRONT } else { WAITING }
    })
}

/// A copy that lacks a group whose keys are in the log is an old one.
fn has_every_group(node: &Node, draft: &State, directory: &Directory) -> bool {
    node.config.first_version(draft, directory).is_some_and(|first| {
        let (groups, removed) = (&first.document.groups, &first.document.removed);
        draft.catalog.keys().all(|key| groups.contains_key(&key.group) || removed.contains(&key.group))
    })
}

/// A front of release 0.1 gives its copies when it is told `unchecked`.
async fn ask_for_copies(node: Shared) -> Problem {
    match node.read_copy(|state| state.config.is_empty()) {
        true => Problem::unavailable("unchecked", "the ledger is importing its settings"),
        false => Problem::not_found("upgraded", "the ledger runs a later release; upgrade this machine too"),
    }
}

async fn take_copy(node: Shared, Extension(caller): Extension<Party>, body: Body) -> Result<(), Problem> {
    merge(&node, caller, read_copies(body).await?)
}

async fn read_copies<T: Serialize + DeserializeOwned>(body: Body) -> Result<T, Problem> {
    decode(&read_body(body, MAX_COPY_BYTES, BODY_TIMEOUT).await?)
        .map_err(|why| Problem::bad_request("malformed", why))
}

fn merge(node: &Node, caller: Party, copy: DirectoryCopy) -> Result<(), Problem> {
    let copy = copy.verified(node.config.peer_seed.bytes());
    let copy =
        copy.ok_or_else(|| caller.may_not("give back a directory that did not come from this ledger"))?;
    node.imported.given.send_modify(|given| given.copies.get_or_insert_default().amend(copy));
    Ok(())
}
