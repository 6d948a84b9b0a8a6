//! What a replica tells its monitors.

use std::sync::atomic::Ordering::Relaxed;

use protocol::{Closing, Day};
use transport::{Health, Metrics};

use super::{
    backlog::{Why, backlog},
    status::{Monitor, Status, first_to_expire},
};
use crate::log::state::State;

impl Health for Monitor {
    fn is_ready(&self) -> bool {
        self.readiness.status().is_serving() && self.repair.has_all_blobs()
    }

    fn measure(&self, metrics: &mut Metrics) {
        let status = Status::of(self);
        let leads = status.replica.role == crate::Role::Leader
            && status.replica.in_touch
            && self.elector.hears_a_majority();
        metrics.gauge("replica_leader", "Whether it leads, and a quorum follows.", u64::from(leads));
        metrics.gauge("ledger_ballot", "Rises whenever a replica takes the log over.", status.replica.term);
        for (name, help, value) in status.clock.gauges() {
            metrics.gauge(name, help, value);
        }
        if let Some((size, time)) = status.log_size.zip(status.witnessed_time) {
            metrics.log(size, time);
        }
        metrics.counter(
            "ledger_requests_total",
            "Requests from fronts, aggregators and operators.",
            self.requests.load(Relaxed),
        );
        metrics.latency(
            "ledger_commit_seconds",
            "As the leader, a round at the keepers for writes or confirmed reads.",
            &self.registers.commits,
        );
        let help = "Whether it leads, and cannot have its checkpoints witnessed.";
        metrics.gauge("ledger_stalled", help, status.stalled.is_some().into());
        let help =
            "Whether a witnessed offer names every group, but for those that wait for their first day.";
        metrics.gauge("offer_whole", help, status.is_offer_whole.into());
        if let Ok(Some(days)) = self.log.read(days_with_issuer_keys) {
            metrics.gauge(
                "issuer_keys_left",
                "Days that can be offered with the issuer's keys, from today on.",
                days,
            );
        }
        if let Ok(Some(percent)) = self.log.read(fleet_percent) {
            let help = "The uploads of the day before yesterday, against the configuration's `phones`.";
            metrics.gauge("fleet_fullness_percent", help, percent);
        }
        if let Some((_, days)) = first_to_expire(&self.log) {
            metrics.gauge(
                "endorsed_for_seconds",
                "For how long all that is on offer is endorsed, from the start of today.",
                u64::from(days) * 24 * 3600,
            );
        }
        // Until it has copied the blobs, every release would look overdue.
        let Some(Ok(missing)) = self.repair.has_peers_blobs().then(|| backlog(&self.log, &self.shelves))
        else {
            return;
        };
        let count = |is: fn(Why) -> bool| missing.iter().filter(|missing| is(missing.why)).count() as u64;
        metrics.gauge(
            "releases_overdue",
            "Releases that are late, and may still come.",
            count(Why::is_overdue),
        );
        metrics.gauge(
            "releases_lost",
            "Releases of the last two days that are lost, or whose group has lost their numbers.",
            count(|why| matches!(why, Why::Lost | Why::Stranded)),
        );
        let too_large = count(|why| why == Why::TooLarge);
        metrics.gauge("releases_too_large", "Releases of the last two days that were too large.", too_large);
    }
}

/// `None` if there has never been an issuer.
fn days_with_issuer_keys(state: &State) -> Option<u64> {
    let (keys, today) = (&state.config.current().document.issuer.as_ref()?.keys, state.slot()?.day());
    let length = state.catalog.trust().days_per_token;
    (!keys.is_empty())
        .then(|| (today.0..).take_while(|day| keys.contains_key(&length.run_of(Day(*day)))).count() as u64)
}

/// Yesterday's last slots may not have closed yet.
fn fleet_percent(state: &State) -> Option<u64> {
    let day = Day(state.slot()?.day().0.checked_sub(2)?).slots();
    let keys = state.catalog.keys().filter(|key| key.slots.overlaps(day));
    let closings =
        keys.flat_map(|key| day.iter().filter_map(|slot| state.catalog.closing(&key.public, slot)));
    let uploads =
        closings.map(|closing| if let Closing::Frozen { uploads, .. } = closing { uploads } else { 0 });
    Some(uploads.fold(0, u64::saturating_add).saturating_mul(100) / state.config.current().document.phones())
}
