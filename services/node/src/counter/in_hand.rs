//! The batches, files and keys that this node is still putting on a majority.
//!
//! A store may confirm one, lose its disk, and be refilled, all before another store has it. The put then ends with a single copy.
//! So a store that starts lets its mates finish the puts that they have in hand, and only then copies from them.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{Router, extract::State, routing::get};
use bytes::Bytes;
use segment::NodeId;
use tokio::sync::watch;
use transport::Method;

use super::lock;
use crate::{Node, node::Setback};

/// `GET` is answered once every put that had begun has ended.
const PATH: &str = "/v1/puts";

/// Each put holds a receiver of the channel that was current when it began.
#[derive(Default)]
pub(crate) struct InHand(Mutex<watch::Sender<()>>);

/// A put is in hand until this is dropped.
pub(crate) type Put = watch::Receiver<()>;

impl InHand {
    pub fn begin(&self) -> Put {
        lock(&self.0).subscribe()
    }

    /// The wait is itself in hand, so that later waits cover these puts too, even if this caller hangs up.
    async fn wait(&self) {
        let (next, waiting) = watch::channel(());
        let earlier = std::mem::replace(&mut *lock(&self.0), next);
        let wait = tokio::spawn(async move {
            earlier.closed().await;
            drop(waiting);
        });
        _ = wait.await;
    }
}

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new().route(PATH, get(async |State(node): State<Arc<Node>>| node.counter.puts.wait().await))
}

/// Returns once `mate` has ended the puts that it has in hand now.
pub(super) async fn wait_at(node: &Node, mate: NodeId, timeout: Duration) -> Result<(), Setback> {
    let host = node.host_of(mate).ok_or("it has left the configuration")?;
    node.client.call(Method::GET, &host, PATH, Bytes::new(), timeout).await?.ok()?;
    Ok(())
}
