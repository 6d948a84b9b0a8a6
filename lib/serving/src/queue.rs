//! The hellos that wait for one thread, and whether it should take another. No I/O.

use std::{collections::VecDeque, time::Duration};

use crate::lag::{self, Stopwatch};

/// The most that are answered in one turn. They fill the vector lanes many times, and hold up no receipt for long.
const MAX_TOGETHER: usize = 64;
/// Those that may wait. The turns stay so quick that `lag` cannot see them queue.
const MAX_WAITING: usize = 8 * MAX_TOGETHER;
/// More may wait after a stall, but none for longer than this. Otherwise every handshake could be for a caller who has left.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// A thread that is behind with fewer connections than this has been held up, and will catch up.
const CROWD: usize = 192;

/// Places in the thread's table. Those that will miss the next turn are timed.
#[derive(Default)]
pub(crate) struct Queue(VecDeque<(usize, Option<Stopwatch>)>);

impl Queue {
    /// Whether a thread with so many connections `open` should close a new one unanswered, and so finish those that it has
    /// in time. Ask once for each.
    pub fn is_swamped(&self, open: usize) -> bool {
        open >= CROWD && (lag::refuses() || self.is_backed_up() && !lag::is_catching_up())
    }

    pub fn join(&mut self, place: usize) {
        let waited = (self.len() >= MAX_TOGETHER).then(Stopwatch::start);
        self.0.push_back((place, waited));
        lag::note_queue(self.is_backed_up());
    }

    /// Those to answer now, and those whose turn was so long in coming that their callers may have given up.
    pub fn next(&mut self) -> (Vec<usize>, Vec<usize>) {
        // Before any leave, so that a queue which fills up again in every turn never passes for a short one.
        lag::note_queue(self.is_backed_up());
        let (mut in_time, mut too_late) = (Vec::with_capacity(self.len().min(MAX_TOGETHER)), Vec::new());
        while in_time.len() < MAX_TOGETHER
            && let Some((place, waited)) = self.0.pop_front()
        {
            let is_late = waited.is_some_and(|it| it.read() > LONGEST_WAIT);
            if is_late { &mut too_late } else { &mut in_time }.push(place);
        }
        (in_time, too_late)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn is_backed_up(&self) -> bool {
        self.len() >= MAX_WAITING
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    fn queue_of(count: usize) -> Queue {
        let mut queue = Queue::default();
        (0..count).for_each(|place| queue.join(place));
        queue
    }

    #[tokio::test]
    async fn a_long_queue_of_handshakes_swamps_a_thread_however_quick_its_turns() {
        for (callers, swamps) in [(CROWD, false), (513, true), (1000, true)] {
            let mut queue = queue_of(callers);
            lag::tests::look_afresh();
            assert_eq!(queue.is_swamped(callers), swamps);
            while !queue.next().0.is_empty() {}
            assert!(!queue.is_backed_up());
        }
    }

    #[tokio::test]
    async fn a_thread_that_shares_its_core_stays_swamped_while_handshakes_queue() {
        let queue = queue_of(1000);
        lag::tests::look_afresh();
        for _ in 0..3 {
            thread::sleep(2 * lag::STALL.start);
            assert!(queue.is_swamped(CROWD));
        }
    }

    #[tokio::test]
    async fn no_handshake_is_made_for_a_caller_who_has_queued_for_a_second() {
        let mut queue = queue_of(1000);
        queue.next();
        lag::tests::work(Duration::from_millis(1100));
        queue.join(1000);
        assert_eq!(queue.next(), (vec![1000], Vec::from_iter(MAX_TOGETHER..1000)));
    }
}
