//! The rows of a release, before and after its noise is added.

use constant_time::Mask;
use privacy::{Calibration, Noise};
use protocol::{CheckedJob, Job};
use zeroize::Zeroizing;

use crate::{Table, cells::Tag};

/// The totals of some cohorts in order of tag, among **blank** rows that hide how many cohorts there are.
///
/// A row is a cohort's columns and then its tag. It is blank if it counts no uploads.
pub struct Totals {
    pub(crate) words: Zeroizing<Vec<u64>>,
    columns: usize,
    /// The words of a row.
    width: usize,
    /// A public bound on the rows that are not blank.
    most_cohorts: usize,
}

impl Totals {
    /// Every cohort of a small job.
    #[inline(never)]
    pub fn of_table(job: &CheckedJob, table: &Table) -> Self {
        let mut totals = Self::with_room_for(job, job.cohorts() as usize);
        for (tag, columns) in (1..).zip(table.totals.chunks_exact(job.columns())) {
            totals.push(&[tag, 0, 0, 0], columns);
        }
        totals
    }

    pub(crate) fn with_room_for(job: &CheckedJob, most_cohorts: usize) -> Self {
        // A job with few cohorts and a low gate is given many times more blank rows than that, and they are squeezed
        // out as they come. Twice the room keeps that rare.
        let spare = if most_cohorts as u64 == job.cohorts() { most_cohorts } else { most_cohorts / 4 };
        let (columns, width) = (job.columns(), row_words(job));
        let words = Zeroizing::new(Vec::with_capacity((most_cohorts + spare + 2) * width));
        Self { words, columns, width, most_cohorts }
    }

    pub(crate) fn push(&mut self, tag: &Tag, columns: &[u64]) {
        if self.words.len() + self.width > self.words.capacity() {
            self.compact();
        }
        self.words.extend_from_slice(columns);
        self.words.extend_from_slice(&tag[..self.width - self.columns]);
    }

    /// Adds noise to every row, blank or not, and blanks those that are withheld.
    pub(crate) fn add_noise(&mut self, calibration: &Calibration, noise: &mut Noise) {
        for row in self.words.chunks_exact_mut(self.width) {
            let is_released = calibration.add_noise(&mut row[..self.columns], noise);
            row.iter_mut().for_each(|word| *word = is_released.keep(*word));
        }
    }

    /// Moves the blank rows to the end, keeps the others in order, and drops the rows that can only be blank.
    ///
    /// This is Goodrich's oblivious compaction. Each row must move forward by the number of blank rows before it. It
    /// does so one binary digit of that distance at a time, lowest first, and no two rows ever meet.
    #[inline(never)]
    pub(crate) fn compact(&mut self) {
        let (width, mut blanks) = (self.width, 0u64);
        let distances = self.words.chunks_exact(width).map(|row| {
            let is_blank = Mask::new(row[0] == 0);
            blanks = blanks.wrapping_add(is_blank.keep(1));
            (!is_blank).keep(blanks)
        });
        let mut distances = Zeroizing::new(distances.collect::<Vec<u64>>());
        let rows = distances.len();
        for step in (0..usize::BITS).map(|bit| 1 << bit).take_while(|step| *step < rows) {
            for from in step..rows {
                let moves = Mask::new(distances[from] & step as u64 != 0);
                let (before, after) = distances.split_at_mut(from);
                moves.swap(&mut before[from - step..][..1], after);
                let (before, after) = self.words.split_at_mut(from * width);
                moves.swap(&mut before[(from - step) * width..][..width], after);
            }
        }
        self.words.truncate(self.most_cohorts * width);
    }
}

/// The words of a row of `job`'s totals.
pub(crate) fn row_words(job: &Job) -> usize {
    job.columns() + job.tag_bits().div_ceil(64)
}
