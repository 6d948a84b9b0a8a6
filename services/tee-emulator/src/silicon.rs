//! The secret that real hardware would keep in fuses, and what is derived from it.

use std::fmt;

use attest::{
    ChipCertificate, Identity, PatchLevel, Quote, Report,
    report::{REPORT_BYTES, field},
};
use aws_lc_rs::hmac;
use p384::ecdsa::{Signature, SigningKey, signature::Signer};
use serde::{Deserialize, Serialize};
use tlog::Hash;
use zeroize::{Zeroize, Zeroizing};

/// The firmware of every emulated chip.
pub(crate) const PATCH_LEVEL: PatchLevel =
    PatchLevel { fmc: 1, boot_loader: 2, tee: 3, snp: 4, microcode: 0x81 };
/// Allows simultaneous multithreading and demands hidden ciphertext. Bit 17 must always be set.
const POLICY: u64 = 1 << 16 | 1 << 17 | 1 << 24;

/// Fields that the verifier does not read. They are filled so that a report is as long on the wire as a real one.
const REPORT_ID: usize = 0x140;
const MIGRATION_AGENTS_REPORT_ID: usize = 0x160;
const PROCESSOR_FAMILY: usize = 0x188;
const FIRMWARE_VERSIONS: usize = 0x1e8;

/// One machine's chip, which behaves as AMD's Turin does. Its serialised form is secret, and stands for hardware: keep
/// it outside the data folder, where wiping or restoring a disk leaves it alone.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Chip {
    pub(crate) secret: Hash,
    pub(crate) certificate: ChipCertificate,
}

impl Chip {
    /// The vendor's word for it, which is public.
    pub fn certificate(&self) -> &ChipCertificate {
        &self.certificate
    }

    /// Vouches that the program `identity` asked for `data` to be quoted. A running chip does so only
    /// for the program that it launched.
    pub fn quote(&self, identity: Identity, data: &Hash) -> Quote {
        self.quote_altered(identity, data, |_| {})
    }

    /// As [`quote`](Self::quote), but the report is changed before it is signed. That is what a host does by
    /// launching a guest under another policy, and what broken firmware can do at will.
    pub fn quote_altered(&self, identity: Identity, data: &Hash, alter: impl FnOnce(&mut [u8])) -> Quote {
        let mut report = self.unsigned_report(identity, data);
        alter(&mut report);
        let signature: Signature = self.signer().sign(&report[..field::SIGNATURE_R]);
        let (r, s) = signature.split_bytes();
        for (at, mut number) in [(field::SIGNATURE_R, r), (field::SIGNATURE_S, s)] {
            number.reverse();
            report[at..][..number.len()].copy_from_slice(&number);
        }
        Quote { chip: self.certificate.clone(), report: Report::new(&report) }
    }

    /// The key that only this chip gives, and only to this build under this trust configuration, policy and firmware.
    pub fn sealing_key(&self, identity: Identity) -> Zeroizing<[u8; 32]> {
        self.sealing_key_altered(identity, |_| {})
    }

    /// As [`sealing_key`](Self::sealing_key), for a guest that is launched so that its reports are [altered](Self::quote_altered).
    pub fn sealing_key_altered(
        &self,
        identity: Identity,
        alter: impl FnOnce(&mut [u8]),
    ) -> Zeroizing<[u8; 32]> {
        let mut report = self.unsigned_report(identity, &Hash::default());
        alter(&mut report);
        let launch =
            [(field::POLICY, 8), (field::VMPL, 4), (field::LAUNCH_TCB, 8), (field::COMMITTED_TCB, 8)];
        let launch = launch.map(|(at, length)| &report[at..][..length]).concat();
        self.derive(&[b"tally sealing key v2\n", &identity.measurement.0, &identity.trust.0, &launch])
    }

    fn unsigned_report(&self, identity: Identity, data: &Hash) -> [u8; REPORT_BYTES] {
        let PatchLevel { fmc, boot_loader, tee, snp, microcode } = PATCH_LEVEL;
        let level = [fmc, boot_loader, tee, snp, 0, 0, 0, microcode];
        let mut report = [0; REPORT_BYTES];
        let mut put = |at: usize, value: &[u8]| report[at..][..value.len()].copy_from_slice(value);
        put(field::VERSION, &[3]);
        put(field::POLICY, &POLICY.to_le_bytes());
        put(field::SIGNATURE_ALGO, &[1]);
        put(field::REPORT_DATA, &Report::padded(data));
        put(field::MEASUREMENT, &identity.measurement.0);
        put(field::HOST_DATA, &identity.trust.0);
        put(field::CHIP_ID, &self.hardware_id());
        for at in [field::CURRENT_TCB, field::REPORTED_TCB, field::COMMITTED_TCB, field::LAUNCH_TCB] {
            put(at, &level);
        }
        put(field::PLATFORM_INFO, &[0x31]);
        put(REPORT_ID, &*self.derive(&[b"tally report id v1\n", &identity.measurement.0]));
        put(MIGRATION_AGENTS_REPORT_ID, &[0xff; 32]);
        put(PROCESSOR_FAMILY, &[0x1a, 2, 1]);
        put(FIRMWARE_VERSIONS, &[0, 55, 1, 0, 0, 55, 1]);
        report
    }

    pub(crate) fn hardware_id(&self) -> [u8; 8] {
        *self.derive(&[b"tally hardware id v1\n"]).first_chunk().expect("there are 32 bytes")
    }

    /// The VCEK, as an uncompressed point.
    pub(crate) fn public_key(&self) -> Vec<u8> {
        self.signer().verifying_key().to_sec1_point(false).as_bytes().to_vec()
    }

    /// It signs deterministically, by RFC 6979.
    fn signer(&self) -> SigningKey {
        let halves = [0, 1].map(|half| self.derive(&[b"tally quoting key v1\n", &[half]]));
        let scalar = Zeroizing::new([&halves[0][..], &halves[1][..16]].concat());
        SigningKey::from_slice(&scalar).expect("all but one in 2^190 values are P-384 keys")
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

pub(crate) fn random_secret() -> Zeroizing<[u8; 32]> {
    let mut secret = Zeroizing::new([0; 32]);
    aws_lc_rs::rand::fill(secret.as_mut()).expect("the system has randomness");
    secret
}
