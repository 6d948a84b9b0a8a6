//! How many uploads a node takes at once, while its commits are slow. No I/O.
//!
//! Each front bounds only its own queue, and all of them wait for one triple's disks. So a node that is behind holds only what it has
//! lately saved in [`WAIT`]. Its uploads then wait about that long, however many fronts there are. See `journal/bounded-overload.md`.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use tokio::time::Instant;

const WAIT: Duration = Duration::from_millis(800);
/// So many may wait however slow the disks are, so that those never run out of work.
const MIN_UPLOADS: usize = 256;
/// The window holds for this long after a round was late or refused. The same crowd would otherwise fill the queue again at once.
const HOLDS_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Window(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    /// When each round in hand began, in that order.
    began: BTreeMap<u64, Instant>,
    uploads: usize,
    /// The uploads of committed rounds, each fading over [`WAIT`], and when they came to that.
    saved: Option<(f64, Instant)>,
    behind: Option<Instant>,
}

/// A round's place in the window, until it is dropped.
pub(super) struct Place<'a> {
    window: &'a Window,
    round: u64,
    uploads: usize,
}

impl Window {
    /// A place for a round of so many `uploads`, if there is room.
    pub fn enter(&self, uploads: usize, now: Instant) -> Option<Place<'_>> {
        let mut counts = self.counts();
        let is_late = counts.began.first_key_value().is_some_and(|(_, began)| now >= *began + WAIT);
        let is_full = (is_late || counts.behind.is_some_and(|then| now < then + HOLDS_FOR))
            && counts.uploads > MIN_UPLOADS.max(counts.saved_lately(now) as usize);
        if is_late || is_full {
            counts.behind = Some(now);
        }
        (!is_full).then(|| {
            let round = counts.began.last_key_value().map_or(0, |(last, _)| last + 1);
            counts.began.insert(round, now);
            counts.uploads += uploads;
            Place { window: self, round, uploads }
        })
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("no holder panics")
    }
}

impl Counts {
    fn saved_lately(&self, now: Instant) -> f64 {
        self.saved.map_or(0.0, |(saved, then)| saved * (-(now - then).div_duration_f64(WAIT)).exp())
    }
}

impl Place<'_> {
    /// Not for a round that needed no commit, which is quick however long the queue.
    pub fn committed(self, now: Instant) {
        let mut counts = self.window.counts();
        counts.saved = Some((counts.saved_lately(now) + self.uploads as f64, now));
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut counts = self.window.counts();
        counts.began.remove(&self.round);
        counts.uploads -= self.uploads;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a minute, rounds of so many `uploads` come every 10 ms. A sync takes all that wait, and lasts `sync_ms` and half a
    /// millisecond for each. Returns how many were saved a second in the last half, and the longest wait then.
    fn offer(uploads: usize, sync_ms: u64) -> (usize, Duration) {
        let (window, start) = (Window::default(), Instant::now());
        let (mut waiting, mut syncing) = (Vec::new(), Vec::<(Place<'_>, Instant)>::new());
        let (mut synced_at, mut saved, mut longest) = (0, 0, Duration::ZERO);
        for ms in (0..60_000).step_by(10) {
            let now = start + Duration::from_millis(ms);
            waiting.extend(window.enter(uploads, now).map(|place| (place, now)));
            if ms >= synced_at {
                for (place, began) in std::mem::replace(&mut syncing, std::mem::take(&mut waiting)) {
                    place.committed(now);
                    if ms >= 30_000 {
                        (saved, longest) = (saved + uploads, longest.max(now - began));
                    }
                }
                synced_at = ms + sync_ms + (syncing.len() * uploads / 2) as u64;
            }
        }
        (saved / 30, longest)
    }

    #[test]
    fn a_storm_keeps_the_disks_busy_and_waits_less_than_phones_do() {
        let (saved, longest) = offer(80, 0);
        assert!(saved > 1800 && longest < Duration::from_millis(1500), "{saved}, {longest:?}");
    }

    #[test]
    fn syncs_that_are_slow_whatever_they_hold_refuse_nobody() {
        let (saved, _) = offer(5, 250);
        assert!(saved >= 490, "{saved}");
    }
}
