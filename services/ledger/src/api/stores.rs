//! Passing calls on to nodes' stores. A copy of a triple has no other way to them, and finds out by this way that it is one.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use axum::{
    body::Body,
    extract::{Path, State},
    http::Uri,
};
use ledger_client::MAX_BLOB_BYTES;
use segment::MAX_BATCH_BYTES;
use tokio::sync::Semaphore;
use transport::{Bytes, Client, Method, Problem, read_body};

use crate::{Config, log::local::LocalLog};

const TIMEOUT: Duration = Duration::from_secs(30);
/// Each holds two connections, and a store that is cut off must not use up those that the log needs.
const MAX_CALLS_TO_A_STORE: usize = 64;

struct Stores {
    client: Client,
    /// By node, so that a silent one holds up no other.
    room: Mutex<BTreeMap<u32, Arc<Semaphore>>>,
}

pub(crate) struct Forwarding {
    config: Arc<Config>,
    log: Arc<LocalLog>,
    /// Few deployments ever need them.
    stores: OnceLock<Stores>,
}

impl Forwarding {
    pub fn new(config: Arc<Config>, log: Arc<LocalLog>) -> Self {
        Self { config, log, stores: OnceLock::new() }
    }
}

pub(super) async fn forward(
    api: State<Arc<Forwarding>>,
    Path((id, _)): Path<(u32, String)>,
    method: Method,
    uri: Uri,
    body: Body,
) -> Result<Bytes, Problem> {
    let host = api.log.read(|state| {
        Some(state.configuration().ok()?.document.nodes().find(|it| it.0 == id)?.1.host.clone())
    });
    let host = host
        .ok()
        .flatten()
        .ok_or_else(|| Problem::unavailable("unavailable", format!("this replica knows no node {id}")))?;
    let body = read_body(body, MAX_BATCH_BYTES, TIMEOUT).await?;
    let client = || api.config.aggregator_client().with_response_limit(MAX_BLOB_BYTES);
    let stores = api.stores.get_or_init(|| Stores { client: client(), room: Mutex::default() });
    stores.call(id, method, api.config.dial.get(&host).unwrap_or(&host), uri.path(), body).await
}

impl Stores {
    async fn call(
        &self,
        id: u32,
        method: Method,
        host: &str,
        path: &str,
        body: Bytes,
    ) -> Result<Bytes, Problem> {
        let room = self
            .room
            .lock()
            .expect("no holder panics")
            .entry(id)
            .or_insert_with(|| Semaphore::new(MAX_CALLS_TO_A_STORE).into())
            .clone();
        let _place = room.try_acquire().map_err(|_| {
            Problem::unavailable("busy", format!("too many calls are waiting for the store of node {id}"))
        })?;
        let answer = self.client.call(method, host, path, body, TIMEOUT).await;
        Ok(answer.map_err(|why| Problem::unavailable("unavailable", why))?.ok()?.body)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_so_many_calls_wait_for_a_silent_store_and_they_hold_up_no_other() {
        let silent = transport::listen("127.0.0.1:0").await.unwrap();
        let (host, stores) = (
            silent.local_addr().unwrap().to_string(),
            Stores { client: Client::plain(), room: Mutex::default() },
        );
        let call = |id| Box::pin(stores.call(id, Method::GET, &host, "/", Bytes::new()));
        let mut calls = Vec::from_iter((0..3 * MAX_CALLS_TO_A_STORE).map(|_| call(1)));
        calls.retain_mut(|call| call.now_or_never().is_none());
        assert_eq!(calls.len(), MAX_CALLS_TO_A_STORE);
        assert_eq!(call(1).await.unwrap_err().code, "busy");
        assert!(call(2).now_or_never().is_none());
        calls.pop();
        assert!(call(1).now_or_never().is_none());
    }
}
