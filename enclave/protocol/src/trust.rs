//! The trust configuration: everything that a phone, an auditor or an aggregator takes on faith.

use attest::VendorKey;
use serde::{Deserialize, Serialize};
use tlog::{Hash, Policy};

use crate::{Endorsers, RunLength, encode};

/// A deployment's roots of trust. A chip hashes their encoding into every quote, so an aggregator that was
/// started with any other roots is refused by phones and peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trust {
    /// The deployment's name.
    pub deployment: String,
    /// Whether jobs without noise exist. True only where the phones are simulated.
    // Off by default, since exact totals protect nobody. Turn it on only in a test, where it shows how often each
    // upload was counted. That gain was not measured. See journal/fleet.md.
    pub no_noise_jobs: bool,
    /// For how many days one token is good. It is here so that the operator cannot lengthen it unasked.
    pub days_per_token: RunLength,
    /// Certifies chips.
    pub vendor: VendorKey,
    /// Whose word aggregators take that a peer's chip is safely kept. Phones have [`Endorsers`] of their own.
    pub chip_endorsers: Endorsers,
    /// The log's key, its witnesses and their quorum.
    pub ledger: Policy,
}

impl Trust {
    /// The digest that quotes must carry.
    pub fn digest(&self) -> Hash {
        Hash::of(&encode(self))
    }
}
