//! The log's entries and their hashes: the old in [volumes](crate::volume), and the *tail* in memory.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use merkle_tree::{Nodes, Tree};
use tlog::Hash;

use crate::volume::{TileIndex, VOLUME_ENTRIES, Volume};

pub(crate) const WIDTH: u64 = crate::TILE_WIDTH as u64;
const HEIGHT: u32 = WIDTH.ilog2();
const PAGE_BYTES: usize = 1 << 20;
const TILES_IN_A_VOLUME: u64 = VOLUME_ENTRIES / WIDTH;
/// Beyond this, the tiles that were read are all dropped from memory.
const MAX_KEPT_BYTES: usize = 2 << 20;

/// A whole log. Whatever is asked of a volume that cannot be read is `None`.
#[derive(Clone, Default)]
pub struct Entries {
    pub(crate) volumes: Vec<Arc<Volume>>,
    pub(crate) tail: Vec<Bytes>,
    /// Over the tail alone.
    low: Tree,
    /// Its leaves are the roots of all the full tiles.
    high: Tree,
    kept: Arc<Mutex<HashMap<u64, Arc<Tile>>>>,
    reads: Arc<AtomicU64>,
}

/// The entries of one tile in a volume, which have been checked against its root.
pub(crate) struct Tile {
    pub bundle: Bytes,
    pub entries: Vec<Bytes>,
    tree: Tree,
}

impl Nodes for Entries {
    fn size(&self) -> u64 {
        self.on_disk() + self.tail.len() as u64
    }

    fn node(&self, level: u32, index: u64) -> Option<Hash> {
        if level >= HEIGHT {
            return self.high.0.node(level - HEIGHT, index);
        }
        match index.checked_sub(self.on_disk() >> level) {
            Some(index) => self.low.0.node(level, index),
            None => self.tile(index >> (HEIGHT - level))?.tree.0.node(level, index % (WIDTH >> level)),
        }
    }
}

impl Entries {
    pub(crate) fn of(volumes: Vec<Arc<Volume>>) -> Self {
        let mut entries = Self { volumes, ..Self::default() };
        entries.high = entries.index().map(|tile| tile.root).collect();
        entries
    }

    /// How many are in volumes.
    pub fn on_disk(&self) -> u64 {
        self.volumes.len() as u64 * VOLUME_ENTRIES
    }

    /// Only those.
    pub fn without_tail(&self) -> Self {
        Self { kept: self.kept.clone(), ..Self::of(self.volumes.clone()) }
    }

    /// How many tiles this and its clones have read from the disk.
    pub fn tiles_read(&self) -> u64 {
        self.reads.load(Relaxed)
    }

    /// Entry number `index`.
    pub fn get(&self, index: u64) -> Option<Bytes> {
        match index.checked_sub(self.on_disk()) {
            Some(at) => self.tail.get(at as usize).cloned(),
            // A slice would keep its whole tile in memory.
            None => {
                Some(Bytes::copy_from_slice(&self.tile(index / WIDTH)?.entries[(index % WIDTH) as usize]))
            }
        }
    }

    /// Those with these numbers. It ends early at the log's end, or at one that cannot be read.
    pub fn range(&self, numbers: Range<u64>) -> impl Iterator<Item = Bytes> {
        numbers.map_while(|index| self.get(index))
    }

    /// About a megabyte of those in volumes, from number `from` on. It is for a reader who checks them itself.
    pub fn unchecked(&self, from: u64) -> Vec<Bytes> {
        let (mut tiles, mut bytes) = ((from / WIDTH..).map_while(|tile| self.read(tile)), 0);
        let next = || (bytes < PAGE_BYTES).then(|| tiles.next())?.inspect(|it| bytes += it.0.len());
        std::iter::from_fn(next).flat_map(|(_, entries)| entries).skip((from % WIDTH) as usize).collect()
    }

    /// The bundle of tile number `index`, if that is in a volume.
    pub fn bundle(&self, index: u64) -> Option<Bytes> {
        Some(self.tile(index)?.bundle.clone())
    }

    /// Appends the `entry` whose leaf hash is `id`.
    pub fn push(&mut self, id: Hash, entry: Bytes) {
        self.low.push(id);
        self.tail.push(entry);
        if self.low.size().is_multiple_of(WIDTH) {
            self.high.push(self.low.0.node(HEIGHT, self.low.size() / WIDTH - 1).expect("that tile is full"));
        }
    }

    /// The root of a full tile.
    pub(crate) fn root_of(&self, tile: u64) -> Option<Hash> {
        self.high.leaf(tile)
    }

    /// Frees the memory of all that is in `volumes`, which begin with ours.
    pub(crate) fn shed(&mut self, volumes: &[Arc<Volume>]) {
        let gone = (volumes.len() - self.volumes.len()) as u64 * VOLUME_ENTRIES;
        self.low = (gone..).map_while(|at| self.low.leaf(at)).collect();
        // They may be slices of a long download.
        self.tail = self.tail[gone as usize..].iter().map(|it| Bytes::copy_from_slice(it)).collect();
        self.volumes = volumes.into();
    }

    pub(crate) fn index(&self) -> impl Iterator<Item = &TileIndex> {
        self.volumes.iter().flat_map(|volume| &volume.tiles)
    }

    pub(crate) fn tile(&self, index: u64) -> Option<Arc<Tile>> {
        let kept = || self.kept.lock().expect("no holder panics");
        let volume = self.volumes.get((index / TILES_IN_A_VOLUME) as usize)?;
        if let Some(tile) = kept().get(&index) {
            return Some(tile.clone());
        }
        let (bundle, entries) = self.read(index)?;
        let tree: Tree = entries.iter().map(|entry| Hash::leaf(entry)).collect();
        if tree.root(WIDTH) != self.root_of(index) {
            return volume.give_up();
        }
        let mut kept = kept();
        if kept.values().map(|it| it.bundle.len() + 2 * WIDTH as usize * size_of::<Hash>()).sum::<usize>()
            > MAX_KEPT_BYTES
        {
            kept.clear();
        }
        Some(kept.entry(index).or_insert(Tile { bundle, entries, tree }.into()).clone())
    }

    fn read(&self, tile: u64) -> Option<(Bytes, Vec<Bytes>)> {
        self.reads.fetch_add(1, Relaxed);
        self.volumes.get((tile / TILES_IN_A_VOLUME) as usize)?.read((tile % TILES_IN_A_VOLUME) as usize)
    }
}
