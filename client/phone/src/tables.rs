//! The tables that jobs read: what the app gave, and the columns that the library works out and the app cannot.

use std::collections::BTreeMap;

use protocol::{Day, Slot};
use question::{CHECK_INS, Value, WARNINGS};

use crate::{
    Action, Columns, Config, HOURS_AGO, MAX_HOURS_AGO, MAX_WARNINGS, RECENT_HOURS, WARNINGS_RECENT,
    agenda::Answered,
    coverage::{Covered, EVENT_DATE, HOURS_COVERED, MAX_DAYS_AGO, Moment, SCHEMA_SIZE, day_column},
    event::Actions,
    map_of,
    rows::{self, Cursor},
    state::State,
};

static ZERO: Value = Value::Integer(0);
static ONE: Value = Value::Integer(1);

pub(crate) struct Tables<'a> {
    /// Each table's rows for each cursor, oldest first.
    rows: BTreeMap<(Cursor, &'a str), Vec<Row<'a>>>,
    /// The size of the smallest schema of which the state has an outline.
    least_outlined: u64,
}

/// One thing that a job may count.
pub(crate) enum Row<'a> {
    Event {
        row: &'a rows::Row,
        place: usize,
        hours_ago: Option<Value>,
        /// Only for the cursors by whole days.
        days_ago: Option<Value>,
        /// The columns of [`Action::EVER`] that the library fills in.
        ever: [Option<(&'static str, Action)>; 2],
        actions: Actions,
        /// If this is the warning as it was counted before, what its column held then.
        earlier_action: Option<Value>,
        as_counted: Option<Box<Self>>,
    },
    CheckIn {
        columns: &'a Columns,
        seen: BTreeMap<&'a str, Value>,
        coverage: BTreeMap<String, Value>,
    },
}

impl<'a> Tables<'a> {
    /// For an upload that is sealed at `moment`.
    pub fn of(state: &'a State, moment @ Moment { now, .. }: Moment, config: &Config) -> Self {
        let ever = Action::EVER.map(|it| config.fills_in(it.0).then_some(it));
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        let covered = state.rows.covered(moment);
        for cursor in Cursor::ALL.into_iter().filter(|_| moment.takes_rows) {
            let (mut seen, mut recent) = (BTreeMap::<_, i64>::new(), 0);
            for (place, row) in state.rows.due(cursor, moment).enumerate() {
                let days_ago = match row.event.hour.and_then(|hour| covered.days_ago(hour.day())) {
                    _ if !cursor.is_by_day() => None,
                    Some(days) => Some(Value::Integer(days.into())),
                    None => continue,
                };
                let age = |hour: Slot| Value::Integer(now.0.saturating_sub(hour.0).min(MAX_HOURS_AGO).into());
                let (table, hours_ago) = (row.event.table.as_str(), row.event.hour.map(age));
                let with = |actions, earlier_action, as_counted| {
                    let (hours_ago, days_ago) = (hours_ago.clone(), days_ago.clone());
                    Row::Event { row, place, hours_ago, days_ago, ever, actions, earlier_action, as_counted }
                };
                let as_counted = row
                    .told(cursor)
                    .iter()
                    .fold(None, |earlier, it| Some(Box::new(with(it.actions, it.column(), earlier))));
                let new = i64::from(row.times) * i64::from(as_counted.is_none());
                let is_recent = row.event.hour.is_some_and(|hour| now <= hour.plus(RECENT_HOURS));
                *seen.entry(table).or_default() += new;
                recent += new * i64::from(table == WARNINGS && is_recent);
                tables.entry((cursor, table)).or_default().push(with(row.actions, None, as_counted));
            }
            if cursor.is_by_day() {
                continue;
            }
            let mut coverage = coverage_columns(&covered, state.rows.least_schema(), config);
            if config.fills_in(WARNINGS_RECENT) {
                coverage.insert(WARNINGS_RECENT.into(), Value::Integer(recent.min(MAX_WARNINGS as i64)));
            }
            let seen = map_of(
                seen.into_iter().map(|(table, rows)| (table, Value::Integer(rows.min(MAX_WARNINGS as i64)))),
            );
            tables
                .insert((cursor, CHECK_INS), vec![Row::CheckIn { columns: &state.columns, seen, coverage }]);
        }
        let least_outlined = state.outlines.first().map_or(0, |it| it.size);
        Self { rows: tables, least_outlined }
    }

    /// Without the rows of apps that would have skipped the job. Where no outline says so, only the row itself can.
    pub fn rows(&self, item: &'a Answered<'a>) -> impl Iterator<Item = &Row<'a>> {
        let is_too_old = move |row: &rows::Row| {
            let lacks = |column: &String| row.event.columns.get(column).is_none();
            row.schema < item.least_schema
                || row.schema < self.least_outlined && item.required.iter().any(lacks)
        };
        let rows = self.rows.get(&(item.cursor, &item.question.from)).into_iter().flatten();
        rows.filter(move |row| !matches!(row, Row::Event { row, .. } if is_too_old(row)))
    }

    /// The rows of `table` for a step of `item`, from the [place](Row::place) `first` on.
    pub fn rows_from(
        &self,
        item: &'a Answered<'a>,
        table: &'a str,
        first: usize,
    ) -> impl Iterator<Item = &Row<'a>> {
        let rows = self.rows.get(&(item.cursor, table)).map_or(&[][..], |it| it);
        let later = rows[rows.partition_point(|row| row.place() < first)..].iter();
        later.filter(|row| !matches!(row, Row::Event { row, .. } if row.schema < item.least_schema))
    }
}

