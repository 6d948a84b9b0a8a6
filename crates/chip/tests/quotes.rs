//! What a quote proves, and who gets a sealing key.

use attest::{Attested, Identity, Quote, QuoteError, VendorKey};
use aws_lc_rs::hmac;
use chip::{Chip, Vendor};
use tlog::{Ed25519, Hash};

const OURS: Identity = Identity { measurement: Hash([1; 32]), trust: Hash([2; 32]) };
const DATA: Hash = Hash([3; 32]);
const OTHER: Hash = Hash([4; 32]);

fn check(quote: &Quote, vendor: &Vendor) -> Result<Attested, QuoteError> {
    quote.verify(&vendor.key(), &OURS.trust, &DATA, &Ed25519)
}

#[test]
fn a_genuine_quote_names_its_build() {
    let vendor = Vendor::generate();
    let quote = vendor.make_chip().quote(OURS, &DATA);
    assert_eq!(check(&quote, &vendor).unwrap().measurement(), OURS.measurement);
}

#[test]
fn every_one_of_a_quotes_224_bytes_matters() {
    let vendor = Vendor::generate();
    let bytes = postcard::to_stdvec(&vendor.make_chip().quote(OURS, &DATA)).unwrap();
    assert_eq!(bytes.len(), 224);
    assert!(check(&postcard::from_bytes(&bytes).unwrap(), &vendor).is_ok());
    for bit in 0..bytes.len() * 8 {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(check(&postcard::from_bytes(&altered).unwrap(), &vendor).is_err(), "bit {bit}");
    }
}

#[test]
fn a_chip_from_another_vendor_is_refused_even_with_a_borrowed_certificate() {
    let vendor = Vendor::generate();
    let mut quote = Vendor::generate().make_chip().quote(OURS, &DATA);
    assert_eq!(check(&quote, &vendor), Err(QuoteError::UnknownChip));
    quote.chip = vendor.make_chip().quote(OURS, &DATA).chip;
    assert_eq!(check(&quote, &vendor), Err(QuoteError::BadSignature));
}

#[test]
fn a2_a_quote_under_another_trust_configuration_is_refused_even_relabelled() {
    let vendor = Vendor::generate();
    let mut quote = vendor.make_chip().quote(Identity { trust: OTHER, ..OURS }, &DATA);
    assert_eq!(check(&quote, &vendor), Err(QuoteError::OtherTrust { expected: OURS.trust, found: OTHER }));
    quote.identity.trust = OURS.trust;
    assert_eq!(check(&quote, &vendor), Err(QuoteError::BadSignature));
}

#[test]
fn a3_a_quote_of_other_data_is_refused() {
    let vendor = Vendor::generate();
    assert_eq!(check(&vendor.make_chip().quote(OURS, &OTHER), &vendor), Err(QuoteError::BadSignature));
}

#[test]
fn a_sealing_key_depends_on_the_chip_the_build_and_the_trust_configuration() {
    let vendor = Vendor::generate();
    let chip = vendor.make_chip();
    let key = chip.sealing_key(OURS);
    assert_ne!(key, vendor.make_chip().sealing_key(OURS));
    assert_ne!(key, chip.sealing_key(Identity { measurement: OTHER, ..OURS }));
    assert_ne!(key, chip.sealing_key(Identity { trust: OTHER, ..OURS }));
    assert_ne!(key, chip.sealing_key(Identity { measurement: OURS.trust, trust: OURS.measurement }));
}

/// A key that followed from the chip's certificate would pass the test above, and every quote shows that.
#[test]
fn a_sealing_key_is_a_mac_under_the_chips_secret() {
    let chip = Vendor::generate().make_chip();
    let secret: Hash = serde_json::from_value(serde_json::to_value(&chip).unwrap()["secret"].take()).unwrap();
    let message = [&b"tally sealing key v1\n"[..], &OURS.measurement.0, &OURS.trust.0].concat();
    let mac = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &secret.0), &message);
    assert_eq!(chip.sealing_key(OURS)[..], *mac.as_ref());
}

#[test]
fn a_chip_read_back_from_its_file_is_the_same_chip() {
    let chip = Vendor::generate().make_chip();
    let again: Chip = serde_json::from_str(&serde_json::to_string(&chip).unwrap()).unwrap();
    assert_eq!(again.sealing_key(OURS), chip.sealing_key(OURS));
    assert_eq!(again.quote(OURS, &DATA), chip.quote(OURS, &DATA));
    assert_eq!(format!("{chip:?}"), "Chip { .. }");
}

#[test]
fn a_vendor_key_is_the_ed25519_key_of_its_seed_in_hex() {
    // RFC 8032, section 7.1, test 1.
    let seed: Hash = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60".parse().unwrap();
    let text = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
    let key = Vendor::from_seed(&seed.0).key();
    assert_eq!(key.to_string(), text);
    assert_eq!(text.parse::<VendorKey>().unwrap(), key);
    assert_eq!(serde_json::to_value(key).unwrap(), text);
    assert!(text[2..].parse::<VendorKey>().is_err());
}
