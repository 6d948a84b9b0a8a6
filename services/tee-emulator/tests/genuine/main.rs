//! Our verifier against AMD's evidence, and another verifier against ours.

use std::{fs, path::Path};

use attest::{
    Attested, ChipCertificate, Identity, PatchLevel, QuoteError, Report, Requirements, VendorKey,
    report::{REPORT_BYTES, field},
};
use sev::{
    certs::snp::{Certificate, Chain, Verifiable, builtin, ca},
    firmware::guest::AttestationReport,
    parser::ByteParser,
};
use tee_emulator::Vendor;
use tlog::Hash;

/// The evidence is years old, and from processors that cannot hide ciphertext or report mitigations. Nothing else is waived for it.
const OF_ITS_TIME: Requirements = Requirements {
    milan_or_genoa: PatchLevel { fmc: 0, boot_loader: 2, tee: 0, snp: 5, microcode: 62 },
    hidden_ciphertext: false,
    mitigations: false,
    ..Requirements::CURRENT
};

#[derive(Clone)]
struct Evidence {
    report: [u8; REPORT_BYTES],
    vcek: ChipCertificate,
}

fn read(name: &str) -> Vec<u8> {
    fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/genuine").join(name)).unwrap()
}

fn der(pem: &[u8]) -> Vec<u8> {
    Certificate::from_pem(pem).unwrap().to_der().unwrap()
}

fn amd(ark: &[u8], ask: &[u8]) -> VendorKey {
    VendorKey::from_chain(&der(ark), &der(ask)).unwrap()
}

fn milan() -> VendorKey {
    amd(builtin::milan::ARK, builtin::milan::ASK)
}

impl Evidence {
    fn named(name: &str) -> Self {
        let report = read(&format!("{name}.report")).try_into().unwrap();
        Self { report, vcek: ChipCertificate(read(&format!("{name}.vcek"))) }
    }

    /// We did not launch these guests, so the trust digest and the data that we expect are the report's own.
    fn verify(&self, vendor: &VendorKey, requirements: &Requirements) -> Result<Attested, QuoteError> {
        let (trust, data) = (Hash(self.field(field::HOST_DATA)), self.field(field::REPORT_DATA));
        // By way of the compact form in which a phone would get it.
        let report: Report =
            postcard::from_bytes(&postcard::to_stdvec(&Report::new(&self.report)).unwrap()).unwrap();
        report.verify_against(requirements, &self.vcek.verify(vendor)?, &trust, &data)
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        *self.report[at..].first_chunk().unwrap()
    }
}

#[test]
fn a_genuine_report_is_accepted() {
    let evidence = Evidence::named("milan");
    let attested = evidence.verify(&milan(), &OF_ITS_TIME).unwrap();
    assert_eq!(attested.measurement().0, evidence.field(field::MEASUREMENT));
}

#[test]
fn a_genuine_report_is_refused_for_other_data_or_another_trust_configuration() {
    let evidence = Evidence::named("milan");
    let (report, chip) = (Report::new(&evidence.report), evidence.vcek.verify(&milan()).unwrap());
    let (trust, data) = (Hash(evidence.field(field::HOST_DATA)), evidence.field(field::REPORT_DATA));
    assert_eq!(report.verify_against(&OF_ITS_TIME, &chip, &trust, &[1; 64]), Err(QuoteError::BadSignature));
    let under_other_trust = report.verify_against(&OF_ITS_TIME, &chip, &Hash([1; 32]), &data);
    assert!(matches!(under_other_trust, Err(QuoteError::OtherTrust { .. })));
}

#[test]
fn a_genuine_report_with_old_firmware_is_refused_by_this_builds_floor() {
    let refusal = Evidence::named("milan").verify(&milan(), &Requirements::CURRENT).unwrap_err();
    let found = PatchLevel { fmc: 0, boot_loader: 3, tee: 0, snp: 8, microcode: 115 };
    assert_eq!(refusal, QuoteError::Unpatched { found, floor: Requirements::CURRENT.milan_or_genoa });
}

#[test]
fn a_genuine_report_that_shows_no_mitigations_is_refused() {
    let requirements = Requirements { mitigations: true, ..OF_ITS_TIME };
    assert_eq!(Evidence::named("milan").verify(&milan(), &requirements), Err(QuoteError::Unmitigated));
}

