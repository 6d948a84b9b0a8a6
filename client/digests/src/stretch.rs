//! Consecutive entries of the log. They show what was *not* logged between two places, as no proof of inclusion can.

use bytes::Bytes;
use merkle_tree::{Nodes, Tree};
use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Frontier, Hash, verify_consistency};

use crate::{Query, Unproven};

/// What an entry's length adds to it, at most.
const LENGTH_BYTES: usize = 3;

/// Entries from a query's `since` on, with none left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stretch {
    /// The [frontier](Frontier) of the log before them.
    pub peaks: Vec<Hash>,
    /// As logged.
    pub entries: Vec<Bytes>,
    /// From the log that ends with them to the checkpoint.
    pub consistency: Vec<Hash>,
}

impl Stretch {
    /// Of the first of `entries`, and as many more as fit in so many bytes of `room`.
    pub fn of(
        query: &Query,
        tree: &Tree<impl Nodes>,
        entries: impl Iterator<Item = Bytes>,
        room: usize,
    ) -> Option<Self> {
        let mut bytes = 0;
        let entries = Vec::from_iter(entries.enumerate().map_while(|(at, entry)| {
            bytes += LENGTH_BYTES + entry.len();
            (at == 0 || bytes <= room).then_some(entry)
        }));
        let peaks = tree.frontier(query.since)?.peaks;
        Some(Self {
            peaks,
            consistency: tree.consistency(query.since + entries.len() as u64, query.size)?,
            entries,
        })
    }

    /// The number of the entry after them, if they are those of `checkpoint` from `since` on.
    pub(crate) fn end(&self, since: u64, checkpoint: &Checkpoint) -> Result<u64, Unproven> {
        let size = since.checked_add(self.entries.len() as u64).ok_or(Unproven)?;
        if self.entries.is_empty() || self.peaks.len() != since.count_ones() as usize {
            return Err(Unproven);
        }
        let mut frontier = Frontier { size: since, peaks: self.peaks.clone() };
        self.entries.iter().for_each(|entry| frontier.push(Hash::leaf(entry)));
        let so_far = Checkpoint { size, root: frontier.root(), ..checkpoint.clone() };
        verify_consistency(&so_far, checkpoint, &self.consistency).map(|()| size).or(Err(Unproven))
    }
}
