//! Hedging less when hedges do not help. No I/O.
//!
//! If the front's own machine or line is what is slow, every node seems late, and each copy of a batch slows the others further.
//! It shows in that the first call still wins. So such a call lengthens the wait before the next hedges, as a needless
//! retransmission does in TCP (RFC 4015). A node that has failed wins nothing, and lengthens nothing. See `journal/hedges-in-vain.md`.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use super::PATIENCE;

/// Under steady delays, about one batch in this time is then hedged in vain.
const HALF_LIFE: Duration = Duration::from_secs(2);

/// The least wait before a hedge, and when it was so long.
#[derive(Default)]
pub(super) struct Caution(Mutex<Option<(Duration, Instant)>>);

impl Caution {
    pub fn least_wait(&self, now: Instant) -> Duration {
        let noted = *self.0.lock().expect("no holder panics");
        noted.map_or(Duration::ZERO, |(wait, then)| {
            wait.mul_f64((-(now - then).div_duration_f64(HALF_LIFE)).exp2())
        })
    }

    /// A call that was hedged after it had been `given` so long has answered first. One stall, however long, at most doubles the wait.
    /// Lasting overload can end hedging altogether.
    pub fn note_hedge_in_vain(&self, asked: Instant, given: Duration, now: Instant) {
        let wait = (now - asked).min(2 * given).min(PATIENCE).max(self.least_wait(now));
        *self.0.lock().expect("no holder panics") = Some((wait, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_at_most_doubles_the_wait_and_is_soon_forgotten() {
        let (caution, start) = (Caution::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        for asked in [0, 10, 20] {
            caution.note_hedge_in_vain(at(asked), Duration::from_millis(80), at(1000));
        }
        assert_eq!([1000, 3000, 5000].map(|ms| caution.least_wait(at(ms)).as_millis()), [160, 80, 40]);
        caution.note_hedge_in_vain(at(5000), PATIENCE, at(9000));
        assert_eq!(caution.least_wait(at(9000)), PATIENCE);
    }
}
