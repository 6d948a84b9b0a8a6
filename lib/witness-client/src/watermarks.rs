//! The messages by which a group of aggregators has a keeper store how far it has got.
//!
//! Writes are signed with a key that the log's key has certified, and answers with the keeper's own. So a stranger can
//! store nothing, a keeper can make nothing up, and one keeper cannot pass for two.

use std::time::Duration;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use platform::Seed;
use serde::{Deserialize, Serialize};
use tlog::{Ed25519, Hash, SignatureCheck, VerifierKey};

/// For a request, and for an answer.
pub const MAX_MESSAGE_BYTES: usize = 1024;

// The keys of the log and of keepers sign other things too, none of which begins like these.
const CERTIFICATE: &str = "tally/watermark-key/v1\n";
const WRITE: &str = "tally/watermark-write/v1\n";
const ANSWER: &str = "tally/watermark-answer/v1\n";

/// A position in a group's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// Names the group's life from one cold start to the next. A keeper does not order generations.
    pub generation: (u64, u64),
    /// Rises within a generation.
    pub batches: u64,
}

/// The key with which the hosts of a deployment's aggregators sign their watermarks.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WatermarkKey {
    seed: Seed,
    /// The log's signature of its public half, in hex.
    certificate: String,
}

/// Signs one group's writes, and checks what keepers say that it wrote.
pub struct WatermarkWriter {
    key: Ed25519KeyPair,
    certificate: Vec<u8>,
    register: Name,
}

/// Which register.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    /// The public half of a [`WatermarkKey`].
    pub key: [u8; 32],
    /// The group's number.
    pub group: u32,
}

/// What a register holds: the last write that it took.
#[derive(Clone, Serialize, Deserialize)]
pub struct Write {
    /// How far the group has got.
    pub watermark: Watermark,
    /// What it takes the register to hold.
    pub replaces: Option<Watermark>,
    signature: Vec<u8>,
}

/// The body of `POST /watermark`.
#[derive(Serialize, Deserialize)]
pub struct Request {
    /// Where to write.
    pub register: Name,
    certificate: Vec<u8>,
    /// What to write.
    pub write: Write,
    nonce: Hash,
}

/// Its answer. A [`Contact`] and a [challenge](Holding::challenge) follow, unless the keeper is an older one.
#[derive(Serialize, Deserialize)]
pub struct Answer {
    held: Write,
    signature: Vec<u8>,
}

/// What a keeper has said of a register.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    /// What is on its disk.
    pub watermark: Watermark,
    /// When the group last wrote it.
    pub contact: Contact,
    /// Drawn by the keeper's process. Its contact begins only with a write that repeats this, since any other may be an old one.
    pub challenge: Option<Challenge>,
}

/// See [`Holding::challenge`]. It is repeated as the start of a request's nonce.
pub type Challenge = [u8; 8];

/// When the group last told a keeper's present process the watermark that it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contact {
    /// The process has it only from its disk, which may be an old copy.
    #[default]
    Never,
    /// Longer ago than [`RECENT`].
    Earlier,
    /// Within that time, so the writer may still be running.
    Recent,
}

/// A group's leader writes its watermark at least twice in this time, even if it has not moved.
pub const RECENT: Duration = Duration::from_millis(2500);

/// Signs a keeper's answers.
pub struct Answerer(Ed25519KeyPair);

impl WatermarkKey {
    /// A new key, whose registers are all empty, for the log whose secret is `log_seed`.
    pub fn generate(log_seed: &Seed) -> Self {
        let seed = Seed::generate();
        let certificate = key_pair(log_seed).sign(&message(CERTIFICATE, &public_key(&key_pair(&seed))));
        Self { seed, certificate: hex::encode(certificate) }
    }

    /// The writer of `group`'s register.
    pub fn writer(&self, group: u32) -> WatermarkWriter {
        let key = key_pair(&self.seed);
        let register = Name { key: public_key(&key), group };
        WatermarkWriter { key, certificate: hex::decode(&self.certificate).unwrap_or_default(), register }
    }
}

impl WatermarkWriter {
    pub(crate) fn request(&self, watermark: Watermark, replaces: Option<Watermark>) -> Request {
        let signature = self.key.sign(&message(WRITE, &(self.register, watermark, replaces)));
        Request {
            register: self.register,
            certificate: self.certificate.clone(),
            write: Write { watermark, replaces, signature: signature.as_ref().to_vec() },
            nonce: Hash(*Seed::generate().bytes()),
        }
    }
}

impl Write {
    /// Whether the owner of `register` signed it.
    pub fn is_genuine(&self, register: Name) -> bool {
        let signed = message(WRITE, &(register, self.watermark, self.replaces));
        Ed25519.is_valid(&register.key, &signed, &self.signature)
    }

    /// Whether a register that holds `held` takes it.
    pub fn supersedes(&self, held: Watermark) -> bool {
        if self.watermark.generation == held.generation {
            self.watermark.batches > held.batches
        } else {
            self.replaces == Some(held)
        }
    }
}

impl Answer {
    /// What the register holds, if this is the answer of `keeper` to `request`, and the group wrote that.
    pub fn verify(&self, keeper: &VerifierKey, request: &Request) -> Result<Watermark, &'static str> {
        if !Ed25519.is_valid(keeper.public_key(), &request.answered_with(&self.held), &self.signature) {
            return Err("it is not this keeper's answer to our request; check the keeper's address");
        }
        if !self.held.is_genuine(request.register) {
            return Err("this group never wrote that watermark");
        }
        Ok(self.held.watermark)
    }
}

impl Request {
    /// Whether `log` has certified the key of its register.
    pub fn is_certified_by(&self, log: &VerifierKey) -> bool {
        Ed25519.is_valid(log.public_key(), &message(CERTIFICATE, &self.register.key), &self.certificate)
    }

    /// Whether it was made after the keeper's process had shown `challenge`.
    pub fn repeats(&self, challenge: &Challenge) -> bool {
        self.nonce.0.starts_with(challenge)
    }

    pub(crate) fn repeating(mut self, challenge: Option<Challenge>) -> Self {
        challenge.iter().for_each(|it| self.nonce.0[..it.len()].copy_from_slice(it));
        self
    }

    fn answered_with(&self, held: &Write) -> Vec<u8> {
        message(ANSWER, &(self.nonce, self.register, held.watermark))
    }
}

impl Answerer {
    /// From the keeper's secret key.
    pub fn new(seed: &Seed) -> Self {
        Self(key_pair(seed))
    }

    /// Says that after `request`, its register has `held` on the disk.
    pub fn answer(&self, request: &Request, held: Write) -> Answer {
        Answer { signature: self.0.sign(&request.answered_with(&held)).as_ref().to_vec(), held }
    }
}

fn key_pair(seed: &Seed) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(seed.bytes()).expect("any 32 bytes are a seed")
}

fn public_key(key: &Ed25519KeyPair) -> [u8; 32] {
    key.public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes")
}

fn message(kind: &str, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, kind.as_bytes().to_vec()).expect("bytes and numbers always encode")
}
