//! A record: one phone's counts for every job of an offer, packed into a size that the offer alone fixes.
//!
//! Each job has a section of `max_cohorts` cells. A cell is a cohort's number plus one, then each counter, all
//! in as few bits as their bounds need, least significant first. Any bytes of the right length are a record:
//! reading applies the bounds, so there is no way to read a record that exceeds them.

use std::sync::Arc;

use zeroize::{Zeroize, Zeroizing};

use crate::{CheckedJob, job::MAX_COUNTERS};

/// The largest record that an offer may call for.
pub const MAX_RECORD_BYTES: usize = 16 * 1024;

/// Where each of an offer's jobs lies in a record.
#[derive(Debug)]
pub struct Layout {
    sections: Vec<Section>,
    bytes: usize,
}

/// What one upload says about one cohort. It has no `Debug`: these are one phone's counts.
#[derive(Clone, PartialEq, Eq)]
pub struct Cell {
    /// See [`CheckedJob::cohort`].
    pub cohort: u64,
    /// One for each of the job's counters.
    pub counts: Vec<u32>,
}

#[derive(Debug)]
struct Section {
    job: Arc<CheckedJob>,
    first_bit: usize,
    cohort_bits: usize,
}

impl Layout {
    /// `None` if a record would exceed [`MAX_RECORD_BYTES`].
    pub fn new(jobs: Vec<Arc<CheckedJob>>) -> Option<Self> {
        let mut end = 0;
        let mut sections = Vec::new();
        for job in jobs {
            let (first_bit, cohort_bits) = (end, width(job.cohorts()));
            let counter_bits: usize = job.counters.iter().map(|counter| width(counter.cap.into())).sum();
            end += (cohort_bits + counter_bits) * job.max_cohorts as usize;
            sections.push(Section { job, first_bit, cohort_bits });
        }
        let bytes = end.div_ceil(8);
        (bytes <= MAX_RECORD_BYTES).then_some(Self { sections, bytes })
    }

    /// The size of every record.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The jobs, in the order of their sections.
    pub fn jobs(&self) -> impl ExactSizeIterator<Item = &Arc<CheckedJob>> {
        self.sections.iter().map(|section| &section.job)
    }

    /// Packs the cells that `cells_for` gives for each job: cohorts of that job, most wanted first.
    /// Repeats and cells beyond the job's bound are left out, and counts are cut to their caps.
    pub fn pack(&self, mut cells_for: impl FnMut(&CheckedJob) -> Vec<Cell>) -> Zeroizing<Vec<u8>> {
        let mut record = Zeroizing::new(vec![0; self.bytes]);
        for Section { job, first_bit, cohort_bits } in &self.sections {
            let mut cells = cells_for(job);
            cells.retain(|cell| cell.cohort < job.cohorts() && cell.counts.len() == job.counters.len());
            // A repeated cohort would end the section for its reader, and hide the cells after it.
            let mut kept = Zeroizing::new(Vec::with_capacity(job.max_cohorts as usize));
            cells.retain(|cell| {
                let keep = kept.len() < job.max_cohorts as usize && !kept.contains(&cell.cohort);
                kept.extend(keep.then_some(cell.cohort));
                keep
            });
            cells.sort_by_key(|cell| cell.cohort);
            let mut at = *first_bit;
            for cell in cells {
                put(&mut record, &mut at, *cohort_bits, cell.cohort + 1);
                for (count, counter) in cell.counts.iter().zip(&job.counters) {
                    put(&mut record, &mut at, width(counter.cap.into()), counter.cap.min(*count).into());
                }
            }
        }
        record
    }

    /// Calls `add` with the cohort and counts of each cell in the section numbered `section`, within bounds.
    ///
    /// The section ends at the first cell that is empty, out of range, or not above the one before, so no cohort
    /// comes twice. A cell whose counters are all zero is passed over. Missing bytes count as zero.
    #[inline]
    pub fn read(&self, record: &[u8], section: usize, mut add: impl FnMut(u64, &[u64])) {
        let Section { job, first_bit, cohort_bits } = &self.sections[section];
        let (mut at, mut previous) = (*first_bit, 0);
        for _ in 0..job.max_cohorts {
            let cohort_plus_one = take(record, &mut at, *cohort_bits);
            if cohort_plus_one <= previous || cohort_plus_one > job.cohorts() {
                return;
            }
            previous = cohort_plus_one;
            let counts = &mut [0; MAX_COUNTERS][..job.counters.len()];
            for (count, counter) in counts.iter_mut().zip(&job.counters) {
                *count = take(record, &mut at, width(counter.cap.into())).min(counter.cap.into());
            }
            if counts.is_empty() || counts.iter().any(|count| *count > 0) {
                add(cohort_plus_one - 1, counts);
            }
        }
    }
}

impl Drop for Cell {
    fn drop(&mut self) {
        self.cohort.zeroize();
        self.counts.zeroize();
    }
}

/// Bits needed for the numbers from 0 to `most`, which is at least 1.
fn width(most: u64) -> usize {
    (u64::BITS - most.leading_zeros()) as usize
}

fn put(record: &mut [u8], at: &mut usize, bits: usize, value: u64) {
    let shifted = (u128::from(value) << (*at % 8)).to_le_bytes();
    record[*at / 8..].iter_mut().zip(shifted).for_each(|(byte, more)| *byte |= more);
    *at += bits;
}

#[inline]
fn take(record: &[u8], at: &mut usize, bits: usize) -> u64 {
    let rest = record.get(*at / 8..).unwrap_or_default();
    let word = match rest.first_chunk() {
        Some(chunk) => u128::from_le_bytes(*chunk),
        None => rest.iter().rev().fold(0, |word, byte| word << 8 | u128::from(*byte)),
    };
    let value = (word >> (*at % 8)) as u64 & u64::MAX >> (64 - bits);
    *at += bits;
    value
}
