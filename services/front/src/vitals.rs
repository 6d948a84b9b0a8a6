//! What a front counts about its own work. A request costs a few atomic additions.
//! A front cannot open uploads, so none of this can depend on what is in them (P7).

use std::{sync::Arc, time::Instant};

use protocol::{GroupId, Verdict, service::Outcome};
use serving::{Drain, Outcomes};
use transport::{Health, Latency, Metrics};

use crate::{freshness::Freshness, groups::Groups, mirror::Mirror};

/// A receipt that says `saved`, the two that do not, each code that means "send it again", and all other refusals.
const OUTCOMES: [&str; 7] =
    ["receipt", "closed", "refused", "no_quorum", "overloaded", "unknown_offer", "invalid"];

pub struct Vitals {
    mirror: Mirror,
    groups: Arc<Groups>,
    pub freshness: Freshness,
    pub drain: Drain,
    uploads: Outcomes,
    waits: Latency,
}

impl Vitals {
    pub fn new(freshness: Freshness) -> Self {
        Self {
            mirror: freshness.mirror.clone(),
            groups: freshness.groups.clone(),
            freshness,
            drain: Drain::default(),
            uploads: Outcomes::new(&OUTCOMES),
            waits: Latency::default(),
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
        self.waits.observe(arrived.elapsed(), outcomes.len() as u64);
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
        let groups =
            self.groups_on_offer().into_iter().map(|(group, is_up)| (format!("group {group}"), is_up));
        let targets = [("the ledger".to_owned(), self.follows_ledger())].into_iter().chain(groups);
        let help = "Whether it is in touch with the ledger, and with each group on offer.";
        metrics.gauges("front_reaches", help, "target", targets.map(|(name, is_up)| (name, is_up.into())));
        self.drain.measure(metrics);
        self.uploads.measure(metrics, "uploads_total", "Uploads, by answer. A retry counts again.");
        metrics.latency(
            "upload_seconds",
            "From an upload's last byte until its group's answer.",
            &self.waits,
        );
        metrics.latency(
            "front_batch_seconds",
            "From sending a batch until a node's answer.",
            &self.groups.latency(),
        );
    }
}
