//! MLKEM768-X25519, also called X-Wing: the key encapsulation mechanism (KEM) under which uploads are sealed.
//!
//! The operator can record every upload and wait for a quantum computer. This KEM hashes an ML-KEM-768 secret
//! together with an X25519 one, so an upload stays shut unless both are broken. It is specified in
//! draft-connolly-cfrg-xwing-kem, and registered for HPKE as KEM 0x647a.
//!
//! ```text
//! public key    = ML-KEM key (1,184) | X25519 key (32)
//! encapsulation = ML-KEM ciphertext (1,088) | ephemeral X25519 key (32)
//! ```
//!
//! Only the combination is written here, so that the X25519 of a whole batch can be computed together.

use std::{fmt, sync::Arc};

use aws_lc_rs::digest::{Context, SHA3_256};
use ml_kem::{Decapsulate, KeyExport, ml_kem_768};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use shake::{ExtendableOutput, Shake256};
use tlog::{Hash, byte_string};
use x25519_batch::{Exchange, Shared};
use zeroize::Zeroizing;

use crate::{PublicKey, SecretKey};

const ML_KEM_KEY_BYTES: usize = 1184;
const ML_KEM_CIPHERTEXT_BYTES: usize = 1088;
const LABEL: &[u8] = br"\.//^\";

/// What a sender gives the recipient, so that both hold the same secret.
pub type Encapsulation = [u8; ML_KEM_CIPHERTEXT_BYTES + 32];

/// The ML-KEM half of an upload key. The other half is a [`PublicKey`].
#[derive(Clone, PartialEq, Eq)]
pub struct MlKemKey(pub Arc<[u8; ML_KEM_KEY_BYTES]>);

/// Both halves of an upload key, ready to encapsulate to.
pub struct Recipient {
    ml_kem: ml_kem_768::EncapsulationKey,
    x25519: PublicKey,
}

/// The secret of an upload key.
pub struct UploadSecret {
    ml_kem: ml_kem_768::DecapsulationKey,
    x25519: SecretKey,
}

impl Recipient {
    /// `None` if `ml_kem` fails the check of FIPS 203, section 7.2.
    pub fn new(ml_kem: &MlKemKey, x25519: PublicKey) -> Option<Self> {
        Some(Self { ml_kem: ml_kem_768::EncapsulationKey::new((&*ml_kem.0).into()).ok()?, x25519 })
    }

    /// A shared secret and its encapsulation. `random` must be fresh and secret. `None` if the X25519 half has low order.
    pub fn encapsulate(&self, random: &[u8; 64]) -> Option<(Shared, Encapsulation)> {
        let (halves, _) = random.as_chunks();
        let ephemeral = SecretKey::new(&halves[1]);
        let exchange = Exchange { public: ephemeral.public().0, shared: ephemeral.agree(&self.x25519)? };
        Some(self.encapsulate_with(&halves[0], &exchange))
    }

    /// As [`encapsulate`](Self::encapsulate), given a fresh `exchange` with the X25519 half.
    pub fn encapsulate_with(&self, random: &[u8; 32], exchange: &Exchange) -> (Shared, Encapsulation) {
        let (ciphertext, ml_kem_secret) = self.ml_kem.encapsulate_deterministic(random.into());
        let mut encapsulation = [0; _];
        encapsulation[..ML_KEM_CIPHERTEXT_BYTES].copy_from_slice(&ciphertext);
        encapsulation[ML_KEM_CIPHERTEXT_BYTES..].copy_from_slice(&exchange.public);
        let ml_kem_secret = Zeroizing::new(ml_kem_secret.0);
        (combine(&ml_kem_secret, &exchange.shared, &exchange.public, &self.x25519), encapsulation)
    }
}

impl UploadSecret {
    /// The key that follows from `seed`, which must be 32 random bytes.
    pub fn new(seed: &[u8; 32]) -> Self {
        let mut expanded = Zeroizing::new([0; 96]);
        Shake256::digest_xof(seed, &mut *expanded);
        let ml_kem_seed: &[u8; 64] = expanded.first_chunk().expect("there are 96 bytes");
        Self {
            ml_kem: ml_kem_768::DecapsulationKey::from_seed((*ml_kem_seed).into()),
            x25519: SecretKey::new(expanded.last_chunk().expect("there are 96 bytes")),
        }
    }

    /// The X25519 half of its public key.
    pub fn public(&self) -> PublicKey {
        self.x25519.public()
    }

    /// The ML-KEM half of its public key.
    pub fn ml_kem(&self) -> MlKemKey {
        MlKemKey(Arc::new(self.ml_kem.encapsulation_key().to_bytes().0))
    }

    /// The secret in each of `encapsulations`. `None` where the ephemeral key has low order.
    ///
    /// A damaged encapsulation gives no error, but a secret that its sender does not know.
    pub fn decapsulate_all(&self, encapsulations: &[&Encapsulation]) -> Vec<Option<Shared>> {
        let ephemeral = |encapsulation: &Encapsulation| *encapsulation.last_chunk().expect("it is longer");
        let mut secrets = self.x25519.agree_all(encapsulations.iter().map(|it| PublicKey(ephemeral(it))));
        for (secret, encapsulation) in secrets.iter_mut().zip(encapsulations) {
            let Some(secret) = secret else { continue };
            let ciphertext: &[u8; ML_KEM_CIPHERTEXT_BYTES] =
                encapsulation.first_chunk().expect("it is longer");
            let ml_kem_secret = Zeroizing::new(self.ml_kem.decapsulate(ciphertext.into()).0);
            *secret = combine(&ml_kem_secret, secret, &ephemeral(encapsulation), &self.public());
        }
        secrets
    }
}

fn combine(ml_kem: &[u8; 32], x25519: &[u8; 32], ephemeral: &[u8; 32], recipient: &PublicKey) -> Shared {
    let mut hash = Context::new(&SHA3_256);
    [ml_kem, x25519, ephemeral, &recipient.0, LABEL].into_iter().for_each(|part: &[u8]| hash.update(part));
    Zeroizing::new(hash.finish().as_ref().try_into().expect("SHA3-256 gives 32 bytes"))
}

impl Serialize for MlKemKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        byte_string::serialize(&*self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for MlKemKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = byte_string::deserialize(deserializer)?.try_into();
        Ok(Self(Arc::new(bytes.map_err(|_| D::Error::custom("an ML-KEM-768 key has 1,184 bytes"))?)))
    }
}

impl fmt::Debug for MlKemKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MlKemKey({})", Hash::of(&*self.0).short())
    }
}
