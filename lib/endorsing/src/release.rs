//! Whether an endorsed build produced a release's numbers.
//!
//! Anyone who can write to the ledger can have a job's budget charged for numbers of his own. What he cannot get for
//! them is a quote from an endorsed build, so everything that shows numbers to people checks them here first.

use std::collections::BTreeSet;

use attest::{Report, Requirements};
use protocol::{
    AttestedRelease, Catalog, CheckedEndorsement, Endorsers, Hash, Release, ReleaseEntry, Slots, Subject,
    Trust, Unendorsed, chip_id, decode, encode,
};

/// A release that some build has quoted on a genuine chip. That build may still be the operator's own.
pub struct QuotedRelease {
    attested: AttestedRelease,
    /// The hash of the blob.
    hash: Hash,
    build: Hash,
    chip: Hash,
}

/// A release that an endorsed build produced.
pub struct CheckedRelease(QuotedRelease);

/// Why a release's numbers are refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReleaseError {
    /// It does not decode.
    #[error("it is not a release with a quote")]
    Malformed,
    /// Its quote does not hold.
    #[error(transparent)]
    Quote(#[from] attest::QuoteError),
    /// The quoted build, or the chip, is not endorsed.
    #[error("no endorsed build produced it: {0}")]
    Unendorsed(#[from] Unendorsed),
    /// The log, as far as it was read, has no charge for this job and range, for the reason given.
    #[error("{0}")]
    NotCharged(&'static str),
    /// See the message.
    #[error("the log charged its job and hours for other numbers")]
    OtherNumbers,
    /// See the message.
    #[error("it is not the coordinator's sum over the keys that the log calls for")]
    NotTheCoordinators,
}

/// What readers demand of the build and of the chip that quote a release of `slots`: a quorum on its first day, or on a
/// later one. An aggregator asks the same of itself before it has a budget charged.
pub fn require_endorsed_for<'a>(
    subject: Subject,
    slots: Slots,
    endorsers: &Endorsers,
    endorsements: impl Iterator<Item = &'a CheckedEndorsement> + Clone,
) -> Result<(), Unendorsed> {
    let (first_day, require) =
        (slots.start.day(), |day| endorsers.require(subject, day, endorsements.clone()));
    // A quorum can only begin on a day on which one of its endorsements does.
    let later_days = endorsements.clone().map(|it| it.first_day).filter(|day| *day > first_day);
    later_days.fold(require(first_day), |so_far, day| so_far.or_else(|lack| require(day).or(Err(lack))))
}

impl QuotedRelease {
    /// The measurement of the build that quoted it.
    pub fn build(&self) -> Hash {
        self.build
    }

    /// Decodes `blob` and checks its quote. This is the only step whose time grows with the release.
    pub fn check(blob: &[u8], trust: &Trust) -> Result<Self, ReleaseError> {
        Self::check_under(Requirements::FORMER, blob, trust)
    }

    /// The same in a build that knows of these `former` requirements. Those of the release's first hour apply.
    pub fn check_under(
        former: &[(Requirements, u64)],
        blob: &[u8],
        trust: &Trust,
    ) -> Result<Self, ReleaseError> {
        let attested: AttestedRelease = decode(blob).map_err(|_| ReleaseError::Malformed)?;
        let data = attested.attestation.terms.digest(&Hash::of(&encode(&attested.release)));
        let (quote, required) =
            (&attested.attestation.quote, Requirements::at(attested.release.slots.start.time(), former));
        let (certified, chip) = (quote.chip.verify(&trust.vendor)?, chip_id(&quote.chip));
        let quoted =
            quote.report.verify_against(&required, &certified, &trust.digest(), &Report::padded(&data))?;
        Ok(Self { attested, hash: Hash::of(blob), build: quoted.measurement(), chip })
    }

    /// Demands that the build, the chip and every build whose counts were summed were each endorsed on the release's first day or on a later one. It needs no copy of the log,
    /// since an endorsed build lets out only numbers that it coordinated and that the ledger has charged.
    pub fn require_endorsed<'a>(
        self,
        endorsers: &Endorsers,
        endorsements: impl Iterator<Item = &'a CheckedEndorsement> + Clone,
    ) -> Result<CheckedRelease, ReleaseError> {
        let builds = self.attested.attestation.terms.builds.iter().chain([&self.build]);
        for subject in builds.copied().map(Subject::Build).chain([Subject::Chip(self.chip)]) {
            require_endorsed_for(subject, self.attested.release.slots, endorsers, endorsements.clone())?;
        }
        Ok(CheckedRelease(self))
    }

    /// Demands the same by the endorsements in the log, and checks for itself what the log says of the release: that
    /// these very bytes were charged, and that its coordinator's build summed every key.
    pub fn require_charged(
        self,
        catalog: &Catalog,
        endorsers: &Endorsers,
    ) -> Result<CheckedRelease, ReleaseError> {
        self.require_charged_in(catalog, catalog, endorsers)
    }

    /// The same, if `catalog` is of the release's own days, and only the `present` one has every endorsement.
    pub fn require_charged_in(
        self,
        catalog: &Catalog,
        present: &Catalog,
        endorsers: &Endorsers,
    ) -> Result<CheckedRelease, ReleaseError> {
        let (release, terms) = (&self.attested.release, self.attested.attestation.terms.clone());
        let logged =
            catalog.jobs().get(&release.job).ok_or(ReleaseError::NotCharged("its job is not in the log"))?;
        let entry = match logged.releases.get(&release.slots) {
            Some(entry) if (entry.numbers, entry.is_too_large) == (self.hash, terms.is_too_large) => entry,
            Some(_) => Err(ReleaseError::OtherNumbers)?,
            None => Err(ReleaseError::NotCharged("the log has charged its job nothing for its hours"))?,
        };
        let checked = self.require_endorsed(endorsers, present.endorsements().values())?;
        checked.require_the_coordinators(catalog, entry).map(|()| checked)
    }
}

impl CheckedRelease {
    /// Demands that the build which the log names as the coordinator of `entry` quoted it, and summed every key.
    pub fn require_the_coordinators(
        &self,
        catalog: &Catalog,
        entry: &ReleaseEntry,
    ) -> Result<(), ReleaseError> {
        let expected = catalog.drafter(entry).map(|key| key.build()).zip(catalog.keys_summed(entry));
        let is_expected = expected == Some((self.build(), self.0.attested.attestation.terms.keys));
        is_expected.then_some(()).ok_or(ReleaseError::NotTheCoordinators)
    }

    /// Its numbers. If it is too large, it has no rows.
    pub fn release(&self) -> &Release {
        &self.0.attested.release
    }

    /// How far above its job's its threshold was, so that its rows would fit.
    pub fn raised_by(&self) -> u64 {
        self.0.attested.attestation.terms.raised_by
    }

    /// Whether it had more uploads than its job has room for, and so will never have numbers.
    pub fn is_too_large(&self) -> bool {
        self.0.attested.attestation.terms.is_too_large
    }

    /// Whether it rests on the word of any of these builds and chips.
    pub fn rests_on_any(&self, builds_and_chips: &BTreeSet<Hash>) -> bool {
        let summed = &self.0.attested.attestation.terms.builds;
        summed.iter().chain([&self.0.build, &self.0.chip]).any(|it| builds_and_chips.contains(it))
    }

    /// The hash of its blob, by which the ledger names it.
    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    /// The measurement of the build that produced it.
    pub fn build(&self) -> Hash {
        self.0.build
    }
}
