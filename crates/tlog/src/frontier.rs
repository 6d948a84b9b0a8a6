//! The least that a follower of a log must remember.

use serde::{Deserialize, Deserializer, Serialize, de::Error};

use crate::Hash;

/// The right edge of a Merkle tree: enough to append leaves and compute the root, in O(log n) space.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Frontier {
    size: u64,
    /// The root of one whole subtree for each bit set in `size`, largest first.
    peaks: Vec<Hash>,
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

impl<'de> Deserialize<'de> for Frontier {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Unchecked {
            size: u64,
            peaks: Vec<Hash>,
        }
        let Unchecked { size, peaks } = Unchecked::deserialize(deserializer)?;
        if size >= 1 << 63 || peaks.len() != size.count_ones() as usize {
            return Err(D::Error::custom("the frontier's hashes do not match its size"));
        }
        Ok(Self { size, peaks })
    }
}
