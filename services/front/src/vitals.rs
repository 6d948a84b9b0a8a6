//! What a front counts about its own work. A request costs a few atomic additions.
//! A front cannot open uploads, so none of this can depend on what is in them (P7).

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use protocol::{GroupId, Verdict, service::Outcome};
use serving::{Drain, Outcomes};
use transport::{Health, Metrics};

use crate::{freshness::Freshness, groups::Groups, mirror::Mirror};

/// A receipt that says `saved`, the two that do not, each code that means "send it again", and all other refusals.
const OUTCOMES: [&str; 7] =
    ["receipt", "closed", "refused", "no_quorum", "overloaded", "unknown_offer", "invalid"];
/// The upper ends of the histogram's buckets, but for the last.
const BUCKETS_MS: [u64; 7] = [10, 25, 50, 100, 250, 500, 1000];

pub struct Vitals {
    mirror: Mirror,
    groups: Arc<Groups>,
    pub freshness: Freshness,
    pub drain: Drain,
    uploads: Outcomes,
    buckets: [AtomicU64; BUCKETS_MS.len() + 1],
    waited_us: AtomicU64,
}

impl Vitals {
    pub fn new(freshness: Freshness) -> Self {
        Self {
            mirror: freshness.mirror.clone(),
            groups: freshness.groups.clone(),
            freshness,
            drain: Drain::default(),
            uploads: Outcomes::new(&OUTCOMES),
            buckets: Default::default(),
            waited_us: 0.into(),
        }
    }

    pub fn has_offer(&self) -> bool {
        self.mirror.look(|log| log.views.is_some()) == Some(true)
    }

    /// A front that does not soon has no hour to show phones, unless the groups have lost the ledger too.
    pub fn follows_ledger(&self) -> bool {
        self.mirror.contact().borrow().is_some()
    }

    /// Each group that phones are offered, and whether this front can get uploads to it.
    pub fn groups_on_offer(&self) -> Vec<(GroupId, bool)> {
        self.mirror.groups_on_offer().into_iter().map(|group| (group, self.groups.reaches(group))).collect()
    }

    pub fn receipts(&self) -> u64 {
        self.uploads.total("receipt")
    }

    /// Counts an upload that was not passed on, by the code of its refusal.
    pub fn count_refusal(&self, code: &str) {
        self.uploads.count(code);
    }

    /// Counts uploads that were whole at `arrived`, and whose group has now answered or failed to.
    pub fn count_outcomes(&self, arrived: Instant, outcomes: &[Outcome]) {
        for outcome in outcomes {
            self.uploads.count(match outcome {
                Outcome::Receipt(receipt) if receipt[0] == Verdict::Refused as u8 => "refused",
                Outcome::Receipt(receipt) if receipt[0] == Verdict::Closed as u8 => "closed",
                Outcome::Receipt(_) => "receipt",
                Outcome::Retry => "no_quorum",
                Outcome::Unknown => "unknown_offer",
                Outcome::Invalid => "invalid",
            });
        }
        let (waited_us, count) = (arrived.elapsed().as_micros() as u64, outcomes.len() as u64);
        self.buckets[BUCKETS_MS.partition_point(|end_ms| end_ms * 1000 < waited_us)]
            .fetch_add(count, Relaxed);
        self.waited_us.fetch_add(count * waited_us, Relaxed);
    }
}

impl Health for Vitals {
    fn is_ready(&self) -> bool {
        !self.drain.has_begun()
            && self.has_offer()
            && self.groups.reaches_any()
            && self.freshness.check().is_ok()
    }

    fn measure(&self, metrics: &mut Metrics) {
        self.mirror.read(|catalog| metrics.log(catalog.position().size(), catalog.position().time()));
        metrics.gauge("front_has_offer", "Whether it has an offer for phones.", self.has_offer().into());
        metrics.describe(
            "front_reaches",
            "gauge",
            "Whether it is in touch with the ledger, and with each group on offer.",
        );
        metrics.sample("front_reaches{target=\"the ledger\"}", u8::from(self.follows_ledger()));
        for (group, is_reachable) in self.groups_on_offer() {
            metrics.sample(&format!("front_reaches{{target=\"group {group}\"}}"), u8::from(is_reachable));
        }
        self.drain.measure(metrics);
        self.uploads.measure(metrics, "uploads_total", "Uploads, by answer. A retry counts again.");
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
