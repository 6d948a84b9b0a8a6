//! A witness that is not Tally's own program.

use anyhow::{Context, Result, bail, ensure};
use http::Uri;
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs::default_provider};
use serde::{Deserialize, Serialize};
use tlog::VerifierKey;
use transport::Client;

use crate::endpoint::Endpoint;

/// Any server of c2sp.org/tlog-witness. It is sent nothing but `add-checkpoint`, and no token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StockWitness {
    /// As its operator publishes it.
    pub key: VerifierKey,
    /// The `https` or `http` URL below which it serves `add-checkpoint`.
    pub url: String,
    /// The authorities of its certificate, in PEM, in place of this machine's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca: Option<String>,
    /// The least time from one answer to the next request. Public witnesses allow a log one request a second.
    #[serde(default = "one_second")]
    pub pause_ms: u64,
}

impl StockWitness {
    /// Says what is wrong with its `url` or `ca`, if anything.
    pub fn check(&self) -> Result<()> {
        self.endpoint().map(drop)
    }

    /// Whether `other` has the same `url`, however the two are spelt.
    pub fn shares_url_with(&self, other: &Self) -> bool {
        let place = |url: &str| {
            let uri: Uri = url.parse().ok()?;
            let port = uri.port_u16().unwrap_or(if uri.scheme_str()? == "https" { 443 } else { 80 });
            Some((uri.host()?.to_lowercase(), port, uri.path().trim_end_matches('/').to_owned()))
        };
        place(&self.url) == place(&other.url)
    }

    pub(crate) fn endpoint(&self) -> Result<Endpoint> {
        let endpoint = || {
            let uri: Uri = self.url.parse()?;
            let (client, usual_port) = match uri.scheme_str() {
                Some("https") => (Client::tls(self.tls()?.into()), 443),
                Some("http") if self.ca.is_none() => (Client::plain(), 80),
                Some("http") => bail!("a `ca` needs https"),
                _ => bail!("its `url` must begin with https:// or http://"),
            };
            let authority = uri.authority().context("its `url` has no host")?;
            let (host, port) = (authority.host(), authority.port_u16());
            let written = port.map_or(host.to_owned(), |port| format!("{host}:{port}"));
            ensure!(
                !host.is_empty() && authority.as_str() == written && uri.query().is_none(),
                "its `url` must have a host, and besides that only a port and a path"
            );
            Ok(Endpoint::new(
                client.heeding_proxy().heeding_retry_after(),
                &format!("{host}:{}{}", port.unwrap_or(usual_port), uri.path()),
            ))
        };
        endpoint().with_context(|| format!("cannot call the witness {} at {:?}", self.key.name(), self.url))
    }

    fn tls(&self) -> Result<ClientConfig> {
        let roots = self.ca.as_deref().map_or_else(|| platform::system_authorities(None), authorities)?;
        let builder = ClientConfig::builder_with_provider(default_provider().into());
        Ok(builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth())
    }
}

fn authorities(pem: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in platform::read_pem(pem.as_bytes())? {
        roots.add(certificate)?;
    }
    ensure!(!roots.is_empty(), "its `ca` is not a certificate in PEM");
    Ok(roots)
}

fn one_second() -> u64 {
    1000
}
