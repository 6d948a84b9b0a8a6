//! A front's configuration.

use std::path::PathBuf;

use ledger_client::{Power, PowersConfig};
use platform::Seed;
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
    /// A [`platform::ClockPlan`], in simulations. It sets the lifetimes of cached answers, and says when a checkpoint
    /// is old enough to doubt.
    // Off by default, since whoever writes the plan sets this clock. Set it only in a test, which can then play days in
    // seconds. That gain was not measured. See journal/fleet.md.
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
    // The gateway is off unless seeds are written, since it needs a secret key. `tally init` writes one unless the
    // topology says `gateway = false`. It is needed by apps that encapsulate and by standard relays. That gain was not
    // measured; it costs a front 13 to 14 µs for each such upload. See journal/oblivious-http.md.
    #[serde(default)]
    pub gateway_seeds: Vec<Seed>,
    /// Whether phones come through `tally`'s own relay. If so, time in which no relay is up is an outage, and slots
    /// stay open that much longer.
    // Off unless it is written, since a front with no relay of its own would see an outage all the time, and hold slots
    // open for a day. Turn it on where the topology has a relay, as `tally init` does. Without it, after three hours'
    // outage of the aggregators and three of the relay, 46% of those hours' check-ins were told `closed`. See
    // journal/grace-counts-time-in-service.md.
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
    // Off by default, since it needs the company's own provider. Set it where there is one: people then sign in, and
    // need no token from the operator. That gain was not measured. Such a sign-in cannot be revoked before it expires.
    // See journal/fitting-into-a-company.md.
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
