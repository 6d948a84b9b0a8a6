//! From warnings to a record.

use std::{cmp::Reverse, collections::HashMap};

use protocol::{Cell, CheckedJob, Condition, Domain, Rows, Value};
use zeroize::Zeroizing;

use crate::{
    Action, Columns, Cutoff, WARNINGS_SEEN, agenda::Agenda, known::Known, reading::Verified, state::State,
};

/// One thing that a job may count.
struct Row<'a> {
    columns: &'a Columns,
    /// The one column that the library fills in, and the app cannot.
    own: (&'static str, Value),
}

/// The record for all the offer's jobs. Those that the phone does not answer get empty sections. If counting is not done
/// by the cutoff, every section is empty: the upload must leave on time, and part of a count would be a wrong count.
pub(crate) fn record(
    verified: &Verified,
    agenda: &Agenda<'_>,
    state: &State,
    cutoff: &Cutoff<'_>,
) -> Zeroizing<Vec<u8>> {
    let seen = Value::Integer(state.warnings.len() as i64);
    let check_in = [Row { columns: &state.columns, own: (WARNINGS_SEEN, seen) }];
    let warnings: Vec<_> = (state.warnings.iter())
        .map(|(_, warning)| Row {
            columns: &warning.columns,
            own: (Action::COLUMN, Value::Name(warning.action.name().into())),
        })
        .collect();
    let mut sections = HashMap::new();
    for job in agenda.answered().map(|item| item.job) {
        let rows = match job.rows {
            Rows::Warnings => &warnings[..],
            Rows::CheckIns => &check_in,
        };
        let in_time = rows.iter().take_while(|_| !cutoff.has_passed());
        sections.insert(job.id(), cells(job, in_time, &verified.known));
    }
    if cutoff.has_passed() {
        sections.clear();
    }
    verified.offer.layout().pack(|job| sections.remove(&job.id()).unwrap_or_default())
}

/// The cohorts that `rows` touch: those with the most rows first, and among equals the one seen first. A row
/// that adds to none of the job's counters is not a reason to name its cohort.
fn cells<'a>(job: &CheckedJob, rows: impl Iterator<Item = &'a Row<'a>>, known: &Known) -> Vec<Cell> {
    let mut touched: Vec<(usize, Cell)> = Vec::new();
    for row in rows.filter(|row| row.meets(&job.filter)) {
        let counted =
            job.counters.is_empty() || job.counters.iter().any(|counter| row.meets(&counter.filter));
        let Some(cohort) = row.cohort(job, known).filter(|_| counted) else { continue };
        let place = touched.iter().position(|(_, cell)| cell.cohort == cohort.into()).unwrap_or_else(|| {
            touched.push((0, Cell { cohort: cohort.into(), counts: vec![0; job.counters.len()] }));
            touched.len() - 1
        });
        let (row_count, cell) = &mut touched[place];
        *row_count += 1;
        for (count, counter) in cell.counts.iter_mut().zip(&job.counters) {
            *count += u32::from(row.meets(&counter.filter));
        }
    }
    touched.sort_by_key(|(row_count, _)| Reverse(*row_count));
    touched.into_iter().take(job.max_cohorts as usize).map(|(_, cell)| cell).collect()
}

impl Row<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        if column == self.own.0 { Some(&self.own.1) } else { self.columns.get(column) }
    }

    fn meets(&self, filter: &[Condition]) -> bool {
        filter.iter().all(|condition| condition.holds(self.get(&condition.column)))
    }

    /// `None` if the row lies outside the job's dimensions.
    fn cohort(&self, job: &CheckedJob, known: &Known) -> Option<u64> {
        let positions = job.dimensions.iter().map(|d| position(&d.domain, self.get(&d.column)?, known));
        Some(job.cohort(&Zeroizing::new(positions.collect::<Option<Vec<_>>>()?)))
    }
}

fn position(domain: &Domain, value: &Value, known: &Known) -> Option<u64> {
    match (domain, value) {
        (Domain::Names(names), Value::Name(name)) => {
            names.iter().position(|each| each == name).map(|at| at as u64)
        }
        (Domain::Listed { blob, .. }, Value::Name(name)) => {
            known.lists.get(blob)?.get_index_of(name).map(|at| at as u64)
        }
        (Domain::Range { first, count }, Value::Integer(integer)) => {
            Some(integer.abs_diff(*first)).filter(|offset| integer >= first && offset < count)
        }
        _ => None,
    }
}
