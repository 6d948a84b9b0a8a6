//! AMD's chain of certificates, from its root to one chip.
//!
//! For each line of processors, AMD's root key (the ARK) certifies a signing key (the ASK). That certifies each chip's
//! own key (its VCEK). A chip has a different VCEK for each patch level, and its firmware can reach only those up to its own.

use std::fmt;

use serde::{Deserialize, Serialize};
use tlog::{Hash, byte_string};

use crate::{Generation, PatchLevel, QuoteError, der::Contents};

/// The object id 1.3.6.1.4.1.3704.1, under which AMD names the extensions of a VCEK's certificate.
pub const AMD_EXTENSIONS: &[u8] = &[0x2b, 6, 1, 4, 1, 0x9c, 0x78, 1];

/// What an emulated vendor calls its signing key, in each certificate that it signs.
pub const EMULATED_SIGNER: &str = "SEV-Emulated";

/// The RSA key that certifies chips (the ASK), in PKCS #1. The default one certifies nothing.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VendorKey(#[serde(with = "byte_string")] Vec<u8>);

/// The X.509 certificate of a chip's VCEK, in DER. It means nothing until [`ChipCertificate::verify`] passes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChipCertificate(#[serde(with = "byte_string")] pub Vec<u8>);

/// What the vendor has certified about one chip.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedChip {
    /// The P-384 key that checks its reports.
    pub(crate) key: Vec<u8>,
    /// As its reports give it.
    pub(crate) hardware_id: [u8; 64],
    pub(crate) generation: Generation,
    /// The firmware that holds the key is at least this new.
    pub(crate) level: PatchLevel,
    /// The vendor itself says so, and AMD never would.
    pub(crate) is_emulated: bool,
}

/// Whose word for a chip an enclave takes. The trust configuration says, so the host cannot choose.
pub trait Roots: fmt::Debug + Send + Sync {
    /// Who must have made it.
    fn vendor(&self) -> &VendorKey;

    /// Checks that enough parties vouch for `chip` in the `endorsements` that it showed. Returns the last day for which
    /// they do, counted from 1970. The error says why they do not.
    fn check_endorsed(&self, chip: &ChipCertificate, endorsements: &[u8]) -> Result<u32, String>;
}

impl VendorKey {
    /// The key of the certificate `ask`, if the root certificate `ark` signed it. Both are DER. That `ark` is the
    /// vendor's is for the caller to know.
    pub fn from_chain(ark: &[u8], ask: &[u8]) -> Option<Self> {
        Some(Self(Contents::signed_by(Contents::self_signed(ark)?.key, ask)?.key.to_vec()))
    }

    /// The key with this PKCS #1 encoding.
    pub fn from_pkcs1(key: Vec<u8>) -> Self {
        Self(key)
    }
}

impl ChipCertificate {
    /// Checks that `vendor` signed it, and reads it.
    pub fn verify(&self, vendor: &VendorKey) -> Result<CertifiedChip, QuoteError> {
        let contents = Contents::signed_by(&vendor.0, &self.0).ok_or(QuoteError::UnknownChip)?;
        CertifiedChip::read(&contents).ok_or(QuoteError::Unsupported)
    }
}

impl CertifiedChip {
    fn read(contents: &Contents<'_>) -> Option<Self> {
        let extension = |arcs: &[u8]| [AMD_EXTENSIONS, arcs].concat();
        let level_of = |component| contents.small_integer(&extension(&[3, component]));
        // Turin's ids have 8 bytes, which a report pads with zeros. Earlier ones have all 64.
        let id = contents.extension(&extension(&[4]))?;
        let (generation, fmc) = match id.len() {
            64 => (Generation::MilanOrGenoa, 0),
            8 => (Generation::Turin, level_of(9)?),
            _ => return None,
        };
        let mut hardware_id = [0; 64];
        hardware_id[..id.len()].copy_from_slice(id);
        let level = PatchLevel {
            fmc,
            boot_loader: level_of(1)?,
            tee: level_of(2)?,
            snp: level_of(3)?,
            microcode: level_of(8)?,
        };
        let is_emulated = contents.issuer.ends_with(EMULATED_SIGNER.as_bytes());
        Some(Self { key: contents.key.to_vec(), hardware_id, generation, level, is_emulated })
    }

    /// Whether its vendor says that it is an ordinary program.
    pub fn is_emulated(&self) -> bool {
        self.is_emulated
    }

    /// The patch level that the vendor certified.
    pub fn level(&self) -> PatchLevel {
        self.level
    }

    /// The serial number that the vendor gave the chip.
    pub fn hardware_id(&self) -> &[u8] {
        &self.hardware_id[..if self.generation == Generation::Turin { 8 } else { 64 }]
    }
}

impl fmt::Debug for VendorKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "VendorKey({})", Hash::of(&self.0).short())
    }
}

impl fmt::Debug for ChipCertificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ChipCertificate({} bytes)", self.0.len())
    }
}
