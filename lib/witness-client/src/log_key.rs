//! What the log's key signs besides checkpoints. No message here can be read as a checkpoint, whose second line is a
//! number.

use aws_lc_rs::signature::Ed25519KeyPair;
use platform::Seed;
use tlog::{Ed25519, SignatureCheck, VerifierKey};
use transport::{BearerToken, HeaderMap, PlainText};

/// The log's secret key, for its dealings with witnesses and keepers.
pub struct LogKey(Ed25519KeyPair);

impl LogKey {
    /// From the seed of the key that signs its checkpoints.
    pub fn new(seed: &Seed) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed.bytes()).expect("any 32 bytes are a seed"))
    }

    /// The token by which a witness or a keeper with the key `witness` tells the log from strangers. It is a signature,
    /// so it takes no secret to check, and is of no use anywhere else. One that may travel in plain text differs from one
    /// that never does.
    pub fn token_for(&self, witness: &VerifierKey, plain_text: PlainText) -> BearerToken {
        hex::encode(self.0.sign(token_message(witness, plain_text).as_bytes()))
            .parse()
            .expect("hex is printable")
    }

    /// The same for the issuer. It opens only the routes for the lines that earlier releases' issuers kept.
    pub fn issuer_token_for(&self, witness: &VerifierKey, plain_text: PlainText) -> BearerToken {
        hex::encode(self.0.sign(issuer_token_message(witness, plain_text).as_bytes()))
            .parse()
            .expect("hex is printable")
    }
}

/// Whether a request to `witness` carries the token of `log`. One that may have travelled in plain text counts only while that is
/// tolerated.
pub fn is_from_the_log(
    headers: &HeaderMap,
    log: &VerifierKey,
    witness: &VerifierKey,
    plain_text: PlainText,
) -> bool {
    carries_signature(headers, log, plain_text, |kind| token_message(witness, kind))
}

/// The same for the token that `log` gave its issuer.
pub fn is_from_the_issuer(
    headers: &HeaderMap,
    log: &VerifierKey,
    witness: &VerifierKey,
    plain_text: PlainText,
) -> bool {
    carries_signature(headers, log, plain_text, |kind| issuer_token_message(witness, kind))
}

fn carries_signature(
    headers: &HeaderMap,
    log: &VerifierKey,
    plain_text: PlainText,
    message: impl Fn(PlainText) -> String,
) -> bool {
    let Some(signature) = shown_signature(headers) else { return false };
    let is = |kind| Ed25519.is_valid(log.public_key(), message(kind).as_bytes(), &signature);
    is(PlainText::Refused) || plain_text.is_tolerated() && is(PlainText::Tolerated)
}

/// The bytes of a request's token, if that is in hex.
pub(crate) fn shown_signature(headers: &HeaderMap) -> Option<Vec<u8>> {
    hex::decode(headers.get("authorization")?.as_bytes().strip_prefix(b"Bearer ")?).ok()
}

fn issuer_token_message(witness: &VerifierKey, plain_text: PlainText) -> String {
    format!("tally/issuer-token/{}\nwitness {witness}\n", token_version(plain_text))
}

fn token_message(witness: &VerifierKey, plain_text: PlainText) -> String {
    format!("tally/witness-token/{}\nwitness {witness}\n", token_version(plain_text))
}

fn token_version(plain_text: PlainText) -> &'static str {
    if plain_text.is_tolerated() { "v1" } else { "v2" }
}
