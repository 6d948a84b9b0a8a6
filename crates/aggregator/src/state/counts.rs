//! One job's exact counts. Whenever they leave memory, their size depends only on the job and on how many uploads
//! there were, both of which the host knows.

use std::{hash::BuildHasher, sync::Arc};

use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashTable};
use protocol::{CheckedJob, Layout, Malformed};
use zeroize::Zeroizing;

/// A job with at most this many numbers keeps an array of them all. A larger one keeps the cohorts that it has seen.
const MAX_DENSE_NUMBERS: u64 = 1 << 17;
/// More than any key takes, and few enough that sums of uploads and of cells never saturate.
const MAX_UPLOADS: u64 = 1 << 40;
const WORD_BYTES: usize = size_of::<u64>();

/// Counts that can be added to.
pub(crate) struct Counts {
    totals: Totals,
    /// Where each cohort's row starts, if the rows are sparse.
    index: HashTable<usize>,
    hasher: DefaultHashBuilder,
}

/// Counts as they stood at one moment. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Totals {
    shape: Shape,
    uploads: u64,
    /// Dense: each cohort's columns in turn. Sparse: rows of a cohort and its columns, in order of arrival.
    words: Arc<Zeroizing<Vec<u64>>>,
}

#[derive(Clone, Copy)]
struct Shape {
    cohorts: u64,
    columns: usize,
    cohorts_per_upload: u64,
    dense: bool,
}

/// Counts, open for writing.
struct Rows<'a> {
    shape: Shape,
    words: &'a mut Vec<u64>,
    index: &'a mut HashTable<usize>,
    hasher: &'a DefaultHashBuilder,
}

impl Counts {
    pub fn new(job: &CheckedJob) -> Self {
        let shape = Shape::of(job);
        let words = vec![0; if shape.dense { shape.cohorts as usize * shape.columns } else { 0 }];
        let totals = Totals { shape, uploads: 0, words: Arc::new(Zeroizing::new(words)) };
        Self { totals, index: HashTable::new(), hasher: DefaultHashBuilder::default() }
    }

    /// The sum of several sets of `job`'s counts.
    pub fn sum(job: &CheckedJob, parts: &[Totals]) -> Totals {
        let mut sum = Self::new(job);
        parts.iter().for_each(|part| sum.absorb(part));
        sum.totals
    }

    /// Adds this job's `section` of each of `records`.
    pub fn add_uploads(&mut self, records: &[&[u8]], layout: &Layout, section: usize) {
        self.totals.uploads += records.len() as u64;
        let mut rows = self.rows();
        for record in records {
            layout.read(record, section, |cohort, counts| {
                let (uploads, counters) =
                    rows.of(cohort).split_first_mut().expect("there is always one column");
                *uploads += 1;
                add(counters, counts);
            });
        }
    }

    /// Adds other counts of the same job.
    pub fn absorb(&mut self, other: &Totals) {
        self.totals.uploads = self.totals.uploads.saturating_add(other.uploads);
        let mut rows = self.rows();
        other.cohorts().for_each(|(cohort, columns)| add(rows.of(cohort), columns));
    }

    pub fn totals(&self) -> Totals {
        self.totals.clone()
    }

    /// Copies the numbers first if a checkpoint or a partial is still reading them.
    fn rows(&mut self) -> Rows<'_> {
        let Self { totals, index, hasher } = self;
        Rows { shape: totals.shape, words: Arc::make_mut(&mut totals.words).as_mut(), index, hasher }
    }
}

impl Rows<'_> {
    #[inline]
    fn of(&mut self, cohort: u64) -> &mut [u64] {
        let Self { shape, words, index, hasher } = self;
        if shape.dense {
            return &mut words[cohort as usize * shape.columns..][..shape.columns];
        }
        let entry =
            index.entry(hasher.hash_one(cohort), |at| words[*at] == cohort, |at| hasher.hash_one(words[*at]));
        let at = *entry.or_insert(words.len()).get();
        if at == words.len() {
            words.push(cohort);
            words.resize(at + 1 + shape.columns, 0);
        }
        &mut words[at + 1..][..shape.columns]
    }
}

