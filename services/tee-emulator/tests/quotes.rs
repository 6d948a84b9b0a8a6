//! What a quote proves, and who gets a sealing key.

use attest::{Attested, Identity, PatchLevel, Quote, QuoteError, Report, Requirements, report::field};
use aws_lc_rs::hmac;
use tee_emulator::{Chip, Vendor};
use tlog::Hash;

const OURS: Identity = Identity { measurement: Hash([1; 32]), trust: Hash([2; 32]) };
const DATA: Hash = Hash([3; 32]);
const OTHER: Hash = Hash([4; 32]);

fn check(quote: &Quote, vendor: &Vendor) -> Result<Attested, QuoteError> {
    quote.verify(&vendor.key(), &OURS.trust, &DATA)
}

#[test]
fn a_genuine_quote_names_its_build() {
    let vendor = Vendor::for_tests();
    let quote = vendor.make_chip().quote(OURS, &DATA);
    assert_eq!(check(&quote, &vendor).unwrap().measurement(), OURS.measurement);
}

#[test]
fn every_bit_of_a_compact_report_matters() {
    let vendor = Vendor::for_tests();
    let Quote { chip, report } = vendor.make_chip().quote(OURS, &DATA);
    let (chip, bytes) = (chip.verify(&vendor.key()).unwrap(), postcard::to_stdvec(&report).unwrap());
    assert_eq!(bytes.len(), 333);
    let passes = |bytes: &[u8]| {
        postcard::from_bytes::<Report>(bytes)
            .is_ok_and(|report| report.verify(&chip, &OURS.trust, &DATA).is_ok())
    };
    assert!(passes(&bytes));
    for bit in 0..bytes.len() * 8 {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(!passes(&altered), "bit {bit}");
    }
}

#[test]
fn a_report_that_the_chip_signed_is_refused_if_the_host_could_read_the_guest() {
    let vendor = Vendor::for_tests();
    let chip = vendor.make_chip();
    for (at, bit, refusal) in [
        (field::POLICY, 19, QuoteError::Debuggable),
        (field::POLICY, 18, QuoteError::Migratable),
        (field::POLICY, 24, QuoteError::VisibleCiphertext),
        (field::PLATFORM_INFO, 5, QuoteError::AliasedMemory),
        (field::VMPL, 0, QuoteError::Unprivileged),
        (field::CHIP_ID, 0, QuoteError::OtherCertificate),
        (field::CHIP_ID, 100, QuoteError::OtherCertificate),
        (field::VERSION, 2, QuoteError::Unsupported),
        (field::SIGNATURE_ALGO, 1, QuoteError::Unsupported),
        (field::KEY_INFO, 2, QuoteError::Unsupported),
    ] {
        let quote = chip.quote_altered(OURS, &DATA, |report| report[at + bit / 8] ^= 1 << (bit % 8));
        assert_eq!(check(&quote, &vendor), Err(refusal), "bit {bit} of the field at {at:#x}");
    }
}

#[test]
fn a_report_with_mitigation_vectors_must_show_some_since_its_launch() {
    let vendor = Vendor::for_tests();
    let chip = vendor.make_chip();
    for (at_launch, now, is_accepted) in [(0, 0, false), (0, 2, false), (2, 0, false), (2, 3, true)] {
        let quote = chip.quote_altered(OURS, &DATA, |report| {
            report[field::VERSION] = 5;
            (report[field::LAUNCH_MIT_VECTOR], report[field::CURRENT_MIT_VECTOR]) = (at_launch, now);
        });
        assert_eq!(check(&quote, &vendor).err(), (!is_accepted).then_some(QuoteError::Unmitigated));
    }
}

#[test]
fn every_part_of_every_patch_level_must_reach_the_floor() {
    let vendor = Vendor::for_tests();
    let chip = vendor.make_chip();
    let certified = chip.certificate().verify(&vendor.key()).unwrap();
    let strictest = Requirements { turin: certified.level(), ..Requirements::CURRENT };
    let verify = |quote: Quote| {
        quote.report.verify_against(&strictest, &certified, &OURS.trust, &Report::padded(&DATA))
    };
    assert!(verify(chip.quote(OURS, &DATA)).is_ok());
    for level in [field::CURRENT_TCB, field::COMMITTED_TCB, field::LAUNCH_TCB] {
        for part in [0, 1, 2, 3, 7] {
            let behind_in_one_part = chip.quote_altered(OURS, &DATA, |report| {
                let old = report[level + part] - 1;
                report[level..][..8].fill(0xff);
                report[level + part] = old;
            });
            assert!(
                matches!(verify(behind_in_one_part), Err(QuoteError::Unpatched { .. })),
                "{level:#x}, {part}"
            );
        }
    }
}

