//! A record: one phone's counts for every job of an offer, packed into a size that the offer alone fixes.
//!
//! Each job has a section of `max_cohorts` cells. A cell is a tag, then each counter, all in as few bits as their
//! bounds need, least significant first. The tag is the cohort's number plus one, or its opaque key; zero means that
//! the cell is empty. Any bytes of the right length are a record: reading applies the bounds, so
//! there is no way to read a record that exceeds them.

use std::{ops::Range, sync::Arc};

use zeroize::{Zeroize, Zeroizing};

use crate::{CheckedJob, CohortKey, Job, job::MAX_COUNTERS};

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
    /// Which cohort.
    pub cohort: CohortKey,
    /// One for each of the job's counters.
    pub counts: Vec<u32>,
}

#[derive(Debug)]
struct Section {
    job: Arc<CheckedJob>,
    bits: Range<usize>,
}

impl Layout {
    /// `None` if a record would exceed [`MAX_RECORD_BYTES`].
    pub fn new(jobs: Vec<Arc<CheckedJob>>) -> Option<Self> {
        let mut end = 0;
        let mut sections = Vec::new();
        for job in jobs {
            let bits = end..end + job.section_bits();
            end = bits.end;
            sections.push(Section { job, bits });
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

    /// Each job, with the bits of a record that hold its cells.
    pub fn sections(&self) -> impl Iterator<Item = (&Arc<CheckedJob>, Range<usize>)> {
        self.sections.iter().map(|section| (&section.job, section.bits.clone()))
    }

    /// Packs the cells that `cells_for` gives for each job: cohorts of that job, most wanted first.
    /// Repeats and cells beyond the job's bound are left out, and counts are cut to their caps.
    pub fn pack(&self, mut cells_for: impl FnMut(&CheckedJob) -> Vec<Cell>) -> Zeroizing<Vec<u8>> {
        self.pack_sections(self.jobs().map(|job| cells_for(job)).enumerate())
    }

    /// The same for some sections, each given once with its number. The others stay empty, and take no time.
    pub fn pack_sections(
        &self,
        sections: impl IntoIterator<Item = (usize, Vec<Cell>)>,
    ) -> Zeroizing<Vec<u8>> {
        let mut record = Zeroizing::new(vec![0; self.bytes]);
        for (section, mut cells) in sections {
            let Section { job, bits } = &self.sections[section];
            cells.retain(|cell| job.has_cohort(cell.cohort) && cell.counts.len() == job.counters.len());
            // A repeated cohort would end the section for its reader, and hide the cells after it.
            let mut kept = Zeroizing::new(Vec::with_capacity(job.max_cohorts as usize));
            cells.retain(|cell| {
                let keep = kept.len() < job.max_cohorts as usize && !kept.contains(&cell.cohort.0);
                kept.extend(keep.then_some(cell.cohort.0));
                keep
            });
            cells.sort_by_key(|cell| cell.cohort);
            let mut at = bits.start;
            for cell in cells {
                let mut tag = cell.cohort.0;
                tag[3] += job.tag_offset();
                for (word, bits) in tag.into_iter().rev().zip(job.tag_words()) {
                    put(&mut record, &mut at, bits, word);
                }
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
    pub fn read(&self, record: &[u8], section: usize, mut add: impl FnMut(CohortKey, &[u64])) {
        let Section { job, bits } = &self.sections[section];
        let (mut at, mut previous) = (bits.start, [0; 4]);
        for _ in 0..job.max_cohorts {
            let mut tag = [0; 4];
            for (word, bits) in tag.iter_mut().rev().zip(job.tag_words()) {
                *word = take(record, &mut at, bits);
            }
            if tag <= previous || tag[3] > job.cohorts() {
                return;
            }
            previous = tag;
            let counts = &mut [0; MAX_COUNTERS][..job.counters.len()];
            for (count, counter) in counts.iter_mut().zip(&job.counters) {
                *count = take(record, &mut at, width(counter.cap.into())).min(counter.cap.into());
            }
            if counts.is_empty() || counts.iter().any(|count| *count > 0) {
                tag[3] -= job.tag_offset();
                add(CohortKey(tag), counts);
            }
        }
    }
}

/// The shape of a job's cells.
impl Job {
    /// Whether `key` is one of its cohorts.
    pub fn has_cohort(&self, key: CohortKey) -> bool {
        if self.is_opaque() {
            key != CohortKey::default()
        } else {
            key.number().is_some_and(|number| number < self.cohorts())
        }
    }

    /// The bits of a cell's tag.
    pub fn tag_bits(&self) -> usize {
        if self.is_opaque() { CohortKey::BITS } else { width(self.cohorts()) }
    }

    /// By how much a cell's tag exceeds its cohort's key.
    pub fn tag_offset(&self) -> u64 {
        u64::from(!self.is_opaque())
    }

    /// The bits of each of a cell's counters.
    pub fn counter_bits(&self) -> impl Iterator<Item = usize> {
        self.counters.iter().map(|counter| width(counter.cap.into()))
    }

    /// The bits of one cell.
    pub fn cell_bits(&self) -> usize {
        self.tag_bits() + self.counter_bits().sum::<usize>()
    }

    /// The bits of all its cells in one record.
    pub fn section_bits(&self) -> usize {
        self.cell_bits() * self.max_cohorts as usize
    }

    /// The bytes that aggregators store for each upload, if it is not [small](Self::is_small).
    pub fn stored_bytes(&self) -> usize {
        self.section_bits().div_ceil(8)
    }

    /// The bits of a tag in each of its words, least significant first.
    fn tag_words(&self) -> impl Iterator<Item = usize> {
        let bits = self.tag_bits();
        (0..bits).step_by(64).map(move |done| (bits - done).min(64))
    }
}

impl Drop for Cell {
    fn drop(&mut self) {
        self.cohort.0.zeroize();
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
