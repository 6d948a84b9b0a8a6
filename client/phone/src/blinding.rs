//! Getting one token signed without showing it: the client's half of RFC 9578, section 6.

use std::convert::Infallible;

use aws_lc_rs::hmac;
use blind_rsa_signatures::{
    BlindMessage, BlindSignature, BlindingResult, Deterministic, PSS, PublicKey, Secret, Sha384,
    reexports::rand::rand_core::{TryCryptoRng, TryRng, utils::next_word_via_fill},
};
use bytes::Bytes;
use protocol::{Day, IssuerKey, TokenRequest, TokenTerms, token_challenge, token_lot};
use serde::{Deserialize, Serialize};
use tlog::Hash;
use zeroize::{Zeroize, Zeroizing};

use crate::random;

type Rsa = PublicKey<Sha384, PSS, Deterministic>;

/// A token that has yet to be signed. The issuer answers one request for a run, so this must outlive a crash.
#[derive(Clone, Serialize, Deserialize)]
pub struct Blinding {
    key: IssuerKey,
    message: Vec<u8>,
    request: Bytes,
    /// The inverse of the blinding factor. It is all that ties the request to the token.
    inverse: Vec<u8>,
}

/// A signed token. Whoever holds it can spend it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token(pub(crate) Vec<u8>);

/// The stream of bytes from which a request takes its nonce, its salt and its blinding factor, in that order.
struct Stream {
    key: hmac::Key,
    context: Hash,
    /// How many bytes have been taken.
    taken: usize,
}

impl Blinding {
    /// For the run that begins on the day `run`, in the deployment whose trust digest is `trust`. `None` if `key` turns out to be no RSA key.
    pub fn new(key: &IssuerKey, trust: &Hash, run: Day) -> Option<Self> {
        Self::derive(&random(), key, trust, run)
    }

    /// The same, but always the same request for one `secret`. Requests for other runs, keys or deployments say nothing of it.
    pub fn derive(secret: &[u8; 32], key: &IssuerKey, trust: &Hash, run: Day) -> Option<Self> {
        let (message, mut stream) = message_from(secret, key, trust, run);
        let blinded = Rsa::from_der(&key.pkcs1()).ok()?.blind(&mut stream, &message).ok()?;
        let request = TokenRequest { key: key.short_id(), blinded: blinded.blind_message.0.try_into().ok()? };
        Some(Self { key: key.clone(), message, request: request.bytes().into(), inverse: blinded.secret.0 })
    }

    /// Whether it was [derived](Self::derive) from `secret`.
    pub(crate) fn is_from(&self, secret: &[u8; 32], trust: &Hash, run: Day) -> bool {
        *Zeroizing::new(message_from(secret, &self.key, trust, run).0) == self.message
    }

    /// What to send to the issuer, as often as it takes.
    pub fn request(&self) -> Bytes {
        self.request.clone()
    }

    /// `None` unless `response` makes a signature under the very key that the request was made for.
    pub fn finish(&self, response: &[u8]) -> Option<Token> {
        let key = Rsa::from_der(&self.key.pkcs1()).ok()?;
        let (blind_message, secret) = (BlindMessage(Vec::new()), Secret(self.inverse.clone()));
        let mut blinded = BlindingResult { blind_message, secret, msg_randomizer: None };
        let signature = key.finalize(&BlindSignature(response.to_vec()), &blinded, &self.message);
        blinded.secret.0.zeroize();
        Some(Token([&self.message[..], &signature.ok()?.0].concat()))
    }
}

/// The token's message, and what is left of the stream.
fn message_from(secret: &[u8; 32], key: &IssuerKey, trust: &Hash, run: Day) -> (Vec<u8>, Stream) {
    let context = Hash::of_parts(&[b"tally recovery v1\n", &trust.0, &run.0.to_le_bytes(), &key.id().0]);
    let mut stream = Stream { key: hmac::Key::new(hmac::HMAC_SHA256, secret), context, taken: 0 };
    let mut nonce = Zeroizing::new([0; 32]);
    let Ok(()) = stream.try_fill_bytes(&mut *nonce);
    (TokenTerms::new(&token_challenge(trust, run), key).message(&nonce), stream)
}

impl Token {
    /// What follows the record in an upload.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// What picks the key that takes it on `day`.
    pub fn lot(&self, day: Day) -> u64 {
        // The nonce follows the two bytes of the type.
        token_lot(self.0[2..].first_chunk().expect("a token is longer"), day)
    }
}

impl TryRng for Stream {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, mut bytes: &mut [u8]) -> Result<(), Infallible> {
        const BLOCK_BYTES: usize = 32;
        while !bytes.is_empty() {
            let (number, offset) = ((self.taken / BLOCK_BYTES) as u32, self.taken % BLOCK_BYTES);
            let block = hmac::sign(&self.key, &[&self.context.0[..], &number.to_le_bytes()].concat());
            let (part, rest) = bytes.split_at_mut(bytes.len().min(BLOCK_BYTES - offset));
            part.copy_from_slice(&block.as_ref()[offset..][..part.len()]);
            (self.taken, bytes) = (self.taken + part.len(), rest);
        }
        Ok(())
    }
}

impl TryCryptoRng for Stream {}

impl Drop for Blinding {
    fn drop(&mut self) {
        self.message.zeroize();
        self.inverse.zeroize();
    }
}

impl Drop for Token {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}
