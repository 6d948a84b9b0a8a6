//! The events that a phone holds, and how far each has got. None of it has `Debug` output.
//!
//! Each job reads by one [`Cursor`], and so counts each row once. A cursor is a flag on every row, and never a time, since
//! clocks move. Sealing an upload takes the flags of the rows that it counts. Its verdict either erases them, or puts them back
//! for the next upload. A row goes when it has no flag left, and the user can no longer act on it.
//!
//! A late action gives a warning back the flags of the jobs that read actions. They are then told only what it adds to their counts.

mod bounds;
pub(crate) mod format_2;

use std::{collections::BTreeMap, iter, mem};

use protocol::{Day, Job, Slot};
use question::{CHECK_INS, Question, WARNINGS};
use serde::{Deserialize, Serialize};

use crate::{
    Action, Config, Event, HOURS_AGO, WarningId,
    coverage::{Coverage, Covered, MAX_DAYS_AGO, Moment},
    event::{Actions, Reaction},
};

/// How many whole hours a user has to act on a warning before jobs that read the action count it.
pub const HOURS_TO_ACT: u32 = 3;
/// How many later uploads may take a row off the phone, so that a host which refuses them all cannot draw it into every one.
const MAX_CARRIES: usize = 7;

/// When a job sees a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cursor {
    /// In the next upload.
    Prompt,
    /// Once the user has had time to act on it, whether or not they have. Otherwise quick actions would be overcounted.
    Settled,
    /// Once its UTC day has ended.
    WholeDay,
    /// Once the user has had time to act on the last warning that its day can have.
    SettledDay,
}

