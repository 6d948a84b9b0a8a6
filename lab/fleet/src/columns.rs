//! How a workload's dimensions appear in jobs, on phones and in the history.
//!
//! Inside the fleet a row is an index for each of the workload's dimensions, in the file's order.

use anyhow::{Result, ensure};
use checker::history::{Contents, SERIAL_COLUMN, Share, Start};
use phone::Value;
use phone::{Action, Columns, Warning};
use protocol::{CheckedJob, CohortKey, Domain};
use question::domain_name;

use crate::workload::{Dimension, MODEL_VERSION, Scope, Workload};

/// A dimension whose names are longer than this in all is published as the range of their indexes.
const MOST_NAME_BYTES: usize = 2048;
const LONGEST_NAME_BYTES: usize = 32;

/// What a job groups by.
pub fn dimension(workload: &Workload, dimension: &Dimension) -> protocol::Dimension {
    let range = Domain::Range { first: 0, count: workload.final_size(dimension) };
    let unnamed = if dimension.domains { Domain::Opaque } else { range };
    protocol::Dimension {
        column: column(dimension).into(),
        domain: names(dimension).cloned().map_or(unnamed, Domain::Names),
    }
}

/// What a phone says of itself, when its next upload will be the one numbered `serial`.
pub fn description(workload: &Workload, row: &[u64], serial: u64) -> Columns {
    columns(workload, row, |dimension| dimension.scope == Scope::Phone).integer(SERIAL_COLUMN, serial as i64)
}

/// What the app records for `row`.
pub fn warning(workload: &Workload, row: &[u64]) -> Warning {
    let acted = workload.dimension.iter().zip(row).find(|(dimension, _)| is_action(dimension));
    let action = acted.and_then(|(dimension, index)| action(&names(dimension)?[*index as usize]));
    let columns = columns(workload, row, |dimension| !is_action(dimension));
    Warning { columns, action: action.unwrap_or(Action::None) }
}

/// The key of the domain that has this index in a dimension of `domains`.
pub fn domain_key(index: u64) -> CohortKey {
    domain_name::pack(&link(index)).expect("it is a link")
}

/// What the history calls a released cohort: its number, or the index of the domain that it spells. A key that is
/// neither gets a number that no phone can have named.
pub fn cohort_number(key: CohortKey) -> u64 {
    let index = || domain_name::unpack(key)?.strip_suffix(".example")?.parse().ok();
    key.number().or_else(index).unwrap_or(u64::MAX)
}

/// The same for a cohort of `job` that a phone's disclosure spells out.
pub fn cohort_labelled(job: &CheckedJob, labels: &[(String, Value)]) -> u64 {
    let position = |(dimension, (_, label)): (&protocol::Dimension, &(String, Value))| match (
        &dimension.domain,
        label,
    ) {
        (Domain::Names(names), Value::Name(name)) => {
            names.iter().position(|it| it == name).map(|at| at as u64)
        }
        (_, Value::Name(domain)) => domain_name::pack(domain).map(cohort_number),
        (_, Value::Integer(index)) => u64::try_from(*index).ok(),
    };
    let positions: Option<Vec<_>> = job.dimensions.iter().zip(labels).map(position).collect();
    positions.map_or(u64::MAX, |positions| job.cohort(&positions))
}

/// The phone has to cut it down to its registrable domain. The zeros make domains sort as their indexes do.
fn link(index: u64) -> String {
    format!("https://www.{index:020}.example/pay")
}

/// The history's first line.
pub fn start(workload: &Workload, fronts: usize, shards: Vec<u32>, share: Option<Share>) -> Start {
    let names = |scope| {
        let within = workload.dimension.iter().filter(|dimension| dimension.scope == scope);
        within.map(|dimension| column(dimension).to_owned()).collect()
    };
    Start {
        phone_columns: names(Scope::Phone),
        warning_columns: names(Scope::Warning),
        fronts: Some(fronts),
        shards,
        share,
    }
}

/// What the history says that an upload was made from.
pub fn contents(workload: &Workload, row: &[u64], warnings: &[Vec<u64>]) -> Contents {
    let within = |row: &[u64], scope| -> Vec<u64> {
        let values = workload.dimension.iter().zip(row);
        values.filter(|(dimension, _)| dimension.scope == scope).map(|(_, value)| *value).collect()
    };
    let warnings =
        warnings.iter().map(|row| [within(row, Scope::Phone), within(row, Scope::Warning)].concat());
    Contents::Rows { phone: within(row, Scope::Phone), warnings: warnings.collect() }
}

/// Fails if a phone could not hold all the columns that jobs group by. It would drop some without a word.
pub fn check_size(workload: &Workload) -> Result<()> {
    let longest = |dimension: &Dimension| {
        let lengths = names(dimension).into_iter().flatten().map(String::len).zip(0..);
        lengths.max().map_or(0, |(_, index)| index)
    };
    let row: Vec<u64> = workload.dimension.iter().map(longest).collect();
    let all = columns(workload, &row, |_| true).integer(SERIAL_COLUMN, 0);
    let mut needed = workload.dimension.iter().filter(|dimension| is_used(workload, dimension)).map(column);
    ensure!(
        needed.all(|column| all.get(column).is_some()) && all.get(SERIAL_COLUMN).is_some(),
        "the jobs group by more dimensions than fit in a phone's {} bytes; use fewer, or shorter names",
        phone::MAX_COLUMNS_BYTES
    );
    Ok(())
}

fn columns(workload: &Workload, row: &[u64], wanted: impl Fn(&Dimension) -> bool) -> Columns {
    let value = |dimension: &Dimension, index: u64| match names(dimension) {
        None if dimension.domains => Value::Name(link(index)),
        Some(names) => Value::Name(names[index as usize].clone()),
        None => Value::Integer(index as i64),
    };
    (workload.dimension.iter().zip(row))
        .filter(|(dimension, _)| wanted(dimension) && is_used(workload, dimension))
        .map(|(dimension, index)| (column(dimension), value(dimension, *index)))
        .collect()
}

fn is_used(workload: &Workload, dimension: &Dimension) -> bool {
    workload.job.iter().any(|job| job.group_by.contains(&dimension.name))
}

/// Phones keep the column `action` for their own four actions, so any other dimension of that name is renamed.
fn column(dimension: &Dimension) -> &str {
    if dimension.name == Action::COLUMN && !is_action(dimension) {
        "action, as simulated"
    } else {
        &dimension.name
    }
}

fn is_action(dimension: &Dimension) -> bool {
    let all_actions = |names: &Vec<String>| names.iter().all(|name| action(name).is_some());
    dimension.name == Action::COLUMN
        && dimension.scope == Scope::Warning
        && names(dimension).is_some_and(all_actions)
}

fn action(name: &str) -> Option<Action> {
    Action::ALL.into_iter().find(|action| action.name() == name)
}

fn names(dimension: &Dimension) -> Option<&Vec<String>> {
    let fit = |names: &&Vec<String>| {
        let add = |sum: usize, name: &String| {
            Some(sum + name.len() + 1)
                .filter(|sum| *sum <= MOST_NAME_BYTES && name.len() <= LONGEST_NAME_BYTES)
        };
        names.iter().try_fold(0, add).is_some()
    };
    dimension.values.as_ref().filter(|_| dimension.name != MODEL_VERSION).filter(fit)
}
