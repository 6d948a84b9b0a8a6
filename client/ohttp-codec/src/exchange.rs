//! The way back (sections 4.2 and 4.4).
//!
//! ```text
//! response = nonce (16) | sealed response
//! ```

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use hmac::{Hmac, KeyInit, Mac};
use protocol::{
    PublicKey,
    hpke::{Context, Kem, TAG_BYTES},
};
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::{Response, random};

const NONCE_BYTES: usize = 16;

/// What both ends of one request know, and nobody else.
pub struct Exchange {
    ephemeral: PublicKey,
    secret: Zeroizing<[u8; 16]>,
}

impl Exchange {
    pub(crate) fn new(ephemeral: PublicKey, context: &Context) -> Self {
        Self {
            ephemeral,
            secret: Zeroizing::new(context.exporter.export(Kem::X25519, b"message/bhttp response")),
        }
    }

    /// The gateway's answer. A request that is replayed gets a new nonce, and so a new key.
    pub fn seal(self, response: &Response) -> Vec<u8> {
        self.seal_with(&response.encode(), &random())
    }

    /// The gateway's answer to this very request, unless `sealed` is not that.
    pub fn open(&self, sealed: &[u8]) -> Option<Response> {
        let (nonce, sealed) = sealed.split_first_chunk()?;
        let ((key, nonce), mut sealed) = (self.key(nonce), sealed.to_vec());
        Response::decode(key.open_in_place(nonce, Aad::empty(), &mut sealed).ok()?)
    }

    pub(crate) fn seal_with(&self, plaintext: &[u8], nonce: &[u8; NONCE_BYTES]) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(NONCE_BYTES + plaintext.len() + TAG_BYTES);
        sealed.extend_from_slice(nonce);
        sealed.extend_from_slice(plaintext);
        let (key, nonce) = self.key(nonce);
        let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut sealed[NONCE_BYTES..]);
        sealed.extend_from_slice(tag.expect("a response is far below AES-GCM's limit").as_ref());
        sealed
    }

    /// HKDF, where each output is one block.
    fn key(&self, nonce: &[u8; NONCE_BYTES]) -> (LessSafeKey, Nonce) {
        let keyed = |key: &[u8]| Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
        let prk = keyed(&[&self.ephemeral.0[..], nonce].concat()).chain_update(*self.secret).finalize();
        let prk = keyed(prk.as_bytes());
        let (key, nonce) =
            (prk.clone().chain_update(b"key\x01").finalize(), prk.chain_update(b"nonce\x01").finalize());
        (
            LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key.as_bytes()[..16]).expect("it has 16 bytes")),
            Nonce::try_assume_unique_for_key(&nonce.as_bytes()[..12]).expect("it has 12 bytes"),
        )
    }
}
