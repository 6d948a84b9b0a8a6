//! The messages by which the log leaves its entries with a keeper.

use merkle_tree::Tree;
use serde::{Deserialize, Serialize};
use tlog::{Hash, MAX_ENTRY_BYTES, ProofError, VerifierKey, verify_inclusion};
use transport::Bytes;

use crate::Proposal;

/// The most entries in a request or an answer.
pub const PAGE_ENTRIES: usize = 16;
/// Room for a page of the longest entries, with their proofs.
pub const MAX_PAGE_BYTES: usize = 2 << 20;

/// Asks a keeper to keep some entries.
#[derive(Serialize, Deserialize)]
pub struct AddEntries {
    /// For the tree that ends with the last of them. A keeper keeps only what this proves.
    pub proposal: Proposal,
    /// From the tree that ends before the first of them.
    pub consistency: Vec<Hash>,
    /// Each with its inclusion proof. With none, the request only asks what is held.
    pub entries: Vec<(Bytes, Vec<Hash>)>,
}

/// What is on the keeper's disk, up to the end of the request. It may be only in a draft, unless the proposal was whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// How many entries.
    pub size: u64,
    /// Their root.
    pub root: Hash,
}

/// What a keeper has promised and voted for. It can make up neither, since the log signed both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptorState {
    /// One of the highest ballot that it has seen.
    pub promise: Option<Proposal>,
    /// The whole proposal of the highest ballot whose entries it has kept.
    pub vote: Option<Proposal>,
}

/// A request whose entries are all in a proposal of the log.
pub struct Proven {
    /// As in the [`AddEntries`].
    pub proposal: Proposal,
    /// The same.
    pub consistency: Vec<Hash>,
    /// The last entries of the proposal's tree.
    pub entries: Vec<Bytes>,
}

impl AcceptorState {
    /// Whether `log` signed both, and the vote is for a whole proposal.
    pub fn is_by(&self, log: &VerifierKey) -> bool {
        self.promise.is_none_or(|it| it.is_by(log))
            && self.vote.is_none_or(|it| it.is_whole() && it.is_by(log))
    }

    /// With a promise for the ballot of `proposal`, unless it has a higher one.
    pub fn after_seeing(self, proposal: Proposal) -> Self {
        Self { promise: higher(self.promise, proposal), ..self }
    }

    /// The same, and with a vote too if `proposal` is whole.
    pub fn after_keeping(self, proposal: Proposal) -> Self {
        let vote = if proposal.is_whole() { higher(self.vote, proposal) } else { self.vote };
        Self { vote, ..self.after_seeing(proposal) }
    }
}

fn higher(old: Option<Proposal>, new: Proposal) -> Option<Proposal> {
    old.filter(|old| old.ballot >= new.ballot).or(Some(new))
}

impl AddEntries {
    /// The request for `entries`, which are the last that `proposal` covers in `tree`.
    pub fn new(proposal: Proposal, tree: &Tree, entries: &[Bytes]) -> Option<Self> {
        let from = proposal.size.checked_sub(entries.len() as u64)?;
        let proven =
            |(entry, index): (&Bytes, _)| Some((entry.clone(), tree.inclusion(index, proposal.size)?));
        let entries = entries.iter().zip(from..).map(proven).collect::<Option<_>>()?;
        Some(Self { proposal, consistency: tree.consistency(from, proposal.size)?, entries })
    }

    /// Checks the entries against the proposal, whose signature the caller has checked.
    pub fn prove(self) -> Result<Proven, ProofError> {
        let Self { proposal, consistency, entries } = self;
        let fit =
            entries.len() <= PAGE_ENTRIES && entries.iter().all(|(entry, _)| is_entry_length(entry.len()));
        let from = proposal.size.checked_sub(entries.len() as u64).filter(|_| fit);
        for ((entry, proof), index) in entries.iter().zip(from.ok_or(ProofError::OutOfRange)?..proposal.size)
        {
            verify_inclusion(&Hash::leaf(entry), index, proof, &proposal.head())?;
        }
        Ok(Proven { proposal, consistency, entries: entries.into_iter().map(|(entry, _)| entry).collect() })
    }
}

/// Whether an entry of a log may have so many bytes.
pub fn is_entry_length(length: usize) -> bool {
    (1..=MAX_ENTRY_BYTES).contains(&length)
}
