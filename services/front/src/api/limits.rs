//! The ends of the columns that a job adds up. No I/O.

use std::fmt;

use protocol::Job;
use question::{Expr, Notes, Question, Value};
use serde::Serialize;

/// The range of a column of integers that a job sums, averages, ranks or puts through a function. `Display` gives it as in exports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Limit {
    /// Its name.
    pub column: String,
    /// Its least value when the job was made.
    pub from: i64,
    /// Its greatest value then.
    pub to: i64,
}

impl Limit {
    /// Those of `job`.
    pub fn of(job: &Job) -> Vec<Self> {
        let Ok(question) = job.question.parse::<Question>() else { return Vec::new() };
        // The notes number a column's names too, and nothing lies beyond those.
        let has_names = |column: &str| {
            question.filter.iter().chain(question.select.values()).flat_map(Expr::nodes).any(|it| {
                matches!(it, Expr::In(tested, values)
                    if **tested == Expr::column(column) && matches!(values.first(), Some(Value::Name(_))))
            })
        };
        let ranges = Notes::of(job).ranges.into_iter().filter(|(column, _)| !has_names(column));
        ranges.map(|(column, (from, to))| Self { column, from, to }).collect()
    }

    /// What it means, for people.
    pub fn explanation(&self) -> String {
        let Self { column, from, to } = self;
        format!(
            "Limit: {column} runs from {from} to {to}. Sums, averages and percentiles take a value beyond that as the nearer \
             end, and earlier versions of the SDK drop it."
        )
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}..{}", self.column, self.from, self.to)
    }
}
