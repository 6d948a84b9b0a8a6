//! An emulated vendor, whose certificates have AMD's format.
//!
//! Everything follows from the vendor's seed and the chip's secret, signatures included, so that test vectors and
//! simulated runs repeat exactly. Its RSA keys have 2,048 bits where AMD's have 4,096, which take seconds to make.

use std::sync::{Arc, LazyLock};

use attest::{AMD_EXTENSIONS, ChipCertificate, PatchLevel, Roots, VendorKey};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
use rsa::{Pss, RsaPrivateKey, traits::PublicKeyParts};
use sha2::{Digest, Sha384};
use tlog::Hash;
use zeroize::Zeroizing;

use crate::{
    Chip,
    silicon::{PATCH_LEVEL, random_secret},
    x509::{self, Fields},
};

const ROOT_NAME: &str = "ARK-Emulated";
const SIGNER_NAME: &str = attest::EMULATED_SIGNER;

/// The maker of chips. Whoever holds it can forge any quote, so nothing that runs ever needs it.
#[derive(Clone)]
pub struct Vendor {
    seed: Zeroizing<[u8; 32]>,
    /// The ASK.
    signer: Arc<RsaPrivateKey>,
}

#[derive(Debug)]
struct AnyChip(VendorKey);

impl Vendor {
    /// See [`Self::roots`].
    pub const ENDORSEMENT: &[u8] = b"endorsed";

    /// A new vendor.
    pub fn generate() -> Self {
        Self::from_seed(&random_secret())
    }

    /// The vendor whose keys follow from `seed`. This makes an RSA key, so keep the result.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self { seed: Zeroizing::new(*seed), signer: Arc::new(rsa_key(seed, SIGNER_NAME)) }
    }

    /// A vendor whose seed is public, made once in each process.
    pub fn for_tests() -> Self {
        static SHARED: LazyLock<Vendor> = LazyLock::new(|| Vendor::from_seed(&[0x20; 32]));
        SHARED.clone()
    }

    /// The key that checks this vendor's chips.
    pub fn key(&self) -> VendorKey {
        VendorKey::from_pkcs1(pkcs1(&self.signer))
    }

    /// For tests of attested TLS that have no deployment: any of its chips will do, if it shows [`Self::ENDORSEMENT`].
    pub fn roots(&self) -> Arc<dyn Roots> {
        Arc::new(AnyChip(self.key()))
    }

    /// The certificates of its root key (the ARK) and its signing key (the ASK), for verifiers that want a whole chain.
    pub fn chain(&self) -> [Vec<u8>; 2] {
        let root = rsa_key(&self.seed, ROOT_NAME);
        [(ROOT_NAME, &root), (SIGNER_NAME, &self.signer)].map(|(subject, key)| {
            let (key_info, extensions) = (x509::rsa_key_info(&pkcs1(key)), x509::is_authority());
            sign(&root, Fields { issuer: ROOT_NAME, subject, key_info, extensions })
        })
    }

    /// A certified chip with a secret of its own.
    pub fn make_chip(&self) -> Chip {
        self.make_chip_from(&random_secret())
    }

    /// The chip whose fuses hold `secret`.
    pub fn make_chip_from(&self, secret: &[u8; 32]) -> Chip {
        self.make_chip_at(secret, PATCH_LEVEL)
    }

    /// The same chip, with a certificate for other firmware than it reports.
    pub fn make_chip_at(&self, secret: &[u8; 32], level: PatchLevel) -> Chip {
        let mut chip = Chip { secret: Hash(*secret), certificate: ChipCertificate(Vec::new()) };
        let extension = |arcs: &[u8], value: &[u8]| x509::extension(&[AMD_EXTENSIONS, arcs].concat(), value);
        let patched = |component, version: u8| extension(&[3, component], &x509::integer(&[version]));
        // In the order of a Turin chip's. Components 5 to 7 are reserved.
        let extensions = [
            extension(&[1], &x509::integer(&[1])),
            extension(&[2], &x509::ia5_string("Emulated")),
            patched(9, level.fmc),
            patched(1, level.boot_loader),
            patched(2, level.tee),
            patched(3, level.snp),
            [5, 6, 7].map(|reserved| patched(reserved, 0)).concat(),
            patched(8, level.microcode),
            extension(&[4], &chip.hardware_id()),
        ];
        let (key_info, extensions) = (x509::p384_key_info(&chip.public_key()), extensions.concat());
        let fields = Fields { issuer: SIGNER_NAME, subject: "SEV-VCEK", key_info, extensions };
        chip.certificate = ChipCertificate(sign(&self.signer, fields));
        chip
    }
}

impl Roots for AnyChip {
    fn vendor(&self) -> &VendorKey {
        &self.0
    }

    fn check_endorsed(&self, _chip: &ChipCertificate, endorsements: &[u8]) -> Result<u32, String> {
        if endorsements == Vendor::ENDORSEMENT { Ok(u32::MAX) } else { Err("nobody vouches for it".into()) }
    }
}

fn rsa_key(seed: &[u8; 32], name: &str) -> RsaPrivateKey {
    let mut random = ChaCha20Rng::from_seed(Hash::of_parts(&[name.as_bytes(), seed]).0);
    RsaPrivateKey::new(&mut random, 2048).expect("2,048 bits is a valid size")
}

fn pkcs1(key: &RsaPrivateKey) -> Vec<u8> {
    x509::rsa_key(&key.n().to_be_bytes(), &key.e().to_be_bytes())
}

fn sign(signer: &RsaPrivateKey, fields: Fields) -> Vec<u8> {
    x509::certificate(fields, |body| {
        // The salt of PSS need not be secret.
        let mut salt = ChaCha20Rng::from_seed(Hash::of(body).0);
        let signature = signer.sign_with_rng(&mut salt, Pss::<Sha384>::new(), &Sha384::digest(body));
        signature.expect("the key is large enough for SHA-384")
    })
}
