//! A log that was rolled back takes its missing entries from the groups, each of which holds a copy.
//!
//! The groups are not trusted for it: entries are taken only as far as they hash to a root that a witness holds.

use std::time::Duration;

use bytes::Bytes;
use protocol::{MAX_ENTRY_BYTES, decode, service::LOG_PATH};
use replica::Unavailable;
use tlog::{Checkpoint, Hash, Tree};
use transport::{Client, Method, Replicas};

use crate::{Config, node::Node, state::Command};

/// For each of a group's replicas.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
/// The directory was rolled back too. Until fronts have given it back, offers would name what is drained or retired.
const DIRECTORY_BACK_WITHIN: Duration = Duration::from_secs(5);
const ENTRIES_PER_COMMAND: usize = replica::MAX_COMMAND_BYTES / 2 / MAX_ENTRY_BYTES;

/// The groups, as holders of the log.
pub(crate) struct Copies(Client);

impl Copies {
    pub fn new(config: &Config) -> Self {
        Self(Client::plain().with_token(config.token.clone()))
    }

    /// Extends the log to one of the checkpoints in `wanted`. False if no group has the entries.
    pub async fn refill(&self, node: &Node, wanted: &[Checkpoint]) -> Result<bool, Unavailable> {
        for group in node.replica.read(|state| node.groups(state))? {
            let group = &Replicas::new(self.0.clone(), group.addresses);
            let tree = node.replica.read(|state| state.tree.clone())?;
            let from = tree.size();
            let entries = proven_entries(group, tree, wanted).await;
            if entries.is_empty() {
                continue;
            }
            // Before the entries, since nothing is planned without them, whoever leads.
            tokio::time::sleep(DIRECTORY_BACK_WITHIN).await;
            for (from, page) in (from..).step_by(ENTRIES_PER_COMMAND).zip(entries.chunks(ENTRIES_PER_COMMAND))
            {
                node.replica.propose(Command::Refill { from, entries: page.to_vec() }).await?;
            }
            tracing::warn!(
                "the ledger was rolled back, and took {} entries back from the aggregators; publish again any \
                 build, model or list of names from that time, whose files may be gone",
                entries.len()
            );
            return Ok(true);
        }
        Ok(false)
    }
}

/// The most entries of `group`'s copy that take `tree` to one of `wanted`.
async fn proven_entries(group: &Replicas, mut tree: Tree, wanted: &[Checkpoint]) -> Vec<Bytes> {
    let (from, mut entries) = (tree.size(), Vec::new());
    while wanted.iter().any(|checkpoint| checkpoint.size > tree.size()) {
        let Some(page) = page(group, tree.size()).await.filter(|page| !page.is_empty()) else { break };
        page.iter().for_each(|entry| tree.push(Hash::leaf(entry)));
        entries.extend(page);
    }
    let reached = wanted.iter().filter(|checkpoint| tree.root(checkpoint.size) == Some(checkpoint.root));
    entries
        .truncate(reached.map(|checkpoint| checkpoint.size.saturating_sub(from)).max().unwrap_or(0) as usize);
    entries
}

async fn page(group: &Replicas, from: u64) -> Option<Vec<Bytes>> {
    let answer = group.call(Method::GET, &format!("{LOG_PATH}/{from}"), Bytes::new(), PAGE_TIMEOUT).await;
    decode(&answer.ok()?.ok().ok()?.body).ok()
}
