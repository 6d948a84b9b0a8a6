//! A group's upload key, and the quote that says who holds it.

use std::{collections::BTreeSet, fmt, ops::Deref};

use attest::{ChipCertificate, Quote, QuoteError, Report, Requirements};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{MlKemKey, PublicKey, Slots, Subject, Trust, chip_id, encode};

/// A shard, or the group that serves it. It says where to send things, and is never a reason to trust them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

/// What is fixed about a key when it is born.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyTerms {
    /// The X25519 half of what phones seal to. It also names the key.
    pub public: PublicKey,
    /// The post-quantum half.
    pub ml_kem: MlKemKey,
    /// Who holds the secret.
    pub group: GroupId,
    /// When it may be used: within one day.
    pub slots: Slots,
    /// The measurements of the only builds that may ever see what is sent to it.
    pub readers: BTreeSet<Hash>,
}

/// A `key` entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    /// What the quote vouches for.
    pub terms: KeyTerms,
    /// The chip of the node that quoted it. Its certificate is an entry of its own, which phones keep.
    pub chip: Hash,
    /// That chip's report, over [`KeyTerms::digest`].
    pub report: Report,
}

/// A key that was born in an aggregator on a genuine chip, under our own trust configuration.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckedKey {
    terms: KeyTerms,
    build: Hash,
    chip: Hash,
}

/// Why a key is refused.
#[derive(Clone, Debug, thiserror::Error)]
pub enum KeyError {
    /// The quote is not genuine, or is for something else.
    #[error("the key's quote is refused: {0}")]
    Quote(#[from] QuoteError),
    /// See the message.
    #[error("the key's chip is not logged before it")]
    UnloggedChip,
    /// See the message.
    #[error("a key's slots must lie within one day")]
    Slots,
    /// See the message.
    #[error("the build that holds the key is not among its readers")]
    HolderIsNoReader,
}

impl KeyTerms {
    /// The data that the key's quote covers.
    pub fn digest(&self) -> Hash {
        Hash::of_parts(&[b"tally upload key v1\n", &encode(self)])
    }
}

impl Key {
    /// The entry for `terms`, given a quote of their digest.
    pub fn new(terms: KeyTerms, quote: Quote) -> Self {
        Self { terms, chip: chip_id(&quote.chip), report: quote.report }
    }

    /// Checks the quote. `certificate` is that of the entry [`Key::chip`], if that was logged before the key.
    /// Whether the readers are logged builds is for the offer's check.
    pub fn check(self, trust: &Trust, certificate: Option<&ChipCertificate>) -> Result<CheckedKey, KeyError> {
        self.check_against(&Requirements::CURRENT, trust, certificate)
    }

    /// The same under other `requirements`, for a key that nothing is about to be sealed to.
    pub(crate) fn check_against(
        self,
        requirements: &Requirements,
        trust: &Trust,
        certificate: Option<&ChipCertificate>,
    ) -> Result<CheckedKey, KeyError> {
        let Self { terms, chip, report } = self;
        let certificate = certificate.filter(|it| chip_id(it) == chip).ok_or(KeyError::UnloggedChip)?;
        let certified = certificate.verify(&trust.vendor)?;
        let data = Report::padded(&terms.digest());
        let build = report.verify_against(requirements, &certified, &trust.digest(), &data)?.measurement();
        if terms.slots.days_touched() != 1 {
            return Err(KeyError::Slots);
        }
        if !terms.readers.contains(&build) {
            return Err(KeyError::HolderIsNoReader);
        }
        Ok(CheckedKey { terms, build, chip })
    }
}

impl CheckedKey {
    /// The measurement of the build that holds the secret.
    pub fn build(&self) -> Hash {
        self.build
    }

    /// The chip that quoted it.
    pub fn chip(&self) -> Hash {
        self.chip
    }

    /// All that must be endorsed, through the key's day, before a phone seals anything to it.
    pub fn subjects(&self) -> impl Iterator<Item = Subject> {
        self.terms.readers.iter().copied().map(Subject::Build).chain([Subject::Chip(self.chip)])
    }
}

impl Deref for CheckedKey {
    type Target = KeyTerms;

    fn deref(&self) -> &KeyTerms {
        &self.terms
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
