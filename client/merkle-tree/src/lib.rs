//! Making Merkle proofs (RFC 6962, section 2.1). An enclave only checks them, so this is not measured. No I/O.
//!
//! ```
//! use merkle_tree::Tree;
//! use tlog::{Checkpoint, Ed25519, Hash, Policy, Signer, verify_inclusion};
//!
//! let log = Signer::log("example.com/log", &[1; 32]);
//! let witness = Signer::witness("example.com/w1", &[2; 32]);
//! let tree: Tree = [b"one", b"two"].into_iter().map(|entry| Hash::leaf(entry)).collect();
//! let head = Checkpoint { origin: "example.com/log".into(), size: 2, root: tree.root(2).unwrap() };
//! let note = log.sign(&head) + &witness.cosign(&head, 1_700_000_000);
//!
//! let policy = Policy { log: log.vkey(), witnesses: vec![witness.vkey()], quorum: 1 };
//! let witnessed = policy.verify(&note, &Ed25519)?;
//! verify_inclusion(&Hash::leaf(b"two"), 1, &tree.inclusion(1, 2).unwrap(), witnessed.checkpoint())?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

use tlog::{Frontier, Hash};

/// A whole Merkle tree. It can speak for any earlier size too; asked about leaves that it does not have, it answers `None`.
#[derive(Clone, Debug)]
pub struct Tree<N = Vec<Vec<Hash>>>(pub N);

/// Where a tree's hashes are. In memory they take 64 bytes an entry.
pub trait Nodes {
    /// How many leaves there are.
    fn size(&self) -> u64;
    /// The root of whole subtree number `index` of `2^level` leaves.
    fn node(&self, level: u32, index: u64) -> Option<Hash>;
}

impl Nodes for Vec<Vec<Hash>> {
    fn size(&self) -> u64 {
        self.first().map_or(0, |leaves| leaves.len() as u64)
    }

    fn node(&self, level: u32, index: u64) -> Option<Hash> {
        self.get(level as usize)?.get(usize::try_from(index).ok()?).copied()
    }
}

impl Default for Tree {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl Tree {
    /// Appends a leaf, which is [`Hash::leaf`] of an entry.
    pub fn push(&mut self, leaf: Hash) {
        let mut node = leaf;
        for level in &mut self.0 {
            level.push(node);
            match &level[..] {
                [.., left, right] if level.len().is_multiple_of(2) => node = Hash::node(left, right),
                _ => return,
            }
        }
        self.0.push(vec![node]);
    }
}

impl<N: Nodes> Tree<N> {
    /// How many leaves there are.
    pub fn size(&self) -> u64 {
        self.0.size()
    }

    /// Leaf number `index`, from zero.
    pub fn leaf(&self, index: u64) -> Option<Hash> {
        self.0.node(0, index)
    }

    /// The root over the first `size` leaves.
    pub fn root(&self, size: u64) -> Option<Hash> {
        match size {
            0 => Some(Hash::empty_root()),
            _ => (size <= self.size()).then(|| self.subtree(0, size))?,
        }
    }

    /// The proof that leaf `index` is among the first `size`.
    pub fn inclusion(&self, index: u64, size: u64) -> Option<Vec<Hash>> {
        (index < size && size <= self.size()).then(|| self.path(0, index, size))?
    }

    /// The proof that the tree of `size` leaves extends the tree of `old`.
    pub fn consistency(&self, old: u64, size: u64) -> Option<Vec<Hash>> {
        if old > size || size > self.size() {
            return None;
        }
        if old == 0 || old == size {
            return Some(Vec::new());
        }
        // The largest whole subtree that ends at `old`, unless the verifier has it, and then its path.
        let level = old.trailing_zeros();
        let mut proof = self.path(level, (old - 1) >> level, size)?;
        if !old.is_power_of_two() {
            proof.insert(0, self.subtree(old - (1 << level), old)?);
        }
        Some(proof)
    }

    /// The right edge of the first `size` leaves.
    pub fn frontier(&self, size: u64) -> Option<Frontier> {
        let levels = (0..u64::BITS).rev().filter(|level| size >> level & 1 == 1);
        let peaks = levels.map(|level| self.0.node(level, (size >> level) - 1));
        Some(Frontier { size, peaks: peaks.collect::<Option<_>>()? })
    }

    /// The siblings from node `index` of `level` up to the root of the first `size` leaves.
    fn path(&self, mut level: u32, mut index: u64, size: u64) -> Option<Vec<Hash>> {
        let mut siblings = Vec::new();
        while (size - 1) >> level > 0 {
            let start = (index ^ 1) << level;
            if start < size {
                siblings.push(self.subtree(start, size.min(start + (1 << level)))?);
            }
            (level, index) = (level + 1, index / 2);
        }
        Some(siblings)
    }

    /// The root over leaves `start..end`, which must be a node of the tree of some size.
    fn subtree(&self, start: u64, end: u64) -> Option<Hash> {
        let level = (end - start).ilog2();
        let left = self.0.node(level, start >> level)?;
        match start + (1 << level) {
            middle if middle == end => Some(left),
            middle => Some(Hash::node(&left, &self.subtree(middle, end)?)),
        }
    }
}

impl FromIterator<Hash> for Tree {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaves: I) -> Self {
        let mut tree = Self::default();
        leaves.into_iter().for_each(|leaf| tree.push(leaf));
        tree
    }
}
