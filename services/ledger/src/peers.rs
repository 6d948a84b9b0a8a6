//! How proposers call each other: HTTP inside TLS, in which each side proves that it has their shared secret.
//!
//! Each path begins with a version and the rank of the proposer that it is meant for, so that a wrong address cannot make one
//! count as two.

use std::{convert::Infallible, time::Duration};

use anyhow::Result;
use axum::{Router, body::Body};
use bytes::Bytes;
use ledger_client::MAX_BLOB_BYTES;
use protocol::{Hash, decode, encode};
use serde::{Serialize, de::DeserializeOwned};
use tokio::net::TcpListener;
use transport::{Client, Method, Problem, read_body};

use crate::{Config, Machine};

/// For a blob, or for the names of several million.
const MAX_ANSWER_BYTES: usize = 4 * MAX_BLOB_BYTES;
const MAX_REQUEST_BYTES: usize = 32 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// Another proposer. Clones share their connections.
#[derive(Clone)]
pub(crate) struct Peer {
    pub rank: usize,
    pub name: String,
    address: String,
    client: Client,
}

impl Peer {
    /// All but the proposer whose `config` this is.
    pub fn all(config: &Config) -> Vec<Self> {
        let client = Client::tls(platform::pinned_tls(&secret(config)).0)
            .allowing_for_narrow_lines()
            .with_response_limit(MAX_ANSWER_BYTES);
        let others = config.machines.iter().filter(|machine| machine.name != config.machine);
        let peer = |it: &Machine| Self {
            rank: config.rank_of(&it.name),
            name: it.name.clone(),
            address: it.address.clone(),
            client: client.clone(),
        };
        others.map(peer).collect()
    }

    pub async fn call(&self, method: Method, path: &str, body: Bytes, timeout: Duration) -> Result<Bytes> {
        let path = format!("{}{path}", root(self.rank));
        Ok(self.client.call(method, &self.address, &path, body, timeout).await?.ok()?.body)
    }

    /// A `POST` whose body and answer are encoded values.
    pub async fn ask<T: Serialize + DeserializeOwned>(
        &self,
        path: &str,
        request: &impl Serialize,
        timeout: Duration,
    ) -> Result<T> {
        Ok(decode(&self.call(Method::POST, path, encode(request).into(), timeout).await?)?)
    }
}

pub(crate) async fn serve(config: &Config, listener: TcpListener, routes: Router) -> Infallible {
    let routes = Router::new().nest(&root(config.rank()), routes);
    transport::serve_tls(listener, platform::pinned_tls(&secret(config)).1, routes).await
}

/// What [`Peer::ask`] has sent.
pub(crate) async fn request<T: Serialize + DeserializeOwned>(body: Body) -> Result<T, Problem> {
    decode(&read_body(body, MAX_REQUEST_BYTES, BODY_TIMEOUT).await?)
        .map_err(|why| Problem::bad_request("malformed", why))
}

fn root(rank: usize) -> String {
    format!("/v1/{rank}")
}

fn secret(config: &Config) -> [u8; 32] {
    Hash::of_parts(&[b"tally ledger proposers v1\n", config.peer_seed.bytes()]).0
}
