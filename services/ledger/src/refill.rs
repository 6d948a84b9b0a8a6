//! A log that was rolled back takes its missing entries from a copy. Each keeper keeps all that was proposed
//! (`deposit`), and each group all that it has followed. The operator can also bring anyone's copy.
//!
//! None is trusted for it: entries are taken only as far as they hash to a root that the log's key has
//! signed, in a checkpoint that a witness holds or a proposal that a keeper does.

use std::{cmp::max_by_key, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::{MAX_ENTRY_BYTES, decode, service::LOG_PATH};
use tlog::{Checkpoint, Ed25519, Hash, Tree};
use transport::{Client, Method, Problem, Replicas, StatusCode};
use witness_client::{Ballot, Keeper};

use crate::{
    Config,
    node::{Node, Unavailable},
    state::{Command, Gate, State},
};

/// For each of a group's replicas.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
const ENTRIES_PER_COMMAND: usize = replica::MAX_COMMAND_BYTES / 2 / MAX_ENTRY_BYTES;

/// Finds a copy of the log.
pub(crate) struct Copies {
    keepers: Vec<Keeper>,
    to_groups: Client,
}

enum Holder<'a> {
    Keeper(&'a Keeper),
    Group(Replicas),
}

impl Copies {
    pub fn new(config: &Config, keepers: &[Keeper]) -> Self {
        Self { keepers: keepers.to_vec(), to_groups: config.aggregator_client() }
    }

    /// Brings the log to one of the checkpoints in `wanted`, even in place of its unsigned end. False if nobody has the
    /// entries. A checkpoint of the first `signed` entries has been seen, and those stay.
    pub async fn refill(&self, node: &Node, wanted: &[Checkpoint], signed: u64) -> Result<bool, Unavailable> {
        let (groups, end) = node.read(|state| (node.groups(state), End::of(state, signed)))?;
        let tree = &end.settled;
        let groups = groups
            .into_iter()
            .map(|group| Holder::Group(Replicas::new(self.to_groups.clone(), group.addresses)));
        let holders = self.keepers.iter().map(Holder::Keeper).chain(groups);
        // All at once, so that a frozen or lying one holds up nobody.
        let mut searches: FuturesUnordered<_> =
            holders.map(|holder| holder.proven_entries(tree.clone(), wanted)).collect();
        let (mut best, most) =
            (Vec::new(), wanted.iter().map(|it| it.size.saturating_sub(tree.size())).max());
        while Some(best.len() as u64) < most
            && let Some(entries) = searches.next().await
        {
            best = max_by_key(best, entries.unwrap_or_default(), Vec::len);
        }
        drop(searches);
        end.bring_to(node, &best).await
    }
}

/// The log's last entries, of which no checkpoint is known. A backup may end with some that were never signed.
struct End {
    /// The entries before them.
    settled: Tree,
    entries: Vec<Bytes>,
    root: Hash,
}

impl End {
    fn of(state: &State, signed: u64) -> Self {
        let size = state.published_size().max(signed);
        let settled: Tree = (0..size).filter_map(|index| state.tree.leaf(index)).collect();
        let entries = state.catalog.entries()[settled.size() as usize..].to_vec();
        Self { settled, entries, root: state.head().root }
    }

    /// Makes `theirs` follow the settled entries. False if they do already.
    async fn bring_to(self, node: &Node, theirs: &[Bytes]) -> Result<bool, Unavailable> {
        let shared = self.entries.iter().zip(theirs).take_while(|(ours, theirs)| ours == theirs).count();
        let from = self.settled.size() + shared as u64;
        if shared < self.entries.len().min(theirs.len()) {
            let count = self.entries.len() - shared;
            tracing::warn!(
                "the log's last {count} entries were never witnessed, and give way to those that the keepers have"
            );
            node.propose(Command::DropEnd { from, root: self.root }).await?;
        }
        put_back(node, from, &theirs[shared..]).await
    }
}

/// The entries of a ballot that a keeper voted for, and that the log lacks.
pub(crate) struct VotedFor {
    pub vote: Ballot,
    /// All of them, from the log's first.
    pub tree: Tree,
    end: End,
    entries: Vec<Bytes>,
}

impl VotedFor {
    /// `None` if `keeper` does not give them, or they do not follow the first `signed` entries and all that are published.
    pub async fn fetch(node: &Node, keeper: &Keeper, vote: Ballot, signed: u64) -> Option<Self> {
        let end = node.read(|state| End::of(state, signed)).ok()?;
        let entries = Holder::Keeper(keeper).proven_entries(end.settled.clone(), &[vote.head()]).await?;
        let mut tree = end.settled.clone();
        entries.iter().for_each(|entry| tree.push(Hash::leaf(entry)));
        (!entries.is_empty()).then_some(Self { vote, tree, end, entries })
    }

    /// Puts them in the log, even in place of its unsigned end.
    pub async fn take(self, node: &Node) -> Result<bool, Unavailable> {
        self.end.bring_to(node, &self.entries).await
    }
}

/// Takes from the operator the `entries` that end with the checkpoint in `note`, and begin no later than the first that is not
/// published.
pub(crate) async fn take_copy(node: &Node, note: &str, entries: &[Bytes]) -> Result<(), Problem> {
    let unavailable = |why: Unavailable| Problem::unavailable("no_quorum", why);
    let look = |state: &State| {
        let theirs = state.catalog.trust().ledger.verify(note, &Ed25519);
        let theirs = theirs.map_err(|why| Problem::bad_request("unwitnessed", why))?.checkpoint().clone();
        if state.holds(&theirs) {
            return Ok(None);
        }
        if state.gate == Gate::Open {
            let why = "the ledger takes entries, so the witnesses hold nothing that it lacks";
            return Err(Problem::new(StatusCode::CONFLICT, "not_rolled_back", why));
        }
        Ok(Some((theirs, End::of(state, 0))))
    };
    let Some((theirs, end)) = node.read(look).map_err(unavailable)?? else { return Ok(()) };
    let missing = theirs.size.saturating_sub(end.settled.size());
    let entries = &entries[entries.len().saturating_sub(missing as usize)..];
    let mut tree = end.settled.clone();
    entries.iter().for_each(|entry| tree.push(Hash::leaf(entry)));
    if tree.root(theirs.size) != Some(theirs.root) {
        return Err(Problem::bad_request(
            "unproven",
            "those entries do not take this log to that checkpoint",
        ));
    }
    end.bring_to(node, entries).await.map_err(unavailable)?;
    match node.read(|state| state.holds(&theirs)).map_err(unavailable)? {
        true => Ok(()),
        false => Err(Problem::unavailable("changed", "the log changed meanwhile; try again")),
    }
}

/// Appends `entries` to a log of `size`. False if there are none.
async fn put_back(node: &Node, size: u64, entries: &[Bytes]) -> Result<bool, Unavailable> {
    if entries.is_empty() {
        return Ok(false);
    }
    for (from, page) in (size..).step_by(ENTRIES_PER_COMMAND).zip(entries.chunks(ENTRIES_PER_COMMAND)) {
        node.propose(Command::Refill { from, entries: page.to_vec() }).await?;
    }
    tracing::warn!(
        "the ledger was rolled back, and took {} entries back; fronts will give back its releases \
         and models, but publish again any build from that time",
        entries.len()
    );
    Ok(true)
}

impl Holder<'_> {
    /// The most entries of its copy that take `tree` to one of `wanted`. `None` if there are none, and it gave too few.
    async fn proven_entries(self, mut tree: Tree, wanted: &[Checkpoint]) -> Option<Vec<Bytes>> {
        let (from, mut entries) = (tree.size(), Vec::new());
        while wanted.iter().any(|checkpoint| checkpoint.size > tree.size()) {
            let Some(page) = self.page(tree.size()).await.filter(|page| !page.is_empty()) else { break };
            page.iter().for_each(|entry| tree.push(Hash::leaf(entry)));
            entries.extend(page);
        }
        let reached = wanted.iter().filter(|checkpoint| tree.root(checkpoint.size) == Some(checkpoint.root));
        let proven = reached.map(|checkpoint| checkpoint.size.saturating_sub(from)).max();
        entries.truncate(proven.unwrap_or(0) as usize);
        (proven.is_some() || wanted.iter().all(|checkpoint| checkpoint.size <= tree.size()))
            .then_some(entries)
    }

    async fn page(&self, from: u64) -> Option<Vec<Bytes>> {
        match self {
            Self::Keeper(keeper) => keeper.entries(from).await.ok(),
            Self::Group(group) => {
                let answer =
                    group.call(Method::GET, &format!("{LOG_PATH}/{from}"), Bytes::new(), PAGE_TIMEOUT).await;
                decode(&answer.ok()?.ok().ok()?.body).ok()
            }
        }
    }
}
