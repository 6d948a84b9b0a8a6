//! Calling the provider for its discovery document and its keys.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{Request, Uri, header::HOST};
use rustls::{ClientConfig, crypto::aws_lc_rs::default_provider};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use transport::{Client, Problem};

use super::{
    OidcConfig, Person,
    claims::{Keys, unauthorized},
};

/// So a key that the provider withdraws stops working within this time.
const REFRESH_EVERY: Duration = Duration::from_secs(60);
/// A token that names an unknown key brings the next refresh forward. Anyone can send one, so refreshes are this far apart.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// How long the last keys are believed while the provider cannot be reached.
const KEYS_GOOD_FOR: Duration = Duration::from_secs(3600);
const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ANSWER_BYTES: usize = 1 << 20;

pub struct Provider {
    pub config: OidcConfig,
    https: Client,
    published: Mutex<Option<Arc<Published>>>,
    /// When the last refresh began, and why it failed if it did.
    last_refresh: watch::Sender<Option<(Instant, Option<String>)>>,
    wanted: Notify,
}

/// What the provider published at one time.
pub(super) struct Published {
    pub discovery: Discovery,
    keys: Keys,
    fetched: Instant,
}

/// The part of the discovery document that is used.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Discovery {
    issuer: String,
    authorization_endpoint: String,
    /// A provider that has only the implicit flow needs none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    token_endpoint: Option<String>,
    jwks_uri: String,
    #[serde(default)]
    authorization_response_iss_parameter_supported: bool,
    id_token_signing_alg_values_supported: Vec<String>,
}

#[derive(Deserialize)]
struct KeySet {
    keys: Vec<Value>,
}

impl Provider {
    /// It has keys only while something [keeps refreshing](Self::keep_refreshing) them.
    pub fn new(config: OidcConfig) -> Result<Arc<Self>> {
        check_issuer(&config.issuer)?;
        let tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(platform::system_authorities(config.ca.as_deref())?)
            .with_no_client_auth();
        Ok(Arc::new(Self {
            config,
            https: Client::tls(tls.into()).heeding_retry_after().with_response_limit(MAX_ANSWER_BYTES),
            published: Mutex::default(),
            last_refresh: watch::Sender::new(None),
            wanted: Notify::new(),
        }))
    }

    /// Starts with the keys that an `earlier` one fetched, if it had the same issuer and authorities. They are no fresher for that.
    pub fn take_keys_of(&self, earlier: &Self) {
        if (&self.config.issuer, &self.config.ca) == (&earlier.config.issuer, &earlier.config.ca) {
            *self.published.lock().expect("no holder panics") = earlier.current();
        }
    }

    /// Whose `token` is.
    pub async fn identify(&self, token: &str) -> Result<Person, Problem> {
        let header = jsonwebtoken::decode_header(token)
            .map_err(|error| unauthorized("wrong_token", format!("that is not a signed token: {error}")))?;
        let verify = |published: Arc<Published>| published.keys.verify(&header.kid, token, &self.config);
        let outcome = match self.current().and_then(verify) {
            // The provider may have rotated its keys a moment ago.
            None => verify(self.refreshed().await?),
            known => known,
        };
        outcome.ok_or_else(|| {
            unauthorized(
                "wrong_token",
                "that is not a valid token: the provider has no such key as signed it",
            )
        })?
    }

    pub(super) async fn published(&self) -> Result<Arc<Published>, Problem> {
        match self.current() {
            Some(published) => Ok(published),
            None => self.refreshed().await,
        }
    }

    /// The origin at which browsers redeem their codes, if they do, as last published. It waits for nothing.
    pub fn token_origin(&self) -> Option<String> {
        if self.config.implicit_flow {
            return None;
        }
        let published = self.published.lock().expect("no holder panics").clone();
        let endpoint = published.as_ref().and_then(|it| it.discovery.token_endpoint.as_ref());
        origin_of(endpoint.unwrap_or(&self.config.issuer)).ok()
    }

    fn current(&self) -> Option<Arc<Published>> {
        let published = self.published.lock().expect("no holder panics").clone();
        published.filter(|published| published.fetched.elapsed() < KEYS_GOOD_FOR)
    }

