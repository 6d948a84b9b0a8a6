//! The tables that jobs read: what the app gave, and the columns that the library works out and the app cannot.

use std::collections::BTreeMap;

use protocol::Slot;
use question::{CHECK_INS, Value};

use crate::{
    Action, Columns, Config, HOURS_AGO, MAX_HOURS_AGO, MAX_WARNINGS,
    rows::{self, Cursor},
    state::State,
};

static ZERO: Value = Value::Integer(0);
static ONE: Value = Value::Integer(1);

/// Each table's rows for each cursor, oldest first.
pub(crate) struct Tables<'a>(BTreeMap<(Cursor, &'a str), Vec<Row<'a>>>);

/// One thing that a job may count.
pub(crate) enum Row<'a> {
    Event {
        row: &'a rows::Row,
        hours_ago: Option<Value>,
        /// The columns of [`Action::EVER`] that the library fills in.
        ever: [Option<(&'static str, Action)>; 2],
    },
    CheckIn {
        columns: &'a Columns,
        seen: BTreeMap<&'a str, Value>,
    },
}

impl<'a> Tables<'a> {
    /// For an upload that is sealed in the hour `now` by the clock that dated the events.
    pub fn of(state: &'a State, now: Slot, config: &Config) -> Self {
        let ever = Action::EVER.map(|it| config.fills_in(it.0).then_some(it));
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        for cursor in Cursor::ALL {
            let mut seen = BTreeMap::<_, i64>::new();
            for row in state.rows.due(cursor, now) {
                let age = |hour: Slot| Value::Integer(now.0.saturating_sub(hour.0).min(MAX_HOURS_AGO).into());
                let (table, hours_ago) = (row.event.table.as_str(), row.event.hour.map(age));
                tables.entry((cursor, table)).or_default().push(Row::Event { row, hours_ago, ever });
                *seen.entry(table).or_default() += i64::from(row.times);
            }
            let seen = seen
                .into_iter()
                .map(|(table, rows)| (table, Value::Integer(rows.min(MAX_WARNINGS as i64))))
                .collect();
            tables.insert((cursor, CHECK_INS), vec![Row::CheckIn { columns: &state.columns, seen }]);
        }
        Self(tables)
    }

    pub fn rows(&self, cursor: Cursor, table: &'a str) -> impl Iterator<Item = &Row<'a>> {
        self.0.get(&(cursor, table)).into_iter().flatten()
    }
}

impl question::Row for &Row<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        match self {
            Row::Event { hours_ago, .. } if column == HOURS_AGO => hours_ago.as_ref(),
            Row::Event { row, ever, .. } => match ever.iter().flatten().find(|(name, _)| *name == column) {
                Some((_, action)) => Some(if row.actions.has(*action) { &ONE } else { &ZERO }),
                None => row.event.columns.get(column),
            },
            Row::CheckIn { columns, seen } => match column.strip_suffix("_seen") {
                Some(table) => seen.get(table).or(Some(&ZERO)),
                None => columns.get(column),
            },
        }
    }

    fn times(&self) -> u32 {
        if let Row::Event { row, .. } = self { row.times } else { 1 }
    }
}
