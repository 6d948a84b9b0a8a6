//! An issuer's configuration.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result, ensure};
use platform::Seed;
use protocol::{Day, Hash, Trust};
use serde::{Deserialize, Serialize};
use serving::Certificate;
use transport::{BearerToken, Callers, Client, RoleToken};
use witness_client::IssuerCertificate;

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
    /// One for each of those keepers, or else for each witness in the policy's order. A file from a release without TLS gets
    /// them from `tally role-tokens switch`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keeper_credentials: Vec<KeeperCredential>,
    /// Keepers' lines of runs before this day may bear tags from a release without TLS. Without it, all may.
    /// `tally role-tokens retire` sets it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub old_tags_before: Option<Day>,
    /// The `listen_status` of each other issuer. Each must name all the others, or it could forget what those have signed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_issuers: Vec<String>,
    /// The issuer's own token, for calling the ledger and the other issuers.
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
    /// Earlier releases wrote none, and `tally migrate` adds it.
    pub register: Option<RegisterConfig>,
}

/// How the issuer uses its register at the keepers.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegisterConfig {
    /// The secret key with which it signs its votes.
    pub seed: Seed,
    /// By which keepers know that key.
    pub certificate: IssuerCertificate,
    /// The keepers' own keys, by seat.
    pub keepers: Vec<Hash>,
    /// Whether the deployment began with an earlier release, whose lines must be the register's first.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub imports: bool,
    /// Lines are moved to chunks when they take this much of a keeper's memory. Only tests set it.
    pub chunk_every_bytes: Option<u64>,
}

impl RegisterConfig {
    /// The default of `chunk_every_bytes`.
    pub const CHUNK_EVERY_BYTES: u64 = 1 << 20;
}

/// How the issuer calls one keeper, or the witness in whose process that runs.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessLink {
    /// `host:port`, or `host:port/prefix`.
    pub address: String,
    /// It is sent only while there is no [`KeeperCredential`]. Earlier lines' tags follow from it, so it must not change.
    pub token: BearerToken,
}

/// How the issuer and one keeper know each other over TLS, for the lines of earlier releases.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeeperCredential {
    /// The Ed25519 key that the keeper must prove.
    pub key: Hash,
    /// No other keeper accepts it. The lines' tags follow from it, so it must not change.
    pub token: BearerToken,
}

impl Config {
    /// The keepers by seat, each with a client for the lines of earlier releases.
    pub(crate) fn keeper_clients(&self) -> Result<Vec<(&WitnessLink, Client)>> {
        let link =
            |name: &str| self.witnesses.get(name).with_context(|| format!("add {name} to `witnesses`"));
        let links: Vec<_> = match (&self.trust.ledger.witnesses, self.keepers.len()) {
            (keys, 0) => keys.iter().map(|key| link(key.name())).collect::<Result<_>>()?,
            (keys, count) => {
                ensure!(count == keys.len(), "`keepers` must name {} keepers, not {count}", keys.len());
                self.keepers.iter().collect()
            }
        };
        if self.keeper_credentials.is_empty() && self.token.plain_text().is_tolerated() {
            // Until the tokens are rotated, nothing here has the key of a keeper that runs apart from a witness.
            let keys = self.trust.ledger.witnesses.iter().map(|key| self.keepers.is_empty().then_some(key));
            let clients = keys.map(|key| key.map_or_else(Client::plain, |key| Client::to(key.public_key())));
            return Ok(links
                .into_iter()
                .zip(clients)
                .map(|(link, it)| (link, it.with_token(link.token.clone())))
                .collect());
        }
        ensure!(
            self.keeper_credentials.len() == links.len(),
            "`keeper_credentials` must have {} entries; run `tally machine update` here",
            links.len()
        );
        let client = |it: &KeeperCredential| Client::to(&it.key.0).with_token(it.token.clone());
        Ok(links.into_iter().zip(self.keeper_credentials.iter().map(client)).collect())
    }
}
