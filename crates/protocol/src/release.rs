//! The numbers of a release.

use std::{collections::BTreeSet, sync::Arc};

use attest::Quote;
use privacy::Calibration;
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{CheckedKey, CohortKey, Job, ServerCost, Slots, encode};

/// The largest encoded [`Release`].
pub const MAX_RELEASE_BYTES: usize = 64 << 20;
/// No encoded [`Attestation`] is larger.
pub const MAX_ATTESTATION_BYTES: usize = 8 << 10;

/// One job's noisy totals over a range of slots.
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

/// The blob that a [`ReleaseEntry`](crate::ReleaseEntry) names: the numbers, and a quote of the build that made them.
///
/// The ledger charges an entry whether or not this holds, since two builds that disagreed on which entry came first
/// could each release a draw of noise. It is for whoever reads the numbers to check the quote.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttestedRelease {
    /// The numbers.
    pub release: Release,
    /// Where they come from.
    pub attestation: Attestation,
}

/// An aggregator's word that it made a release.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// What it says besides the numbers.
    pub terms: AttestationTerms,
    /// Over [`AttestationTerms::digest`].
    pub quote: Quote,
}

/// What an aggregator says of a release that it made.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttestationTerms {
    /// The [`keys_digest`] of the keys whose counts it summed.
    pub keys: Hash,
    /// Whether it had more uploads than [`Job::room_in`] it. It then has no rows.
    pub is_too_large: bool,
}

impl AttestationTerms {
    /// The data that the quote covers. `release` is the hash of the encoded [`Release`].
    pub fn digest(&self, release: &Hash) -> Hash {
        Hash::of_parts(&[
            b"tally release v1
",
            &release.0,
            &encode(self),
        ])
    }
}

/// Names a set of keys, whatever their order.
pub fn keys_digest(keys: &[Arc<CheckedKey>]) -> Hash {
    Hash::of(&encode(&keys.iter().map(|key| key.digest()).collect::<BTreeSet<_>>()))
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
