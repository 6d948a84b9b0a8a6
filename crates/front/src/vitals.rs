//! What a front counts about its own work, and how it stops without dropping any. A request costs a few atomic
//! additions. A front cannot open uploads, so none of this can depend on what is in them (P7).

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use tokio::time::{sleep, timeout};
use transport::{Health, Metrics, Problem};

use crate::mirror::Mirror;

/// A receipt, each code that means "send it again", and all other refusals.
const OUTCOMES: [&str; 5] = ["receipt", "no_quorum", "overloaded", "unknown_offer", "invalid"];
/// The upper ends of the histogram's buckets, but for the last.
const BUCKETS_MS: [u64; 7] = [10, 25, 50, 100, 250, 500, 1000];

/// A front that has had no request for this long takes it that its load balancer has turned away.
const QUIET: Duration = Duration::from_millis(500);
/// The longest that it waits for that.
const NOTICE: Duration = Duration::from_secs(5);
/// The longest that it then waits for requests in hand. It outlasts a batch.
const FINISH_WITHIN: Duration = Duration::from_secs(3);
/// Time for an answer to get from its handler to the socket.
const FLUSH: Duration = Duration::from_millis(100);

pub struct Vitals {
    mirror: Mirror,
    begun: AtomicU64,
    ended: AtomicU64,
    outcomes: [AtomicU64; OUTCOMES.len()],
    buckets: [AtomicU64; BUCKETS_MS.len() + 1],
    waited_us: AtomicU64,
    draining: AtomicBool,
    closed: AtomicBool,
}

/// A request that the front will not stop without answering. Dropping it ends the request.
pub struct InHand<'a>(&'a Vitals);

impl Vitals {
    pub fn new(mirror: Mirror) -> Self {
        Self {
            mirror,
            begun: 0.into(),
            ended: 0.into(),
            outcomes: Default::default(),
            buckets: Default::default(),
            waited_us: 0.into(),
            draining: false.into(),
            closed: false.into(),
        }
    }

    /// `None` if the front is about to exit.
    pub fn admit(&self) -> Option<InHand<'_>> {
        (!self.closed.load(Relaxed)).then(|| {
            self.begun.fetch_add(1, Relaxed);
            InHand(self)
        })
    }

    /// Whether callers should be told not to use their connections again.
    pub fn is_draining(&self) -> bool {
        self.draining.load(Relaxed)
    }

    /// Counts an upload's answer. `refusal` is `None` for a receipt.
    pub fn count_upload(&self, refusal: Option<&Problem>) {
        let code = refusal.map_or(OUTCOMES[0], |problem| &problem.code);
        let outcome = OUTCOMES.iter().position(|known| *known == code).unwrap_or(OUTCOMES.len() - 1);
        self.outcomes[outcome].fetch_add(1, Relaxed);
    }

    /// Counts the wait of an upload that was whole at `arrived`, and whose group has now answered or failed to.
    pub fn count_wait(&self, arrived: Instant) {
        let waited_us = arrived.elapsed().as_micros() as u64;
        self.buckets[BUCKETS_MS.partition_point(|end_ms| end_ms * 1000 < waited_us)].fetch_add(1, Relaxed);
        self.waited_us.fetch_add(waited_us, Relaxed);
    }

    /// Fails `/readyz`, serves on until requests stop coming, and returns once those in hand are answered.
    pub async fn drain(&self) {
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
            while self.in_hand() > 0 {
                sleep(FLUSH).await;
            }
        };
        _ = timeout(FINISH_WITHIN, until_answered).await;
        sleep(FLUSH).await;
        tracing::info!(unanswered = self.in_hand(), "drained");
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

impl Health for Vitals {
    fn is_ready(&self) -> bool {
        !self.is_draining() && self.mirror.look(|log| log.views.is_some()) == Some(true)
    }

    fn measure(&self, metrics: &mut Metrics) {
        self.mirror.read(|catalog| metrics.log(catalog.position().size(), catalog.position().time()));
        metrics.describe("requests_total", "counter", "Requests of every kind.");
        metrics.sample("requests_total", self.begun.load(Relaxed));
        metrics.gauge("requests_in_hand", "Requests that await an answer.", self.in_hand());

        metrics.describe("uploads_total", "counter", "Uploads, by answer. A retry counts again.");
        for (outcome, count) in OUTCOMES.iter().zip(&self.outcomes) {
            metrics.sample(&format!("uploads_total{{outcome=\"{outcome}\"}}"), count.load(Relaxed));
        }
        metrics.describe(
            "upload_seconds",
            "histogram",
            "From an upload's last byte until its group's answer.",
        );
        let ends = BUCKETS_MS.iter().map(|end_ms| (*end_ms as f64 / 1e3).to_string()).chain(["+Inf".into()]);
        let mut so_far = 0;
        for (end, count) in ends.zip(&self.buckets) {
            so_far += count.load(Relaxed);
            metrics.sample(&format!("upload_seconds_bucket{{le=\"{end}\"}}"), so_far);
        }
        metrics.sample("upload_seconds_sum", self.waited_us.load(Relaxed) as f64 / 1e6);
        metrics.sample("upload_seconds_count", so_far);
    }
}
