//! The log's entries, as the bundles that auditors and relays download (c2sp.org/tlog-tiles).
//!
//! A bundle can have 16 MB, and anyone can ask for one. So each is encoded once, and callers share it. A partial
//! bundle is a prefix of the widest.

use std::collections::BTreeMap;

use bytes::Bytes;
use log_copy::{Entries, TILE_WIDTH, TileId, encode_bundle};
use merkle_tree::Nodes;

const WIDTH: u64 = TILE_WIDTH as u64;

#[derive(Clone, Default)]
pub struct EntryBundles {
    /// Those that are not on the disk, by their indexes. The last may be partial.
    encoded: BTreeMap<u64, Bytes>,
    /// Where they end.
    size: u64,
}

impl EntryBundles {
    /// Catches up with `entries`.
    pub fn extend_to(&mut self, entries: &Entries) {
        self.encoded = self.encoded.split_off(&(entries.on_disk() / WIDTH));
        while let Some(id) = TileId::holding(self.size.max(entries.on_disk()), entries.size()) {
            self.encoded
                .insert(id.index, encode_bundle(entries.range(id.range())).unwrap_or_default().into());
            self.size = id.range().end;
        }
    }

    /// The bundle `id` of the log whose entries these are.
    pub fn get(&self, id: TileId, entries: &Entries) -> Option<Bytes> {
        let bundle = self.encoded.get(&id.index).cloned().or_else(|| entries.bundle(id.index))?;
        let held = log_copy::decode_bundle(&bundle).ok()?;
        let bytes: usize =
            held.get(..id.width.into())?.iter().map(|entry| size_of::<u16>() + entry.len()).sum();
        Some(bundle.slice(..bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bundle_of_every_earlier_size_is_served() {
        let entries: Vec<Bytes> = (0..600).map(|number| vec![number as u8; number % 7].into()).collect();
        let (mut bundles, mut log) = (EntryBundles::default(), Entries::default());
        for size in [1, 255, 256, 256, 300, 600] {
            entries[log.size() as usize..size]
                .iter()
                .for_each(|it| log.push(tlog::Hash::leaf(it), it.clone()));
            bundles.extend_to(&log);
            for id in (1..=600).filter_map(|size| TileId::holding(size - 1, size)) {
                let held = entries[..size].get(id.range().start as usize..id.range().end as usize);
                let expected = held.map(|held| encode_bundle(held).unwrap().into());
                assert_eq!(bundles.get(id, &log), expected);
            }
        }
    }
}
