//! A relay's configuration.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use platform::Seed;
use protocol::Trust;
use rustls::{ClientConfig, crypto::aws_lc_rs::default_provider};
use serde::{Deserialize, Serialize};
use serving::Certificate;
use transport::Identity;

/// Everything that a relay needs to know. Nothing in it lets anyone read or change a count.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it serves HTTPS to phones.
    pub listen: String,
    /// Where it tells its monitors how it is.
    pub listen_status: String,
    /// The fronts, as `host:port`.
    pub fronts: Vec<String>,
    /// Those of them that are in its own region. The others get uploads only when these fail. With none, all are alike.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub preferred_fronts: Vec<String>,
    /// A PEM file of the certificate authorities that may vouch for them.
    pub fronts_ca: PathBuf,
    /// What the log is checked against, as on phones.
    pub trust: Trust,
    /// A [`platform::ClockPlan`], in simulations. An offer is then shown for a minute of that clock, if that is sooner.
    // Off by default, since whoever writes the plan sets this clock. Set it only in a test, which can then play days in
    // seconds. That gain was not measured. See journal/fleet.md.
    pub clock_plan: Option<PathBuf>,
    /// With this key, its status port speaks TLS too. Only the operator's own relays have one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status_seed: Option<Seed>,
    /// Its own, in order of preference.
    pub certificates: Vec<Certificate>,
}

impl Config {
    /// What its status port proves in TLS.
    pub fn identity(&self) -> Option<Identity> {
        self.status_seed.as_ref().map(|seed| Identity::of(seed.bytes()))
    }

    pub(crate) fn tls_to_fronts(&self) -> Result<Arc<ClientConfig>> {
        let mut tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(platform::read_authorities(&self.fronts_ca)?)
            .with_no_client_auth();
        tls.alpn_protocols = vec![b"h2".to_vec()];
        Ok(tls.into())
    }
}
