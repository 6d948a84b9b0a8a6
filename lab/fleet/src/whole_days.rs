//! Workloads with a dimension `event_date`, whose jobs on warnings all count whole days.

use std::collections::BTreeSet;

use phone::{Event, MemoryStorage, Phone, Value, coverage::EVENT_DATE};

use crate::{
    columns,
    workload::{Scope, Workload},
};

/// The column that holds a warning's place among all that its phone has recorded.
const PLACE: &str = "place";
const DAY_S: u64 = 86_400;

/// The place of that dimension, if the workload has it.
pub fn dimension(workload: &Workload) -> Option<usize> {
    workload.dimension.iter().position(|it| it.name == EVENT_DATE && it.scope == Scope::Warning)
}

/// What the app records for the warning `row`, after so many `earlier` ones. Its value there says how many days before `now` it was.
pub fn warning(workload: &Workload, row: &[u64], earlier: usize, now: u64) -> Event {
    let event = Event::from(columns::warning(workload, row));
    let Some(date) = dimension(workload) else { return event };
    Event::new(&event.table, event.columns.integer(PLACE, earlier as i64))
        .at(now.saturating_sub(row[date].saturating_mul(DAY_S)))
}

/// Those of all the `recorded` warnings that are in the pending upload, with their ages in the dimension `date`.
pub fn sealed(phone: &Phone<MemoryStorage>, recorded: &[Vec<u64>], date: usize) -> Vec<Vec<u64>> {
    let row = |(event, days_ago): (&Event, u32)| {
        let Some(&Value::Integer(place)) = event.columns.get(PLACE) else { return None };
        let mut row = recorded[place as usize].clone();
        row[date] = days_ago.into();
        Some(row)
    };
    phone.sealed_days().filter_map(row).collect()
}

/// The place of each dated warning in the pending upload, after whether it is there for the jobs by whole days or for the others.
pub fn sealed_places(phone: &Phone<MemoryStorage>) -> BTreeSet<(bool, i64)> {
    let (prompt, by_day) = (phone.sealed_events(), phone.sealed_days());
    let events = prompt.map(|event| (false, event)).chain(by_day.map(|(event, _)| (true, event)));
    let place = |(is_by_day, event): (bool, &Event)| match event.columns.get(PLACE) {
        Some(&Value::Integer(place)) => Some((is_by_day, place)),
        _ => None,
    };
    events.filter_map(place).collect()
}
