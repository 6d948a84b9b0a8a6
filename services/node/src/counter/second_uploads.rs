//! How often a token's second, different upload of a day came. Each may have been told `saved`, and is not counted.
//!
//! That is a slot's distinct digests less its first uses, both of which a host sees anyway. Several nodes may count one slot, so
//! only the one whose close won adds its figure, and the sum over all nodes has each upload once.

use std::sync::Mutex;

use protocol::{Catalog, Close};

use super::lock;

#[derive(Default)]
pub(super) struct SecondUploads(Mutex<Figures>);

#[derive(Default)]
struct Figures {
    total: u64,
    /// Each with a close of its count, which the log does not show yet.
    undecided: Vec<(Close, u64)>,
}

impl SecondUploads {
    /// Notes that the count which is about to log `close` met so many.
    pub fn note(&self, close: Close, count: u64) {
        lock(&self.0).undecided.extend((count > 0).then_some((close, count)));
    }

    /// Adds the figures of this node's counts that have won, and forgets those that have lost.
    pub fn settle(&self, catalog: &Catalog) {
        let Figures { total, undecided } = &mut *lock(&self.0);
        undecided.retain(|(close, count)| {
            let logged = catalog.closing(&close.key, close.slots.start);
            *total += if logged == Some(close.closing) { *count } else { 0 };
            logged.is_none()
        });
    }

    pub fn total(&self) -> u64 {
        lock(&self.0).total
    }
}
