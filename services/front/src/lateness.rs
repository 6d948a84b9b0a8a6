//! How late a replica would answer a batch that was sent now, judged by its last ones. No I/O.
//!
//! Opening is most of a group's work, and any replica can do it. The leader does it for the least, but when it is
//! late a follower is quicker. So a group can use all its machines, and a leader on a slow one is left with little
//! but ordering. See `journal/retired/relieving-the-leader.md`.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

/// Left alone, a replica is taken to make up a millisecond in this many. So one that was very late is seldom tried.
const CATCHES_UP_IN: u32 = 4;
/// The quickest answer is taken to have been a millisecond slower after this many, in case the network has changed.
const AGES_IN: u32 = 1000;

/// One replica's recent answers.
#[derive(Default)]
pub struct Timings {
    last: Option<Answer>,
    quickest: Option<Answer>,
    /// Oldest first.
    unanswered: VecDeque<Weak<Instant>>,
}

#[derive(Clone, Copy)]
struct Answer {
    took: Duration,
    came: Instant,
}

/// When a batch was sent. It counts as unanswered until this is dropped.
pub struct Asked(Arc<Instant>);

impl Timings {
    pub fn ask(&mut self, now: Instant) -> Asked {
        let asked = Arc::new(now);
        self.unanswered.retain(|asked| asked.strong_count() > 0);
        self.unanswered.push_back(Arc::downgrade(&asked));
        Asked(asked)
    }

    pub fn answered(&mut self, asked: Asked, now: Instant) {
        let answer = Answer { took: now - *asked.0, came: now };
        self.last = Some(answer);
        if self.quickest(now).is_none_or(|quickest| answer.took <= quickest) {
            self.quickest = Some(answer);
        }
    }

    /// How long an answer takes when there is no queue: the distance, the disks and the opening itself.
    pub fn quickest(&self, now: Instant) -> Option<Duration> {
        self.quickest.map(|Answer { took, came }| took + (now - came) / AGES_IN)
    }

    /// When the last answer came, and how long it had taken.
    pub fn last(&self) -> Option<(Instant, Duration)> {
        self.last.map(|Answer { took, came }| (came, took))
    }

    /// How much longer than `usual` it would take.
    pub fn late_by(&self, usual: Duration, now: Instant) -> Duration {
        let last = self.last.map(|Answer { took, came }| took.saturating_sub((now - came) / CATCHES_UP_IN));
        last.max(self.oldest_wait(now)).unwrap_or_default().saturating_sub(usual)
    }

    /// The same, if it is not taken to have caught up until it shows that.
    pub fn last_late_by(&self, usual: Duration, now: Instant) -> Duration {
        self.last.map(|it| it.took).max(self.oldest_wait(now)).unwrap_or_default().saturating_sub(usual)
    }

    /// How long the oldest of its unanswered batches has waited.
    pub fn oldest_wait(&self, now: Instant) -> Option<Duration> {
        self.unanswered.iter().find_map(Weak::upgrade).map(|asked| now - *asked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: fn(u64) -> Duration = Duration::from_millis;

    #[test]
    fn a_batch_makes_its_replica_late_while_it_waits_and_for_a_while_after() {
        let (start, mut timings) = (Instant::now(), Timings::default());
        let asked = timings.ask(start);
        let given_up = timings.ask(start);
        assert_eq!([5, 50].map(|at| timings.late_by(MS(10), start + MS(at))), [0, 40].map(MS));
        timings.answered(asked, start + MS(110));
        drop(given_up);
        assert_eq!([110, 310, 510].map(|at| timings.late_by(MS(10), start + MS(at))), [100, 50, 0].map(MS));
    }

    #[test]
    fn a_replica_that_has_moved_away_is_not_late_for_good() {
        let (start, mut timings) = (Instant::now(), Timings::default());
        let mut answer = |at, took| {
            let asked = timings.ask(start + MS(at) - MS(took));
            timings.answered(asked, start + MS(at));
            timings.quickest(start + MS(at))
        };
        let quickest = [answer(1000, 5), answer(11_000, 65), answer(91_000, 65)];
        assert_eq!(quickest, [5, 15, 65].map(MS).map(Some));
    }
}
