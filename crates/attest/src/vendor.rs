//! The root of trust: the vendor's key, and its word that a chip is genuine.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use tlog::{Hash, SignatureCheck};

/// The hardware vendor's Ed25519 public key. It is 32 bare bytes in binary formats, and hex in text.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Hash", into = "Hash")]
pub struct VendorKey(pub [u8; 32]);

/// The text was not a [`VendorKey`].
#[derive(Debug, thiserror::Error)]
#[error("expected a vendor key of 64 hex digits")]
pub struct NotAVendorKey;

/// The vendor's word that it made a chip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChipCertificate {
    /// The Ed25519 public key that checks the chip's quotes.
    pub chip_key: [u8; 32],
    /// The vendor's signature over [`ChipCertificate::message`].
    pub signature: Signature,
}

/// An Ed25519 signature, kept as its two halves so that it is encoded with no length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

impl ChipCertificate {
    /// What the vendor signs to certify `chip_key`.
    pub fn message(chip_key: &[u8; 32]) -> Vec<u8> {
        [b"tally chip certificate v1\n".as_slice(), chip_key].concat()
    }

    pub(crate) fn is_from(&self, vendor: &VendorKey, check: &dyn SignatureCheck) -> bool {
        check.is_valid(&vendor.0, &Self::message(&self.chip_key), self.signature.as_bytes())
    }
}

impl Signature {
    /// `None` unless there are exactly 64 bytes.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        match bytes.as_chunks() {
            (&[r, s], []) => Some(Self([r, s])),
            _ => None,
        }
    }

    /// The 64 bytes.
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }
}

// A key is written exactly as a hash is, so it borrows that type's encodings.

impl fmt::Display for VendorKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&Hash(self.0), f)
    }
}

impl fmt::Debug for VendorKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&Hash(self.0), f)
    }
}

impl FromStr for VendorKey {
    type Err = NotAVendorKey;

    fn from_str(text: &str) -> Result<Self, NotAVendorKey> {
        text.parse().map(|Hash(bytes)| Self(bytes)).map_err(|_| NotAVendorKey)
    }
}

impl From<Hash> for VendorKey {
    fn from(spelling: Hash) -> Self {
        Self(spelling.0)
    }
}

impl From<VendorKey> for Hash {
    fn from(key: VendorKey) -> Self {
        Self(key.0)
    }
}
