//! TLS for the public. It hides tokens and traffic from the network; no promise rests on it, since uploads are sealed
//! and views are proven. A handshake is most of what a check-in costs, so the cheapest sound choices come first.
//! The key exchange is the client's choice: to refuse its first would cost both sides a round trip.

use std::sync::{Arc, LazyLock};

use rustls::{
    CipherSuiteCommon, NamedGroup, ServerConfig, SupportedCipherSuite, Tls13CipherSuite,
    crypto::{
        CryptoProvider, SupportedKxGroup,
        aws_lc_rs::{cipher_suite, default_provider, kx_group},
        tls13::HkdfUsingHmac,
    },
    server::NoServerSessionStorage,
};

use crate::{
    Certificates,
    exchanges::Prepared,
    hello::key_shares,
    sha256::{HashSha256, HmacSha256},
};

static GROUPS: [&dyn SupportedKxGroup; 4] = [
    &Prepared(&kx_group::X25519),
    &Prepared(&kx_group::X25519MLKEM768),
    kx_group::SECP256R1,
    kx_group::SECP384R1,
];

static AES_128_GCM_SHA256: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
    let stock = cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().expect("its name says so");
    Tls13CipherSuite {
        common: CipherSuiteCommon { hash_provider: &HashSha256, ..stock.common },
        hkdf_provider: &HkdfUsingHmac(&HmacSha256),
        ..*stock
    }
});

/// A public server's settings for TLS.
#[derive(Clone)]
pub struct Tls {
    /// Given all the groups at once, rustls would insist on the strongest that the client knows, and send it back for
    /// another share.
    for_each_group: Vec<(NamedGroup, Arc<ServerConfig>)>,
    for_any_group: Arc<ServerConfig>,
}

/// Who calls a server most. It decides the version of HTTP for a client that offers both.
#[derive(Clone, Copy)]
pub enum Callers {
    /// Phones, which make a request or two and leave. HTTP/2 would cost more to set up than those requests do.
    Phones,
    /// Relays, which keep a connection for many requests at once.
    Relays,
}

impl Tls {
    /// Each handshake uses `certificates` as they are at that moment.
    pub fn new(certificates: &Arc<Certificates>, callers: Callers) -> anyhow::Result<Self> {
        let config = |groups: &[&'static dyn SupportedKxGroup]| {
            let (cipher_suites, kx_groups) = (cipher_suites(), groups.to_vec());
            let provider = CryptoProvider { cipher_suites, kx_groups, ..default_provider() };
            let mut config = server_config(certificates.clone(), provider)?;
            config.alpn_protocols = match callers {
                Callers::Phones => vec![b"http/1.1".to_vec(), b"h2".to_vec()],
                Callers::Relays => vec![b"h2".to_vec(), b"http/1.1".to_vec()],
            };
            config.enable_secret_extraction = true;
            anyhow::Ok(Arc::new(config))
        };
        let each = GROUPS.iter().map(|group| Ok((group.name(), config(&[*group])?)));
        Ok(Self { for_each_group: each.collect::<anyhow::Result<_>>()?, for_any_group: config(&GROUPS)? })
    }

    /// The configuration for the client that sent `hello`, and the key share that rustls should then choose.
    pub(crate) fn choose<'a>(&self, hello: &'a [u8]) -> (Arc<ServerConfig>, Option<(NamedGroup, &'a [u8])>) {
        let ours = |share: (NamedGroup, _)| {
            let (_, config) = self.for_each_group.iter().find(|(group, _)| *group == share.0)?;
            Some((config.clone(), Some(share)))
        };
        key_shares(hello).find_map(ours).unwrap_or_else(|| (self.for_any_group.clone(), None))
    }
}

/// The cheapest first. Processors have instructions for SHA-256, and none for SHA-384.
pub fn cipher_suites() -> Vec<SupportedCipherSuite> {
    vec![
        SupportedCipherSuite::Tls13(&AES_128_GCM_SHA256),
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
    ]
}

/// TLS 1.3 with `provider`'s algorithms, in its order.
pub fn server_config(
    certificates: Arc<Certificates>,
    provider: CryptoProvider,
) -> anyhow::Result<ServerConfig> {
    let mut tls = ServerConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_cert_resolver(certificates);
    tls.ignore_client_order = true;
    // A resumed session would link one day's check-in to the next.
    tls.session_storage = Arc::new(NoServerSessionStorage {});
    tls.send_tls13_tickets = 0;
    Ok(tls)
}
