//! How busy this replica's cores have lately been with opening uploads. Fronts share out the opening by it.
//!
//! It goes by the clock on the wall, so a core that is slow, shared or taken away counts as busy. Opening does not
//! look at what a phone counted, and the host can time it anyway.

use std::time::{Duration, Instant};

use protocol::service::Busy;

/// Work that ended this long ago counts for about a third.
const MEMORY: Duration = Duration::from_millis(200);

pub(crate) struct Effort {
    cores: usize,
    /// The share of the cores that was in use, as of `noted`.
    share: f32,
    noted: Instant,
}

impl Effort {
    pub fn new(cores: usize, now: Instant) -> Self {
        Self { cores, share: 0.0, noted: now }
    }

    /// One core has worked from `began` until `now`.
    pub fn note(&mut self, began: Instant, now: Instant) {
        self.share = self.share_at(now) + (1.0 - left_after(now - began)) / self.cores as f32;
        self.noted = now;
    }

    pub fn busy(&self, now: Instant) -> Busy {
        Busy::of(self.share_at(now))
    }

    fn share_at(&self, now: Instant) -> f32 {
        self.share * left_after(now - self.noted)
    }
}

fn left_after(time: Duration) -> f32 {
    (-time.div_duration_f32(MEMORY)).exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_settles_at_the_share_of_the_cores_in_use_and_fades_after() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        for (cores, worked_ms, share) in [(1, 10, 1.0), (1, 6, 0.6), (4, 10, 0.25)] {
            let mut effort = Effort::new(cores, start);
            for end in (1..=200).map(|round| start + ms(10 * round)) {
                effort.note(end - ms(worked_ms), end);
            }
            assert!((effort.busy(start + ms(2000)).share() - share).abs() < 0.02);
            assert_eq!(effort.busy(start + ms(4000)).share(), 0.0);
        }
    }
}
