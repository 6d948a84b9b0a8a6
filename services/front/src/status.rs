//! What a front tells the operator's commands.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{Json, Router, routing::get};
use protocol::{PublicKey, service::STATUS_PATH};
use serde_json::json;
use serving::Certificates;
use tokio::time::{Instant, sleep};

use crate::{mirror::Mirror, vitals::Vitals};

const SAMPLE_EVERY: Duration = Duration::from_secs(5);
const HOUR: Duration = Duration::from_secs(3600);

/// The running total of receipts, each time that it had risen, for the hour before it last did.
struct Receipts(VecDeque<(Instant, u64)>);

pub fn router(
    mirror: Mirror,
    vitals: Arc<Vitals>,
    gateway_keys: Vec<PublicKey>,
    certificates: Arc<Certificates>,
    problems: impl Fn() -> Vec<String> + Clone + Send + Sync + 'static,
) -> Router {
    let receipts = Arc::new(Mutex::new(Receipts([(Instant::now(), 0)].into())));
    let (sampled, counted) = (receipts.clone(), vitals.clone());
    tokio::spawn(async move {
        loop {
            sleep(SAMPLE_EVERY).await;
            sampled.lock().expect("no holder panics").sample(Instant::now(), counted.receipts());
        }
    });
    let report = move || async move {
        let position = mirror.read(|catalog| catalog.position().clone());
        let (last_receipt, hour_before) = receipts.lock().expect("no holder panics").latest();
        let unreachable = vitals.groups_on_offer().into_iter().filter(|(_, is_reachable)| !is_reachable);
        Json(json!({
            "log_size": position.as_ref().map(|position| position.size()),
            "witnessed_time": position.as_ref().map(|position| position.time()),
            "gateway_keys": gateway_keys,
            "problems": Vec::from_iter(certificates.problems().into_iter().chain(problems())),
            "front": {
                "has_offer": vitals.has_offer(),
                "follows_ledger": vitals.follows_ledger(),
                "unreachable_groups": Vec::from_iter(unreachable.map(|(group, _)| group)),
                "seconds_since_receipt": last_receipt.elapsed().as_secs(),
                "receipts_in_hour_before": hour_before,
            },
        }))
    };
    Router::new().route(STATUS_PATH, get(report))
}

impl Receipts {
    fn sample(&mut self, now: Instant, total: u64) {
        if self.0.back().is_some_and(|(_, last)| *last < total) {
            self.0.push_back((now, total));
            // One older sample stays, as the total at the start of the hour.
            while self.0.get(1).is_some_and(|(then, _)| now - *then > HOUR) {
                self.0.pop_front();
            }
        }
    }

    /// When the last receipt was seen, and how many there were in the hour up to it.
    fn latest(&self) -> (Instant, u64) {
        let ((_, first), (then, last)) = (self.0[0], self.0[self.0.len() - 1]);
        (then, last - first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silence_does_not_wear_away_the_hour_before_it() {
        let start = Instant::now();
        let mut receipts = Receipts([(start, 0)].into());
        for hours in 1..=3 {
            receipts.sample(start + hours * 2 * HOUR, u64::from(hours) * 100);
        }
        receipts.sample(start + 50 * HOUR, 300);
        assert_eq!(receipts.latest(), (start + 6 * HOUR, 100));
    }
}
