//! A retry storm: what the phones did during an outage, and how soon the servers had worked it off.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::results::{Latencies, Results, at};

/// What came of [`Fault::Outage`](crate::Fault::Outage).
#[derive(Clone, Debug, Serialize)]
pub struct Storm {
    /// From starting the aggregators again to the last receipt of any phone that had had to retry.
    pub backlog_cleared_s: f64,
    /// How long after they were due attempts began, at the p99. If this is long, the servers were spared part of the
    /// storm, and the run proves little.
    pub attempt_lag_p99_ms: f64,
    /// The attempts that began in each second, first ones included. In `direct`, each is a new connection.
    pub attempts_by_s: Vec<u32>,
    /// The receipts that came in each second.
    pub saved_by_s: Vec<u32>,
}

/// What phones that back off note down. Times are from the start of the load.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Attempts {
    by_second: Vec<u32>,
    lag: Latencies,
    /// How many failed, by reason.
    pub failures: BTreeMap<String, u64>,
    pub last_retry_saved: Duration,
}

impl Attempts {
    pub fn note(&mut self, began: Duration, late_by: Duration) {
        *at(&mut self.by_second, began.as_secs() as usize) += 1;
        self.lag.add(late_by, 1);
    }

    pub fn note_failure(&mut self, reason: String) {
        *self.failures.entry(reason).or_default() += 1;
    }

    pub fn absorb(&mut self, other: &Self) {
        other
            .by_second
            .iter()
            .enumerate()
            .for_each(|(second, count)| *at(&mut self.by_second, second) += count);
        other
            .failures
            .iter()
            .for_each(|(reason, count)| *self.failures.entry(reason.clone()).or_default() += count);
        self.lag.absorb(&other.lag);
        self.last_retry_saved = self.last_retry_saved.max(other.last_retry_saved);
    }
}

impl Storm {
    /// Of load in which the aggregators were started again after `outage_ended_s`.
    pub(crate) fn of(results: &Results, outage_ended_s: f64) -> Self {
        let attempts = &results.attempts;
        Self {
            backlog_cleared_s: attempts.last_retry_saved.as_secs_f64() - outage_ended_s,
            attempt_lag_p99_ms: attempts.lag.ms(0.99),
            attempts_by_s: attempts.by_second.clone(),
            saved_by_s: results.saved_by_s(),
        }
    }
}
