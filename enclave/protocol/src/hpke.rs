//! HPKE (RFC 9180) in base mode, for one message, with HKDF-SHA256 and AES-128-GCM.
//!
//! Uploads use the hybrid KEM of [`xwing`](crate::xwing). Oblivious HTTP, which wraps an upload that is sealed already,
//! uses DHKEM(X25519, HKDF-SHA256), which is here.
//!
//! The key schedule is written out because we need its exporter, which rustls's HPKE does not offer, and because
//! all uploads with one header share the hash of their `info`. HMAC is RustCrypto's, which is quicker on short
//! messages; AES-GCM is aws-lc's.

use std::{fmt, sync::LazyLock};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tlog::Hash;
use x25519_batch::{Secret, Shared};
use zeroize::Zeroizing;

/// What sealing adds to a message.
pub const TAG_BYTES: usize = 16;

/// HMAC under the empty salt.
static UNSALTED: LazyLock<Keyed> = LazyLock::new(|| Keyed::new(b""));

/// The key encapsulation mechanism. Its id goes into every secret that is derived.
#[derive(Clone, Copy)]
pub enum Kem {
    /// DHKEM(X25519, HKDF-SHA256), 0x0020.
    X25519,
    /// MLKEM768-X25519, 0x647a.
    XWing,
}

/// An X25519 public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Hash", into = "Hash")]
pub struct PublicKey(pub [u8; 32]);

/// An X25519 secret key.
pub struct SecretKey {
    private: Secret,
    public: PublicKey,
}

/// `key_schedule_context` of section 5.1: the part of the key schedule that depends only on `info`.
pub struct Schedule {
    kem: Kem,
    context: [u8; 65],
}

/// The secrets that a sender and a recipient share.
pub struct Context {
    key: LessSafeKey,
    nonce: [u8; 12],
    /// For secrets that are derived from the context.
    pub exporter: Exporter,
}

/// The exporter secret of section 5.3.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "[u8; 32]", into = "[u8; 32]")]
pub struct Exporter(Zeroizing<[u8; 32]>);

/// HMAC-SHA256 that has taken in its key. That is half the cost of a short message, so it is worth reusing.
struct Keyed(Hmac<Sha256>);

impl Kem {
    /// `suite_id` of section 5.1.
    fn suite(self) -> &'static [u8] {
        match self {
            Self::X25519 => b"HPKE\x00\x20\x00\x01\x00\x01",
            Self::XWing => b"HPKE\x64\x7a\x00\x01\x00\x01",
        }
    }
}

/// The shared secret of DHKEM (section 4.1), from the X25519 result `dh`.
pub fn dhkem_secret(dh: &[u8; 32], ephemeral: &PublicKey, recipient: &PublicKey) -> Shared {
    const SUITE: &[u8] = b"KEM\x00\x20";
    let prk = Keyed::new(&*UNSALTED.extract(SUITE, b"eae_prk", dh));
    prk.expand(SUITE, b"shared_secret", [ephemeral.0, recipient.0].as_flattened())
}

impl SecretKey {
    /// The key whose scalar is `secret`, which must be 32 random bytes.
    pub fn new(secret: &[u8; 32]) -> Self {
        let private = Secret::new(secret);
        Self { public: PublicKey(private.public()), private }
    }

    /// Its public half.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// `None` if `peer` has low order, which would make the result zero whatever the secret.
    pub fn agree(&self, peer: &PublicKey) -> Option<Shared> {
        self.private.agree(&peer.0)
    }

    /// [`agree`](Self::agree) with each of `peers`.
    pub fn agree_all(&self, peers: impl Iterator<Item = PublicKey>) -> Vec<Option<Shared>> {
        self.private.agree_all(&peers.map(|peer| peer.0).collect::<Vec<_>>())
    }
}

impl Schedule {
    /// For messages that are bound to `info`.
    pub fn new(kem: Kem, info: &[u8]) -> Self {
        let mut context = [0; 65];
        context[1..33].copy_from_slice(&*UNSALTED.extract(kem.suite(), b"psk_id_hash", b""));
        context[33..].copy_from_slice(&*UNSALTED.extract(kem.suite(), b"info_hash", info));
        Self { kem, context }
    }

    /// Section 5.1, from the KEM's `shared` secret.
    pub fn context(&self, shared: &[u8; 32]) -> Context {
        let suite = self.kem.suite();
        let secret = Keyed::new(&*Keyed::new(shared).extract(suite, b"secret", b""));
        let key = secret.expand::<16>(suite, b"key", &self.context);
        Context {
            key: LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &*key).expect("the key has 16 bytes")),
            nonce: *secret.expand(suite, b"base_nonce", &self.context),
            exporter: Exporter(secret.expand(suite, b"exp", &self.context)),
        }
    }
}

impl Context {
    /// The ciphertext and tag of the context's only message.
    pub fn seal(&self, plaintext: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(plaintext.len() + TAG_BYTES);
        sealed.extend_from_slice(plaintext);
        let nonce = Nonce::assume_unique_for_key(self.nonce);
        self.key.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed).expect("a record is small");
        sealed
    }

    /// The context's only message, unless `sealed` is not that.
    pub fn open(&self, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let mut plaintext = Zeroizing::new(sealed.to_vec());
        let nonce = Nonce::assume_unique_for_key(self.nonce);
        let length = self.key.open_in_place(nonce, Aad::empty(), &mut plaintext).ok()?.len();
        plaintext.truncate(length);
        Some(plaintext)
    }
}

impl Exporter {
    /// The secret that is named `context`. `kem` is that of the [`Schedule`] that the exporter came from.
    pub fn export(&self, kem: Kem, context: &[u8]) -> [u8; 16] {
        *Keyed::new(&*self.0).expand(kem.suite(), b"sec", context)
    }
}

impl Keyed {
    fn new(key: &[u8]) -> Self {
        Self(Hmac::new_from_slice(key).expect("HMAC takes a key of any length"))
    }

    /// `LabeledExtract` of section 4. The key is the salt.
    fn extract(&self, suite: &[u8], label: &[u8], input: &[u8]) -> Zeroizing<[u8; 32]> {
        self.mac(&[b"HPKE-v1", suite, label, input])
    }

    /// `LabeledExpand` of section 4, for at most one block. The key is `prk`.
    fn expand<const N: usize>(&self, suite: &[u8], label: &[u8], info: &[u8]) -> Zeroizing<[u8; N]> {
        self.mac(&[&(N as u16).to_be_bytes(), b"HPKE-v1", suite, label, info, &[1]])
    }

    fn mac<const N: usize>(&self, parts: &[&[u8]]) -> Zeroizing<[u8; N]> {
        let mut mac = self.0.clone();
        parts.iter().for_each(|part| mac.update(part));
        Zeroizing::new(*mac.finalize().as_bytes().first_chunk().expect("at most one block is asked for"))
    }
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
