//! What an operator tells a witness.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result, ensure};
use platform::Seed;
use serde::{Deserialize, Serialize};
use tlog::{Policy, Signer, VerifierKey};
use transport::{Identity, PlainText};
use witness_client::Seat;

/// A witness's configuration file.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Its name in the policy.
    pub name: String,
    /// Its secret key.
    pub seed: Seed,
    /// Where it listens, as `host:port`.
    pub listen: String,
    /// Where it keeps the checkpoint last cosigned, and its keeper's files. The folder is tied to the log's key.
    pub folder: PathBuf,
    /// A [`platform::ClockPlan`] to follow in place of the machine's clock.
    // Off by default, since whoever writes the plan sets this clock. Set it only in a test, which can then play days in
    // seconds. That gain was not measured. See journal/fleet.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_plan: Option<PathBuf>,
    /// The key with which aggregators sign their segments' ends. Without it, none is kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub segments_key: Option<tlog::Hash>,
    /// Whether it does without TLS, and takes the tokens that have travelled so. `tally role-tokens retire` ends that.
    #[serde(default, skip_serializing_if = "PlainText::is_tolerated")]
    pub plain_text: PlainText,
    /// The log, all of its witnesses including this one, and their quorum.
    pub policy: Policy,
    /// Where to dial each of the other witnesses, by name. An entry for this one is ignored.
    pub peers: BTreeMap<String, String>,
}

impl Config {
    /// What it proves in TLS.
    pub fn identity(&self) -> Identity {
        Identity::of(self.seed.bytes())
    }

    pub(crate) fn key(&self) -> VerifierKey {
        Signer::witness(&self.name, self.seed.bytes()).vkey()
    }

    /// Where all the witnesses are, once the policy has been found sound and to include this one.
    pub(crate) fn checked_seats(&self) -> Result<Vec<Seat>> {
        self.policy.check()?;
        let own = self.key();
        ensure!(
            self.policy.witnesses.contains(&own),
            "this witness's key, {own}, is not in the policy: check `name` and `seed`"
        );
        let seat = |key: &VerifierKey| {
            let address = if *key == own { Some(&self.listen) } else { self.peers.get(key.name()) };
            let address = address.with_context(|| format!("add {}'s address to `peers`", key.name()))?;
            Ok(Seat { key: key.clone(), address: address.clone() })
        };
        self.policy.witnesses.iter().map(seat).collect()
    }
}
