//! Which chips may hold secrets.
//!
//! The vendor certifies every chip that it sells, and whoever holds one can break it: he can tap its memory bus, or
//! extract its key and forge any report. So a genuine chip is not enough: endorsers must vouch for where it is kept.
//! Phones demand that, in the ledger, of the chip that quotes a key. They never see the group's other chips, so
//! aggregators demand signed endorsements of each other in every handshake, logged or not.
//!
//! An aggregator cannot compare an endorsement with today's date, which its host can hold back. It compares it with
//! the day of the secret that is about to pass.

use std::cmp::Reverse;

use attest::{ChipCertificate, Roots, VendorKey};
use serde::{Deserialize, Serialize};
use tlog::{Ed25519, Hash};

use crate::{Day, Endorsement, Entry, Subject, Trust, Unendorsed, decode};

/// A chip's certificate, and the endorsements that its host keeps for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChipEvidence {
    /// What the chip's `chip` entry holds.
    pub certificate: ChipCertificate,
    /// They may have expired. The ledger has any newer ones.
    pub endorsements: Vec<Endorsement>,
}

/// How keys and endorsements name a chip: by the id of its `chip` entry.
pub fn chip_id(certificate: &ChipCertificate) -> Hash {
    Entry::Chip(certificate.clone()).id()
}

impl ChipEvidence {
    /// Checks that aggregators under `trust` would take this chip as a peer, given that the vendor made it. Returns the
    /// last day whose secrets they would share with it.
    pub fn require_endorsed(&self, trust: &Trust) -> Result<Day, Unendorsed> {
        let (subject, digest) = (Subject::Chip(chip_id(&self.certificate)), trust.digest());
        let relevant = self.endorsements.iter().filter(|it| it.terms.subjects.contains(&subject));
        let mut genuine: Vec<_> =
            relevant.filter_map(|it| it.clone().check(&digest, &Ed25519).ok()).collect();
        genuine.sort_by_key(|it| Reverse(it.last_day));
        let require = |count| {
            trust.chip_endorsers.require_signers(subject, genuine[..count].iter().map(|it| it.endorser))
        };
        require(genuine.len())?;
        let enough = (1..genuine.len()).find(|count| require(*count).is_ok()).unwrap_or(genuine.len());
        Ok(genuine[enough - 1].last_day)
    }
}

impl Roots for Trust {
    fn vendor(&self) -> &VendorKey {
        &self.vendor
    }

    fn check_endorsed(&self, chip: &ChipCertificate, endorsements: &[u8]) -> Result<u32, String> {
        let endorsements = decode(endorsements).map_err(|error| error.to_string())?;
        let evidence = ChipEvidence { certificate: chip.clone(), endorsements };
        evidence.require_endorsed(self).map(|day| day.0).map_err(|error| error.to_string())
    }
}
