//! Calling whichever of several equal servers will answer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use http::{Method, StatusCode};
use tokio::time::{Instant, timeout_at};

use crate::{CallError, Client, Response};

/// Several addresses, any of which will do. Clones share their memory of which one works.
#[derive(Clone)]
pub struct Replicas {
    client: Client,
    addresses: Arc<[String]>,
    preferred: Arc<AtomicUsize>,
}

impl Replicas {
    /// Starts by preferring the first address.
    pub fn new(client: Client, addresses: Vec<String>) -> Self {
        Self { client, addresses: addresses.into(), preferred: Arc::default() }
    }

    /// What it calls them with.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The addresses, as given.
    pub fn addresses(&self) -> &[String] {
        &self.addresses
    }

    /// Prefers the next address for as long as the preferred one gives no answer of any kind to a `HEAD` of `path` within `patience`.
    /// That spares a call whose timeout must be long, and which is too dear to make twice, the wait for a frozen server.
    pub async fn pass_over_silent(&self, path: &str, patience: Duration) {
        for _ in 1..self.addresses.len() {
            let index = self.preferred.load(Relaxed);
            if self
                .client
                .call(Method::HEAD, &self.addresses[index], path, Bytes::new(), patience)
                .await
                .is_ok()
            {
                return;
            }
            self.pass_over(index);
        }
    }

    fn pass_over(&self, index: usize) {
        _ = self.preferred.compare_exchange(index, (index + 1) % self.addresses.len(), Relaxed, Relaxed);
    }

    /// Tries the address that last worked, and moves on until one gives an answer that [holds for all](Response::holds_for_all),
    /// at most once round. Each try has the whole `timeout`. If none does, a 503 is returned first, since a later try may
    /// succeed there, and any other refusal in preference to an error, because it says why.
    pub async fn call(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        timeout: Duration,
    ) -> Result<Response, CallError> {
        self.call_patiently(method, path, body, timeout, timeout).await
    }

    /// The same for work that every replica may be slow over. It moves on after the `usual` time, but until some replica has
    /// refused, it waits up to the `longest` for those that it has passed.
    pub async fn call_patiently(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        usual: Duration,
        longest: Duration,
    ) -> Result<Response, CallError> {
        let (first, count) = (self.preferred.load(Relaxed), self.addresses.len());
        let ask = |index: usize| {
            let call = self.client.call(method.clone(), &self.addresses[index], path, body.clone(), longest);
            call.map(move |outcome| (index, outcome))
        };
        let (mut turns, mut calls, mut best) =
            ((first..count).chain(0..first), FuturesUnordered::new(), None);
        loop {
            let turn = turns.next();
            calls.extend(turn.map(ask));
            if calls.is_empty() || turn.is_none() && matches!(best, Some(Ok(_))) {
                return best
                    .unwrap_or_else(|| Err(CallError::Invalid("no address is configured".to_owned())));
            }
            let deadline = (turn.is_some() && usual < longest).then(|| Instant::now() + usual);
            while let Some((index, outcome)) = match deadline {
                Some(deadline) => timeout_at(deadline, calls.next()).await.unwrap_or_default(),
                None => calls.next().await,
            } {
                if outcome.as_ref().is_ok_and(Response::holds_for_all) {
                    if turn != Some(first) {
                        self.preferred.store(index, Relaxed);
                    }
                    return outcome;
                }
                best = best.into_iter().chain([outcome]).max_by_key(worth);
                if turn.is_none_or(|turn| turn == index) {
                    break;
                }
            }
            // Noted at once, so that other calls gain by it even if this one is dropped.
            turn.inspect(|turn| self.pass_over(*turn));
        }
    }
}

fn worth(outcome: &Result<Response, CallError>) -> Option<bool> {
    outcome.as_ref().ok().map(|refusal| refusal.status == StatusCode::SERVICE_UNAVAILABLE)
}
