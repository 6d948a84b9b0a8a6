//! A front's configuration.

use std::{path::PathBuf, sync::Arc};

use protocol::{GroupId, Trust};
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivatePkcs8KeyDer},
    server::NoServerSessionStorage,
};
use serde::{Deserialize, Serialize};
use transport::Token;

use crate::api::TokenGrant;

/// Everything that a front needs to know.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it serves HTTPS.
    pub listen: String,
    /// Where it tells the operator its status, over plain HTTP.
    pub listen_status: String,
    /// Its certificate chain, its own first.
    pub certificate_der_hex: Vec<String>,
    /// That certificate's key, in PKCS #8.
    pub key_der_hex: String,
    /// The ledger's replicas.
    pub ledger: Vec<String>,
    /// Shown to the ledger and the aggregators, and demanded on `listen_status`.
    pub token: Token,
    /// A [`host::ClockPlan`], in simulations. Only the lifetimes of cached answers depend on it.
    pub clock_plan: Option<PathBuf>,
    /// What the ledger is checked against.
    pub trust: Trust,
    /// Where uploads go. Groups that came later are found in the ledger's directory.
    pub groups: Vec<Group>,
    /// Who may use the engineers' API.
    pub grants: Vec<TokenGrant>,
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

impl Config {
    /// How it speaks TLS.
    pub fn tls(&self) -> anyhow::Result<ServerConfig> {
        let chain = self.certificate_der_hex.iter().map(|der| hex::decode(der).map(CertificateDer::from));
        let key = PrivatePkcs8KeyDer::from(hex::decode(&self.key_der_hex)?);
        let mut tls =
            ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_no_client_auth()
                .with_single_cert(chain.collect::<Result<_, _>>()?, key.into())?;
        // A resumed session would link one day's check-in to the next.
        tls.session_storage = Arc::new(NoServerSessionStorage {});
        tls.send_tls13_tickets = 0;
        Ok(tls)
    }
}
