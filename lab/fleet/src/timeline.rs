//! Real time and protocol time. The protocol clock stands at midnight during set-up, races through the phases and
//! the drain, and then jumps past the last window's grace.

use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use anyhow::Result;
use platform::{ClockPlan, Leg, real_ms};
use protocol::{GRACE_SECONDS, Slot};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{jobs::Jobs, workload::Workload};

/// After the jump: fast enough that the ledger is still cosigned twice a second.
const LAST_SPEED: f64 = 600.0;

/// The protocol time that a whole overtime takes. The serial job has an hour to spare.
const OVERTIME_SECONDS: f64 = 1800.0;

/// How soon a wait notices that the clocks have been let past a stop.
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// The run's two clocks.
pub struct Timeline(Mutex<Clocks>);

struct Clocks {
    /// When the phases would have begun, had the clocks never been held.
    start: Instant,
    plan: ClockPlan,
    /// The plan's last leg, if there is one.
    stop: Option<Stop>,
}

/// Where both clocks stand until they are let past.
#[derive(Clone, Copy)]
pub struct Stop {
    /// Its start is the protocol time.
    pub slot: Slot,
    /// Seconds into the phases.
    pub at_s: f64,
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
    plan.legs.push(leaving(workload, first, start_ms));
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

fn leaving(workload: &Workload, slot: Slot, from_real_ms: u64) -> Leg {
    Leg { from_real_ms, protocol_s: slot.time(), speed: 3600.0 / workload.hour_s() }
}

fn jump(plan: &mut ClockPlan, at_ms: u64, end: Slot) {
    let protocol_s = plan.at(at_ms).max(end.time() + GRACE_SECONDS) + 60;
    plan.legs.retain(|leg| leg.from_real_ms <= at_ms);
    plan.legs.push(Leg { from_real_ms: at_ms, protocol_s, speed: LAST_SPEED });
}

impl Clocks {
    /// Plans a stop an hour after `passed`, unless pacing has ended by then.
    fn stop_after(&mut self, passed: Stop, workload: &Workload) {
        let next = Stop { slot: passed.slot.plus(1), at_s: passed.at_s + workload.hour_s() };
        self.stop = (next.at_s <= workload.paced_s).then_some(next);
        if let Some((stop, leg)) = self.stop.zip(self.plan.legs.last().copied()) {
            let protocol_s = stop.slot.time();
            let run_ms = (protocol_s - leg.protocol_s) as f64 * 1000.0 / leg.speed;
            self.plan.legs.push(Leg {
                from_real_ms: leg.from_real_ms + run_ms as u64,
                protocol_s,
                speed: 0.0,
            });
        }
    }
}

impl Timeline {
    /// Follows `plan`, on which the phases begin at `start_ms`.
    pub fn new(plan: ClockPlan, start_ms: u64) -> Self {
        Self(Mutex::new(Clocks { start: moment(start_ms), plan, stop: None }))
    }

    /// Follows the [`running`] plan, with a stop at each hour of the workload's `paced_s`.
    pub fn paced(workload: &Workload, first: Slot, start_ms: u64) -> Self {
        let timeline = Self::new(running(workload, first, start_ms), start_ms);
        timeline.clocks().stop_after(Stop { slot: first, at_s: 0.0 }, workload);
        timeline
    }

    /// The stop at which the clocks stand, or will.
    pub fn next_stop(&self) -> Option<Stop> {
        self.clocks().stop
    }

    /// Lets the clocks past it, and returns the plan for the servers to follow. One that reads it late is never ahead.
    pub fn pass_stop(&self, workload: &Workload) -> ClockPlan {
        let (mut clocks, now_ms) = (self.clocks(), real_ms());
        if let Some(stop) = clocks.stop {
            if clocks.plan.legs.pop_if(|leg| leg.from_real_ms > now_ms).is_none() {
                let held = (clocks.start + seconds(stop.at_s)).elapsed();
                clocks.start += held;
                clocks.plan.legs.push(leaving(workload, stop.slot, now_ms));
            }
            clocks.stop_after(stop, workload);
        }
        clocks.plan.clone()
    }

    /// The moment `at_s` seconds into the phases.
    pub fn at(&self, at_s: f64) -> Instant {
        self.clocks().start + seconds(at_s)
    }

    /// Waits for that moment.
    pub async fn until(&self, at_s: f64) {
        while let Some(stop) = self.next_stop().filter(|stop| stop.at_s <= at_s) {
            sleep_until(self.at(stop.at_s).max(Instant::now() + LOOK_EVERY)).await;
        }
        sleep_until(self.at(at_s)).await;
    }

    /// Waits for `duration`, and for as long as the clocks are held meanwhile.
    pub async fn sleep(&self, duration: Duration) {
        match self.next_stop() {
            Some(_) => self.until(self.now_s() + duration.as_secs_f64()).await,
            None => sleep(duration).await,
        }
    }

    /// Real seconds since the phases began, but for those in which the clocks were held.
    pub fn now_s(&self) -> f64 {
        let clocks = self.clocks();
        clocks.start.elapsed().as_secs_f64().min(clocks.stop.map_or(f64::INFINITY, |stop| stop.at_s))
    }

    /// Protocol time, in Unix seconds.
    pub fn protocol_now(&self) -> u64 {
        self.clocks().plan.at(real_ms())
    }

    /// The plan that the protocol clock has followed so far.
    pub fn plan(&self) -> ClockPlan {
        self.clocks().plan.clone()
    }

    /// Jumps to where every slot before `end` is due, and returns the plan for the servers to follow.
    pub fn jump_past(&self, end: Slot) -> ClockPlan {
        let plan = &mut self.clocks().plan;
        jump(plan, real_ms(), end);
        plan.clone()
    }

    fn clocks(&self) -> MutexGuard<'_, Clocks> {
        self.0.lock().unwrap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn paced_clocks_stand_at_each_hour_until_they_are_let_past() {
        let text = "phones = 100\npaced_s = 0.025\nphase = [{ duration_s = 0.24, rate = 1 }]\n\
                    dimension = [{ name = 'region', cardinality = 2 }]\njob = [{ group_by = ['region'] }]";
        let (workload, first) = (Workload::parse(text).unwrap(), Slot(24 * 20_000));
        let timeline = Timeline::paced(&workload, first, real_ms());
        for hour in 1..=2 {
            let at_s = timeline.next_stop().unwrap().at_s;
            assert!(tokio::time::timeout(seconds(0.1), timeline.until(at_s + 0.001)).await.is_err());
            assert_eq!((timeline.protocol_now(), timeline.now_s()), (first.plus(hour).time(), at_s));
            timeline.pass_stop(&workload);
        }
        assert!(timeline.next_stop().is_none());
        timeline.until(0.045).await;
        assert!(timeline.protocol_now() >= first.plus(4).time());
    }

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
