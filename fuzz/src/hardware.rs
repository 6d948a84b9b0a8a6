//! Quotes, the certificates that carry them, and the chip's socket.

use std::sync::LazyLock;

use aggregator::HostConfig;
use attest::{
    ChipCertificate, Identity, Peers, Quote, RaTls,
    bus::{self, Launch, Request},
};
use protocol::{Hash, Key, decode, encode};
use tlog::{Ed25519, SignatureCheck};

use crate::{
    numbered,
    operator::{BUILD, DIGEST, TODAY, TRUST, key, quote},
};

static KEY: LazyLock<Key> = LazyLock::new(|| key(0, TODAY));

/// Knows the two signatures that were really made, so that a check costs a comparison.
struct OnlyGenuine;

impl SignatureCheck for OnlyGenuine {
    fn is_valid(&self, public_key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
        static MADE: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
            let (Quote { chip, identity, signature }, data) = (&KEY.quote, KEY.terms.digest());
            [
                [&TRUST.vendor.0[..], &ChipCertificate::message(&chip.chip_key), chip.signature.as_bytes()]
                    .concat(),
                [&chip.chip_key[..], &Quote::message(identity, &data), signature.as_bytes()].concat(),
            ]
        });
        MADE.contains(&[public_key, message, signature].concat())
    }
}

/// A `key` entry. Not one bit of it can be changed.
pub fn quotes(input: &[u8]) -> bool {
    let Ok(key) = decode::<Key>(input) else { return false };
    assert_eq!(key.clone().check(&TRUST, &OnlyGenuine).is_ok(), key == *KEY);
    true
}

pub fn quote_seeds() -> Vec<Vec<u8>> {
    assert!(KEY.clone().check(&TRUST, &Ed25519).is_ok());
    vec![encode(&*KEY)]
}

/// What a peer shows in the place of a certificate. Only the genuine one passes.
pub fn certificates(input: &[u8]) -> bool {
    static TLS: LazyLock<RaTls> = LazyLock::new(|| {
        let hardware = chip::Vendor::generate().make_chip().pretend(BUILD, &encode(&**TRUST), &[]).unwrap();
        RaTls::new(&hardware, TRUST.vendor, Peers::AnyBuild).unwrap()
    });
    static GENUINE: LazyLock<Vec<u8>> = LazyLock::new(|| certificate_seeds().remove(0));
    let peer = TLS.peer(&input.into());
    assert_eq!(peer.is_ok(), input == *GENUINE);
    peer != Err(attest::PeerError::NoQuote)
}

pub fn certificate_seeds() -> Vec<Vec<u8>> {
    let key = [7; 32];
    vec![encode(&(key, quote(&Hash::of_parts(&[b"tally ra-tls key v1\n", &key]))))]
}

/// Each message on the chip's socket, and the host's configuration that the first one carries.
pub fn chip(input: &[u8]) -> bool {
    match input {
        [0, rest @ ..] => bus::receive::<Launch>(rest).is_ok(),
        [1, rest @ ..] => bus::receive::<Request>(rest).is_ok(),
        [2, rest @ ..] => bus::receive::<Quote>(rest).is_ok(),
        [_, rest @ ..] => serde_json::from_slice::<HostConfig>(rest).is_ok(),
        [] => false,
    }
}

pub fn chip_seeds() -> Vec<Vec<u8>> {
    fn sent(message: &impl serde::Serialize) -> Vec<u8> {
        let mut socket = Vec::new();
        bus::send(&mut socket, message).unwrap();
        socket
    }
    let host = r#"{"group":0,"machine":"a","machines":[{"name":"a","address":"a:1"}],"folder":"f",
        "listen_host":"a:2","listen_peers":"a:1","listen_partials":"a:3","ledger":["l:1"],"groups":{"0":["a:3"]},
        "token":"0123456789abcdef","callers":{"front":"00"},"checkpoint_every_bytes":1,"outage_after_ms":1}"#;
    let launch =
        Launch { identity: Identity { measurement: BUILD, trust: *DIGEST }, trust: vec![1], host: vec![2] };
    numbered([sent(&launch), sent(&Request::Quote(BUILD)), sent(&KEY.quote), host.into()])
}
