//! Checkpoints that the log should not have signed, kept so that others can judge them.

use serde::{Deserialize, Serialize};
use tlog::{Ed25519, Hash, NoteError, Policy, SignatureCheck, Signed, proven_old_root};

use crate::{File, Storage, StorageError, storage::unless_damaged};

const MAX_KEPT: usize = 4;
/// No tree has a longer consistency proof.
const MAX_PROOF_HASHES: usize = 65;

/// Two signed checkpoints that the phone could not reconcile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The witnessed checkpoint that the phone held, as a signed note.
    pub ours: String,
    /// The one that it was shown. The log signed it; the witnesses perhaps did not.
    pub theirs: String,
    /// What was offered as the consistency proof from `ours` to `theirs`.
    pub proof: Vec<Hash>,
}

/// What [`Evidence`] shows by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Finding {
    /// The log signed two histories that cannot both be true.
    Fork,
    /// The log signed both, but the evidence does not show that they conflict. Compare each with the public log:
    /// if either root is not the log's root at that size, it has forked.
    Undecided,
}

impl Evidence {
    /// Judges the evidence offline. An error means that the log did not sign both checkpoints.
    pub fn verify(&self, policy: &Policy) -> Result<Finding, NoteError> {
        self.judge(policy, &Ed25519)
    }

    pub(crate) fn new(ours: &str, theirs: &str, proof: &[Hash]) -> Self {
        let proof = proof.iter().take(MAX_PROOF_HASHES).copied().collect();
        Self { ours: ours.into(), theirs: theirs.into(), proof }
    }

    pub(crate) fn judge(&self, policy: &Policy, check: &dyn SignatureCheck) -> Result<Finding, NoteError> {
        let ours = Signed::verify(&self.ours, &policy.log, check)?;
        let theirs = Signed::verify(&self.theirs, &policy.log, check)?;
        match proven_old_root(ours.checkpoint().size, theirs.checkpoint(), &self.proof) {
            Some(root) if root != ours.checkpoint().root => Ok(Finding::Fork),
            _ => Ok(Finding::Undecided),
        }
    }

    /// Proven forks come first and earlier evidence before later, so that the operator cannot flush any out.
    pub(crate) fn keep(self, finding: Finding, storage: &mut impl Storage) -> Result<(), StorageError> {
        let mut kept = load(storage)?;
        let new = (finding, self);
        let place = kept.partition_point(|(earlier, _)| *earlier <= finding);
        if place == MAX_KEPT || kept.contains(&new) {
            return Ok(());
        }
        kept.insert(place, new);
        kept.truncate(MAX_KEPT);
        store(storage, &kept)
    }
}

/// A damaged file holds no evidence, and must not keep new evidence from being stored.
pub(crate) fn load(storage: &mut impl Storage) -> Result<Vec<(Finding, Evidence)>, StorageError> {
    let bytes = File::Evidence.read(storage)?.unwrap_or_default();
    Ok(unless_damaged(File::Evidence.unframe(&bytes))?.unwrap_or_default())
}

fn store(storage: &mut impl Storage, kept: &[(Finding, Evidence)]) -> Result<(), StorageError> {
    File::Evidence.write(storage, File::Evidence.frame(&kept))
}
