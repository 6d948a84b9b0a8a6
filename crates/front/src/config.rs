//! A front's configuration.

use std::path::PathBuf;

use host::Seed;
use ledger_client::{Power, PowersConfig};
use protocol::{Endorsers, GroupId, Hash, Trust};
use serde::{Deserialize, Serialize};
use serving::Certificate;
use transport::{Callers, RoleToken};

use crate::{OidcConfig, api::TokenGrant};

/// Everything that a front needs to know.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it serves HTTPS.
    pub listen: String,
    /// Where it tells the operator its status, over plain HTTP.
    pub listen_status: String,
    /// Where it keeps a spare copy of the ledger's blobs and directory. A front that starts without them fetches them.
    pub folder: PathBuf,
    /// The ledger's replicas.
    pub ledger: Vec<String>,
    /// The fronts' token, for calling the ledger and the aggregators.
    pub token: RoleToken,
    /// Who may call `listen_status`.
    pub callers: Callers,
    /// A [`host::ClockPlan`], in simulations. It sets the lifetimes of cached answers, and says when a checkpoint
    /// is old enough to doubt.
    pub clock_plan: Option<PathBuf>,
    /// The columns that jobs may use: the text of the deployment's `public/schema.toml`.
    pub schema: String,
    /// What the ledger is checked against.
    pub trust: Trust,
    /// Whose endorsements it logs, and demands of the build behind any numbers that it serves.
    pub endorsers: Endorsers,
    /// Its PEM files, in order of preference. They are read again when they change.
    pub certificates: Vec<Certificate>,
    /// The secret keys of its gateway for Oblivious HTTP, oldest first. With none, it opens nothing.
    #[serde(default)]
    pub gateway_seeds: Vec<Seed>,
    /// Whether phones come through `tally`'s own relay. If so, time in which no relay is up is an outage, and slots
    /// stay open that much longer.
    #[serde(default)]
    pub behind_relay: bool,
    /// The hashes of the tokens by which such relays show that they are up.
    #[serde(default)]
    pub relay_tokens: Vec<Hash>,
    /// Where uploads go. Groups that came later are found in the ledger's directory.
    pub groups: Vec<Group>,
    /// Who may use the engineers' API.
    pub grants: Vec<TokenGrant>,
    /// A provider whose people may use it too.
    pub oidc: Option<OidcConfig>,
    /// By this the ledger remembers which grants, sign-in roles, endorsers and relay tokens were taken out here, and the quorum.
    pub powers: PowersConfig,
}

impl Config {
    /// All the powers that it gives.
    pub fn given_powers(&self) -> Vec<Power> {
        let roles =
            self.oidc.iter().flat_map(|oidc| oidc.roles.iter().map(|(group, role)| oidc.power(group, *role)));
        let tokens =
            self.grants.iter().map(power_of_grant).chain(self.relay_tokens.iter().map(power_of_relay));
        tokens.chain(roles).chain(Power::of_endorsers(&self.endorsers)).collect()
    }
}

pub(crate) fn power_of_grant(grant: &TokenGrant) -> Power {
    Power(format!("the {}'s grant {}", grant.role.name(), grant.sha256))
}

pub(crate) fn power_of_relay(token: &Hash) -> Power {
    Power(format!("the relay token {token}"))
}

/// A group of aggregators.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// As its keys name it.
    pub id: GroupId,
    /// Where each replica takes uploads.
    pub addresses: Vec<String>,
}
