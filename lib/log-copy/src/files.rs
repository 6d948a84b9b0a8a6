//! The names of the log's static files, and its bundles of entries (c2sp.org/tlog-tiles). Nothing here verifies them.

use std::{fmt, str::FromStr};

use tlog::{MAX_ENTRY_BYTES, Malformed};

use crate::{TILE_WIDTH, TileId};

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tile_paths_have_one_spelling() {
        let paths: Vec<_> = TileId::all(700).map(|id| TilePath::Hashes(id).to_string()).collect();
        assert_eq!(paths, ["tile/0/000", "tile/0/001", "tile/0/002.p/188", "tile/1/000.p/2"]);
        assert_eq!(
            TilePath::Entries(TileId::holding(699, 700).unwrap()).to_string(),
            "tile/entries/002.p/188"
        );
        assert_eq!(TileId::holding(700, 700), None);

        for (path, index) in [("005", 5), ("x001/000", 1_000), ("x001/x234/067", 1_234_067)] {
            assert_eq!(
                format!("tile/3/{path}").parse(),
                Ok(TilePath::Hashes(TileId { level: 3, index, width: 256 }))
            );
        }
        let last = TilePath::Entries(TileId { level: 0, index: u64::MAX, width: 1 });
        assert_eq!(last.to_string().parse(), Ok(last));
        let bad =
            "0/5 0/x000/005 0/001/171 00/000 64/000 0/000.p/0 0/000.p/256 0/000.p/01 0/+00 0/000/ ../000 0";
        for path in bad.split(' ') {
            assert!(format!("tile/{path}").parse::<TilePath>().is_err(), "{path}");
        }
    }

    #[test]
    fn bundles_are_whole_or_refused() {
        assert_eq!(encode_bundle(["ab", ""]).unwrap(), b"\0\x02ab\0\0");
        assert_eq!(decode_bundle(b"\0\x02ab\0\0").unwrap(), [&b"ab"[..], b""]);
        assert!(encode_bundle([vec![0; MAX_ENTRY_BYTES]]).is_ok());
        assert_eq!(encode_bundle([vec![0; 65_536]]), Err(EntryTooLong(65_536)));
        assert_eq!(decode_bundle(&[0; 512]).unwrap().len(), 256);
        for bad in [&b"\0"[..], b"\0\x02a", &[0; 514]] {
            assert!(decode_bundle(bad).is_err());
        }
    }
}
