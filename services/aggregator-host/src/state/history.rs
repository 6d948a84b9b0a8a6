//! Rollback detection. A watermark is a position that this group once acknowledged. If the state lacks one that a
//! witness or the ledger holds, the group was rolled back.
//!
//! Within one generation Raft loses nothing. So it is enough to remember how far each earlier one had got when a
//! cold start inherited it. But it may inherit batches that were never committed, from a leader that was cut off, in place of
//! those that the next leader did commit. So the watermark leaps after each change of leader, and the former never cover the latter.
//!
//! A generation's first watermark is also its nonce. The generation is named at random, so a witnessed checkpoint
//! that holds this watermark is newer than the cold start, and holds all that was closed or released before it.
//!
//! The order of those entries is the order of generations, which matters if two copies of a group run at once. Only a later
//! generation may replace an earlier one's watermark at a witness, so once it has taken over the register, the earlier one can
//! give no receipt and log no close, ever again.
//!
//! That bounds what a rollback can have cost. A generation that was abandoned cannot have counted for any slot that began after
//! the next of ours took over the register.

use std::collections::VecDeque;

use protocol::{Entry, Generation, Watermark, WatermarkEntry, decode};
use serde::{Deserialize, Serialize};

use super::{Doubt, State};

/// No generation is ever forgotten, since its watermark may turn up at any time. The lists begin with this many blanks.
const BLANKS: usize = 256;
/// While uploads arrive, the watermark is logged this often, in witnessed time.
const LOG_EVERY_SECONDS: u64 = 600;
/// Far more batches than a leader can hold without committing them.
const LEAP: u64 = 1 << u32::BITS;

/// Until the blanks are used up it always encodes to the same size, so that two checkpoints of the same uploads can be seen to be alike.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct History {
    now: Watermark,
    /// How much of it the witnesses may be told. It covers every receipt of this generation.
    cleared: Watermark,
    /// Where it stood when this generation last judged a watermark that it lacked.
    judged: Watermark,
    /// How often the leader has changed since the watermark last moved. A change that is never committed must not move it.
    #[serde(with = "postcard::fixint::le")]
    leaps_due: u64,
    /// The last watermark of each earlier generation that is no cause for doubt, oldest first.
    past: VecDeque<Watermark>,
    /// The witnessed time at which this generation's first watermark was read back from the ledger.
    pub started_at: Option<u64>,
    /// Whether this generation has taken over the register at the witnesses. Until then a receipt of an earlier one may be
    /// unknown to it, or still on its way out.
    has_register: bool,
    /// Whether any generation of this history has taken it over, or has left a key with which it may have gone on to give receipts,
    /// or the ledger shows another start of this group. Until then empty registers can hide no loss, as far as we have read the ledger.
    may_have_used_register: bool,
    overlap: Overlap,
    /// When each generation that got as far as `started_at` started, oldest first.
    starts: VecDeque<Start>,
    /// Generations of which a disk held commits that we lack. They are judged once the ledger has been read.
    suspects: Vec<Generation>,
    /// This generation began with no keys, so whatever came before it is reported lost through the ledger.
    began_empty: bool,
    /// The last of this generation's watermarks that the ledger holds, and the witnessed time when it was read.
    logged: (Watermark, u64),
}

/// Whether another copy of the group may have gone on giving receipts, or closing our keys, after this generation started.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Overlap {
    None,
    /// We have seen a watermark that we lack, and have yet to take over the register.
    Possible,
    /// We have taken it over. A checkpoint that holds this watermark has a time that is later than the other copy's last receipt.
    EndedBefore(Watermark),
}

/// When a generation started.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Start {
    /// Every generation with a lower number than this had ended by then. At first it is the generation's own number.
    #[serde(with = "postcard::fixint::le")]
    after_all_below: u64,
    /// A witnessed time that is no earlier than its cold start, or than the last receipt of those generations.
    #[serde(with = "postcard::fixint::le")]
    time: u64,
    /// Whether the slots that had begun by then have been given up already.
    is_reported: bool,
    /// The generation that started, unless it began empty and has given up no slots. Such a start counts as reported before it has shut anyone out.
    generation: Generation,
}

impl State {
    /// Where the group's history has got to.
    pub fn watermark(&self) -> Watermark {
        self.history.now
    }

    /// The watermark that a replica may write to a witness.
    pub fn cleared_watermark(&self) -> Watermark {
        self.history.cleared
    }

