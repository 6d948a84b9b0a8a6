//! Several times what the servers can take, and then an ordinary load again, on one cluster.

use std::time::{Duration, Instant};

use anyhow::Result;
use deployment::Role;
use indicatif::ProgressBar;
use serde::Serialize;
use tokio::time::sleep_until;

use crate::{
    Scenario,
    load::Phase,
    measure,
    results::{Fates, Results},
    search::P99_MS,
    trial::Run,
};

/// Seconds of calm around the rush.
const BEFORE: usize = 2;
const AFTER: usize = 10;
/// The same, if phones retry, and so leave a backlog.
const AFTER_RETRIES: usize = 75;

/// What the servers did with more than their capacity. Latencies are of the check-ins that were due during the rush.
#[derive(Clone, Debug, Serialize)]
pub struct Overload {
    /// The highest rate that holds the p99, as found or as given.
    pub capacity_per_s: f64,
    /// Receipts that came during the rush, each second.
    pub goodput_per_s: f64,
    /// `goodput_per_s` over `capacity_per_s`.
    pub goodput_share: f64,
    /// Of those that were saved.
    pub saved_p99_ms: f64,
    /// Answered 503 with `Retry-After`, or in `direct` closed before the handshake. None was counted.
    pub refused: u64,
    /// How soon.
    pub refusal_p50_ms: f64,
    /// Likewise.
    pub refusal_p99_ms: f64,
    /// Neither saved nor refused within five seconds.
    pub unanswered: u64,
    /// From the end of the rush to the first second whose p99 holds, as does that of all the rest together.
    pub recovery_s: Option<usize>,
    /// The most memory that any front had held halfway through the rush, and by the end.
    pub front_peak_mb: [u64; 2],
    /// Likewise. An aggregator also keeps an id for each upload that it saves.
    pub replica_peak_mb: [u64; 2],
    /// Likewise, for the relays.
    pub relay_peak_mb: [u64; 2],
    /// The receipts that came in each second.
    pub saved_by_s: Vec<u32>,
    /// Released numbers that had to match the tally exactly, and did.
    pub exact_numbers: u64,
    /// The share of its core that the busiest thread of phones used. Near 1, the phones were the limit.
    pub phones_busy: f64,
    /// For the check-ins due in each second: how many were saved, refused and unanswered, and the saved ones' p99.
    pub by_second: Vec<(u64, u64, u64, f64)>,
}

/// Takes `scenario`'s rate for the capacity, or else searches for it. Fails if any release is wrong.
/// It offers `surge` times as much during the rush, and `calm` times as much around it.
pub async fn overload(
    scenario: &Scenario,
    surge: f64,
    calm: f64,
    progress: &ProgressBar,
) -> Result<Overload> {
    let capacity = match scenario.rate {
        Some(rate) => rate,
        None => measure(scenario, progress).await?.trial.offered_per_s,
    };
    let rush = BEFORE..BEFORE + scenario.seconds.ceil() as usize;
    let scenario = &Scenario { rate: Some(capacity), ..scenario.clone() };
    let after = if scenario.retrying { AFTER_RETRIES } else { AFTER };
    let phases = [(calm, BEFORE), (surge, rush.len()), (calm, after)]
        .map(|(share, seconds)| Phase { rate: share * capacity, seconds: seconds as f64 });
    let run = Run::prepare(scenario, (rush.end + after) as f64, progress).await?;
    let peaks = || {
        (run.stage.peak_mb(Role::Front), run.stage.peak_mb(Role::Aggregator), run.stage.peak_mb(Role::Relay))
    };
    let peaks_halfway = async |start: Instant| {
        sleep_until((start + Duration::from_secs((rush.start + rush.end) as u64) / 2).into()).await;
        Ok(peaks())
    };
    let (mut results, halfway) = run.offer(&phases, peaks_halfway).await?;
    let (exact_numbers, at_last) = (run.check([&mut results]).await?.exact_numbers, peaks());

    let receipts: u32 = results.saved_by_ms.iter().take(rush.end * 1000).skip(rush.start * 1000).sum();
    let (goodput, fates) = (f64::from(receipts) / rush.len() as f64, results.during(rush.clone()));
    let summary =
        |of: &Fates| (of.saved.count(), of.refused.count(), of.unanswered, of.saved.ms(0.99).round());
    Ok(Overload {
        capacity_per_s: capacity,
        goodput_per_s: goodput.round(),
        goodput_share: goodput / capacity,
        saved_p99_ms: fates.saved.ms(0.99),
        refused: fates.refused.count(),
        refusal_p50_ms: fates.refused.ms(0.5),
        refusal_p99_ms: fates.refused.ms(0.99),
        unanswered: fates.unanswered,
        recovery_s: recovery(&results, rush.end),
        front_peak_mb: [halfway.0, at_last.0],
        replica_peak_mb: [halfway.1, at_last.1],
        relay_peak_mb: [halfway.2, at_last.2],
        saved_by_s: results.saved_by_s(),
        exact_numbers,
        phones_busy: results.busiest,
        by_second: results.by_second.iter().map(summary).collect(),
    })
}

fn recovery(results: &Results, calm_from: usize) -> Option<usize> {
    let (end, holds) = (results.by_second.len(), |seconds| results.during(seconds).ms(0.99) < P99_MS);
    (calm_from..end).position(|second| holds(second..second + 1) && holds(second..end))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A hundred check-ins a second, of which so many are refused, and the rest saved quickly.
    fn refusing(by_second: &[u64]) -> Results {
        let mut results = Results::default();
        for (second, refused) in by_second.iter().enumerate() {
            results.due_in(second).refused.add(Duration::from_millis(1), *refused);
            results.due_in(second).saved.add(Duration::from_millis(20), 100 - refused);
        }
        results
    }

    #[test]
    fn recovery_must_last() {
        assert_eq!(recovery(&refusing(&[50, 0, 0]), 1), Some(0));
        assert_eq!(recovery(&refusing(&[50, 0, 20, 0]), 1), Some(2));
        assert_eq!(recovery(&refusing(&[50, 0, 0, 20]), 1), None);
    }
}
