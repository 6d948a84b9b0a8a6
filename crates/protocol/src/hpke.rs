//! HPKE (RFC 9180) in base mode, for one message, with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM.
//!
//! The primitives are aws-lc's. The key schedule is written out because we need its exporter, which rustls's
//! HPKE does not offer, and because all uploads with one header share the hash of their `info`.

use std::fmt;

use aws_lc_rs::{
    aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey},
    agreement::{self, PrivateKey, UnparsedPublicKey, X25519},
    hmac::{self, HMAC_SHA256},
};
use serde::{Deserialize, Serialize};
use tlog::Hash;
use zeroize::Zeroizing;

const KEM: &[u8] = b"KEM\x00\x20";
const SUITE: &[u8] = b"HPKE\x00\x20\x00\x01\x00\x01";
pub(crate) const TAG_BYTES: usize = 16;

/// An X25519 public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Hash", into = "Hash")]
pub struct PublicKey(pub [u8; 32]);

/// An X25519 secret key.
pub struct SecretKey {
    private: PrivateKey,
    public: PublicKey,
}

/// `key_schedule_context` of section 5.1: the part of the key schedule that depends only on `info`.
pub(crate) struct Schedule([u8; 65]);

/// The secrets that a sender and a recipient share.
pub(crate) struct Context {
    key: LessSafeKey,
    nonce: [u8; 12],
    pub(crate) exporter: Exporter,
}

/// The exporter secret of section 5.3.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "[u8; 32]", into = "[u8; 32]")]
pub(crate) struct Exporter(Zeroizing<[u8; 32]>);

impl SecretKey {
    /// The key whose scalar is `secret`, which must be 32 random bytes.
    pub fn new(secret: &[u8; 32]) -> Self {
        let private = PrivateKey::from_private_key(&X25519, secret).expect("any 32 bytes are an X25519 key");
        let public = private.compute_public_key().expect("every X25519 key has a public half");
        Self { public: PublicKey(public.as_ref().try_into().expect("it has 32 bytes")), private }
    }

    /// Its public half.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// `None` if `peer` has low order, which would make the result zero whatever the secret.
    pub(crate) fn agree(&self, peer: &PublicKey) -> Option<Zeroizing<[u8; 32]>> {
        let keep = |shared: &[u8]| shared.try_into().map(Zeroizing::new).map_err(drop);
        agreement::agree(&self.private, UnparsedPublicKey::new(&X25519, &peer.0), (), keep).ok()
    }
}

impl Schedule {
    pub(crate) fn new(info: &[u8]) -> Self {
        let mut context = [0; 65];
        context[1..33].copy_from_slice(&*extract(SUITE, b"", b"psk_id_hash", b""));
        context[33..].copy_from_slice(&*extract(SUITE, b"", b"info_hash", info));
        Self(context)
    }

    /// Sections 4.1 and 5.1, from the X25519 result `dh`.
    pub(crate) fn context(&self, dh: &[u8; 32], ephemeral: &PublicKey, recipient: &PublicKey) -> Context {
        let prk = extract(KEM, b"", b"eae_prk", dh);
        let shared = expand::<32>(KEM, &prk, b"shared_secret", &[ephemeral.0, recipient.0].concat());
        let secret = extract(SUITE, &*shared, b"secret", b"");
        let key = expand::<16>(SUITE, &secret, b"key", &self.0);
        Context {
            key: LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &*key).expect("the key has 16 bytes")),
            nonce: *expand(SUITE, &secret, b"base_nonce", &self.0),
            exporter: Exporter(expand(SUITE, &secret, b"exp", &self.0)),
        }
    }
}

impl Context {
    /// The ciphertext and tag of the context's only message.
    pub(crate) fn seal(&self, plaintext: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(plaintext.len() + TAG_BYTES);
        sealed.extend_from_slice(plaintext);
        let nonce = Nonce::assume_unique_for_key(self.nonce);
        self.key.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed).expect("a record is small");
        sealed
    }

    pub(crate) fn open(&self, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let mut plaintext = Zeroizing::new(sealed.to_vec());
        let nonce = Nonce::assume_unique_for_key(self.nonce);
        let length = self.key.open_in_place(nonce, Aad::empty(), &mut plaintext).ok()?.len();
        plaintext.truncate(length);
        Some(plaintext)
    }
}

impl Exporter {
    pub(crate) fn export(&self, context: &[u8]) -> [u8; 16] {
        *expand(SUITE, &self.0, b"sec", context)
    }
}

/// `LabeledExtract` of section 4.
fn extract(suite: &[u8], salt: &[u8], label: &[u8], input: &[u8]) -> Zeroizing<[u8; 32]> {
    mac(salt, &[b"HPKE-v1", suite, label, input])
}

/// `LabeledExpand` of section 4, for at most one block.
fn expand<const N: usize>(suite: &[u8], prk: &[u8; 32], label: &[u8], info: &[u8]) -> Zeroizing<[u8; N]> {
    mac(prk, &[&(N as u16).to_be_bytes(), b"HPKE-v1", suite, label, info, &[1]])
}

fn mac<const N: usize>(key: &[u8], parts: &[&[u8]]) -> Zeroizing<[u8; N]> {
    let mut context = hmac::Context::with_key(&hmac::Key::new(HMAC_SHA256, key));
    parts.iter().for_each(|part| context.update(part));
    Zeroizing::new(*context.sign().as_ref().first_chunk().expect("at most one block is asked for"))
}

impl From<[u8; 32]> for Exporter {
    fn from(secret: [u8; 32]) -> Self {
        Self(Zeroizing::new(secret))
    }
}

impl From<Exporter> for [u8; 32] {
    fn from(exporter: Exporter) -> Self {
        *exporter.0
    }
}

// A public key is spelled like a hash: bare in binary, hex in text.
impl From<Hash> for PublicKey {
    fn from(spelling: Hash) -> Self {
        Self(spelling.0)
    }
}

impl From<PublicKey> for Hash {
    fn from(key: PublicKey) -> Self {
        Self(key.0)
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}
