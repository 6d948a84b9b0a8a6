//! RustCrypto's SHA-256 and HMAC, for rustls. A handshake's key schedule is some thirty short messages, on which the
//! default provider spends more time setting up than hashing.

use hmac::{Hmac, KeyInit, Mac};
use rustls::crypto::{
    hash::{Context, Hash, HashAlgorithm, Output},
    hmac::{Key, Tag},
};
use sha2::{Digest, Sha256};

pub(crate) struct HashSha256;

struct Transcript(Sha256);

pub(crate) struct HmacSha256;

struct Keyed(Hmac<Sha256>);

impl rustls::crypto::hmac::Hmac for HmacSha256 {
    fn with_key(&self, key: &[u8]) -> Box<dyn Key> {
        Box::new(Keyed(Hmac::new_from_slice(key).expect("HMAC takes a key of any length")))
    }

    fn hash_output_len(&self) -> usize {
        32
    }
}

impl Key for Keyed {
    fn sign_concat(&self, first: &[u8], middle: &[&[u8]], last: &[u8]) -> Tag {
        let mut mac = self.0.clone();
        [&[first], middle, &[last]].into_iter().flatten().for_each(|part| mac.update(part));
        Tag::new(mac.finalize().as_bytes())
    }

    fn tag_len(&self) -> usize {
        32
    }
}

impl Hash for HashSha256 {
    fn start(&self) -> Box<dyn Context> {
        Box::new(Transcript(Sha256::new()))
    }

    fn hash(&self, data: &[u8]) -> Output {
        Output::new(&Sha256::digest(data))
    }

    fn output_len(&self) -> usize {
        32
    }

    fn algorithm(&self) -> HashAlgorithm {
        HashAlgorithm::SHA256
    }
}

impl Context for Transcript {
    fn fork_finish(&self) -> Output {
        Output::new(&self.0.clone().finalize())
    }

    fn fork(&self) -> Box<dyn Context> {
        Box::new(Self(self.0.clone()))
    }

    fn finish(self: Box<Self>) -> Output {
        Output::new(&self.0.finalize())
    }

    fn update(&mut self, data: &[u8]) {
        self.0.update(data);
    }
}
