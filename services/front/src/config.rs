//! A front's file: who it is, its secrets, and where it dials the others.

use std::{collections::BTreeMap, path::PathBuf};

use platform::Seed;
use protocol::{GroupId, Trust};
use serde::{Deserialize, Serialize};
use serving::Certificate;
use transport::{Callers, RoleToken};

/// Everything that a front needs to know.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it serves HTTPS.
    pub listen: String,
    /// Where it tells the operator its status.
    pub listen_status: String,
    /// Where it keeps a spare copy of the ledger's blobs. A front that starts without them fetches them.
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
    /// What the ledger is checked against.
    pub trust: Trust,
    /// Its PEM files, in order of preference. They are read again when they change.
    pub certificates: Vec<Certificate>,
    /// The secret keys of its gateway for Oblivious HTTP, oldest first. With none, it opens nothing.
    // The gateway is off unless seeds are written, since it needs a secret key. `tally init` writes one unless the
    // topology says `gateway = false`. It is needed by apps that encapsulate and by standard relays. That gain was not
    // measured; it costs a front 13 to 14 µs for each such upload. See journal/oblivious-http.md.
    #[serde(default)]
    pub gateway_seeds: Vec<Seed>,
    /// Where this front dials the first groups. The configuration says which groups there are.
    pub groups: Vec<Group>,
    /// For a node's address in the configuration, the one that this machine dials in its place.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub dial: BTreeMap<String, String>,
    /// Where it sends each alert.
    // Off by default, since it needs the receiver's address. Set it on two fronts once a job has the option `alert`: someone then
    // hears of an outbreak within seconds of its release, and not when they next look. See journal/outbreak-alerts.md.
    pub webhook: Option<WebhookConfig>,
}

/// A receiver of alerts. It is in this file and not in the logged configuration, since such URLs are often secrets.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookConfig {
    /// It is `https`, or `http` to a loopback address.
    pub url: String,
    /// A PEM file of certificate authorities that may vouch for it, besides the system's.
    pub ca: Option<PathBuf>,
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
