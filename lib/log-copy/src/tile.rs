//! The log as static files (c2sp.org/tlog-tiles).
//!
//! Nothing here verifies a tile. A hash or an entry read from one counts only once it has led to a
//! witnessed root, by a proof or through a [`Frontier`](tlog::Frontier).

use std::ops::Range;

use merkle_tree::{Nodes, Tree};

/// How many hashes a full tile holds, and how many entries a full bundle.
pub const TILE_WIDTH: u16 = 256;

const WIDTH: u64 = TILE_WIDTH as u64;

/// One tile, full or partial. Its bytes never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TileId {
    /// Each of its hashes covers `256^level` entries.
    pub level: u8,
    /// Its place on that level, from zero.
    pub index: u64,
    /// How many hashes it holds, from 1 to [`TILE_WIDTH`].
    pub width: u16,
}

impl TileId {
    /// Tile `index` of `level`, as wide as it is in a log of `size` entries, if that log has it.
    pub fn at(level: u8, index: u64, size: u64) -> Option<Self> {
        let hashes = size.checked_shr(u32::from(level) * WIDTH.ilog2())?;
        let width = hashes.checked_sub(index.checked_mul(WIDTH)?)?.min(WIDTH) as u16;
        (width > 0).then_some(Self { level, index, width })
    }

    /// The level-0 tile, and so the bundle, that holds entry number `entry` in a log of `size`.
    pub fn holding(entry: u64, size: u64) -> Option<Self> {
        Self::at(0, entry / WIDTH, size).filter(|_| entry < size)
    }

    /// Every hash tile of a log of `size` entries. Those of level 0 each have a bundle too.
    pub fn all(size: u64) -> impl Iterator<Item = Self> {
        (0..8).flat_map(move |level| (0..).map_while(move |index| Self::at(level, index, size)))
    }

    /// Its bytes, if `tree` has so many hashes.
    pub fn hashes(self, tree: &Tree<impl Nodes>) -> Option<Vec<u8>> {
        let hashes = self.range().map(|at| Some(tree.0.node(u32::from(self.level) * WIDTH.ilog2(), at)?.0));
        let hashes: Vec<_> = hashes.collect::<Option<_>>()?;
        ((1..=TILE_WIDTH).contains(&self.width) && hashes.len() == self.width as usize)
            .then(|| hashes.concat())
    }

    /// The places of its hashes on its level. On level 0 these are the numbers of entries.
    pub fn range(&self) -> Range<u64> {
        let start = self.index.saturating_mul(WIDTH);
        start..start.saturating_add(self.width.into())
    }
}
