//! Fencing the old ledger at the keepers, and finding all that it may have signed.
//!
//! It ran Paxos there, and signed a tree only after a quorum had voted for it. Any quorum that promises our ballot shares two
//! keepers with that one, of which one neither lies nor forgets. So a vote that is as high as all of some quorum's extends every
//! signed tree. A liar can hide a vote or show an old one, but can make none up.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use register::List;
use tlog::Hash;
use tokio::time::sleep;
use witness_client::{Ballot, Keeper, LogKey};

use crate::{
    election::Obstacle,
    node::Node,
    reconcile::ASK_AGAIN_AFTER,
    refill::{Source, settled},
};

/// No old ledger can outbid it.
const FENCE: Ballot = Ballot { number: u64::MAX, size: u64::MAX, root: Hash([0xff; 32]) };

/// Waits for as long as it takes. All keepers are asked at once, so that a frozen or lying one holds up nobody.
pub(super) async fn fence(node: &Node, keepers: &[Keeper]) -> List {
    let mut promising: FuturesUnordered<_> = keepers.iter().map(|keeper| promise(node, keeper)).collect();
    let mut fetching = FuturesUnordered::new();
    let (mut votes, mut unfetched, mut best) =
        (Vec::new(), BTreeMap::<&str, Ballot>::new(), (None, Vec::new()));
    while !is_safe(best.0, &votes, node.config.trust.ledger.quorum) {
        // A keeper is named only once a fetch has failed, since an operator may then delete its vote.
        let ahead = unfetched.iter().filter(|(_, vote)| Some(**vote) > best.0);
        let ahead: String =
            ahead.map(|(name, _)| format!("; {name} voted for entries that the log lacks")).collect();
        node.explain(Obstacle::Waiting(format!(
            "too few keepers give what release 0.1 left with them{ahead}"
        )));
        tokio::select! {
            Some((keeper, vote)) = promising.next() => {
                votes.push(vote);
                fetching.extend(vote.map(|vote| fetch(node, keeper, vote, Duration::ZERO)));
            }
            Some((keeper, vote, entries)) = fetching.next() => match entries {
                Some(entries) if Some(vote) > best.0 => best = (Some(vote), entries),
                Some(_) => {}
                None => {
                    unfetched.insert(keeper.key().name(), vote);
                    fetching.push(fetch(node, keeper, vote, 5 * ASK_AGAIN_AFTER));
                }
            }
        }
    }
    List::from_iter(best.1)
}

fn is_safe(chosen: Option<Ballot>, votes: &[Option<Ballot>], quorum: usize) -> bool {
    votes.iter().filter(|vote| **vote <= chosen).count() >= quorum
}

async fn promise<'a>(node: &Node, keeper: &'a Keeper) -> (&'a Keeper, Option<Ballot>) {
    let request = LogKey::new(&node.config.log_seed).prepare(FENCE);
    loop {
        match keeper.promise(&request).await {
            Ok(state) => return (keeper, state.vote.map(|vote| vote.ballot)),
            Err(error) => tracing::debug!("{} has not fenced the old ledger: {error}", keeper.key().name()),
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}

/// Tries once, after a `pause`, for all the entries of `vote`, from the log's first.
async fn fetch<'a>(
    node: &Node,
    keeper: &'a Keeper,
    vote: Ballot,
    pause: Duration,
) -> (&'a Keeper, Ballot, Option<Vec<Bytes>>) {
    sleep(pause).await;
    for source in [Source::OldFolder(&node.imported.entries), Source::OldKeeper(keeper)] {
        let tree = node.read_copy(|state| settled(state, 0));
        let (published, head) = (tree.size(), vote.head());
        let none = (head.size <= published && node.read_copy(|state| state.holds(&head))).then(Vec::new);
        if let Some(rest) = source.proven_entries(tree, &[head]).await.or(none) {
            let entries = node.read_copy(|state| state.entries().range(0..published).chain(rest).collect());
            return (keeper, vote, Some(entries));
        }
    }
    (keeper, vote, None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_goes_on_from_the_highest_vote_of_a_quorum_and_not_the_longest_or_the_commonest() {
        let vote = |number, size| Some(Ballot { number, size, root: Hash::default() });
        let (long, high) = (vote(1, 4), vote(2, 2));
        assert!(is_safe(None, &[None; 3], 3) && !is_safe(None, &[None; 2], 3));
        assert!(is_safe(high, &[long, long, high], 3));
        assert!(!is_safe(None, &[long, long, high], 3) && !is_safe(long, &[long, long, high], 3));
        assert!(is_safe(long, &[long, long, high, None], 3));
        assert!(!is_safe(long, &[long, long, high, high], 3));
    }
}
