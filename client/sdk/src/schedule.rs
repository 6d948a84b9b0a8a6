//! When to wake up. Neither answer depends on what the phone recorded: the operator sees who uploads when.

use std::time::Duration;

#[cfg(unix)]
use rustix::time::{ClockId, clock_gettime};

/// The clock that goes on while the device sleeps.
#[cfg(any(target_os = "linux", target_os = "android"))]
const SINCE_BOOT: ClockId = ClockId::Boottime;
#[cfg(all(unix, not(any(target_os = "linux", target_os = "android"))))]
const SINCE_BOOT: ClockId = ClockId::Monotonic;

pub(crate) const DAY: u64 = 24 * 3600;
const FIRST_RETRY: u64 = 30;
/// A slot stays open for an hour after it ends, or after an outage does, which leaves room for several retries.
pub(crate) const LONGEST_RETRY: u64 = 15 * 60;

/// How long to wait for the next check-in: until a random moment of the next UTC day. Ask again for the next fetch
/// of tokens, so that the two have nothing in common.
#[uniffi::export]
pub fn seconds_until_next_check_in() -> u64 {
    let now = now();
    next_check_in(now) - now
}

pub(crate) fn next_check_in(now: u64) -> u64 {
    (now / DAY + 1) * DAY + random_below(DAY)
}

/// How long to wait after this many check-ins in a row have said to retry. It is random, and doubles from about
/// 30 seconds to at most 15 minutes.
#[uniffi::export]
pub fn seconds_until_retry(failures: u32) -> u64 {
    let most = FIRST_RETRY.saturating_mul(2u64.saturating_pow(failures.saturating_sub(1))).min(LONGEST_RETRY);
    most - random_below(most / 2)
}

/// The phone's clock, in Unix seconds.
#[cfg(all(unix, not(test)))]
pub(crate) fn now() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
}

#[cfg(target_family = "wasm")]
pub(crate) fn now() -> u64 {
    crate::page_clock::Page::wall_time(&crate::web::host::Worker).as_secs()
}

/// It stands at a noon unless it is [set](set_clock), so that no test meets a midnight by chance.
#[cfg(test)]
pub(crate) fn now() -> u64 {
    CLOCK.get().unwrap_or(20_800 * DAY + DAY / 2)
}

/// Since when the device has been on, awake or asleep, by the phone's clock.
#[cfg(unix)]
pub(crate) fn on_since() -> u64 {
    #[cfg(test)]
    if CLOCK.get().is_some() {
        return STARTED.get().min(now());
    }
    now().saturating_sub(clock_gettime(SINCE_BOOT).tv_sec.unsigned_abs())
}

/// How long a pause of `time` takes: no time, on a test's thread whose clock is set.
pub(crate) fn real_length(time: Duration) -> Duration {
    #[cfg(test)]
    if CLOCK.get().is_some() {
        return Duration::ZERO;
    }
    time
}

pub(crate) fn random_below(bound: u64) -> u64 {
    #[cfg(test)]
    if CLOCK.get().is_some() {
        return DICE.with_borrow_mut(|dice| rand::RngExt::random_range(dice, 0..bound));
    }
    let mut bytes = [0; 8];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has randomness");
    u64::from_le_bytes(bytes) % bound
}

#[cfg(test)]
thread_local! {
    static DICE: std::cell::RefCell<rand_chacha::ChaCha8Rng> = std::cell::RefCell::new(rand::SeedableRng::seed_from_u64(0));
    static CLOCK: std::cell::Cell<Option<u64>> = const { std::cell::Cell::new(None) };
    static STARTED: std::cell::Cell<u64> = const { std::cell::Cell::new(u64::MAX) };
}

/// Says when the device was started, for a thread whose clock is [set](set_clock).
#[cfg(test)]
pub(crate) fn set_start(time: u64) {
    STARTED.set(time);
}

/// Stops the clock at `time`, for this thread, whose random moments then follow from a seed.
#[cfg(test)]
pub(crate) fn set_clock(time: u64) {
    CLOCK.set(Some(time));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn check_ins_spread_over_every_hour_of_a_later_day() {
        let today = now() / DAY;
        let times: Vec<_> = (0..2000).map(|_| seconds_until_next_check_in() + now()).collect();
        assert!(times.iter().all(|time| (today + 1..=now() / DAY + 2).contains(&(time / DAY))));
        assert_eq!(times.iter().map(|time| time % DAY / 3600).collect::<BTreeSet<_>>().len(), 24);
    }

    #[test]
    fn warnings_wait_as_long_as_the_manual_says() {
        let wait = |_| {
            let shown = DAY + random_below(DAY);
            let mut check_ins = std::iter::successors(Some(0), |last| Some(next_check_in(*last)));
            (check_ins.find(|time| *time >= shown).unwrap() - shown) as f64 / 3600.0
        };
        let hours: Vec<f64> = (0..1_000_000).map(wait).collect();
        let mean = hours.iter().sum::<f64>() / hours.len() as f64;
        let one_in = hours.len() as f64 / hours.iter().filter(|hours| **hours > 24.0).count() as f64;
        let longest = hours.iter().copied().fold(0.0, f64::max).ceil();
        let claim = format!(
            "{mean:.0} hours on average, over a day for 1 warning in {one_in:.0}, and up to {longest} hours"
        );
        assert!(include_str!("../../../docs/jobs.md").contains(&claim), "docs/jobs.md should say: {claim}");
    }

    #[test]
    fn retries_back_off_to_a_limit() {
        for (failures, most) in [(0, 30), (1, 30), (2, 60), (5, 480), (6, 900), (u32::MAX, 900)] {
            assert!((most / 2..=most).contains(&seconds_until_retry(failures)), "{failures}");
        }
    }
}
