//! A server's certificates: ordinary PEM files, which are read again when they change.
//!
//! Whatever renews them, such as certbot, replaces a chain and its key one after the other. So a change is taken only
//! when the two match, and until then the server keeps the certificate that it has.

use std::{
    fs, iter,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::{Arc, RwLock, RwLockReadGuard},
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use platform::read_pem;
use rustls::{
    client::verify_server_name,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName},
    server::{ClientHello, ParsedCertificate, ResolvesServerCert},
    sign::CertifiedKey,
};
use serde::{Deserialize, Serialize};
use transport::{Health, Metrics};
use x509_cert::{
    der::Decode,
    ext::pkix::{SubjectAltName, name::GeneralName},
};
use zeroize::Zeroizing;

const RELOAD_EVERY: Duration = Duration::from_secs(1);

/// Where a certificate chain and its key are.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    /// In PEM: the server's own certificate and any intermediates, in any order.
    pub chain: PathBuf,
    /// In PEM, as PKCS #8, PKCS #1 or SEC 1, with no password.
    pub key: PathBuf,
    /// Whether its first IP address is the one that clients dial. Those that dial an address do not say which.
    // Off by default, since a company's certificate may name other addresses, such as a load balancer's. Turn it on for
    // the certificate that names the topology's address, as `tally init` does. Clients that dial an address are then
    // shown one that they trust, so there was no gain to measure. See
    // journal/bugs/n6-a-certificate-that-names-an-address.md.
    #[serde(default)]
    pub for_addresses: bool,
}

/// The certificates that a server shows, in order of preference.
#[derive(Debug)]
pub struct Certificates(RwLock<Vec<Loaded>>);

#[derive(Clone, Debug)]
struct Loaded {
    files: Certificate,
    certified: Arc<CertifiedKey>,
    /// When every certificate of the chain is valid, in Unix seconds.
    not_before: u64,
    not_after: u64,
    first_address: Option<IpAddr>,
    /// Why the files, as they are now, are not in use.
    reload_error: Option<String>,
}

struct Monitored {
    server: Arc<dyn Health>,
    certificates: Arc<Certificates>,
}

impl Certificate {
    /// The same files, for a program that does not run in `folder`.
    pub fn within(&self, folder: &Path) -> Self {
        Self { chain: folder.join(&self.chain), key: folder.join(&self.key), ..*self }
    }
}

impl Certificates {
    /// Reads `files`, and keeps reading them for as long as the result is in use.
    pub fn watch(files: &[Certificate]) -> Result<Arc<Self>> {
        ensure!(!files.is_empty(), "there is no certificate");
        let loaded = files.iter().map(Loaded::read).collect::<Result<_>>()?;
        let certificates = Arc::new(Self(RwLock::new(loaded)));
        let watched = Arc::downgrade(&certificates);
        thread::Builder::new().name("certificates".into()).spawn(move || {
            loop {
                thread::sleep(RELOAD_EVERY);
                let Some(certificates) = watched.upgrade() else { return };
                certificates.reload();
            }
        })?;
        Ok(certificates)
    }

    /// For `tally status`: a sentence for each certificate that has expired, or whose files cannot be used.
    pub fn problems(&self) -> Vec<String> {
        let describe = |loaded: &Loaded| {
            let chain = loaded.files.chain.display();
            let expired = (now() > loaded.not_after).then(|| format!("its certificate {chain} has expired"));
            let unused =
                loaded.reload_error.as_ref().map(|why| format!("it keeps its old certificate, since {why}"));
            expired.into_iter().chain(unused)
        };
        self.loaded().iter().flat_map(describe).collect()
    }

    /// The health of `server`, with these certificates' metrics added.
    pub fn monitored_with(self: &Arc<Self>, server: Arc<dyn Health>) -> Arc<dyn Health> {
        Arc::new(Monitored { server, certificates: self.clone() })
    }

    fn measure(&self, metrics: &mut Metrics) {
        let loaded = self.loaded();
        let expiry = loaded.iter().map(|loaded| loaded.not_after).min().unwrap_or_default();
        metrics.gauge("certificate_expiry_seconds", "When the first of its certificates expires.", expiry);
        let unusable = loaded.iter().filter(|loaded| loaded.reload_error.is_some()).count() as u64;
        metrics.gauge("certificates_unusable", "Certificates whose files cannot be loaded now.", unusable);
    }

    fn reload(&self) {
        // The files are read outside the lock, so that a slow disk delays no handshake.
        let in_use = self.loaded().clone();
        let reloaded = in_use.into_iter().map(Loaded::reloaded).collect();
        *self.0.write().expect("no writer panics") = reloaded;
    }

    fn loaded(&self) -> RwLockReadGuard<'_, Vec<Loaded>> {
        self.0.read().expect("no writer panics")
    }
}

