//! Questions about one phone across days and tables. See journal/steps.md.
//!
//! A phone goes through its rows once, oldest first. A row that passes the next step takes it, and yields a row of the table
//! [`STEPS`], which the job counts as any other. Each release begins at the first step, so a phone takes each step once in it.

use std::{fmt, iter};

use protocol::Day;
use serde::{Deserialize, Serialize};

use crate::{Expr, Row, Value};

/// The table with a row for each step that a phone takes. No schema can declare this name.
pub const STEPS: &str = "(steps)";
/// Its column that numbers the step, from 1. Its others are the phone's, as they were at the release's first step.
pub const STEP: &str = "step";
/// A phone takes no more, however many a question lists.
pub const MAX_STEPS: usize = 8;

/// Something that happens on a phone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// The table that has a row for it.
    pub from: String,
    /// What must be true of that row.
    #[serde(rename = "where", default, skip_serializing_if = "Option::is_none")]
    pub filter: Option<Expr>,
    /// Whether the row must be of a later UTC day than the one that took the step before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub new_day: bool,
}

/// How far a phone has got in one release. It has no `Debug`, since it follows from the phone's rows.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    taken: u8,
    /// That of the row which took the last step.
    day: u32,
}

/// A row of [`STEPS`].
pub struct Reached<R> {
    step: Value,
    phone: R,
}

impl Progress {
    /// Takes the `steps` that `row` passes, which is of this `table` and `day`. One event takes one step at most.
    pub fn advance(&mut self, steps: &[Step], table: &str, day: Day, row: &impl Row) {
        for _ in 0..row.times() {
            let taken = usize::from(self.taken);
            let Some(next) = self.next(steps).filter(|next| next.is_passed_by(table, row)) else { return };
            // A late action brings back a row that has had its turn, and whose place in its own day is no longer known.
            let mut earlier = iter::successors(row.as_counted(), Row::as_counted);
            let has_had_its_turn =
                earlier.any(|was| steps[..=taken].iter().any(|step| step.is_passed_by(table, &was)));
            let needs_new_day = taken > 0 && (next.new_day || row.as_counted().is_some());
            if has_had_its_turn || needs_new_day && day.0 <= self.day {
                return;
            }
            *self = Self { taken: self.taken + 1, day: day.0 };
        }
    }

    /// The one of these `steps` that a row can take now, if any is left.
    pub fn next(self, steps: &[Step]) -> Option<&Step> {
        steps.iter().take(MAX_STEPS).nth(self.taken.into())
    }

    /// The rows for the steps that have been taken since `earlier`, on a phone with these columns.
    pub fn since<R: Clone>(self, earlier: Self, phone: R) -> Vec<Reached<R>> {
        let row = |before: u8| Reached::new(usize::from(before) + 1, phone.clone());
        (earlier.taken..self.taken).map(row).collect()
    }
}

impl Step {
    fn is_passed_by(&self, table: &str, row: &impl Row) -> bool {
        self.from == table && self.filter.as_ref().is_none_or(|test| test.holds(row, 0) == Some(true))
    }

    /// All of `steps`, in plain English.
    pub fn in_words(steps: &[Self]) -> String {
        match steps {
            [only] => format!("phones with {only}, once in each release"),
            [first, rest @ ..] if rest.iter().all(|it| *it == Self { new_day: true, ..first.clone() }) => {
                format!("each phone's first {} days in a release with {first}, as steps", steps.len())
            }
            _ => {
                let step = |(step, number): (&Self, usize)| {
                    format!("({number}) {step}{}", if step.new_day { ", on a later day" } else { "" })
                };
                let steps = Vec::from_iter(steps.iter().zip(1..).map(step));
                format!("the steps that each phone takes in a release: {}", steps.join(", then "))
            }
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.from.replace('_', "-").fmt(f)?;
        self.filter.iter().try_for_each(|test| write!(f, " where {test}"))
    }
}

impl<R> Reached<R> {
    /// For the step with this `number`, on a phone with these columns.
    pub fn new(number: usize, phone: R) -> Self {
        Self { step: Value::Integer(number as i64), phone }
    }
}

impl<R: Row> Row for &Reached<R> {
    fn get(&self, column: &str) -> Option<&Value> {
        if column == STEP { Some(&self.step) } else { self.phone.get(column) }
    }
}
