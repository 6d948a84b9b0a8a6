//! What a result says of the columns of integers that its job reads, since an app can record a value beyond a column's range.

use std::{collections::BTreeSet, fmt};

use protocol::{Domain, Job};
use question::{CHECK_INS, Expr, Notes, OPENS_ITS_OWN_TESTS, Question, STEP, Value};
use serde::Serialize;

use crate::amounts::{ends, is_built_in};

/// One such column. `Display` gives it as in exports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Limit {
    /// Its name.
    pub column: String,
    /// If the job sums it, averages it, ranks it or puts it through a function.
    #[serde(flatten)]
    pub range: Option<Ends>,
    /// Whether a test ends where the range does, in a job that does not say whether that is meant.
    #[serde(skip)]
    pub(crate) has_closed_test: bool,
    /// Whether it is tested for 1 alone, which is how earlier compilers logged a column that serves as a test.
    #[serde(skip)]
    is_tested_for_one: bool,
    /// Whether one table has it and another column.
    #[serde(skip)]
    is_paired: bool,
    /// If the job groups by it, whether each such dimension has a position for other values.
    #[serde(skip)]
    has_other: Option<bool>,
    /// Whether it counts a day's events, and its range is the most that it holds, or the cap that `per = 'phone'` gave its sums.
    #[serde(skip)]
    pub(crate) is_capped: bool,
}

/// A column's range when a job was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Ends {
    /// Its least value.
    pub from: i64,
    /// Its greatest value.
    pub to: i64,
}

impl Limit {
    /// Those of `job`, by name.
    pub fn of(job: &Job) -> Vec<Self> {
        let (notes, Ok(question)) = (Notes::of(job), job.question.parse::<Question>()) else {
            return Vec::new();
        };
        let exprs = question.sources(job).into_iter().flat_map(|it| it.exprs);
        let nodes = Vec::from_iter(exprs.flat_map(Expr::nodes));
        let (mut integers, mut names) =
            (BTreeSet::from_iter(notes.ranges.keys().map(String::as_str)), Vec::new());
        let (mut closed, mut tested_for_one, mut paired) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let ends_with_range = |name: &str, low: i64, high: i64| {
            notes.ranges.get(name).is_some_and(|&(from, to)| low == from || high == to)
        };
        for node in nodes {
            match node {
                // The notes number a column's names too.
                Expr::In(operand, values) if matches!(values[..], [Value::Name(_), ..]) => {
                    names.extend(column(operand))
                }
                Expr::In(operand, values) if !values.is_empty() => {
                    integers.extend(operand.results());
                    tested_for_one.extend(column(operand).filter(|_| values[..] == [Value::Integer(1)]));
                }
                Expr::Between(operand, low, high) => {
                    integers.extend(operand.results());
                    let ends = low.zip(*high).filter(|_| notes.compiler < Some(OPENS_ITS_OWN_TESTS));
                    closed.extend(
                        column(operand)
                            .filter(|it| ends.is_some_and(|(low, high)| ends_with_range(it, low, high))),
                    );
                }
                Expr::Less(left, right) => integers.extend(left.results().into_iter().chain(right.results())),
                Expr::Case(cases) => {
                    let inner = cases.iter().filter_map(|(_, result)| first_tested(result));
                    let pairs = first_tested(node)
                        .into_iter()
                        .flat_map(|outer| inner.clone().map(move |it| [outer, it]));
                    let are_tabulated = |[a, b]: &[&str; 2]| {
                        a != b && [a, b].iter().all(|it| notes.ranges.contains_key(**it))
                    };
                    paired.extend(pairs.filter(are_tabulated));
                }
                _ => {}
            }
        }
        let ranges = question.dimensions(job).filter(|it| matches!(it.domain, Domain::Range { .. }));
        let grouped = Vec::from_iter(ranges.flat_map(|it| {
            let columns = question.select.get(&it.column).map_or(vec![it.column.as_str()], Expr::results);
            let has_other = notes.has_other(it);
            columns.into_iter().map(move |column| (column, has_other))
        }));
        integers.extend(grouped.iter().map(|it| it.0));
        integers.retain(|it| !names.contains(it) && (notes.ranges.contains_key(*it) || !is_built_in(it)));
        integers.retain(|it| !question.has_steps() || *it != STEP);
        let limit = |name: &&str| Self {
            column: (*name).into(),
            range: notes.ranges.get(*name).map(|&(from, to)| Ends { from, to }),
            has_closed_test: closed.contains(name),
            is_tested_for_one: tested_for_one.contains(name),
            is_paired: paired
                .iter()
                .any(|pair| pair.contains(name) && pair.iter().all(|it| integers.contains(it))),
            has_other: grouped.iter().filter(|it| it.0 == *name).map(|it| it.1).min(),
            is_capped: false,
        };
        let capped = job.counters.iter().filter(|_| question.from == CHECK_INS).filter_map(|it| {
            let adds = question.select.get(&it.name)?;
            let (name, most) = (column(adds).filter(|it| is_built_in(it))?, ends(adds, &notes).1);
            let to = i64::from(it.cap).saturating_mul(question.unit_of(it).try_into().ok()?).min(most);
            // A check-in counts no more of a table's events than the column holds, however many it carries.
            let is_capped = if to < most {
                notes.per_phone
            } else {
                name.ends_with("_seen") && !notes.ranges.contains_key(name)
            };
            is_capped.then(|| Self { range: Some(Ends { from: 0, to }), is_capped, ..limit(&name) })
        });
        let mut all = Vec::from_iter(integers.iter().map(limit).chain(capped));
        all.sort_by(|a, b| a.column.cmp(&b.column));
        all.dedup();
        all
    }

