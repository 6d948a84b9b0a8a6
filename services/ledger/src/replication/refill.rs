//! If the keepers have lost entries that were signed, a proposer takes them from a copy. Its peers have one, and each node has
//! all that it has followed. The operator can also bring anyone's.
//!
//! None is trusted for it: entries are taken only as far as they hash to a root that the log's key has signed.

use std::{cmp::max_by_key, collections::BTreeSet, sync::Arc, time::Duration};

use axum::{Router, body::Body, extract, routing::post};
use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::{decode, encode, service::LOG_PATH};
use tlog::{Checkpoint, Ed25519, Hash, Tree};
use transport::{Client, Method, Problem};

use crate::{
    Config,
    log::{
        head::{Head, Published},
        local::LocalLog,
        state::State,
    },
    peers::{self, Peer},
};

const ENTRIES_PATH: &str = "/entries";
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);

/// Who may have a copy of the log.
pub(crate) enum Source<'a> {
    Peer(&'a Peer),
    /// Each is asked by itself, since one on an empty disk answers too.
    Aggregator(Client, String),
}

/// For peers: the first of our entries from some number on.
pub(crate) fn routes(log: Arc<LocalLog>) -> Router {
    Router::new().route(ENTRIES_PATH, post(entries)).with_state(log)
}

async fn entries(log: extract::State<Arc<LocalLog>>, body: Body) -> Result<Vec<u8>, Problem> {
    let from = peers::request(body).await?;
    Ok(encode(&log.read_copy(|state| state.page(from..state.tree.size()))))
}

/// Brings this proposer's copy to one of the checkpoints in `wanted`, even in place of its unsigned end. False if nobody has the
/// entries. A checkpoint of its first `signed` entries has been seen, and those stay.
pub(crate) async fn refill(
    log: &LocalLog,
    sources: Vec<Source<'_>>,
    wanted: &[Checkpoint],
    signed: u64,
) -> bool {
    let (before, tree) = log.read_copy(|state| (state.checkpoint(), settled(state, signed)));
    // All at once, so that a frozen or lying one holds up nobody.
    let mut searches = FuturesUnordered::new();
    for source in sources {
        searches.push(source.proven_entries(tree.clone(), wanted));
    }
    let (mut best, most) = (Vec::new(), wanted.iter().map(|it| it.size.saturating_sub(tree.size())).max());
    while Some(best.len() as u64) < most
        && let Some(entries) = searches.next().await
    {
        best = max_by_key(best, entries.unwrap_or_default(), Vec::len);
    }
    !best.is_empty()
        && log.change_copy(|state| state.checkpoint() == before && put_back(state, tree.size(), &best))
}

/// Takes from the operator the `entries` that end with the checkpoint in `note`, and begin no later than the first that is not
/// published. The other proposers then take them from this one.
pub(crate) fn take_copy(state: &mut State, note: &str, entries: &[Bytes]) -> Result<(), Problem> {
    let witnessed = state.catalog.trust().ledger.verify(note, &Ed25519);
    let witnessed = witnessed.map_err(|why| Problem::bad_request("unwitnessed", why))?;
    let (theirs, mut tree) = (witnessed.checkpoint(), settled(state, 0));
    if state.holds(theirs) {
        return Ok(());
    }
    let from = tree.size();
    let entries = &entries[entries.len().saturating_sub(theirs.size.saturating_sub(from) as usize)..];
    entries.iter().for_each(|entry| tree.push(Hash::leaf(entry)));
    if tree.root(theirs.size) != Some(theirs.root) {
        return Err(Problem::bad_request(
            "unproven",
            "those entries do not take this log to that checkpoint",
        ));
    }
    put_back(state, from, entries);
    state.adopt(&Head { published: Some(Published::of(&witnessed, witnessed.time())), ..state.head.clone() });
    Ok(())
}

/// The tree of the entries that are published, or are among the first `signed`.
fn settled(state: &State, signed: u64) -> Tree {
    (0..state.published_size().max(signed)).filter_map(|index| state.tree.leaf(index)).collect()
}

/// Makes `theirs` the entries from number `from` on. False if they are already.
fn put_back(state: &mut State, from: u64, theirs: &[Bytes]) -> bool {
    let ours = &state.catalog.entries()[from as usize..];
    let shared = ours.iter().zip(theirs).take_while(|(ours, theirs)| ours == theirs).count();
    let is_changed = shared < theirs.len() && state.splice(from + shared as u64, theirs[shared..].to_vec());
    if is_changed {
        state.was_refilled = true;
        tracing::warn!(
            "the ledger was rolled back, and took {} entries back; fronts will give back its releases \
             and models, but publish again any build from that time",
            theirs.len() - shared
        );
    }
    is_changed
}

impl<'a> Source<'a> {
    pub fn all(peers: &'a [Peer], log: &LocalLog, config: &Config) -> Vec<Self> {
        let (groups, client) = (log.read_copy(|state| state.groups(config)), config.aggregator_client());
        let addresses = BTreeSet::from_iter(groups.into_iter().flat_map(|group| group.addresses));
        let groups = addresses.into_iter().map(|address| Self::Aggregator(client.clone(), address));
        peers.iter().map(Self::Peer).chain(groups).collect()
    }

    /// The most entries of its copy that take `tree` to one of `wanted`, if any do.
    async fn proven_entries(self, mut tree: Tree, wanted: &[Checkpoint]) -> Option<Vec<Bytes>> {
        let (from, mut entries) = (tree.size(), Vec::new());
        while wanted.iter().any(|checkpoint| checkpoint.size > tree.size()) {
            let Some(page) = self.page(tree.size()).await.filter(|page| !page.is_empty()) else { break };
            page.iter().for_each(|entry| tree.push(Hash::leaf(entry)));
            entries.extend(page);
        }
        let reached = wanted.iter().filter(|checkpoint| tree.root(checkpoint.size) == Some(checkpoint.root));
        entries.truncate(reached.map(|checkpoint| checkpoint.size.saturating_sub(from)).max()? as usize);
        Some(entries)
    }

    async fn page(&self, from: u64) -> Option<Vec<Bytes>> {
        match self {
            Self::Peer(peer) => peer.ask(ENTRIES_PATH, &from, PAGE_TIMEOUT).await.ok(),
            Self::Aggregator(client, address) => {
                let answer = client
                    .call(Method::GET, address, &format!("{LOG_PATH}/{from}"), Bytes::new(), PAGE_TIMEOUT)
                    .await;
                decode(&answer.ok()?.ok().ok()?.body).ok()
            }
        }
    }
}
