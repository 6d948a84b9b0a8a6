//! Finding out from those who heard a group's answers that it has been rolled back.
//!
//! Within one generation Raft loses nothing. So it is enough to remember how far each earlier one had got when a
//! cold start inherited it.

use std::collections::VecDeque;

use protocol::service::Bookmark;
use serde::{Deserialize, Serialize};

use super::State;

/// A bookmark that was not shown for this many cold starts is taken for a loss.
const MAX_PAST_GENERATIONS: usize = 256;

/// It always encodes to the same size, so that two checkpoints of the same uploads can be seen to be alike.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct History {
    now: Bookmark,
    /// The last bookmark of each earlier generation that is no cause for doubt, oldest first.
    past: VecDeque<Bookmark>,
}

impl State {
    /// Where the group's history has got to.
    pub fn bookmark(&self) -> Bookmark {
        self.history.now
    }

    /// Whether all that was acknowledged up to `shown` is still counted, or has been doubted already.
    pub fn accounts_for(&self, shown: Bookmark) -> bool {
        let covers = |end: &Bookmark| end.generation == shown.generation && end.batches >= shown.batches;
        shown.generation == self.history.now.generation || self.history.past.iter().any(covers)
    }

    /// A generation causes doubt once, however many of its bookmarks are shown. A forged one causes doubt too,
    /// which gives the operator nothing: he can already log that any slot is lost.
    pub(super) fn compare_with_bookmark(&mut self, shown: Bookmark) {
        if !self.accounts_for(shown) {
            self.history.remember(Bookmark { batches: u64::MAX, ..shown });
            // So that a rollback to before this doubt is noticed in its turn.
            self.history.step();
            self.doubt_keys();
        }
    }
}

impl Default for History {
    fn default() -> Self {
        Self { now: Bookmark::default(), past: [Bookmark::default(); MAX_PAST_GENERATIONS].into() }
    }
}

impl History {
    pub fn step(&mut self) {
        self.now.batches += 1;
    }

    pub fn begin(&mut self, generation: u64) {
        let ended = std::mem::replace(&mut self.now, Bookmark { generation, batches: 0 });
        self.remember(ended);
    }

    fn remember(&mut self, end: Bookmark) {
        self.past.pop_front();
        self.past.push_back(end);
    }
}
