//! Expressions over one row. Filters, buckets and counters are all expressions.
//!
//! The logic is SQL's. An expression is a name, an integer or NULL, and a column that a row lacks is NULL. A test is 1
//! if it holds, 0 if it fails, and NULL if that is unknown. Evaluation visits each node at most once, so the length of an
//! expression's text bounds its cost.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

/// What one column of a row holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Value {
    /// Such as a region.
    Name(String),
    /// Such as a model's version.
    Integer(i64),
}

/// One row of a table.
pub trait Row {
    /// What `column` holds, unless it is NULL.
    fn get(&self, column: &str) -> Option<&Value>;

    /// How many equal rows it stands for.
    fn times(&self) -> u32 {
        1
    }

    /// The row as the last upload to count it did, if it has changed since. That may have its own, in turn.
    fn as_counted(&self) -> Option<Self>
    where
        Self: Sized,
    {
        None
    }
}

/// Something that a phone works out from a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Expr {
    /// What this column holds.
    Column(String),
    /// This value.
    Value(Value),
    /// Whether it is one of these values.
    In(Box<Expr>, Vec<Value>),
    /// Whether it is an integer between these two, both included. An end that is not given is open.
    Between(Box<Expr>, Option<i64>, Option<i64>),
    /// Whether the first integer is less than the second. Only the third [edition](crate::Question::edition) has this.
    Less(Box<Expr>, Box<Expr>),
    /// Whether the test fails.
    Not(Box<Expr>),
    /// Whether all of these hold.
    And(Vec<Expr>),
    /// Whether any of these holds.
    Or(Vec<Expr>),
    /// The second of the first pair whose test holds. NULL if none does.
    Case(Vec<(Expr, Expr)>),
    /// An integer clamped to these two ends, less the lower end.
    Clamp(Box<Expr>, i64, i64),
    /// The expression in this many of the first rows of a cohort, and NULL in the rest. The two sides of a rate use it
    /// to count the same rows, which capping each side separately would not do.
    First(u32, Box<Expr>),
}

impl Expr {
    /// The test that always holds, and what a counter adds by default.
    pub const ONE: Self = Self::Value(Value::Integer(1));

    /// What the column `name` holds.
    pub fn column(name: &str) -> Self {
        Self::Column(name.into())
    }

    /// Whether this is one of `names`.
    pub fn is_one_of(self, names: &[&str]) -> Self {
        Self::In(self.into(), names.iter().map(|name| Value::Name((*name).into())).collect())
    }

    /// Whether this is an integer between `low` and `high`.
    pub fn between(self, low: Option<i64>, high: Option<i64>) -> Self {
        Self::Between(self.into(), low, high)
    }

    /// Whether this test fails.
    pub fn negated(self) -> Self {
        match self {
            Self::Not(test) => *test,
            test => Self::Not(test.into()),
        }
    }

    /// Its value in `row`, before which `earlier` rows fell in the same cohort. `None` is NULL.
    pub fn value<'a>(&'a self, row: &'a impl Row, earlier: u32) -> Option<Cow<'a, Value>> {
        let integer = match self {
            Self::Column(name) => return row.get(name).map(Cow::Borrowed),
            Self::Value(value) => return Some(Cow::Borrowed(value)),
            Self::Case(cases) => {
                let (_, result) = cases.iter().find(|(test, _)| test.holds(row, earlier) == Some(true))?;
                return result.value(row, earlier);
            }
            Self::First(rows, inner) => return inner.value(row, earlier).filter(|_| earlier < *rows),
            Self::In(inner, values) => values.contains(&*inner.value(row, earlier)?).into(),
            Self::Between(inner, low, high) => {
                let range = low.unwrap_or(i64::MIN)..=high.unwrap_or(i64::MAX);
                range.contains(&inner.integer(row, earlier)?).into()
            }
            Self::Less(left, right) => (left.integer(row, earlier)? < right.integer(row, earlier)?).into(),
            Self::Not(test) => (!test.holds(row, earlier)?).into(),
            Self::And(tests) => (!any_is(false, tests, row, earlier)?).into(),
            Self::Or(tests) => any_is(true, tests, row, earlier)?.into(),
            Self::Clamp(inner, low, high) => {
                inner.integer(row, earlier)?.min(*high).max(*low).checked_sub(*low)?
            }
        };
        Some(Cow::Owned(Value::Integer(integer)))
    }

    /// Its value, if that is an integer.
    pub fn integer(&self, row: &impl Row, earlier: u32) -> Option<i64> {
        if let Value::Integer(integer) = *self.value(row, earlier)? { Some(integer) } else { None }
    }

    /// Its value as a test: any integer but 0 is true.
    pub fn holds(&self, row: &impl Row, earlier: u32) -> Option<bool> {
        self.integer(row, earlier).map(|integer| integer != 0)
    }

    /// This expression and all those inside it.
    pub fn nodes(&self) -> Vec<&Self> {
        let mut nodes = vec![self];
        let mut next = 0;
        while let Some(node) = nodes.get(next).copied() {
            match node {
                Self::Column(_) | Self::Value(_) => {}
                Self::In(inner, _)
                | Self::Between(inner, ..)
                | Self::Not(inner)
                | Self::Clamp(inner, ..)
                | Self::First(_, inner) => nodes.push(inner),
                Self::Less(left, right) => nodes.extend([&**left, right]),
                Self::And(tests) | Self::Or(tests) => nodes.extend(tests),
                Self::Case(cases) => nodes.extend(cases.iter().flat_map(|(test, result)| [test, result])),
            }
            next += 1;
        }
        nodes
    }

    /// The columns whose value it may take, as opposed to those that it only tests.
    pub fn results(&self) -> Vec<&str> {
        match self {
            Self::Column(name) => vec![name],
            Self::Clamp(inner, ..) | Self::First(_, inner) => inner.results(),
            Self::Case(cases) => {
                // The table of a function gives its column only where that is NULL.
                let of_table = self.tabulated();
                cases
                    .iter()
                    .flat_map(|(_, result)| result.results())
                    .filter(|it| Some(*it) != of_table)
                    .collect()
            }
            Self::Value(_)
            | Self::In(..)
            | Self::Between(..)
            | Self::Less(..)
            | Self::Not(_)
            | Self::And(_)
            | Self::Or(_) => Vec::new(),
        }
    }

    /// Whether it compares anything with other than a constant.
    pub fn compares_columns(&self) -> bool {
        self.nodes().into_iter().any(|it| matches!(it, Self::Less(..)))
    }

    /// The columns that it reads, perhaps more than once each.
    pub fn columns(&self) -> impl Iterator<Item = &str> {
        self.nodes()
            .into_iter()
            .filter_map(|node| if let Self::Column(name) = node { Some(&**name) } else { None })
    }
}

/// Whether any of `tests` comes out as `wanted`. If none does and one is unknown, so is the answer.
fn any_is(wanted: bool, tests: &[Expr], row: &impl Row, earlier: u32) -> Option<bool> {
    let mut answer = Some(false);
    for test in tests {
        match test.holds(row, earlier) {
            Some(outcome) if outcome == wanted => return Some(true),
            Some(_) => {}
            None => answer = None,
        }
    }
    answer
}
