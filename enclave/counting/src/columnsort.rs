//! An oblivious sort of more rows than fit in memory, in three passes. It is Leighton's columnsort.
//!
//! The rows are laid out as a square of `side × side` **tiles** of equal size, which wait in [`Scratch`] storage. One
//! line of the square fits in memory, where the network sorts it.
//!
//! 1. Each `side` tiles' worth of input is sorted, and dealt out like cards to the tiles of one line.
//! 2. Each column of tiles is sorted. Every column now holds an even sample of all the rows.
//! 3. So each row is within `side²` places of where it belongs. The lines are sorted in turn, and the last `side²`
//!    rows of each are held back to be sorted again with the next.

use std::io;

use zeroize::Zeroizing;

use crate::{bits, network::sort};

/// Where tiles wait between passes. All tiles have the same size.
pub trait Scratch {
    /// About how much memory the sort may use. Rows that fit in it are never stored.
    fn memory_bytes(&self) -> usize;

    /// Stores `tile` at `place`, instead of what was there. It may overwrite `tile`.
    fn write(&mut self, place: usize, tile: &mut [u8]) -> io::Result<()>;

    /// Fills `tile` with what was last written to `place`, or else fails.
    fn read(&mut self, place: usize, tile: &mut [u8]) -> io::Result<()>;
}

/// Sorts a number of rows that is known from the start. It may add rows of zeros.
pub(crate) struct Sorter<'a> {
    /// The words of a row.
    width: usize,
    /// If this is 1, the rows never leave memory.
    side: usize,
    tile_rows: usize,
    lines_dealt: usize,
    /// One line, and in the last pass also the rows held back. It never outgrows its first allocation.
    line: Zeroizing<Vec<u64>>,
    tile: Zeroizing<Vec<u8>>,
    scratch: &'a mut dyn Scratch,
}

impl<'a> Sorter<'a> {
    /// For `rows` rows of `width` words.
    pub fn new(rows: usize, width: usize, scratch: &'a mut dyn Scratch) -> Self {
        let memory_rows = scratch.memory_bytes() / (8 * width);
        let (mut side, mut tile_rows) = (1, rows.max(1));
        // Tiles of a power of two let later passes skip the comparisons within each, which is sorted already.
        while side * tile_rows > memory_rows && tile_rows > 1 {
            tile_rows = tile_rows.next_power_of_two() / 2;
            side = (rows.div_ceil(tile_rows) - 1).isqrt() + 1;
        }
        let line = Zeroizing::new(Vec::with_capacity((side * tile_rows + side * side) * width));
        let tile = Zeroizing::new(Vec::with_capacity(if side > 1 { tile_rows * width * 8 } else { 0 }));
        Self { width, side, tile_rows, lines_dealt: 0, line, tile, scratch }
    }

    pub fn push(&mut self, rows: &[u64]) -> io::Result<()> {
        for row in rows.chunks_exact(self.width) {
            if self.line.len() == self.line_words() {
                self.deal_line()?;
            }
            self.line.extend_from_slice(row);
        }
        Ok(())
    }

    /// Gives all the rows to `visit` in order, some at a time.
    pub fn finish(mut self, mut visit: impl FnMut(&[u64])) -> io::Result<()> {
        if self.side == 1 {
            sort(&mut self.line, self.width, 1);
            visit(&self.line);
            return Ok(());
        }
        while self.lines_dealt < self.side {
            self.deal_line()?;
        }

        let (side, line_words) = (self.side, self.line_words());
        self.line.resize(line_words, 0);
        for column in 0..side {
            let places = (column..side * side).step_by(side);
            self.read_and_sort(places.clone())?;
            for (place, rows) in places.zip(self.line.chunks_exact(line_words / side)) {
                self.tile.clear();
                bits::store(rows, &mut self.tile);
                self.scratch.write(place, &mut self.tile)?;
            }
        }

        for line in 0..side {
            self.read_and_sort(line * side..(line + 1) * side)?;
            let all = self.line.len();
            let held_back = all.min(side * side * self.width);
            visit(&self.line[..all - held_back]);
            self.line.resize(line_words + held_back, 0);
            self.line.copy_within(all - held_back..all, line_words);
        }
        visit(&self.line[line_words..]);
        Ok(())
    }

    /// The first pass, for the rows in memory. A line that is not full is filled up with zeros.
    fn deal_line(&mut self) -> io::Result<()> {
        assert!(self.side > 1 && self.lines_dealt < self.side, "there are more rows than were announced");
        let line_words = self.line_words();
        self.line.resize(line_words, 0);
        sort(&mut self.line, self.width, 1);
        for column in 0..self.side {
            self.tile.clear();
            let hand = self.line.chunks_exact(self.width).skip(column).step_by(self.side);
            hand.for_each(|row| bits::store(row, &mut self.tile));
            self.scratch.write(self.lines_dealt * self.side + column, &mut self.tile)?;
        }
        self.lines_dealt += 1;
        self.line.clear();
        Ok(())
    }

    /// Reads the tiles at `places` into the line, and sorts them together with any rows that were held back.
    fn read_and_sort(&mut self, places: impl Iterator<Item = usize>) -> io::Result<()> {
        for (place, rows) in places.zip(self.line.chunks_exact_mut(self.tile_rows * self.width)) {
            self.scratch.read(place, &mut self.tile)?;
            bits::load(rows, &self.tile);
        }
        sort(&mut self.line, self.width, self.tile_rows);
        Ok(())
    }

    fn line_words(&self) -> usize {
        self.side * self.tile_rows * self.width
    }
}
