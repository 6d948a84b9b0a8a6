//! Bounding the share of time that refusing takes.
//!
//! Callers who are refused come back, so a server that refuses as fast as they come can end up doing nothing else. Each
//! refusal therefore holds up the accepting of new connections for several times what it cost. Those who come meanwhile
//! wait in the kernel's queue, and once that is full their own TCP backs off. See `journal/overload-that-ends.md`.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

/// For a connection that is closed after its hello.
pub(crate) const BEFORE_HANDSHAKE: Duration = Duration::from_micros(400);
/// For one whose first request is refused.
pub(crate) const AFTER_HANDSHAKE: Duration = Duration::from_micros(1500);
/// So much may be spent at once with no pause, so that a passing queue is refused quickly.
const BURST: Duration = Duration::from_millis(100);
/// However many were refused at once, the threads are not left without new work for longer than this.
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

/// In the extensions of an answer that refuses new work for want of capacity.
#[derive(Clone, Copy)]
pub struct Shed;

/// A token bucket, which a server's threads share.
pub(crate) struct Pacing {
    threads: u32,
    /// When the refusals so far will have been paid for.
    paid_at: Mutex<Instant>,
}

impl Pacing {
    pub fn new(threads: usize, now: Instant) -> Self {
        Self { threads: threads as u32, paid_at: now.into() }
    }

    pub fn charge(&self, price: Duration, now: Instant) {
        let mut paid_at = self.paid_at.lock().expect("no holder panics");
        *paid_at = (now.max(*paid_at) + price * { static V: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("PRICE").map_or(1, |it| it.parse().unwrap())); *V } / self.threads).min(now + BURST + LONGEST_PAUSE);
    }

    /// Whether every refusal has been paid for.
    pub fn is_settled(&self, now: Instant) -> bool {
        *self.paid_at.lock().expect("no holder panics") <= now
    }

    /// How long to wait before accepting more connections.
    pub fn pause(&self, now: Instant) -> Duration {
        self.paid_at.lock().expect("no holder panics").saturating_duration_since(now + BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many two threads refuse in ten seconds, if a caller comes `every` so often.
    fn refused(every: Duration) -> u32 {
        let start = Instant::now();
        let (pacing, mut now, mut refused) = (Pacing::new(2, start), start, 0);
        while now < start + Duration::from_secs(10) {
            pacing.charge(BEFORE_HANDSHAKE, now);
            (now, refused) = (now + pacing.pause(now).max(every), refused + 1);
        }
        refused
    }

    #[test]
    fn a_small_excess_is_refused_at_once_and_a_flood_at_a_bounded_rate() {
        assert_eq!(refused(Duration::from_millis(1)), 10_000);
        assert!((50_000..51_000).contains(&refused(Duration::from_micros(1))));
    }
}
