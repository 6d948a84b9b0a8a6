//! Ed25519, ECDSA on P-384, and RSA-PSS.
//!
//! Keys are bare, as the protocol has them: 32 bytes, a point of SEC 1, and PKCS #1. AWS-LC also takes them wrapped for X.509.

use ed25519_dalek::{Signer, SigningKey, Verifier};
use rsa::{Pss, RsaPublicKey, pkcs1::DecodeRsaPublicKey, traits::PublicKeyParts};
use sha2::{Digest, Sha384};

use crate::{error::Unspecified, unspecified};

/// A kind of signature.
#[derive(Debug)]
pub struct Algorithm(fn(&[u8]) -> Option<Key>);

/// RFC 8032, without the cofactor. A key must be in its one canonical encoding, which dalek does not demand by itself.
pub static ED25519: Algorithm = Algorithm(|bytes| {
    let key = ed25519_dalek::VerifyingKey::try_from(bytes).ok()?;
    (key.to_edwards().compress().as_bytes() == bytes).then_some(Key::Ed25519(key))
});

/// A signature is `r` and then `s`, in 48 bytes each.
pub static ECDSA_P384_SHA384_FIXED: Algorithm = Algorithm(|bytes| {
    p384::ecdsa::VerifyingKey::from_sec1_bytes(bytes).ok().filter(|_| bytes[0] != COMPACT).map(Key::P384)
});

/// With 48 bytes of salt.
pub static RSA_PSS_2048_8192_SHA384: Algorithm = Algorithm(|bytes| {
    let key = RsaPublicKey::from_pkcs1_der(bytes).ok()?;
    (2048..=8192).contains(&key.n().bit_width()).then_some(Key::Rsa(key))
});

/// The first byte of an encoding of points that only RustCrypto takes.
const COMPACT: u8 = 5;

/// A public key that is ready for use.
#[derive(Clone, Debug)]
pub struct ParsedPublicKey(Key);

#[derive(Clone, Debug)]
enum Key {
    Ed25519(ed25519_dalek::VerifyingKey),
    P384(p384::ecdsa::VerifyingKey),
    Rsa(RsaPublicKey),
}

/// A public key that may be malformed. Then no signature is valid.
pub struct UnparsedPublicKey<B>(&'static Algorithm, B);

/// A secret key. No phone signs, but the crates that it shares with servers can, and the SDK's tests do.
pub struct Ed25519KeyPair(SigningKey);

/// A secret key with a public half.
pub trait KeyPair {
    /// That half.
    fn public_key(&self) -> impl AsRef<[u8]>;
}

impl ParsedPublicKey {
    /// Fails if `key` is malformed.
    pub fn new(algorithm: &Algorithm, key: impl AsRef<[u8]>) -> Result<Self, Unspecified> {
        (algorithm.0)(key.as_ref()).map(Self).ok_or(Unspecified)
    }

    /// Fails unless `signature` is this key's over `message`.
    pub fn verify_sig(&self, message: &[u8], signature: &[u8]) -> Result<(), Unspecified> {
        match &self.0 {
            Key::Ed25519(key) => {
                signature.try_into().and_then(|it| key.verify(message, &it)).map_err(unspecified)
            }
            Key::P384(key) => p384::ecdsa::Signature::from_slice(signature)
                .and_then(|it| key.verify(message, &it))
                .map_err(unspecified),
            Key::Rsa(key) => {
                key.verify(Pss::<Sha384>::new(), &Sha384::digest(message), signature).map_err(unspecified)
            }
        }
    }
}

impl<B: AsRef<[u8]>> UnparsedPublicKey<B> {
    /// It is parsed at each use.
    pub fn new(algorithm: &'static Algorithm, key: B) -> Self {
        Self(algorithm, key)
    }

    /// Fails unless `signature` is this key's over `message`.
    pub fn verify(&self, message: &[u8], signature: &[u8]) -> Result<(), Unspecified> {
        ParsedPublicKey::new(self.0, &self.1)?.verify_sig(message, signature)
    }
}

impl Ed25519KeyPair {
    /// Fails unless there are 32 bytes.
    pub fn from_seed_unchecked(seed: &[u8]) -> Result<Self, Unspecified> {
        seed.try_into().map(Self).map_err(unspecified)
    }

    /// A fresh one.
    pub fn generate() -> Result<Self, Unspecified> {
        let mut seed = [0; 32];
        crate::rand::fill(&mut seed).and_then(|()| Self::from_seed_unchecked(&seed))
    }

    /// In the DER of RFC 8410.
    pub fn to_pkcs8v1(&self) -> Result<impl AsRef<[u8]> + use<>, Unspecified> {
        let head = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        Ok([&head[..], self.0.as_bytes()].concat())
    }

    /// Its signature over `message`.
    pub fn sign(&self, message: &[u8]) -> impl AsRef<[u8]> + use<> {
        self.0.sign(message).to_bytes()
    }
}

impl KeyPair for Ed25519KeyPair {
    fn public_key(&self) -> impl AsRef<[u8]> {
        self.0.verifying_key()
    }
}
