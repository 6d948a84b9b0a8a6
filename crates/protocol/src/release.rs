//! The numbers of a release.

use privacy::Calibration;
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{CohortKey, Job, ReleaseEntry, ServerCost, Slots};

/// The largest encoded [`Release`].
pub const MAX_RELEASE_BYTES: usize = 64 << 20;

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
    /// Which cohort.
    pub cohort: CohortKey,
    /// The uploads that named the cohort, then each counter. Noise can make a counter negative.
    pub values: Vec<i64>,
}

impl Release {
    /// Stands in for the encoding of a release that had more uploads than [`Job::room_in`] it.
    pub const TOO_LARGE: &[u8] = b"tally release too large v1\n";
}

impl ReleaseEntry {
    /// Whether it names [`Release::TOO_LARGE`], and so there will never be any numbers.
    pub fn is_too_large(&self) -> bool {
        self.numbers == Hash::of(Release::TOO_LARGE)
    }
}

/// Sizes are worked out as if every upload named new cohorts. How many they really name is private (P7).
impl Job {
    /// No release with at most `rows` rows encodes to more than this.
    pub fn max_release_bytes(&self, rows: usize) -> usize {
        const INTEGER: usize = 10;
        let key = if self.is_opaque() { 4 * INTEGER } else { 3 + INTEGER };
        2 * size_of::<Hash>() + 3 * INTEGER + rows * (key + 1 + self.columns() * INTEGER)
    }

    /// The most uploads that a release with this `calibration` can cover, or `None` if there is no limit. Its rows
    /// must fit in [`MAX_RELEASE_BYTES`], and its cells must fit on the disk where they are sorted.
    pub fn room_in(&self, calibration: &Calibration) -> Option<u64> {
        let on_disk = ServerCost::MAX_DISK_BYTES / self.sorted_bytes_per_upload().max(1);
        self.room_in_rows(calibration).into_iter().chain((!self.is_small()).then_some(on_disk)).min()
    }

    /// The most uploads that cannot fill more rows than fit. A cohort gets a row only once `gate` of them name it.
    pub(crate) fn room_in_rows(&self, calibration: &Calibration) -> Option<u64> {
        let bytes = |rows| self.max_release_bytes(rows);
        let rows = ((MAX_RELEASE_BYTES - bytes(0)) / (bytes(1) - bytes(0))) as u64;
        let cells = rows.saturating_mul(calibration.gate.max(1));
        (self.cohorts() > rows).then(|| cells / u64::from(self.max_cohorts.max(1)))
    }
}
