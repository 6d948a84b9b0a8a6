//! What the log's key signs besides checkpoints. No message here can be read as a checkpoint, whose second line is a
//! number.

use aws_lc_rs::signature::Ed25519KeyPair;
use platform::Seed;
use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Ed25519, Hash, SignatureCheck, VerifierKey};
use transport::{BearerToken, HeaderMap, PlainText};

/// The log's secret key, for its dealings with witnesses and keepers.
pub struct LogKey(Ed25519KeyPair);

/// One attempt to have a checkpoint signed, as in Paxos. Ballots are ordered by their fields in turn. Each names its tree, so
/// no two ledgers can use one ballot for different entries, even if they were cloned from one memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    /// Higher than any that the ledger has heard of.
    pub number: u64,
    /// How many entries the checkpoint is to have.
    pub size: u64,
    /// Their root.
    pub root: Hash,
}

/// The log's word that it has committed some entries, and means to sign a checkpoint of them. It is no checkpoint, and
/// nobody but a keeper or the log itself has a use for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// How many entries. They are the first of the ballot's, and none if it only asks for a promise.
    pub size: u64,
    /// Their root.
    pub root: Hash,
    /// The attempt that it is part of.
    pub ballot: Ballot,
    /// Two halves are encoded with no length.
    pub signature: [[u8; 32]; 2],
}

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

    /// The same for the issuer. It opens only the routes for the issuer's register.
    pub fn issuer_token_for(&self, witness: &VerifierKey, plain_text: PlainText) -> BearerToken {
        hex::encode(self.0.sign(issuer_token_message(witness, plain_text).as_bytes()))
            .parse()
            .expect("hex is printable")
    }

    /// Asks for a promise. Its root is no tree's, so it never passes for a whole proposal, even of an empty log.
    pub fn prepare(&self, ballot: Ballot) -> Proposal {
        self.propose(0, Hash::default(), ballot)
    }

    /// Signs a [`Proposal`] with these fields.
    pub fn propose(&self, size: u64, root: Hash, ballot: Ballot) -> Proposal {
        let mut proposal = Proposal { size, root, ballot, signature: Default::default() };
        let signature = self.0.sign(proposal.message().as_bytes());
        proposal.signature.as_flattened_mut().copy_from_slice(signature.as_ref());
        proposal
    }
}

impl Ballot {
    /// Its tree, in the form that proofs are checked against.
    pub fn head(&self) -> Checkpoint {
        Checkpoint { origin: String::new(), size: self.size, root: self.root }
    }
}

impl Proposal {
    /// Whether it covers all of its ballot's entries. The log sends one only after it has won that ballot.
    pub fn is_whole(&self) -> bool {
        self.head() == self.ballot.head()
    }

    /// Whether `log` signed it.
    pub fn is_by(&self, log: &VerifierKey) -> bool {
        Ed25519.is_valid(log.public_key(), self.message().as_bytes(), self.signature.as_flattened())
    }

    /// Its tree, in the form that proofs are checked against.
    pub fn head(&self) -> Checkpoint {
        Checkpoint { origin: String::new(), size: self.size, root: self.root }
    }

    fn message(&self) -> String {
        let Ballot { number, size, root } = self.ballot;
        format!("tally/proposal/v2\nsize {}\nroot {}\nballot {number} {size} {root}\n", self.size, self.root)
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
    let token = headers.get("authorization").and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    let Some(signature) = token.and_then(|token| hex::decode(token).ok()) else { return false };
    let is = |kind| Ed25519.is_valid(log.public_key(), message(kind).as_bytes(), &signature);
    is(PlainText::Refused) || plain_text.is_tolerated() && is(PlainText::Tolerated)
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