    /// The watermark that must be cleared before any evidence is replaced, since no earlier one accounts for all that was judged.
    pub fn judgement_to_clear(&self) -> Option<Watermark> {
        Some(self.history.judged).filter(|judged| !self.history.cleared.covers(*judged))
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
        let watermark = match self.history.overlap {
            _ if self.awaits_ledger() => self.history.first(),
            Overlap::EndedBefore(awaited) => awaited,
            _ if is_time && logged != self.history.now => self.history.now,
            _ => return None,
        };
        Some(WatermarkEntry { group: self.group, watermark })
    }

    /// The watermark with which this generation is to take over the register, if that is all that it still waits for.
    pub fn watermark_to_take_over(&self) -> Option<Watermark> {
        (!self.awaits_ledger() && !self.history.has_register).then_some(self.history.cleared)
    }

    /// Whether a witness may know of receipts that this generation lacks: those of an earlier one, or of a copy that started later.
    pub fn must_hear_the_witnesses(&self) -> bool {
        self.history.may_have_used_register
    }

    /// Whether all that was acknowledged up to `shown` is still counted, or has been doubted already.
    pub fn accounts_for(&self, shown: Watermark) -> bool {
        shown.generation == self.history.now.generation
            || self.history.past.iter().any(|end| end.covers(shown))
            || shown == Watermark::default()
    }

    /// Whether the ledger shows that the generation of `shown` started before ours. One that we have not read of did not, since
    /// each logs its first watermark before it stores any.
    pub fn comes_after(&self, shown: Watermark) -> bool {
        let place = |watermark: Watermark| self.index_of_watermark(Watermark { batches: 0, ..watermark });
        // The history that a state has before any cold start is in no ledger, and comes before all that are.
        let is_original = |watermark: Watermark| watermark.generation == Generation::default();
        !is_original(self.history.now)
            && (is_original(shown)
                || place(shown)
                    .is_some_and(|theirs| place(self.history.now).is_none_or(|ours| theirs < ours)))
    }

    /// Whether a witness that holds `held` may be told to hold our cleared watermark instead.
    pub fn may_replace(&self, held: Watermark) -> bool {
        self.accounts_for(held) && self.comes_after(held) && self.judgement_to_clear().is_none()
    }

    /// An earlier generation causes doubt once, however many of its watermarks are shown. Only the aggregators' hosts can
    /// write one, and they can already log that any slot is lost.
    pub(super) fn check_watermark(&mut self, shown: Watermark) {
        if self.accounts_for(shown) {
            return;
        }
        // A later one may go on giving receipts, so it is left for our next generation to judge afresh.
        if self.comes_after(shown) {
            self.history.remember(Watermark { batches: u64::MAX, ..shown });
            // So that a rollback to before this doubt is noticed in its turn.
            self.history.step();
            self.history.judged = self.history.now;
            if !self.history.has_register {
                self.history.overlap = Overlap::Possible;
            }
        }
        self.doubt_generation(shown.generation);
    }

    /// Takes in evidence against this one generation. Whatever the clocks numbered it, a generation that the ledger puts before a
    /// start was shut out by that start, and so its loss is among the slots that were given up for it.
    fn doubt_generation(&mut self, generation: Generation) {
        let place = |generation| self.index_of_watermark(Watermark { generation, batches: 0 });
        let reported = self.history.starts.iter().filter(|start| start.is_reported);
        let last_reported = reported.filter_map(|start| place(start.generation)).max();
        if place(generation).zip(last_reported).is_none_or(|(theirs, ours)| theirs >= ours) {
            self.doubt_generations_up_to(generation.number);
        }
    }

    /// To be called once the catalog holds our first watermark. A generation counts nothing until the ledger has its own, so one
    /// that is not there by now had counted nothing on a disk that our cold start saw.
    fn judge_suspects(&mut self) {
        for generation in std::mem::take(&mut self.history.suspects) {
            if self.index_of_watermark(Watermark { generation, batches: 0 }).is_some() {
                self.doubt_generation(generation);
            }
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
            self.history.note_later_start(logged.generation);
            self.history.may_have_used_register = true;
            // A start with no keys doubts no earlier one, since none can hold the keys that it makes. But a copy of its own disks
            // can, and may have reached the ledger first. Such a copy has a higher number. An equal one is doubted too, since
            // only the ledger can then show that it came first.
            let is_empty = self.history.began_empty || self.keys.is_empty();
            if is_empty
                && self.awaits_ledger()
                && logged.generation.number >= self.history.now.generation.number
            {
                self.doubt = self.doubt.max(Doubt::GenerationsUpTo(logged.generation.number));
            }
        }
    }

