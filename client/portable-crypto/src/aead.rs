//! AES-128-GCM, with no associated data.

use aes_gcm::{AeadInOut, Aes128Gcm, KeyInit};

use crate::{error::Unspecified, unspecified};

const TAG_BYTES: usize = 16;

/// There is only one.
pub struct Algorithm;

/// AES-128-GCM.
pub const AES_128_GCM: Algorithm = Algorithm;

/// Associated data.
pub struct Aad(());

/// It must be used only once under a key.
pub struct Nonce([u8; 12]);

/// A secret key.
pub struct UnboundKey(Aes128Gcm);

/// A secret key, whose caller chooses the nonces.
pub struct LessSafeKey(Aes128Gcm);

impl Aad {
    /// None.
    pub fn empty() -> Self {
        Self(())
    }
}

impl Nonce {
    /// From its bytes.
    pub fn assume_unique_for_key(bytes: [u8; 12]) -> Self {
        Self(bytes)
    }

    /// Fails unless there are 12 bytes.
    pub fn try_assume_unique_for_key(bytes: &[u8]) -> Result<Self, Unspecified> {
        bytes.try_into().map(Self).map_err(unspecified)
    }
}

impl UnboundKey {
    /// Fails unless there are 16 bytes.
    pub fn new(_: &Algorithm, key: &[u8]) -> Result<Self, Unspecified> {
        Aes128Gcm::new_from_slice(key).map(Self).map_err(unspecified)
    }
}

impl LessSafeKey {
    /// The same key.
    pub fn new(key: UnboundKey) -> Self {
        Self(key.0)
    }

    /// Encrypts `text`, and returns its tag.
    pub fn seal_in_place_separate_tag(
        &self,
        nonce: Nonce,
        _: Aad,
        text: &mut [u8],
    ) -> Result<impl AsRef<[u8]> + use<>, Unspecified> {
        self.0.encrypt_inout_detached(&nonce.0.into(), &[], text.into()).map_err(unspecified)
    }

    /// Encrypts `text`, and appends its tag.
    pub fn seal_in_place_append_tag(
        &self,
        nonce: Nonce,
        aad: Aad,
        text: &mut Vec<u8>,
    ) -> Result<(), Unspecified> {
        self.seal_in_place_separate_tag(nonce, aad, text).map(|tag| text.extend(tag.as_ref()))
    }

    /// The plaintext, unless the tag at the end of `sealed` is wrong.
    pub fn open_in_place<'a>(
        &self,
        nonce: Nonce,
        _: Aad,
        sealed: &'a mut [u8],
    ) -> Result<&'a mut [u8], Unspecified> {
        let (text, tag) = sealed.split_last_chunk_mut::<TAG_BYTES>().ok_or(Unspecified)?;
        self.0
            .decrypt_inout_detached(&nonce.0.into(), &[], (&mut *text).into(), &(*tag).into())
            .map_err(unspecified)?;
        Ok(text)
    }
}
