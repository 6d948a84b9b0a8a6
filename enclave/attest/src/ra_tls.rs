//! Attested TLS between enclaves.
//!
//! Each end shows a key that was born in its memory, and a quote of that key. TLS 1.3 has it sign the
//! handshake with the key, so a copied quote is useless to anyone else. Both ends are always this
//! code, so where TLS expects an X.509 certificate we send just those two things, and the chip's endorsements.

use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, OtherError, ServerConfig,
    SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider,
        aws_lc_rs::{default_provider, kx_group::X25519MLKEM768, sign::any_eddsa_type},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, SigningKey, SingleCertAndKey},
    version::TLS13,
};
use serde::{Deserialize, Serialize};
use tlog::{Ed25519, Hash, SignatureCheck};

use crate::{Attested, Hardware, HardwareError, Identity, Quote, QuoteError, Roots};

/// Mutual TLS 1.3 with enclaves that share our trust configuration, on chips that it admits.
///
/// Names and dates play no part, since the host controls both. So a link proves what code is at the
/// other end, not which machine or group: messages must say that themselves.
#[derive(Clone)]
pub struct RaTls {
    verifier: Arc<Verifier>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

/// Which builds may complete a handshake with us.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Peers {
    /// Only our own.
    SameBuild,
    /// Any at all, even one that the operator wrote. Check [`RaTls::peer`] before sending it a secret,
    /// or believing what it says.
    AnyBuild,
}

/// Why a peer was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerError {
    /// It showed something other than a key and a quote.
    #[error("the peer is not an enclave: it showed no quote")]
    NoQuote,
    /// Its quote does not hold.
    #[error(transparent)]
    Quote(#[from] QuoteError),
    /// Its chip is genuine, but could be anybody's.
    #[error("the peer's chip is not endorsed: {0}")]
    UnendorsedChip(String),
    /// It is genuine, but not the same program.
    #[error("the peer runs build {theirs:?}, not our {ours:?}")]
    OtherBuild {
        /// Our measurement.
        ours: Hash,
        /// Its measurement.
        theirs: Hash,
    },
}

/// What stands in the place of a certificate.
#[derive(Serialize, Deserialize)]
struct Credential {
    key: [u8; 32],
    quote: Quote,
    /// Only [`Roots::check_endorsed`] reads these.
    endorsements: Vec<u8>,
}

#[derive(Debug)]
struct Verifier {
    roots: Arc<dyn Roots>,
    ours: Identity,
    peers: Peers,
}

impl RaTls {
    /// Makes a fresh key, which never leaves this process, and has the chip quote it. Peers are shown
    /// `endorsements`, which should vouch for our chip.
    pub fn new(
        hardware: &Hardware,
        roots: Arc<dyn Roots>,
        endorsements: Vec<u8>,
        peers: Peers,
    ) -> Result<Self, HardwareError> {
        let (signer, key) = fresh_key();
        let credential = Credential { key, quote: hardware.quote(&binding(&key))?, endorsements };
        let credential = postcard::to_stdvec(&credential).expect("bytes always encode");
        let shown = Arc::new(SingleCertAndKey::from(CertifiedKey::new(vec![credential.into()], signer)));
        let verifier = Arc::new(Verifier { roots, ours: hardware.identity(), peers });
        // Upload keys and counts cross these links, and the host can record them and wait for a quantum computer.
        let provider = Arc::new(CryptoProvider { kx_groups: vec![X25519MLKEM768], ..default_provider() });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(shown.clone());
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(shown);
        // A resumed session would skip the quote.
        client.resumption = Resumption::disabled();
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self { verifier, client: Arc::new(client), server: Arc::new(server) })
    }

    /// For dialling a peer. Any server name will do.
    pub fn client(&self) -> Arc<ClientConfig> {
        self.client.clone()
    }

    /// For accepting peers. A client that shows no quote is refused.
    pub fn server(&self) -> Arc<ServerConfig> {
        self.server.clone()
    }

    /// Which build is at the other end of a finished handshake that showed `certificate`. Certificates
    /// are not secret, so one that came any other way proves nothing about its sender.
    pub fn peer(&self, certificate: &CertificateDer<'_>) -> Result<Attested, PeerError> {
        Ok(self.peer_and_last_day(certificate)?.0)
    }

    /// The same, with the last day for which its chip is endorsed: see [`Roots::check_endorsed`].
    pub fn peer_and_last_day(&self, certificate: &CertificateDer<'_>) -> Result<(Attested, u32), PeerError> {
        self.verifier.attest(certificate)
    }
}

/// The data that a TLS key's quote covers. Its label keeps that quote from serving any other purpose.
fn binding(key: &[u8; 32]) -> Hash {
    Hash::of_parts(&[b"tally ra-tls key v1\n", key])
}

fn fresh_key() -> (Arc<dyn SigningKey>, [u8; 32]) {
    let pair = Ed25519KeyPair::generate().expect("the system has randomness");
    let pkcs8 = pair.to_pkcs8v1().expect("a fresh key encodes");
    let signer = any_eddsa_type(&pkcs8.as_ref().into()).expect("a fresh key decodes");
    (signer, pair.public_key().as_ref().try_into().expect("an Ed25519 public key is 32 bytes"))
}

impl Credential {
    fn decode(certificate: &[u8]) -> Result<Self, PeerError> {
        match postcard::take_from_bytes(certificate) {
            Ok((credential, [])) => Ok(credential),
            _ => Err(PeerError::NoQuote),
        }
    }
}

impl Verifier {
    fn attest(&self, certificate: &[u8]) -> Result<(Attested, u32), PeerError> {
        let Credential { key, quote, endorsements } = Credential::decode(certificate)?;
        let attested = quote.verify(self.roots.vendor(), &self.ours.trust, &binding(&key))?;
        let last_day =
            self.roots.check_endorsed(&quote.chip, &endorsements).map_err(PeerError::UnendorsedChip)?;
        let (ours, theirs) = (self.ours.measurement, attested.measurement());
        if self.peers == Peers::SameBuild && theirs != ours {
            return Err(PeerError::OtherBuild { ours, theirs });
        }
        Ok((attested, last_day))
    }
}

/// Whether the peer signed this very handshake with the quoted key.
fn holds_key(
    handshake: &[u8],
    certificate: &[u8],
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, rustls::Error> {
    let key = Credential::decode(certificate)?.key;
    if signed.scheme == SignatureScheme::ED25519 && Ed25519.is_valid(&key, handshake, signed.signature()) {
        Ok(HandshakeSignatureValid::assertion())
    } else {
        Err(CertificateError::BadSignature.into())
    }
}

impl From<PeerError> for rustls::Error {
    fn from(error: PeerError) -> Self {
        CertificateError::Other(OtherError(Arc::new(error))).into()
    }
}

/// The methods that rustls asks of both kinds of verifier.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _handshake: &[u8],
            _certificate: &CertificateDer<'_>,
            _signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            handshake: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            holds_key(handshake, certificate, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.attest(certificate)?;
        Ok(ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.attest(certificate)?;
        Ok(ClientCertVerified::assertion())
    }

    signature_checks!();
}
