//! Quotes, the certificates that carry them, and the chip's socket.

use std::sync::LazyLock;

use aggregator::api::Setup;
use attest::{
    Identity, Peers, Quote, RaTls,
    bus::{self, Launch, Request},
};
use protocol::{Day, Endorsement, Hash, Key, Subject, chip_id, decode, encode};

use crate::{
    numbered,
    operator::{BUILD, CHIP, DIGEST, ENDORSERS, TODAY, TRUST, key, quote},
};

static KEY: LazyLock<Key> = LazyLock::new(|| key(0, TODAY));

/// A `key` entry. Not one bit of it can be changed.
pub fn quotes(input: &[u8]) -> bool {
    let Ok(key) = decode::<Key>(input) else { return false };
    assert_eq!(key.clone().check(&TRUST, Some(CHIP.certificate())).is_ok(), key == *KEY);
    true
}

pub fn quote_seeds() -> Vec<Vec<u8>> {
    vec![encode(&*KEY)]
}

/// What a peer shows in the place of a certificate. Only the genuine key and quote pass, beside enough endorsements.
pub fn certificates(input: &[u8]) -> bool {
    static TLS: LazyLock<RaTls> = LazyLock::new(|| {
        let hardware = CHIP.pretend(BUILD, &encode(&**TRUST)).unwrap();
        RaTls::new(&hardware, TRUST.clone(), Vec::new(), Peers::AnyBuild).unwrap()
    });
    let peer = TLS.peer(&input.into());
    let shows = |part: &[u8]| input.windows(part.len()).any(|window| window == part);
    let is_genuine = input.starts_with(&KEY_AND_QUOTE) && ENDORSEMENTS.iter().all(|it| shows(&encode(it)));
    assert!(peer.is_err() || is_genuine);
    peer != Err(attest::PeerError::NoQuote)
}

static KEY_AND_QUOTE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let key = [7; 32];
    encode(&(key, quote(&Hash::of_parts(&[b"tally ra-tls key v1\n", &key]))))
});
static ENDORSEMENTS: LazyLock<Vec<Endorsement>> = LazyLock::new(|| {
    let chip = Subject::Chip(chip_id(CHIP.certificate()));
    ENDORSERS[..2].iter().map(|signer| signer.endorse(&TRUST, [chip].into(), Day(1))).collect()
});

pub fn certificate_seeds() -> Vec<Vec<u8>> {
    vec![[&KEY_AND_QUOTE[..], &encode(&encode(&*ENDORSEMENTS))].concat()]
}

/// Each message on the chip's socket, and the host's first message and requests.
pub fn chip(input: &[u8]) -> bool {
    match input {
        [0, rest @ ..] => bus::receive::<Launch>(rest).is_ok(),
        [1, rest @ ..] => bus::receive::<Request>(rest).is_ok(),
        [2, rest @ ..] => bus::receive::<Quote>(rest).is_ok(),
        [3, rest @ ..] => postcard::from_bytes::<Setup>(rest).is_ok(),
        [_, rest @ ..] => postcard::from_bytes::<aggregator::Request>(rest).is_ok(),
        [] => false,
    }
}

pub fn chip_seeds() -> Vec<Vec<u8>> {
    fn sent(message: &impl serde::Serialize) -> Vec<u8> {
        let mut socket = Vec::new();
        bus::send(&mut socket, message).unwrap();
        socket
    }
    let setup = Setup { group: KEY.terms.group, keyring: None, chip_endorsements: ENDORSEMENTS.clone() };
    let launch = Launch { identity: Identity { measurement: BUILD, trust: *DIGEST }, trust: vec![1] };
    numbered([
        sent(&launch),
        sent(&Request::Quote(BUILD)),
        sent(&quote(&BUILD)),
        encode(&setup),
        encode(&aggregator::Request::QuoteKey(KEY.terms.public)),
    ])
}
