//! Real time and protocol time. The protocol clock stands at midnight during set-up, races through the phases and
//! the drain, and then jumps past the last window's grace.

use std::{sync::Mutex, time::Duration};

use anyhow::Result;
use platform::{ClockPlan, Leg, real_ms};
use protocol::{GRACE_SECONDS, Slot};
use tokio::time::{Instant, sleep_until};

use crate::{jobs::Jobs, workload::Workload};

/// After the jump: fast enough that the ledger is still cosigned twice a second.
const LAST_SPEED: f64 = 600.0;

/// The protocol time that a whole overtime takes. The serial job has an hour to spare.
const OVERTIME_SECONDS: f64 = 1800.0;

/// The run's two clocks.
pub struct Timeline {
    start: Instant,
    plan: Mutex<ClockPlan>,
}

/// The whole plan of a run whose phases begin at `start_s`, in real Unix seconds. Machines that are each given it
/// keep the same protocol time without talking.
pub fn agreed_plan(workload: &Workload, start_s: u64) -> Result<ClockPlan> {
    plan_until(workload, start_s, workload.duration_s() + workload.drain_s)
}

/// The same, for clients that have all stopped sending `over_s` seconds after the start, whatever `drain_s` is.
pub fn plan_until(workload: &Workload, start_s: u64, over_s: f64) -> Result<ClockPlan> {
    let (first, start_ms) = (midnight(start_s), start_s.saturating_mul(1000));
    let mut plan = running(workload, first, start_ms);
    let over_ms = start_ms.saturating_add((over_s * 1000.0) as u64);
    jump(&mut plan, over_ms, Jobs::compile(workload, first)?.end());
    Ok(plan)
}

/// The first slot of the day that holds `time`.
pub fn midnight(time: u64) -> Slot {
    Slot::at(time).day().slots().start
}

/// A plan on which it is always the start of `slot`.
pub fn stopped(slot: Slot) -> ClockPlan {
    ClockPlan { legs: vec![Leg { from_real_ms: 0, protocol_s: slot.time(), speed: 0.0 }], error_s: 0 }
}

/// A plan that leaves `first` at `start_ms`, at the workload's speed, and slows down for any overtime.
pub fn running(workload: &Workload, first: Slot, start_ms: u64) -> ClockPlan {
    let mut plan = stopped(first);
    plan.legs.push(Leg {
        from_real_ms: start_ms,
        protocol_s: first.time(),
        speed: 3600.0 / workload.hour_s(),
    });
    if workload.overtime_s > 0.0 {
        let from_real_ms =
            start_ms.saturating_add(((workload.duration_s() + workload.drain_s) * 1000.0) as u64);
        let speed = OVERTIME_SECONDS / workload.overtime_s.max(1.0);
        plan.legs.push(Leg { from_real_ms, protocol_s: plan.at(from_real_ms), speed });
    }
    plan
}

/// Real seconds as a duration.
pub fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds.clamp(0.0, 1e9))
}

/// When the machine's clock will say `unix_ms`; or now, if that has passed.
pub fn moment(unix_ms: u64) -> Instant {
    Instant::now() + Duration::from_millis(unix_ms.saturating_sub(real_ms()))
}

fn jump(plan: &mut ClockPlan, at_ms: u64, end: Slot) {
    let protocol_s = plan.at(at_ms).max(end.time() + GRACE_SECONDS) + 60;
    plan.legs.retain(|leg| leg.from_real_ms <= at_ms);
    plan.legs.push(Leg { from_real_ms: at_ms, protocol_s, speed: LAST_SPEED });
}

impl Timeline {
    /// Follows `plan`, on which the phases begin at `start_ms`.
    pub fn new(plan: ClockPlan, start_ms: u64) -> Self {
        Self { start: moment(start_ms), plan: Mutex::new(plan) }
    }

    /// The moment `at_s` seconds into the phases.
    pub fn at(&self, at_s: f64) -> Instant {
        self.start + seconds(at_s)
    }

    /// Waits for that moment.
    pub async fn until(&self, at_s: f64) {
        sleep_until(self.at(at_s)).await;
    }

    /// Real seconds since the phases began.
    pub fn now_s(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    /// Protocol time, in Unix seconds.
    pub fn protocol_now(&self) -> u64 {
        self.plan.lock().unwrap().at(real_ms())
    }

    /// The plan that the protocol clock has followed so far.
    pub fn plan(&self) -> ClockPlan {
        self.plan.lock().unwrap().clone()
    }

    /// Jumps to where every slot before `end` is due, and returns the plan for the servers to follow.
    pub fn jump_past(&self, end: Slot) -> ClockPlan {
        let mut plan = self.plan.lock().unwrap();
        jump(&mut plan, real_ms(), end);
        plan.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overtime_stays_within_the_serial_job_and_gives_way_to_the_jump() {
        let text = "phones = 100\novertime_s = 300\nphase = [{ duration_s = 24, rate = 1 }]\n\
                    dimension = [{ name = 'region', cardinality = 2 }]\njob = [{ group_by = ['region'] }]";
        let (workload, first) = (Workload::parse(text).unwrap(), Slot(24 * 20_000));
        let end = Jobs::compile(&workload, first).unwrap().planned[0].job.slots.end;
        let mut plan = running(&workload, first, 0);
        assert_eq!(Slot::at(plan.at(34_000)), first.plus(34));
        assert!(plan.at((workload.deadline_s() * 1000.0) as u64) < end.time());

        jump(&mut plan, 25_000, end);
        assert!(plan.legs.is_sorted_by_key(|leg| leg.from_real_ms) && plan.at(40_000) > end.time());
    }
}
