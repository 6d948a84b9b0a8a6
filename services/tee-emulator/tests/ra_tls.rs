//! Who can and cannot complete an attested handshake.

use std::sync::Arc;

use attest::{PeerError, Peers, QuoteError, RaTls};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, Error, HandshakeKind, NamedGroup,
    PeerIncompatible, ProtocolVersion, RootCertStore, ServerConfig, ServerConnection, SignatureScheme,
    client::{ResolvesClientCert, Resumption},
    crypto::{
        CryptoProvider,
        aws_lc_rs::{
            default_provider,
            kx_group::{SECP256R1, X25519},
            sign::any_eddsa_type,
        },
    },
    sign::{CertifiedKey, SingleCertAndKey},
};
use tee_emulator::Vendor;
use tlog::Hash;

const BUILD: &[u8] = b"the genuine build";
const TRUST: &[u8] = b"the genuine witnesses";

fn vendor() -> Vendor {
    Vendor::for_tests()
}

fn enclave(build: &[u8], trust: &[u8], peers: Peers) -> RaTls {
    let hardware = vendor().make_chip().pretend(Hash::of(build), trust).unwrap();
    RaTls::new(&hardware, vendor().roots(), Vendor::ENDORSEMENT.into(), peers).unwrap()
}

fn genuine() -> RaTls {
    enclave(BUILD, TRUST, Peers::SameBuild)
}

fn dial(config: Arc<ClientConfig>) -> Connection {
    ClientConnection::new(config, "anywhere".try_into().unwrap()).unwrap().into()
}

fn accept(config: Arc<ServerConfig>) -> Connection {
    ServerConnection::new(config).unwrap().into()
}

fn feed(to: &mut Connection, mut bytes: &[u8]) -> Result<(), Error> {
    while !bytes.is_empty() {
        to.read_tls(&mut bytes).unwrap();
        to.process_new_packets()?;
    }
    Ok(())
}

fn drain(from: &mut Connection) -> Vec<u8> {
    let mut bytes = Vec::new();
    while from.wants_write() {
        from.write_tls(&mut bytes).unwrap();
    }
    bytes
}

/// Both ends after a whole handshake, or the first refusal by either.
fn handshake(client: Arc<ClientConfig>, server: Arc<ServerConfig>) -> Result<[Connection; 2], Error> {
    let (mut client, mut server) = (dial(client), accept(server));
    while client.wants_write() {
        feed(&mut server, &drain(&mut client))?;
        feed(&mut client, &drain(&mut server))?;
    }
    assert!(!client.is_handshaking() && !server.is_handshaking());
    Ok([client, server])
}

fn shown_by(enclave: &RaTls) -> Arc<CertifiedKey> {
    enclave.client().client_auth_cert_resolver.resolve(&[], &[SignatureScheme::ED25519]).unwrap()
}

/// How `judge` refuses a peer that shows `shown`, first as its client and then as its server. The peer
/// borrows the judge's own verifier, so the refusal can only be the judge's.
fn refusals(judge: &RaTls, shown: Arc<CertifiedKey>) -> [Error; 2] {
    let shown = Arc::new(SingleCertAndKey::from(shown));
    let (mut client, mut server) = ((*judge.client()).clone(), (*judge.server()).clone());
    client.client_auth_cert_resolver = shown.clone();
    server.cert_resolver = shown;
    [handshake(client.into(), judge.server()), handshake(judge.client(), server.into())]
        .map(Result::unwrap_err)
}

fn reasons(judge: &RaTls, shown: Arc<CertifiedKey>) -> [PeerError; 2] {
    refusals(judge, shown).map(|error| match error {
        Error::InvalidCertificate(CertificateError::Other(reason)) => {
            reason.0.downcast_ref::<PeerError>().unwrap().clone()
        }
        other => panic!("refused for another reason: {other}"),
    })
}

/// A key of the operator's own, shown with whatever `certificate` makes of its public half.
fn impostor(certificate: impl FnOnce(&[u8]) -> Vec<u8>) -> Arc<CertifiedKey> {
    let pair = Ed25519KeyPair::generate().unwrap();
    let signer = any_eddsa_type(&pair.to_pkcs8v1().unwrap().as_ref().into()).unwrap();
    Arc::new(CertifiedKey::new(vec![certificate(pair.public_key().as_ref()).into()], signer))
}

#[test]
fn two_builds_that_allow_it_learn_each_others_measurements() {
    let (old, new) = (enclave(b"old", TRUST, Peers::AnyBuild), enclave(b"new", TRUST, Peers::AnyBuild));
    let [client, server] = handshake(old.client(), new.server()).unwrap();
    assert_eq!(client.protocol_version(), Some(ProtocolVersion::TLSv1_3));
    assert_eq!(old.peer(&client.peer_certificates().unwrap()[0]).unwrap().measurement(), Hash::of(b"new"));
    assert_eq!(new.peer(&server.peer_certificates().unwrap()[0]).unwrap().measurement(), Hash::of(b"old"));
}

#[test]
fn a_peer_without_the_post_quantum_exchange_is_refused() {
    let classical = CryptoProvider { kx_groups: vec![X25519, SECP256R1], ..default_provider() };
    let builder = ClientConfig::builder_with_provider(classical.into()).with_safe_default_protocol_versions();
    let client = builder.unwrap().with_root_certificates(RootCertStore::empty()).with_no_client_auth();
    let refusal = handshake(client.into(), genuine().server()).unwrap_err();
    assert_eq!(refusal, PeerIncompatible::NoKxGroupsInCommon.into());

    let offered = genuine().client().crypto_provider().kx_groups.clone();
    assert_eq!(offered.iter().map(|group| group.name()).collect::<Vec<_>>(), [NamedGroup::X25519MLKEM768]);
}

