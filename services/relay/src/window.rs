//! Not sending a front the bundles that it would refuse. No I/O.
//!
//! A front refuses a bundle only after it has read it. If its line is what is full, that takes room from those that it could pass on.
//! So after a refusal, a new bundle leaves only in the place of one that has been answered. See `journal/hedges-in-vain.md`.

use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use tokio::time::Instant;

/// After this, the front is tried with more again.
const NARROW_FOR: Duration = Duration::from_secs(1);

/// The uploads that are on their way by one route.
#[derive(Default)]
pub(crate) struct Window(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    on_the_way: usize,
    /// How many there may be, and until when.
    most: Option<(usize, Instant)>,
}

/// A bundle's place in the window, until it is dropped.
pub(crate) struct Place<'a> {
    window: &'a Window,
    uploads: usize,
}

impl Window {
    /// A place for so many `uploads`, if there is room. There always is for one bundle.
    pub fn enter(&self, uploads: usize, now: Instant) -> Option<Place<'_>> {
        let mut counts = self.counts();
        let is_full = counts.most.is_some_and(|(most, until)| now < until && counts.on_the_way > most);
        (!is_full).then(|| {
            counts.on_the_way += uploads;
            Place { window: self, uploads }
        })
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("no holder panics")
    }
}

impl Place<'_> {
    /// The front has refused this bundle for want of room.
    pub fn was_one_too_many(&self, now: Instant) {
        let mut counts = self.window.counts();
        // Room for a bundle as large comes when this one and one other have left.
        counts.most = Some((counts.on_the_way.saturating_sub(2 * self.uploads), now + NARROW_FOR));
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.window.counts().on_the_way -= self.uploads;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Each millisecond for ten seconds, so many bundles come for a front that holds 50 and answers one. Returns how many it answered,
    /// and how many it refused.
    fn offer(each_ms: usize) -> (usize, usize) {
        let (window, start) = (Window::default(), Instant::now());
        let (mut held, mut answered, mut refused) = (VecDeque::new(), 0, 0);
        for now in (0..10_000).map(|ms| start + Duration::from_millis(ms)) {
            for place in (0..each_ms).filter_map(|_| window.enter(100, now)) {
                if held.len() < 50 {
                    held.push_back(place);
                } else {
                    place.was_one_too_many(now);
                    refused += 1;
                }
            }
            answered += usize::from(held.pop_front().is_some());
        }
        (answered, refused)
    }

    #[test]
    fn a_full_front_is_kept_busy_and_sent_one_bundle_too_many_a_second() {
        assert_eq!([offer(1), offer(3)], [(10_000, 0), (10_000, 10)]);
    }

    #[test]
    fn a_front_that_others_have_filled_is_still_tried_with_one_bundle_at_a_time() {
        let (window, now) = (Window::default(), Instant::now());
        window.enter(100, now).unwrap().was_one_too_many(now);
        let first = window.enter(100, now);
        assert!(first.is_some() && window.enter(1, now).is_none());
        assert!(window.enter(1, now + NARROW_FOR).is_some());
    }
}
