//! The two parts of a job that aggregators never read. No I/O.
//!
//! A job's [`Question`] tells a phone how to turn its rows into cells. Its [`Notes`] tell a front how to present the
//! totals. Both are JSON text inside the job's entry, and privacy rests on neither: whatever a phone computes, the job's
//! bounds and noise apply to it. So the language can grow without a new aggregator, and a phone that meets a question
//! from the future skips that one job and answers the others.
//!
//! ```
//! use question::{Expr, Question};
//!
//! let question: Question = r#"{"from":"warnings","where":{"between":[{"column":"score"},8,null]}}"#.parse()?;
//! assert_eq!(question.filter, Some(Expr::column("score").between(Some(8), None)));
//! assert!(r#"{"from":"warnings","where":{"like":[{"column":"region"},"B%"]}}"#.parse::<Question>().is_err());
//! # Ok::<(), serde_json::Error>(())
//! ```

mod attachments;
mod beside;
mod count;
pub mod domain_name;
mod expr;
mod hints;
mod notes;
mod rollout;
mod sample;
mod sentence;
mod steps;
mod term;
mod watch;
mod words;

use std::{
    collections::{BTreeMap, BTreeSet},
    str::FromStr,
};

use protocol::{Counter, Dimension, Hash, Job};
use serde::{Deserialize, Serialize};

pub use crate::{
    attachments::attachments,
    beside::MAX_BESIDE,
    count::{Lists, Touched},
    expr::{Expr, Row, Value},
    hints::OPENS_ITS_OWN_TESTS,
    notes::{Classes, Formula, LeadsInto, MAX_ORDER, Measure, Notes, Order, Pair},
    rollout::{Criteria, Criterion, Rollout, Stage},
    sample::Sample,
    sentence::sentence,
    steps::{MAX_STEPS, Progress, Reached, STEP, STEPS, Step},
    term::{Operation, Term},
    watch::{MAX_WATCHES, Watch, When},
};

/// The table with a row for each warning that the user was shown.
pub const WARNINGS: &str = "warnings";
/// The table with one row, which describes the phone as it uploads.
pub const CHECK_INS: &str = "check_ins";
/// The label of the rows whose value a dimension does not list.
pub const OTHER: &str = "(other)";

/// Whether the text of a question has a [`Question::least_edition`].
pub fn names_edition(question: &str) -> bool {
    question.starts_with(r#"{"edition":"#)
}

/// What a phone computes for a job. What it does not use is left out of its text, so that older phones can read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    /// It asks nothing, and makes phones of an earlier edition skip the job. Those take on fewer jobs, and this one is then not
    /// among them. It comes first, so that [`names_edition`] need not parse.
    #[serde(rename = "edition", default, skip_serializing_if = "Option::is_none")]
    pub least_edition: Option<u8>,
    /// The table whose rows are counted.
    pub from: String,
    /// A row is left out unless this is true of it.
    #[serde(rename = "where", default, skip_serializing_if = "Option::is_none")]
    pub filter: Option<Expr>,
    /// A row's value in each of the job's dimensions, and what it adds to each counter, by name. A dimension that is not
    /// here is the column of the same name, and a counter that is not here adds 1.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub select: BTreeMap<String, Expr>,
    /// Whether a row also counts in subtotals, as in SQL's `ROLLUP`. If so, the last value of each dimension stands for
    /// all the others.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rollup: bool,
    /// For some columns, the least and the greatest value that an app must be able to record, or else it skips the job.
    /// Names are numbered from 0. A schema never loses one, so an app that lists fewer is older than the job.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub needs: BTreeMap<String, (i64, i64)>,
    /// With this, a phone sends one cohort, drawn at random. Without it, it sends those with the most rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sample: Option<Sample>,
    /// Whether a row waits until its UTC day has ended. The column `event_date` then says how many days ago that day was.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub whole_days: bool,
    /// With this, a phone answers only if it has joined that rollout, and its cohort is its arm.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollout: Option<Rollout>,
    /// See [`attachments`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub attach: Vec<Hash>,
    /// With these, the rows that are counted are those of [`STEPS`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub steps: Vec<Step>,
    /// In a job that groups by a domain, the small dimensions that it also groups by.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub beside: Vec<Dimension>,
    /// As [`Notes::others`], in a question that is [for counting](Self::for_counting). Earlier phones would skip a job that had
    /// this in its question.
    #[serde(skip)]
    pub others: Vec<String>,
}

/// What a job reads of one table that an app records.
pub struct Source<'a> {
    /// Its name.
    pub table: &'a str,
    /// All that is worked out from its rows.
    pub exprs: Vec<&'a Expr>,
    /// The columns that those read, and any that are grouped by.
    pub columns: BTreeSet<&'a str>,
}

impl Question {
    /// Counts every row of `table`, by the columns that the job's dimensions name.
    pub fn of(table: &str) -> Self {
        Self {
            least_edition: None,
            from: table.into(),
            filter: None,
            select: BTreeMap::new(),
            rollup: false,
            needs: BTreeMap::new(),
            sample: None,
            whole_days: false,
            rollout: None,
            attach: Vec::new(),
            steps: Vec::new(),
            beside: Vec::new(),
            others: Vec::new(),
        }
    }

