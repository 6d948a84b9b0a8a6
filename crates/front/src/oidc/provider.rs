//! Calling the provider: for its discovery document and keys, and to redeem the console's authorization codes.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use http::{
    Request, Uri,
    header::{AUTHORIZATION, CONTENT_TYPE, HOST},
    request::Builder,
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use rustls::{ClientConfig, crypto::aws_lc_rs::default_provider};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use transport::{Client, Problem, Response};

use super::{
    OidcConfig, Person,
    claims::{Keys, unauthorized, verify},
};
use crate::groups::Groups;

/// So a key that the provider withdraws stops working within this time.
const REFRESH_EVERY: Duration = Duration::from_secs(60);
/// A token that names an unknown key brings the next refresh forward. Anyone can send one, so refreshes are this far apart.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// How long the last keys are believed while the provider cannot be reached.
const KEYS_GOOD_FOR: Duration = Duration::from_secs(3600);
const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ANSWER_BYTES: usize = 1 << 20;
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');

pub struct Provider {
    pub config: OidcConfig,
    groups: Arc<Groups>,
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
    token_endpoint: String,
    jwks_uri: String,
    #[serde(default)]
    authorization_response_iss_parameter_supported: bool,
    id_token_signing_alg_values_supported: Vec<String>,
}

/// What the console was given when the provider sent the browser back, and the secret with which it began (RFC 7636).
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Authorization {
    code: String,
    code_verifier: String,
    redirect_uri: String,
}

#[derive(Deserialize)]
struct KeySet {
    keys: Vec<Value>,
}

impl Provider {
    /// Starts a task that keeps the keys fresh. A provider that is down does not keep the front from starting.
    pub fn follow(config: OidcConfig, groups: Arc<Groups>) -> Result<Arc<Self>> {
        parse_https(&config.issuer).context("the `issuer` of [oidc] is unusable")?;
        let tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(host::system_authorities(config.ca.as_deref())?)
            .with_no_client_auth();
        let provider = Arc::new(Self {
            config,
            groups,
            https: Client::tls(tls.into()).with_response_limit(MAX_ANSWER_BYTES),
            published: Mutex::default(),
            last_refresh: watch::Sender::new(None),
            wanted: Notify::new(),
        });
        tokio::spawn(provider.clone().keep_refreshing());
        Ok(provider)
    }

    /// Whose `token` is.
    pub async fn identify(&self, token: &str) -> Result<Person, Problem> {
        let header = jsonwebtoken::decode_header(token)
            .map_err(|error| unauthorized("wrong_token", format!("that is not a signed token: {error}")))?;
        let published = match self.current().filter(|published| published.keys.get(&header.kid).is_some()) {
            Some(published) => published,
            // The provider may have rotated its keys a moment ago.
            None => self.refreshed().await?,
        };
        let unknown_key = || unauthorized("wrong_token", "the provider has no such key as signed that token");
        verify(token, published.keys.get(&header.kid).ok_or_else(unknown_key)?, &self.config, |role| {
            self.groups.heeds(role)
        })
    }

    pub(super) async fn published(&self) -> Result<Arc<Published>, Problem> {
        match self.current() {
            Some(published) => Ok(published),
            None => self.refreshed().await,
        }
    }

    /// Exchanges an authorization code for an ID token.
    pub(super) async fn redeem(&self, authorization: &Authorization) -> Result<String, Problem> {
        let OidcConfig { client_id, client_secret, .. } = &self.config;
        let encode = |text| utf8_percent_encode(text, RESERVED);
        let form = format!(
            "grant_type=authorization_code&client_id={}&code={}&code_verifier={}&redirect_uri={}",
            encode(client_id),
            encode(&authorization.code),
            encode(&authorization.code_verifier),
            encode(&authorization.redirect_uri),
        );
        let mut request = Request::post("/").header(CONTENT_TYPE, "application/x-www-form-urlencoded");
        if let Some(secret) = client_secret {
            let credentials = STANDARD.encode(format!("{}:{}", encode(client_id), encode(secret)));
            request = request.header(AUTHORIZATION, format!("Basic {credentials}"));
        }
        let published = self.published().await?;
        let answer = self.send(&published.discovery.token_endpoint, request, form.into()).await;
        let answer = answer.map_err(|error| unreachable(&format!("{error:#}")))?;
        let document: Value = serde_json::from_slice(&answer.body).unwrap_or_default();
        document["id_token"].as_str().map(str::to_owned).ok_or_else(|| {
            let why = document["error_description"].as_str().or(document["error"].as_str());
            let why = why.map_or(format!("it answered {} with no ID token", answer.status), str::to_owned);
            unauthorized("sign_in_refused", format!("the provider refused the sign-in: {why}"))
        })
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
        let failure = later.await.ok().and_then(|last| last.clone()?.1);
        match failure {
            Some(why) => Err(unreachable(&why)),
            None => self.current().ok_or_else(|| unreachable("its keys are out of date")),
        }
    }

    async fn keep_refreshing(self: Arc<Self>) {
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
        let KeySet { keys } = self.get(&discovery.jwks_uri).await?;
        Ok(Published { discovery, keys: Keys::of(keys), fetched: Instant::now() })
    }

    async fn get<T: DeserializeOwned>(&self, url: &str) -> Result<T> {
        let answer = self.send(url, Request::get("/"), Bytes::new()).await?;
        ensure!(answer.status.is_success(), "{url} answers {}", answer.status);
        serde_json::from_slice(&answer.body).with_context(|| format!("cannot understand {url}"))
    }

    async fn send(&self, url: &str, request: Builder, body: Bytes) -> Result<Response> {
        let url = parse_https(url)?;
        let (server, path) = url.authority().zip(url.path_and_query()).context("a URL has no host")?;
        let request = request.uri(path.as_str()).header(HOST, server.as_str()).body(body)?;
        let address = format!("{}:{}", server.host(), server.port_u16().unwrap_or(443));
        Ok(self.https.send(&address, request, TIMEOUT).await?)
    }
}

fn parse_https(url: &str) -> Result<Uri> {
    let parsed = url.parse::<Uri>().ok().filter(|url| url.scheme_str() == Some("https"));
    parsed.with_context(|| format!("{url} is not an https URL"))
}

fn unreachable(why: &str) -> Problem {
    Problem::unavailable("provider_unavailable", format!("this front cannot use the sign-in provider: {why}"))
}
