//! Rollback detection. A watermark is a position that this group once acknowledged. If the state lacks one that a
//! witness or the ledger holds, the group was rolled back.
//!
//! Within one generation Raft loses nothing. So it is enough to remember how far each earlier one had got when a
//! cold start inherited it.
//!
//! A generation's first watermark is also its nonce. The generation is named at random, so a witnessed checkpoint
//! that holds this watermark is newer than the cold start, and holds all that was closed or released before it.
//!
//! That checkpoint's time also bounds what a rollback can have cost. A generation that was abandoned had ended by the
//! time the next of ours started, so it cannot have counted for any slot that began later.

use std::collections::VecDeque;

use protocol::{Entry, Generation, Watermark, WatermarkEntry};
use serde::{Deserialize, Serialize};

use super::{Service, State};

/// No generation is ever forgotten, since its watermark may turn up at any time. The lists begin with this many blanks.
const BLANKS: usize = 256;
/// While uploads arrive, the watermark is logged this often, in witnessed time.
const LOG_EVERY_SECONDS: u64 = 600;

/// Until the blanks are used up it always encodes to the same size, so that two checkpoints of the same uploads can be seen to be alike.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct History {
    now: Watermark,
    /// The last watermark of each earlier generation that is no cause for doubt, oldest first.
    past: VecDeque<Watermark>,
    /// The witnessed time at which this generation's first watermark was read back from the ledger.
    pub started_at: Option<u64>,
    /// Whether this generation has taken over the register at the witnesses. Until then a receipt of an earlier one may be
    /// unknown to it, or still on its way out.
    pub has_register: bool,
    /// When each generation that got as far as `started_at` started, oldest first.
    starts: VecDeque<Start>,
    /// This generation began with no keys, so whatever came before it is reported lost through the ledger.
    began_empty: bool,
    /// The last of this generation's watermarks that the ledger holds, and the witnessed time when it was read.
    logged: (Watermark, u64),
}

/// When a generation started.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Start {
    /// Every generation with a lower number than this had ended by then. At first it is the generation's own number.
    #[serde(with = "postcard::fixint::le")]
    after_all_below: u64,
    /// A witnessed time that is no earlier than its cold start.
    #[serde(with = "postcard::fixint::le")]
    time: u64,
    /// Whether the slots that had begun by then have been given up already.
    is_reported: bool,
}

impl State {
    /// Where the group's history has got to.
    pub fn watermark(&self) -> Watermark {
        self.history.now
    }

    /// Whether the state has yet to be compared with a view of the ledger that is newer than the last cold start.
    /// Until then its slots may be closed and released without its knowing, so it counts nothing.
    pub fn awaits_ledger(&self) -> bool {
        self.history.started_at.is_none()
    }

    /// The watermark that the ledger should hold and does not.
    pub fn watermark_to_log(&self) -> Option<WatermarkEntry> {
        let (logged, logged_at) = self.history.logged;
        let is_time = self.catalog.position().time() >= logged_at.saturating_add(LOG_EVERY_SECONDS);
        let watermark = match self.service() {
            Service::Resuming(awaited) => awaited,
            _ if self.awaits_ledger() => self.history.first(),
            _ if is_time && logged != self.history.now => self.history.now,
            _ => return None,
        };
        Some(WatermarkEntry { group: self.group, watermark })
    }

    /// The watermark with which this generation is to take over the register, if that is all that it still waits for.
    pub fn watermark_to_take_over(&self) -> Option<Watermark> {
        (!self.awaits_ledger() && !self.history.has_register).then_some(self.history.now)
    }

    /// Whether all that was acknowledged up to `shown` is still counted, or has been doubted already.
    pub fn accounts_for(&self, shown: Watermark) -> bool {
        shown.generation == self.history.now.generation
            || self.history.past.iter().any(|end| end.covers(shown))
    }

