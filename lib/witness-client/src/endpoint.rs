//! Where a witness is called.

use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use tlog::MAX_NOTE_BYTES;
use tokio::sync::watch;
use transport::{Bytes, CallError, Client, Method, Response};

use crate::{Error, bad_answer};

/// For each request. It covers one synced write on a slow disk.
const TIMEOUT: Duration = Duration::from_secs(5);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub(crate) struct Endpoint {
    client: Client,
    address: String,
    prefix: String,
    /// How long the last request took, or zero if it failed.
    round_trip: watch::Sender<Duration>,
}

impl Endpoint {
    /// `address` is `host:port`, or `host:port/prefix`.
    pub fn new(client: Client, address: &str) -> Self {
        let (address, prefix) = address.split_at(address.find('/').unwrap_or(address.len()));
        Self {
            client: client.with_response_limit(MAX_NOTE_BYTES),
            address: address.to_owned(),
            prefix: prefix.trim_end_matches('/').to_owned(),
            round_trip: watch::Sender::default(),
        }
    }

    pub fn with_response_limit(self, bytes: usize) -> Self {
        Self { client: self.client.with_response_limit(bytes), ..self }
    }

    /// A far server is given three round trips, which allows for a new connection.
    pub fn timeout(&self) -> Duration {
        (3 * *self.round_trip.borrow()).clamp(TIMEOUT, LONGEST_TIMEOUT)
    }

    pub async fn call(&self, method: Method, path: &str, body: Bytes) -> Result<Response, CallError> {
        let (asked, path) = (Instant::now(), format!("{}/{path}", self.prefix));
        let answer = self.client.call(method, &self.address, &path, body, self.timeout()).await;
        self.round_trip.send_replace(if answer.is_ok() { asked.elapsed() } else { Duration::ZERO });
        answer
    }

    pub async fn json<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        let response = self.call(Method::GET, path, Bytes::new()).await?.ok()?;
        serde_json::from_slice(&response.body).map_err(bad_answer)
    }

    /// Other people's witnesses have no such path, but their 404 shows that they are there.
    pub async fn is_there(&self) -> bool {
        let answer = self.call(Method::GET, "status", Bytes::new()).await;
        answer.is_ok_and(|answer| !answer.status.is_server_error())
    }
}
