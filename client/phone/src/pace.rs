//! Hiding how long private work takes (P7).
//!
//! The operator sees when each request arrives, and he writes the jobs, so he can make one answer far slower to count
//! than another. Therefore all work that touches the warnings is given a fixed time, which is chosen from public facts
//! before the work begins. The phone waits out whatever is left of it. Public work, such as verifying an offer or waiting
//! for the disk, stays outside these times: the operator could stretch it until the private work no longer fitted.
//!
//! The times below are for a phone of ordinary speed. On a slower one only the phones with many warnings would overrun them,
//! so each is multiplied by how slow the phone proves to be at public work of the same kind.
//!
//! To sleep for the rest is not enough. If the system stalls the app, the stall holds up a phone that is still working, and not one
//! that is asleep. So the thread stays busy until it has had the whole fixed time of the processor, and a stall holds up both alike.

use std::{
    hint::black_box,
    sync::OnceLock,
    thread,
    time::{Duration, Instant, SystemTime},
};

use crate::{Config, Value, padding::encoded_len};

/// For copying and encoding the state file, or decoding it.
pub(crate) const STATE_TIME: Duration = Duration::from_millis(100);
/// The same, after taking in as many changes as an app can have waiting.
pub(crate) const CHANGES_TIME: Duration = Duration::from_millis(200);
/// For wiping a copy of the state from memory.
pub(crate) const WIPE_TIME: Duration = Duration::from_millis(25);
const LEAST_COUNTING_TIME: Duration = Duration::from_millis(400);
const TIME_PER_UNIT_OF_EFFORT: Duration = Duration::from_micros(16);
/// A rehearsal copies, encodes and frees this many columns: a 64th of the most that a state can hold.
const REHEARSED_COLUMNS: usize = 1000;
/// What that may take on a phone of ordinary speed.
const REHEARSAL_TIME: Duration = Duration::from_millis(1);
/// The most by which a time is multiplied, so that a suspension during a rehearsal does not become a longer sleep.
const MAX_SLOWNESS: u32 = 64;

/// A clock that never goes back.
pub trait Clock: Send + Sync {
    /// The time since any fixed moment.
    fn now(&self) -> Duration;

    /// Returns when [`now`](Self::now) has reached `time`.
    fn sleep_until(&self, time: Duration);

    /// The time since any fixed moment, by a clock that runs on while the device sleeps. This one may be set back.
    fn wall_time(&self) -> Duration {
        self.now()
    }

    /// For how long the calling thread has run, without its sleeps and stalls.
    fn processor_time(&self) -> Duration {
        self.now()
    }

    /// Keeps the calling thread running until [`processor_time`](Self::processor_time) has reached `time`. A test's clock need not.
    fn spin_until(&self, _time: Duration) {}
}

/// The clock of a real phone, counted from its first reading. WebAssembly has none, and must bring [its own](Config::with_clock).
#[derive(Default)]
pub(crate) struct SystemClock(OnceLock<Instant>);

/// When work that can be abandoned must stop, to leave time for tidying up. Like the fixed time, it goes by the processor's
/// time, so a stall costs no work.
pub struct Cutoff<'a>(Option<Limit<'a>>);

struct Limit<'a> {
    clock: &'a dyn Clock,
    processor_time: Duration,
    /// The time by the clock before which that cannot be reached. The clock is far cheaper to read.
    earliest: Duration,
}

impl Clock for SystemClock {
    fn now(&self) -> Duration {
        self.0.get_or_init(Instant::now).elapsed()
    }

    fn sleep_until(&self, time: Duration) {
        thread::sleep(time.saturating_sub(self.now()));
    }

    fn wall_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    #[cfg(not(target_family = "wasm"))]
    fn processor_time(&self) -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
    }

    fn spin_until(&self, time: Duration) {
        while self.processor_time() < time {
            (0..1000).for_each(|turn| _ = black_box(turn));
        }
    }
}

