//! Checking Merkle proofs (RFC 6962, section 2.1).

use crate::{Checkpoint, Hash};

/// Why a proof was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The two checkpoints have different origins.
    #[error("the checkpoints are of different logs")]
    DifferentLogs,
    /// The entry, or the older checkpoint, lies beyond the tree's end.
    #[error("the tree is too small to hold what the proof is about")]
    OutOfRange,
    /// The proof has too many hashes or too few.
    #[error("the proof has the wrong number of hashes")]
    WrongLength,
    /// The hashes do not lead to the root.
    #[error("the proof does not lead to the checkpoint's root")]
    WrongRoot,
}

/// Checks that `leaf` is entry number `index` of the log at `at`.
pub fn verify_inclusion(leaf: &Hash, index: u64, proof: &[Hash], at: &Checkpoint) -> Result<(), ProofError> {
    if index >= at.size {
        return Err(ProofError::OutOfRange);
    }
    let (_, root) = climb(*leaf, index, at.size - 1, proof)?;
    same(root, at.root)
}

/// Checks that `new` holds all the entries of `old`, unchanged and first. The proof is empty if
/// `old` is empty or the sizes are equal.
pub fn verify_consistency(old: &Checkpoint, new: &Checkpoint, proof: &[Hash]) -> Result<(), ProofError> {
    if old.origin != new.origin {
        return Err(ProofError::DifferentLogs);
    }
    if old.size > new.size {
        return Err(ProofError::OutOfRange);
    }
    if old.size == 0 || old.size == new.size {
        if !proof.is_empty() {
            return Err(ProofError::WrongLength);
        }
        if old.size == 0 {
            same(old.root, Hash::empty_root())?;
        }
        return if old.size == new.size { same(old.root, new.root) } else { Ok(()) };
    }

    // The climb starts at the largest whole subtree that ends where the old tree does. The proof
    // leaves that node out when it is the old root.
    let level = old.size.trailing_zeros();
    let (start, siblings) = if old.size.is_power_of_two() {
        (&old.root, proof)
    } else {
        proof.split_first().ok_or(ProofError::WrongLength)?
    };
    let (old_root, new_root) = climb(*start, (old.size - 1) >> level, (new.size - 1) >> level, siblings)?;
    same(old_root, old.root)?;
    same(new_root, new.root)
}

/// The root of the first `old_size` entries of `new`, as a consistency `proof` shows it. If the log signed
/// another root for that size, the proof convicts it. A proof from a power of two leaves that root out.
pub fn proven_old_root(old_size: u64, new: &Checkpoint, proof: &[Hash]) -> Option<Hash> {
    if old_size == new.size {
        return Some(new.root);
    }
    if old_size == 0 || old_size > new.size || old_size.is_power_of_two() {
        return None;
    }
    let (level, (start, siblings)) = (old_size.trailing_zeros(), proof.split_first()?);
    let (old_root, new_root) =
        climb(*start, (old_size - 1) >> level, (new.size - 1) >> level, siblings).ok()?;
    (new_root == new.root).then_some(old_root)
}

/// Climbs from `node`, which is number `index` on a level whose last node is number `last`. Returns
/// the root of the tree that ends at `node`, and the root of the whole tree.
fn climb(node: Hash, mut index: u64, mut last: u64, siblings: &[Hash]) -> Result<(Hash, Hash), ProofError> {
    let mut siblings = siblings.iter();
    let mut next = || siblings.next().ok_or(ProofError::WrongLength);
    let (mut prefix, mut whole) = (node, node);
    while last > 0 {
        if index % 2 == 1 {
            let left = next()?;
            (prefix, whole) = (Hash::node(left, &prefix), Hash::node(left, &whole));
        } else if index < last {
            whole = Hash::node(&whole, next()?);
        }
        (index, last) = (index / 2, last / 2);
    }
    if siblings.next().is_some() { Err(ProofError::WrongLength) } else { Ok((prefix, whole)) }
}

fn same(computed: Hash, signed: Hash) -> Result<(), ProofError> {
    if computed == signed { Ok(()) } else { Err(ProofError::WrongRoot) }
}
