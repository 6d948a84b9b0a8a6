//! The figures of a run, as it goes.

use std::{collections::BTreeMap, time::Duration};

use checker::history::Answer;
use hdrhistogram::Histogram;
use protocol::Verdict;
use serde::Serialize;
use tokio::time::Instant;

use crate::recovery::Receipts;

/// How often each thing happened, by name.
pub type Counts = BTreeMap<String, u64>;

/// Everything that is counted or timed.
#[derive(Default)]
pub struct Meter {
    /// By the phase in which check-ins arrived.
    pub phases: Vec<CheckIns>,
    /// Attempts that ended without a receipt, by reason.
    pub failed_attempts: Counts,
    /// Polls of the ledger, by outcome.
    pub polls: Counts,
    /// Loads of a published model, by outcome.
    pub models: Counts,
    /// Attacks, by kind and then by answer.
    pub attacks: BTreeMap<String, Counts>,
    /// From when a check-in was due until the simulator began it.
    pub lag: Times,
    /// How long the simulator held each retry back.
    pub retry_lag: Times,
    /// From the end of a window's grace until an analyst had its numbers.
    pub release_delay: Times,
    /// The longest that an attempt had been waiting when some receipt next came.
    pub longest_stall: Duration,
    /// When each group gave none.
    pub receipts: Receipts,
    /// When the last check-in arrived that was added after the phases; or 0.
    pub last_latecomer_s: f64,
    /// When the last check-in ended that had taken over [`BACKLOGGED_AFTER`]; or 0.
    pub backlog_cleared_s: f64,
    waiting_since: Option<Instant>,
}

/// What became of some check-ins.
#[derive(Clone, Default)]
pub struct CheckIns {
    /// How many arrived.
    pub offered: u64,
    /// How many were told `saved`.
    pub acknowledged: u64,
    /// The others that have ended, by reason.
    pub refused: Counts,
    /// Of the acknowledged, from their scheduled arrival.
    pub latency: Times,
    /// The part of that which the workload injected.
    pub injected: Times,
    /// The rest.
    pub own: Times,
}

/// A distribution of durations, to three digits.
#[derive(Clone)]
pub struct Times(Histogram<u64>);

/// A distribution's outline, in milliseconds.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Spread {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The largest.
    pub max: f64,
}

/// The reason given for a check-in whose slot had closed.
const CLOSED: &str = "closed";

/// A check-in that takes longer than this has needed several retries, or waited in a long queue.
const BACKLOGGED_AFTER: Duration = Duration::from_secs(2);

impl Meter {
    /// For a run of so many phases.
    pub fn new(phases: usize) -> Self {
        Self { phases: vec![CheckIns::default(); phases], ..Self::default() }
    }

    /// A check-in has arrived.
    pub fn offered(&mut self, phase: usize) {
        self.phases[phase].offered += 1;
    }

    /// One has arrived after the last phase, and counts towards that.
    pub fn offered_late(&mut self, at_s: f64) {
        self.offered(self.phases.len() - 1);
        self.last_latecomer_s = at_s;
    }

    /// It has begun, `lag` late.
    pub fn began(&mut self, lag: Duration) {
        self.lag.add(lag);
    }

    /// One of its attempts has left the phone.
    pub fn attempt_began(&mut self) {
        self.waiting_since.get_or_insert_with(Instant::now);
    }

    /// The servers have sent a genuine receipt, even if it is then lost on purpose.
    pub fn receipt_came(&mut self) {
        let waited = self.waiting_since.take().map(|since| since.elapsed());
        self.longest_stall = self.longest_stall.max(waited.unwrap_or_default());
    }

    /// An attempt has ended without one.
    pub fn attempt_failed(&mut self, reason: &str) {
        count(&mut self.failed_attempts, reason);
        // These are the phone's own doing, and waited for nothing.
        if matches!(reason, "stale" | "day-used") {
            self.waiting_since = None;
        }
        self.longest_stall =
            self.longest_stall.max(self.waiting_since.map(|since| since.elapsed()).unwrap_or_default());
    }

    /// The check-in has ended.
    pub fn ended(
        &mut self,
        phase: usize,
        now_s: f64,
        outcome: Result<Verdict, &str>,
        latency: Duration,
        injected: Duration,
    ) {
        if latency.saturating_sub(injected) > BACKLOGGED_AFTER {
            self.backlog_cleared_s = now_s;
        }
        let phase = &mut self.phases[phase];
        match outcome {
            Ok(Verdict::Saved) => {
                phase.acknowledged += 1;
                phase.latency.add(latency);
                phase.injected.add(injected);
                phase.own.add(latency.saturating_sub(injected));
            }
            Ok(Verdict::Closed) => count(&mut phase.refused, CLOSED),
            Ok(Verdict::Refused) => count(&mut phase.refused, "refused"),
            Err(reason) => count(&mut phase.refused, reason),
        }
    }

    /// A poll has ended.
    pub fn polled(&mut self, refusal: Option<&str>) {
        count(&mut self.polls, refusal.unwrap_or("verified"));
    }

    /// A phone has tried to load a model.
    pub fn model_tried(&mut self, ran: bool) {
        count(&mut self.models, if ran { "adopted" } else { "refused" });
    }

    /// An attack has ended.
    pub fn attacked(&mut self, kind: String, answer: &str) {
        count(self.attacks.entry(kind).or_default(), answer);
    }

    /// All the phases together.
    pub fn total(&self) -> CheckIns {
        let mut total = CheckIns::default();
        for phase in &self.phases {
            total.offered += phase.offered;
            total.acknowledged += phase.acknowledged;
            phase
                .refused
                .iter()
                .for_each(|(reason, n)| *total.refused.entry(reason.clone()).or_default() += n);
            total.latency.0 += &phase.latency.0;
            total.injected.0 += &phase.injected.0;
            total.own.0 += &phase.own.0;
        }
        total
    }
}

impl CheckIns {
    /// How many have not ended.
    pub fn unfinished(&self) -> u64 {
        self.offered - self.acknowledged - self.refused.values().sum::<u64>()
    }
}

impl Times {
    /// Adds one.
    pub fn add(&mut self, time: Duration) {
        self.0 += time.as_micros() as u64;
    }

    /// All zero if there are none.
    pub fn spread(&self) -> Spread {
        let at = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        Spread { p50: at(0.5), p99: at(0.99), max: at(1.0) }
    }
}

impl Default for Times {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are allowed"))
    }
}

/// Adds one to `name`.
pub fn count(counts: &mut Counts, name: &str) {
    *counts.entry(name.to_owned()).or_default() += 1;
}

/// The answer to an attack, as the report names it.
pub fn describe(answer: Answer) -> String {
    match answer {
        Answer::Saved => "saved".into(),
        Answer::Closed => "closed".into(),
        Answer::Refused => "refused".into(),
        Answer::Forged => "forged".into(),
        Answer::Status(status) => status.to_string(),
        Answer::Unknown => "no answer".into(),
    }
}
