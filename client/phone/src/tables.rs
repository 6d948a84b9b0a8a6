//! The tables that jobs read: what the app gave, and the columns that the library works out and the app cannot.

use std::collections::BTreeMap;

use protocol::Slot;
use question::{CHECK_INS, Value, WARNINGS};

use crate::{
    Action, Columns, Config, HOURS_AGO, MAX_HOURS_AGO, MAX_WARNINGS, RECENT_HOURS, WARNINGS_RECENT,
    coverage::{Covered, EVENT_DATE, HOURS_COVERED, MAX_DAYS_AGO, Moment, SCHEMA_SIZE, day_column},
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
        /// Only for the cursors by whole days.
        days_ago: Option<Value>,
        /// The columns of [`Action::EVER`] that the library fills in.
        ever: [Option<(&'static str, Action)>; 2],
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
        for cursor in Cursor::ALL {
            let (mut seen, mut recent) = (BTreeMap::<_, i64>::new(), 0);
            for row in state.rows.due(cursor, moment) {
                let days_ago = match row.event.hour.and_then(|hour| covered.days_ago(hour.day())) {
                    _ if !cursor.is_by_day() => None,
                    Some(days) => Some(Value::Integer(days.into())),
                    None => continue,
                };
                let age = |hour: Slot| Value::Integer(now.0.saturating_sub(hour.0).min(MAX_HOURS_AGO).into());
                let (table, hours_ago) = (row.event.table.as_str(), row.event.hour.map(age));
                tables.entry((cursor, table)).or_default().push(Row::Event {
                    row,
                    hours_ago,
                    days_ago,
                    ever,
                });
                *seen.entry(table).or_default() += i64::from(row.times);
                let is_recent = row.event.hour.is_some_and(|hour| now <= hour.plus(RECENT_HOURS));
                recent += i64::from(table == WARNINGS && is_recent) * i64::from(row.times);
            }
            if cursor.is_by_day() {
                continue;
            }
            let mut coverage = coverage_columns(&covered, config);
            if config.fills_in(WARNINGS_RECENT) {
                coverage.insert(WARNINGS_RECENT.into(), Value::Integer(recent.min(MAX_WARNINGS as i64)));
            }
            let seen = seen
                .into_iter()
                .map(|(table, rows)| (table, Value::Integer(rows.min(MAX_WARNINGS as i64))))
                .collect();
            tables
                .insert((cursor, CHECK_INS), vec![Row::CheckIn { columns: &state.columns, seen, coverage }]);
        }
        Self(tables)
    }

    pub fn rows(&self, cursor: Cursor, table: &'a str) -> impl Iterator<Item = &Row<'a>> {
        self.0.get(&(cursor, table)).into_iter().flatten()
    }
}

fn coverage_columns(covered: &Covered<'_>, config: &Config) -> BTreeMap<String, Value> {
    let days = (1..=MAX_DAYS_AGO).flat_map(|days| [(days, false), (days, true)]);
    days.map(|(days, awaits)| (day_column(days, awaits), covered.carries(days, awaits).into()))
        .chain([(HOURS_COVERED.into(), covered.hours().into())])
        .chain(config.schema().map(|schema| (SCHEMA_SIZE.into(), schema.size())))
        .filter(|(name, _)| config.fills_in(name))
        .map(|(name, number)| (name, Value::Integer(number)))
        .collect()
}

impl question::Row for &Row<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        match self {
            Row::Event { hours_ago, .. } if column == HOURS_AGO => hours_ago.as_ref(),
            Row::Event { days_ago: Some(days), .. } if column == EVENT_DATE => Some(days),
            Row::Event { row, ever, .. } => match ever.iter().flatten().find(|(name, _)| *name == column) {
                Some((_, action)) => Some(if row.actions.has(*action) { &ONE } else { &ZERO }),
                None => row.event.columns.get(column),
            },
            Row::CheckIn { columns, seen, coverage } => match column.strip_suffix("_seen") {
                Some(table) => seen.get(table).or(Some(&ZERO)),
                None => coverage.get(column).or_else(|| columns.get(column)),
            },
        }
    }

    fn times(&self) -> u32 {
        if let Row::Event { row, .. } = self { row.times } else { 1 }
    }
}
