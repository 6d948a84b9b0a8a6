//! RustCrypto's HMAC-SHA256, for rustls. A handshake's key schedule is some thirty short messages, on which the
//! default provider spends more time setting up than hashing.

use hmac::{Hmac, KeyInit, Mac};
use rustls::crypto::hmac::{Key, Tag};
use sha2::Sha256;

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