    /// To be called when the catalog has reached a witnessed checkpoint, and holds that checkpoint's time.
    pub(super) fn note_fresh_checkpoint(&mut self) {
        let time = self.catalog.position().time();
        if let Some(index) = self.index_of_watermark(self.history.first()).filter(|_| self.awaits_ledger()) {
            self.judge_suspects();
            self.history.note_start(time);
            // Another copy may have started since, before this start was noted.
            for entry in self.catalog.entries().iter().skip(index as usize + 1) {
                if let Ok(Entry::Watermark(WatermarkEntry { group, watermark })) = decode(entry)
                    && (group, watermark.batches) == (self.group, 0)
                    && watermark.generation != self.history.now.generation
                {
                    self.history.note_later_start(watermark.generation);
                }
            }
        }
        if matches!(self.history.overlap, Overlap::EndedBefore(awaited) if self.index_of_watermark(awaited).is_some())
        {
            self.history.overlap = Overlap::None;
            self.history.latest_start().time = time;
        }
    }

    fn index_of_watermark(&self, watermark: Watermark) -> Option<u64> {
        self.catalog.index_of(&Entry::Watermark(WatermarkEntry { group: self.group, watermark }).id())
    }
}

impl Default for History {
    fn default() -> Self {
        let none = Watermark::default();
        Self {
            now: none,
            cleared: none,
            judged: none,
            leaps_due: 0,
            past: [none; BLANKS].into(),
            started_at: Some(0),
            has_register: true,
            may_have_used_register: false,
            overlap: Overlap::None,
            starts: [Start::default(); BLANKS].into(),
            suspects: Vec::new(),
            began_empty: false,
            logged: (none, 0),
        }
    }
}

impl History {
    pub fn step(&mut self) {
        self.now.batches += 1 + LEAP * std::mem::take(&mut self.leaps_due);
    }

    pub fn clear(&mut self, watermark: Watermark) {
        if watermark.covers(self.cleared) {
            self.cleared = watermark;
        }
    }

    /// How far each generation had got, of those that cause no doubt.
    pub fn ends(&self) -> impl Iterator<Item = Watermark> {
        self.past.iter().copied().chain([self.now])
    }

    pub fn note_new_leader(&mut self) {
        self.leaps_due += 1;
    }

    pub fn begin(&mut self, generation: Generation) {
        if self.started_at.is_some() && !self.has_ended_earlier_generations() {
            // That start shut nobody out, so it bounds no loss.
            self.latest_start().after_all_below = 0;
        }
        if self.overlap != Overlap::None {
            self.overlap = Overlap::Possible;
        }
        let ended = std::mem::replace(&mut self.now, Watermark { generation, batches: 0 });
        self.remember(ended);
        (self.cleared, self.judged) = (self.now, self.now);
        self.leaps_due = 0;
        (self.started_at, self.has_register, self.began_empty) = (None, false, false);
    }

    pub fn suspect(&mut self, generations: impl Iterator<Item = Generation>) {
        self.suspects.extend(generations);
    }

    pub fn note_inherited_keys(&mut self) {
        self.may_have_used_register = true;
    }

    pub fn note_take_over(&mut self, generation: Generation) {
        self.has_register |= generation == self.now.generation;
        self.may_have_used_register |= generation == self.now.generation;
        if self.has_register && self.overlap == Overlap::Possible {
            // So that the watermark is one which the ledger cannot hold yet.
            self.step();
            self.overlap = Overlap::EndedBefore(self.now);
        }
    }

    /// Whether no earlier generation can give another receipt, and we know a witnessed time by which each gave its last.
    pub fn has_ended_earlier_generations(&self) -> bool {
        self.has_register && self.overlap == Overlap::None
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
        if place == self.starts.len() - 1 {
            // Even if it began empty, it has shut the others out by now.
            self.starts[place].generation = self.now.generation;
        }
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
        let generation = if is_reported { Generation::default() } else { self.now.generation };
        let after_all_below = self.now.generation.number;
        append(&mut self.starts, Start { after_all_below, time, is_reported, generation });
    }

    fn note_later_start(&mut self, generation: Generation) {
        for start in &mut self.starts {
            start.after_all_below = start.after_all_below.min(generation.number);
        }
    }

    fn latest_start(&mut self) -> &mut Start {
        self.starts.back_mut().expect("the list begins with blanks, and never shrinks")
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
