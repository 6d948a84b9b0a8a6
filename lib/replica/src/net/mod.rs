//! How replicas talk: length-delimited postcard over mutual TLS.
//!
//! A connection serves one purpose, which its first message names. Entries, heartbeats, checkpoints,
//! forwarded commands and small calls each have their own, so that bulk never delays an election.

pub(crate) mod calls;
pub(crate) mod copy;
pub(crate) mod replication;
pub(crate) mod serve;
pub(crate) mod transfer;
pub(crate) mod wire;

use std::io;
use std::time::Duration;

/// Fails with `TimedOut` if `work` takes longer than `limit`.
pub(crate) async fn within<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(limit, work).await?
}

pub(crate) fn refused() -> io::Error {
    io::Error::other("the peer refused")
}
