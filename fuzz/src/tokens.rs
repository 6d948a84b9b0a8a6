//! Tokens: what an issuer, a phone and an aggregator each read. The seeds are the published vectors.

use std::sync::LazyLock;

use aggregator::fuzzing::Node;
use hint::{Conflict, Hint};
use phone::Blinding;
use protocol::{
    Entry, Header, IssuerKey, Offer, RSA_BYTES, TokenRequest, TokenTerms, Verdict, decode, encode,
    service::Outcome,
};
use serde_json::Value;

use crate::{
    numbered,
    operator::{self, DIGEST, OPERATOR, TODAY},
    uploads,
};

static VECTORS: LazyLock<Value> =
    LazyLock::new(|| include_str!("../../docs/protocol-vectors.json").parse().unwrap());
static KEY: LazyLock<IssuerKey> =
    LazyLock::new(|| serde_json::from_value(VECTORS["tokens"]["issuer"]["modulus"].clone()).unwrap());

/// The first byte says what the rest is.
pub fn tokens(input: &[u8]) -> bool {
    let Some((kind, bytes)) = input.split_first() else { return false };
    match kind % 5 {
        0 => TokenRequest::parse(bytes).is_ok_and(|request| {
            assert_eq!(request.bytes(), bytes);
            true
        }),
        1 => token(bytes),
        2 => issuer(bytes),
        3 => upload(bytes),
        _ => Conflict::parse(bytes).is_some_and(|conflict| {
            assert_eq!(Conflict::parse(&conflict.body()), Some(conflict));
            true
        }),
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    numbered([
        vector("request"),
        vector("token"),
        [vector("response"), encode(&*KEY)].concat(),
        vector("token"),
        Conflict::new(Some(Hint { salt: [1; 32], check: [2; 5] })).body(),
    ])
}

/// Only the one that was signed is good.
fn token(bytes: &[u8]) -> bool {
    static TERMS: LazyLock<TokenTerms> = LazyLock::new(|| TokenTerms::new(&vector("challenge"), &KEY));
    let genuine = vector("token");
    assert_eq!(TERMS.check(bytes).is_some(), bytes == genuine);
    // Enough for vector lanes, which must agree with the library.
    let together = TERMS.check_all(&[bytes, &genuine].repeat(5));
    assert!(together.iter().map(Option::is_some).eq([bytes == genuine, true].repeat(5)));
    bytes.len() == genuine.len()
}

/// Any answer, and then any key that the ledger may name. Without the secret, neither gets a phone a token.
fn issuer(bytes: &[u8]) -> bool {
    let Some((response, Ok(key))) =
        bytes.split_at_checked(RSA_BYTES).map(|(response, key)| (response, decode(key)))
    else {
        return false;
    };
    let Some(blinding) = Blinding::new(&key, &DIGEST, TODAY.start.day()) else { return false };
    assert!(TokenRequest::parse(&blinding.request()).is_ok() && blinding.finish(response).is_none());
    true
}

/// What a dishonest phone may seal in place of a token. None has been signed for this deployment, so none counts.
fn upload(token: &[u8]) -> bool {
    static GUARDED: LazyLock<(Node, Header, usize)> = LazyLock::new(guarded);
    let (enclave, header, record_bytes) = &*GUARDED;
    let plaintext = [&vec![0x55; *record_bytes], token].concat();
    let (upload, receipts) = operator::upload(1, &OPERATOR.catalog, header, &plaintext);
    let (outcomes, counted) = enclave.take(&[upload.into()]);
    let outcome = outcomes[0];
    assert!([Outcome::Invalid, Outcome::Receipt(receipts.write(Verdict::Refused))].contains(&outcome));
    assert_eq!(counted, 0);
    outcome != Outcome::Invalid
}

/// An enclave whose offer needs tokens, a header for it, and the size of a record.
fn guarded() -> (Node, Header, usize) {
    let (mut operator, header) = (OPERATOR.clone(), OPERATOR.header());
    let free = OPERATOR.catalog.offer(&header.offer).unwrap();
    let offer = Entry::Offer(Offer { issuers: vec![KEY.clone()], ..free.offer().clone() });
    assert!(operator.log(offer.clone()));
    (uploads::enclave(operator.catalog), Header { offer: offer.id(), ..header }, free.layout().bytes())
}

fn vector(name: &str) -> Vec<u8> {
    hex::decode(VECTORS["tokens"][name].as_str().unwrap()).unwrap()
}