impl Row<'_> {
    /// It is greater for a later row, of whichever table.
    pub fn place(&self) -> usize {
        if let Self::Event { place, .. } = self { *place } else { 0 }
    }

    /// That of an event.
    pub fn day(&self) -> Option<Day> {
        if let Self::Event { row, .. } = self { row.event.hour.map(Slot::day) } else { None }
    }
}

/// An upload that is partly an older app's, for any job, gives the size of that app's schema.
fn coverage_columns(covered: &Covered<'_>, earlier_schema: u64, config: &Config) -> BTreeMap<String, Value> {
    let days = (1..=MAX_DAYS_AGO).flat_map(|days| [(days, false), (days, true)]);
    let columns = days
        .map(|(days, awaits)| (day_column(days, awaits), covered.carries(days, awaits).into()))
        .chain([(HOURS_COVERED.into(), covered.hours().into())])
        .chain(config.schema().map(|schema| {
            (SCHEMA_SIZE.into(), schema.size().min(earlier_schema.try_into().unwrap_or(i64::MAX)))
        }))
        .filter(|(name, _)| config.fills_in(name))
        .map(|(name, number)| (name, Value::Integer(number)));
    map_of(columns)
}

impl question::Row for Columns {
    fn get(&self, column: &str) -> Option<&Value> {
        Columns::get(self, column)
    }
}

impl question::Row for &Row<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        match self {
            Row::Event { hours_ago, .. } if column == HOURS_AGO => hours_ago.as_ref(),
            Row::Event { days_ago: Some(days), .. } if column == EVENT_DATE => Some(days),
            Row::Event { earlier_action: Some(action), .. } if column == Action::COLUMN => Some(action),
            Row::Event { row, ever, actions, .. } => {
                match ever.iter().flatten().find(|(name, _)| *name == column) {
                    Some((_, action)) => Some(if actions.has(*action) { &ONE } else { &ZERO }),
                    None => row.event.columns.get(column),
                }
            }
            Row::CheckIn { columns, seen, coverage } => match column.strip_suffix("_seen") {
                Some(table) => seen.get(table).or(Some(&ZERO)),
                None => coverage.get(column).or_else(|| columns.get(column)),
            },
        }
    }

    fn as_counted(&self) -> Option<Self> {
        if let Row::Event { as_counted, .. } = *self { as_counted.as_deref() } else { None }
    }

    fn times(&self) -> u32 {
        if let Row::Event { row, .. } = self { row.times } else { 1 }
    }
}
