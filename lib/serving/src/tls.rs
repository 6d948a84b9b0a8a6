//! TLS for the public. It hides tokens and traffic from the network; no promise rests on it, since uploads are sealed
//! and views are proven. A handshake is most of what a check-in costs, so the cheapest sound choices come first.
//! The key exchange is the client's choice: to refuse its first would cost both sides a round trip.

use std::{
    io,
    sync::{Arc, LazyLock},
};

use futures_util::future::OptionFuture;
use rustls::{
    CipherSuiteCommon, NamedGroup, ServerConfig, SupportedCipherSuite, Tls13CipherSuite,
    crypto::{
        CryptoProvider, SupportedKxGroup,
        aws_lc_rs::{cipher_suite, default_provider, kx_group},
        tls13::HkdfUsingHmac,
    },
    server::{Acceptor, NoServerSessionStorage},
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, server::TlsStream};
use tokio_util::io::InspectReader;

use crate::{
    Certificates,
    exchanges::{HybridTogether, Together, announce, guess_share},
    sha256::{HashSha256, HmacSha256},
};

/// How far into a hello its key share is looked for.
const SEARCHED_BYTES: usize = 4096;

static AES_128_GCM_SHA256: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
    let stock = cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().expect("its name says so");
    Tls13CipherSuite {
        common: CipherSuiteCommon { hash_provider: &HashSha256, ..stock.common },
        hkdf_provider: &HkdfUsingHmac(&HmacSha256),
        ..*stock
    }
});

/// A configuration for each key exchange. Given them all at once, rustls would insist on the strongest that the
/// client knows, and send it back for another share.
#[derive(Clone)]
pub struct Tls(Arc<[(NamedGroup, Arc<ServerConfig>)]>);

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
        let config = |group: &'static dyn SupportedKxGroup| {
            let (cipher_suites, kx_groups) = (cipher_suites(), vec![group]);
            let provider = CryptoProvider { cipher_suites, kx_groups, ..default_provider() };
            let mut config = server_config(certificates.clone(), provider)?;
            config.alpn_protocols = match callers {
                Callers::Phones => vec![b"http/1.1".to_vec(), b"h2".to_vec()],
                Callers::Relays => vec![b"h2".to_vec(), b"http/1.1".to_vec()],
            };
            Ok((group.name(), Arc::new(config)))
        };
        let groups: [&dyn SupportedKxGroup; _] =
            [&Together, &HybridTogether, kx_group::SECP256R1, kx_group::SECP384R1];
        groups.into_iter().map(config).collect::<anyhow::Result<_>>().map(Self)
    }

    /// `refuses` is asked once the hello is here, before any cryptography. A caller who is shed gets `ResourceBusy`.
    pub(crate) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        mut socket: S,
        refuses: impl FnOnce() -> bool,
    ) -> io::Result<TlsStream<S>> {
        let mut seen = Vec::new();
        let inspected = InspectReader::new(&mut socket, |bytes| {
            if seen.len() < SEARCHED_BYTES {
                seen.extend_from_slice(bytes);
            }
        });
        let hello = LazyConfigAcceptor::new(Acceptor::default(), inspected).await?.accepted;
        if refuses() {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        let ours = |wanted: &NamedGroup| self.0.iter().find(|(group, _)| group == wanted);
        let choice = hello.client_hello().named_groups().and_then(|groups| groups.iter().find_map(ours));
        let (group, config) = choice.unwrap_or(&self.0[0]);
        let announced = OptionFuture::from(guess_share(&seen, *group).map(announce)).await;
        let announced = announced.map(|in_time| in_time.ok_or(io::ErrorKind::ResourceBusy)).transpose()?;
        let handshake = StartHandshake::from_parts(hello, socket).into_stream(config.clone());
        drop((announced, seen));
        handshake.await
    }
}

/// The cheapest first: processors have instructions for SHA-256, and none for SHA-384.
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
