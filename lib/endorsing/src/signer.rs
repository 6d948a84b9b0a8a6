//! An endorser's secret key, and when it has to sign again.

use std::collections::BTreeSet;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use protocol::{
    CheckedEndorsement, Day, Endorsement, EndorsementTerms, EndorserKey, Endorsers, Hash, MAX_ENDORSED_DAYS,
    Subject, Trust,
};

/// An endorser signs again once its newest endorsement is this old. That leaves 38 days to notice that it has stopped.
pub const RENEW_AFTER_DAYS: u32 = 7;

/// An endorser's secret key.
pub struct Signer(Ed25519KeyPair);

impl Signer {
    /// The key that follows from a secret `seed`.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    /// The public half.
    pub fn key(&self) -> EndorserKey {
        EndorserKey(Hash(self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes")))
    }

    /// Vouches for `subjects` from `today` on, for as long as one endorsement may last.
    pub fn endorse(&self, trust: &Trust, subjects: BTreeSet<Subject>, today: Day) -> Endorsement {
        let last_day = Day(today.0.saturating_add(MAX_ENDORSED_DAYS - 1));
        self.sign(trust, EndorsementTerms { endorser: self.key(), subjects, first_day: today, last_day })
    }

    /// Signs any `terms`, even ones that phones refuse.
    pub fn sign(&self, trust: &Trust, terms: EndorsementTerms) -> Endorsement {
        let signature = self.0.sign(&terms.message(&trust.digest()));
        let halves = signature.as_ref().as_chunks().0.try_into().expect("a signature has 64 bytes");
        Endorsement { terms, signature: halves }
    }

    /// A new endorsement of `subjects`, unless one of those that are `logged` is recent and lists them all.
    pub fn renew<'a>(
        &self,
        trust: &Trust,
        subjects: BTreeSet<Subject>,
        today: Day,
        logged: impl IntoIterator<Item = &'a CheckedEndorsement>,
    ) -> Option<Endorsement> {
        let key = self.key();
        let will_do = |logged: &CheckedEndorsement| {
            let is_recent = today.0.checked_sub(logged.first_day.0).is_some_and(|age| age < RENEW_AFTER_DAYS);
            logged.endorser == key && is_recent && logged.subjects.is_superset(&subjects)
        };
        let is_due = !subjects.is_empty() && !logged.into_iter().any(will_do);
        is_due.then(|| self.endorse(trust, subjects, today))
    }
}

/// Begins the name of each endorser whose key the operator made and holds.
pub const TRIAL_PREFIX: &str = "trial-";

/// The policy that demands a majority of `signers`, which it names `trial-1`, `trial-2` and so on.
pub fn policy_of(signers: &[Signer]) -> Endorsers {
    let keys = (1..).zip(signers).map(|(number, signer)| (format!("{TRIAL_PREFIX}{number}"), signer.key()));
    Endorsers { quorum: signers.len() / 2 + 1, keys: keys.collect() }
}
