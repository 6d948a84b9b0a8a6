//! Leaving the entries with a quorum of keepers before the log's key signs a checkpoint of them.
//!
//! This is the second phase of Paxos (`ballots`). So whatever happens to the ledger's own disks, it can never gather a quorum
//! for other entries of the same size (P4). The keepers can also give a rolled-back log its entries again (`refill`).

use witness_client::{AddEntries, Ballot, Error, Held, Keeper, LogKey, PAGE_ENTRIES};

use crate::{node::Node, state::State};

/// What one keeper is known to keep.
pub(crate) struct Deposit<'a> {
    node: &'a Node,
    key: &'a LogKey,
    keeper: &'a Keeper,
    /// How many of our entries, once it has said.
    size: Option<u64>,
}

impl<'a> Deposit<'a> {
    pub fn new(node: &'a Node, key: &'a LogKey, keeper: &'a Keeper) -> Self {
        Self { node, key, keeper, size: None }
    }

    /// True once the keeper has every entry of `ballot` on its disk, and has so voted for it. False if it will not keep
    /// them. The ballot must have been won.
    ///
    /// It is asked even if the log has not grown, since it may have lost its disk.
    pub async fn fill(&mut self, ballot: Ballot) -> Result<bool, Error> {
        let (head, goal, mut steps_back) = (&ballot.head(), ballot.size, 0);
        loop {
            let from = self.size.unwrap_or(goal).min(goal);
            let request = |state: &State| {
                let end = goal.min(from + PAGE_ENTRIES as u64);
                let root = state.tree.root(end).filter(|_| state.holds(head))?;
                let entries = &state.catalog.entries()[from as usize..end as usize];
                AddEntries::new(self.key.propose(end, root, ballot), &state.tree, entries)
            };
            let request = self.node.read(request).ok().flatten().ok_or(Error::NoProof(from))?;
            let Some(Held { size, root }) = self.keeper.add_entries(&request).await? else {
                return Ok(false);
            };
            let is_ours = |state: &State| state.holds(head) && state.tree.root(size) == Some(root);
            let is_ours = self.node.read(is_ours) == Ok(true);
            let size = *self.size.insert(if is_ours { size } else { 0 });
            // Only a request that reaches the goal is a vote, whatever more the keeper may say that it holds.
            if size >= goal && request.proposal.is_whole() {
                return Ok(true);
            }
            // An honest keeper sends us back once if it is behind, and once more if it holds another history.
            steps_back += u8::from(size <= from);
            if steps_back > 2 {
                return Err(Error::BadAnswer("it does not keep the entries that it is sent".to_owned()));
            }
        }
    }
}
