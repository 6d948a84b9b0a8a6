//! Noticing the closes that fall during a trial.

use std::time::{Duration, Instant};

use anyhow::Result;
use protocol::{Entry, decode};
use serde::Serialize;
use tokio::time::sleep;

use crate::stage::Stage;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A pause in the servers' ordinary work.
#[derive(Clone, Debug, Serialize)]
pub struct Event {
    /// `close` when the ledger shows one.
    pub what: &'static str,
    /// When it was seen.
    pub at_s: f64,
    /// The highest p99 of that second, the one before and the one after.
    pub p99_ms: f64,
}

/// Watches `stage` for `seconds` from `start`. The events have no p99 yet.
pub(crate) async fn observe(stage: &Stage, start: Instant, seconds: f64) -> Result<Vec<Event>> {
    let (mut events, mut log_size) = (Vec::new(), stage.log_size());
    while (start.elapsed() + LOOK_EVERY).as_secs_f64() < seconds {
        sleep(LOOK_EVERY).await;
        let catalog = stage.catalog.borrow();
        let new = &catalog.entries()[std::mem::replace(&mut log_size, catalog.position().size()) as usize..];
        if new.iter().any(|entry| matches!(decode(entry), Ok(Entry::Close(_)))) {
            events.push(Event { what: "close", at_s: start.elapsed().as_millis() as f64 / 1e3, p99_ms: 0.0 });
        }
    }
    Ok(events)
}

impl Event {
    pub(crate) fn with_p99(self, p99_ms_by_s: &[f64]) -> Self {
        let second = self.at_s as usize;
        let around = p99_ms_by_s.iter().take(second + 2).skip(second.saturating_sub(1));
        Self { p99_ms: around.copied().fold(0.0, f64::max), ..self }
    }
}
