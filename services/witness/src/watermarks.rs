//! A register for each group of aggregators, which holds how far that group has got. A group stores its watermark here
//! before it gives receipts, so that it finds out if its own disks are ever restored from a backup.
//!
//! Within one generation of the group, the register only rises. Another generation takes it over by compare-and-swap: it
//! must name exactly the watermark that it replaces, which shows that it has judged that one. So evidence is never
//! overwritten unseen, and a process of an earlier generation can store nothing more. An empty register refuses a write that names
//! one to replace, which is how a group learns that the witness has lost its disk.
//!
//! Writes are signed with a key that the log's key has certified, and answers with the witness's own. So a stranger can
//! store nothing, a witness can make nothing up, and one witness cannot pass for two.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use anyhow::Result;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use platform::{DataFolder, Seed};
use serde::{Deserialize, Serialize};
use tlog::{Ed25519, Hash, SignatureCheck, VerifierKey};
use tokio::{sync::Mutex, task::spawn_blocking};
use transport::{Problem, StatusCode};

/// For a request, and for an answer.
pub(crate) const MAX_MESSAGE_BYTES: usize = 1024;
/// Bounds what the operator can make a witness keep. Each group that a deployment ever has takes one.
const MAX_REGISTERS: usize = 16 << 10;
const FOLDER: &str = "watermarks";

// The keys of the log and of witnesses sign other things too, none of which begins like these.
const CERTIFICATE: &str = "tally/watermark-key/v1\n";
const WRITE: &str = "tally/watermark-write/v1\n";
const ANSWER: &str = "tally/watermark-answer/v1\n";

/// A position in a group's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// Names the group's life from one cold start to the next. A witness does not order generations.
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

/// Signs one group's writes, and checks what witnesses say that it wrote.
pub struct WatermarkWriter {
    key: Ed25519KeyPair,
    certificate: Vec<u8>,
    register: Name,
}

/// Which register.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Name {
    key: [u8; 32],
    group: u32,
}

/// What a register holds: the last write that it took.
#[derive(Clone, Serialize, Deserialize)]
struct Write {
    watermark: Watermark,
    replaces: Option<Watermark>,
    signature: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    register: Name,
    certificate: Vec<u8>,
    write: Write,
    nonce: Hash,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    held: Write,
    signature: Vec<u8>,
}

/// One witness's registers.
pub(crate) struct WatermarkStore {
    log: VerifierKey,
    key: Ed25519KeyPair,
    folder: Arc<DataFolder>,
    /// What is known to be synced. Each has its own lock, so that no group waits for another's write.
    synced: Mutex<BTreeMap<Name, Arc<Mutex<Option<Write>>>>>,
}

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
    fn is_genuine(&self, register: Name) -> bool {
        let signed = message(WRITE, &(register, self.watermark, self.replaces));
        Ed25519.is_valid(&register.key, &signed, &self.signature)
    }

    fn supersedes(&self, held: Watermark) -> bool {
        if self.watermark.generation == held.generation {
            self.watermark.batches > held.batches
        } else {
            self.replaces == Some(held)
        }
    }
}

impl Answer {
    /// What the register holds, if this is the answer of `witness` to `request`, and the group wrote that.
    pub fn verify(&self, witness: &VerifierKey, request: &Request) -> Result<Watermark, &'static str> {
        if !Ed25519.is_valid(witness.public_key(), &request.answered_with(&self.held), &self.signature) {
            return Err("it is not this witness's answer to our request; check the witness's address");
        }
        if !self.held.is_genuine(request.register) {
            return Err("this group never wrote that watermark");
        }
        Ok(self.held.watermark)
    }
}

impl Request {
    fn answered_with(&self, held: &Write) -> Vec<u8> {
        message(ANSWER, &(self.nonce, self.register, held.watermark))
    }
}

impl WatermarkStore {
    /// Opens those in the witness's `folder`.
    pub fn open(folder: &Path, log: &VerifierKey, seed: &Seed) -> Result<Self> {
        let folder = DataFolder::claim(folder.join(FOLDER), &log.to_string())?.into();
        Ok(Self { log: log.clone(), key: key_pair(seed), folder, synced: Mutex::default() })
    }

    /// Takes the write if it supersedes what is held, and answers with what is then on the disk.
    pub async fn exchange(&self, request: Request) -> Result<Answer, Problem> {
        let mut synced = self.register_for(&request).await?.lock_owned().await;
        let (folder, write) = (self.folder.clone(), request.write.clone());
        let file = format!("{}-{}", hex::encode(request.register.key), request.register.group);
        // The lock goes with the work, so a caller that hangs up cannot part the comparison from the write.
        let work = move || -> Result<Option<Write>> {
            let before = match &*synced {
                Some(held) if !write.supersedes(held.watermark) => return Ok(Some(held.clone())),
                Some(held) => Some(held.clone()),
                // An earlier process may have died before it synced this, so it is stored again either way.
                None => folder.load(&file)?.map(|bytes| postcard::from_bytes(&bytes)).transpose()?,
            };
            if before.is_none() && write.replaces.is_some() {
                return Ok(None);
            }
            let held = before.filter(|held| !write.supersedes(held.watermark)).unwrap_or(write);
            // Commit point. After a failure the disk holds either write, and neither is lower than what was answered.
            folder.store(&file, &postcard::to_stdvec(&held)?)?;
            Ok(Some(synced.insert(held).clone()))
        };
        let held = spawn_blocking(work).await.unwrap_or_else(|error| Err(error.into())).map_err(|error| {
            tracing::error!("cannot store a watermark: {error:#}");
            Problem::unavailable("disk", "this witness cannot write to its disk")
        })?;
        let empty = || Problem::new(StatusCode::CONFLICT, "empty", "this register holds nothing to replace");
        let held = held.ok_or_else(empty)?;
        Ok(Answer { signature: self.key.sign(&request.answered_with(&held)).as_ref().to_vec(), held })
    }

    async fn register_for(&self, request: &Request) -> Result<Arc<Mutex<Option<Write>>>, Problem> {
        let (name, refuse) = (request.register, |code, why| Problem::new(StatusCode::FORBIDDEN, code, why));
        if !request.write.is_genuine(name) {
            return Err(refuse("unsigned", "the watermark is not signed with the key that it names"));
        }
        if let Some(register) = self.synced.lock().await.get(&name) {
            return Ok(register.clone());
        }
        if !Ed25519.is_valid(self.log.public_key(), &message(CERTIFICATE, &name.key), &request.certificate) {
            return Err(refuse("unsigned", "the log of this witness has not certified that key"));
        }
        let mut synced = self.synced.lock().await;
        if synced.len() >= MAX_REGISTERS {
            return Err(refuse("too_many_groups", "this witness keeps no more groups' watermarks"));
        }
        Ok(synced.entry(name).or_default().clone())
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
