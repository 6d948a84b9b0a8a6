//! A keeper that runs in a process of its own.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};
use axum::{
    http::header::{CACHE_CONTROL, CONTENT_TYPE},
    routing::get,
};
use platform::{DataFolder, Seed};
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use serde_json::json;
use tlog::{Signer, VerifierKey};
use tokio::{net::TcpListener, sync::watch, task::spawn_blocking};
use transport::{Health, Identity, Limits, Metrics, PlainText, health_routes};
use witness_client::{DiskProblems, KeeperSetup, Seat};

/// With the bounds on a stranger's headers and body, this bounds the memory that strangers can hold.
const MAX_CONNECTIONS: usize = 1024;

/// A keeper's configuration file.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// [`Config::FORMAT`].
    #[serde(deserialize_with = "known_format")]
    pub format: u32,
    /// The name of its seat's key.
    pub name: String,
    /// Its secret key.
    pub seed: Seed,
    /// Where it listens, as `host:port`.
    pub listen: String,
    /// Where it keeps everything. The folder is tied to the log's key.
    pub folder: PathBuf,
    /// The key of the deployment's log.
    pub log: VerifierKey,
    /// The key with which aggregators sign their segments' ends. Without it, none is kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub segments_key: Option<tlog::Hash>,
    /// Whether it does without TLS, and takes the tokens that have travelled so. `tally role-tokens retire` ends that.
    #[serde(default, skip_serializing_if = "PlainText::is_tolerated")]
    pub plain_text: PlainText,
    /// All the keepers, this one included.
    pub seats: Vec<Seat>,
}

impl Config {
    /// The version of this file.
    pub const FORMAT: u32 = 1;

    /// What it proves in TLS.
    pub fn identity(&self) -> Identity {
        Identity::of(self.seed.bytes()).heeding(self.plain_text)
    }
}

fn known_format<'de, D: Deserializer<'de>>(input: D) -> Result<u32, D::Error> {
    match u32::deserialize(input)? {
        Config::FORMAT => Ok(Config::FORMAT),
        other => Err(D::Error::custom(format!(
            "this file has format {other}, which needs a newer release of Tally"
        ))),
    }
}

struct Shown {
    problems: DiskProblems,
    is_joining: watch::Receiver<bool>,
}

/// Runs a keeper until the future is dropped. It returns only if it cannot start.
pub async fn run(config: Config) -> Result<()> {
    let listener = transport::listen(&config.listen).await?;
    serve(config, listener).await
}

/// As [`run`], on a socket that the caller has bound in place of `config.listen`.
pub async fn serve(config: Config, listener: TcpListener) -> Result<()> {
    let identity = config.identity();
    let Config { name, seed, folder, log, seats, segments_key, plain_text, .. } = config;
    let key = Signer::witness(&name, seed.bytes()).vkey();
    ensure!(
        seats.iter().any(|seat| seat.key == key),
        "this keeper's key, {key}, is not in `seats`: check `name` and `seed`"
    );
    let (problems, origin) = (DiskProblems::default(), log.name().to_owned());
    let is_joining = watch::Sender::default();
    let shown = Shown { problems: problems.clone(), is_joining: is_joining.subscribe() };
    let lacks_peers = shown.is_joining.clone();
    let setup = KeeperSetup {
        key,
        seed,
        log,
        segments_key,
        seats,
        plain_text,
        folder,
        problems: problems.clone(),
        is_joining,
    };
    let open = move || {
        let claim = DataFolder::claim(&setup.folder, &setup.log.to_string())?;
        anyhow::Ok((claim, crate::routes(setup)?))
    };
    let (_claim, routes) = spawn_blocking(open).await??;
    tracing::info!("keeping for {origin} on {}", listener.local_addr()?);

    let health = health_routes(Arc::new(shown), None);
    let status = async move || {
        let body = json!({
            "seat": name,
            "segments_key": segments_key,
            "plain_text": plain_text,
            "problems": problems.in_words(),
            "lacks": lacks_peers.borrow().then_some("the other keepers, to catch up from them"),
        });
        let body = body.to_string();
        ([(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-store")], body)
    };
    let limits = Limits { connections: MAX_CONNECTIONS, ..Limits::default() };
    let routes = routes.route("/status", get(status)).merge(health);
    match transport::serve_within(listener, identity, routes, limits).await {}
}

impl Health for Shown {
    fn is_ready(&self) -> bool {
        self.problems.in_words().is_empty() && !*self.is_joining.borrow()
    }

    fn measure(&self, _: &mut Metrics) {}
}