#[test]
fn old_firmware_is_refused_whether_it_admits_its_age_or_not() {
    let vendor = Vendor::for_tests();
    let unpatched = vendor.make_chip_at(&[1; 32], PatchLevel::default());
    assert_eq!(check(&unpatched.quote(OURS, &DATA), &vendor), Err(QuoteError::OtherCertificate));
    let honest = unpatched.quote_altered(OURS, &DATA, |report| report[field::REPORTED_TCB..][..8].fill(0));
    assert!(matches!(check(&honest, &vendor), Err(QuoteError::Unpatched { .. })));
}

#[test]
fn a_chip_from_another_vendor_is_refused_even_with_a_borrowed_certificate() {
    let vendor = Vendor::for_tests();
    let mut quote = Vendor::generate().make_chip().quote(OURS, &DATA);
    assert_eq!(check(&quote, &vendor), Err(QuoteError::UnknownChip));
    quote.chip = vendor.make_chip().quote(OURS, &DATA).chip;
    assert_eq!(check(&quote, &vendor), Err(QuoteError::BadSignature));
}

#[test]
fn a2_a_quote_under_another_trust_configuration_is_refused_even_relabelled() {
    let vendor = Vendor::for_tests();
    let mut quote = vendor.make_chip().quote(Identity { trust: OTHER, ..OURS }, &DATA);
    assert_eq!(check(&quote, &vendor), Err(QuoteError::OtherTrust { expected: OURS.trust, found: OTHER }));
    let mut relabelled = quote.report.with_data(&[0; 64]);
    relabelled[field::HOST_DATA..][..32].copy_from_slice(&OURS.trust.0);
    quote.report = Report::new(&relabelled);
    assert_eq!(check(&quote, &vendor), Err(QuoteError::BadSignature));
}

#[test]
fn a3_a_quote_of_other_data_is_refused() {
    let vendor = Vendor::for_tests();
    assert_eq!(check(&vendor.make_chip().quote(OURS, &OTHER), &vendor), Err(QuoteError::BadSignature));
}

#[test]
fn a_sealing_key_depends_on_the_chip_the_build_and_the_trust_configuration() {
    let vendor = Vendor::for_tests();
    let chip = vendor.make_chip();
    let key = chip.sealing_key(OURS);
    assert_ne!(key, vendor.make_chip().sealing_key(OURS));
    assert_ne!(key, chip.sealing_key(Identity { measurement: OTHER, ..OURS }));
    assert_ne!(key, chip.sealing_key(Identity { trust: OTHER, ..OURS }));
    assert_ne!(key, chip.sealing_key(Identity { measurement: OURS.trust, trust: OURS.measurement }));
}

#[test]
fn a44_a_guest_that_its_host_can_read_is_given_another_sealing_key() {
    let chip = Vendor::for_tests().make_chip();
    assert_eq!(chip.sealing_key_altered(OURS, |_| {}), chip.sealing_key(OURS));
    for (at, bit, what) in [
        (field::POLICY, 19, "debugging"),
        (field::POLICY, 18, "migration"),
        (field::POLICY, 24, "visible ciphertext"),
        (field::VMPL, 0, "a lower privilege level"),
        (field::LAUNCH_TCB, 63, "old firmware"),
        (field::COMMITTED_TCB, 63, "firmware that can be rolled back"),
    ] {
        let key = chip.sealing_key_altered(OURS, |report| report[at + bit / 8] ^= 1 << (bit % 8));
        assert!(key != chip.sealing_key(OURS), "a guest with {what} can unseal the keyring");
    }
}

/// A key that followed from the chip's certificate would pass the test above, and every quote shows that.
#[test]
fn a_sealing_key_is_a_mac_under_the_chips_secret() {
    let chip = Vendor::for_tests().make_chip();
    let secret: Hash = serde_json::from_value(serde_json::to_value(&chip).unwrap()["secret"].take()).unwrap();
    let report = chip.quote(OURS, &DATA).report.with_data(&[0; 64]);
    let launch = [(field::POLICY, 8), (field::VMPL, 4), (field::LAUNCH_TCB, 8), (field::COMMITTED_TCB, 8)];
    let launch = launch.map(|(at, length)| &report[at..][..length]).concat();
    let message = [&b"tally sealing key v2\n"[..], &OURS.measurement.0, &OURS.trust.0, &launch].concat();
    let mac = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &secret.0), &message);
    assert_eq!(chip.sealing_key(OURS)[..], *mac.as_ref());
}

#[test]
fn a_chip_read_back_from_its_file_is_the_same_chip() {
    let chip = Vendor::for_tests().make_chip();
    let again: Chip = serde_json::from_str(&serde_json::to_string(&chip).unwrap()).unwrap();
    assert_eq!(again.sealing_key(OURS), chip.sealing_key(OURS));
    assert_eq!(again.quote(OURS, &DATA), chip.quote(OURS, &DATA));
    assert_eq!(format!("{chip:?}"), "Chip { .. }");
}

#[test]
fn a_vendor_follows_from_its_seed() {
    assert_eq!(Vendor::from_seed(&[0x20; 32]).key(), Vendor::for_tests().key());
    assert_ne!(Vendor::from_seed(&[0x21; 32]).key(), Vendor::for_tests().key());
}
