//! Stopping an upload as soon as the user asks, before that has been written.
//!
//! An opt-out, or turning domains off, waits for the phone, which a check-in holds while it counts and seals. The upload
//! that this step returns must not leave.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// Counts the calls by which the user has withdrawn consent.
#[derive(Default)]
pub(crate) struct Withdrawals {
    begun: AtomicU64,
    ended: AtomicU64,
}

/// One such call. Dropping it ends it.
pub(crate) struct Withdrawal<'a>(&'a Withdrawals);

impl Withdrawals {
    pub fn begin(&self) -> Withdrawal<'_> {
        self.begun.fetch_add(1, SeqCst);
        Withdrawal(self)
    }

    /// How many have begun.
    pub fn count(&self) -> u64 {
        self.begun.load(SeqCst)
    }

    /// Returns a test of whether any has been under way at some time since this call.
    pub fn watch(&self) -> impl Fn() -> bool {
        let ended = self.ended.load(SeqCst);
        move || self.begun.load(SeqCst) != ended
    }
}

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        self.0.ended.fetch_add(1, SeqCst);
    }
}
