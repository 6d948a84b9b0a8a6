//! Protocol time: the machine's own, or a simulation's.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};

use crate::ClockPlan;

/// How old a copy of the plan may be.
const REREAD_AFTER: Duration = Duration::from_millis(20);

/// Keeps a periodic task from spinning when time is compressed ten-thousandfold.
const SHORTEST_SLEEP: Duration = Duration::from_millis(50);

/// Tells protocol time. Like any machine's clock it may jump, backwards too.
#[derive(Clone, Debug)]
pub struct Clock(Option<Arc<Mutex<Followed>>>);

#[derive(Debug)]
struct Followed {
    path: PathBuf,
    plan: ClockPlan,
    read_at: Instant,
}

impl Clock {
    /// The machine's clock.
    pub fn system() -> Self {
        Self(None)
    }

    /// Follows the [`ClockPlan`] at `path`, which must exist, and notices a new one within about 20 ms.
    /// Should the file later become unreadable, the last plan holds.
    pub fn follow(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref().to_owned();
        let followed = Followed { plan: ClockPlan::read(&path)?, path, read_at: Instant::now() };
        Ok(Self(Some(Arc::new(Mutex::new(followed)))))
    }

    /// The clock that a role's configuration asks for: a plan's if it names one, or else the machine's.
    pub fn new(plan: Option<&Path>) -> Result<Self> {
        plan.map_or(Ok(Self::system()), Self::follow)
    }

    /// Protocol time, in Unix seconds.
    pub fn now(&self) -> u64 {
        self.wall_and_monotonic().0
    }

    /// [`Self::now`], and the seconds on a monotonic clock, which nobody sets and whose zero means nothing.
    pub(crate) fn wall_and_monotonic(&self) -> (u64, u64) {
        let (time, error) = self.with_plan(|plan| (plan.at(real_ms()), plan.error_s));
        match self.0 {
            Some(_) => (time.saturating_add_signed(error), time),
            // Unlike `Instant`, this one goes on counting while the machine is suspended.
            None => (time, clock_gettime(ClockId::Boottime).tv_sec.cast_unsigned()),
        }
    }

    /// Protocol seconds per real second.
    pub fn speed(&self) -> f64 {
        self.with_plan(|plan| plan.speed_at(real_ms()))
    }

    /// How long `protocol` really takes at the present speed, but never longer than `protocol` itself.
    pub fn real(&self, protocol: Duration) -> Duration {
        Duration::try_from_secs_f64(protocol.as_secs_f64() / self.speed().max(1.0)).unwrap_or(protocol)
    }

    /// Waits for `length` to pass on this clock, following its changes of speed, and for at least 50
    /// real milliseconds. A clock that stops or goes back cannot make the wait longer than real time would.
    ///
    /// The wait begins before `length` is called. So if that reads the clock, a jump just after it counts as time passed.
    pub async fn sleep(&self, length: impl FnOnce() -> Duration) {
        if self.0.is_none() {
            return tokio::time::sleep(length().max(SHORTEST_SLEEP)).await;
        }
        let mut before = self.exactly_now();
        let (mut left, mut nap) = (length(), SHORTEST_SLEEP);
        while !nap.is_zero() {
            tokio::time::sleep(nap).await;
            let now = self.exactly_now();
            left = left.saturating_sub(now.saturating_sub(before).max(nap));
            (before, nap) = (now, self.real(left).min(REREAD_AFTER));
        }
    }

    fn exactly_now(&self) -> Duration {
        self.with_plan(|plan| plan.exactly_at(real_ms()))
    }

    fn with_plan<T>(&self, look: impl FnOnce(&ClockPlan) -> T) -> T {
        let Some(followed) = &self.0 else { return look(&ClockPlan::default()) };
        let mut followed = followed.lock().unwrap_or_else(PoisonError::into_inner);
        if followed.read_at.elapsed() >= REREAD_AFTER {
            followed.read_at = Instant::now();
            if let Ok(plan) = ClockPlan::read(&followed.path) {
                followed.plan = plan;
            }
        }
        look(&followed.plan)
    }
}

/// The machine's time in Unix milliseconds, against which a [`ClockPlan`] is laid out.
pub fn real_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
