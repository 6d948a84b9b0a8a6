//! TLS 1.3 between a deployment's servers, and from its operator and monitors to them.
//!
//! A caller knows the Ed25519 key that its server must prove, so there is no authority, and nothing names an address or
//! expires. Each key has a name and a certificate only so that stock clients, such as Prometheus, can check it too.

use std::{io, sync::Arc};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair as _};
use hyper_util::client::proxy::matcher::Intercept;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair,
    KeyUsagePurpose, PublicKeyData, SignatureAlgorithm,
};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    crypto::aws_lc_rs::{default_provider, sign::any_eddsa_type},
    pki_types::ServerName,
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
    version::TLS13,
};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Client, PeerCertificate, proxy, whereabouts};

/// The first byte of every TLS connection.
const HANDSHAKE: u8 = 22;

/// Whether tokens that have travelled without TLS are still good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PlainText {
    /// They are, as in a deployment that a628eab1 or 0a02a54c made, until it rotates them. Its files do not say so.
    #[default]
    Tolerated,
    /// They are not.
    Refused,
}

/// The public key that a server must prove.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ServerKey([u8; 32]);

/// A server's secret keys. A caller asks for one by its [name](ServerKey::name).
#[derive(Clone, Debug)]
pub struct Identity {
    tls: Arc<ServerConfig>,
    first: ServerKey,
    pub(crate) serves_all_in_plain_text: bool,
}

/// Opens connections.
#[derive(Clone)]
pub struct Dialer {
    tls: Option<TlsConnector>,
    /// Without one, the server's name is the host that is dialled.
    pinned: Option<ServerKey>,
    pub(crate) heeds_proxy: bool,
}

/// A connection, with or without TLS. What is written must be flushed.
pub type Stream = Box<dyn Duplex>;

/// What a [`Stream`] can do.
pub trait Duplex: AsyncRead + AsyncWrite + Unpin + Send + 'static {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Duplex for T {}

/// Something answered, but not the server that was meant.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Stranger {
    #[error("it does not speak TLS")]
    NoTls,
    #[error("it has another key, so it is another deployment's or does not know this token")]
    WrongKey,
}

#[derive(Debug)]
struct ByName(Vec<(String, Arc<CertifiedKey>)>);

impl PlainText {
    /// Whether it is [`Self::Tolerated`].
    pub fn is_tolerated(&self) -> bool {
        *self == Self::Tolerated
    }
}

impl ServerKey {
    /// That of the server whose secret is `seed`.
    pub fn of(seed: &[u8; 32]) -> Self {
        Self(pair(seed).public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
    }

    /// The server's name in TLS. No resolver knows it.
    pub fn name(&self) -> String {
        format!("{}.tally.internal", hex::encode(&self.0[..8]))
    }

    /// A root certificate, for a stock client to trust.
    pub fn root_pem(&self) -> String {
        self.root().pem()
    }

    /// A root's own signature is never checked, so any key may make it.
    fn root(&self) -> rcgen::Certificate {
        self.as_root()
            .signed_by(self, &Issuer::new(self.as_root(), signer(&[0; 32])))
            .expect("it is well formed")
    }

    fn as_root(&self) -> CertificateParams {
        let mut root = CertificateParams::default();
        root.distinguished_name.push(DnType::CommonName, format!("Root of {}", self.name()));
        root.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        root.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        root.key_identifier_method = KeyIdMethod::PreSpecified(self.0[..20].to_vec());
        root
    }
}

impl From<&[u8; 32]> for ServerKey {
    fn from(public: &[u8; 32]) -> Self {
        Self(*public)
    }
}

impl PublicKeyData for ServerKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

impl Identity {
    /// That of a server with one key. The key may sign other things too, if none can be read as a certificate or begins with
    /// 64 spaces.
    pub fn of(seed: &[u8; 32]) -> Self {
        Self::with_keys(&[*seed])
    }

    /// If `plain_text` is tolerated, it answers every HTTP request without TLS too. That is for a keeper, whose issuer learns
    /// its key only when the tokens are rotated.
    pub fn heeding(self, plain_text: PlainText) -> Self {
        Self { serves_all_in_plain_text: plain_text.is_tolerated(), ..self }
    }

    /// There must be one at least.
    pub(crate) fn with_keys(seeds: &[[u8; 32]]) -> Self {
        let tls = ServerConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider speaks TLS 1.3")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(ByName(seeds.iter().map(certify).collect())));
        Self { tls: tls.into(), first: ServerKey::of(&seeds[0]), serves_all_in_plain_text: false }
    }

    /// Dials servers that have this identity.
    pub fn dialer(&self) -> Dialer {
        Dialer::to(self.first)
    }

    /// Calls them, with no token.
    pub fn client(&self) -> Client {
        Client::to(self.first)
    }

    /// Makes the handshake on a connection that is not for HTTP. The caller bounds its time.
    pub async fn accept(&self, socket: impl Duplex) -> io::Result<Stream> {
        Ok(Box::new(TlsAcceptor::from(self.tls.clone()).accept(socket).await?))
    }

