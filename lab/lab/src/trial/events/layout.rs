//! Which of a file's columns holds what.

use anyhow::{Context, Result, bail, ensure};
use phone::{Action, Column, HOURS_AGO, Values, coverage::EVENT_DATE};

use super::{
    Options,
    file::{bare, plain_name},
    times::is_time,
};

/// What exports call the time of an event.
const TIME_NAMES: &[&str] = &[
    "timestamp",
    "ts",
    "datetime",
    "date_time",
    "date",
    "day",
    "dt",
    "event_time",
    "event_timestamp",
    "event_date",
    "created_at",
    "occurred_at",
];

/// The names of the file's columns that are read.
#[derive(PartialEq)]
pub struct Layout {
    pub phone: Option<String>,
    pub time: Option<String>,
    pub table: Option<String>,
    /// The job's columns that are read, with the action that each tests, if it follows from the column `action`.
    pub columns: Vec<(String, Option<Action>)>,
}

/// The names by which a heading is recognised: those that it must have, the table's others, and common words.
pub struct KnownNames {
    kinds: [Vec<String>; 3],
    /// Those of the job's columns that hold integers.
    pub integers: Vec<String>,
}

impl KnownNames {
    /// For a job that `reads` some columns of a `table`.
    pub fn new(options: &Options, table: &[&Column], reads: &[&Column]) -> Self {
        let given = [&options.phone_column, &options.time_column].into_iter().flatten();
        let kinds = [
            given.chain(reads.iter().map(|it| &it.name)).map(|it| plain_name(it)).collect(),
            table.iter().map(|it| plain_name(&it.name)).collect(),
            ["phone", "time", "table"].iter().chain(TIME_NAMES).map(|it| plain_name(it)).collect(),
        ];
        let integers = reads.iter().filter(|it| matches!(it.values, Values::Range { .. }) && !is_date(it));
        Self { kinds, integers: integers.map(|it| plain_name(&it.name)).collect() }
    }

    /// How many of each kind a row has. A common word may well be a value, so the greatest of these is the heading's.
    pub fn among(&self, row: &[String]) -> [usize; 3] {
        self.kinds.each_ref().map(|kind| kind.iter().filter(|it| row.contains(it)).count())
    }
}

impl Layout {
    /// For a job that `reads` some columns of a `table`, and a file with this `heading` and `first_row`.
    pub fn of(
        heading: &[String],
        first_row: impl FnOnce() -> Vec<String>,
        options: &Options,
        table: &[&Column],
        reads: &[&Column],
    ) -> Result<Self> {
        let find = |name: &str| heading.iter().find(|it| *it == name).cloned();
        let lacks = |what: String| format!("{what}, and the file's columns are {:.1000}", heading.join(", "));
        let chosen = |option: &str, given: &Option<String>, default| match given {
            Some(name) => {
                find(&plain_name(name)).map(Some).with_context(|| lacks(format!("{option} is {name}")))
            }
            None => Ok(find(default)),
        };
        let phone = chosen("--phone-column", &options.phone_column, "phone")?;
        let time = match chosen("--time-column", &options.time_column, "time")? {
            _ if options.one_day => None,
            None => other_time(heading, first_row, table)?,
            named => named,
        };
        let mut columns = Vec::new();
        for column in reads {
            let name = &column.name;
            let ever = Action::EVER.iter().find(|(ever, _)| ever == name && column.is_built_in());
            match (find(name), ever.filter(|_| find(Action::COLUMN).is_some())) {
                _ if is_date(column) => {}
                (Some(name), _) => columns.push((name, None)),
                (None, Some((_, action))) => columns.push((name.clone(), Some(*action))),
                (None, None) if name == HOURS_AGO && time.is_some() => {}
                (None, None) => bail!(lacks(format!("the job reads {name}"))),
            }
        }
        Ok(Self { phone, time, table: find("table"), columns })
    }

    /// Where `heading` has the phone, the time and the table, for those that it has, and then each of the job's columns.
    pub fn places(&self, heading: &[String]) -> Result<Vec<usize>> {
        let own = self.columns.iter().map(|(name, action)| action.map_or(&**name, |_| Action::COLUMN));
        let place = |name: &str| {
            let mut places = (0..heading.len()).filter(|at| heading[*at] == name);
            let place = places.next().with_context(|| format!("it has no column named {name}"))?;
            ensure!(places.next().is_none(), "it has two columns named {name}; rename or remove one");
            Ok(place)
        };
        [&self.phone, &self.time, &self.table]
            .into_iter()
            .flatten()
            .map(String::as_str)
            .chain(own)
            .map(place)
            .collect()
    }
}

/// Whether it is the day of the event, which follows from the time.
fn is_date(column: &Column) -> bool {
    column.name == EVENT_DATE && column.is_built_in()
}

/// With no column named `time`, one that has another usual name for it. Days are not merged if any other holds times.
fn other_time(
    heading: &[String],
    first_row: impl FnOnce() -> Vec<String>,
    table: &[&Column],
) -> Result<Option<String>> {
    let is_spare = |name: &&String| table.iter().all(|column| column.name != **name || is_date(column));
    let mut names: Vec<_> =
        heading.iter().filter(is_spare).filter(|it| TIME_NAMES.contains(&it.as_str())).collect();
    match names[..] {
        [only] => return Ok(Some(only.clone())),
        [] => {
            let with_times = heading.iter().zip(first_row()).filter(|(_, cell)| is_time(bare(cell)));
            names.extend(with_times.map(|(name, _)| name).filter(is_spare));
        }
        _ => {}
    }
    ensure!(
        names.is_empty(),
        "it has no column named time, and has times in {names:?}. Give --time-column with the one that says when each \
         event happened, or --one-day to count all rows as one day's"
    );
    Ok(None)
}
