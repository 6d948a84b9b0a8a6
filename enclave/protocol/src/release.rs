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
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttestationTerms {
    /// The [`keys_digest`] of the keys whose counts it summed.
    pub keys: Hash,
    /// The builds that hold those keys. It took each one's word for its counts.
    pub builds: BTreeSet<Hash>,
    /// Whether its job [refuses](Job::is_too_large) so many uploads. It then has no rows.
    pub is_too_large: bool,
    /// How far above its job's its gate and its threshold were: see [`Job::gate_raised_by`].
    pub raised_by: u64,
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

    /// The most uploads that cannot fill more rows than fit in [`MAX_RELEASE_BYTES`], or `None` if no number can. A cohort
    /// gets a row only once `gate` of them name it.
    pub fn room_in(&self, calibration: &Calibration) -> Option<u64> {
        let cells = self.row_limit()?.saturating_mul(calibration.gate.max(1));
        Some(cells / u64::from(self.max_cohorts.max(1)))
    }

    /// How far a release's gate must rise to make [room](Self::room_in) for so many `uploads`. Its threshold rises by as
    /// much. That withholds only more, and depends only on public numbers.
    pub fn gate_raised_by(&self, calibration: &Calibration, uploads: u64) -> u64 {
        let cells = uploads.saturating_mul(self.max_cohorts.into());
        self.row_limit().map_or(0, |rows| cells.div_ceil(rows).saturating_sub(calibration.gate.max(1)))
    }

    /// Whether a release of so many `uploads` is given up for the disk that its sort would take. That of a job which is
    /// [admitted](ServerCost::check) never is, however the fleet grows.
    pub fn is_too_large(&self, uploads: u64) -> bool {
        uploads.saturating_mul(self.sorted_bytes_per_upload()) > ServerCost::MAX_DISK_BYTES
            && self.server_cost().disk_bytes > ServerCost::MAX_DISK_BYTES
    }

    /// The most rows that fit in a release, if the job has more cohorts than that.
    fn row_limit(&self) -> Option<u64> {
        let bytes = |rows| self.max_release_bytes(rows);
        let rows = ((MAX_RELEASE_BYTES - bytes(0)) / (bytes(1) - bytes(0))) as u64;
        (self.cohorts() > rows).then_some(rows)
    }
}
