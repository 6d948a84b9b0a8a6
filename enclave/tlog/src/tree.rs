//! Making Merkle proofs (RFC 6962, section 2.1).

use crate::{Hash, TILE_WIDTH, TileId};

/// A whole Merkle tree in memory, at 64 bytes an entry. It can speak for any earlier size too; asked
/// about leaves that it does not have, it answers `None`.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    /// `levels[h][i]` is the root of the `i`th whole subtree of `2^h` leaves.
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    /// Appends a leaf, which is [`Hash::leaf`] of an entry.
    pub fn push(&mut self, leaf: Hash) {
        let mut node = leaf;
        for level in &mut self.levels {
            level.push(node);
            match &level[..] {
                [.., left, right] if level.len().is_multiple_of(2) => node = Hash::node(left, right),
                _ => return,
            }
        }
        self.levels.push(vec![node]);
    }

    /// How many leaves there are.
    pub fn size(&self) -> u64 {
        self.levels.first().map_or(0, |leaves| leaves.len() as u64)
    }

    /// Leaf number `index`, from zero.
    pub fn leaf(&self, index: u64) -> Option<Hash> {
        (index < self.size()).then(|| self.subtree(index, index + 1))
    }

    /// The root over the first `size` leaves.
    pub fn root(&self, size: u64) -> Option<Hash> {
        match size {
            0 => Some(Hash::empty_root()),
            _ => (size <= self.size()).then(|| self.subtree(0, size)),
        }
    }

    /// The proof that leaf `index` is among the first `size`.
    pub fn inclusion(&self, index: u64, size: u64) -> Option<Vec<Hash>> {
        (index < size && size <= self.size()).then(|| self.path(0, index, size))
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
        let mut proof = self.path(level, (old - 1) >> level, size);
        if !old.is_power_of_two() {
            proof.insert(0, self.subtree(old - (1 << level), old));
        }
        Some(proof)
    }

    /// The bytes of a hash tile.
    pub fn tile(&self, id: TileId) -> Option<Vec<u8>> {
        let level = self.levels.get(usize::from(id.level) * TILE_WIDTH.ilog2() as usize)?;
        let start = usize::try_from(id.index).ok()?.checked_mul(TILE_WIDTH.into())?;
        let hashes = level.get(start..)?.get(..id.width.into())?;
        (1..=TILE_WIDTH).contains(&id.width).then(|| hashes.iter().flat_map(|hash| hash.0).collect())
    }

    /// The siblings from node `index` of `level` up to the root of the first `size` leaves.
    fn path(&self, mut level: u32, mut index: u64, size: u64) -> Vec<Hash> {
        let mut siblings = Vec::new();
        while (size - 1) >> level > 0 {
            let start = (index ^ 1) << level;
            if start < size {
                siblings.push(self.subtree(start, size.min(start + (1 << level))));
            }
            (level, index) = (level + 1, index / 2);
        }
        siblings
    }

    /// The root over leaves `start..end`, which must be a node of the tree of some size.
    fn subtree(&self, start: u64, end: u64) -> Hash {
        let level = (end - start).ilog2();
        let left = self.levels[level as usize][(start >> level) as usize];
        match start + (1 << level) {
            middle if middle == end => left,
            middle => Hash::node(&left, &self.subtree(middle, end)),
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
