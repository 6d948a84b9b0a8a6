//! Anonymous tokens: Privacy Pass (RFC 9577 and 9578), type 2, which is blind RSA with 2,048 bits.
//!
//! ```text
//! request = type (2) | last byte of the key's id (1) | blinded message (256)
//! token   = type (2) | nonce (32) | challenge's hash (32) | key's id (32) | signature (256)
//! ```
//!
//! An account gets one token for each [run](crate::RunLength) of days, and the token pays for one upload on each of those
//! days. It travels sealed. The aggregator derives from it the day's nullifier, by which it sees a second upload, and
//! the day's lot, which picks the group. Both are hashes of the secret nonce and the day, so nothing that leaves the
//! aggregator links one day to another. Blinding is for phones and signing for the issuer.
//! A finished token is a plain RSA-PSS signature, so checking one takes no secret.

use std::{fmt, iter::zip, sync::OnceLock};

use aws_lc_rs::signature::{ParsedPublicKey, RSA_PSS_2048_8192_SHA384};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use sha2::{Digest, Sha256};
use tlog::{Hash, byte_string};

use crate::{Day, Malformed};

/// The size of a modulus, a blinded message and a signature.
pub const RSA_BYTES: usize = 256;
/// The size of a token.
pub const TOKEN_BYTES: usize = MESSAGE_BYTES + RSA_BYTES;
/// `POST` a [`TokenRequest`] to this path of the issuer, followed by a slash and the number of the run's first
/// day. The answer is the blind signature.
pub const TOKENS_PATH: &str = "/v1/tokens";

const TYPE: [u8; 2] = [0, 2];
const MESSAGE_BYTES: usize = 2 + 32 + 32 + 32;
/// Fewer tokens are checked more quickly one by one.
const FEWEST_IN_LANES: usize = 4;
const ISSUER_NAME: &[u8] = b"tally";

/// The DER of RFC 9578, section 6.5, up to the `RSAPublicKey`. It names PSS with SHA-384 and 48 bytes of salt.
const SPKI_HEAD: &[u8] = b"\x30\x82\x01\x52\x30\x3d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x0a\x30\x30\
    \xa0\x0d\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x02\
    \xa1\x1a\x30\x18\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x08\
    \x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x02\xa2\x03\x02\x01\x30\x03\x82\x01\x0f\x00";

/// The issuer's public key for one run: an odd modulus of exactly 2,048 bits. The exponent is always 65,537.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IssuerKey(Box<[u8; RSA_BYTES]>);

/// What a phone asks the issuer to sign.
#[derive(Clone, PartialEq, Eq)]
pub struct TokenRequest {
    /// See [`IssuerKey::short_id`].
    pub key: u8,
    /// It says nothing about the token.
    pub blinded: [u8; RSA_BYTES],
}

/// What makes a token good: the challenge that it answers, and the key that signed it.
#[derive(Debug)]
pub struct TokenTerms {
    challenge: Hash,
    key_id: Hash,
    /// `None` if the library refuses the modulus. Then no token is good.
    key: Option<ParsedPublicKey>,
    issuer: IssuerKey,
    lanes: OnceLock<Option<rsa_batch::Key>>,
}

/// A token that meets its [`TokenTerms`]. Whether it has been spent is for a group's state to say.
pub struct CheckedToken {
    nonce: [u8; 32],
}

/// Names one token on one day. A group remembers it, so as to refuse a second upload.
pub type Nullifier = [u8; 16];

impl IssuerKey {
    /// `modulus` is big-endian.
    pub fn new(modulus: &[u8]) -> Result<Self, Malformed> {
        let modulus = <[u8; RSA_BYTES]>::try_from(modulus).ok();
        let modulus = modulus.filter(|bytes| bytes[0] >= 0x80 && bytes[RSA_BYTES - 1] % 2 == 1);
        modulus.map(|bytes| Self(Box::new(bytes))).ok_or(Malformed("issuer key"))
    }

    /// Big-endian.
    pub fn modulus(&self) -> &[u8; RSA_BYTES] {
        &self.0
    }

    /// As an `RSAPublicKey` of PKCS #1, in DER.
    pub fn pkcs1(&self) -> Vec<u8> {
        [b"\x30\x82\x01\x0a\x02\x82\x01\x01\x00", &self.0[..], b"\x02\x03\x01\x00\x01"].concat()
    }

    /// As Privacy Pass publishes it.
    pub fn spki(&self) -> Vec<u8> {
        [SPKI_HEAD, &self.pkcs1()].concat()
    }

    /// `token_key_id`.
    pub fn id(&self) -> Hash {
        Hash::of(&self.spki())
    }

    /// `truncated_token_key_id`.
    pub fn short_id(&self) -> u8 {
        self.id().0[31]
    }
}

