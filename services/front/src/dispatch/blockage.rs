//! Noticing that this front's batches do not reach a group although its reminders do, as over a link that loses large packets.
//! The front must then stop drawing phones, and so gets no batch by which to learn that it is well again. It sends its own.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::{encode, service::UPLOADS_PATH};
use tokio::{sync::Notify, time::sleep};
use transport::Method;

use super::{LONGEST_CALL, Node};

/// More than fits in any one packet.
const TEST_BYTES: usize = 16 << 10;
const RETRY_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Blockage {
    suspected: Notify,
    is_blocked: AtomicBool,
}

impl Blockage {
    /// Notes that a batch got no answer.
    pub fn suspect(&self) {
        self.suspected.notify_one();
    }

    pub fn is_blocked(&self) -> bool {
        self.is_blocked.load(Relaxed)
    }

    /// Runs for good. The test is junk, which needs no commit, and even a refusal passes it. So a group that is in trouble by way of
    /// every front is not held against this one.
    pub async fn keep_testing(self: Arc<Self>, nodes: Vec<Arc<Node>>) {
        let junk = Bytes::from(encode(&vec![Bytes::from(vec![0; TEST_BYTES])]));
        loop {
            if !self.is_blocked() {
                self.suspected.notified().await;
            }
            let calls = FuturesUnordered::new();
            for Node { client, address, .. } in nodes.iter().map(Arc::as_ref) {
                calls.push(client.call(Method::POST, address, UPLOADS_PATH, junk.clone(), LONGEST_CALL));
            }
            let is_answered = calls.any(|answer| std::future::ready(answer.is_ok())).await;
            self.is_blocked.store(!is_answered, Relaxed);
            sleep(RETRY_PAUSE).await;
        }
    }
}