/// A set of cursors. Each has the bit of its place in [`Cursor`], so new ones go last.
type Cursors = u8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Rows {
    /// Oldest first.
    rows: Vec<Row>,
    /// The uploads whose rows are held because none is known to have counted, oldest first. The pending one is the last.
    /// It is public, since it lists empty uploads too.
    uploads: Vec<Slot>,
    pub coverage: Coverage,
    /// The [size](crate::Schema::size) of the schema that new rows are recorded by, or 0 if there is none.
    schema: u64,
    /// The least that this has been in the time that some job has yet to count.
    counted_schema: u64,
    /// The same, if the pending upload counts.
    sealed_schema: u64,
    /// How many events have made way that were only in the pending upload.
    dropped_if_carried: u64,
    /// How many events have made way since the phone was opened, before every job had counted them.
    #[serde(skip)]
    pub dropped: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Row {
    id: WarningId,
    /// How many equal events it stands for.
    pub times: u32,
    /// The names of the others, if they are warnings: oldest first, and as many as there is room for.
    twins: Vec<WarningId>,
    pub event: Event,
    pub actions: Actions,
    /// The cursors that have yet to pass it.
    waiting: Cursors,
    /// Those that passed it in the pending upload.
    sealed: Cursors,
    /// The first of [`Rows::uploads`] that held it.
    first_upload: Option<Slot>,
    /// As [`Rows::schema`] was when it was recorded.
    pub schema: u64,
    /// What each of [`Cursor::SETTLED`] has counted it with, in uploads that have ended, oldest first. No two
    /// are the same. Format 3 kept an `Option`, which is encoded as a list is.
    told: [Vec<Reaction>; 2],
    /// What the pending upload counts it with.
    telling: Option<Reaction>,
}

impl Cursor {
    pub const ALL: [Self; 4] = [Self::Prompt, Self::Settled, Self::WholeDay, Self::SettledDay];
    /// Those of the jobs that wait for actions.
    const SETTLED: [Self; 2] = [Self::Settled, Self::SettledDay];

    /// A job that reads [`HOURS_AGO`] asks about the hours just before an upload, and would find them empty if it waited.
    pub fn of(question: &Question, job: &Job, config: &Config) -> Self {
        let columns = question.columns(job);
        let reads_action = Action::COLUMNS.iter().any(|it| columns.contains(it) && config.fills_in(it));
        match (question.whole_days || question.steps.iter().any(|it| it.from != CHECK_INS), reads_action) {
            (true, true) => Self::SettledDay,
            (true, false) => Self::WholeDay,
            (false, true) if !columns.contains(HOURS_AGO) => Self::Settled,
            (false, _) => Self::Prompt,
        }
    }

    pub fn is_by_day(self) -> bool {
        matches!(self, Self::WholeDay | Self::SettledDay)
    }

    fn bit(self) -> Cursors {
        1 << self as u8
    }
}

impl Row {
    fn is_warning(&self, warning: WarningId) -> bool {
        (self.id == warning || self.twins.contains(&warning)) && self.event.table == WARNINGS
    }

    /// A row of its own for one of the events that this stood for.
    fn split_off(&mut self, id: WarningId) -> Self {
        self.times -= 1;
        Self { id, times: 1, twins: Vec::new(), event: self.event.clone(), told: self.told.clone(), ..*self }
    }

    fn after(mut self, actions: Option<Vec<Action>>) -> Self {
        let Some(actions) = actions else { return self };
        let before = self.actions.reaction(&self.event);
        actions.into_iter().for_each(|action| self.actions.add(action, &mut self.event));
        if self.actions.reaction(&self.event) != before && self.takes_late_actions() {
            Cursor::SETTLED.iter().for_each(|cursor| self.waiting |= cursor.bit());
        }
        self
    }

    fn takes_late_actions(&self) -> bool {
        self.event.table == WARNINGS && self.event.hour.is_some() && !self.actions.is_final()
    }

    /// Whether it is kept only in case the user acts on it.
    fn is_idle(&self) -> bool {
        self.waiting | self.sealed == 0
    }

    /// What the user had done each time that the jobs of `cursor` counted it.
    pub fn told(&self, cursor: Cursor) -> &[Reaction] {
        Cursor::SETTLED.iter().position(|it| *it == cursor).map_or(&[], |place| &self.told[place])
    }

    fn events(&self) -> impl Iterator<Item = &Event> {
        iter::repeat_n(&self.event, self.times as usize)
    }

    /// Whether an upload that is sealed at `moment` counts it for `cursor`. A row that is dated far ahead is from a clock that
    /// has been set back. Its age is unknown, so it waits for nothing.
    fn is_due(&self, cursor: Cursor, moment: Moment) -> bool {
        let is_fresh =
            |hour: Slot| self.takes_late_actions() && hour.0.abs_diff(moment.now.0) <= HOURS_TO_ACT;
        let must_wait = |hour: Slot| match cursor {
            Cursor::Prompt | Cursor::Settled if moment.backlog.is_some_and(|it| it.contains(hour)) => true,
            Cursor::Prompt => false,
            Cursor::Settled => is_fresh(hour),
            Cursor::SettledDay if is_fresh(hour) => true,
            Cursor::WholeDay | Cursor::SettledDay => {
                moment.first_open_day(cursor == Cursor::SettledDay) <= hour.day()
                    && hour <= moment.now.plus(24)
            }
        };
        moment.takes_rows && self.waiting & cursor.bit() != 0 && !self.event.hour.is_some_and(must_wait)
    }
}

impl Rows {
    pub fn push(&mut self, id: WarningId, event: Event) {
        let (actions, waiting) = (Actions::of(&event), Cursor::ALL.iter().map(|it| it.bit()).sum());
        self.rows.push(Row {
            id,
            times: 1,
            twins: Vec::new(),
            event,
            actions,
            waiting,
            sealed: 0,
            first_upload: None,
            schema: self.schema,
            told: Default::default(),
            telling: None,
        });
    }

    /// Later rows are recorded by the schema of this `size`. So, for all that is known, were any that have none.
    pub fn set_schema(&mut self, size: u64) {
        self.schema = size;
        for least in [&mut self.counted_schema, &mut self.sealed_schema] {
            *least = if *least == 0 { size } else { size.min(*least) };
        }
        self.rows.iter_mut().filter(|row| row.schema == 0).for_each(|row| row.schema = size);
    }

    /// The schema that was taken to have the size `old` has this `size`.
    pub fn resize_schema(&mut self, old: u64, size: u64) {
        let of_rows = self.rows.iter_mut().map(|row| &mut row.schema);
        let all = of_rows.chain([&mut self.schema, &mut self.counted_schema, &mut self.sealed_schema]);
        all.filter(|it| **it == old).for_each(|it| *it = size);
    }

    /// Notes what the user did, in order, about each warning that is still held. It is one pass for all of them, since a search
    /// for each would not fit the fixed time.
    pub fn act(&mut self, mut actions: BTreeMap<WarningId, Vec<Action>>) {
        if actions.is_empty() {
            return;
        }
        let mut newest_first = Vec::with_capacity(self.rows.len());
        for mut row in self.rows.drain(..).rev() {
            if row.event.table == WARNINGS {
                // One that is acted on leaves the row that it shared.
                let leaving: Vec<_> = row.twins.extract_if(.., |id| actions.contains_key(id)).collect();
                for id in leaving.into_iter().rev() {
                    newest_first.push(row.split_off(id).after(actions.remove(&id)));
                }
                if let Some(own) = actions.remove(&row.id) {
                    if row.times > 1 {
                        // With no name left, it takes one that no warning has: they are random, or count up from a random one.
                        let heir = row.twins.pop().unwrap_or(WarningId(!row.id.0));
                        let id = mem::replace(&mut row.id, heir);
                        newest_first.push(row.split_off(id).after(Some(own)));
                    } else {
                        row = row.after(Some(own));
                    }
                }
            }
            newest_first.push(row);
        }
        self.rows.extend(newest_first.into_iter().rev());
    }

    /// Whether some later upload has yet to count what the user did about `warning`.
    pub fn awaits_action(&self, warning: WarningId) -> bool {
        self.rows.iter().any(|row| row.is_warning(warning) && row.waiting & Cursor::Settled.bit() != 0)
    }

    /// Ends the wait for actions on every warning so far.
    pub fn settle(&mut self) {
        self.rows.iter_mut().for_each(|row| row.actions.make_final());
    }

    /// The events that any of `cursors` has yet to pass.
    pub fn waiting_for(&self, cursors: &[Cursor]) -> impl Iterator<Item = &Event> {
        let bits: Cursors = cursors.iter().map(|it| it.bit()).sum();
        self.rows.iter().filter(move |row| row.waiting & bits != 0).flat_map(Row::events)
    }

    /// The events that the pending upload counts for `cursor`.
    pub fn sealed(&self, cursor: Cursor) -> impl Iterator<Item = &Event> {
        self.rows.iter().filter(move |row| row.sealed & cursor.bit() != 0).flat_map(Row::events)
    }

    /// The rows that [`seal`](Self::seal) will take for `cursor`.
    pub fn due(&self, cursor: Cursor, moment: Moment) -> impl Iterator<Item = &Row> {
        self.rows.iter().filter(move |row| row.is_due(cursor, moment))
    }

    /// The time that those rows are from.
    pub fn covered(&self, moment: Moment) -> Covered<'_> {
        self.coverage.at(moment, self.rows.iter().filter_map(|row| row.event.hour))
    }

    /// The size of the smallest schema that was in use in that time, or that any of those rows was recorded by.
    pub fn least_schema(&self) -> u64 {
        self.rows
            .iter()
            .filter(|row| row.waiting != 0)
            .map(|row| row.schema)
            .fold(self.counted_schema, u64::min)
    }

    /// The size of the largest schema by which any row was recorded that some job has yet to count, or may have to again.
    pub fn greatest_schema(&self) -> u64 {
        self.rows.iter().filter(|row| !row.is_idle()).map(|row| row.schema).max().unwrap_or(0)
    }

    /// The last day on which anything shows that the app ran.
    pub fn last_day_run(&self) -> Option<Day> {
        self.rows
            .iter()
            .filter_map(|row| row.event.hour)
            .chain(self.coverage.last_attempt())
            .max()
            .map(Slot::day)
    }

    /// Whether anything shows that the app ran before `day`.
    pub fn has_run_before(&self, day: Day) -> bool {
        let hours = self.rows.iter().filter_map(|row| row.event.hour);
        hours.chain(self.coverage.first_attempt()).any(|hour| hour.day() < day)
    }

    /// One for each row.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.rows.iter().map(|row| &row.event)
    }

    pub fn events_mut(&mut self) -> impl Iterator<Item = &mut Event> {
        self.rows.iter_mut().map(|row| &mut row.event)
    }

    pub fn uploads(&self) -> &[Slot] {
        &self.uploads
    }

    /// Moves the cursors, for an upload that is sealed at `moment`. An app with another schema last ran on `old_apps_day`.
    pub fn seal(&mut self, moment @ Moment { slot, .. }: Moment, old_apps_day: Option<Day>) {
        self.coverage.seal(moment, self.rows.iter().filter_map(|row| row.event.hour));
        let is_recent = |hour: Slot| hour.day().0.abs_diff(moment.now.day().0) <= MAX_DAYS_AGO;
        self.rows.retain(|row| !row.is_idle() || row.event.hour.is_some_and(is_recent));
        for row in &mut self.rows {
            row.sealed = Cursor::ALL.iter().filter(|it| row.is_due(**it, moment)).map(|it| it.bit()).sum();
            row.waiting &= !row.sealed;
            row.telling = Some(row.actions.reaction(&row.event));
            row.first_upload = row.first_upload.or((row.sealed != 0).then_some(slot));
        }
        let has_passed_it = moment.takes_rows && old_apps_day < Some(moment.first_open_day(true));
        self.sealed_schema = if has_passed_it { self.schema } else { self.counted_schema };
        self.uploads.push(slot);
    }

    /// The pending upload has counted, or may have. So its rows must never be counted again.
    pub fn erase_sealed(&mut self) {
        self.rows.retain(|row| row.waiting != 0 || row.takes_late_actions());
        for row in &mut self.rows {
            for (cursor, told) in Cursor::SETTLED.iter().zip(&mut row.told) {
                told.extend(row.telling.filter(|it| row.sealed & cursor.bit() != 0 && !told.contains(it)));
            }
            (row.sealed, row.first_upload) = (0, None);
        }
        (self.dropped_if_carried, self.counted_schema) = (0, self.sealed_schema);
        self.uploads.clear();
        self.coverage.erase_sealed();
    }

    /// The pending upload has not counted, and never will. So the cursors move back. No host has seen the uploads that are `unsent`.
    pub fn carry_sealed(&mut self, unsent: &[Slot]) {
        self.rows.iter_mut().for_each(|row| (row.waiting, row.sealed) = (row.waiting | row.sealed, 0));
        self.dropped += mem::take(&mut self.dropped_if_carried);
        let sent = self.uploads.iter().enumerate().filter(|(_, slot)| !unsent.contains(slot));
        self.abandon(sent.rev().nth(MAX_CARRIES).map_or(0, |(place, _)| place + 1));
    }

    /// Erases the rows that were first in one of the `oldest` uploads.
    fn abandon(&mut self, oldest: usize) {
        let abandoned = &self.uploads[..oldest];
        self.rows.retain(|row| row.first_upload.is_none_or(|slot| !abandoned.contains(&slot)));
        self.uploads.drain(..oldest).for_each(|slot| self.coverage.abandon(slot));
    }
}
