//! How far behind the calling thread is, and what share of new work it should therefore refuse.
//!
//! Under overload the queue is in sockets that have not been read, so it cannot be counted. It can be timed, by a
//! timer: the runtime finds one that is due when it looks at the sockets, and queues its task behind theirs.
//!
//! The share follows that wait smoothly, as in PIE (RFC 8033). To refuse all or nothing would swing, since most of a
//! check-in's work comes some time after it was let in. See `journal/refusing-quickly.md`.

use std::{
    cell::RefCell,
    ops::Range,
    sync::Mutex,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

/// The wait that a thread settles at under lasting overload. A check-in waits three times.
const TARGET: Duration = Duration::from_millis(18);
/// Beyond a [`BURST`], a thread begins to refuse when the wait is this long.
const TOLERATED: Duration = Duration::from_millis(30);
/// It refuses everything when the wait is longer by this much. Less than a check-in takes, and the share would swing.
const RAMP: Duration = Duration::from_millis(50);
/// A wait that is off its target for this long moves the share by as much again.
const SETTLING: Duration = Duration::from_millis(200);
/// A thread that has been keeping up rides out a burst for this long, unless the wait is one at which it would refuse everything.
const BURST: Duration = Duration::from_millis(400);
/// It earns that back in this many times as long, with no queue. So lasting overload gets it only once.
const CALM_PER_BURST: u32 = 4;
/// A wait counts for at most this many times the work that was done in it. Refusing is no cure for being held up.
const WAIT_PER_WORK: u32 = 3;
/// A thread that was given no work for so long, or was not run, has a burst coming that says nothing of its capacity.
/// After a longer gap, the callers are better off told to come back.
pub(crate) const STALL: Range<Duration> = Duration::from_millis(50)..Duration::from_millis(1500);
/// It then refuses nothing for this many times the gap. At half the capacity, once would just do.
const CATCH_UP: u32 = 2;
/// A shorter silence of the next servers may be only the time that they take over a large batch.
const SILENCE: Duration = Duration::from_millis(120);
/// The timer's length, and how long a share stands.
const TICK: Duration = Duration::from_millis(1);

thread_local!(static LAG: RefCell<Lag> = RefCell::default());

/// Until when every thread is catching up, because the next servers have stalled.
static BURST_UNTIL: Mutex<Option<Instant>> = Mutex::new(None);

#[derive(Default)]
struct Lag {
    /// Set while the timer is out.
    timing: Option<Stopwatch>,
    /// The last timer's wait, and when it is too old to go by.
    last: Option<(Duration, Instant)>,
    /// Started at the last look.
    looked: Option<Stopwatch>,
    catching_up_until: Option<Instant>,
    /// At the last look. Only a thread that was keeping up has stalls: overload makes gaps and silences of its own, and
    /// each would let in the work that makes the next. See `journal/bugs/kd4-overload-passed-for-a-stall.md`.
    was_behind: bool,
    is_backed_up: bool,
    valve: Valve,
}

/// Times a wait, but for no more than [`WAIT_PER_WORK`] times the work that its thread does meanwhile.
#[derive(Clone, Copy)]
pub(crate) struct Stopwatch {
    started: Instant,
    worked: Duration,
}

/// Turns waits into refusals.
#[derive(Default)]
struct Valve {
    /// Seconds that are added to the wait, because it has been over its target.
    bias: f64,
    share: f64,
    /// The fraction of a refusal that is carried over, so that they are evenly spaced.
    owed: f64,
    /// How much of [`BURST`] is used up.
    ridden_out: Duration,
}

/// Whether the calling thread, which is one of the [`Threads`](crate::Threads), should refuse this piece of new work.
/// Ask once for each.
pub(crate) fn refuses() -> bool {
    let now = Instant::now();
    LAG.with_borrow_mut(|lag| {
        let last = *lag.looked.get_or_insert_with(Stopwatch::start);
        let passed = now.saturating_duration_since(last.started);
        if passed >= TICK {
            let look = *lag.looked.insert(Stopwatch::start());
            if !lag.was_behind {
                let was_idle = look.worked.saturating_sub(last.worked) < passed / 2;
                let own = (STALL.contains(&passed) && was_idle).then(|| now + CATCH_UP * passed);
                let others = *BURST_UNTIL.lock().expect("no holder panics");
                lag.catching_up_until = lag.catching_up_until.max(own).max(others);
            }
            let wait = lag.wait(now);
            lag.valve.adjust(if lag.is_catching_up(now) { Duration::ZERO } else { wait }, passed);
            lag.was_behind = wait > TARGET || lag.valve.bias > 0.0 || lag.is_backed_up;
        }
        lag.valve.refuses()
    })
}

/// Tells the serving threads that the next servers have answered again after `silence`. If that was a stall, its
/// receipts now come all at once, and the threads shed no load while they send them.
pub fn expect_burst(silence: Duration) {
    if (SILENCE..STALL.end).contains(&silence) {
        *BURST_UNTIL.lock().expect("no holder panics") = Some(Instant::now() + CATCH_UP * silence);
    }
}

/// Notes whether the calling thread has more hellos waiting than it can answer soon. It is then behind, however quick its turns.
pub(crate) fn note_queue(is_backed_up: bool) {
    LAG.with_borrow_mut(|lag| lag.is_backed_up = is_backed_up);
}

/// Whether the calling thread is working off what piled up during a stall.
pub(crate) fn is_catching_up() -> bool {
    LAG.with_borrow(|lag| lag.is_catching_up(Instant::now()))
}

impl Lag {
    fn is_catching_up(&self, now: Instant) -> bool {
        self.catching_up_until.is_some_and(|until| now < until)
    }

    fn wait(&mut self, now: Instant) -> Duration {
        let last = self.last.filter(|(_, stale)| now < *stale).map_or(Duration::ZERO, |(wait, _)| wait);
        let timing = self.timing.get_or_insert_with(|| {
            let (stopwatch, timer) = (Stopwatch::start(), sleep(TICK));
            tokio::spawn(async move {
                timer.await;
                let wait = stopwatch.read();
                LAG.with_borrow_mut(|lag| {
                    (lag.timing, lag.last) = (None, Some((wait, Instant::now() + wait)))
                });
            });
            stopwatch
        });
        timing.read().max(last)
    }
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { started: Instant::now(), worked: cpu_time() }
    }

    pub fn read(self) -> Duration {
        self.started.elapsed().min(cpu_time().saturating_sub(self.worked) * WAIT_PER_WORK)
    }
}

