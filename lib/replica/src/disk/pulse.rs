//! Seeing from another thread how long the log's writer has been waiting for the disk.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Instant;

use crate::locks::Mutex;

thread_local! {
    static OF_THIS_THREAD: OnceCell<Arc<Pulse>> = const { OnceCell::new() };
}

/// While a thread is busy: when it began, or last finished a sync. So a slow disk is judged by one sync at a time.
#[derive(Default)]
pub(crate) struct Pulse(Mutex<Option<Instant>>);

impl Pulse {
    pub fn follow_this_thread(self: &Arc<Self>) {
        OF_THIS_THREAD.with(|pulse| _ = pulse.set(self.clone()));
    }

    pub fn set_busy(&self, is_busy: bool) {
        *self.0.lock() = is_busy.then(Instant::now);
    }

    pub fn waiting_since(&self) -> Option<Instant> {
        *self.0.lock()
    }
}

/// To be called when a sync has returned.
pub(super) fn beat() {
    OF_THIS_THREAD.with(|pulse| pulse.get().into_iter().for_each(|pulse| pulse.set_busy(true)));
}
