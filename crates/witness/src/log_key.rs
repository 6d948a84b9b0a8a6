//! What the log's key signs besides checkpoints. No message here can be read as a checkpoint, whose second line is a
//! number.

use aws_lc_rs::signature::Ed25519KeyPair;
use host::Seed;
use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Ed25519, Hash, SignatureCheck, VerifierKey};
use transport::{BearerToken, HeaderMap};

/// The log's secret key, for its dealings with witnesses.
pub struct LogKey(Ed25519KeyPair);

/// The log's word that it has committed some entries, and means to sign a checkpoint of them. It is no checkpoint, and
/// nobody but a witness or the log itself has a use for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// How many entries.
    pub size: u64,
    /// Their root.
    pub root: Hash,
    /// How many entries of this history the log has signed a checkpoint for already.
    pub settled: u64,
    /// Two halves are encoded with no length.
    pub(crate) signature: [[u8; 32]; 2],
}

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

    /// The same for the issuer. It opens only the routes for the issuer's register.
    pub fn issuer_token_for(&self, witness: &VerifierKey) -> BearerToken {
        hex::encode(self.0.sign(issuer_token_message(witness).as_bytes())).parse().expect("hex is printable")
    }

    /// Signs a [`Proposal`] with these fields.
    pub fn propose(&self, size: u64, root: Hash, settled: u64) -> Proposal {
        let mut proposal = Proposal { size, root, settled, signature: Default::default() };
        let signature = self.0.sign(proposal.message().as_bytes());
        proposal.signature.as_flattened_mut().copy_from_slice(signature.as_ref());
        proposal
    }
}

impl Proposal {
    /// Whether `log` signed it.
    pub fn is_by(&self, log: &VerifierKey) -> bool {
        Ed25519.is_valid(log.public_key(), self.message().as_bytes(), self.signature.as_flattened())
    }

    /// Its tree, in the form that proofs are checked against.
    pub fn head(&self) -> Checkpoint {
        Checkpoint { origin: String::new(), size: self.size, root: self.root }
    }

    fn message(&self) -> String {
        format!("tally/proposal/v1\nsize {}\nroot {}\nsettled {}\n", self.size, self.root, self.settled)
    }
}

/// Whether a request to `witness` carries the token of `log`.
pub(crate) fn is_from_the_log(headers: &HeaderMap, log: &VerifierKey, witness: &VerifierKey) -> bool {
    carries_signature(headers, log, &token_message(witness))
}

/// Whether it carries the token that `log` gave its issuer.
pub(crate) fn is_from_the_issuer(headers: &HeaderMap, log: &VerifierKey, witness: &VerifierKey) -> bool {
    carries_signature(headers, log, &issuer_token_message(witness))
}

fn carries_signature(headers: &HeaderMap, log: &VerifierKey, message: &str) -> bool {
    let token = headers.get("authorization").and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    token
        .and_then(|token| hex::decode(token).ok())
        .is_some_and(|signature| Ed25519.is_valid(log.public_key(), message.as_bytes(), &signature))
}

fn issuer_token_message(witness: &VerifierKey) -> String {
    format!("tally/issuer-token/v1\nwitness {witness}\n")
}

fn token_message(witness: &VerifierKey) -> String {
    format!("tally/witness-token/v1\nwitness {witness}\n")
}
