//! Counting a small job: a block of records is compared with every cohort, and every total is added to.
//!
//! A cell's tag is split into a high digit and a low one. For each value of a digit, one slice says which records have
//! it. So the records that name a cohort are the AND of two slices, and their number is a count of bits.

use std::{iter::zip, ops::Range};

use constant_time::classify_shared;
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

/// Few enough that the slices for every low digit of every cell stay in the processor's nearest caches.
const LOW_DIGIT_BITS: usize = 4;

static NO_TAG: [Slice; 64] = [Slice::NONE; 64];

/// A job's cells in a block, within the job's bounds. Each list has rows of one slice for each cell.
struct Cells {
    /// A row for each value of a tag's low digit: the records whose cell has it.
    low_digits: Zeroizing<Vec<Slice>>,
    /// The same for the high digit, but only where the cell counts.
    high_digits: Zeroizing<Vec<Slice>>,
    /// A row of ones for the column of uploads, and then a row for each bit of each counter.
    values: Zeroizing<Vec<Slice>>,
}

impl Block {
    /// The most records in a block. Counting takes the same time however few there are.
    pub const RECORDS: usize = RECORDS;

    /// `records` holds at most [`Self::RECORDS`] of them, back to back.
    #[inline(never)]
    pub fn new(records: &[u8], record_bytes: usize) -> Self {
        classify_shared(records);
        Self { slices: Zeroizing::new(transpose(records, record_bytes)) }
    }

    /// Adds to `table` what the records say about `job`, whose cells lie in the bits `section`.
    #[inline(never)]
    #[allow(unsafe_code)]
    pub fn count(&self, job: &CheckedJob, section: Range<usize>, table: &mut Table) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt") {
            // SAFETY: the processor has the features that this function is compiled for.
            return unsafe { self.scan_with_avx2(job, section, table) };
        }
        self.scan(job, section, table);
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,popcnt")]
    fn scan_with_avx2(&self, job: &CheckedJob, section: Range<usize>, table: &mut Table) {
        self.scan(job, section, table);
    }

    #[inline(always)]
    fn scan(&self, job: &CheckedJob, section: Range<usize>, table: &mut Table) {
        let Cells { low_digits, high_digits, values } = Cells::decode(job, &self.slices[section]);
        let (cells, columns, last_tag) = (job.max_cohorts as usize, job.columns(), job.cohorts() as usize);
        let column_bits: Vec<_> = column_bits(job).collect();
        let mut candidates = Zeroizing::new(vec![Slice::NONE; cells]);
        let first_tags = (0..=last_tag).step_by(1 << LOW_DIGIT_BITS);
        for (first_tag, has_high_digit) in first_tags.zip(high_digits.chunks_exact(cells)) {
            for ((column, bit), has_bit) in column_bits.iter().zip(values.chunks_exact(cells)) {
                for (candidates, (has_high_digit, has_bit)) in
                    zip(&mut *candidates, zip(has_high_digit, has_bit))
                {
                    *candidates = *has_high_digit & *has_bit;
                }
                // Tag 0 is an empty cell's.
                let tags = zip(first_tag..last_tag + 1, low_digits.chunks_exact(cells));
                for (tag, has_low_digit) in tags.skip(usize::from(first_tag == 0)) {
                    let total = &mut table.totals[(tag - 1) * columns + column];
                    *total = total.wrapping_add(count_matches(&candidates, has_low_digit) << bit);
                }
            }
        }
    }
}

/// The records that are in both slices of some cell. No record names a cohort in two cells, so the cells' matches can be
/// joined before they are counted.
#[inline(always)]
fn count_matches(candidates: &[Slice], has_low_digit: &[Slice]) -> u64 {
    zip(candidates, has_low_digit).fold(Slice::NONE, |matches, (a, b)| matches | *a & *b).count()
}

impl Cells {
    /// Applies the rules of [`protocol::Layout::read`].
    fn decode(job: &CheckedJob, section: &[Slice]) -> Self {
        let (count, tag_bits) = (job.max_cohorts as usize, job.tag_bits());
        let low_bits = tag_bits.min(LOW_DIGIT_BITS);
        let rows = |rows: usize| Zeroizing::new(vec![Slice::NONE; rows * count]);
        let mut cells = Self {
            low_digits: rows(1 << low_bits),
            high_digits: rows(1 << (tag_bits - low_bits)),
            values: rows(column_bits(job).count()),
        };

        // The records whose section has not ended yet, and their last tag.
        let (mut goes_on, mut previous) = (Slice::ALL, &NO_TAG[..]);
        for (number, cell) in section.chunks_exact(job.cell_bits()).enumerate() {
            let (tag, mut counters) = cell.split_at(tag_bits);
            let is_in_range = !is_above(tag, Slice::constant(job.cohorts(), tag_bits));
            goes_on = goes_on & is_in_range & is_above(tag, previous.iter().copied());
            previous = tag;

            let has_a_count = counters.iter().copied().reduce(|any, bit| any | bit).unwrap_or(Slice::ALL);
            let (low, high) = tag.split_at(low_bits);
            one_hot(low, Slice::ALL, &mut cells.low_digits[number..], count);
            one_hot(high, goes_on & has_a_count, &mut cells.high_digits[number..], count);

            cells.values[number] = Slice::ALL;
            let mut values = cells.values[number..].iter_mut().step_by(count).skip(1);
            for (counter, bits) in job.counters.iter().zip(job.counter_bits()) {
                let counted = counters.split_off(..bits).expect("a cell holds every counter");
                let cap = || Slice::constant(counter.cap.into(), bits);
                let is_over = is_above(counted, cap());
                for ((bit, cap), value) in zip(counted, cap()).zip(&mut values) {
                    *value = is_over & cap | !is_over & *bit;
                }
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
