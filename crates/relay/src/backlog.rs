//! Whether the fronts keep up with the uploads.
//!
//! A front sheds load by refusing views, which is cheap and comes before the phone has sealed anything. Here the views
//! are the relay's, so it must refuse them in the fronts' place. See `journal/oblivious-http.md`.

use std::{
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

/// This many may wait however slow the fronts are, so that they never run out of work.
const LONG_QUEUE: usize = 2048;
/// How much longer than the quickest an answer may take, before it has plainly stood in a queue.
const LATE_BY: Duration = Duration::from_millis(50);
/// The way to the fronts may change.
const QUICKEST_KEPT_FOR: Duration = Duration::from_secs(60);

/// The uploads that are at the fronts, or on their way.
#[derive(Default)]
pub(crate) struct Backlog(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    waiting: usize,
    /// When the newest upload that has been answered was sent.
    answered_up_to: Option<Instant>,
    /// The shortest wait of late, which is mostly distance, and when it ended.
    quickest: Option<(Duration, Instant)>,
}

/// One upload's place in the backlog, until it is dropped.
pub(crate) struct Waiting<'a> {
    backlog: &'a Backlog,
    sent: Instant,
}

impl Backlog {
    pub fn join(&self, now: Instant) -> Waiting<'_> {
        self.counts().waiting += 1;
        Waiting { backlog: self, sent: now }
    }

    /// Whether many uploads wait, and none gets through in good time. One group that is down holds up only its own.
    pub fn is_long(&self, now: Instant) -> bool {
        let Counts { waiting, answered_up_to, quickest } = *self.counts();
        let is_late = |(sent, (quickest, _))| now > sent + quickest + LATE_BY;
        waiting > LONG_QUEUE && answered_up_to.zip(quickest).is_none_or(is_late)
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("no holder panics")
    }
}

impl Waiting<'_> {
    /// Not for a refusal, which is quick however long the queue.
    pub fn answered(self, now: Instant) {
        let (mut counts, wait) = (self.backlog.counts(), now - self.sent);
        counts.answered_up_to = counts.answered_up_to.max(Some(self.sent));
        if counts.quickest.is_none_or(|(quickest, at)| wait <= quickest || now > at + QUICKEST_KEPT_FOR) {
            counts.quickest = Some((wait, now));
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.backlog.counts().waiting -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_that_holds_up_every_upload_is_long() {
        let (backlog, start) = (Backlog::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        // The fronts are far away, and that is no queue.
        backlog.join(at(0)).answered(at(300));
        let mut stuck: Vec<_> = (0..=LONG_QUEUE).map(|_| backlog.join(at(10))).collect();
        assert!(!backlog.is_long(at(310)));
        assert!(backlog.is_long(at(1000)));

        // Some get past those that are stuck.
        backlog.join(at(700)).answered(at(1000));
        assert!(!backlog.is_long(at(1010)));
        drop(backlog.join(at(1900)));
        assert!(backlog.is_long(at(2000)));
        stuck.pop();
        assert!(!backlog.is_long(at(2000)));
    }
}
