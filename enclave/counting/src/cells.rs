//! A large job's cells: as they are stored, and as they are sorted.
//!
//! They are stored exactly as the phone packed them, and the job's bounds are applied only when they are read for a
//! release. So storing them is cheap, and any bytes that another group sends can do no more than uploads could.

use std::ops::Range;

use constant_time::{Mask, min};
use protocol::CheckedJob;

use crate::bits;

/// A tag of up to 256 bits, least significant word first.
pub(crate) type Tag = [u64; 4];

/// How one job's cells become rows to sort. A row is one number: the tag above the counters, or zero for an empty cell.
pub(crate) struct RowFormat {
    /// The words of a row.
    pub words: usize,
    cells: usize,
    tag_bits: usize,
    last_tag: u64,
    /// The bits and the cap of each counter.
    counters: Vec<(usize, u64)>,
    counter_bits: usize,
}

/// Appends the bits `section` of `record` to `stored`, padded to whole bytes.
#[inline(never)]
pub fn copy_cells(record: &[u8], section: Range<usize>, stored: &mut Vec<u8>) {
    for at in section.clone().step_by(56) {
        let bits = (section.end - at).min(56);
        let piece = bits::word_at(record, at / 8) >> (at % 8) & u64::MAX >> (64 - bits);
        stored.extend_from_slice(&piece.to_le_bytes()[..bits.div_ceil(8)]);
    }
}

impl RowFormat {
    pub fn of(job: &CheckedJob) -> Self {
        Self {
            words: job.cell_bits().div_ceil(64),
            cells: job.max_cohorts as usize,
            tag_bits: job.tag_bits(),
            last_tag: job.cohorts(),
            counters: job.counter_bits().zip(job.counters.iter().map(|counter| counter.cap.into())).collect(),
            counter_bits: job.counter_bits().sum(),
        }
    }

    /// The words of the rows that one upload gives.
    pub fn words_per_upload(&self) -> usize {
        self.cells * self.words
    }

    /// Makes one row for each cell of one upload's `section`, by the rules of [`protocol::Layout::read`].
    pub fn decode(&self, section: &[u64], rows: &mut [u64]) {
        rows.fill(0);
        let (mut at, mut goes_on, mut previous) = (0, Mask::TRUE, Tag::default());
        for row in rows.chunks_exact_mut(self.words) {
            let tag = self.tag_at(section, at);
            at += self.tag_bits;
            goes_on = goes_on & Mask::less(&previous, &tag) & Mask::new(tag[0] <= self.last_tag);
            previous = tag;

            let (mut place, mut any_count) = (0, u64::from(self.counters.is_empty()));
            for &(bits, cap) in &self.counters {
                let count = min(bits::get(section, at + place, bits), cap);
                bits::set(row, place, count);
                any_count |= count;
                place += bits;
            }
            at += place;
            for (word, offset) in tag.into_iter().zip((0..self.tag_bits).step_by(64)) {
                bits::set(row, place + offset, word);
            }
            let counts = goes_on & Mask::new(any_count != 0);
            row.iter_mut().for_each(|word| *word = counts.keep(*word));
        }
    }

    pub fn tag(&self, row: &[u64]) -> Tag {
        self.tag_at(row, self.counter_bits)
    }

    pub fn counts(&self, row: &[u64]) -> impl Iterator<Item = u64> {
        self.counters.iter().scan(0, move |at, (bits, _)| {
            *at += bits;
            Some(bits::get(row, *at - bits, *bits))
        })
    }

    #[inline]
    fn tag_at(&self, words: &[u64], at: usize) -> Tag {
        std::array::from_fn(|word| match self.tag_bits.saturating_sub(64 * word) {
            0 => 0,
            left => bits::get(words, at + 64 * word, left.min(64)),
        })
    }
}