    /// What it means, for people.
    pub fn explanation(&self) -> String {
        let column = &self.column;
        let first = match self.range {
            Some(Ends { to, .. }) if self.is_capped && to == phone::MAX_WARNINGS as i64 => {
                format!(
                    "Limit: a check-in adds at most {to} of {column} to sums and averages, however many it carries."
                )
            }
            Some(Ends { to, .. }) if self.is_capped => format!(
                "Limit: a phone adds at most {to} of {column} a day to sums and averages. LEAST({column}, N) sets another limit."
            ),
            Some(Ends { from, to }) => format!(
                "Limit: {column} runs from {from} to {to}. Sums, averages, percentiles and functions take a value beyond that as \
                 the nearer end, and earlier versions of the SDK drop it."
            ),
            None => format!(
                "Limit: earlier versions of the SDK drop a value of {column} that is beyond its range."
            ),
        };
        let others = [
            (self.has_other == Some(true), "Later ones count its row in the cohort (other)."),
            (self.has_other == Some(false), "Its row is in no cohort."),
            (
                self.is_paired,
                "A comparison with another column may miss how far beyond it is, if an earlier release logged this job.",
            ),
            (self.is_tested_for_one, "Only 1 passes the job's test of it, and not 2."),
            (
                self.has_closed_test,
                "The release that logged this job wrote BETWEEN and tests of functions alike, so such a test may misjudge that \
                 value. Replace the job.",
            ),
        ];
        others.into_iter().filter(|(holds, _)| *holds).fold(first, |all, (_, more)| all + " " + more)
    }
}

fn column(expr: &Expr) -> Option<&str> {
    if let Expr::Column(name) = expr { Some(name) } else { None }
}

/// The column that a `CASE` begins by testing.
fn first_tested(expr: &Expr) -> Option<&str> {
    let Expr::Case(cases) = expr else { return None };
    cases.first()?.0.columns().next()
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.range {
            Some(Ends { from, to }) => write!(f, "{}:{from}..{to}", self.column),
            None => self.column.fmt(f),
        }
    }
}
