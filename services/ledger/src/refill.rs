//! If the keepers have lost entries that were signed, a proposer takes them from a copy. Its peers have one, and each group has
//! all that it has followed. The operator can also bring anyone's.
//!
//! None is trusted for it: entries are taken only as far as they hash to a root that the log's key has signed.

use std::{cmp::max_by_key, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::{decode, service::LOG_PATH};
use tlog::{Checkpoint, Ed25519, Frontier, Hash};
use transport::{Method, Problem, Replicas};
use witness_client::Keeper;

use crate::{
    following::entries_of,
    head::{Head, Published},
    node::Node,
    peers::Peer,
    state::State,
};

/// For each of a group's replicas.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);

/// Who may have a copy of the log.
pub(crate) enum Source<'a> {
    Peer(&'a Peer),
    Group(Replicas),
    /// What release 0.1 left with a keeper.
    OldKeeper(&'a Keeper),
    /// What it left in this proposer's folder.
    OldFolder(&'a [Bytes]),
}

/// Brings this proposer's copy to one of the checkpoints in `wanted`, even in place of its unsigned end. False if nobody has the
/// entries. A checkpoint of its first `signed` entries has been seen, and those stay.
pub(crate) async fn refill(
    node: &Node,
    sources: Vec<Source<'_>>,
    wanted: &[Checkpoint],
    signed: u64,
) -> bool {
    let (before, tree) = node.read_copy(|state| (state.checkpoint(), settled(state, signed)));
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
        && node.change_copy(|state| state.checkpoint() == before && put_back(state, tree.size(), &best))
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
    if (tree.size(), tree.root()) != (theirs.size, theirs.root) {
        return Err(Problem::bad_request(
            "unproven",
            "those entries do not take this log to that checkpoint",
        ));
    }
    put_back(state, from, entries);
    state.adopt(&Head { published: Some(Published::of(&witnessed, witnessed.time())), ..state.head.clone() });
    Ok(())
}

/// The edge of the entries that are published, or are among the first `signed`.
pub(crate) fn settled(state: &State, signed: u64) -> Frontier {
    let size = state.published_size().max(signed).clamp(state.base.size, state.tree.size());
    state.tree.frontier(size).expect("those hashes are in memory")
}

/// Makes `theirs` the entries from number `from` on. False if they are already.
fn put_back(state: &mut State, from: u64, theirs: &[Bytes]) -> bool {
    let ours = state.entries().range(from..u64::MAX);
    let shared = ours.zip(theirs).take_while(|(ours, theirs)| ours == *theirs).count();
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
    pub fn all(node: &'a Node, old_keepers: &'a [Keeper]) -> Vec<Self> {
        let (groups, client) = (node.read_copy(|state| node.groups(state)), node.config.aggregator_client());
        let groups =
            groups.into_iter().map(|group| Self::Group(Replicas::new(client.clone(), group.addresses)));
        let old = old_keepers.iter().map(Self::OldKeeper).chain([Self::OldFolder(&node.imported.entries)]);
        node.peers.iter().map(Self::Peer).chain(groups).chain(old).collect()
    }

    /// The most entries of its copy that take `tree` to one of `wanted`, if any do.
    pub async fn proven_entries(self, mut tree: Frontier, wanted: &[Checkpoint]) -> Option<Vec<Bytes>> {
        let is_wanted =
            |tree: &Frontier| wanted.iter().any(|it| it.size == tree.size() && it.root == tree.root());
        let (mut entries, mut reached) = (Vec::new(), is_wanted(&tree).then_some(0));
        while wanted.iter().any(|checkpoint| checkpoint.size > tree.size()) {
            let Some(page) = self.page(tree.size()).await.filter(|page| !page.is_empty()) else { break };
            for entry in page {
                tree.push(Hash::leaf(&entry));
                entries.push(entry);
                reached = is_wanted(&tree).then_some(entries.len()).or(reached);
            }
        }
        entries.truncate(reached?);
        Some(entries)
    }

    async fn page(&self, from: u64) -> Option<Vec<Bytes>> {
        match self {
            Self::Peer(peer) => entries_of(peer, from).await.ok(),
            Self::Group(group) => {
                let answer =
                    group.call(Method::GET, &format!("{LOG_PATH}/{from}"), Bytes::new(), PAGE_TIMEOUT).await;
                decode(&answer.ok()?.ok().ok()?.body).ok()
            }
            Self::OldKeeper(keeper) => keeper.entries(from).await.ok(),
            Self::OldFolder(entries) => entries.get(from as usize..).map(<[_]>::to_vec),
        }
    }
}
