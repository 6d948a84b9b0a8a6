//! The secrets that real hardware would keep in fuses, and what is derived from them.

use std::fmt;

use attest::{ChipCertificate, Identity, Quote, Signature, VendorKey};
use aws_lc_rs::{
    hmac,
    signature::{Ed25519KeyPair, KeyPair},
};
use serde::{Deserialize, Serialize};
use tlog::Hash;
use zeroize::{Zeroize, Zeroizing};

/// The maker of chips. Whoever holds it can forge any quote, so nothing that runs ever needs it.
pub struct Vendor {
    signer: Ed25519KeyPair,
}

/// One machine's chip. Its serialised form is secret, and stands for hardware: keep it outside the
/// data folder, where wiping or restoring a disk leaves it alone.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Chip {
    // Both are written as hashes are, so that a chip is two short lines of hex in a text file.
    secret: Hash,
    vendor_signature: [Hash; 2],
}

impl Vendor {
    /// A new vendor.
    pub fn generate() -> Self {
        Self::from_seed(&random_secret())
    }

    /// The vendor whose private key is `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self { signer: signer(seed) }
    }

    /// The key that checks this vendor's chips.
    pub fn key(&self) -> VendorKey {
        VendorKey(public_key(&self.signer))
    }

    /// A certified chip with a secret of its own.
    pub fn make_chip(&self) -> Chip {
        let mut chip = Chip { secret: Hash(*random_secret()), vendor_signature: Default::default() };
        let signature = self.signer.sign(&ChipCertificate::message(&public_key(&chip.signer())));
        let (halves, _) = signature.as_ref().as_chunks();
        chip.vendor_signature = [Hash(halves[0]), Hash(halves[1])];
        chip
    }
}

impl Chip {
    /// Vouches that the program `identity` asked for `data` to be quoted. A running chip does so only
    /// for the program that it launched.
    pub fn quote(&self, identity: Identity, data: &Hash) -> Quote {
        let signer = self.signer();
        let chip = ChipCertificate {
            chip_key: public_key(&signer),
            signature: signature(self.vendor_signature.map(|half| half.0).as_flattened()),
        };
        Quote { chip, identity, signature: signature(signer.sign(&Quote::message(&identity, data)).as_ref()) }
    }

    /// The key that only this chip gives, and only to this build under this trust configuration.
    pub fn sealing_key(&self, identity: Identity) -> Zeroizing<[u8; 32]> {
        self.derive(&[b"tally sealing key v1\n", &identity.measurement.0, &identity.trust.0])
    }

    fn signer(&self) -> Ed25519KeyPair {
        signer(&self.derive(&[b"tally quoting key v1\n"]))
    }

    fn derive(&self, purpose: &[&[u8]]) -> Zeroizing<[u8; 32]> {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.secret.0), &purpose.concat());
        Zeroizing::new(tag.as_ref().try_into().expect("HMAC-SHA-256 gives 32 bytes"))
    }
}

impl Drop for Chip {
    fn drop(&mut self) {
        self.secret.0.zeroize();
    }
}

impl fmt::Debug for Chip {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Chip").finish_non_exhaustive()
    }
}

fn random_secret() -> Zeroizing<[u8; 32]> {
    let mut secret = Zeroizing::new([0; 32]);
    aws_lc_rs::rand::fill(secret.as_mut()).expect("the system has randomness");
    secret
}

fn signer(seed: &[u8; 32]) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are an Ed25519 seed")
}

fn public_key(signer: &Ed25519KeyPair) -> [u8; 32] {
    signer.public_key().as_ref().try_into().expect("an Ed25519 public key is 32 bytes")
}

fn signature(bytes: &[u8]) -> Signature {
    Signature::from_bytes(bytes).expect("an Ed25519 signature is 64 bytes")
}
