//! The first phase of Paxos, which each tree goes through before its entries are left with the keepers (`deposit`).
//!
//! **Invariant.** A tree is proposed under a ballot only if it extends every tree that a quorum has voted for, or ever will,
//! under a lower one. A checkpoint is signed only after such a vote, so no two of one size differ (P4).
//!
//! Say that a quorum votes for *x*, and that the trees of all ballots from there up to ours extend *x*. Any quorum that promises
//! our ballot shares two keepers with that one. One of them neither lies nor forgets, so it voted before it promised, and shows a
//! vote for *x* or for a later tree. Our tree [is safe](is_safe) only if it extends that vote or a still later one, and so *x*.
//! A liar can hide a vote or show an old one, but can make none up. Nothing here rests on what the ledger remembers.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream::FuturesUnordered};
use tlog::Tree;
use tokio::time::sleep;
use witness_client::{Ballot, Keeper, LogKey};

use crate::{
    node::{Node, Unavailable},
    reconcile::ASK_AGAIN_AFTER,
    refill::VotedFor,
    state::{Gate, State},
};

const KEEPS_OTHERS: &str = "it voted for entries that the log lacks, and did not give them";

/// One leader's ballots.
pub(crate) struct Ballots<'a> {
    key: &'a LogKey,
    keepers: &'a [Keeper],
    quorum: usize,
    /// The highest that we have used or been shown.
    highest: Option<Ballot>,
    /// The last that we asked promises for.
    asked: Option<Ballot>,
    /// The last that we have won.
    won: Option<Ballot>,
    /// The last whose entries we took. Only a higher one can undo that, however often a liar changes his story.
    taken: Option<Ballot>,
}

/// Why no ballot was won.
pub(crate) enum Lost {
    /// Only the keepers that `promised` have done their part. What the others said is listed by name.
    NoQuorum {
        promised: Vec<String>,
        failures: BTreeMap<String, String>,
    },
    /// Another ledger has left entries with the keepers, and they can be taken only while the gate is not open.
    Overtaken,
    Raft(Unavailable),
}

enum Outcome {
    Won,
    Outbid,
    TookEntries,
}

impl<'a> Ballots<'a> {
    pub fn new(key: &'a LogKey, keepers: &'a [Keeper], quorum: usize) -> Self {
        Self { key, keepers, quorum, highest: None, asked: None, won: None, taken: None }
    }

    /// As [`win`](Self::win), but asks nobody if the log has not grown since the last ballot that was won.
    pub async fn keep_or_win(&mut self, node: &Node, signed: u64) -> Result<Ballot, Lost> {
        let head = node.read(State::head)?;
        match self.won.filter(|won| (won.size, won.root) == (head.size, head.root)) {
            Some(won) => Ok(won),
            None => self.win(node, signed).await,
        }
    }

    /// A ballot under which all that is committed may be proposed. If the gate is not open, the log first takes the entries that
    /// it needs for that, even in place of its own end. A checkpoint of the first `signed` entries has been seen, and those stay.
    pub async fn win(&mut self, node: &Node, signed: u64) -> Result<Ballot, Lost> {
        loop {
            // So that a leader who has been replaced does not outbid his successor.
            node.barrier().await?;
            let head = node.read(State::head)?;
            let number = self.highest.map_or(0, |highest| highest.number.saturating_add(1));
            let is_good =
                |it: &Ballot| Some(*it) == self.highest && (it.size, it.root) == (head.size, head.root);
            let ballot =
                self.asked.filter(is_good).unwrap_or(Ballot { number, size: head.size, root: head.root });
            (self.asked, self.highest) = (Some(ballot), self.highest.max(Some(ballot)));
            match self.ask(node, ballot, signed).await {
                Ok(Outcome::Won) => return Ok(*self.won.insert(ballot)),
                // A new leader is always outbid once. After that it has a rival, who should get the time to finish.
                Ok(Outcome::Outbid) if ballot.number > 0 => sleep(ASK_AGAIN_AFTER).await,
                Ok(Outcome::Outbid | Outcome::TookEntries) => {}
                Err(lost) => return Err(lost),
            }
        }
    }

