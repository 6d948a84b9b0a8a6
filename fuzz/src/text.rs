//! Text that people write: the links that reach a phone, and PEM files.

// The SDK is a library for other languages only.
#[path = "../../client/sdk/src/public_text.rs"]
mod public_text;

use question::domain_name::{MAX_LENGTH, NUMBERS, pack, pack_numbered, registrable, unpack, unpack_numbered};
use rustls::pki_types::CertificateDer;

/// What a phone keeps of a link fits in a key, and comes back from it unchanged. It has nothing of a path or a user's name.
pub fn links(input: &[u8]) -> bool {
    let Some(domain) = registrable(&String::from_utf8_lossy(input)) else { return false };
    assert!(domain.len() <= MAX_LENGTH);
    assert!(domain.bytes().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || b"-.".contains(&it)));
    let (short, number) = pack_numbered(&domain, NUMBERS - 1).and_then(unpack_numbered).unwrap();
    assert!(number == NUMBERS - 1 && (short == domain || domain.len() > MAX_LENGTH - 2));
    assert_eq!(pack(&domain).and_then(unpack), Some(domain));
    true
}

pub fn link_seeds() -> Vec<Vec<u8>> {
    let links = [
        "https://zoe:x@Pay.Parcel-Fee.co.uk:8443/pay?to=zoe#x",
        " (https://b\u{fc}cher.example/) ",
        "http:\\\\%65vil.xn--p1ai.",
        "a_b.secure-account-verification-and-customer-support-login.example",
    ];
    links.map(Vec::from).into()
}

/// Both readers of certificates. What the SDK has tidied needs no more tidying.
pub fn pem(input: &[u8]) -> bool {
    let served = platform::read_pem::<CertificateDer<'_>>(input);
    let tidied = public_text::certificates(&String::from_utf8_lossy(input));
    if let Ok(tidied) = &tidied {
        assert_eq!(public_text::certificates(tidied).as_ref(), Ok(tidied));
    }
    served.is_ok_and(|it| !it.is_empty()) || tidied.is_ok_and(|it| !it.is_empty())
}

pub fn pem_seeds() -> Vec<Vec<u8>> {
    let block = "-----BEGIN CERTIFICATE-----\nMAMCAQE=\n-----END CERTIFICATE-----";
    [format!("# ours\r\n{block}\r\n"), format!("\u{feff}{block}{block}\n")].map(Vec::from).into()
}
