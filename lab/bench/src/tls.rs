//! The TLS that the benchmark's phones ask for. It decides much of what a connection costs the servers.

use anyhow::Result;
use deployment::Deployment;
use fleet::https::Dialer;
use rustls::{
    ClientConfig, RootCertStore, SignatureScheme,
    crypto::aws_lc_rs::{default_provider, kx_group},
    pki_types::{CertificateDer, pem::PemObject},
};
use serde::Serialize;

/// What a phone offers in its handshake. An app does not choose this; its operating system does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Tls {
    /// As current phones: the hybrid key exchange X25519MLKEM768, no Ed25519 certificates, and HTTP/2 or HTTP/1.1.
    Phone,
    /// The cheapest that the servers take: X25519, an Ed25519 certificate, and HTTP/1.1.
    Light,
}

impl Tls {
    /// Opens such connections to the servers of `deployment`.
    pub(crate) fn dialer(self, deployment: &Deployment) -> Result<Dialer> {
        if self == Self::Light {
            return Ok(Dialer::new(&*deployment.tls()?));
        }
        let mut provider = default_provider();
        provider.kx_groups = vec![kx_group::X25519MLKEM768, kx_group::X25519, kx_group::SECP256R1];
        let schemes = &mut provider.signature_verification_algorithms.mapping;
        let usual = schemes.iter().copied().filter(|(scheme, _)| *scheme != SignatureScheme::ED25519);
        // rustls wants a list that lives for ever. It is a few hundred bytes for each thread of load.
        *schemes = usual.collect::<Vec<_>>().leak();

        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(deployment.ca_path())?)?;
        let config =
            ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions()?;
        let mut config = config.with_root_certificates(roots).with_no_client_auth();
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Dialer::new(&config))
    }

    /// About how many bytes the phone's hello has, and the server's answer to it.
    pub(crate) fn hello_bytes(self) -> (usize, usize) {
        match self {
            Self::Phone => (1450, 1800),
            Self::Light => (250, 700),
        }
    }
}
