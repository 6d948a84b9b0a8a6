//! Calling whichever of several equal servers will answer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http::{Method, StatusCode};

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
        let (first, count) = (self.preferred.load(Relaxed), self.addresses.len());
        let mut best = None;
        for index in (first..count).chain(0..first) {
            match self.client.call(method.clone(), &self.addresses[index], path, body.clone(), timeout).await
            {
                Ok(response) if response.holds_for_all() => {
                    if index != first {
                        self.preferred.store(index, Relaxed);
                    }
                    return Ok(response);
                }
                outcome => best = best.into_iter().chain([outcome]).max_by_key(worth),
            }
            // Noted at once, so that other calls gain by it even if this one is dropped.
            let _ = self.preferred.compare_exchange(index, (index + 1) % count, Relaxed, Relaxed);
        }
        best.unwrap_or_else(|| Err(CallError::Invalid("no address is configured".to_owned())))
    }
}

fn worth(outcome: &Result<Response, CallError>) -> Option<bool> {
    outcome.as_ref().ok().map(|refusal| refusal.status == StatusCode::SERVICE_UNAVAILABLE)
}