impl Totals {
    /// Each cohort and its columns: all of them if the job is dense, or else those that an upload named.
    pub fn cohorts(&self) -> impl Iterator<Item = (u64, &[u64])> {
        let rows = (0..).zip(self.words.chunks_exact(self.shape.row_words()));
        rows.map(|(number, row)| if self.shape.dense { (number, row) } else { (row[0], &row[1..]) })
    }

    /// The most times that the uploads can have named a cohort.
    pub fn most_cells(&self) -> u64 {
        self.uploads.saturating_mul(self.shape.cohorts_per_upload)
    }

    /// `prefix`, the number of uploads, then the rows and as many empty ones as there could have been more.
    pub fn to_padded_bytes(&self, prefix: &[u8]) -> Bytes {
        let size = prefix.len() + (1 + self.most_rows() as usize * self.shape.row_words()) * WORD_BYTES;
        let mut bytes = Zeroizing::new(Vec::with_capacity(size));
        bytes.extend_from_slice(prefix);
        bytes.extend([self.uploads].iter().chain(self.words.iter()).flat_map(|word| word.to_le_bytes()));
        assert!(bytes.len() <= size, "uploads named more cohorts than their bounds allow");
        bytes.resize(size, 0);
        Bytes::from_owner(bytes)
    }

    /// Reads what [`Self::to_padded_bytes`] wrote after its prefix.
    ///
    /// The operator's own build may have written it. Every check on it must be made here, before it is mixed
    /// with honest counts: whether a sum is refused would tell him something about them, free of charge.
    pub fn from_padded_bytes(job: &CheckedJob, bytes: &[u8]) -> Result<Self, Malformed> {
        let (shape, malformed) = (Shape::of(job), Malformed("set of counts"));
        let ([uploads, rows @ ..], []) = bytes.as_chunks() else { return Err(malformed) };
        let mut totals = Self { shape, uploads: u64::from_le_bytes(*uploads), words: Arc::default() };
        let words = totals.most_rows().checked_mul(shape.row_words() as u64);
        if totals.uploads > MAX_UPLOADS || words != Some(rows.len() as u64) {
            return Err(malformed);
        }
        // A sparse row exists because an upload named it, so a row with no uploads is padding.
        let rows =
            rows.chunks_exact(shape.row_words()).filter(|row| shape.dense || row[1] != [0; WORD_BYTES]);
        totals.words =
            Arc::new(Zeroizing::new(rows.flatten().map(|word| u64::from_le_bytes(*word)).collect()));
        let in_range = totals.cohorts().all(|(cohort, _)| cohort < shape.cohorts);
        let cells = totals.cohorts().fold(0, |cells, (_, columns)| columns[0].saturating_add(cells));
        (in_range && cells <= totals.most_cells()).then_some(totals).ok_or(malformed)
    }

    fn most_rows(&self) -> u64 {
        if self.shape.dense { self.shape.cohorts } else { self.shape.cohorts.min(self.most_cells()) }
    }
}

impl Shape {
    fn of(job: &CheckedJob) -> Self {
        let (cohorts, columns) = (job.cohorts(), job.columns());
        let dense = cohorts.saturating_mul(columns as u64) <= MAX_DENSE_NUMBERS;
        Self { cohorts, columns, cohorts_per_upload: job.max_cohorts.into(), dense }
    }

    fn row_words(&self) -> usize {
        self.columns + usize::from(!self.dense)
    }
}

/// Saturating only for the sake of a partial from a faulty build: honest sums stay far below 2^64.
fn add(sums: &mut [u64], more: &[u64]) {
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum = sum.saturating_add(*more));
}
