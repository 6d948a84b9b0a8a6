//! Counting a large job: all its cells are sorted, and equal neighbours are added up.

use std::io;

use constant_time::Mask;
use privacy::Calibration;
use protocol::{CheckedJob, Malformed};
use zeroize::Zeroizing;

use crate::{
    Scratch, Totals, bits,
    cells::{RowFormat, Tag},
    columnsort::Sorter,
};

/// Adds up the stored cells of one release.
pub struct Summation<'a> {
    job: &'a CheckedJob,
    format: RowFormat,
    sorter: Sorter<'a>,
    uploads: u64,
    uploads_added: u64,
}

/// Finds the cohorts that pass the gate in a stream of sorted rows.
///
/// Each such cohort has at least `gate` rows, so the ends of any two are at least that far apart. One row of totals for
/// every `gate` sorted rows is therefore enough, and it is written whether or not a cohort ended there.
struct Runs {
    gate: u64,
    /// The tag of the current run of equal rows, and its columns so far.
    tag: Tag,
    columns: Zeroizing<Vec<u64>>,
    /// The run that passed the gate since the last row of totals was written, or zeros.
    found_tag: Tag,
    found_columns: Zeroizing<Vec<u64>>,
    rows_since_written: u64,
    totals: Totals,
}

impl<'a> Summation<'a> {
    /// For the cells of exactly so many `uploads`.
    pub fn new(job: &'a CheckedJob, uploads: u64, scratch: &'a mut dyn Scratch) -> Self {
        let (format, rows) = (RowFormat::of(job), uploads as usize * job.max_cohorts as usize);
        let sorter = Sorter::new(rows, format.words, scratch);
        Self { job, format, sorter, uploads, uploads_added: 0 }
    }

    /// Adds the cells of some uploads, as [`copy_cells`](crate::copy_cells) stored them.
    #[inline(never)]
    pub fn add(&mut self, stored: &[u8]) -> io::Result<()> {
        constant_time::classify_shared(stored);
        let uploads = stored.chunks_exact(self.job.stored_bytes());
        self.uploads_added += uploads.len() as u64;
        if !uploads.remainder().is_empty() || self.uploads_added > self.uploads {
            return Err(io::Error::other(Malformed("chunk of the announced cells")));
        }
        let mut section = Zeroizing::new(vec![0; self.job.section_bits().div_ceil(64)]);
        let mut rows = Zeroizing::new(vec![0; self.format.words_per_upload()]);
        for upload in uploads {
            bits::load(&mut section, upload);
            self.format.decode(&section, &mut rows);
            self.sorter.push(&rows)?;
        }
        Ok(())
    }

    /// The totals of every cohort that passes the gate of `calibration`.
    #[inline(never)]
    pub fn finish(self, calibration: &Calibration) -> io::Result<Totals> {
        let Self { job, format, sorter, uploads, uploads_added } = self;
        if uploads_added != uploads {
            return Err(io::Error::other("some of the announced cells are missing"));
        }
        let gate = calibration.gate.max(1);
        let most_cohorts = job.cohorts().min(uploads * u64::from(job.max_cohorts) / gate);
        let zeros = || Zeroizing::new(vec![0; job.columns()]);
        let mut runs = Runs {
            gate,
            tag: Tag::default(),
            columns: zeros(),
            found_tag: Tag::default(),
            found_columns: zeros(),
            rows_since_written: 0,
            totals: Totals::with_room_for(job, most_cohorts as usize),
        };
        sorter.finish(|rows| {
            rows.chunks_exact(format.words).for_each(|row| runs.take(format.tag(row), format.counts(row)));
        })?;
        // One more empty row ends the last run.
        runs.take(Tag::default(), std::iter::empty());
        runs.write();
        runs.totals.compact();
        Ok(runs.totals)
    }
}

impl Runs {
    #[inline]
    fn take(&mut self, tag: Tag, counts: impl Iterator<Item = u64>) {
        let run_ends = Mask::any(self.tag.iter().zip(tag).map(|(a, b)| a ^ b));
        let is_found = run_ends & Mask::any(self.tag) & Mask::new(self.columns[0] >= self.gate);
        for (found, word) in self.found_tag.iter_mut().zip(self.tag) {
            *found |= is_found.keep(word);
        }
        for (found, sum) in self.found_columns.iter_mut().zip(self.columns.iter()) {
            *found |= is_found.keep(*sum);
        }
        self.tag = tag;
        for (sum, more) in self.columns.iter_mut().zip([1].into_iter().chain(counts)) {
            *sum = (!run_ends).keep(*sum).wrapping_add(more);
        }
        self.rows_since_written += 1;
        if self.rows_since_written == self.gate {
            self.write();
        }
    }

    fn write(&mut self) {
        self.totals.push(&self.found_tag, &self.found_columns);
        self.found_tag.fill(0);
        self.found_columns.fill(0);
        self.rows_since_written = 0;
    }
}
