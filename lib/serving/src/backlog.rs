//! Load shedding: whether the next servers keep up with the uploads that this one passes on.
//!
//! Load is shed by refusing views, which is cheap and comes before the phone has sealed anything. A front does that
//! when its groups are behind, and a relay, which makes views itself, when its fronts are.
//!
//! The queue is bounded in time, as in CoDel (RFC 8289). A stall leaves a queue that drains by itself, and overload one
//! that stands, so views are refused only once uploads have been late for a while. See `journal/stalls.md`.
//!
//! Slow disks make uploads late too, but refusing some would not speed up the rest: one sync commits all that wait for
//! it. The two look different. A queue is served steadily, while slow commits answer in bursts with silence between. So
//! an upload is late only once it has waited for several such silences. See `journal/retired/slow-disks.md`.

use std::{
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use crate::lag::STALL;

/// This many may wait however slow the next servers are, so that they never run out of work.
const MIN_QUEUE: usize = 2048;
/// How much longer than the quickest an answer may take, before it has plainly stood in a queue.
const LATE_BY: Duration = Duration::from_millis(50);
/// How many commits an upload may wait for without having stood in a queue. It needs the one under way and its own,
/// and a replica's log now and then adds syncs of its own.
const COMMITS_PER_UPLOAD: u32 = 4;
/// How long uploads may be late before views are refused. At half the capacity, a stall of 200 ms takes as long
/// again to work off, and this leaves some slack.
const PATIENCE: Duration = Duration::from_millis(600);
/// A queue that comes back this soon after views were refused is the same overload, and gets no patience.
const RELAPSE: Duration = Duration::from_secs(1);
/// A queue that stands holds only what was answered in about this time, so that it serves phones that still wait.
const STANDING_FOR: Duration = Duration::from_secs(1);
/// But it has room for those that read their views before the first was refused.
const MIN_STANDING_QUEUE: usize = 2 * MIN_QUEUE;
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
    /// The longest recent silence that distance does not explain, and when it ended. It is taken for a commit's length.
    slowest_commit: Option<(Duration, Instant)>,
    /// When the present queue was first seen.
    queued_since: Option<Instant>,
    refused: Option<Instant>,
    /// The uploads that had been answered by `last_answer`, each fading over [`STANDING_FOR`].
    answered: f64,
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
        // Servers that are overloaded go on answering.
        let may_be_stalled =
            |since| counts.last_answer.is_some_and(|last| last <= since && now < last + STALL.end);
        let stands = |since| now >= since + PATIENCE && !may_be_stalled(since);
        let refuses = counts.queued_since.is_some_and(|since| is_relapse || stands(since));
        if refuses {
            counts.refused = Some(now);
        }
        refuses
    }

    /// Whether even an upload should be refused now. Retries read no view, and nothing else keeps them from lengthening the queue.
    pub fn is_full(&self, now: Instant) -> bool {
        let counts = self.counts();
        let is_long = counts.waiting > MIN_STANDING_QUEUE.max(counts.answered_lately(now) as usize);
        drop(counts);
        is_long && self.refuses(now)
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("no holder panics")
    }
}

impl Counts {
    /// Whether many uploads wait, and none gets through in good time. One group that is down holds up only its own.
    fn has_queue(&self, now: Instant) -> bool {
        let allowance = LATE_BY.max(COMMITS_PER_UPLOAD * self.commit_length(now));
        let is_late = |(sent, (quickest, _))| now > sent + quickest + allowance;
        self.waiting > MIN_QUEUE && self.answered_up_to.zip(self.quickest).is_none_or(is_late)
    }

    fn answered_lately(&self, now: Instant) -> f64 {
        let passed = self.last_answer.map_or(Duration::ZERO, |last| now - last);
        self.answered * (-passed.div_duration_f64(STANDING_FOR)).exp()
    }

