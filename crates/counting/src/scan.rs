//! Counting a small job: a block of records is compared with every cohort, and every total is added to.
//!
//! A cell's tag is split into a high digit and a low one. For each value of a digit, one slice says which records have
//! it. So the records that name a cohort are the AND of two slices, and their number is a count of bits.

use std::ops::Range;

use protocol::{CheckedJob, Job};
use zeroize::Zeroizing;

use crate::{
    Table,
    bit_slices::{RECORDS, Slice, is_above, one_hot, transpose},
};

/// Records of one offer, ready to be counted for each of its small jobs.
pub struct Block {
    slices: Zeroizing<Vec<Slice>>,
}

/// A job's cells in a block, within the job's bounds. Each list holds one run of slices for each cell.
struct Cells {
    count: usize,
    /// For each value of a tag's low digit, the records whose cell has it.
    low_digits: Zeroizing<Vec<Slice>>,
    /// The same for the high digit, but only where the cell counts.
    high_digits: Zeroizing<Vec<Slice>>,
    /// A slice of ones for the column of uploads, and then each bit of each counter.
    values: Zeroizing<Vec<Slice>>,
}

impl Block {
    /// The most records in a block. Counting takes the same time however few there are.
    pub const RECORDS: usize = RECORDS;

    /// `records` holds at most [`Self::RECORDS`] of them, back to back.
    #[inline(never)]
    pub fn new(records: &[u8], record_bytes: usize) -> Self {
        Self { slices: Zeroizing::new(transpose(records, record_bytes)) }
    }

    /// Adds to `table` what the records say about `job`, whose cells lie in the bits `section`.
    #[inline(never)]
    pub fn count(&self, job: &CheckedJob, section: Range<usize>, table: &mut Table) {
        let cells = Cells::decode(job, &self.slices[section]);
        let [lows, highs, values] =
            [&cells.low_digits, &cells.high_digits, &cells.values].map(|slices| slices.len() / cells.count);
        let (columns, last_tag) = (job.columns(), job.cohorts() as usize);
        let mut candidates = Zeroizing::new(vec![Slice::NONE; cells.count]);
        for high in 0..=last_tag / lows {
            let tags = (high * lows).max(1)..((high + 1) * lows).min(last_tag + 1);
            for (value, (column, bit)) in column_bits(job).enumerate() {
                for (cell, candidates) in candidates.iter_mut().enumerate() {
                    *candidates =
                        cells.high_digits[cell * highs + high] & cells.values[cell * values + value];
                }
                for tag in tags.clone() {
                    // No record names a cohort in two cells, so the cells' matches can be joined before they are counted.
                    let mut matches = Slice::NONE;
                    for (cell, candidates) in candidates.iter().enumerate() {
                        matches = matches | *candidates & cells.low_digits[cell * lows + tag - high * lows];
                    }
                    let total = &mut table.totals[(tag - 1) * columns + column];
                    *total = total.wrapping_add(matches.count() << bit);
                }
            }
        }
    }
}

impl Cells {
    /// Applies the rules of [`protocol::Layout::read`].
    fn decode(job: &CheckedJob, section: &[Slice]) -> Self {
        let (count, tag_bits) = (job.max_cohorts as usize, job.tag_bits());
        let low_bits = tag_bits.div_ceil(2);
        let (lows, highs) = (1 << low_bits, 1 << (tag_bits - low_bits));
        let slices = |each| Zeroizing::new(vec![Slice::NONE; count * each]);
        let values = Zeroizing::new(Vec::with_capacity(count * column_bits(job).count()));
        let mut cells = Self { count, low_digits: slices(lows), high_digits: slices(highs), values };

        // The records whose section has not ended yet, and their last tag.
        let (mut goes_on, mut previous) = (Slice::ALL, &[Slice::NONE; 64][..]);
        for (number, cell) in section.chunks_exact(job.cell_bits()).enumerate() {
            let (tag, mut counters) = cell.split_at(tag_bits);
            let is_in_range = !is_above(tag, Slice::constant(job.cohorts(), tag_bits));
            goes_on = goes_on & is_in_range & is_above(tag, previous.iter().copied());
            previous = tag;

            let has_a_count = counters.iter().copied().reduce(|any, bit| any | bit).unwrap_or(Slice::ALL);
            let (low, high) = tag.split_at(low_bits);
            one_hot(low, Slice::ALL, &mut cells.low_digits[number * lows..]);
            one_hot(high, goes_on & has_a_count, &mut cells.high_digits[number * highs..]);

            cells.values.push(Slice::ALL);
            for (counter, bits) in job.counters.iter().zip(job.counter_bits()) {
                let count = counters.split_off(..bits).expect("a cell holds every counter");
                let cap = || Slice::constant(counter.cap.into(), bits);
                let is_over = is_above(count, cap());
                cells
                    .values
                    .extend(count.iter().zip(cap()).map(|(bit, cap)| is_over & cap | !is_over & *bit));
            }
        }
        cells
    }
}

/// For each slice of a cell's values, the column that it belongs to and its place there.
fn column_bits(job: &Job) -> impl Iterator<Item = (usize, usize)> {
    let widths = [1].into_iter().chain(job.counter_bits());
    widths.enumerate().flat_map(|(column, bits)| (0..bits).map(move |bit| (column, bit)))
}
