//! The bound on the requests that all HTTP/2 connections together have in hand.

use std::sync::Arc;

use tokio::sync::{Semaphore, SemaphorePermit, TryAcquireError};

/// Clones share them.
#[derive(Clone)]
pub(crate) struct Permits {
    free: Arc<Semaphore>,
    all: usize,
}

impl Permits {
    pub fn new(all: usize) -> Self {
        Self { free: Semaphore::new(all).into(), all }
    }

    pub fn take(&self) -> Result<SemaphorePermit<'_>, TryAcquireError> {
        self.free.try_acquire()
    }

    /// While they are, requests whose clients keep them waiting must give theirs up.
    pub fn are_scarce(&self) -> bool {
        self.free.available_permits() < self.all / 2
    }
}
