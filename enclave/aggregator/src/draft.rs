//! Turning exact partials into a noisy release that waits to be charged. It does no I/O of its own.

use std::sync::Arc;

use attest::Quote;
use bytes::Bytes;
use counting::{Pending, Scratch, Summation, Table, Totals};
use privacy::{Fraction, Noise};
use protocol::{
    Attestation, AttestationTerms, CheckedJob, CheckedKey, Hash, Malformed, Release, ReleaseEntry, Scheduled,
    Slots, encode, keys_digest,
};
use zeroize::Zeroizing;

use crate::{api::Refusal, seal::random};

/// A release whose noise has been drawn, and which has no quote yet.
///
/// Whether one can be made must not depend on the counts, since the host would see the failure.
pub(crate) struct Drawn {
    job: Hash,
    slots: Slots,
    share: Fraction,
    /// `None` if the release is too large.
    numbers: Option<Pending>,
    raised_by: u64,
}

/// A finished release that has not been charged, and so must not leave. Its size says nothing of its contents.
pub(crate) struct Draft {
    pub entry: ReleaseEntry,
    /// The numbers, as [`Pending::bytes`] has them, and the encoded [`Attestation`].
    pub contents: (Bytes, Bytes),
}

impl Drawn {
    /// For a small job. `partials` has one table for each key.
    pub fn of_tables(
        job: &CheckedJob,
        release: &Scheduled<'_>,
        partials: &[Zeroizing<Vec<u8>>],
    ) -> Result<Self, Malformed> {
        let mut sum = Table::new(job);
        for partial in partials {
            sum.add(&Table::from_bytes(job, partial)?);
        }
        Ok(Self::with_noise(job, release, Totals::of_table(job, &sum)))
    }

    /// For a large job. `chunks` gives those of all the keys in turn, which hold so many `bytes` in all.
    pub fn of_cells(
        job: &CheckedJob,
        release: &Scheduled<'_>,
        bytes: u64,
        chunks: impl Iterator<Item = Result<Zeroizing<Vec<u8>>, Refusal>>,
        scratch: &mut dyn Scratch,
    ) -> Result<Self, Refusal> {
        let uploads = bytes / job.stored_bytes() as u64;
        if job.is_too_large(uploads) {
            return Ok(Self::new(job, release, None));
        }
        let (raised_by, mut calibration) =
            (job.gate_raised_by(release.calibration, uploads), release.calibration.clone());
        calibration.gate = calibration.gate.saturating_add(raised_by);
        calibration.threshold = calibration.threshold.saturating_add(raised_by);
        let mut sum = Summation::new(job, uploads, scratch);
        for stored in chunks {
            sum.add(&stored?).map_err(Refusal::because)?;
        }
        let totals = sum.finish(&calibration).map_err(Refusal::because)?;
        let release = Scheduled { calibration: &calibration, ..*release };
        Ok(Self { raised_by, ..Self::with_noise(job, &release, totals) })
    }

    /// Draws the noise and the salt from fresh randomness.
    fn with_noise(job: &CheckedJob, release: &Scheduled<'_>, totals: Totals) -> Self {
        let (mut noise, salt) = (Noise::from_seed(*random()), Hash(*random()));
        Self::new(job, release, Some(Pending::new(job, release, totals, &mut noise, salt)))
    }

    fn new(job: &CheckedJob, release: &Scheduled<'_>, numbers: Option<Pending>) -> Self {
        Self { job: job.id(), slots: release.slots, share: release.share, numbers, raised_by: 0 }
    }

    /// Has the chip `quote` that this build made the release from the counts of `keys`. The chip is given only a salted
    /// hash, and the quote stays inside with the numbers until they are charged.
    pub fn attest<E>(
        self,
        keys: &[Arc<CheckedKey>],
        quote: impl FnOnce(&Hash) -> Result<Quote, E>,
    ) -> Result<Draft, E> {
        let Self { job, slots, share, numbers, raised_by } = self;
        let hash_with = |suffix: &[u8]| match &numbers {
            Some(numbers) => numbers.hash_with(suffix),
            None => Hash::of_parts(&[&encode(&without_rows(job, slots)), suffix]),
        };
        let terms = AttestationTerms {
            keys: keys_digest(keys),
            builds: keys.iter().map(|key| key.build()).collect(),
            is_too_large: numbers.is_none(),
            raised_by,
        };
        let attestation = encode(&Attestation { quote: quote(&terms.digest(&hash_with(&[])))?, terms });
        Ok(Draft {
            entry: ReleaseEntry {
                job,
                slots,
                share,
                numbers: hash_with(&attestation),
                is_too_large: numbers.is_none(),
            },
            contents: (
                numbers.map(|numbers| Bytes::from_owner(numbers.bytes)).unwrap_or_default(),
                attestation.into(),
            ),
        })
    }
}

/// The encoded [`AttestedRelease`](protocol::AttestedRelease) that `entry` names, from the contents of its draft.
/// The ledger must have charged `entry`.
pub(crate) fn reveal(
    job: &CheckedJob,
    entry: &ReleaseEntry,
    (numbers, attestation): (Bytes, Bytes),
) -> Bytes {
    let mut blob = encode(&match entry.is_too_large {
        true => without_rows(entry.job, entry.slots),
        false => Pending::reveal(job, entry.slots, &numbers),
    });
    blob.extend_from_slice(&attestation);
    blob.into()
}

/// What stands for a release that is too large. It holds no secret, so it needs no salt.
fn without_rows(job: Hash, slots: Slots) -> Release {
    Release { salt: Hash::default(), job, slots, rows: Vec::new() }
}
