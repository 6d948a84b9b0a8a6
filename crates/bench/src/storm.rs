//! A retry storm: what the phones did during an outage, and how soon the servers had worked it off.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::results::{Latencies, at};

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

/// What the phones of a storm note down. Times are from the start of the load.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Attempts {
    by_second: Vec<u32>,
    lag: Latencies,
    pub last_retry_saved: Duration,
}

impl Attempts {
    pub fn note(&mut self, began: Duration, late_by: Duration) {
        *at(&mut self.by_second, began.as_secs() as usize) += 1;
        self.lag.add(late_by, 1);
    }

    pub fn absorb(&mut self, other: &Self) {
        other
            .by_second
            .iter()
            .enumerate()
            .for_each(|(second, count)| *at(&mut self.by_second, second) += count);
        self.lag.absorb(&other.lag);
        self.last_retry_saved = self.last_retry_saved.max(other.last_retry_saved);
    }

    /// `None` unless there was a storm. The outage ended halfway through the load's `seconds`.
    pub fn report(&self, seconds: f64, saved_by_s: Vec<u32>) -> Option<Storm> {
        (!self.by_second.is_empty()).then(|| Storm {
            backlog_cleared_s: self.last_retry_saved.as_secs_f64() - seconds / 2.0,
            attempt_lag_p99_ms: self.lag.ms(0.99),
            attempts_by_s: self.by_second.clone(),
            saved_by_s,
        })
    }
}
