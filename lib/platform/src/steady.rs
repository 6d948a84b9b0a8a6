//! A clock that does not believe a jump until it has lasted.
//!
//! Witnessed time can never go back, so a time that is too late does lasting harm, and one that is too early does
//! not. The machine's monotonic clock shows when its wall clock has been set. While such a jump is in doubt,
//! [`SteadyClock`] tells the earlier of two times: the new one, and what the old one would be by now.

use std::sync::{Arc, Mutex, PoisonError};

use serde::{Deserialize, Serialize};

use crate::Clock;

/// Clocks that are within this many seconds of each other agree, and a smaller step is no jump.
const TOLERANCE: u64 = 5 * 60;
/// Clocks are compared over a network, so they are read up to this many real seconds apart. That counts for much
/// when a simulation compresses time.
const READ_APART: f64 = 5.0;

/// A jump is believed once it has lasted as long as the old setting had, within these bounds in seconds. So a process
/// that started with a wrong clock soon takes its correction, and one that has run for long gives people time to act.
const SHORTEST_DOUBT: u64 = 2 * 60;
const LONGEST_DOUBT: u64 = 60 * 60;

/// Tells the time for those who sign or publish it. Clones share what they believe.
#[derive(Clone)]
pub struct SteadyClock {
    clock: Clock,
    belief: Arc<Mutex<Belief>>,
}

/// One look at a [`SteadyClock`]. All of it is in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    /// The time to act on.
    pub time: u64,
    /// What the machine's wall clock says.
    pub wall: u64,
    /// How far the wall clock has jumped, while that is in doubt. Otherwise zero.
    pub doubted_jump: i64,
    /// How far another machine's clock may be from this one, and still agree with it.
    pub tolerance: u64,
}

struct Belief {
    believed: Setting,
    doubted: Option<Setting>,
}

/// How the wall clock has been set.
#[derive(Clone, Copy)]
struct Setting {
    /// The wall clock less the monotonic one.
    offset: i64,
    /// When it was first seen, by the monotonic clock.
    since: u64,
}

impl SteadyClock {
    /// Believes `clock` as it is now: a process that has just started has nothing to compare it with.
    pub fn new(clock: Clock) -> Self {
        let (wall, monotonic) = clock.wall_and_monotonic();
        let belief = Belief { believed: Setting::of(wall, monotonic), doubted: None };
        Self { clock, belief: Arc::new(Mutex::new(belief)) }
    }

    /// The clock underneath, for sleeping.
    pub fn inner(&self) -> &Clock {
        &self.clock
    }

    /// Reads the clock.
    pub fn read(&self) -> ClockReading {
        let mut belief = self.belief.lock().unwrap_or_else(PoisonError::into_inner);
        let (wall, monotonic) = self.clock.wall_and_monotonic();
        let doubted_jump = belief.observe(Setting::of(wall, monotonic));
        ClockReading {
            time: wall.min(wall.saturating_add_signed(-doubted_jump)),
            wall,
            doubted_jump,
            tolerance: TOLERANCE.saturating_add((READ_APART * self.clock.speed()) as u64),
        }
    }
}

impl ClockReading {
    /// As metrics: each with its name, its help and its value.
    pub fn gauges(&self) -> [(&'static str, &'static str, u64); 2] {
        let jump = self.doubted_jump.unsigned_abs();
        [
            ("clock_seconds", "What this machine's clock says.", self.wall),
            ("clock_jump_seconds", "How far that clock has jumped, while the jump is in doubt.", jump),
        ]
    }
}

impl Belief {
    /// Returns the jump that is in doubt, or zero.
    fn observe(&mut self, seen: Setting) -> i64 {
        if self.believed.agrees_with(seen) {
            // Small corrections are followed, so that the two clocks' drift never adds up to a jump.
            (self.believed.offset, self.doubted) = (seen.offset, None);
            return 0;
        }
        let jump = seen.offset - self.believed.offset;
        let doubted = self.doubted.filter(|doubted| doubted.agrees_with(seen)).unwrap_or_else(|| {
            tracing::warn!(
                "this machine's clock has jumped {}; set it right if it is wrong",
                describe_offset(jump)
            );
            seen
        });
        let needed = doubted.since.saturating_sub(self.believed.since).clamp(SHORTEST_DOUBT, LONGEST_DOUBT);
        if seen.since.saturating_sub(doubted.since) < needed {
            self.doubted = Some(doubted);
            return jump;
        }
        tracing::warn!("the jump of this machine's clock has lasted, and is believed from now on");
        *self = Self { believed: doubted, doubted: None };
        0
    }
}

impl Setting {
    fn of(wall: u64, monotonic: u64) -> Self {
        Self { offset: wall.wrapping_sub(monotonic).cast_signed(), since: monotonic }
    }

    fn agrees_with(self, other: Self) -> bool {
        self.offset.abs_diff(other.offset) <= TOLERANCE
    }
}

/// A difference between two clocks in words, such as "30 days ahead" or "7 minutes behind".
pub fn describe_offset(seconds: i64) -> String {
    let size = seconds.unsigned_abs();
    let units = [(86_400, "days"), (3600, "hours"), (60, "minutes")];
    let (unit, name) = units.into_iter().find(|(unit, _)| size >= 2 * unit).unwrap_or((1, "seconds"));
    format!("{} {name} {}", (size + unit / 2) / unit, if seconds < 0 { "behind" } else { "ahead" })
}

#[cfg(test)]
mod tests {
    use super::*;

    const MONTH: i64 = 30 * 86_400;

    /// The doubted jump at each look, which is a monotonic time and the clock's error then.
    fn doubts<const N: usize>(looks: [(u64, i64); N]) -> [i64; N] {
        let setting = |(since, offset)| Setting { offset, since };
        let mut belief = Belief { believed: setting(looks[0]), doubted: None };
        looks.map(|look| belief.observe(setting(look)))
    }

    #[test]
    fn a_jump_that_is_undone_is_forgotten() {
        let looks = [(0, 0), (10, MONTH), (70, MONTH), (71, 0), (900, MONTH), (960, -MONTH), (961, 0)];
        assert_eq!(doubts(looks), [0, MONTH, MONTH, 0, MONTH, -MONTH, 0]);
    }

    #[test]
    fn a_jump_is_believed_after_an_hour_or_sooner_if_the_process_is_young() {
        assert_eq!(doubts([(0, 0), (9000, MONTH), (12_599, MONTH), (12_600, MONTH)]), [0, MONTH, MONTH, 0]);
        assert_eq!(doubts([(0, -MONTH), (60, 0), (179, 0), (180, 0)]), [0, MONTH, MONTH, 0]);
    }

    #[test]
    fn a_second_jump_does_not_inherit_the_age_of_the_first() {
        let looks = [(0, 0), (9000, 3600), (12_000, MONTH), (13_000, MONTH)];
        assert_eq!(doubts(looks), [0, 3600, MONTH, MONTH]);
    }

    #[test]
    fn small_corrections_never_add_up_to_a_jump() {
        assert_eq!(doubts([(0, 0), (1000, 200), (2000, 400), (3000, 600)]), [0; 4]);
    }

    #[test]
    fn the_machine_s_own_clock_is_believed() {
        let reading = SteadyClock::new(Clock::system()).read();
        assert_eq!((reading.time, reading.doubted_jump), (reading.wall, 0));
    }
}