impl Valve {
    /// Takes it that `wait` has held for the time that has `passed` since the last call.
    fn adjust(&mut self, wait: Duration, passed: Duration) {
        if wait > TARGET {
            self.ridden_out = (self.ridden_out + passed).min(BURST);
        } else if self.bias == 0.0 {
            self.ridden_out = self.ridden_out.saturating_sub(passed / CALM_PER_BURST);
        }
        // The bias grows all the same, so that a thread in a burst counts as behind, and is excused by no stall.
        let rides_it_out = self.ridden_out < BURST && wait < TOLERATED + RAMP;
        let [wait, target, tolerated, ramp] = [wait, TARGET, TOLERATED, RAMP].map(|it| it.as_secs_f64());
        self.bias += (wait - target) * passed.div_duration_f64(SETTLING);
        self.bias = self.bias.clamp(0.0, tolerated + ramp - target);
        self.share = if rides_it_out { 0.0 } else { ((wait + self.bias - tolerated) / ramp).clamp(0.0, 1.0) };
    }

    fn refuses(&mut self) -> bool {
        let owed = self.owed + self.share;
        self.owed = owed.fract();
        owed >= 1.0
    }
}

/// The calling thread's.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
pub(crate) mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A thread on made-up time, whose views cost a fifth of a check-in. The rest comes 40 ms after each is answered.
    #[derive(Default)]
    struct Model {
        valve: Valve,
        queued: Duration,
        uploads: VecDeque<u32>,
    }

    impl Model {
        /// Offers `percent` of its capacity for `ms`. Returns the percentage refused, and the longest wait.
        fn offer(&mut self, percent: u32, ms: u32) -> (u32, Duration) {
            let (mut refused, mut longest) = (0, Duration::ZERO);
            for _ in 0..ms {
                self.valve.adjust(self.queued, TICK);
                let admitted = (0..percent).filter(|_| !self.valve.refuses()).count() as u32;
                let later = 40 + self.queued.as_millis() as usize;
                self.uploads.resize(self.uploads.len().max(later + 1), 0);
                self.uploads[later] += admitted;
                let work = TICK * (percent + 4 * self.uploads.pop_front().unwrap()) / 500;
                self.queued = (self.queued + work).saturating_sub(TICK);
                (refused, longest) = (refused + percent - admitted, longest.max(self.queued));
            }
            (100 * refused / (percent * ms), longest)
        }
    }

    #[test]
    fn under_overload_the_wait_settles_and_only_the_excess_is_refused() {
        let mut thread = Model::default();
        assert_eq!(thread.offer(95, 1000).0, 0);
        thread.offer(150, 2000);
        let (refused, longest) = thread.offer(150, 2000);
        assert!((40..=43).contains(&refused) && longest < TOLERATED, "{refused}%, {longest:?}");
        thread.offer(70, 1000);
        assert_eq!(thread.offer(70, 1000).0, 0);
    }

    #[test]
    fn a_passing_queue_is_tolerated() {
        let mut thread = Model { queued: TOLERATED - 2 * TICK, ..Model::default() };
        thread.offer(70, 1000);
        assert_eq!(thread.valve.owed, 0.0);
    }

    #[test]
    fn a_short_burst_is_ridden_out_but_one_that_keeps_coming_is_not() {
        let refused_in_a_burst = |thread: &mut Model, calm_ms| {
            let mut refused = 0;
            for (percent, ms) in [(80, calm_ms), (135, 200), (80, 200)] {
                refused += thread.offer(percent, ms).0;
            }
            refused
        };
        let mut thread = Model::default();
        assert_eq!([(); 5].map(|()| refused_in_a_burst(&mut thread, 2500)), [0; 5]);
        assert!([(); 5].map(|()| refused_in_a_burst(&mut thread, 200))[1..].iter().all(|it| *it > 0));
    }

    #[tokio::test]
    async fn a_long_wait_counts_only_if_the_thread_was_working() {
        assert!(!refuses());
        for _ in 0..10 {
            std::thread::sleep(RAMP);
            assert!(!refuses());
        }
        // Beyond the patience that those stalls have earned.
        work(CATCH_UP * STALL.end);
        refuses();
        work(TOLERATED + RAMP);
        assert!((0..10).any(|_| {
            work(TICK);
            refuses()
        }));
    }

    #[tokio::test]
    async fn the_work_that_piled_up_in_a_stall_is_not_refused() {
        // A busy machine may stretch the stall, or the work, too far. It cannot make this hold by accident.
        let is_patient = |stall_ms| {
            LAG.take();
            refuses();
            std::thread::sleep(Duration::from_millis(stall_ms));
            (0..100).all(|_| {
                work(TICK);
                !refuses()
            })
        };
        assert!([200, 1000].into_iter().all(|stall_ms| (0..50).any(|_| is_patient(stall_ms))));
    }

    /// Has the calling thread note whether it is behind, with no stall to its credit.
    pub fn look_afresh() {
        note_queue(LAG.take().is_backed_up);
        refuses();
        work(TICK);
        refuses();
        LAG.with_borrow_mut(|lag| lag.catching_up_until = None);
    }

    #[tokio::test]
    async fn a_thread_that_is_behind_is_excused_by_no_gap_and_no_silence() {
        for is_own in [true, false] {
            look_afresh();
            work(TOLERATED + RAMP);
            // A busy machine may have made a stall of that.
            refuses();
            LAG.with_borrow_mut(|lag| lag.catching_up_until = None);
            if is_own {
                std::thread::sleep(2 * STALL.start);
            } else {
                expect_burst(2 * SILENCE);
                work(TICK);
            }
            refuses();
            assert!(!is_catching_up());
        }
    }

    pub fn work(amount: Duration) {
        let enough = cpu_time() + amount;
        while cpu_time() < enough {}
    }
}