#[test]
fn a1_another_build_is_refused() {
    for reason in reasons(&genuine(), shown_by(&enclave(b"altered", TRUST, Peers::AnyBuild))) {
        assert_eq!(reason, PeerError::OtherBuild { ours: Hash::of(BUILD), theirs: Hash::of(b"altered") });
    }
}

#[test]
fn a2_another_trust_configuration_is_refused_whatever_builds_are_allowed() {
    let rogue = enclave(BUILD, b"the operator's witnesses", Peers::AnyBuild);
    for peers in [Peers::SameBuild, Peers::AnyBuild] {
        for reason in reasons(&enclave(BUILD, TRUST, peers), shown_by(&rogue)) {
            assert!(matches!(reason, PeerError::Quote(QuoteError::OtherTrust { .. })), "{reason}");
        }
    }
}

#[test]
fn a3_a_copied_certificate_is_useless_without_its_key() {
    let copied = impostor(|_| shown_by(&genuine()).cert[0].to_vec());
    for error in refusals(&genuine(), copied) {
        assert_eq!(error, CertificateError::BadSignature.into());
    }
}

#[test]
fn a3_a_genuine_quote_is_refused_beside_another_key() {
    let spliced = impostor(|key| [key, &shown_by(&genuine()).cert[0][32..]].concat());
    assert_eq!(reasons(&genuine(), spliced), [0; 2].map(|_| QuoteError::BadSignature.into()));
}

#[test]
fn a3_a_recorded_handshake_is_refused_on_another_connection() {
    let (caller, callee) = (genuine(), genuine());
    let (mut client, mut server) = (dial(caller.client()), accept(callee.server()));
    let hello = drain(&mut client);
    feed(&mut server, &hello).unwrap();
    let answer = drain(&mut server);
    feed(&mut client, &answer).unwrap();
    let proof = drain(&mut client);
    feed(&mut server, &proof).unwrap();
    assert!(!server.is_handshaking());

    assert_eq!(feed(&mut accept(callee.server()), &[hello, proof].concat()), Err(Error::DecryptError));
    assert!(feed(&mut dial(caller.client()), &answer).is_err());
}

#[test]
fn a_quote_of_the_key_made_for_another_purpose_is_refused() {
    let hardware = vendor().make_chip().pretend(Hash::of(BUILD), TRUST).unwrap();
    let misused = impostor(|key| {
        [key, &postcard::to_stdvec(&(hardware.quote(&Hash::of(key)).unwrap(), Vendor::ENDORSEMENT)).unwrap()]
            .concat()
    });
    assert_eq!(reasons(&genuine(), misused), [0; 2].map(|_| QuoteError::BadSignature.into()));
}

#[test]
fn a_genuine_chip_that_nobody_vouches_for_is_refused_whatever_builds_are_allowed() {
    let stolen = vendor().make_chip().pretend(Hash::of(BUILD), TRUST).unwrap();
    let thief = RaTls::new(&stolen, vendor().roots(), Vec::new(), Peers::AnyBuild).unwrap();
    for peers in [Peers::SameBuild, Peers::AnyBuild] {
        for reason in reasons(&enclave(BUILD, TRUST, peers), shown_by(&thief)) {
            assert!(matches!(reason, PeerError::UnendorsedChip(_)), "{reason}");
        }
    }
}

#[test]
fn a_home_made_chip_is_refused() {
    let fake = Vendor::generate().make_chip().pretend(Hash::of(BUILD), TRUST).unwrap();
    let rogue = RaTls::new(&fake, vendor().roots(), Vendor::ENDORSEMENT.into(), Peers::SameBuild).unwrap();
    assert_eq!(reasons(&genuine(), shown_by(&rogue)), [0; 2].map(|_| QuoteError::UnknownChip.into()));
}

#[test]
fn a_certificate_of_the_wrong_length_is_refused() {
    let whole = shown_by(&genuine()).cert[0].to_vec();
    for bytes in [whole[..255].to_vec(), [&whole[..], &[0]].concat(), vec![0x30]] {
        assert_eq!(reasons(&genuine(), impostor(|_| bytes)), [PeerError::NoQuote, PeerError::NoQuote]);
    }
}

#[test]
fn a_client_that_shows_nothing_is_refused() {
    #[derive(Debug)]
    struct Nothing;
    impl ResolvesClientCert for Nothing {
        fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
            None
        }
        fn has_certs(&self) -> bool {
            false
        }
    }
    let mut client = (*genuine().client()).clone();
    client.client_auth_cert_resolver = Arc::new(Nothing);
    assert_eq!(handshake(client.into(), genuine().server()).unwrap_err(), Error::NoCertificatesPresented);
}

#[test]
fn a_client_that_wants_to_resume_must_show_its_quote_again() {
    let mut eager = (*genuine().client()).clone();
    eager.resumption = Resumption::default();
    let (eager, server) = (Arc::new(eager), genuine().server());
    for _ in 0..2 {
        let [_, server] = handshake(eager.clone(), server.clone()).unwrap();
        assert_eq!(server.handshake_kind(), Some(HandshakeKind::Full));
    }
}
