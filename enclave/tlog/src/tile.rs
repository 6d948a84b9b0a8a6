//! The log as static files (c2sp.org/tlog-tiles).
//!
//! Nothing here verifies a tile. A hash or an entry read from one counts only once it has led to a
//! witnessed root, by a proof or through a [`Frontier`](crate::Frontier).

use std::{fmt, ops::Range, str::FromStr};

use crate::Malformed;

/// How many hashes a full tile holds, and how many entries a full bundle.
pub const TILE_WIDTH: u16 = 256;

/// The longest entry that a bundle can hold.
pub const MAX_ENTRY_BYTES: usize = u16::MAX as usize;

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

    /// The places of its hashes on its level. On level 0 these are the numbers of entries.
    pub fn range(&self) -> Range<u64> {
        let start = self.index.saturating_mul(WIDTH);
        start..start.saturating_add(self.width.into())
    }
}

/// A file below the log's URL, such as `tile/0/x001/171` or `tile/entries/002.p/188`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TilePath {
    /// A tile of hashes.
    Hashes(TileId),
    /// The bundle of the entries whose hashes are in this tile of level 0.
    Entries(TileId),
}

impl fmt::Display for TilePath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::Hashes(id) | Self::Entries(id)) = self;
        match self {
            Self::Hashes(_) => write!(f, "tile/{}/", id.level)?,
            Self::Entries(_) => f.write_str("tile/entries/")?,
        }
        for group in (1..=id.index.checked_ilog(1000).unwrap_or(0)).rev() {
            write!(f, "x{:03}/", id.index / 1000u64.pow(group) % 1000)?;
        }
        write!(f, "{:03}", id.index % 1000)?;
        if id.width != TILE_WIDTH {
            write!(f, ".p/{}", id.width)?;
        }
        Ok(())
    }
}

impl FromStr for TilePath {
    type Err = Malformed;

    /// Takes only the one right spelling, so that a cache holds each tile once.
    fn from_str(text: &str) -> Result<Self, Malformed> {
        let loosely = || {
            let (level, rest) = text.strip_prefix("tile/")?.split_once('/')?;
            let (index, width) = rest.split_once(".p/").unwrap_or((rest, "256"));
            let index = index.replace(['x', '/'], "").parse().ok()?;
            let width = width.parse().ok().filter(|width| (1..=TILE_WIDTH).contains(width))?;
            Some(match level {
                "entries" => Self::Entries(TileId { level: 0, index, width }),
                _ => Self::Hashes(TileId { level: level.parse().ok().filter(|l| *l < 64)?, index, width }),
            })
        };
        loosely().filter(|path| path.to_string() == text).ok_or(Malformed("a path such as tile/0/002.p/188"))
    }
}

/// An entry was longer than [`MAX_ENTRY_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an entry of {0} bytes is over the limit of {MAX_ENTRY_BYTES}: log its hash instead")]
pub struct EntryTooLong(pub usize);

/// Joins entries into a bundle: each is a 16-bit length and its bytes.
pub fn encode_bundle(entries: impl IntoIterator<Item: AsRef<[u8]>>) -> Result<Vec<u8>, EntryTooLong> {
    let mut bundle = Vec::new();
    for entry in entries {
        let entry = entry.as_ref();
        bundle.extend(u16::try_from(entry.len()).map_err(|_| EntryTooLong(entry.len()))?.to_be_bytes());
        bundle.extend(entry);
    }
    Ok(bundle)
}

/// Splits a bundle into its entries, of which there are at most [`TILE_WIDTH`].
pub fn decode_bundle(mut bundle: &[u8]) -> Result<Vec<&[u8]>, Malformed> {
    let malformed = Malformed("a bundle of at most 256 whole entries");
    let mut entries = Vec::new();
    while !bundle.is_empty() && entries.len() < TILE_WIDTH.into() {
        let (length, rest) = bundle.split_first_chunk().ok_or(malformed)?;
        let (entry, rest) = rest.split_at_checked(u16::from_be_bytes(*length).into()).ok_or(malformed)?;
        entries.push(entry);
        bundle = rest;
    }
    if bundle.is_empty() { Ok(entries) } else { Err(malformed) }
}
