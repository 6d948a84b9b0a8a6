//! The front's TLS. It hides tokens and traffic from the network; no promise rests on it, since uploads are sealed
//! and views are proven. A handshake is most of what a check-in costs, so the cheapest sound choices come first.
//! The key exchange is the client's choice: to refuse its first would cost both sides a round trip.

use std::sync::Arc;

use rustls::{
    ServerConfig,
    crypto::{
        CryptoProvider,
        aws_lc_rs::{cipher_suite, default_provider},
    },
    pki_types::{CertificateDer, PrivatePkcs8KeyDer},
    server::{ClientHello, NoServerSessionStorage, ResolvesServerCert},
    sign::CertifiedKey,
};
use serde::{Deserialize, Serialize};

use crate::Config;

/// A certificate chain and its key.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    /// The front's own first.
    pub chain_der_hex: Vec<String>,
    /// In PKCS #8.
    pub key_der_hex: String,
}

/// Shows a client the first certificate whose signatures it can check.
#[derive(Debug)]
struct FirstUsable(Vec<Arc<CertifiedKey>>);

impl Config {
    /// How the front speaks TLS.
    pub fn tls(&self) -> anyhow::Result<ServerConfig> {
        anyhow::ensure!(!self.certificates.is_empty(), "there is no certificate");
        let provider = CryptoProvider {
            // Processors have instructions for SHA-256, and none for the other suites' SHA-384.
            cipher_suites: vec![
                cipher_suite::TLS13_AES_128_GCM_SHA256,
                cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
                cipher_suite::TLS13_AES_256_GCM_SHA384,
            ],
            ..default_provider()
        };
        let keys = self
            .certificates
            .iter()
            .map(|certificate| certificate.load(&provider))
            .collect::<Result<_, _>>()?;
        let mut tls = ServerConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(FirstUsable(keys)));
        tls.ignore_client_order = true;
        // A resumed session would link one day's check-in to the next.
        tls.session_storage = Arc::new(NoServerSessionStorage {});
        tls.send_tls13_tickets = 0;
        Ok(tls)
    }
}

impl Certificate {
    fn load(&self, provider: &CryptoProvider) -> anyhow::Result<Arc<CertifiedKey>> {
        let chain = self.chain_der_hex.iter().map(|der| hex::decode(der).map(CertificateDer::from));
        let key = PrivatePkcs8KeyDer::from(hex::decode(&self.key_der_hex)?);
        Ok(Arc::new(CertifiedKey::from_der(chain.collect::<Result<_, _>>()?, key.into(), provider)?))
    }
}

impl ResolvesServerCert for FirstUsable {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.0
            .iter()
            .find(|certified| certified.key.choose_scheme(hello.signature_schemes()).is_some())
            .cloned()
    }
}
