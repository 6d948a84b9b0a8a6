//! Whether a server may accept more connections now. No I/O.
//!
//! A phone is silent between its view and its upload, so a server that looks idle may already have promised all its time.
//! Two things therefore hold up accepting. See `journal/overload-that-ends.md`.
//!
//! - **A window** bounds the callers that are under way. At the cap on connections, new ones would push out those that
//!   have been silent longest, which are the phones that are just about to upload.
//! - **Each refusal** is paid for with a pause of many times its cost. Callers who are refused come back, so a server that
//!   refuses as fast as they come can end up doing nothing else.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::{Duration, Instant},
};

/// A caller is under way from its first request until it leaves, or is this old. That outlasts a phone's pause. Neither
/// callers who stay nor slow answers can therefore keep the window shut.
const UNDER_WAY_FOR: Duration = Duration::from_secs(4);
/// Callers that come within this time of each other grow old together.
const GENERATION: Duration = Duration::from_millis(250);
/// What one thread pays for refusing a connection's first request.
const REFUSAL: Duration = Duration::from_micros(1500);
/// So much may be spent at once with no pause, so that a passing queue is refused quickly.
const BURST: Duration = Duration::from_millis(100);
/// However many were refused at once, the threads are not left without new work for longer than this.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// A queue that has not been empty for this long is an overload, and not what a stall has left.
const STANDING: Duration = Duration::from_millis(500);
/// The overload is over when the queue has not stood for this long.
const CALM: Duration = Duration::from_secs(2);

/// In the extensions of an answer that refuses new work for want of capacity.
#[derive(Clone, Copy)]
pub struct Shed;

/// A server's threads share it.
pub(crate) struct Admission {
    cap: usize,
    threads: u32,
    state: Mutex<State>,
}

struct State {
    /// When each began, oldest first. Its callers that are under way hold a clone.
    generations: VecDeque<(Instant, Arc<()>)>,
    /// When the refusals so far will have been paid for.
    paid_at: Instant,
    queued_since: Option<Instant>,
    overloaded_until: Instant,
}

/// A connection's place in the window.
#[derive(Clone)]
pub(crate) struct Ticket {
    generation: Weak<()>,
    place: Option<Arc<()>>,
}

impl Admission {
    /// For a server that may have `cap` connections.
    pub fn new(cap: usize, threads: usize, now: Instant) -> Self {
        let generations = [(now, Arc::default())].into();
        let state = State { generations, paid_at: now, queued_since: None, overloaded_until: now };
        Self { cap, threads: threads as u32, state: state.into() }
    }

    /// How many connections one thread may take now. To ask is to say that some may be queued.
    pub fn room(&self, now: Instant) -> usize {
        let mut state = self.state();
        if now >= *state.queued_since.get_or_insert(now) + STANDING {
            state.overloaded_until = now + CALM;
        }
        state.generations.retain(|(began, _)| now < *began + UNDER_WAY_FOR);
        if state.generations.back().is_none_or(|(began, _)| now >= *began + GENERATION) {
            state.generations.push_back((now, Arc::default()));
        }
        let under_way: usize =
            state.generations.iter().map(|(_, callers)| Arc::strong_count(callers) - 1).sum();
        // Connections begin to make way within a sixteenth of the cap. Another sixteenth is for those that shake hands.
        let is_open = under_way < self.cap - self.cap / 8 && state.paid_at <= now + BURST;
        if is_open { self.cap.div_ceil(32) } else { 0 }
    }

    /// For connections that have just been taken.
    pub fn ticket(&self) -> Ticket {
        let generation = self.state().generations.back().map(|(_, callers)| Arc::downgrade(callers));
        Ticket { generation: generation.unwrap_or_default(), place: None }
    }

    pub fn note_refusal(&self, now: Instant) {
        let mut state = self.state();
        state.paid_at = (now.max(state.paid_at) + REFUSAL / self.threads).min(now + BURST + LONGEST_PAUSE);
    }

    pub fn note_empty_queue(&self) {
        self.state().queued_since = None;
    }

    /// Whether callers have lately come faster than they were taken.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.state().overloaded_until
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl Ticket {
    /// Counts the caller as under way. One that only connects takes no place, since that costs a stranger nothing.
    pub fn redeem(&mut self) {
        self.place = self.place.take().or_else(|| self.generation.upgrade());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// How many two threads refuse in ten seconds, if so many callers come in each millisecond.
    fn refused(each_ms: u32) -> u32 {
        let start = Instant::now();
        let (admission, mut refused) = (Admission::new(1000, 2, start), 0);
        for now in (0..10_000 * each_ms).map(|caller| start + caller * MS / each_ms) {
            if admission.room(now) > 0 {
                admission.note_refusal(now);
                refused += 1;
            }
        }
        refused
    }

    #[test]
    fn a_small_excess_is_refused_at_once_and_a_flood_at_a_bounded_rate() {
        assert_eq!(refused(1), 10_000);
        assert!((13_000..14_000).contains(&refused(50)));
    }

    #[test]
    fn only_young_callers_that_have_made_a_request_fill_the_window() {
        let now = Instant::now();
        let admission = Admission::new(80, 1, now);
        let mut tickets = vec![admission.ticket(); 71];
        assert!(admission.room(now) > 0);
        tickets.iter_mut().for_each(Ticket::redeem);
        assert_eq!(admission.room(now + UNDER_WAY_FOR - MS), 0);
        assert!(admission.room(now + UNDER_WAY_FOR) > 0);
    }

    #[test]
    fn a_queue_that_stands_is_an_overload_and_one_that_a_stall_has_left_is_not() {
        let start = Instant::now();
        let (admission, at) = (Admission::new(1000, 1, start), |ms: u32| start + ms * MS);
        let looks = |ms| {
            admission.room(at(ms));
            admission.is_overloaded(at(ms))
        };
        assert_eq!([5000, 5400].map(looks), [false; 2]);
        admission.note_empty_queue();
        assert_eq!([5600, 6100].map(looks), [false, true]);
        admission.note_empty_queue();
        assert!(admission.is_overloaded(at(7000)) && !admission.is_overloaded(at(6100) + CALM));
    }
}
