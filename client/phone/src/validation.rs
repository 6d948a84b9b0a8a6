//! Checking what the app records against the deployment's schema.
//!
//! Jobs leave out a row whose value they do not know, or that lacks a column that they use. Nobody can see that
//! happen, since nobody sees a phone's counts. So a mistake has to be reported here, when the row is recorded.
//! An integer beyond its range is reported too, but it is kept: to drop it would hide just the slowest scans.

use question::{CHECK_INS, Value, domain_name};

use crate::{Column, Columns, MAX_COLUMNS_BYTES, Schema, SchemaError, Subject, Values};

/// The column that says which model a phone runs.
const MODEL_VERSION: &str = "model_version";

/// Why the schema does not allow what the app tried to record. It names columns, and never repeats a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ColumnError {
    #[error("the schema has no table of events named {0}")]
    Table(String),
    #[error("{column} is not a column that can be given here; the schema allows {}", allowed.join(", "))]
    Unknown { column: String, allowed: Vec<String> },
    #[error("{column} must be {allowed}")]
    Value { column: String, allowed: String },
    #[error("{0} is missing; give it, or mark it `optional = true` in the schema")]
    Missing(String),
    #[error("the phone's {0} is not known yet; describe the phone first")]
    Undescribed(String),
    #[error("{0} does not fit: one row's columns may take {MAX_COLUMNS_BYTES} bytes together")]
    TooLarge(String),
}

impl Schema {
    /// Fails if a row that the schema allows would not fit in [`MAX_COLUMNS_BYTES`], so that a phone would drop some of its columns.
    pub fn check_row_sizes(&self) -> Result<(), SchemaError> {
        const RULE: &str = "may have rows that do not fit in a phone's 1,024 bytes; use fewer columns, or shorter names and values";
        let longest = |column: &Column| match &column.values {
            Values::Names(names) => Value::Name("x".repeat(names.iter().map(String::len).max().unwrap_or(0))),
            Values::Range { from, .. } => Value::Integer(*from),
            Values::Domains => Value::Name("x".repeat(domain_name::MAX_LENGTH)),
        };
        let is_too_wide = |table: &&str| {
            let mut given = self.columns(table).filter(|column| !column.is_built_in());
            let row: Columns = given.clone().map(|column| (&column.name, longest(column))).collect();
            given.any(|column| row.get(&column.name).is_none())
        };
        self.table_names()
            .find(is_too_wide)
            .map_or(Ok(()), |table| Err(SchemaError::Table(table.into(), RULE)))
    }

    /// The columns that describe the phone, if `given` has all that are required and nothing that is not allowed.
    pub fn check_description(&self, given: &[(String, Value)]) -> Result<Columns, ColumnError> {
        check(self.columns(CHECK_INS).filter(|column| !column.is_built_in()), given, None)
    }

    /// As much of a description as can be kept, though that may lack required columns.
    pub fn allowed_description(&self, given: &[(String, Value)]) -> Columns {
        let is_kept = |(name, value): &&(String, Value)| {
            self.described(name).is_some_and(|column| column.values.number(value).is_some())
        };
        given.iter().filter(is_kept).cloned().collect()
    }

    /// Whether the phone's column `name` may hold `value`. `None` if the app gives no such column.
    pub fn may_describe(&self, name: &str, value: &Value) -> Option<bool> {
        Some(allows(&self.described(name)?.values, value))
    }

    /// Whether an app with this schema cannot record that it runs the model of this `version`, and so passes over that model.
    pub fn lacks_model(&self, version: u32) -> bool {
        self.may_describe(MODEL_VERSION, &Value::Integer(version.into())) == Some(false)
    }

    /// What a job [needs](question::Question::needs), if no app that [lacks](Self::lacks_model) this model is to answer it.
    pub fn need_for_model(&self, version: u32) -> Option<(String, (i64, i64))> {
        let number = self.described(MODEL_VERSION)?.values.number(&Value::Integer(version.into()))?;
        Some((MODEL_VERSION.into(), (number, number)))
    }

    fn described(&self, name: &str) -> Option<&Column> {
        self.columns(CHECK_INS).find(|column| column.name == name && !column.is_built_in())
    }

    /// As [`check_description`](Self::check_description), for an event in `table`, which takes from the phone's `description` any column that it is not given.
    /// A column of domains is given a link, and keeps only its registrable domain.
    pub fn check_event(
        &self,
        table: &str,
        given: &[(String, Value)],
        description: &Columns,
    ) -> Result<Columns, ColumnError> {
        self.table(table).ok_or_else(|| ColumnError::Table(table.into()))?;
        check(self.columns(table).filter(|column| !column.is_built_in()), given, Some(description))
    }

    /// As [`check_event`](Self::check_event), but the row goes without the columns and names that the schema lacks, since a count of
    /// rows is right only if it has them all. It keeps any integer in a column of integers. `None` if there is no such table.
    pub fn allowed_event(
        &self,
        table: &str,
        given: &[(String, Value)],
        description: &Columns,
    ) -> Option<Columns> {
        self.table(table)?;
        let declared = self.columns(table).filter(|column| !column.is_built_in());
        Some(declared.fold(Columns::default(), |row, column| {
            let own = given.iter().find_map(|(name, value)| (*name == column.name).then_some(value));
            match (&column.values, own.or(description.get(&column.name))) {
                (Values::Domains, Some(Value::Name(link))) => row.domain(&column.name, link),
                (values, Some(value)) if values.number(value).is_some() => {
                    row.with(&column.name, value.clone())
                }
                _ => row,
            }
        }))
    }
}

fn check<'a>(
    declared: impl Iterator<Item = &'a Column> + Clone,
    given: &[(String, Value)],
    description: Option<&Columns>,
) -> Result<Columns, ColumnError> {
    if let Some((name, _)) = given.iter().find(|(name, _)| declared.clone().all(|it| it.name != *name)) {
        let allowed = declared.map(|column| column.name.clone()).collect();
        return Err(ColumnError::Unknown { column: name.clone(), allowed });
    }
    let mut row = Columns::default();
    for column in declared {
        let name = || column.name.clone();
        let own = given.iter().find_map(|(name, value)| (*name == column.name).then_some(value));
        let value = match own.or_else(|| description?.get(&column.name)) {
            Some(value) => value,
            None if column.optional => continue,
            None if column.of == Subject::Phone && description.is_some() => {
                return Err(ColumnError::Undescribed(name()));
            }
            None => return Err(ColumnError::Missing(name())),
        };
        let kept = match (&column.values, value) {
            (Values::Domains, Value::Name(link)) => match domain_name::registrable(link) {
                Some(domain) => Value::Name(domain),
                None => continue,
            },
            (values, value) if allows(values, value) => value.clone(),
            (values, _) => return Err(ColumnError::Value { column: name(), allowed: in_words(values) }),
        };
        row = row.with(&column.name, kept);
        row.get(&column.name).ok_or_else(|| ColumnError::TooLarge(name()))?;
    }
    Ok(row)
}

fn allows(values: &Values, value: &Value) -> bool {
    let (first, last) = values.ends();
    values.number(value).is_some_and(|number| (first..=last).contains(&number))
}

fn in_words(values: &Values) -> String {
    const LISTED: usize = 16;
    match values {
        Values::Domains => "a link or a host, given as a name".into(),
        Values::Range { from, to } => format!("an integer from {from} to {to}"),
        Values::Names(names) if names.len() <= LISTED => format!("one of the names {}", names.join(", ")),
        Values::Names(names) => format!("one of the schema's {} names, such as {}", names.len(), names[0]),
    }
}
