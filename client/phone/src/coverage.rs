//! The time that an upload covers, which gives counts their denominator. See journal/measuring-coverage.md.
//!
//! It moves with the rows: an upload that certainly did not count gives its time to the next, and one that may have counted
//! takes its time with it.

use std::collections::BTreeSet;

use protocol::{Day, Slot};
use serde::{Deserialize, Serialize};

use crate::HOURS_TO_ACT;

/// The column of an event that holds its UTC day, as a number of days before the upload's. Only a question about
/// [whole days](question::Question::whole_days) has it.
pub const EVENT_DATE: &str = "event_date";
/// A day that is older than this is in no upload.
pub const MAX_DAYS_AGO: u32 = 7;
/// The column of a check-in that says for how many hours the app has run since the last upload.
pub const HOURS_COVERED: &str = "hours_covered";
/// It holds the longest gap of a phone that checks in on one day of each week.
pub const MAX_HOURS_COVERED: u32 = 24 * (MAX_DAYS_AGO + 1);
/// The column of a check-in that holds the [size](crate::Schema::size) of its app's schema.
pub const SCHEMA_SIZE: &str = "schema_size";

/// The column of a check-in that is 1 if it carries the whole day `days_ago`, and the app ran then. Jobs that wait for
/// actions get a day later in some uploads, so they have columns of their own.
pub fn day_column(days_ago: u32, awaits_actions: bool) -> String {
    format!("{}day_{days_ago}_covered", if awaits_actions { "settled_" } else { "" })
}

/// When an upload is sealed.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    /// The slot in which it counts.
    pub slot: Slot,
    /// The hour by the clock that dates the events.
    pub now: Slot,
    /// If not, the upload is empty, and its rows and its time wait for the next.
    pub takes_rows: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// The hour up to which uploads may have counted.
    counted_until: Option<Slot>,
    /// The hour up to which the pending upload counts.
    sealed_until: Option<Slot>,
    /// The last day of which only some rows are left. No job by whole days sees it, or any before it.
    last_broken_day: Option<Day>,
    /// The first hour of each of the latest days in which the app tried to check in.
    attempts: BTreeSet<Slot>,
}

/// What one upload covers.
pub(crate) struct Covered<'a> {
    coverage: &'a Coverage,
    moment: Moment,
    /// Hours in which the app is known to have run. It is taken to have run for all of their days.
    signs: BTreeSet<Slot>,
}

impl Moment {
    /// The first day that has not ended by both clocks, with time to act on its last warning if that is awaited.
    pub fn first_open_day(self, awaits_actions: bool) -> Day {
        first_open_day(self.hour(), awaits_actions)
    }

    fn hour(self) -> Slot {
        self.slot.min(self.now)
    }
}

fn first_open_day(hour: Slot, awaits_actions: bool) -> Day {
    Slot(hour.0.saturating_sub(if awaits_actions { HOURS_TO_ACT } else { 0 })).day()
}

impl Coverage {
    /// For a phone that erased all its rows at an unknown hour of `day`.
    pub fn erased_on(day: Option<Day>) -> Self {
        let noon = day.map(|day| day.slots().start.plus(12));
        Self {
            counted_until: noon,
            last_broken_day: day,
            attempts: noon.into_iter().collect(),
            sealed_until: None,
        }
    }

    /// Whether an attempt on the day of the hour `now` has been noted.
    pub fn has_attempt(&self, now: Slot) -> bool {
        has_day(&self.attempts, now.day())
    }

    pub fn first_attempt(&self) -> Option<Slot> {
        self.attempts.first().copied()
    }

    pub fn note_attempt(&mut self, now: Slot) {
        if !self.has_attempt(now) {
            self.attempts.retain(|it| it.day().0.abs_diff(now.day().0) <= MAX_HOURS_COVERED / 24);
            self.attempts.insert(now);
        }
    }

    pub fn seal(&mut self, moment: Moment) {
        self.note_attempt(moment.now);
        self.sealed_until = moment.takes_rows.then(|| moment.hour());
    }

    /// The pending upload has counted, or may have.
    pub fn erase_sealed(&mut self) {
        self.counted_until = self.counted_until.max(self.sealed_until.take());
    }

    /// The rows of the upload in `slot` are erased, though it did not count.
    pub fn abandon(&mut self, slot: Slot) {
        self.counted_until = self.counted_until.max(Some(slot));
        self.last_broken_day = self.last_broken_day.max(Some(slot.day()));
    }

    /// The [`EVENT_DATE`] of an event on `day`, in an upload of `today`.
    pub fn days_ago(&self, day: Day, today: Day) -> Option<u32> {
        let days_ago = today.0.checked_sub(day.0)?;
        (self.last_broken_day < Some(day) && (1..=MAX_DAYS_AGO).contains(&days_ago)).then_some(days_ago)
    }

    /// For an upload of a phone that holds events of these `hours`.
    pub fn at(&self, moment: Moment, hours: impl Iterator<Item = Slot>) -> Covered<'_> {
        let signs = hours.chain(self.attempts.iter().copied()).chain([moment.hour()]).collect();
        Covered { coverage: self, moment, signs }
    }
}

impl Covered<'_> {
    pub fn hours(&self) -> u32 {
        let end = self.moment.hour().0;
        let start = self.coverage.counted_until.or(self.signs.first().copied()).map_or(end, |it| it.0);
        let hours = start.max(end.saturating_sub(MAX_HOURS_COVERED))..end;
        hours.filter(|hour| has_day(&self.signs, Slot(*hour).day())).count() as u32
    }

    pub fn carries(&self, days_ago: u32, awaits_actions: bool) -> bool {
        self.moment.slot.day().0.checked_sub(days_ago).map(Day).is_some_and(|day| {
            self.coverage.counted_until.is_none_or(|hour| first_open_day(hour, awaits_actions) <= day)
                && day < self.moment.first_open_day(awaits_actions)
                && self.days_ago(day).is_some()
                && has_day(&self.signs, day)
        })
    }

    /// The [`EVENT_DATE`] of an event on `day`.
    pub fn days_ago(&self, day: Day) -> Option<u32> {
        self.coverage.days_ago(day, self.moment.slot.day())
    }
}

fn has_day(hours: &BTreeSet<Slot>, day: Day) -> bool {
    hours.range(day.slots().start..).next().is_some_and(|hour| hour.day() == day)
}
