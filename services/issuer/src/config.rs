//! An issuer's configuration.

use std::{collections::BTreeMap, path::PathBuf};

use platform::Seed;
use protocol::{Hash, Trust};
use serde::{Deserialize, Serialize};
use serving::Certificate;
use transport::{BearerToken, Callers, RoleToken};

use crate::Accounts;

/// Everything that an issuer needs to know.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it serves HTTPS.
    pub listen: String,
    /// Where it tells the operator its status.
    pub listen_status: String,
    /// Where it records which accounts have had their tokens.
    pub folder: PathBuf,
    /// The ledger's replicas.
    pub ledger: Vec<String>,
    /// The witnesses, by name. They keep the register.
    pub witnesses: BTreeMap<String, WitnessLink>,
    /// If there are any, they keep it in place of the witnesses. Their order must not change.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keepers: Vec<WitnessLink>,
    /// The `listen_status` of each other issuer. While one of them holds the register, requests are forwarded to it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub peers: Vec<String>,
    /// The issuer's own token, for calling the ledger and its peers.
    pub token: RoleToken,
    /// Who may call `listen_status`.
    pub callers: Callers,
    /// Each run's key follows from one of these. New runs take the first; the others are for keys already published.
    pub seeds: Vec<Seed>,
    /// The [hash](Accounts::hash) of the `accounts` that the deployment was made with. Leave it as it is.
    pub first_accounts: Hash,
    /// To go back on purpose to `accounts` that were replaced, give this a number that it has not had with them.
    #[serde(default)]
    pub accounts_revision: u32,
    /// Who says whose a credential is.
    pub accounts: Accounts,
    /// What the ledger is checked against.
    pub trust: Trust,
    /// Its PEM files, in order of preference. They are read again when they change.
    pub certificates: Vec<Certificate>,
    /// Release 0.1 wrote none, and `tally migrate` adds it.
    pub register: Option<RegisterConfig>,
}

/// How the issuer uses its register at the keepers.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegisterConfig {
    /// The secret key with which it signs its votes.
    pub seed: Seed,
    /// Whether the deployment began with release 0.1, whose lines must be the register's first.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub imports: bool,
    /// Lines are moved to chunks when they take this much of a keeper's memory. Only tests set it.
    pub chunk_every_bytes: Option<u64>,
}

impl RegisterConfig {
    /// The default of `chunk_every_bytes`.
    pub const CHUNK_EVERY_BYTES: u64 = 4 << 20;
}

/// How the issuer calls one keeper, or the witness in whose process that runs.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessLink {
    /// `host:port`, or `host:port/prefix`.
    pub address: String,
    /// No other witness accepts it, so one cannot pass for two.
    pub token: BearerToken,
    /// The key of a keeper that runs alone. A witness's is in the policy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<tlog::VerifierKey>,
}
