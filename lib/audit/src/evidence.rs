//! Proof of a fork that anyone can check offline, in the form in which phones keep it.

use merkle_tree::Tree;
use phone::{Evidence, Finding};
use tlog::{Checkpoint, Ed25519, NoteError, Policy, Signed, verify_consistency};

/// Whether `evidence` proves that the log signed two histories. An error means that it did not sign both notes.
pub fn proves_fork(evidence: &Evidence, policy: &Policy) -> Result<bool, NoteError> {
    if evidence.verify(policy)? == Finding::Fork {
        return Ok(true);
    }
    let ours = Signed::verify(&evidence.ours, &policy.log, &Ed25519)?;
    let theirs = Signed::verify(&evidence.theirs, &policy.log, &Ed25519)?;
    // See `against`.
    Ok(evidence.proof.split_first().is_some_and(|(root, proof)| {
        let other = Checkpoint { root: *root, ..ours.checkpoint().clone() };
        other != *ours.checkpoint() && verify_consistency(&other, theirs.checkpoint(), proof).is_ok()
    }))
}

/// Evidence that the note `short`, of `size` entries, is no prefix of `tree`, whose note is `long`.
///
/// A consistency proof from a power of two leaves out the root at that size, which is the very thing in dispute.
/// A phone cannot learn it; an auditor has the whole tree, and puts it first.
pub(crate) fn against(short: &str, size: u64, long: &str, tree: &Tree<impl merkle_tree::Nodes>) -> Evidence {
    let left_out = tree.root(size).filter(|_| size.is_power_of_two());
    let proof = left_out.into_iter().chain(tree.consistency(size, tree.size()).unwrap_or_default());
    Evidence { ours: short.into(), theirs: long.into(), proof: proof.collect() }
}

#[cfg(test)]
mod tests {
    use tlog::{Hash, Signer};

    use super::*;

    #[test]
    fn a_fork_is_proven_at_every_size_and_one_history_never_is() {
        let log = Signer::log("log", &[1; 32]);
        let policy = Policy { log: log.vkey(), witnesses: Vec::new(), quorum: 0 };
        let tree = |first: u8, size| -> Tree { (0..size).map(|n| Hash::leaf(&[first, n])).collect() };
        let note = |tree: &Tree| {
            log.sign(&Checkpoint {
                origin: "log".into(),
                size: tree.size(),
                root: tree.root(tree.size()).unwrap(),
            })
        };
        for (short, long) in (1..=17).flat_map(|long| (1..=long).map(move |short| (short, long))) {
            for (first, forked) in [(0, false), (1, true)] {
                let (ours, theirs) = (tree(first, short), tree(0, long));
                let evidence = against(&note(&ours), ours.size(), &note(&theirs), &theirs);
                assert_eq!(proves_fork(&evidence, &policy), Ok(forked), "{short} and {long}");
            }
        }
    }
}
