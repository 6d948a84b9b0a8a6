//! The log's entries, as the bundles that auditors and relays download (c2sp.org/tlog-tiles).
//!
//! A bundle can have 16 MB, and anyone can ask for one. So each is encoded once, and callers share it. A partial
//! bundle is a prefix of the widest.

use bytes::Bytes;
use log_copy::encode_bundle;
use tlog::{TILE_WIDTH, TileId};

const WIDTH: usize = TILE_WIDTH as usize;

#[derive(Clone, Default)]
pub struct EntryBundles {
    /// The last may be partial.
    encoded: Vec<Bytes>,
    /// How many entries they hold.
    size: usize,
}

impl EntryBundles {
    /// Catches up with `entries`, which are the whole log.
    pub fn extend_to(&mut self, entries: &[Bytes]) {
        if entries.len() > self.size {
            self.encoded.truncate(self.size / WIDTH);
            let added = entries[self.encoded.len() * WIDTH..].chunks(WIDTH);
            self.encoded.extend(added.map(|entries| encode_bundle(entries).unwrap_or_default().into()));
            self.size = entries.len();
        }
    }

    /// The bundle `id` of the log whose entries these are.
    pub fn get(&self, id: TileId, entries: &[Bytes]) -> Option<Bytes> {
        let range = usize::try_from(id.range().start).ok()?..usize::try_from(id.range().end).ok()?;
        let bundle = self.encoded.get(range.start / WIDTH)?;
        let bytes: usize = entries.get(range)?.iter().map(|entry| size_of::<u16>() + entry.len()).sum();
        (bytes <= bundle.len()).then(|| bundle.slice(..bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bundle_of_every_earlier_size_is_served() {
        let entries: Vec<Bytes> = (0..600).map(|number| vec![number as u8; number % 7].into()).collect();
        let mut bundles = EntryBundles::default();
        for size in [1, 255, 256, 256, 300, 600] {
            bundles.extend_to(&entries[..size]);
            for id in (1..=600).filter_map(|size| TileId::holding(size - 1, size)) {
                let held = entries[..size].get(id.range().start as usize..id.range().end as usize);
                let expected = held.map(|held| encode_bundle(held).unwrap().into());
                assert_eq!(bundles.get(id, &entries[..size]), expected);
            }
        }
    }
}
