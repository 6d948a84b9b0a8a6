//! Which chips may hold secrets.
//!
//! The vendor certifies every chip that it sells, and whoever holds one can break it: he can tap its memory bus, or
//! extract its key and forge any report. So a genuine chip is not enough. Its certificate must be in the ledger, and
//! endorsers must vouch for where it is kept. Phones demand that of the chip that quotes a key. They never see the
//! group's other chips, so aggregators demand it of each other, in every handshake.

use attest::{ChipCertificate, Roots, VendorKey};
use serde::{Deserialize, Serialize};
use tlog::{Ed25519, Hash};

use crate::{Day, Endorsement, Entry, Subject, Trust, Unendorsed, decode};

/// Aggregators refuse a peer whose endorsements all ended before this day.
///
/// They cannot compare an endorsement with today's date, because a replica must meet its peers before it can learn
/// the time from anyone but its host. So to shut out a chip that was once endorsed, move this day past its last
/// endorsement, and upgrade.
const OLDEST_ENDORSEMENT: Day = Day(0);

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
    /// Checks that aggregators under `trust` would take this chip as a peer, given that the vendor made it.
    pub fn require_endorsed(&self, trust: &Trust) -> Result<(), Unendorsed> {
        self.require_endorsed_since(trust, OLDEST_ENDORSEMENT)
    }

    /// The same, for a build that refuses endorsements which ended before `oldest`.
    pub fn require_endorsed_since(&self, trust: &Trust, oldest: Day) -> Result<(), Unendorsed> {
        let (subject, digest) = (Subject::Chip(chip_id(&self.certificate)), trust.digest());
        let relevant = self.endorsements.iter().filter(|Endorsement { terms, .. }| {
            terms.last_day >= oldest && terms.subjects.contains(&subject)
        });
        let genuine = relevant.filter_map(|endorsement| endorsement.clone().check(&digest, &Ed25519).ok());
        trust.chip_endorsers.require_signers(subject, genuine.map(|endorsement| endorsement.endorser))
    }
}

impl Roots for Trust {
    fn vendor(&self) -> &VendorKey {
        &self.vendor
    }

    fn check_endorsed(&self, chip: &ChipCertificate, endorsements: &[u8]) -> Result<(), String> {
        let endorsements = decode(endorsements).map_err(|error| error.to_string())?;
        let evidence = ChipEvidence { certificate: chip.clone(), endorsements };
        evidence.require_endorsed(self).map_err(|error| error.to_string())
    }
}
