//! A log that was rolled back takes its missing entries from a copy. Each witness keeps all that it was asked to cosign
//! (`deposit`), and each group all that it has followed.
//!
//! Neither is trusted for it: entries are taken only as far as they hash to a root that a witness holds.

use std::{cmp::max_by_key, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::{MAX_ENTRY_BYTES, decode, service::LOG_PATH};
use replica::Unavailable;
use tlog::{Checkpoint, Hash, Tree};
use transport::{Client, Method, Replicas};
use witness::client::Witness;

use crate::{Config, node::Node, state::Command};

/// For each of a group's replicas.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
/// The directory was rolled back too. Until fronts have given it back, offers would name what is drained or retired.
const DIRECTORY_BACK_WITHIN: Duration = Duration::from_secs(5);
const ENTRIES_PER_COMMAND: usize = replica::MAX_COMMAND_BYTES / 2 / MAX_ENTRY_BYTES;

/// Finds a copy of the log.
pub(crate) struct Copies(Client);

enum Holder<'a> {
    Witness(&'a Witness),
    Group(Replicas),
}

impl Copies {
    pub fn new(config: &Config) -> Self {
        Self(config.aggregator_client())
    }

    /// Extends the log to one of the checkpoints in `wanted`. False if nobody has the entries.
    pub async fn refill(
        &self,
        node: &Node,
        witnesses: &[Witness],
        wanted: &[Checkpoint],
    ) -> Result<bool, Unavailable> {
        let (groups, tree) = node.replica.read(|state| (node.groups(state), state.tree.clone()))?;
        let groups =
            groups.into_iter().map(|group| Holder::Group(Replicas::new(self.0.clone(), group.addresses)));
        let holders = witnesses.iter().map(Holder::Witness).chain(groups);
        // All at once, so that a frozen or lying one holds up nobody.
        let mut searches: FuturesUnordered<_> =
            holders.map(|holder| holder.proven_entries(tree.clone(), wanted)).collect();
        let (mut best, most) =
            (Vec::new(), wanted.iter().map(|it| it.size.saturating_sub(tree.size())).max());
        while Some(best.len() as u64) < most
            && let Some(entries) = searches.next().await
        {
            best = max_by_key(best, entries, Vec::len);
        }
        drop(searches);
        if best.is_empty() {
            return Ok(false);
        }
        // Before the entries, since nothing is planned without them, whoever leads.
        tokio::time::sleep(DIRECTORY_BACK_WITHIN).await;
        for (from, page) in (tree.size()..).step_by(ENTRIES_PER_COMMAND).zip(best.chunks(ENTRIES_PER_COMMAND))
        {
            node.replica.propose(Command::Refill { from, entries: page.to_vec() }).await?;
        }
        tracing::warn!(
            "the ledger was rolled back, and took {} entries back; fronts will give back its releases \
             and models, but publish again any build from that time",
            best.len()
        );
        Ok(true)
    }
}

impl Holder<'_> {
    /// The most entries of its copy that take `tree` to one of `wanted`.
    async fn proven_entries(self, mut tree: Tree, wanted: &[Checkpoint]) -> Vec<Bytes> {
        let (from, mut entries) = (tree.size(), Vec::new());
        while wanted.iter().any(|checkpoint| checkpoint.size > tree.size()) {
            let Some(page) = self.page(tree.size()).await.filter(|page| !page.is_empty()) else { break };
            page.iter().for_each(|entry| tree.push(Hash::leaf(entry)));
            entries.extend(page);
        }
        let reached = wanted.iter().filter(|checkpoint| tree.root(checkpoint.size) == Some(checkpoint.root));
        let proven = reached.map(|checkpoint| checkpoint.size.saturating_sub(from)).max();
        entries.truncate(proven.unwrap_or(0) as usize);
        entries
    }

    async fn page(&self, from: u64) -> Option<Vec<Bytes>> {
        match self {
            Self::Witness(witness) => witness.entries(from).await.ok(),
            Self::Group(group) => {
                let answer =
                    group.call(Method::GET, &format!("{LOG_PATH}/{from}"), Bytes::new(), PAGE_TIMEOUT).await;
                decode(&answer.ok()?.ok().ok()?.body).ok()
            }
        }
    }
}
