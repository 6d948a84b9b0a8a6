//! What an aggregator tells its monitors.

use transport::{Health, Metrics};

use crate::node::Node;

impl Health for Node {
    fn is_ready(&self) -> bool {
        self.replica.status().is_serving() && self.lacks().is_none()
    }

    fn measure(&self, metrics: &mut Metrics) {
        metrics.describe("build_info", "gauge", "The build, as its chip measured it.");
        metrics.sample(&format!("build_info{{measurement=\"{}\"}}", self.measurement), 1);
        for (name, help, value) in self.replica.status().gauges() {
            metrics.gauge(name, help, value);
        }
        metrics.gauge(
            "awaits_witnesses",
            "1 while this replica can give no receipt, because too few witnesses keep its group's watermark.",
            self.awaits_witnesses().into(),
        );
        self.chip.measure(metrics);
        _ = self.replica.read(|state| {
            metrics.log(state.catalog().position().size(), state.catalog().position().time());
            metrics.gauge(
                "open_uploads",
                "Uploads counted in slots that are still open.",
                state.open_ids() as u64,
            );
            metrics.gauge(
                "remembered_uploads",
                "Uploads whose ids are kept, at 15 bytes of memory each, until the day after their own has ended.",
                state.remembered_ids() as u64,
            );
            metrics.describe(
                "late_uploads_total",
                "counter",
                "Uploads for a closed hour, once for each token.",
            );
            metrics.sample("late_uploads_total", state.late_uploads());
            metrics.describe(
                "counted_uploads_total",
                "counter",
                "Uploads that were counted, without copies.",
            );
            metrics.sample("counted_uploads_total", state.counted_uploads());
            metrics.gauge(
                "keys_made_today",
                "Keys that the group has made today.",
                state.minted_today().into(),
            );
        });
    }
}
