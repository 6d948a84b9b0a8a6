//! Where the keepers are, and how much they keep.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tlog::{Policy, VerifierKey};
use transport::Client;

/// Bounds the files of lines that an earlier release's issuer can make a keeper keep.
pub const MAX_ISSUER_BYTES: u64 = 8 << 30;
/// Such an issuer begins at most one for each run of days and each start of its process.
pub const MAX_ISSUER_FILES: usize = 4096;

/// The place of one keeper. Whichever process has its key, at its address, fills it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seat {
    /// Its name and public key, written as a witness's are.
    pub key: VerifierKey,
    /// `host:port`, or `host:port/prefix`.
    pub address: String,
}

impl Seat {
    /// Calls only a server that proves this seat's key.
    pub fn client(&self) -> Client {
        Client::to(self.key.public_key())
    }

    /// The seats that a configuration names as its `keepers`. If it names none they are those of the `witnesses`, whose
    /// addresses are by name. Either way there are as many as `policy` has witnesses, and they have its quorum.
    pub fn all(
        keepers: &[Self],
        policy: &Policy,
        witnesses: &BTreeMap<String, String>,
    ) -> anyhow::Result<Vec<Self>> {
        if !keepers.is_empty() {
            let (need, keys) =
                (policy.witnesses.len(), keepers.iter().map(|seat| seat.key.clone()).collect());
            ensure!(keepers.len() == need, "`keepers` must name {need} keepers, not {}", keepers.len());
            Policy { witnesses: keys, ..policy.clone() }.check().context("a key in `keepers` is unusable")?;
            return Ok(keepers.to_vec());
        }
        let seat = |key: &VerifierKey| {
            let address = witnesses.get(key.name());
            let address = address.with_context(|| format!("add {}'s address to `witnesses`", key.name()))?;
            Ok(Self { key: key.clone(), address: address.clone() })
        };
        policy.witnesses.iter().map(seat).collect()
    }
}
