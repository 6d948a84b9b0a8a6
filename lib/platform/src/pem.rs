//! PEM files, as people save and join them.

use anyhow::{Result, anyhow, ensure};
use rustls::pki_types::pem::{Error, PemObject};
use zeroize::Zeroizing;

/// Labels of blocks that hold certificates in another form, and the commands that convert them.
const OTHER_FORMS: [(&str, &str); 3] = [
    ("TRUSTED CERTIFICATE", "openssl x509"),
    ("X509 CERTIFICATE", "openssl x509"),
    ("PKCS7", "openssl pkcs7 -print_certs"),
];

/// Every `T` in `file`. A block need not begin its line: it may follow a byte order mark, or the end of the block before.
///
/// A certificate in any other form is an error, since a chain that lacks it fails only at the clients.
pub fn read_pem<T: PemObject>(file: &[u8]) -> Result<Vec<T>> {
    // Every certificate in DER has the tags of an integer and of an object identifier, and no text has those bytes.
    ensure!(
        !file.iter().any(|byte| *byte < b'\t'),
        "part of it is binary; convert a certificate in DER with `openssl x509 -inform der -in FILE`, and save text as UTF-8"
    );
    let text = Zeroizing::new(String::from_utf8_lossy(file).replace("-----BEGIN ", "\n-----BEGIN "));
    for (label, command) in OTHER_FORMS {
        let is_there = text.contains(&format!("-----BEGIN {label}-----"));
        ensure!(!is_there, "it has a {label} block; convert that with `{command} -in FILE`");
    }
    T::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>().map_err(|error| match error {
        Error::MissingSectionEnd { .. } => anyhow!("a block has no END line, so it may have been cut short"),
        Error::IllegalSectionStart { .. } => anyhow!("a BEGIN line does not end with five dashes"),
        Error::Base64Decode(_) => anyhow!("a block is not in Base64"),
        other => other.into(),
    })
}
