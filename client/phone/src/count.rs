//! From events to a record.

use std::collections::BTreeMap;

use protocol::{Hash, Slot};
use question::{CHECK_INS, Value};
use zeroize::Zeroizing;

use crate::{
    Columns, Cutoff, Event, HOURS_AGO, MAX_HOURS_AGO,
    agenda::{Agenda, Answered},
    reading::Verified,
    state::State,
};

/// What a check-in's column of a table without events holds.
static NONE_SEEN: Value = Value::Integer(0);

/// One thing that a job may count: what the app gave, and what the library works out and the app cannot.
enum Row<'a> {
    Event { columns: &'a Columns, hours_ago: Option<Value> },
    CheckIn { columns: &'a Columns, seen: BTreeMap<&'a str, Value> },
}

/// The record for all the offer's jobs. Those that the phone does not answer get empty sections. If counting is not done
/// by the cutoff, every section is empty: the upload must leave on time, and part of a count would be a wrong count.
/// With the record comes whether it was done in time.
pub(crate) fn record(
    verified: &Verified,
    agenda: &Agenda<'_>,
    state: &State,
    now: Slot,
    cutoff: &Cutoff<'_>,
) -> (Zeroizing<Vec<u8>>, bool) {
    let tables = tables(state, now);
    let (mut sections, mut coins) = (Vec::new(), coins());
    for Answered { section, job, question, .. } in &agenda.answered {
        let in_time =
            tables.get(question.from.as_str()).into_iter().flatten().take_while(|_| !cutoff.has_passed());
        sections.push((*section, question.cells(job, in_time, &*verified.known, &mut coins)));
    }
    let is_in_time = !cutoff.has_passed();
    if !is_in_time {
        sections.clear();
    }
    (verified.offer.layout().pack_sections(sections), is_in_time)
}

/// Secret random numbers, all from one seed, so the system is asked for the same whatever the phone has recorded.
fn coins() -> impl FnMut() -> u64 {
    let (mut seed, mut drawn) = (crate::random::<40>(), 0u64);
    move || {
        drawn += 1;
        seed[32..].copy_from_slice(&drawn.to_le_bytes());
        u64::from_le_bytes(*Hash::of(&*seed).0.first_chunk().expect("a hash has eight bytes"))
    }
}

/// Each table's rows, oldest first, for an upload that is sealed in the hour `now` by the clock that dated the events.
fn tables(state: &State, now: Slot) -> BTreeMap<&str, Vec<Row<'_>>> {
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    for (_, Event { table, columns, hour }) in &state.events {
        let hours_ago =
            hour.map(|hour| Value::Integer(now.0.saturating_sub(hour.0).min(MAX_HOURS_AGO).into()));
        tables.entry(table.as_str()).or_default().push(Row::Event { columns, hours_ago });
    }
    let seen = tables.iter().map(|(table, rows)| (*table, Value::Integer(rows.len() as i64))).collect();
    tables.insert(CHECK_INS, vec![Row::CheckIn { columns: &state.columns, seen }]);
    tables
}

impl question::Row for &Row<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        match (self, column.strip_suffix("_seen")) {
            (Row::Event { hours_ago, .. }, _) if column == HOURS_AGO => hours_ago.as_ref(),
            (Row::CheckIn { seen, .. }, Some(table)) => seen.get(table).or(Some(&NONE_SEEN)),
            (Row::Event { columns, .. } | Row::CheckIn { columns, .. }, _) => columns.get(column),
        }
    }
}
