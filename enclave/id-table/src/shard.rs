//! One shard: a hash table with linear probing, which grows by an eighth when it is seven eighths full.
//!
//! Its cells lie in blocks of one size, and it grows by gaining blocks. So it never frees memory, and leaves the
//! allocator no holes that are too small to use again.

use std::sync::Mutex;

use crate::{Fingerprint, SHARD_BITS, Use};

const BLOCK_CELLS: usize = 256;

type Block = Box<[Cell; BLOCK_CELLS]>;

/// The blocks of tables that were dropped. The allocator would keep them for the thread that first asked for them, and a
/// later table that grew on another thread would then need as much memory again.
static SPARE_BLOCKS: Mutex<Vec<Block>> = Mutex::new(Vec::new());

#[derive(Default)]
pub(crate) struct Shard {
    blocks: Vec<Block>,
    len: usize,
}

/// The 52 bits of a name that its shard does not imply, and 44 bits of the check.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C, packed(4))]
struct Cell {
    /// The name, above the check's first 12 bits.
    high: u64,
    /// The rest of the check. It is 0 only in an empty cell.
    low: u32,
}

impl Shard {
    pub fn insert(&mut self, fingerprint: Fingerprint) -> Use {
        self.reserve(self.len + 1);
        let new = Cell::of(fingerprint);
        let cell = self.place_of(new);
        if cell.is_empty() {
            *cell = new;
            self.len += 1;
            Use::First
        } else if *cell == new {
            Use::Retry
        } else {
            Use::Second
        }
    }

    pub fn look_up(&mut self, fingerprint: Fingerprint) -> Use {
        let wanted = Cell::of(fingerprint);
        match (self.len > 0).then(|| *self.place_of(wanted)) {
            Some(cell) if cell == wanted => Use::Retry,
            Some(cell) if !cell.is_empty() => Use::Second,
            _ => Use::First,
        }
    }

    pub fn check_of(&mut self, fingerprint: Fingerprint) -> Option<[u8; 5]> {
        let cell = (self.len > 0).then(|| *self.place_of(Cell::of(fingerprint)))?;
        let [a, b, c, d] = cell.low.to_le_bytes();
        (!cell.is_empty()).then_some([a, b, c, d, cell.high as u8])
    }

    /// Makes room for `len` cells in all.
    pub fn reserve(&mut self, len: usize) {
        let (needed, held) = (len.div_ceil(BLOCK_CELLS / 8 * 7), self.blocks.len());
        if needed <= held {
            return;
        }
        let mut cells = Vec::with_capacity(self.len);
        for block in &mut self.blocks {
            cells.extend(block.iter().filter(|cell| !cell.is_empty()));
            block.fill(Cell::EMPTY);
        }
        self.blocks.resize_with(needed.max(held + held / 8), empty_block);
        cells.into_iter().for_each(|cell: Cell| *self.place_of(cell) = cell);
    }

    pub fn bytes(&self) -> usize {
        self.blocks.len() * BLOCK_CELLS * size_of::<Cell>()
    }

    /// The cell that has the name of `wanted`, or else the empty one where it belongs. Some cell is always empty.
    fn place_of(&mut self, wanted: Cell) -> &mut Cell {
        let capacity = self.blocks.len() * BLOCK_CELLS;
        let home = ((u128::from(wanted.name() << SHARD_BITS) * capacity as u128) >> u64::BITS) as usize;
        let (mut block, mut start) = (home / BLOCK_CELLS, home % BLOCK_CELLS);
        let ends_search = |cell: &Cell| cell.is_empty() || cell.name() == wanted.name();
        loop {
            if let Some(offset) = self.blocks[block][start..].iter().position(ends_search) {
                return &mut self.blocks[block][start + offset];
            }
            (block, start) = ((block + 1) % self.blocks.len(), 0);
        }
    }
}

impl Drop for Shard {
    fn drop(&mut self) {
        self.blocks.iter_mut().for_each(|block| block.fill(Cell::EMPTY));
        SPARE_BLOCKS.lock().expect("no holder panics").append(&mut self.blocks);
    }
}

fn empty_block() -> Block {
    let spare = SPARE_BLOCKS.lock().expect("no holder panics").pop();
    spare.unwrap_or_else(|| Box::new([Cell::EMPTY; BLOCK_CELLS]))
}

impl Cell {
    const EMPTY: Self = Self { high: 0, low: 0 };

    fn of(Fingerprint { name, check: [a, b, c, d, e, f] }: Fingerprint) -> Self {
        let spare_bits = u64::from(u16::from_le_bytes([e, f])) % (1 << SHARD_BITS);
        Self {
            high: u64::from_le_bytes(name) << SHARD_BITS | spare_bits,
            low: u32::from_le_bytes([a, b, c, d]).max(1),
        }
    }

    fn name(self) -> u64 {
        self.high >> SHARD_BITS
    }

    fn is_empty(self) -> bool {
        self.low == 0
    }
}
