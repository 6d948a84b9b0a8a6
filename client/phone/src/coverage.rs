//! The time that an upload covers, which gives counts their denominator. See journal/measuring-coverage.md.
//!
//! It moves with the rows: an upload that certainly did not count gives its time to the next, and one that may have counted
//! takes its time with it.

use std::collections::BTreeSet;

use protocol::{Day, Slot, Slots};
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
/// Hours that do not fit in an upload go in later ones, for as long as a phone can have to wait for a token.
const MAX_DAYS_OWED: u32 = 128;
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
    /// If so, a day that has ended does not wait for actions. See [`Coverage::is_hurried`].
    pub is_hurried: bool,
    /// The hours whose events wait for a later upload. See [`Covered::backlog_after`].
    pub backlog: Option<Slots>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// The hour up to which uploads may have counted.
    counted_until: Option<Slot>,
    /// The hour up to which the pending upload counts.
    sealed_until: Option<Slot>,
    /// The last day of which only some rows are left. No job by whole days sees it, or any before it.
    last_broken_day: Option<Day>,
    /// An hour of each of the latest days on which the app ran, or could have.
    attempts: BTreeSet<Slot>,
    /// The first day that jobs which wait for actions have not been given, if that is known.
    settled_until: Option<Day>,
    /// The same, if the pending upload counts.
    sealed_settled_until: Option<Day>,
    /// The hour, by the clock that dates the events, up to which [`HOURS_COVERED`] may have counted, if that is known.
    timed_until: Option<Slot>,
    /// The same, if the pending upload counts.
    sealed_timed_until: Option<Slot>,
}

/// As format 2 kept it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Coverage2(Option<Slot>, Option<Slot>, Option<Day>, BTreeSet<Slot>);

impl From<Coverage2> for Coverage {
    fn from(Coverage2(counted_until, sealed_until, last_broken_day, attempts): Coverage2) -> Self {
        Self { counted_until, sealed_until, last_broken_day, attempts, ..Self::default() }
    }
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
        first_open_day(self.hour(), awaits_actions && !self.is_hurried)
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
            ..Self::default()
        }
    }

    /// Whether an attempt on the day of the hour `now` has been noted.
    pub fn has_attempt(&self, now: Slot) -> bool {
        has_day(&self.attempts, now.day())
    }

    pub fn first_attempt(&self) -> Option<Slot> {
        self.attempts.first().copied()
    }

    pub fn last_attempt(&self) -> Option<Slot> {
        self.attempts.last().copied()
    }

    /// Whether the last upload was a week or more before `now`. Yesterday may then be too old for the next, so it goes in this
    /// one, but for the warnings of the last few hours.
    pub fn is_hurried(&self, now: Slot) -> bool {
        let last = self.counted_until.or(self.first_attempt());
        last.is_some_and(|last| now.day().0.saturating_sub(last.day().0) >= MAX_DAYS_AGO)
    }

    /// Whether the last upload, which was sealed on `day`, took its rows with it. So it is if there has been none.
    pub fn has_counted_into(&self, day: Option<Day>) -> bool {
        self.counted_until.map(Slot::day) >= day
    }

    pub fn note_attempt(&mut self, now: Slot) {
        if !self.has_attempt(now) {
            // A backlog may be of any earlier day.
            let owed_from = self.timed_until().filter(|it| Some(*it) >= self.counted_until).map(Slot::day);
            let days_kept = |day| if owed_from <= Some(day) { MAX_DAYS_OWED } else { MAX_HOURS_COVERED / 24 };
            self.attempts.retain(|it| it.day().0.abs_diff(now.day().0) <= days_kept(it.day()));
            self.attempts.insert(now);
        }
    }

    /// The app could have been launched on each day from that of `since` to that of `now`. Only those after an earlier attempt
    /// count, since it may have been installed, or the user may have agreed, at any time before the first.
    pub fn note_on(&mut self, since: Slot, now: Slot) {
        let after_last = self.attempts.range(..now).next_back().map_or(now.day().0, |it| it.day().0 + 1);
        let first = after_last.max(since.day().0).max(now.day().0.saturating_sub(MAX_DAYS_OWED));
        (first..now.day().0).for_each(|day| self.note_attempt(Day(day).slots().start));
        self.note_attempt(now);
    }

    /// For an upload of a phone that holds events of these `hours`.
    pub fn seal(&mut self, moment: Moment, hours: impl Iterator<Item = Slot>) {
        let first_left_over = self.at(moment, hours).owed_hours().nth(MAX_HOURS_COVERED as usize);
        self.sealed_timed_until = moment.takes_rows.then(|| first_left_over.unwrap_or(moment.now));
        self.note_attempt(moment.now);
        self.sealed_until = moment.takes_rows.then(|| moment.hour());
        self.sealed_settled_until = moment.takes_rows.then(|| moment.first_open_day(true));
    }

    /// The pending upload has counted, or may have.
    pub fn erase_sealed(&mut self) {
        let timed_until = self.timed_until();
        self.counted_until = self.counted_until.max(self.sealed_until.take());
        self.settled_until = self.settled_until.max(self.sealed_settled_until.take());
        self.timed_until = timed_until.max(self.sealed_timed_until.take().or(self.counted_until));
    }

    /// The rows of the upload in `slot` are erased, though it did not count.
    pub fn abandon(&mut self, slot: Slot) {
        self.timed_until = self.timed_until().max(Some(slot));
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
        let signs = hours.chain(self.attempts.iter().copied()).chain([moment.hour(), moment.now]).collect();
        Covered { coverage: self, moment, signs }
    }

    fn timed_until(&self) -> Option<Slot> {
        self.timed_until.or(self.counted_until)
    }
}

impl Covered<'_> {
    pub fn hours(&self) -> u32 {
        self.owed_hours().take(MAX_HOURS_COVERED as usize).count() as u32
    }

    /// The hours whose events must wait, so that the upload has the events of as many hours as it covers. They are the oldest,
    /// which no job can tell apart by their ages. `earlier` is what the last upload left.
    ///
    /// A backlog that does not shrink never will. It is then empty, and stays so while hours are owed.
    pub fn backlog_after(&self, earlier: Option<Slots>) -> Option<Slots> {
        let place_of_last = self.owed_hours().count().checked_sub(MAX_HOURS_COVERED as usize + 1)?;
        let within = earlier.unwrap_or(Slots { start: self.owed_hours().next()?, end: self.moment.now });
        let last = within.iter().filter(|hour| has_day(&self.signs, hour.day())).nth(place_of_last);
        let end = last.map(|hour| hour.plus(1)).filter(|end| *end < within.end);
        Some(Slots { end: end.unwrap_or(within.start), ..within })
    }

    /// They end where the events do, at the phone's own hour, though witnessed time may have stood still.
    fn owed_hours(&self) -> impl Iterator<Item = Slot> {
        let end = self.moment.now.0;
        let start = self.coverage.timed_until().or(self.signs.first().copied()).map_or(end, |it| it.0);
        let hours = (start.max(end.saturating_sub(24 * MAX_DAYS_OWED))..end).map(Slot);
        hours.filter(|hour| has_day(&self.signs, hour.day()))
    }

    pub fn carries(&self, days_ago: u32, awaits_actions: bool) -> bool {
        self.moment.slot.day().0.checked_sub(days_ago).map(Day).is_some_and(|day| {
            self.coverage.counted_until.is_none_or(|hour| first_open_day(hour, awaits_actions) <= day)
                && (!awaits_actions || self.coverage.settled_until <= Some(day))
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
