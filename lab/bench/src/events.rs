//! Noticing the checkpoints and closes that fall during a trial.

use std::time::{Duration, Instant};

use anyhow::Result;
use deployment::Role;
use protocol::{Entry, decode};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::stage::{Stage, checkpointed_at};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// An event is seen when it is over, so the ids that were open are those of so many looks earlier.
const LOOKS_BACK: usize = 4;

/// A pause in the servers' ordinary work.
#[derive(Clone, Debug, Serialize)]
pub struct Event {
    /// `close` when the ledger shows one, and `checkpoint` when a Raft replica has finished one.
    pub what: &'static str,
    /// When it was seen.
    pub at_s: f64,
    /// The uploads in the first group's open slots, a second earlier. Only a Raft group knows that.
    pub open_ids: u64,
    /// The highest p99 of that second, the one before and the one after.
    pub p99_ms: f64,
}

/// Watches `stage` for `seconds` from `start`. The events have no p99 yet.
pub(crate) async fn observe(stage: &Stage, start: Instant, seconds: f64) -> Result<Vec<Event>> {
    let checkpoints = || stage.cluster.with_role(Role::Aggregator).map(checkpointed_at).collect::<Vec<_>>();
    let (leader, mut events, mut open_ids) = (stage.leader().await?, Vec::new(), Vec::new());
    let (mut checkpointed, mut log_size) = (checkpoints(), stage.log_size());
    while (start.elapsed() + LOOK_EVERY).as_secs_f64() < seconds {
        // A leader that was killed or paused does not say.
        let (open, ()) =
            tokio::join!(timeout(LOOK_EVERY, stage.metric(leader, "tally_open_uploads")), sleep(LOOK_EVERY));
        open_ids.extend(open.ok().and_then(Result::ok));
        let open_ids = open_ids.get(open_ids.len().saturating_sub(LOOKS_BACK)).copied().unwrap_or(0);
        let event =
            |what| Event { what, at_s: start.elapsed().as_millis() as f64 / 1e3, open_ids, p99_ms: 0.0 };

        let before = std::mem::replace(&mut checkpointed, checkpoints());
        if before.iter().zip(&checkpointed).any(|(before, now)| now > before) {
            events.push(event("checkpoint"));
        }
        let catalog = stage.catalog.borrow();
        let new = &catalog.entries()[std::mem::replace(&mut log_size, catalog.position().size()) as usize..];
        if new.iter().any(|entry| matches!(decode(entry), Ok(Entry::Close(_)))) {
            events.push(event("close"));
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
