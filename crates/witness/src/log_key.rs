//! What the log's key signs besides checkpoints. No message here can be read as a checkpoint, whose second line is a
//! number.

use aws_lc_rs::signature::Ed25519KeyPair;
use host::Seed;
use tlog::{Ed25519, SignatureCheck, VerifierKey};
use transport::{BearerToken, HeaderMap};

/// The log's secret key, for its dealings with witnesses.
pub struct LogKey(Ed25519KeyPair);

impl LogKey {
    /// From the seed of the key that signs its checkpoints.
    pub fn new(seed: &Seed) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed.bytes()).expect("any 32 bytes are a seed"))
    }

    /// The token by which `witness` tells the log from strangers. It is a signature, so a witness needs no secret to
    /// check it, and it is of no use at any other witness.
    pub fn token_for(&self, witness: &VerifierKey) -> BearerToken {
        hex::encode(self.0.sign(token_message(witness).as_bytes())).parse().expect("hex is printable")
    }
}

/// Whether a request to `witness` carries the token of `log`.
pub(crate) fn is_from_the_log(headers: &HeaderMap, log: &VerifierKey, witness: &VerifierKey) -> bool {
    let token = headers.get("authorization").and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    token.and_then(|token| hex::decode(token).ok()).is_some_and(|signature| {
        Ed25519.is_valid(log.public_key(), token_message(witness).as_bytes(), &signature)
    })
}

fn token_message(witness: &VerifierKey) -> String {
    format!("tally/witness-token/v1\nwitness {witness}\n")
}
