//! The certificate authorities that a TLS client trusts.

use std::{fs, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs::default_provider};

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

/// TLS that trusts the certificate authorities in a PEM file, and no others.
pub fn tls_client(authorities: &Path) -> Result<Arc<ClientConfig>> {
    tls_client_of(read_authorities(authorities)?)
}

/// The same for authorities that have been read already.
pub fn tls_client_of(roots: RootCertStore) -> Result<Arc<ClientConfig>> {
    // The operator is at the other end, so a post-quantum exchange would hide nothing from him. Uploads carry their own.
    let mut provider = default_provider();
    provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
    let builder = ClientConfig::builder_with_provider(Arc::new(provider));
    Ok(Arc::new(
        builder
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth(),
    ))
}

/// This machine's own authorities, and those in the PEM file `more`.
pub fn system_authorities(more: Option<&Path>) -> Result<RootCertStore> {
    let mut roots = more.map_or(Ok(RootCertStore::empty()), read_authorities)?;
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    Ok(roots)
}