#[test]
fn a_genuine_report_that_allows_debugging_is_refused() {
    assert_eq!(Evidence::named("milan-debug").verify(&milan(), &OF_ITS_TIME), Err(QuoteError::Debuggable));
}

#[test]
fn a_genuine_report_from_a_lower_privilege_level_is_refused() {
    let genoa = amd(builtin::genoa::ARK, builtin::genoa::ASK);
    assert_eq!(Evidence::named("genoa-vmpl1").verify(&genoa, &OF_ITS_TIME), Err(QuoteError::Unprivileged));
}

#[test]
fn a_genuine_turin_certificate_is_read() {
    let turin = amd(builtin::turin::ARK, builtin::turin::ASK);
    let chip = ChipCertificate(read("turin.vcek")).verify(&turin).unwrap();
    assert_eq!(chip.hardware_id(), [0x1e, 0x55, 0x0a, 0x8e, 0xe5, 0xcf, 0x9f, 0x4d]);
    assert_eq!(chip.level(), PatchLevel { microcode: 9, ..PatchLevel::default() });
}

#[test]
fn no_link_of_the_chain_can_be_swapped() {
    assert_eq!(VendorKey::from_chain(&der(builtin::genoa::ARK), &der(builtin::milan::ASK)), None);
    let evidence = Evidence::named("milan");
    for vendor in [amd(builtin::genoa::ARK, builtin::genoa::ASK), Vendor::for_tests().key()] {
        assert_eq!(evidence.verify(&vendor, &OF_ITS_TIME), Err(QuoteError::UnknownChip));
    }
    let emulated = Vendor::for_tests().make_chip();
    assert_eq!(emulated.certificate().verify(&milan()), Err(QuoteError::UnknownChip));
    let other_chip = Evidence { vcek: Evidence::named("milan-debug").vcek, ..evidence };
    assert_eq!(other_chip.verify(&milan(), &OF_ITS_TIME), Err(QuoteError::BadSignature));
}

#[test]
fn every_byte_of_genuine_evidence_matters() {
    let (evidence, milan) = (Evidence::named("milan"), milan());
    for at in 0..REPORT_BYTES + evidence.vcek.0.len() {
        let mut altered = evidence.clone();
        *altered.report.iter_mut().chain(&mut altered.vcek.0).nth(at).unwrap() ^= 1 << (at % 8);
        assert!(altered.verify(&milan, &OF_ITS_TIME).is_err(), "byte {at}");
    }
}

#[test]
fn the_sev_crate_accepts_emulated_evidence_and_reads_it_as_we_do() {
    let (vendor, data) = (Vendor::for_tests(), Hash([3; 32]));
    let identity = Identity { measurement: Hash([1; 32]), trust: Hash([2; 32]) };
    let (chip, [ark, ask]) = (vendor.make_chip(), vendor.chain());
    assert_eq!(VendorKey::from_chain(&ark, &ask), Some(vendor.key()));
    let [ark, ask, vek] = [&ark, &ask, &chip.certificate().0].map(|der| Certificate::from_der(der).unwrap());
    let chain = Chain { ca: ca::Chain { ark, ask }, vek };

    let quote = chip.quote(identity, &data);
    let parsed =
        |data| AttestationReport::from_bytes(&quote.report.with_data(&Report::padded(&data))).unwrap();
    let report = parsed(data);
    (&chain, &report).verify().unwrap();
    assert!((&chain, &parsed(Hash([4; 32]))).verify().is_err(), "the test can fail");

    assert_eq!((&report.measurement[..32], &report.host_data[..]), (&[1; 32][..], &[2; 32][..]));
    let policy = report.policy;
    assert!(!policy.debug_allowed() && !policy.migrate_ma_allowed() && policy.ciphertext_hiding());
    // No genuine Turin report is at hand, so this is the only second opinion on the order of these bytes.
    let (theirs, ours) = (report.reported_tcb, chip.certificate().verify(&vendor.key()).unwrap().level());
    assert_eq!(
        (theirs.fmc, theirs.bootloader, theirs.tee, theirs.snp, theirs.microcode),
        (Some(ours.fmc), Some(ours.boot_loader), ours.tee, ours.snp, Some(ours.microcode))
    );
}
