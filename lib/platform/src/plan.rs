//! How a simulation compresses time.

use std::{fs, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{real_ms, replace_file};

/// Protocol time as a piecewise linear function of real time. Processes that follow the same plan
/// agree on the time without talking. A plan with no legs is real time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClockPlan {
    /// In order of their start. Each lasts until the next, and may jump either way from it.
    pub legs: Vec<Leg>,
    /// How many seconds the machine's wall clock is wrong by. A jump between legs is time that truly passed, but
    /// a change of this is a fault, which a [`SteadyClock`](crate::SteadyClock) notices.
    #[serde(default)]
    pub error_s: i64,
}

/// A stretch of time at one speed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leg {
    /// When it starts, in real Unix milliseconds.
    pub from_real_ms: u64,
    /// The protocol time then, in Unix seconds.
    pub protocol_s: u64,
    /// Protocol seconds per real second. Zero stops the clock.
    pub speed: f64,
}

impl ClockPlan {
    /// A plan on which it is `protocol_s` now, and time goes on at `speed`.
    pub fn starting_now(protocol_s: u64, speed: f64) -> Self {
        Self { legs: vec![Leg { from_real_ms: real_ms(), protocol_s, speed }], error_s: 0 }
    }

    /// The protocol time at `real_ms`, in Unix seconds. Before the first leg, the clock waits at its start.
    pub fn at(&self, real_ms: u64) -> u64 {
        self.exactly_at(real_ms).as_secs()
    }

    /// The speed at `real_ms`.
    pub fn speed_at(&self, real_ms: u64) -> f64 {
        self.leg_at(real_ms).speed
    }

    /// Reads a plan, which is JSON.
    pub fn read(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let read = || {
            let plan: Self = serde_json::from_slice(&fs::read(path)?)?;
            plan.check().map(|()| plan)
        };
        read().with_context(|| format!("cannot read the clock plan {}", path.display()))
    }

    /// Writes the plan so that a follower sees either the old one or all of this one.
    pub fn write(&self, path: impl AsRef<Path>) -> Result<()> {
        self.check()?;
        replace_file(path, &serde_json::to_vec_pretty(self)?)
    }

    pub(crate) fn exactly_at(&self, real_ms: u64) -> Duration {
        let leg = self.leg_at(real_ms);
        let run_ms = real_ms.saturating_sub(leg.from_real_ms) as f64 * leg.speed;
        Duration::from_secs(leg.protocol_s).saturating_add(Duration::from_millis(run_ms as u64))
    }

    fn leg_at(&self, real_ms: u64) -> Leg {
        let begun = self.legs.iter().rfind(|leg| leg.from_real_ms <= real_ms);
        *begun.or(self.legs.first()).unwrap_or(&Leg { from_real_ms: 0, protocol_s: 0, speed: 1.0 })
    }

    fn check(&self) -> Result<()> {
        ensure!(self.legs.is_sorted_by_key(|leg| leg.from_real_ms), "a clock plan's legs must be in order");
        ensure!(
            self.legs.iter().all(|leg| leg.speed.is_finite() && leg.speed >= 0.0),
            "a clock plan's speeds must be finite and not negative"
        );
        Ok(())
    }
}
