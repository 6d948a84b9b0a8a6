//! Endorsements: the signed word of parties other than the operator that a build or a chip may be trusted.
//!
//! Logging a build only makes it visible, and the fleet would have uploaded to a bad one before anybody had looked.
//! So a phone also demands that a quorum of the [`Endorsers`] in its app has endorsed the build.
//! Endorsements expire, because the operator could withhold any other kind of revocation.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Deref,
};

use serde::{Deserialize, Serialize};
use tlog::{Hash, SignatureCheck};

use crate::{Day, encode};

/// The most days that one endorsement may cover.
pub const MAX_ENDORSED_DAYS: u32 = 45;

/// What an endorser vouches for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// The aggregator with this measurement was built from source that the endorser accepts.
    Build(Hash),
    /// The chip with this [id](crate::chip_id) is in a place where the endorser trusts it not to be tampered with.
    Chip(Hash),
}

/// An endorser's Ed25519 public key. It is written as a hash is: 32 bytes, or hex in text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EndorserKey(pub Hash);

/// What an endorser says. One statement lists all its subjects, so that a phone needs few of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndorsementTerms {
    /// Who says it.
    pub endorser: EndorserKey,
    /// What it vouches for.
    pub subjects: BTreeSet<Subject>,
    /// The first day on which it holds.
    pub first_day: Day,
    /// The last day on which it holds.
    pub last_day: Day,
}

/// An `endorsement` entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// What is signed.
    pub terms: EndorsementTerms,
    /// The endorser's Ed25519 signature over [`EndorsementTerms::message`]. Two halves are encoded with no length.
    pub signature: [[u8; 32]; 2],
}

/// An endorsement that was signed for our deployment by the key that it names. Whether that key counts is a question
/// for [`Endorsers`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckedEndorsement(Endorsement);

/// Why an endorsement is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EndorsementError {
    /// See the message.
    #[error("an endorsement must cover 1 to {MAX_ENDORSED_DAYS} days")]
    Days,
    /// See the message.
    #[error("the endorsement was altered, or was signed for another deployment")]
    BadSignature,
}

/// Whose endorsements count. An app ships these beside its [`Trust`](crate::Trust). They are outside the trust
/// digest, so an update of the app can replace an endorser without starting a new deployment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsers {
    /// How many different endorsers a subject needs.
    pub quorum: usize,
    /// Each endorser's key, under a name that is only for people.
    pub keys: BTreeMap<String, EndorserKey>,
}

/// A subject lacks a quorum of endorsers on some day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{subject} needs {quorum} endorsers, and has {found}")]
pub struct Unendorsed {
    /// The subject.
    pub subject: Subject,
    /// How many endorsers it has.
    pub found: usize,
    /// How many it needs.
    pub quorum: usize,
}

impl EndorsementTerms {
    /// What the endorser signs, for the deployment whose trust digest is `trust`.
    pub fn message(&self, trust: &Hash) -> Vec<u8> {
        [b"tally endorsement v1\n".as_slice(), &trust.0, &encode(self)].concat()
    }

    /// Whether it vouches for `subject` on `day`.
    pub fn covers(&self, subject: Subject, day: Day) -> bool {
        (self.first_day..=self.last_day).contains(&day) && self.subjects.contains(&subject)
    }
}

impl Endorsement {
    /// Checks its length, and its signature for the deployment whose trust digest is `trust`.
    pub fn check(
        self,
        trust: &Hash,
        signatures: &dyn SignatureCheck,
    ) -> Result<CheckedEndorsement, EndorsementError> {
        let Self { terms, signature } = self;
        if terms.last_day.0.checked_sub(terms.first_day.0).is_none_or(|gap| gap >= MAX_ENDORSED_DAYS) {
            return Err(EndorsementError::Days);
        }
        if !signatures.is_valid(&terms.endorser.0.0, &terms.message(trust), signature.as_flattened()) {
            return Err(EndorsementError::BadSignature);
        }
        Ok(CheckedEndorsement(Self { terms, signature }))
    }
}

impl Endorsers {
    /// Checks that a quorum of these endorsers vouches for `subject` on `day`, in `endorsements`.
    /// An endorser counts once, however often it signed and under however many names it is listed.
    pub fn require<'a>(
        &self,
        subject: Subject,
        day: Day,
        endorsements: impl IntoIterator<Item = &'a CheckedEndorsement>,
    ) -> Result<(), Unendorsed> {
        let covering = endorsements.into_iter().filter(|endorsement| endorsement.covers(subject, day));
        self.require_signers(subject, covering.map(|endorsement| endorsement.endorser))
    }

    /// Checks that a quorum of these endorsers is among `signers`, who vouch for `subject`.
    pub(crate) fn require_signers(
        &self,
        subject: Subject,
        signers: impl Iterator<Item = EndorserKey>,
    ) -> Result<(), Unendorsed> {
        let signers: BTreeSet<_> = signers.filter(|key| self.includes(key)).collect();
        // A quorum of 0 is a mistake in a configuration, and must not turn the check off.
        let (found, quorum) = (signers.len(), self.quorum.max(1));
        if found >= quorum { Ok(()) } else { Err(Unendorsed { subject, found, quorum }) }
    }

    /// Whether `key` is one of these.
    pub fn includes(&self, key: &EndorserKey) -> bool {
        self.keys.values().any(|own| own == key)
    }
}

impl CheckedEndorsement {
    /// Its entry.
    pub fn signed(&self) -> &Endorsement {
        &self.0
    }
}

impl Deref for CheckedEndorsement {
    type Target = EndorsementTerms;

    fn deref(&self) -> &EndorsementTerms {
        &self.0.terms
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Build(measurement) => write!(f, "build {}", measurement.short()),
            Self::Chip(id) => write!(f, "chip {}", id.short()),
        }
    }
}
