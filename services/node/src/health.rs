//! What a node tells its monitors, and `tally status`.

use std::sync::Arc;

use axum::{extract::State, http::header::CONTENT_TYPE, response::IntoResponse};
use segment::Segment;
use transport::{Health, Metrics};

use crate::Node;

impl Node {
    /// What keeps it from giving receipts, in words that follow "it waits for".
    fn lacks(&self) -> Option<String> {
        let is_named = self.configuration.borrow().document.nodes().any(|(id, _)| id == self.config.id.0);
        let is_lost = self.configuration.borrow().document.lost_nodes.contains(&self.config.id.0);
        let machine = &self.config.machine;
        is_lost
            .then(|| format!("an operator, since it was declared lost: stop it, and run `tally machine replace {machine}`"))
            .or_else(|| self.disk_probe.obstacle())
            .or_else(|| (!is_named).then(|| "the ledger, to give it a configuration that names it".to_owned()))
            .or_else(|| self.writing.obstacle())
            .or_else(|| self.keys.lacks())
            .or_else(|| self.writing.lacks())
    }

    /// What must happen before its triple can spare another machine, in the same words.
    fn refilling(&self) -> Option<String> {
        let lost = &self.configuration.borrow().clone().document.lost_nodes;
        let is_orphan = |segment: &Segment| lost.contains(&segment.open().node.0);
        let has_orphans = self.log.borrow().segments.unsealed().any(is_orphan);
        self.counter
            .lacks()
            .or_else(|| has_orphans.then(|| "the seal of a lost machine's segment".to_owned()))
    }

    /// The build that the configuration names, unless it runs only others.
    fn current_build(&self) -> Option<protocol::Hash> {
        let configured = self.configuration.borrow().document.build;
        self.keys.measurements().into_iter().max_by_key(|it| Some(*it) == configured)
    }

    /// What a person should look at, though the node may be ready. Each is a sentence.
    fn problems(&self) -> Vec<String> {
        let is_cut_off = self.log.borrow().heard_at.is_none_or(|at| at.elapsed() > self.silence());
        let cut_off = is_cut_off.then(|| "it cannot follow the ledger, and so counts nothing".to_owned());
        let of_sealing = self.writing.problems(&self.configuration.borrow().clone());
        let of_counting = self.counter.problems(self.silence(), self.config.reserve_bytes);
        cut_off
            .into_iter()
            .chain(self.copies.problem())
            .chain(self.keys.problems())
            .chain(of_sealing)
            .chain(of_counting)
            .collect()
    }
}

impl Health for Node {
    fn is_ready(&self) -> bool {
        self.lacks().is_none() && self.refilling().is_none()
    }

    fn measure(&self, metrics: &mut Metrics) {
        let position = self.log.borrow().catalog.position().clone();
        metrics.log(position.size(), position.time());
        let help = "Uploads that all shards counted in the last hour that had any, each token once.";
        let last =
            self.log.borrow().catalog.uploads_until(self.counter.last_counted(), position.size()).next();
        metrics.gauge("last_hour_uploads", help, last.map_or(0, |(_, uploads)| uploads));
        self.keys.chip.measure(metrics);
        let lacks = self.lacks();
        metrics.gauge(
            "serving",
            "1 while it can give receipts, or its triple is drained.",
            lacks.is_none().into(),
        );
        let awaits_keepers = lacks.is_some_and(|it| it.starts_with("the keepers"));
        metrics.gauge(
            "awaits_witnesses",
            "1 while too few keepers answer for it to give receipts.",
            awaits_keepers.into(),
        );
        metrics.gauge(
            "keys_made_today",
            "The most keys that it has for one shard and day.",
            self.keys.most_drawn(),
        );
        if let Some(build) = self.current_build() {
            metrics.describe("build_info", "gauge", "The build, as its chip measured it.");
            metrics.sample(&format!("build_info{{measurement=\"{build}\"}}"), 1);
        }
        self.intake.measure(metrics);
        self.counter.measure(metrics, self.config.reserve_bytes);
    }
}

pub(crate) async fn status(State(node): State<Arc<Node>>) -> impl IntoResponse {
    let position = node.log.borrow().catalog.position().clone();
    let status = serde_json::json!({
        "node": node.config.id,
        "measurement": node.current_build(),
        "builds": node.keys.measurements(),
        "log_size": node.keys.entries_read().fold(position.size(), u64::min),
        "witnessed_time": position.time(),
        "uploads_lately": node.intake.uploads_lately(),
        "lacks": node.lacks(),
        "refilling": node.refilling(),
        "is_resting": node.writing.is_resting(),
        "is_disk_full": node.counter.is_full(node.config.reserve_bytes),
        "problems": node.problems(),
    });
    ([(CONTENT_TYPE, "application/json")], status.to_string())
}
