//! The certificate authorities that a TLS client trusts.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use rustls::RootCertStore;

use crate::read_pem;

/// Every authority in a PEM file, which must have at least one.
pub fn read_authorities(path: &Path) -> Result<RootCertStore> {
    let read = || {
        let mut roots = RootCertStore::empty();
        for certificate in read_pem(&fs::read(path)?)? {
            roots.add(certificate)?;
        }
        ensure!(!roots.is_empty(), "it is not a certificate in PEM");
        Ok(roots)
    };
    read().with_context(|| format!("cannot read the certificate authorities in {}", path.display()))
}

/// This machine's own authorities, and those in the PEM file `more`.
pub fn system_authorities(more: Option<&Path>) -> Result<RootCertStore> {
    let mut roots = more.map_or(Ok(RootCertStore::empty()), read_authorities)?;
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    Ok(roots)
}