    /// Only of the rows that pass `filter`.
    pub fn filtered(self, filter: Expr) -> Self {
        Self { filter: Some(filter), ..self }
    }

    /// With `expr` for the dimension or counter called `name`.
    pub fn selecting(mut self, name: &str, expr: Expr) -> Self {
        self.select.insert(name.into(), expr);
        self
    }

    /// As a job holds it.
    pub fn text(&self) -> String {
        serde_json::to_string(self).expect("a question always encodes")
    }

    /// The first edition of the language that has all its members. An SDK of an earlier one skips it. Version 0.1 has the first.
    pub fn edition(&self) -> u32 {
        let steps = self.steps.iter().flat_map(|it| &it.filter);
        let mut exprs = self.filter.iter().chain(self.select.values()).chain(steps);
        match () {
            () if self.least_edition.is_some() => 3,
            () if self.has_means() || self.has_units() || !self.beside.is_empty() || self.has_steps() => 3,
            () if self.rollout.is_some() || !self.attach.is_empty() => 3,
            () if exprs.any(Expr::compares_columns) => 3,
            () if self.sample.is_some() || self.whole_days => 2,
            () => 1,
        }
    }

    /// Whether what it says of the counters and the dimensions of `job` is true of them. Phones skip the job otherwise.
    pub fn fits(&self, job: &Job) -> bool {
        self.sample.as_ref().is_none_or(|it| it.fits(job)) && self.has_room_beside(job)
    }

    /// Whether it has [mean](Sample::mean) counters.
    pub fn has_means(&self) -> bool {
        self.sample.as_ref().is_some_and(|it| !it.mean.is_empty())
    }

    /// Whether some counter has a [unit](Sample::unit).
    pub fn has_units(&self) -> bool {
        self.sample.as_ref().is_some_and(|it| !it.unit.is_empty())
    }

    /// How much a 1 in `counter` stands for.
    pub fn unit_of(&self, counter: &Counter) -> u64 {
        self.sample.as_ref().map_or(1, |it| it.unit_of(counter))
    }

    /// The columns that `job` reads, in any of its [sources](Self::sources).
    pub fn columns<'a>(&'a self, job: &'a Job) -> BTreeSet<&'a str> {
        let mut columns = BTreeSet::new();
        columns.extend(self.sources(job).into_iter().flat_map(|it| it.columns));
        columns
    }

    /// What `job` reads of its own table, and then in each step. A row of [`STEPS`] takes its columns from [`CHECK_INS`].
    pub fn sources<'a>(&'a self, job: &'a Job) -> Vec<Source<'a>> {
        let source = |table, exprs: Vec<&'a Expr>| {
            let mut columns = BTreeSet::new();
            columns.extend(exprs.iter().flat_map(|it| it.columns()));
            Source { table, exprs, columns }
        };
        let mut own = source(&self.from, self.filter.iter().chain(self.select.values()).collect());
        let plain = self.dimensions(job).map(|it| it.column.as_str());
        own.columns.extend(plain.filter(|name| !self.select.contains_key(*name)));
        if self.has_steps() {
            own.table = CHECK_INS;
            own.columns.remove(STEP);
        }
        let steps = self.steps.iter().map(|step| source(&step.from, step.filter.iter().collect()));
        [own].into_iter().chain(steps).collect()
    }

    /// Whether it has any [`steps`](Self::steps).
    pub fn has_steps(&self) -> bool {
        !self.steps.is_empty()
    }

    /// The rows that it counts, in plain English, before its filter.
    pub fn rows_in_words(&self) -> String {
        if self.has_steps() { Step::in_words(&self.steps) } else { self.from.replace('_', "-") }
    }

    /// The place among the [dimensions](Self::dimensions) of the one that holds `column` as it is.
    pub fn dimension_of(&self, job: &Job, column: &str) -> Option<usize> {
        let is_it =
            |name: &String| self.select.get(name).map_or(name == column, |it| *it == Expr::column(column));
        self.dimensions(job).position(|it| is_it(&it.column))
    }

    /// That dimension.
    pub fn dimension_with<'a>(&'a self, job: &'a Job, column: &str) -> Option<&'a Dimension> {
        self.dimensions(job).nth(self.dimension_of(job, column)?)
    }

    /// The position of [`OTHER`] in `dimension`, if it has one.
    pub fn other_in(&self, dimension: &Dimension) -> Option<u64> {
        let last = dimension.domain.size().checked_sub(1 + u64::from(self.rollup));
        last.filter(|_| self.others.contains(&dimension.column))
    }

    /// How many cohorts each row counts in: its own, and then one subtotal for each dimension that is rolled up.
    pub fn levels(&self, job: &Job) -> usize {
        if self.rollup { 1 + job.dimensions.len() } else { 1 }
    }
}

impl FromStr for Question {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        serde_json::from_str(text)
    }
}