/// Of the certificates whose signatures the client can check, it is shown the first that is for the name that it dialled.
/// So phones can get a public authority's, while the operator's own programs get the deployment's.
impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let loaded = self.loaded();
        let mut usable =
            loaded.iter().filter(|it| it.certified.key.choose_scheme(hello.signature_schemes()).is_some());
        let first = usable.next()?;
        // A client that dials an IP address sends no name.
        let own_address =
            || loaded.iter().filter(|it| it.files.for_addresses).find_map(|it| it.first_address);
        let dialled = match hello.server_name() {
            Some(name) => ServerName::try_from(name).ok(),
            None => own_address().map(ServerName::from),
        };
        let fitting = [first].into_iter().chain(usable).find(|it| it.is_for(dialled.as_ref()));
        Some(fitting.unwrap_or(first).certified.clone())
    }
}

impl Health for Monitored {
    fn is_ready(&self) -> bool {
        self.server.is_ready()
    }

    fn measure(&self, metrics: &mut Metrics) {
        self.server.measure(metrics);
        self.certificates.measure(metrics);
    }
}

impl Loaded {
    fn read(files: &Certificate) -> Result<Self> {
        Self::with_chain(files, read_chain(&files.chain)?)
    }

    fn with_chain(files: &Certificate, chain: Vec<CertificateDer<'static>>) -> Result<Self> {
        let (chain_path, key_path) = (files.chain.display(), files.key.display());
        let parsed: Result<Vec<_>, _> =
            chain.iter().map(|der| x509_cert::Certificate::from_der(der)).collect();
        let parsed = parsed.with_context(|| format!("{chain_path} holds a malformed certificate"))?;
        let own = parsed.first().with_context(|| format!("{chain_path} holds no certificate in PEM"))?;
        let names = own.tbs_certificate().get_extension::<SubjectAltName>().ok().flatten();
        let names = names.map(|(_, names)| names.0).unwrap_or_default();
        let periods = || parsed.iter().map(|certificate| certificate.tbs_certificate().validity());

        let key = Zeroizing::new(fs::read(&files.key).with_context(|| format!("cannot read {key_path}"))?);
        let key = read_pem::<PrivateKeyDer<'_>>(&key)
            .ok()
            .and_then(|keys| keys.into_iter().next())
            .with_context(|| format!("{key_path} holds no private key in PEM without a password"))?;
        let certified = CertifiedKey::from_der(chain, key, &default_provider())
            .with_context(|| format!("{key_path} is not a usable key for {chain_path}"))?;
        Ok(Self {
            files: files.clone(),
            certified: certified.into(),
            not_before: periods().map(|it| it.not_before.to_unix_duration().as_secs()).fold(0, u64::max),
            not_after: periods().map(|it| it.not_after.to_unix_duration().as_secs()).fold(u64::MAX, u64::min),
            first_address: names.iter().find_map(address_in),
            reload_error: None,
        })
    }

    /// What the files hold now if that is usable, and otherwise the same certificate with the reason.
    fn reloaded(self) -> Self {
        match self.renewal() {
            Ok(None) => Self { reload_error: None, ..self },
            Ok(Some(renewed)) => {
                tracing::info!(chain = %self.files.chain.display(), "loaded a new certificate");
                renewed
            }
            Err(error) => {
                let why = format!("{error:#}");
                if self.reload_error.as_ref() != Some(&why) {
                    tracing::warn!("keeping the old certificate: {why}");
                }
                Self { reload_error: Some(why), ..self }
            }
        }
    }

    fn renewal(&self) -> Result<Option<Self>> {
        let chain = read_chain(&self.files.chain)?;
        if chain == self.certified.cert {
            return Ok(None);
        }
        let (renewed, path) = (Self::with_chain(&self.files, chain)?, self.files.chain.display());
        ensure!(now() >= renewed.not_before, "the new {path} is not valid yet");
        ensure!(now() <= renewed.not_after, "the new {path} has expired");
        Ok(Some(renewed))
    }

    /// If we cannot tell what was dialled, any certificate that names an address may do.
    fn is_for(&self, dialled: Option<&ServerName<'_>>) -> bool {
        let Some(dialled) = dialled else { return self.first_address.is_some() };
        let own = ParsedCertificate::try_from(&self.certified.cert[0]);
        own.is_ok_and(|own| verify_server_name(&own, dialled).is_ok())
    }
}

fn address_in(name: &GeneralName) -> Option<IpAddr> {
    let GeneralName::IpAddress(address) = name else { return None };
    let short = <[u8; 4]>::try_from(address.as_bytes()).map(IpAddr::from);
    short.or(<[u8; 16]>::try_from(address.as_bytes()).map(IpAddr::from)).ok()
}

