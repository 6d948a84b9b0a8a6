//! The fixed times' clock for a page, which cannot read its processor time (P7). See `journal/a-phone-in-a-browser.md`.
//!
//! Counting reads the clock at every row, and spinning does nothing else. So the short gaps between readings add up to the time for which
//! they ran, and a long gap is a stall. Work that reads no clock passes for a stall too, so the error is towards overrunning, which loses no rows.

use std::{sync::Mutex, time::Duration};

/// The most that a gap counts for, unless the clock's own ticks are longer.
const LONGEST_GAP: Duration = Duration::from_millis(1);

/// A [`phone::Clock`] that is made of a page's calls.
pub(crate) struct PageClock<P> {
    page: P,
    readings: Mutex<Readings>,
}

/// As in [`phone::Clock`].
pub(crate) trait Page: Send + Sync {
    fn now(&self) -> Duration;
    fn wall_time(&self) -> Duration;
    /// It may return early.
    fn sleep(&self, time: Duration);
}

struct Readings {
    last: Duration,
    /// The shortest gap so far. Browsers round their clocks, to as much as 100 ms.
    tick: Duration,
    running: Duration,
}

impl<P: Page> PageClock<P> {
    pub fn new(page: P) -> Self {
        let readings = Readings { last: page.now(), tick: Duration::MAX, running: Duration::ZERO }.into();
        Self { page, readings }
    }

    /// The time, and for how much of it the thread has run.
    fn read(&self) -> (Duration, Duration) {
        let mut readings = self.readings.lock().expect("a page has one thread");
        let gap = self.page.now().saturating_sub(readings.last);
        if !gap.is_zero() {
            let tick = gap.min(readings.tick);
            let running = readings.running + gap.min(LONGEST_GAP.max(tick));
            *readings = Readings { last: readings.last + gap, tick, running };
        }
        (readings.last, readings.running)
    }
}

impl<P: Page> phone::Clock for PageClock<P> {
    fn now(&self) -> Duration {
        self.read().0
    }

    fn sleep_until(&self, time: Duration) {
        while let Some(left) = time.checked_sub(self.now()).filter(|left| !left.is_zero()) {
            self.page.sleep(left);
        }
    }

    fn wall_time(&self) -> Duration {
        self.page.wall_time()
    }

    fn processor_time(&self) -> Duration {
        self.read().1
    }

    fn spin_until(&self, time: Duration) {
        while self.processor_time() < time {}
    }
}

#[cfg(test)]
mod tests;
