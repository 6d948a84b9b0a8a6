//! Whether phones can reach this front.
//!
//! A slot's grace counts only the time in which phones can get their uploads in, and groups learn that from their
//! fronts. Where phones come through a relay, a healthy front is not enough. A relay reads the log's checkpoint
//! several times a second, at a path of its own, so those reads show that one is up.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

/// A relay asks the fronts in turn. It is enough that one of them has heard from it lately.
const OPEN_FOR: Duration = Duration::from_secs(1);

/// Clones are the same entrance. The default is always open.
#[derive(Clone, Default)]
pub struct Entrance {
    behind_relay: bool,
    relay_heard: Arc<Mutex<Option<Instant>>>,
}

impl Entrance {
    pub fn new(behind_relay: bool) -> Self {
        Self { behind_relay, relay_heard: Arc::default() }
    }

    /// Anyone can claim to be a relay. That only makes slots close on time while the real one is down.
    pub fn hear_relay(&self) {
        *self.relay_heard.lock().expect("no holder panics") = Some(Instant::now());
    }

    pub fn is_open(&self) -> bool {
        let heard = *self.relay_heard.lock().expect("no holder panics");
        !self.behind_relay || heard.is_some_and(|heard| heard.elapsed() < OPEN_FOR)
    }
}
