//! The least that a follower of a log must remember.

use crate::Hash;

/// The right edge of a Merkle tree: enough to append leaves and compute the root, in O(log n) space.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier {
    /// How many leaves there are.
    pub size: u64,
    /// The root of one whole subtree for each bit set in `size`, largest first.
    pub peaks: Vec<Hash>,
}

impl Frontier {
    /// Appends a leaf, which is [`Hash::leaf`] of an entry.
    pub fn push(&mut self, leaf: Hash) {
        let kept = self.peaks.len() - self.size.trailing_ones() as usize;
        let peak = self.peaks.drain(kept..).rfold(leaf, |right, left| Hash::node(&left, &right));
        self.peaks.push(peak);
        self.size += 1;
    }

    /// How many leaves there are.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The root over all of them.
    pub fn root(&self) -> Hash {
        let peaks = self.peaks.iter().rev().copied();
        peaks.reduce(|right, left| Hash::node(&left, &right)).unwrap_or_else(Hash::empty_root)
    }
}