impl Cutoff<'_> {
    pub(crate) fn has_passed(&self) -> bool {
        self.0
            .as_ref()
            .is_some_and(|it| it.clock.now() > it.earliest && it.clock.processor_time() > it.processor_time)
    }
}

impl Config {
    /// Does `work`, and uses `time` of the processor, however little of it the work took. A slow processor gets a multiple of
    /// `time`. It then returns at the next multiple by the clock, which is the second unless the app was stalled.
    pub fn in_fixed_time<T>(&self, time: Duration, work: impl FnOnce(&Cutoff<'_>) -> T) -> T {
        let Some(clock) = self.clock() else { return work(&Cutoff(None)) };
        let start = clock.now();
        let time = time * slowness(rehearse(clock), REHEARSAL_TIME);
        let used = clock.processor_time();
        let limit = Limit { clock, processor_time: used + time * 3 / 4, earliest: start + time * 3 / 4 };
        let result = work(&Cutoff(Some(limit)));
        clock.spin_until(used + time);
        wait_out(clock, start, time);
        result
    }

    /// Does `wait`, which blocks and computes nothing, and returns when `time` has passed. A slow processor gets a multiple of
    /// `time`. If the wait overruns even so, this returns at the next multiple. **A stall can show how long the wait was**, so
    /// it must not be for work on the warnings.
    pub fn after_fixed_wait<T>(&self, time: Duration, wait: impl FnOnce() -> T) -> T {
        let Some(clock) = self.clock() else { return wait() };
        let start = clock.now();
        let processor = slowness(rehearse(clock), REHEARSAL_TIME);
        let result = wait();
        wait_out(clock, start, time * processor);
        result
    }

    /// The same for a `wait` for a write of warnings that another thread may have begun. `public_write` is as large as any such write.
    ///
    /// Every phone first stays busy for as long as that write should take, then writes, and then stays busy again. So whether it is
    /// the app or the disk that stalls, every phone is held up, and the other write is over before the wait begins.
    /// A second public write measures the disk. A slow one gets a multiple of `time`, with room for four writes.
    pub fn in_fixed_time_on_disk<T>(
        &self,
        time: Duration,
        wait: impl FnOnce() -> T,
        public_write: impl Fn(),
    ) -> T {
        let Some(clock) = self.clock() else { return wait() };
        let start = clock.now();
        let processor = slowness(rehearse(clock), REHEARSAL_TIME);
        let stay_busy = || clock.spin_until(clock.processor_time() + time / 4 * processor);
        stay_busy();
        public_write();
        stay_busy();
        let result = wait();
        let disk = slowness(timed(clock, public_write), time / 8);
        wait_out(clock, start, time * processor.max(disk));
        result
    }
}

/// How long the processor now takes over made-up columns. It is the best of three, since the thread may be interrupted.
fn rehearse(clock: &dyn Clock) -> Duration {
    let columns = vec![("column".to_owned(), Value::Name("name".into())); REHEARSED_COLUMNS];
    let once = || timed(clock, || _ = black_box(encoded_len(&black_box(columns.clone()))));
    once().min(once()).min(once())
}

fn timed(clock: &dyn Clock, work: impl FnOnce()) -> Duration {
    let start = clock.now();
    work();
    clock.now() - start
}

fn slowness(taken: Duration, ordinary: Duration) -> u32 {
    (taken.div_duration_f64(ordinary).ceil() as u32).clamp(1, MAX_SLOWNESS)
}

/// Sleeps until the next multiple of `time` after `start`.
fn wait_out(clock: &dyn Clock, start: Duration, time: Duration) {
    let periods = (clock.now() - start).div_duration_f64(time) as u32 + 1;
    clock.sleep_until(start + time * periods);
}

/// The time for counting jobs that come to this much [`effort`](crate::effort).
pub fn counting_time(effort: u64) -> Duration {
    LEAST_COUNTING_TIME + TIME_PER_UNIT_OF_EFFORT * u32::try_from(effort).unwrap_or(u32::MAX)
}
