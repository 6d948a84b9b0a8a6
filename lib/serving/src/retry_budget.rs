//! A bound on how much a server sends a second time. No I/O.
//!
//! When the next servers are late because they are busy, each copy makes them later, and so causes more copies. A budget breaks that
//! loop: copies add a tenth to the load at most, and what is saved up covers all that is on its way to a server when it fails.
//! See `journal/bounded-overload.md`.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

/// What a byte earns when it is first sent.
const SHARE: f64 = 0.1;
/// Earnings fade over this time, so the savings come to a second's traffic.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// The savings of a server that sends nothing. With little traffic, everything may be copied.
const RESERVE_BYTES: f64 = (640 << 10) as f64;

/// The bytes that may be sent again. It holds what there is beyond the reserve, and when that was so.
#[derive(Default)]
pub struct RetryBudget(Mutex<Option<(f64, Instant)>>);

impl RetryBudget {
    /// Notes that so many `bytes` are sent for the first time.
    pub fn earn(&self, bytes: usize, now: Instant) {
        self.change(now, |_| Some(SHARE * bytes as f64));
    }

    /// Whether so many `bytes` may be sent again. If so, they are paid for. The last may overdraw, so that none is too large.
    pub fn spend(&self, bytes: usize, now: Instant) -> bool {
        self.change(now, |savings| (savings > 0.0).then_some(-(bytes as f64)))
    }

    fn change(&self, now: Instant, by: impl FnOnce(f64) -> Option<f64>) -> bool {
        let mut noted = self.0.lock().expect("no holder panics");
        let (beyond, then) = noted.unwrap_or((0.0, now));
        let beyond = beyond * (-(now - then).div_duration_f64(KEPT_FOR)).exp();
        let change = by(RESERVE_BYTES + beyond);
        *noted = Some((beyond + change.unwrap_or(0.0), now.max(then)));
        change.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a hundred times so many `bytes` a second for a minute, and wants to copy each from `from_s` on. Returns how many it may.
    fn copies(bytes: usize, from_s: u64) -> usize {
        let (budget, start) = (RetryBudget::default(), Instant::now());
        let is_copied = |tick: &u64| {
            let now = start + Duration::from_millis(10 * tick);
            budget.earn(bytes, now);
            *tick >= 100 * from_s && budget.spend(bytes, now)
        };
        (0..6000).filter(is_copied).count()
    }

    #[test]
    fn copies_add_a_tenth_to_a_heavy_load_but_a_whole_second_or_a_light_load_may_be_copied() {
        let heavy = copies(1 << 20, 0);
        assert!((590..=610).contains(&heavy), "{heavy}");
        assert_eq!([copies(1 << 20, 59), copies(500, 0)], [100, 6000]);
    }
}
