//! The numbers of a release.

use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::Slots;

/// One job's noisy totals over a range of slots. Its encoding is the blob that its
/// [`ReleaseEntry`](crate::ReleaseEntry) names.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Random, so that the hash in the ledger cannot be matched against guesses.
    pub salt: Hash,
    /// The job's id.
    pub job: Hash,
    /// What it covers.
    pub slots: Slots,
    /// In order of cohort. A cohort that is not here was withheld, which is not the same as zero.
    pub rows: Vec<Row>,
}

/// One released cohort.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// See [`CheckedJob::cohort`](crate::CheckedJob::cohort).
    pub cohort: u64,
    /// The uploads that named the cohort, then each counter. Noise can make a counter negative.
    pub values: Vec<i64>,
}

impl Release {
    /// No release with at most `rows` rows of `columns` values encodes to more than this.
    pub fn max_bytes(rows: usize, columns: usize) -> usize {
        const INTEGER: usize = 10;
        2 * size_of::<Hash>() + 3 * INTEGER + rows * (1 + (1 + columns) * INTEGER)
    }
}
