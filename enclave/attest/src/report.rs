//! An SEV-SNP attestation report, and the one verifier for AMD's reports and emulated ones.
//!
//! The format is `ATTESTATION_REPORT` in AMD's SEV-SNP firmware ABI (publication 56860), versions 2 to 5.

use std::fmt;

use aws_lc_rs::signature::{ECDSA_P384_SHA384_FIXED, UnparsedPublicKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tlog::{Hash, byte_string};

use crate::{Attested, CertifiedChip, PatchLevel, QuoteError, Requirements};

/// The size of a report, as a chip gives it.
pub const REPORT_BYTES: usize = 1184;

/// Where a report's fields begin, under AMD's names. Numbers are little-endian.
#[allow(missing_docs)]
pub mod field {
    pub const VERSION: usize = 0x000;
    pub const POLICY: usize = 0x008;
    pub const VMPL: usize = 0x030;
    pub const SIGNATURE_ALGO: usize = 0x034;
    pub const CURRENT_TCB: usize = 0x038;
    pub const PLATFORM_INFO: usize = 0x040;
    pub const KEY_INFO: usize = 0x048;
    pub const REPORT_DATA: usize = 0x050;
    pub const MEASUREMENT: usize = 0x090;
    pub const HOST_DATA: usize = 0x0c0;
    pub const REPORTED_TCB: usize = 0x180;
    pub const CHIP_ID: usize = 0x1a0;
    pub const COMMITTED_TCB: usize = 0x1e0;
    pub const LAUNCH_TCB: usize = 0x1f0;
    pub const LAUNCH_MIT_VECTOR: usize = 0x1f8;
    pub const CURRENT_MIT_VECTOR: usize = 0x200;
    /// The signature covers everything before it. Each of its two numbers has 48 bytes, padded to 72.
    pub const SIGNATURE_R: usize = 0x2a0;
    pub const SIGNATURE_S: usize = 0x2e8;
}

/// Bits of the guest's policy, which the host chose at its launch.
const ALLOWS_MIGRATION: u64 = 1 << 18;
const ALLOWS_DEBUGGING: u64 = 1 << 19;
const DEMANDS_HIDDEN_CIPHERTEXT: u64 = 1 << 24;
/// The bit of the platform's information that rules out the BadRAM attack (AMD-SB-3015).
const ALIAS_CHECK_COMPLETE: u64 = 1 << 5;

/// A report without the data that it vouches for. The verifier supplies that from what it is about to rely on, and so
/// cannot forget to compare.
///
/// Most of a report is zeros, and every phone downloads one a day. So it is sent as a bitmap of its 8-byte words,
/// followed by those that are not zero: about 330 bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Report(Box<[u8; REPORT_BYTES]>);

const WORDS: usize = REPORT_BYTES / 8;

impl Report {
    /// From the bytes that a chip gave.
    pub fn new(bytes: &[u8; REPORT_BYTES]) -> Self {
        Self(Box::new(Self(Box::new(*bytes)).with_data(&[0; 64])))
    }

    /// The bytes that the chip gave, if it was asked to vouch for `data`.
    pub fn with_data(&self, data: &[u8; 64]) -> [u8; REPORT_BYTES] {
        let mut bytes = *self.0;
        bytes[field::REPORT_DATA..][..64].copy_from_slice(data);
        bytes
    }

    /// Checks that `chip` vouched for `data`, for a guest that its host cannot read and whose trust digest is `trust`.
    pub fn verify(&self, chip: &CertifiedChip, trust: &Hash, data: &Hash) -> Result<Attested, QuoteError> {
        self.verify_against(&Requirements::CURRENT, chip, trust, &Self::padded(data))
    }

    /// As [`verify`](Self::verify), for evidence that is older than this build or that another program asked for.
    pub fn verify_against(
        &self,
        requirements: &Requirements,
        chip: &CertifiedChip,
        trust: &Hash,
        data: &[u8; 64],
    ) -> Result<Attested, QuoteError> {
        self.check_signature(chip, data)?;
        self.check_firmware(chip, requirements.floor(chip.generation))?;
        if requirements.mitigations {
            self.check_mitigations(chip)?;
        }
        self.check_guest(requirements)?;
        // The host sets this field at the launch, and the guest cannot change it.
        let found = Hash(self.field(field::HOST_DATA));
        if found != *trust {
            return Err(QuoteError::OtherTrust { expected: *trust, found });
        }
        Ok(Attested { measurement: Hash(self.field(field::MEASUREMENT)) })
    }

    /// A hash as the 64 bytes of `REPORT_DATA`.
    pub fn padded(data: &Hash) -> [u8; 64] {
        let mut padded = [0; 64];
        padded[..32].copy_from_slice(&data.0);
        padded
    }

    fn check_signature(&self, chip: &CertifiedChip, data: &[u8; 64]) -> Result<(), QuoteError> {
        let number = |at| u32::from_le_bytes(self.field(at));
        let is_p384 = number(field::SIGNATURE_ALGO) == 1;
        // The other bits would say that the chip's key is masked, or that a key of the cloud's signed.
        let is_by_vcek = number(field::KEY_INFO) >> 1 == 0;
        if !(2..=5).contains(&number(field::VERSION)) || !is_p384 || !is_by_vcek {
            return Err(QuoteError::Unsupported);
        }
        let (r, r_padding) = self.0[field::SIGNATURE_R..field::SIGNATURE_S].split_at(48);
        let (s, s_padding) = self.0[field::SIGNATURE_S..].split_at(48);
        let big_endian: Vec<u8> = r.iter().rev().chain(s.iter().rev()).copied().collect();
        let key = UnparsedPublicKey::new(&ECDSA_P384_SHA384_FIXED, &chip.key);
        let is_signed = key.verify(&self.with_data(data)[..field::SIGNATURE_R], &big_endian).is_ok();
        // Nothing signs the padding.
        let is_padded = r_padding.iter().chain(s_padding).all(|byte| *byte == 0);
        if is_signed && is_padded { Ok(()) } else { Err(QuoteError::BadSignature) }
    }

    fn check_firmware(&self, chip: &CertifiedChip, floor: PatchLevel) -> Result<(), QuoteError> {
        let level = |at| PatchLevel::read(self.field(at), chip.generation);
        // Broken firmware can claim anything in a report. Only the certificate says which firmware holds the key.
        if self.field(field::CHIP_ID) != chip.hardware_id || level(field::REPORTED_TCB) != chip.level {
            return Err(QuoteError::OtherCertificate);
        }
        // The host can go back to the committed level, and could have broken into the guest at any time since its launch.
        let levels =
            [field::REPORTED_TCB, field::CURRENT_TCB, field::COMMITTED_TCB, field::LAUNCH_TCB].map(level);
        match levels.into_iter().find(|level| !level.reaches(floor)) {
            Some(found) => Err(QuoteError::Unpatched { found, floor }),
            None => Ok(()),
        }
    }

    fn check_mitigations(&self, chip: &CertifiedChip) -> Result<(), QuoteError> {
        let bits = |at| u64::from_le_bytes(self.field(at));
        // Reports have these vectors from version 5 on. An emulated chip has no firmware, and so may give an earlier one.
        let is_mitigated = match u32::from_le_bytes(self.field(field::VERSION)) {
            5.. => bits(field::LAUNCH_MIT_VECTOR) != 0 && bits(field::CURRENT_MIT_VECTOR) != 0,
            _ => chip.is_emulated,
        };
        if !is_mitigated {
            return Err(QuoteError::Unmitigated);
        }
        (bits(field::PLATFORM_INFO) & ALIAS_CHECK_COMPLETE != 0)
            .then_some(())
            .ok_or(QuoteError::AliasedMemory)
    }

    fn check_guest(&self, requirements: &Requirements) -> Result<(), QuoteError> {
        let policy = u64::from_le_bytes(self.field(field::POLICY));
        if policy & ALLOWS_DEBUGGING != 0 {
            return Err(QuoteError::Debuggable);
        }
        if policy & ALLOWS_MIGRATION != 0 {
            return Err(QuoteError::Migratable);
        }
        // A less privileged part of a guest may run code that the measurement does not cover.
        if self.field(field::VMPL) != [0; 4] {
            return Err(QuoteError::Unprivileged);
        }
        // A chip refuses to launch a guest whose policy it cannot meet.
        if requirements.hidden_ciphertext && policy & DEMANDS_HIDDEN_CIPHERTEXT == 0 {
            return Err(QuoteError::VisibleCiphertext);
        }
        Ok(())
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        *self.0[at..].first_chunk().expect("every field lies within a report")
    }

    fn compact(&self) -> Vec<u8> {
        let mut compact = vec![0; WORDS.div_ceil(8)];
        for (place, word) in self.0.as_chunks::<8>().0.iter().enumerate().filter(|(_, word)| **word != [0; 8])
        {
            compact[place / 8] |= 1 << (place % 8);
            compact.extend(word);
        }
        compact
    }

    /// `None` unless `compact` is exactly what [`compact`](Self::compact) gives for some report.
    fn expand(compact: &[u8]) -> Option<Self> {
        let (bitmap, words) = compact.split_at_checked(WORDS.div_ceil(8))?;
        let places = (0..WORDS).filter(|place| bitmap[place / 8] >> (place % 8) & 1 == 1);
        let mut bytes = [0; REPORT_BYTES];
        for (place, word) in places.zip(words.as_chunks::<8>().0) {
            bytes[8 * place..][..8].copy_from_slice(word);
        }
        Some(Self::new(&bytes)).filter(|report| report.compact() == compact)
    }
}

impl Serialize for Report {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        byte_string::serialize(&self.compact(), serializer)
    }
}

impl<'de> Deserialize<'de> for Report {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::expand(&byte_string::deserialize(deserializer)?)
            .ok_or_else(|| D::Error::custom("not a compact report"))
    }
}

impl fmt::Debug for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Report({})", Hash::of(&*self.0).short())
    }
}
