//! Which checkpoints a witness may cosign. No I/O.
//!
//! In steady state the rule is the specification's: extend what I last cosigned. After a start, what
//! the disk says may be old, so the first checkpoint must also extend what enough peers report (two of
//! the other three). Any quorum that this witness was part of has a member among those peers.
//!
//! One request carries one proof. So the judge answers 409 with each size that is still to be proven,
//! in rising order and round again, and remembers what each checkpoint has been proven to extend.
//! A report that fails is passed over, never insisted on: a peer that holds or invents a fork costs
//! one request, and the other two suffice.

use std::collections::{BTreeMap, BTreeSet};

use tlog::{Checkpoint, Hash, Policy, Signed, VerifierKey, verify_consistency};

/// How many checkpoints may be partly proven at once. The smallest gives way, so that replaying the
/// log's old checkpoints cannot undo the progress of its newest.
const MAX_CANDIDATES: usize = 16;

/// One witness's memory and rules.
#[derive(Clone, Debug)]
pub struct Judge {
    own: Checkpoint,
    /// `None` once this process has cosigned.
    restart: Option<Restart>,
}

#[derive(Clone, Debug)]
struct Restart {
    peers: usize,
    needed: usize,
    reports: BTreeMap<Source, Checkpoint>,
    proven: BTreeMap<(u64, Hash), BTreeSet<Source>>,
}

/// Who says that a checkpoint was cosigned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Disk,
    Peer([u8; 32]),
}

/// A checkpoint that may be cosigned, once it is on the disk. Only [`Judge::judge`] makes one.
#[derive(Debug)]
pub struct Approved(Signed);

/// Why a checkpoint is not cosigned, or not yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// 400.
    #[error("the old size is above the checkpoint's")]
    Backwards,
    /// 409.
    #[error("send a proof from size {0}")]
    ProveFrom(u64),
    /// 422.
    #[error("the checkpoint is not proven to extend what was cosigned before")]
    Inconsistent,
    /// 503.
    #[error("this witness has just started, and needs to hear from more of its peers: try again")]
    AwaitingPeers,
}

impl Judge {
    /// A witness of `policy` that has just started, and found `stored` on its disk.
    pub fn new(policy: &Policy, stored: Option<&Signed>) -> Self {
        let peers = policy.witnesses.len().saturating_sub(1);
        // One more than can be outside a quorum. A lone witness has only its disk to go by.
        let needed = peers.min(policy.witnesses.len().saturating_sub(policy.quorum) + 1);
        Self {
            own: stored.map_or_else(|| Checkpoint::empty(policy.log.name()), |s| s.checkpoint().clone()),
            restart: Some(Restart { peers, needed, reports: BTreeMap::new(), proven: BTreeMap::new() }),
        }
    }

    /// Records what another witness of the policy reported, in answer to a nonce drawn since this
    /// start. Only its first answer counts, so a liar cannot keep moving the target.
    pub fn hear(&mut self, peer: &VerifierKey, stored: Option<&Signed>) {
        let stored = stored.map_or_else(|| Checkpoint::empty(&self.own.origin), |s| s.checkpoint().clone());
        if let Some(restart) = &mut self.restart {
            restart.reports.entry(Source::Peer(*peer.public_key())).or_insert(stored);
        }
    }

    /// The checkpoint last cosigned, as far as this witness knows.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.own
    }

    /// Whether enough peers have answered for a checkpoint to stand a chance.
    pub fn is_ready(&self) -> bool {
        self.restart.as_ref().is_none_or(|restart| restart.reports.len() >= restart.needed)
    }

    /// Whether this process has cosigned, and so has no more use for reports.
    pub fn is_caught_up(&self) -> bool {
        self.restart.is_none()
    }

    /// Decides on a request to cosign `new`, with a consistency proof from size `old`.
    pub fn judge(&mut self, old: u64, proof: &[Hash], new: Signed) -> Result<Approved, Refusal> {
        let checkpoint = new.checkpoint();
        if old > checkpoint.size {
            return Err(Refusal::Backwards);
        }
        if old == self.own.size {
            verify_consistency(&self.own, checkpoint, proof).map_err(|_| Refusal::Inconsistent)?;
        }
        match &mut self.restart {
            Some(restart) if self.own.size <= checkpoint.size => {
                restart.judge(&self.own, old, proof, checkpoint)?
            }
            _ if old == self.own.size => {}
            _ => return Err(Refusal::ProveFrom(self.own.size)),
        }
        Ok(Approved(new))
    }

    /// Moves on to the checkpoint just approved, which the caller has made durable.
    pub fn accept(&mut self, approved: &Approved) {
        *self = Self { own: approved.0.checkpoint().clone(), restart: None };
    }
}

impl Restart {
    fn judge(&mut self, own: &Checkpoint, old: u64, proof: &[Hash], new: &Checkpoint) -> Result<(), Refusal> {
        while self.proven.len() >= MAX_CANDIDATES && !self.proven.contains_key(&(new.size, new.root)) {
            self.proven.pop_first();
        }
        let proven = self.proven.entry((new.size, new.root)).or_default();

        // The sizes of the claims that another request could settle, and of those beyond `new`.
        let (mut open, mut ahead) = (Vec::new(), Vec::new());
        let mut possible = 0;
        for (source, claim) in self.reports.iter().chain([(&Source::Disk, own)]) {
            // An empty claim, or one of the same size, needs no proof.
            let proof = if claim.size == old { proof } else { &[] };
            if proven.contains(source) || verify_consistency(claim, new, proof).is_ok() {
                proven.insert(*source);
            } else if claim.size > new.size {
                ahead.push(claim.size);
                continue;
            } else if claim.size == old || claim.size == new.size {
                if *source == Source::Disk {
                    return Err(Refusal::Inconsistent);
                }
                continue;
            } else {
                open.push(claim.size);
            }
            possible += usize::from(*source != Source::Disk);
        }

        if proven.contains(&Source::Disk) && proven.len() > self.needed {
            let expected = old == own.size || self.reports.values().any(|report| report.size == old);
            return if expected { Ok(()) } else { Err(Refusal::ProveFrom(own.size)) };
        }
        let next = open.iter().min_by_key(|size| (**size < old, **size));
        let silent = self.peers.saturating_sub(self.reports.len());
        Err(match (next, ahead.iter().min()) {
            (Some(size), _) if possible >= self.needed => Refusal::ProveFrom(*size),
            _ if possible + silent >= self.needed => Refusal::AwaitingPeers,
            (_, Some(size)) => Refusal::ProveFrom(*size),
            (_, None) => Refusal::Inconsistent,
        })
    }
}

impl Approved {
    /// The checkpoint, with the log's signature.
    pub fn signed(&self) -> &Signed {
        &self.0
    }
}