impl TokenRequest {
    /// The size of every request.
    pub const BYTES: usize = 3 + RSA_BYTES;

    /// Refuses any other type or size.
    pub fn parse(bytes: &[u8]) -> Result<Self, Malformed> {
        let split = || {
            let (key, blinded) = bytes.strip_prefix(&TYPE)?.split_first()?;
            Some(Self { key: *key, blinded: blinded.try_into().ok()? })
        };
        split().ok_or(Malformed("token request"))
    }

    /// Its wire form.
    pub fn bytes(&self) -> Vec<u8> {
        [&TYPE[..], &[self.key], &self.blinded].concat()
    }
}

/// The `TokenChallenge` that all phones answer for `run`, in the deployment whose trust digest is `trust`. Nobody sends
/// it, so nobody can give a phone one of its own.
pub fn token_challenge(trust: &Hash, run: Day) -> Vec<u8> {
    let context = Hash::of_parts(&[b"tally token\n", &trust.0, &run.0.to_le_bytes()]);
    [&TYPE[..], &[0, ISSUER_NAME.len() as u8], ISSUER_NAME, &[32], &context.0, &[0, 0]].concat()
}

impl TokenTerms {
    /// Parses the key, so keep the result for as many tokens as there are. See [`token_challenge`].
    pub fn new(challenge: &[u8], key: &IssuerKey) -> Self {
        let parsed = ParsedPublicKey::new(&RSA_PSS_2048_8192_SHA384, key.pkcs1());
        let (issuer, lanes) = (key.clone(), OnceLock::new());
        Self { challenge: Hash::of(challenge), key_id: key.id(), key: parsed.ok(), issuer, lanes }
    }

    /// What is signed. A token is this and then the signature.
    pub fn message(&self, nonce: &[u8; 32]) -> Vec<u8> {
        [&TYPE[..], nonce, &self.challenge.0, &self.key_id.0].concat()
    }

    /// `None` if `token` is malformed or forged, or is for another run, deployment or key.
    pub fn check(&self, token: &[u8]) -> Option<CheckedToken> {
        let (message, signature) = token.split_last_chunk::<RSA_BYTES>()?;
        self.check_message(message)
            .filter(|_| self.key.iter().any(|key| key.verify_sig(message, signature).is_ok()))
    }

    /// [`check`](Self::check) for each of `tokens`, at under half the cost if the processor can take several at once.
    pub fn check_all(&self, tokens: &[&[u8]]) -> Vec<Option<CheckedToken>> {
        let lanes =
            || self.lanes.get_or_init(|| rsa_batch::Key::supported(self.issuer.modulus()).next()).as_ref();
        let Some(lanes) = (tokens.len() >= FEWEST_IN_LANES && self.key.is_some()).then(lanes).flatten()
        else {
            return tokens.iter().map(|token| self.check(token)).collect();
        };
        let signed = Vec::from_iter(tokens.iter().map(|it| it.split_last_chunk().unwrap_or((&[], &[0; _]))));
        let are_genuine = lanes.verify_all(&signed);
        zip(signed, are_genuine)
            .map(|(it, is_genuine)| self.check_message(it.0).filter(|_| is_genuine))
            .collect()
    }

    /// What a token with this `message` is, if its signature is good.
    fn check_message(&self, message: &[u8]) -> Option<CheckedToken> {
        let nonce = *message.get(TYPE.len()..)?.first_chunk()?;
        (message == self.message(&nonce)).then_some(CheckedToken { nonce })
    }
}

impl CheckedToken {
    /// It comes from the signed message, so a second signature makes no second token.
    pub fn nullifier(&self, day: Day) -> Nullifier {
        derive(b"tally nullifier\n", &self.nonce, day)
    }

    /// It [picks](crate::pick) the key that takes this token on `day`. No other does, so groups need not share what they
    /// have seen.
    pub fn lot(&self, day: Day) -> u64 {
        token_lot(&self.nonce, day)
    }
}

/// [`CheckedToken::lot`], for whoever chose the nonce.
pub fn token_lot(nonce: &[u8; 32], day: Day) -> u64 {
    u64::from_le_bytes(derive(b"tally lot\n", nonce, day))
}

fn derive<const BYTES: usize>(label: &[u8], nonce: &[u8; 32], day: Day) -> [u8; BYTES] {
    let hash =
        Sha256::new().chain_update(label).chain_update(nonce).chain_update(day.0.to_le_bytes()).finalize();
    *hash.first_chunk().expect("a hash is longer")
}

impl Serialize for IssuerKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        byte_string::serialize(self.modulus(), serializer)
    }
}

impl<'de> Deserialize<'de> for IssuerKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(&byte_string::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

impl fmt::Debug for IssuerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "IssuerKey({})", self.id().short())
    }
}