/// The server's own certificate first, and each before the one that signed it.
fn read_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let chain: Vec<CertificateDer<'_>> =
        read_pem(&text).with_context(|| format!("{} is not in PEM", path.display()))?;
    let parsed: Result<Vec<_>, _> = chain.iter().map(|der| x509_cert::Certificate::from_der(der)).collect();
    let parsed = parsed.with_context(|| format!("{} holds a malformed certificate", path.display()))?;
    let names: Vec<_> =
        parsed.iter().map(|it| (it.tbs_certificate().subject(), it.tbs_certificate().issuer())).collect();
    // The certificate that this one signed, if the file has one.
    let below =
        |at: &usize| names.iter().position(|(subject, issuer)| *issuer == names[*at].0 && subject != issuer);
    let mut order: Vec<_> = (0..chain.len()).collect();
    order.sort_by_key(|at| iter::successors(Some(*at), below).take(chain.len()).count());
    Ok(order.into_iter().map(|at| chain[at].clone()).collect())
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};

    use super::*;

    /// The texts of a chain and a key, which are valid from the first of these years until the second.
    fn valid(from: i32, until: i32) -> (String, String) {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        (params.not_before, params.not_after) = (date_time_ymd(from, 1, 1), date_time_ymd(until, 1, 1));
        (params.self_signed(&key).unwrap().pem(), key.serialize_pem())
    }

    #[test]
    fn a_chain_that_was_joined_by_hand_is_served_whole_and_in_order() {
        let named = |name: &str| {
            let mut params = CertificateParams::default();
            params.distinguished_name.push(rcgen::DnType::CommonName, name);
            (params, KeyPair::generate().unwrap())
        };
        let (root, middle, (leaf, key)) = (named("root"), named("middle"), named("leaf"));
        let root = rcgen::CertifiedIssuer::self_signed(root.0, root.1).unwrap();
        let middle = rcgen::CertifiedIssuer::signed_by(middle.0, middle.1, &root).unwrap();
        let leaf = leaf.signed_by(&key, &middle).unwrap();
        let in_order = [leaf.der(), middle.der(), root.der()].map(Clone::clone);
        let (leaf, middle, root) = (leaf.pem(), middle.pem(), root.pem());

        let folder = tempfile::tempdir().unwrap();
        let files = Certificate { chain: "chain.pem".into(), key: "key.pem".into(), for_addresses: false }
            .within(folder.path());
        fs::write(&files.key, format!("\u{feff}{}", key.serialize_pem())).unwrap();
        for chain in [
            format!("{}{}{root}", leaf.trim(), middle.trim()),
            format!("\u{feff}{leaf}\u{feff}{middle}# Société\r\n{root}"),
            format!("{root}{middle}{leaf}"),
            format!("{middle}{leaf}{root}"),
        ] {
            fs::write(&files.chain, &chain).unwrap();
            assert_eq!(Loaded::read(&files).unwrap().certified.cert, in_order, "{chain}");
        }
        let trusted = middle.replace("CERTIFICATE", "TRUSTED CERTIFICATE");
        for (rest, why) in [
            (&in_order[1][..], "-inform der"),
            (trusted.as_bytes(), "TRUSTED CERTIFICATE block"),
            (&middle.as_bytes()[..100], "no END line"),
        ] {
            fs::write(&files.chain, [leaf.as_bytes(), rest].concat()).unwrap();
            let error = format!("{:#}", Loaded::read(&files).unwrap_err());
            assert!(error.contains(why), "{error}");
        }
        fs::write(&files.chain, format!("{leaf}{}", &middle[..100])).unwrap();
        assert!(Loaded::read(&files).is_err_and(|error| error.to_string().ends_with("is not in PEM")));
    }

    #[test]
    fn only_a_whole_and_valid_renewal_replaces_a_certificate() {
        let folder = tempfile::tempdir().unwrap();
        let files = Certificate { chain: "chain.pem".into(), key: "key.pem".into(), for_addresses: false }
            .within(folder.path());
        let write = |chain: &str, key: &str| fs::write(&files.chain, chain).and(fs::write(&files.key, key));
        let (old, new) = (valid(2000, 2001), valid(2000, 3000));
        write(&old.0, &old.1).unwrap();
        let certificates = Certificates(vec![Loaded::read(&files).unwrap()].into());
        let after = |chain: &str, key: &str| {
            write(chain, key).unwrap();
            certificates.reload();
            (certificates.loaded()[0].certified.cert.clone(), certificates.problems().join("\n"))
        };
        let (first, problems) = after(&old.0, &old.1);
        assert!(problems.ends_with("chain.pem has expired"), "{problems}");

        let (early, late) = (valid(2999, 3000), valid(2000, 2002));
        for (chain, key, why) in [
            (&*new.0, &*old.1, "is not a usable key for"),
            (&new.0, "", "holds no private key"),
            ("", &new.1, "holds no certificate"),
            (&new.0[..100], &new.1, "is not in PEM"),
            (&early.0, &early.1, "is not valid yet"),
            (&late.0, &late.1, "since the new"),
        ] {
            let (shown, problems) = after(chain, key);
            assert!(shown == first && problems.contains(why), "{why}: {problems}");
        }
        let (shown, problems) = after(&new.0, &new.1);
        assert!(shown != first && problems.is_empty(), "{problems}");
    }
}
