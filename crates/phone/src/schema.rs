//! The columns that a deployment's app records. `examples/schema.toml` explains the file.

use std::{collections::HashSet, str::FromStr};

use protocol::{Rows, Value};
use serde::{Deserialize, Serialize};

use crate::{MAX_WARNINGS, WARNINGS_SEEN};

/// The column that every release has: how many uploads named the cohort.
pub const UPLOADS: &str = "uploads";

/// A checked schema. It is parsed from TOML.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Schema {
    columns: Vec<Column>,
}

/// Something that a job may group or filter by.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Column {
    /// In lower case.
    pub name: String,
    /// For people.
    pub about: String,
    /// What it describes, and so which tables have it.
    pub of: Subject,
    /// What it may hold.
    pub values: Values,
    /// Whether the app may leave it out. A row that lacks a column fails every test of it, and joins no group by it.
    pub optional: bool,
    /// A guess, for plans alone, at how common its first values are; the rest are taken not to occur.
    /// If empty, plans go by the fleet's skew.
    pub expect: Vec<f64>,
}

/// What a column describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// The phone. Both tables have it.
    Phone,
    /// One warning. Only `warnings` has it.
    Warning,
    /// The upload. Only `check_ins` has it, and the phone library fills it in.
    #[serde(skip_deserializing)]
    CheckIn,
}

/// What a column may hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Values {
    /// One of these.
    Names(Vec<String>),
    /// An integer.
    Range {
        /// The least.
        from: i64,
        /// The greatest.
        to: i64,
    },
}

/// Why a file is not a schema.
#[derive(Debug, thiserror::Error)]
pub enum SchemaError {
    /// It is not the expected TOML.
    #[error(transparent)]
    Toml(#[from] toml::de::Error),
    /// The column named breaks the rule given.
    #[error("column {0} {1}")]
    Column(String, &'static str),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    column: Vec<Declared>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Declared {
    name: String,
    #[serde(default)]
    about: String,
    of: Subject,
    values: Option<Vec<String>>,
    from: Option<i64>,
    to: Option<i64>,
    #[serde(default)]
    optional: bool,
    #[serde(default)]
    expect: Vec<f64>,
}

impl Schema {
    /// The text of `examples/schema.toml`, which a deployment gets unless it brings its own.
    pub const EXAMPLE: &str = include_str!("../../../examples/schema.toml");

    /// The columns of one table.
    pub fn columns(&self, table: Rows) -> impl Iterator<Item = &Column> + Clone {
        let other = if table == Rows::Warnings { Subject::CheckIn } else { Subject::Warning };
        self.columns.iter().filter(move |column| column.of != other)
    }
}

impl FromStr for Schema {
    type Err = SchemaError;

    fn from_str(text: &str) -> Result<Self, SchemaError> {
        let declared = toml::from_str::<File>(text)?.column.into_iter();
        let mut columns = declared.map(Declared::check).collect::<Result<Vec<_>, _>>()?;
        columns.push(Column {
            name: WARNINGS_SEEN.into(),
            about: "How many warnings the phone showed since its last upload".into(),
            of: Subject::CheckIn,
            values: Values::Range { from: 0, to: MAX_WARNINGS as i64 },
            optional: false,
            expect: Vec::new(),
        });
        let mut taken = HashSet::from([UPLOADS]);
        match columns.iter().find(|column| !taken.insert(&column.name)) {
            Some(twin) => Err(SchemaError::Column(twin.name.clone(), "is declared twice, or is built in")),
            None => Ok(Self { columns }),
        }
    }
}

impl Declared {
    fn check(self) -> Result<Column, SchemaError> {
        let Self { name, about, of, values, from, to, optional, expect } = self;
        let refuse = |rule| Err(SchemaError::Column(name.clone(), rule));
        if !name.starts_with(|first: char| first.is_ascii_lowercase())
            || !name.chars().all(|each| matches!(each, 'a'..='z' | '0'..='9' | '_'))
        {
            return refuse("needs a name of small letters, digits and underscores that starts with a letter");
        }
        let values = match (values, from, to) {
            (Some(names), None, None) => {
                if names.is_empty() || names.iter().collect::<HashSet<_>>().len() < names.len() {
                    return refuse("needs at least one value, and may not repeat one");
                }
                Values::Names(names)
            }
            (None, Some(from), Some(to)) if from > to => return refuse("runs backwards"),
            (None, Some(from), Some(to)) if to.checked_sub(from).is_none() => return refuse("is too wide"),
            (None, Some(from), Some(to)) => Values::Range { from, to },
            _ => return refuse("needs either `values`, or both `from` and `to`"),
        };
        let total: f64 = expect.iter().sum();
        let sound = total.is_normal() && expect.iter().all(|weight| *weight >= 0.0);
        if !expect.is_empty() && (!sound || expect.len() as u64 > values.size()) {
            return refuse("needs an `expect` of weights that are not negative, at most one for each value");
        }
        Ok(Column { name, about, of, values, optional, expect })
    }
}

/// Filters work on numbers: an integer stands for itself, and a name for its place in the list.
impl Values {
    /// How many there are.
    pub fn size(&self) -> u64 {
        let (first, last) = self.ends();
        last.abs_diff(first) + 1
    }

    /// The numbers of the first and the last.
    pub fn ends(&self) -> (i64, i64) {
        match self {
            Self::Names(names) => (0, names.len() as i64 - 1),
            Self::Range { from, to } => (*from, *to),
        }
    }

    /// The value that `number` stands for. It must lie within [`ends`](Self::ends).
    pub fn value(&self, number: i64) -> Value {
        match self {
            Self::Names(names) => Value::Name(names[number as usize].clone()),
            Self::Range { .. } => Value::Integer(number),
        }
    }

    /// The number that stands for `value`, or `None` for an unknown name or a value of the other type.
    pub fn number(&self, value: &Value) -> Option<i64> {
        match (self, value) {
            (Self::Names(names), Value::Name(name)) => {
                names.iter().position(|each| each == name).map(|at| at as i64)
            }
            (Self::Range { .. }, Value::Integer(integer)) => Some(*integer),
            _ => None,
        }
    }
}
