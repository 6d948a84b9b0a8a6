//! A relay's configuration.

use std::sync::Arc;

use anyhow::{Context, Result};
use protocol::Trust;
use rustls::{
    ClientConfig, RootCertStore,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, pem::PemObject},
};
use serde::{Deserialize, Serialize};
use serving::Certificate;

/// Everything that a relay needs to know. All of it is public, but for the keys of its own certificates.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it serves HTTPS to phones.
    pub listen: String,
    /// Where it tells its monitors how it is, over plain HTTP.
    pub listen_status: String,
    /// The fronts, as `host:port`.
    pub fronts: Vec<String>,
    /// The certificate of the authority that vouches for them.
    pub fronts_ca_pem: String,
    /// What the log is checked against, as on phones.
    pub trust: Trust,
    /// Its own, in order of preference.
    pub certificates: Vec<Certificate>,
}

impl Config {
    pub(crate) fn tls_to_fronts(&self) -> Result<Arc<ClientConfig>> {
        let mut roots = RootCertStore::empty();
        let authority = CertificateDer::from_pem_slice(self.fronts_ca_pem.as_bytes());
        roots.add(authority.context("the fronts' authority is not a certificate")?)?;
        let mut tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        tls.alpn_protocols = vec![b"h2".to_vec()];
        Ok(tls.into())
    }
}