    /// Asks each keeper once, and all at once, so that a frozen or lying one holds up nobody.
    async fn ask(&mut self, node: &Node, ballot: Ballot, signed: u64) -> Result<Outcome, Lost> {
        let request = &self.key.prepare(ballot);
        let ask = |keeper: &'a Keeper| async move { (keeper, keeper.promise(request).await) };
        let mut asking: FuturesUnordered<_> = self.keepers.iter().map(ask).collect();
        let mut fetching = FuturesUnordered::new();
        let (mut names, mut votes, mut failures) = (Vec::new(), Vec::new(), BTreeMap::new());
        let (mut others, mut answers): (Vec<VotedFor>, _) = (Vec::new(), 0);
        loop {
            let is_won = |state: &State| {
                state.holds(&ballot.head())
                    && is_safe(&state.tree, ballot.size, self.taken, &votes, self.quorum)
            };
            if node.read(is_won)? {
                return Ok(Outcome::Won);
            }
            let would_win =
                |other: &VotedFor| is_safe(&other.tree, other.tree.size(), None, &votes, self.quorum);
            if let Some(at) = others.iter().position(would_win) {
                if node.read(|state| state.gate == Gate::Open)? {
                    return Err(Lost::Overtaken);
                }
                let other = others.swap_remove(at);
                self.taken = Some(other.vote);
                other.take(node).await?;
                return Ok(Outcome::TookEntries);
            }
            tokio::select! {
                Some((keeper, answer)) = asking.next() => {
                    let name = keeper.key().name().to_owned();
                    let standing = match answer {
                        Ok(standing) => standing,
                        Err(error) => {
                            failures.insert(name, error.to_string());
                            continue;
                        }
                    };
                    let shown = [standing.promise, standing.vote].map(|it| it.map(|it| it.ballot));
                    self.highest = self.highest.max(shown[0]).max(shown[1]);
                    answers += 1;
                    if self.highest > Some(ballot) {
                        // A liar who answers first could show his old ballots one by one. A quorum knows the last that was won.
                        if answers >= self.quorum {
                            return Ok(Outcome::Outbid);
                        }
                        continue;
                    }
                    votes.push(shown[1]);
                    match shown[1] {
                        Some(vote) if !node.read(|state| state.holds(&vote.head()))? => {
                            failures.insert(name, KEEPS_OTHERS.to_owned());
                            fetching.push(VotedFor::fetch(node, keeper, vote, signed));
                        }
                        _ => names.push(name),
                    }
                }
                Some(other) = fetching.next() => others.extend(other),
                else => break,
            }
        }
        match self.highest > Some(ballot) {
            true => Ok(Outcome::Outbid),
            false => Err(Lost::NoQuorum { promised: names, failures }),
        }
    }
}

impl From<Unavailable> for Lost {
    fn from(why: Unavailable) -> Self {
        Self::Raft(why)
    }
}

/// Whether the first `size` entries of `tree` extend a ballot that is as high as all the votes of some quorum. It must be one
/// that was won, as those of `votes` and `known` were.
fn is_safe(tree: &Tree, size: u64, known: Option<Ballot>, votes: &[Option<Ballot>], quorum: usize) -> bool {
    let is_extended = |vote: &&Ballot| vote.size <= size && tree.root(vote.size) == Some(vote.root);
    let highest = votes.iter().flatten().chain(&known).filter(is_extended).max().copied();
    votes.iter().filter(|vote| **vote <= highest).count() >= quorum
}

#[cfg(test)]
mod model;

#[cfg(test)]
mod tests {
    use tlog::Hash;

    use super::*;

    /// Each vote is a ballot's number and then a letter for each entry.
    fn may_propose(log: &str, votes: &[&str]) -> bool {
        let tree = |log: &str| Tree::from_iter(log.bytes().map(|letter| Hash::leaf(&[letter])));
        let vote = |vote: &&str| {
            let (number, log) = vote.split_at_checked(1)?;
            let size = log.len() as u64;
            Some(Ballot { number: number.parse().ok()?, size, root: tree(log).root(size)? })
        };
        is_safe(&tree(log), log.len() as u64, None, &Vec::from_iter(votes.iter().map(vote)), 3)
    }

    #[test]
    fn a_tree_must_extend_the_highest_vote_of_a_quorum_and_not_the_longest_or_the_commonest() {
        assert!(may_propose("a", &["", "", ""]) && !may_propose("a", &["", ""]));
        let votes = ["1axyz", "1axyz", "2ab"];
        assert!(may_propose("ab", &votes) && may_propose("abc", &votes));
        assert!(!may_propose("a", &votes) && !may_propose("axyz", &votes));
        assert!(may_propose("axyz", &["1axyz", "1axyz", "2ab", ""]));
        assert!(!may_propose("axyz", &["1axyz", "1axyz", "2ab", "2ab"]));
    }
}
