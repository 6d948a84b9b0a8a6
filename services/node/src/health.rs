//! What a node tells its monitors, and `tally status`.

use std::sync::Arc;

use axum::{extract::State, http::header::CONTENT_TYPE, response::IntoResponse};
use protocol::Hash;
use transport::{Health, Metrics, Party};

use crate::{Node, counter::awaits_a_seal};

impl Node {
    /// What keeps it from giving receipts, in words that follow "it waits for". Keepers come early, since the ledger needs them too.
    fn lacks_for_receipts(&self) -> Option<String> {
        self.lacks_membership()
            .or_else(|| self.lacks_a_token())
            .or_else(|| self.writing.awaited_keepers())
            .or_else(|| self.keys.lacks())
            .or_else(|| self.copies.lacks())
            .or_else(|| self.writing.lacks())
    }

    /// Its peers' refusals would send the operator to his own folder, which is not at fault.
    fn lacks_a_token(&self) -> Option<String> {
        let is_revoked =
            self.config.callers.revoked().contains(self.config.token.shown_to(Party::Aggregator).reveal());
        is_revoked.then(|| "a new token, since its own was rotated away: run `tally machine update` there, and restart it".into())
    }

    /// What keeps it from being ready, in the same words. Its triple can spare no other machine until then.
    fn lacks(&self) -> Option<String> {
        let seal = || awaits_a_seal(self).then(|| "the seal of a segment that names a lost store".to_owned());
        let disk = self.disk_trouble.borrow().clone();
        disk.or_else(|| self.lacks_for_receipts()).or_else(seal).or_else(|| self.counter.lacks())
    }

    /// The build that the configuration names, unless it runs only others.
    fn current_build(&self) -> Option<Hash> {
        let configured = self.configuration.borrow().document.build;
        self.keys.measurements().into_iter().rev().max_by_key(|it| Some(*it) == configured)
    }

    /// What a person should look at, though the node may be ready. Each is a sentence.
    fn problems(&self) -> Vec<String> {
        let is_cut_off = self.log.borrow().heard_at.is_none_or(|at| at.elapsed() > self.silence());
        let cut_off = is_cut_off.then(|| "it cannot follow the ledger, and so counts nothing".to_owned());
        let of_sealing = self.writing.problems(&self.configuration.borrow().clone());
        let of_counting = self.counter.problems(self.silence(), self.config.reserve_bytes);
        cut_off
            .into_iter()
            .chain(self.copies.problem(self.silence()))
            .chain(self.keys.problems())
            .chain(of_sealing)
            .chain(self.writing.missed_keepers(&self.seats))
            .chain(of_counting)
            .collect()
    }
}

impl Health for Node {
    fn is_ready(&self) -> bool {
        self.lacks().is_none()
    }

    fn measure(&self, metrics: &mut Metrics) {
        let position = self.log.borrow().catalog.position().clone();
        metrics.log(position.size(), position.time());
        self.keys.chip.measure(metrics);
        let (is_serving, awaits_keepers) =
            (self.lacks_for_receipts().is_none(), self.writing.awaited_keepers().is_some());
        metrics.gauge(
            "serving",
            "1 while it can give receipts, or its triple is drained.",
            is_serving.into(),
        );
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
        let last =
            self.log.borrow().catalog.uploads_until(self.counter.last_counted(), position.size()).next();
        let help = "Uploads that all groups counted in the last hour that had any, each token once.";
        metrics.gauge("last_hour_uploads", help, last.map_or(0, |(_, uploads)| uploads));
        if let Some(build) = self.current_build() {
            metrics.gauges("build_info", "The build, as its chip measured it.", "measurement", [(build, 1)]);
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
        "gives_receipts": node.lacks_for_receipts().is_none(),
        "is_closed": node.writing.is_closed(),
        "problems": node.problems(),
        "uncountable": node.counter.uncountable(),
    });
    ([(CONTENT_TYPE, "application/json")], status.to_string())
}