    /// Makes the handshake if the client begins one, and says whether it did.
    pub(crate) async fn greet(&self, socket: impl Duplex) -> io::Result<(Stream, bool)> {
        // Longer reads go round this buffer.
        let mut socket = BufReader::with_capacity(1, socket);
        if socket.fill_buf().await? != [HANDSHAKE] {
            return Ok((Box::new(socket), false));
        }
        Ok((self.accept(socket).await?, true))
    }
}

impl ResolvesServerCert for ByName {
    /// A client that names no key of ours gets the first, and may judge it or not.
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let named = self.0.iter().find(|(name, _)| Some(&**name) == hello.server_name());
        named.or(self.0.first()).map(|(_, key)| key.clone())
    }
}

impl Dialer {
    pub(crate) fn new(tls: Option<Arc<ClientConfig>>) -> Self {
        Self { tls: tls.map(TlsConnector::from), pinned: None, heeds_proxy: false }
    }

    pub(crate) fn to(key: ServerKey) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add(key.root().into()).expect("it is well formed");
        let tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider speaks TLS 1.3")
            .with_root_certificates(roots)
            .with_no_client_auth();
        Self { pinned: Some(key), ..Self::new(Some(tls.into())) }
    }

    /// Connects to `host:port`. The caller bounds its time.
    pub async fn dial(&self, address: &str) -> io::Result<Stream> {
        Ok(self.open(address).await?.0)
    }

    pub(crate) async fn open(&self, address: &str) -> io::Result<(Stream, Option<PeerCertificate>)> {
        // A machine that has moved has a certificate for its new host.
        let address = &*whereabouts(address);
        let socket = self.connect(address).await?;
        let Some(tls) = &self.tls else { return Ok((socket, None)) };
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host).trim_matches(['[', ']']);
        let name = self.pinned.map_or_else(|| host.to_owned(), |key| key.name());
        let error = match tls.connect(ServerName::try_from(name).map_err(io::Error::other)?, socket).await {
            Ok(stream) => {
                let peer = PeerCertificate::of(stream.get_ref().1);
                return Ok((Box::new(stream), peer));
            }
            Err(error) => error,
        };
        if self.pinned.is_none() {
            return Err(error);
        }
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::InvalidMessage(_)) => Err(io::Error::other(Stranger::NoTls)),
            Some(rustls::Error::InvalidCertificate(_)) => Err(io::Error::other(Stranger::WrongKey)),
            _ => Err(error),
        }
    }

    /// The proxy that is to forward each request to `address`, as it does for plain HTTP.
    pub(crate) fn forwarder(&self, address: &str) -> io::Result<Option<Intercept>> {
        if self.heeds_proxy && self.tls.is_none() { proxy::for_address(address, false) } else { Ok(None) }
    }

    async fn connect(&self, address: &str) -> io::Result<Stream> {
        if let Some(proxy) = self.forwarder(address)? {
            return Ok(Box::new(proxy::connect(&proxy).await?));
        }
        if self.heeds_proxy
            && let Some(proxy) = proxy::for_address(address, self.tls.is_some())?
        {
            return Ok(Box::new(proxy::tunnel(&proxy, address).await?));
        }
        Ok(Box::new(crate::dial(address).await?))
    }
}

/// The key signs its own certificate, as its root.
fn certify(seed: &[u8; 32]) -> (String, Arc<CertifiedKey>) {
    let (public, secret) = (ServerKey::of(seed), signer(seed));
    let mut leaf = CertificateParams::new([public.name()]).expect("it is a host's name");
    leaf.distinguished_name.push(DnType::CommonName, public.name());
    leaf.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    // A caller's clock may be as wrong as can be.
    leaf.not_before = rcgen::date_time_ymd(1970, 1, 1);
    leaf.use_authority_key_identifier_extension = true;
    let leaf = leaf.signed_by(&public, &Issuer::new(public.as_root(), &secret)).expect("it is well formed");
    let secret = any_eddsa_type(&secret.serialized_der().into()).expect("it is an Ed25519 key");
    (public.name(), CertifiedKey::new(vec![leaf.into()], secret).into())
}

fn pair(seed: &[u8; 32]) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed")
}

fn signer(seed: &[u8; 32]) -> KeyPair {
    let der = pair(seed).to_pkcs8v1().expect("a key can be encoded");
    KeyPair::try_from(der.as_ref()).expect("it is an Ed25519 key")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustls::{
        client::{WebPkiServerVerifier, danger::ServerCertVerifier},
        pki_types::UnixTime,
    };

    use super::*;

    #[test]
    fn a_certificate_is_good_by_any_clock_that_linux_can_have() {
        let ((name, certified), mut roots) = (certify(&[1; 32]), RootCertStore::empty());
        roots.add(ServerKey::of(&[1; 32]).root().into()).unwrap();
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), default_provider().into());
        let (verifier, name) = (verifier.build().unwrap(), ServerName::try_from(name).unwrap());
        for now in [Duration::ZERO, Duration::from_nanos(u64::MAX)].map(UnixTime::since_unix_epoch) {
            verifier.verify_server_cert(&certified.cert[0], &[], &name, &[], now).unwrap();
        }
    }
}