    /// A slow commit is forgotten once the uploads that it could have held up are due.
    fn commit_length(&self, now: Instant) -> Duration {
        let recent =
            self.slowest_commit.filter(|(length, ended)| now < *ended + COMMITS_PER_UPLOAD * *length);
        recent.map_or(Duration::ZERO, |(length, _)| length)
    }
}

impl Place<'_> {
    /// Notes their receipts. Not for a refusal, which is quick however long the queue.
    ///
    /// Returns for how long they had waited with no answer coming for anyone: see [`expect_burst`](crate::expect_burst).
    pub fn answered(self, now: Instant) -> Duration {
        let (mut counts, wait) = (self.backlog.counts(), now - self.sent);
        counts.answered_up_to = counts.answered_up_to.max(Some(self.sent));
        let standing =
            counts.quickest.filter(|(quickest, at)| *quickest < wait && now <= *at + QUICKEST_KEPT_FOR);
        let (quickest, _) = *counts.quickest.insert(standing.unwrap_or((wait, now)));
        counts.answered = counts.answered_lately(now) + self.uploads as f64;
        let last_answer = counts.last_answer.replace(now).unwrap_or(now);
        let silence = wait.min(now.saturating_duration_since(last_answer));
        // Half will do to replace it, or one long commit would outlive the like ones that follow, and leave none.
        let commit = silence.min(wait - quickest);
        if 2 * commit >= counts.commit_length(now) {
            counts.slowest_commit = Some((commit, now));
        }
        silence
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
            assert_eq!(offer(rate, 2 * rate, |ms| (1000..2000).contains(&ms)).0, 0.0);
        }
    }

    #[test]
    fn under_overload_only_the_excess_is_refused_and_the_wait_comes_back_down() {
        let (refused, longest) = offer(100, 50, |_| false);
        assert!((0.45..=0.5).contains(&refused) && longest < 3 * LATE_BY, "{refused}, {longest:?}");
    }

    #[test]
    fn retries_at_twice_the_capacity_wait_about_a_second_and_keep_the_servers_busy() {
        let (backlog, start) = (Backlog::default(), Instant::now());
        let (mut queue, mut longest) = (VecDeque::new(), Duration::ZERO);
        for now in (0..20_000).map(|ms| start + Duration::from_millis(ms)) {
            queue.extend((0..16).filter(|_| !backlog.is_full(now)).map(|_| backlog.join(1, now)));
            for place in queue.drain(..8) {
                longest = longest.max(now - place.sent);
                place.answered(now);
            }
        }
        assert!(longest < Duration::from_millis(1200), "{longest:?}");
    }

    /// Offers 3 check-ins a millisecond for 20 s. After the first second each commit takes `sync_ms`, and holds at most
    /// `most` of the uploads that were there when it began. Returns how many were refused.
    fn refused_with_slow_disks(sync_ms: u64, most: usize) -> usize {
        let (backlog, start) = (Backlog::default(), Instant::now());
        let (mut queue, mut syncing, mut refused) = (VecDeque::new(), Vec::<Place>::new(), 0);
        for ms in 0..20_000 {
            let now = start + Duration::from_millis(ms);
            for _ in 0..3 {
                match backlog.refuses(now) {
                    true => refused += 1,
                    false => queue.push_back(backlog.join(1, now)),
                }
            }
            if ms <= 1000 || (ms - 1000) % sync_ms == 0 {
                syncing.drain(..).for_each(|place| _ = place.answered(now));
                syncing.extend(queue.drain(..most.min(queue.len())));
            }
        }
        refused
    }

    #[test]
    fn slow_commits_refuse_nobody_as_long_as_each_takes_all_who_wait() {
        assert_eq!([150, 450, 1000].map(|sync_ms| refused_with_slow_disks(sync_ms, usize::MAX)), [0; 3]);
    }

    #[test]
    fn a_queue_behind_slow_commits_is_still_shed() {
        // They take half of the 57,000 that come.
        let refused = refused_with_slow_disks(450, 675);
        assert!((24_000..28_500).contains(&refused), "{refused}");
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
