//! The keys of logs and witnesses (c2sp.org/signed-note, c2sp.org/tlog-cosignature).

use std::{fmt, str::FromStr};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{
    Checkpoint, Hash, Malformed,
    note::{cosigned_message, signature_line},
    text::{is_name, parse_base64, to_base64},
};

/// What a key signs. The value is its signature type in the note format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyKind {
    /// Checkpoints.
    Log = 0x01,
    /// Checkpoints together with a time.
    Witness = 0x04,
}

/// A named public key, written `NAME+ID+KEY` (a "vkey").
#[derive(Clone, PartialEq, Eq)]
pub struct VerifierKey {
    name: String,
    kind: KeyKind,
    public_key: [u8; 32],
    id: [u8; 4],
}

impl VerifierKey {
    fn new(name: &str, kind: KeyKind, public_key: [u8; 32]) -> Self {
        let Hash([a, b, c, d, ..]) = Hash::of_parts(&[name.as_bytes(), b"\n", &[kind as u8], &public_key]);
        Self { name: name.to_owned(), kind, public_key, id: [a, b, c, d] }
    }

    /// The name on this key's signature lines. For a log it is also the origin.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether the key is a log's or a witness's.
    pub fn kind(&self) -> KeyKind {
        self.kind
    }

    /// The Ed25519 public key.
    pub fn public_key(&self) -> &[u8; 32] {
        &self.public_key
    }

    pub(crate) fn id(&self) -> [u8; 4] {
        self.id
    }
}

impl fmt::Display for VerifierKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = [&[self.kind as u8][..], &self.public_key].concat();
        write!(f, "{}+{}+{}", self.name, hex::encode(self.id), to_base64(&key))
    }
}

impl fmt::Debug for VerifierKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for VerifierKey {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        // Base64 may itself hold a plus sign.
        let (name, id, key) = match text.splitn(3, '+').collect::<Vec<_>>()[..] {
            [name, id, key] if is_name(name) => (name, id, parse_base64(key)?),
            _ => return Err(Malformed("a verifier key of the form NAME+ID+KEY")),
        };
        let (kind, public_key) = match key.split_first() {
            Some((0x01, rest)) => (KeyKind::Log, rest),
            Some((0x04, rest)) => (KeyKind::Witness, rest),
            _ => {
                return Err(Malformed("an Ed25519 key of a log or a witness; ML-DSA keys are not supported"));
            }
        };
        let public_key = public_key.try_into().map_err(|_| Malformed("a public key of 32 bytes"))?;
        let key = Self::new(name, kind, public_key);
        if hex::encode(key.id) == id { Ok(key) } else { Err(Malformed("an id that matches its key")) }
    }
}

impl Serialize for VerifierKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for VerifierKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}

/// A named private key. A name holds no space or plus sign;
/// [`Policy::check`](crate::Policy::check) refuses one that does.
pub struct Signer {
    pair: Ed25519KeyPair,
    vkey: VerifierKey,
}

impl Signer {
    /// A log's key, for [`sign`](Self::sign). Its name is the log's origin.
    pub fn log(name: &str, seed: &[u8; 32]) -> Self {
        Self::new(name, KeyKind::Log, seed)
    }

    /// A witness's key, for [`cosign`](Self::cosign).
    pub fn witness(name: &str, seed: &[u8; 32]) -> Self {
        Self::new(name, KeyKind::Witness, seed)
    }

    fn new(name: &str, kind: KeyKind, seed: &[u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        let public_key = pair.public_key().as_ref().try_into().expect("a public key has 32 bytes");
        Self { pair, vkey: VerifierKey::new(name, kind, public_key) }
    }

    /// The public half.
    pub fn vkey(&self) -> VerifierKey {
        self.vkey.clone()
    }

    /// The whole note: the checkpoint's text, a blank line and the log's signature.
    pub fn sign(&self, checkpoint: &Checkpoint) -> String {
        let text = checkpoint.text();
        format!("{text}\n{}", signature_line(&self.vkey, self.pair.sign(text.as_bytes()).as_ref()))
    }

    /// One line to append to the note, newline included. It says: at `time` (Unix seconds, not zero)
    /// this was the largest consistent tree that I knew.
    pub fn cosign(&self, checkpoint: &Checkpoint, time: u64) -> String {
        let signature = self.pair.sign(cosigned_message(&checkpoint.text(), time).as_bytes());
        signature_line(&self.vkey, &[&time.to_be_bytes(), signature.as_ref()].concat())
    }
}