    /// A generation causes doubt once, however many of its watermarks are shown. Only the aggregators' hosts can
    /// write one, and they can already log that any slot is lost.
    pub(super) fn check_watermark(&mut self, shown: Watermark) {
        if !self.accounts_for(shown) {
            self.history.remember(Watermark { batches: u64::MAX, ..shown });
            // So that a rollback to before this doubt is noticed in its turn.
            self.history.step();
            self.doubt_generations_up_to(shown.generation.number);
        }
    }

    /// Takes in one of this group's watermarks from the ledger.
    pub(super) fn read_watermark(&mut self, logged: Watermark) {
        if logged.generation == self.history.now.generation {
            // A first watermark is no evidence, so a cold start must not put off the next one that is.
            let earlier = Some(self.history.logged.1).filter(|time| logged.batches == 0 && *time > 0);
            self.history.logged = (logged, earlier.unwrap_or(self.catalog.position().time()));
        } else if logged.batches > 0 {
            self.check_watermark(logged);
        } else {
            // A first watermark is only a nonce, and acknowledges nothing. But it shows that its generation started after all
            // those that we have noted, whatever its number says. Numbers come from hosts' clocks, which can be wrong.
            for start in &mut self.history.starts {
                start.after_all_below = start.after_all_below.min(logged.generation.number);
            }
        }
    }

    /// To be called when the catalog has reached a witnessed checkpoint, and holds that checkpoint's time.
    pub(super) fn note_fresh_checkpoint(&mut self) {
        let is_logged = |state: &Self, watermark| {
            let entry = Entry::Watermark(WatermarkEntry { group: state.group, watermark });
            state.catalog.index_of(&entry.id()).is_some()
        };
        if self.awaits_ledger() && is_logged(self, self.history.first()) {
            self.history.note_start(self.catalog.position().time());
        }
        if matches!(self.service(), Service::Resuming(awaited) if is_logged(self, awaited)) {
            self.grace.service = Service::Running;
        }
    }
}

impl Default for History {
    fn default() -> Self {
        let none = Watermark::default();
        Self {
            now: none,
            past: [none; BLANKS].into(),
            started_at: Some(0),
            has_register: true,
            starts: [Start::default(); BLANKS].into(),
            began_empty: false,
            logged: (none, 0),
        }
    }
}

impl History {
    pub fn step(&mut self) {
        self.now.batches += 1;
    }

    pub fn begin(&mut self, generation: Generation) {
        let ended = std::mem::replace(&mut self.now, Watermark { generation, batches: 0 });
        self.remember(ended);
        (self.started_at, self.has_register, self.began_empty) = (None, false, false);
    }

    pub fn note_take_over(&mut self, generation: Generation) {
        self.has_register |= generation == self.now.generation;
    }

    /// Whether all that generations up to `number` can have counted has been given up already.
    pub fn has_reported(&self, number: u64) -> bool {
        self.starts.iter().any(|start| start.is_reported && start.after_all_below > number)
    }

    /// Notes that it is being given up now. Returns the time by which those generations had ended: that of the first start
    /// after them, or of the latest if none is known to be.
    pub fn report(&mut self, number: u64) -> u64 {
        let place = self.starts.iter().position(|start| start.after_all_below > number);
        let place = place.unwrap_or(self.starts.len() - 1);
        let start = &mut self.starts[place];
        start.is_reported = true;
        start.time
    }

    pub fn note_empty(&mut self) {
        self.began_empty = self.started_at.is_none();
    }

    fn note_start(&mut self, time: u64) {
        self.started_at = Some(time);
        let is_reported = std::mem::take(&mut self.began_empty);
        append(&mut self.starts, Start { after_all_below: self.now.generation.number, time, is_reported });
    }

    fn first(&self) -> Watermark {
        Watermark { batches: 0, ..self.now }
    }

    fn remember(&mut self, end: Watermark) {
        append(&mut self.past, end);
    }
}

/// Adds `item` at the end, and uses up a blank if one is left.
fn append<T: Default + PartialEq>(list: &mut VecDeque<T>, item: T) {
    if list.front() == Some(&T::default()) {
        list.pop_front();
    }
    list.push_back(item);
}
