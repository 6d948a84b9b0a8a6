//! The TLS that the benchmark's phones ask for. It decides much of what a connection costs the servers.

use std::sync::Arc;

use anyhow::Result;
use deployment::Deployment;
use fleet::https::Dialer;
use rustls::{
    ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::aws_lc_rs::{default_provider, kx_group},
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
};
use serde::{Deserialize, Serialize};

use crate::key_shares::Reused;

/// What a phone offers in its handshake. An app does not choose this; its operating system does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Tls {
    /// As current phones: the hybrid key exchange X25519MLKEM768, no Ed25519 certificates, and HTTP/2 or HTTP/1.1.
    Phone,
    /// The cheapest that the servers take: X25519, an Ed25519 certificate, and HTTP/1.1.
    Light,
}

impl Tls {
    /// Opens such connections to the servers of `deployment`, and checks their certificates.
    pub(crate) fn verifying_dialer(self, deployment: &Deployment) -> Result<Dialer> {
        Ok(Dialer::new(&self.config(deployment)?).using_most_files())
    }

    /// The same without that check, which costs the servers nothing and the load generator much.
    pub(crate) fn dialer(self, deployment: &Deployment) -> Result<Dialer> {
        let mut config = self.config(deployment)?;
        let schemes = config.crypto_provider().signature_verification_algorithms.supported_schemes();
        config.dangerous().set_certificate_verifier(Arc::new(Unchecked(schemes)));
        Ok(Dialer::new(&config).using_most_files())
    }

    fn config(self, deployment: &Deployment) -> Result<ClientConfig> {
        if self == Self::Light {
            return Ok(Arc::unwrap_or_clone(deployment.tls()?));
        }
        let mut provider = default_provider();
        provider.kx_groups = vec![&Reused, kx_group::X25519, kx_group::SECP256R1];
        provider.cipher_suites = serving::cipher_suites();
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
        Ok(config)
    }

    /// About how many bytes the phone's hello has, and the server's answer to it.
    pub(crate) fn hello_bytes(self) -> (usize, usize) {
        match self {
            Self::Phone => (1450, 1800),
            Self::Light => (250, 700),
        }
    }
}

/// Asks for these kinds of signature, and believes any. Only made-up counts are ever sent with it.
#[derive(Debug)]
struct Unchecked(Vec<SignatureScheme>);

impl ServerCertVerifier for Unchecked {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.clone()
    }
}