    /// Waits for a refresh that begins after this call. One serves all who wait.
    async fn refreshed(&self) -> Result<Arc<Published>, Problem> {
        let (asked, mut refreshes) = (Instant::now(), self.last_refresh.subscribe());
        self.wanted.notify_one();
        let later = refreshes.wait_for(|last| last.as_ref().is_some_and(|(began, _)| *began >= asked));
        // None comes if the configuration names another provider meanwhile.
        let later = timeout(4 * TIMEOUT + LEAST_PAUSE, later).await;
        let failure = later.ok().and_then(|last| last.ok()?.clone()?.1);
        match failure {
            Some(why) => Err(unreachable(&why)),
            None => self.current().ok_or_else(|| unreachable("its keys are out of date")),
        }
    }

    pub async fn keep_refreshing(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            let fetched = self.fetch().await.map_err(|error| format!("{error:#}"));
            let failure = fetched.as_ref().err().cloned();
            if let Ok(published) = fetched {
                *self.published.lock().expect("no holder panics") = Some(published.into());
            }
            let before = self.last_refresh.send_replace(Some((began, failure.clone())));
            if let Some(why) = failure.filter(|_| before.is_none_or(|(_, failure)| failure.is_none())) {
                tracing::warn!("cannot read the keys of {}: {why}", self.config.issuer);
            }
            sleep(LEAST_PAUSE).await;
            timeout(REFRESH_EVERY - LEAST_PAUSE, self.wanted.notified()).await.ok();
        }
    }

    async fn fetch(&self) -> Result<Published> {
        let issuer = &self.config.issuer;
        let url = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
        let discovery: Discovery = self.get(&url).await?;
        ensure!(discovery.issuer == *issuer, "it calls itself {}; give that as `issuer`", discovery.issuer);
        // The console sends browsers there.
        parse_https(&discovery.authorization_endpoint)?;
        if !self.config.implicit_flow {
            let lacking = "it has no `token_endpoint`, so it needs `implicit_flow = true`";
            origin_of(discovery.token_endpoint.as_ref().context(lacking)?)?;
        }
        let KeySet { keys } = self.get(&discovery.jwks_uri).await?;
        Ok(Published { discovery, keys: Keys::of(keys), fetched: Instant::now() })
    }

    async fn get<T: DeserializeOwned>(&self, url: &str) -> Result<T> {
        let url = parse_https(url)?;
        let (server, path) = url.authority().zip(url.path_and_query()).context("a URL has no host")?;
        let request = Request::get(path.as_str()).header(HOST, server.as_str()).body(Bytes::new())?;
        let address = format!("{}:{}", server.host(), server.port_u16().unwrap_or(443));
        let answer = self.https.send(&address, request, TIMEOUT).await?;
        ensure!(answer.status.is_success(), "{url} answers {}", answer.status);
        serde_json::from_slice(&answer.body).with_context(|| format!("cannot understand {url}"))
    }
}

/// It goes into a content security policy, so it must be nothing more than a host and a port.
fn origin_of(url: &str) -> Result<String> {
    let server = parse_https(url)?.authority().context("a URL has no host")?.to_string();
    ensure!(
        server.chars().all(|it| it.is_ascii_alphanumeric() || ".-:[]".contains(it)),
        "{url} has an unusable host"
    );
    Ok(format!("https://{server}"))
}

/// Fails unless a provider's discovery document can be asked for below `issuer`.
pub fn check_issuer(issuer: &str) -> Result<()> {
    let has_host = parse_https(issuer).is_ok_and(|url| url.host().is_some_and(|host| !host.is_empty()));
    ensure!(
        has_host && !issuer.contains(['?', '#']),
        "the `issuer` of a sign-in must be an https URL, with a host and no query, and {issuer:?} is not"
    );
    Ok(())
}

fn parse_https(url: &str) -> Result<Uri> {
    let parsed = url.parse::<Uri>().ok().filter(|url| url.scheme_str() == Some("https"));
    parsed.with_context(|| format!("{url} is not an https URL"))
}

fn unreachable(why: &str) -> Problem {
    Problem::unavailable("provider_unavailable", format!("this front cannot use the sign-in provider: {why}"))
}
