//! Sealing: the authenticated encryption of all that the host stores or carries for the enclave.
//!
//! The host can clone an enclave, so no counter can be trusted as a nonce. Instead each message is sealed with AES-256-GCM
//! under a key of its own, which HKDF derives from a secret, a fresh salt and the message's [`Purpose`].

use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey},
    hkdf,
};
use bytes::Bytes;
use constant_time::declassify_bytes;
use protocol::{Hash, ReleaseEntry, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::api::Refusal;

const SALT_BYTES: usize = 24;

/// A secret from which keys are derived.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "[u8; 32]", into = "[u8; 32]")]
pub(crate) struct Secret(Zeroizing<[u8; 32]>);

/// What a sealed message is. It opens only for the very purpose that it was sealed for.
#[derive(Clone, Copy, Debug, Serialize)]
#[expect(dead_code, reason = "a purpose is encoded by its place, and other builds open our chunks")]
pub(crate) enum Purpose {
    Keyring,
    Reserved1,
    Reserved2,
    Reserved3,
    CheckpointPart,
    Reserved5,
    /// The chunk of this name.
    Chunk(Hash),
    /// The tile that a sort wrote as its first, second, and so on.
    Tile(u64),
    /// The numbers that this entry names.
    PendingRelease(ReleaseEntry),
    Section,
    CheckpointManifest,
}

impl Secret {
    pub fn generate() -> Self {
        Self(random())
    }

    pub fn bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// A secret for another use, which says nothing of this one.
    pub fn derive(&self, label: &impl Serialize) -> Self {
        let mut derived = Self(Zeroizing::default());
        let (master, label) = (self.master(), encode(label));
        let info = [b"derive", &label[..]];
        let expanded = master.expand(&info, hkdf::HKDF_SHA256).and_then(|it| it.fill(&mut *derived.0));
        expanded.expect("one key is within HKDF's limit");
        derived
    }

    /// Returns the ciphertext, its tag and the salt.
    pub fn seal(&self, purpose: Purpose, plaintext: &[u8]) -> Bytes {
        let salt = &random()[..SALT_BYTES];
        let mut sealed = Vec::with_capacity(plaintext.len() + AES_256_GCM.tag_len() + SALT_BYTES);
        sealed.extend_from_slice(plaintext);
        let key = self.key(purpose, salt);
        key.seal_in_place_append_tag(only_nonce(), Aad::empty(), &mut sealed)
            .expect("it is within AES-GCM's limit");
        sealed.extend_from_slice(salt);
        // Ciphertext says nothing.
        declassify_bytes(&mut sealed);
        sealed.into()
    }

    pub fn open(&self, purpose: Purpose, sealed: &[u8]) -> Result<Zeroizing<Vec<u8>>, Refusal> {
        let altered = || Refusal::Unsealing(format!("{purpose:?}, which was altered or is another's"));
        let (ciphertext, salt) = sealed.split_last_chunk::<SALT_BYTES>().ok_or_else(altered)?;
        let mut bytes = Zeroizing::new(ciphertext.to_vec());
        let opened = self.key(purpose, salt).open_in_place(only_nonce(), Aad::empty(), &mut bytes);
        let length = opened.map_err(|_| altered())?.len();
        bytes.truncate(length);
        Ok(bytes)
    }

    pub fn seal_value(&self, purpose: Purpose, value: &impl Serialize) -> Bytes {
        self.seal(purpose, &encode_secret(value))
    }

    pub fn open_value<T: DeserializeOwned>(&self, purpose: Purpose, sealed: &[u8]) -> Result<T, Refusal> {
        parse(&self.open(purpose, sealed)?)
    }

    fn master(&self) -> hkdf::Prk {
        hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, &*self.0)
    }

    fn key(&self, purpose: Purpose, salt: &[u8]) -> LessSafeKey {
        let (master, purpose) = (self.master(), encode(&purpose));
        let info = [b"sealed", salt, &purpose];
        let key = master.expand(&info, &AES_256_GCM).expect("one key is within HKDF's limit");
        LessSafeKey::new(UnboundKey::from(key))
    }
}

impl From<[u8; 32]> for Secret {
    fn from(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }
}

impl From<Secret> for [u8; 32] {
    fn from(secret: Secret) -> Self {
        *secret.0
    }
}

/// Each key seals one message.
fn only_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

/// Encodes into a buffer of the right size, since one that grew would leave copies behind.
pub(crate) fn encode_secret(value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    let size = postcard::experimental::serialized_size(value).expect("our types always encode");
    let mut bytes = Zeroizing::new(vec![0; size]);
    postcard::to_slice(value, &mut bytes).expect("the buffer has the right size");
    bytes
}

/// Decodes a message. Unlike `protocol::decode` it does not compare the bytes with a second encoding, since some are secret.
pub(crate) fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Refusal> {
    postcard::from_bytes(bytes).map_err(|error| Refusal::because(format!("a message is malformed: {error}")))
}

/// Fresh bytes from the system's generator. No randomness ever comes from the host.
pub(crate) fn random() -> Zeroizing<[u8; 32]> {
    let mut bytes = Zeroizing::new([0; 32]);
    #[cfg(test)]
    if entropy::fill_from_tape(&mut *bytes) {
        return bytes;
    }
    aws_lc_rs::rand::fill(&mut *bytes).expect("the system's random generator works");
    bytes
}
