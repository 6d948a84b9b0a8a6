//! Stopping without dropping a request.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http::{HeaderValue, Response, header::CONNECTION};
use tokio::time::{sleep, timeout};
use transport::Metrics;

/// A server that has had no request for this long takes it that its load balancer has turned away.
const QUIET: Duration = Duration::from_millis(500);
/// The longest that it waits for that.
const NOTICE: Duration = Duration::from_secs(5);
/// The longest that it then waits for requests in hand. It outlasts a batch.
const FINISH_WITHIN: Duration = Duration::from_secs(3);
/// Time for an answer to get from its handler to the socket.
const FLUSH: Duration = Duration::from_millis(100);

/// Counts a server's requests, so that it knows when it may exit.
#[derive(Default)]
pub struct Drain {
    begun: AtomicU64,
    ended: AtomicU64,
    draining: AtomicBool,
    closed: AtomicBool,
    unwritten: Unwritten,
}

/// Each answer that may be long holds a clone, until its body has been written.
#[derive(Clone, Default)]
pub(crate) struct Unwritten(Arc<()>);

/// A request that the server will not stop without answering. Dropping it ends the request.
pub struct InHand<'a>(&'a Drain);

impl Drain {
    /// `None` if the server is about to exit.
    pub fn admit(&self) -> Option<InHand<'_>> {
        (!self.closed.load(Relaxed)).then(|| {
            self.begun.fetch_add(1, Relaxed);
            InHand(self)
        })
    }

    /// Whether `/readyz` should fail.
    pub fn has_begun(&self) -> bool {
        self.draining.load(Relaxed)
    }

    /// `answer`, as its connection's last if the drain has begun, so that the caller turns to another server. It is for
    /// the end of a caller's business: after a view it would cut a check-in in two.
    pub fn last_if_begun(&self, mut answer: Response<Bytes>) -> Response<Bytes> {
        if self.has_begun() {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        answer
    }

    /// `answer`, which may be long, as one that the server does not stop in the middle of.
    pub fn until_written(&self, mut answer: Response<Bytes>) -> Response<Bytes> {
        answer.extensions_mut().insert(self.unwritten.clone());
        answer
    }

    /// Serves on until requests stop coming, and returns once those in hand are answered.
    pub async fn run(&self) {
        self.draining.store(true, Relaxed);
        tracing::info!("draining");
        let until_quiet = async {
            let mut seen = None;
            while seen.replace(self.begun.load(Relaxed)) != seen {
                sleep(QUIET).await;
            }
        };
        _ = timeout(NOTICE, until_quiet).await;
        self.closed.store(true, Relaxed);
        let until_answered = async {
            while self.unanswered() > 0 {
                sleep(FLUSH).await;
            }
        };
        _ = timeout(FINISH_WITHIN, until_answered).await;
        sleep(FLUSH).await;
        tracing::info!(unanswered = self.unanswered(), "drained");
    }

    /// Writes its counts.
    pub fn measure(&self, metrics: &mut Metrics) {
        metrics.counter("requests_total", "Requests of every kind.", self.begun.load(Relaxed));
        metrics.gauge("requests_in_hand", "Requests that await an answer.", self.in_hand());
    }

    fn unanswered(&self) -> u64 {
        self.in_hand() + Arc::strong_count(&self.unwritten.0) as u64 - 1
    }

    fn in_hand(&self) -> u64 {
        let ended = self.ended.load(Relaxed);
        self.begun.load(Relaxed).saturating_sub(ended)
    }
}

impl Drop for InHand<'_> {
    fn drop(&mut self) {
        self.0.ended.fetch_add(1, Relaxed);
    }
}
