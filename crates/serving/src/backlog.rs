//! Load shedding: whether the next servers keep up with the uploads that this one passes on.
//!
//! Load is shed by refusing views, which is cheap and comes before the phone has sealed anything. A front does that
//! when its groups are behind, and a relay, which makes views itself, when its fronts are.
//!
//! The queue is bounded in time, as in CoDel (RFC 8289). A stall leaves a queue that drains by itself, and overload one
//! that stands, so views are refused only once uploads have been late for a while. See `journal/stalls.md`.

use std::{
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

/// This many may wait however slow the next servers are, so that they never run out of work.
const MIN_QUEUE: usize = 2048;
/// How much longer than the quickest an answer may take, before it has plainly stood in a queue.
const LATE_BY: Duration = Duration::from_millis(50);
/// How long uploads may be late before views are refused. At half the capacity, a stall of 200 ms takes as long
/// again to work off, and this leaves some slack.
const PATIENCE: Duration = Duration::from_millis(600);
/// A queue that comes back this soon after views were refused is the same overload, and gets no patience.
const RELAPSE: Duration = Duration::from_secs(1);
/// The way to them may change.
const QUICKEST_KEPT_FOR: Duration = Duration::from_secs(60);

/// The uploads that have been passed on, and have no answer yet.
#[derive(Default)]
pub struct Backlog(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    waiting: usize,
    /// When the newest upload that has been answered was sent.
    answered_up_to: Option<Instant>,
    /// When that answer, or a later one, came.
    last_answer: Option<Instant>,
    /// The shortest wait of late, which is mostly distance, and when it ended.
    quickest: Option<(Duration, Instant)>,
    /// When the present queue was first seen.
    queued_since: Option<Instant>,
    refused: Option<Instant>,
}

/// Some uploads' place in the backlog, until it is dropped.
pub struct Place<'a> {
    backlog: &'a Backlog,
    uploads: usize,
    sent: Instant,
}

impl Backlog {
    /// Notes that so many uploads are passed on at `now`.
    pub fn join(&self, uploads: usize, now: Instant) -> Place<'_> {
        self.counts().waiting += uploads;
        Place { backlog: self, uploads, sent: now }
    }

    /// Whether a view should be refused now.
    pub fn refuses(&self, now: Instant) -> bool {
        let mut counts = self.counts();
        counts.queued_since = counts.has_queue(now).then(|| counts.queued_since.unwrap_or(now));
        let is_relapse = counts.refused.is_some_and(|refused| now < refused + RELAPSE);
        let refuses = counts.queued_since.is_some_and(|since| is_relapse || now >= since + PATIENCE);
        if refuses {
            counts.refused = Some(now);
        }
        refuses
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("no holder panics")
    }
}

impl Counts {
    /// Whether many uploads wait, and none gets through in good time. One group that is down holds up only its own.
    fn has_queue(&self, now: Instant) -> bool {
        let is_late = |(sent, (quickest, _))| now > sent + quickest + LATE_BY;
        self.waiting > MIN_QUEUE && self.answered_up_to.zip(self.quickest).is_none_or(is_late)
    }
}

impl Place<'_> {
    /// Notes their receipts. Not for a refusal, which is quick however long the queue.
    ///
    /// Returns for how long they had waited with no answer coming for anyone: see [`expect_burst`](crate::expect_burst).
    pub fn answered(self, now: Instant) -> Duration {
        let (mut counts, wait) = (self.backlog.counts(), now - self.sent);
        counts.answered_up_to = counts.answered_up_to.max(Some(self.sent));
        if counts.quickest.is_none_or(|(quickest, at)| wait <= quickest || now > at + QUICKEST_KEPT_FOR) {
            counts.quickest = Some((wait, now));
        }
        counts
            .last_answer
            .replace(now)
            .map_or(Duration::ZERO, |last| wait.min(now.saturating_duration_since(last)))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.backlog.counts().waiting -= self.uploads;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Offers `rate` check-ins in each of 5,000 ms to a group that counts `capacity` in each, unless it has `stalled`.
    /// Returns the share of them that were refused, and the longest wait of the last second.
    fn offer(rate: usize, capacity: usize, stalled: impl Fn(u64) -> bool) -> (f64, Duration) {
        let (backlog, start) = (Backlog::default(), Instant::now());
        let (mut queue, mut refused, mut longest) = (VecDeque::new(), 0, Duration::ZERO);
        for ms in 0..5000 {
            let now = start + Duration::from_millis(ms);
            for _ in 0..rate {
                match backlog.refuses(now) {
                    true => refused += 1,
                    false => queue.push_back(backlog.join(1, now)),
                }
            }
            let counted = if stalled(ms) { 0 } else { capacity.min(queue.len()) };
            for place in queue.drain(..counted) {
                longest = if ms < 4000 { Duration::ZERO } else { longest.max(now - place.sent) };
                place.answered(now);
            }
        }
        (f64::from(refused) / (5000 * rate) as f64, longest)
    }

    #[test]
    fn a_stall_at_half_the_capacity_refuses_nobody_at_any_rate() {
        for rate in [3, 15, 200] {
            let twice = |ms| (1000..1200).contains(&ms) || (3000..3200).contains(&ms);
            assert_eq!(offer(rate, 2 * rate, twice).0, 0.0);
        }
    }

    #[test]
    fn under_overload_only_the_excess_is_refused_and_the_wait_comes_back_down() {
        let (refused, longest) = offer(100, 50, |_| false);
        assert!((0.45..=0.5).contains(&refused) && longest < 3 * LATE_BY, "{refused}, {longest:?}");
    }

    #[test]
    fn a_silence_is_neither_a_lull_nor_a_long_queue() {
        let (backlog, start) = (Backlog::default(), Instant::now());
        let silence = |sent, answered| {
            let [sent, answered] = [sent, answered].map(|ms| start + Duration::from_millis(ms));
            backlog.join(1, sent).answered(answered).as_millis()
        };
        silence(0, 10);
        assert_eq!([silence(1000, 1010), silence(1020, 1220), silence(1040, 1225)], [10, 200, 5]);
    }

    #[test]
    fn only_a_queue_that_holds_up_every_upload_counts() {
        let (backlog, start) = (Backlog::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        let has_queue = |ms| backlog.counts().has_queue(at(ms));
        // The fronts are far away, and that is no queue.
        backlog.join(1, at(0)).answered(at(300));
        let (_stuck, one_more) = (backlog.join(MIN_QUEUE, at(10)), backlog.join(1, at(10)));
        assert!(!has_queue(310));
        assert!(has_queue(1000));

        // Some get past those that are stuck.
        backlog.join(1, at(700)).answered(at(1000));
        assert!(!has_queue(1010));
        drop(backlog.join(1, at(1900)));
        assert!(has_queue(2000));
        drop(one_more);
        assert!(!has_queue(2000));
    }
}
