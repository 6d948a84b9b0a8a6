//! The columns that a deployment's app records. `examples/schema.toml` explains the file.

use std::{collections::HashSet, str::FromStr};

use question::{CHECK_INS, Question, STEP, STEPS, Value, WARNINGS};
use serde::{Deserialize, Serialize};

use crate::{
    Action, HOURS_AGO, MAX_HOURS_AGO, MAX_WARNINGS,
    coverage::{EVENT_DATE, HOURS_COVERED, MAX_DAYS_AGO, MAX_HOURS_COVERED, SCHEMA_SIZE, day_column},
    event::seen_column,
};

/// The column that every release has: how many uploads named the cohort.
pub const UPLOADS: &str = "uploads";
/// Plans take a column of domains to have this many values.
const DOMAINS_EXPECTED: i64 = 1_000_000;
/// It keeps a schema's size within the integers that JSON holds exactly.
const MAX_VALUES_IN_SIZE: u64 = 1 << 40;

/// A checked schema. It is parsed from TOML.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Schema {
    tables: Vec<Table>,
    columns: Vec<Column>,
}

/// A kind of event that the app records. Every schema has the table `warnings`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Table {
    /// In lower case.
    pub name: String,
    /// For people.
    #[serde(default)]
    pub about: String,
    /// For plans alone. Without it, they take the event to be as common as a warning.
    pub expect: Option<Frequency>,
}

/// A guess at how common an event is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Frequency {
    /// The share of phones, above 0 and at most 1, that record any in a day.
    pub share: f64,
    /// How many such a phone records, on average.
    pub each: f64,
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
    #[serde(skip)]
    is_built_in: bool,
}

/// What a column describes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// The phone. Every table has it.
    Phone,
    /// One event in any of these tables.
    Events(Vec<String>),
    /// How many events of this table an upload holds. Only `check_ins` has it.
    CheckIn(String),
    /// What an upload [covers](crate::coverage). Only `check_ins` has it.
    Upload,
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
    /// The [registrable domain](question::domain_name) of a link. Nobody lists these, so a phone keeps and reports them
    /// only if the app has [turned that on](crate::Phone::name_domains).
    Domains,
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
    /// The table named breaks the rule given.
    #[error("table {0} {1}")]
    Table(String, &'static str),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    table: Vec<Table>,
    column: Vec<Declared>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Declared {
    name: String,
    #[serde(default)]
    about: String,
    of: OneOrMore,
    #[serde(default)]
    domains: bool,
    values: Option<Vec<String>>,
    from: Option<i64>,
    to: Option<i64>,
    #[serde(default)]
    optional: bool,
    #[serde(default)]
    expect: Vec<f64>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "`of` must be \"phone\", the name of a table, or a list of tables")]
enum OneOrMore {
    One(String),
    More(Vec<String>),
}

impl Schema {
    /// The text of `examples/schema.toml`, which a deployment gets unless it brings its own.
    pub const EXAMPLE: &str = include_str!("../../../examples/schema.toml");

    /// The table of events that has this name.
    pub fn table(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name == name)
    }

    /// The names of all the tables that a job may read: those of events, and then `check_ins`.
    pub fn table_names(&self) -> impl Iterator<Item = &str> + Clone {
        self.tables.iter().map(|table| table.name.as_str()).chain([CHECK_INS])
    }

    /// The columns of one table.
    pub fn columns<'a>(&'a self, table: &str) -> impl Iterator<Item = &'a Column> + Clone {
        self.columns.iter().filter(move |column| column.is_in(table))
    }

    /// The columns that `question` could read, in its table or in those of its steps.
    pub fn columns_for<'a>(&'a self, question: &Question) -> impl Iterator<Item = &'a Column> + Clone {
        let tables = question.steps.iter().map(|it| &it.from).chain([&question.from]);
        self.columns.iter().filter(move |column| tables.clone().any(|table| column.is_in(table)))
    }

    /// This schema with the table [`STEPS`] too, for a job that has so many. Its column [`STEP`] hides any of the app's.
    pub fn with_steps(&self, count: usize) -> Self {
        let table = Table { name: STEPS.into(), about: "A phone took a step".into(), expect: None };
        let step = Column {
            name: STEP.into(),
            about: "The number of the step".into(),
            of: Subject::Events(vec![STEPS.into()]),
            values: Values::Range { from: 1, to: count as i64 },
            optional: false,
            expect: Vec::new(),
            is_built_in: true,
        };
        let others = self.columns.iter().filter(|it| it.name != STEP).cloned();
        Self { tables: [&self.tables[..], &[table]].concat(), columns: others.chain([step]).collect() }
    }

    /// Those of a table's columns that the app must give in every row.
    pub(crate) fn required_columns<'a>(&'a self, table: &str) -> impl Iterator<Item = &'a Column> {
        self.columns(table).filter(|column| !column.optional && !column.is_built_in)
    }

    /// What this schema adds to an `earlier` one, in words. It fails if anything of that one is gone or has changed its
    /// meaning, because jobs that are running and apps that are installed still rely on it.
    pub fn additions_to(&self, earlier: &Self) -> Result<Vec<String>, SchemaError> {
        if let Some(gone) = earlier.tables.iter().find(|table| self.table(&table.name).is_none()) {
            return Err(SchemaError::Table(gone.name.clone(), "cannot be removed"));
        }
        let new_tables = self.tables.iter().filter(|table| earlier.table(&table.name).is_none());
        let mut additions: Vec<_> = new_tables.map(|table| format!("table {}", table.name)).collect();
        for old in &earlier.columns {
            let new = self.columns.iter().find(|column| column.name == old.name);
            let new = new.filter(|new| new.includes(old)).ok_or_else(|| {
                SchemaError::Column(
                    old.name.clone(),
                    "cannot be removed, lose a value or a table, change its kind, or stop being optional",
                )
            })?;
            additions
                .extend((new.values.size() > old.values.size()).then(|| format!("values of {}", old.name)));
            additions.extend(
                (new.of != old.of && !new.is_built_in()).then(|| format!("{} in more tables", old.name)),
            );
        }
        let is_new =
            |new: &&Column| !new.is_built_in() && earlier.columns.iter().all(|old| old.name != new.name);
        additions.extend(self.columns.iter().filter(is_new).map(|column| format!("column {}", column.name)));
        Ok(additions)
    }

    /// Fails if phones could not tell what this schema adds to an `earlier` one. They know an app's earlier lists of names only by
    /// their lengths, so each must still begin as it did. And they tell schemas apart by their [sizes](Self::size).
    pub fn check_follows(&self, earlier: &Self) -> Result<(), SchemaError> {
        if self.fills_in(Action::COLUMN) && !earlier.fills_in(Action::COLUMN) && self.size() == earlier.size()
        {
            let rule = "can be added only together with another table, column or value";
            return Err(SchemaError::Column(Action::COLUMN.into(), rule));
        }
        let is_moved = |old: &&Column| match (&old.values, self.columns.iter().find(|it| it.name == old.name))
        {
            (Values::Names(before), Some(Column { values: Values::Names(names), .. })) => {
                !names.starts_with(before)
            }
            _ => false,
        };
        let rule = "must keep its values in their order; add new ones at the end";
        let moved = earlier.columns.iter().filter(|it| !it.is_built_in).find(is_moved);
        moved.map_or(Ok(()), |it| Err(SchemaError::Column(it.name.clone(), rule)))
    }

    /// A number that rises with every table, column and value that is declared. A schema only grows, so of two that one
    /// deployment has had, the smaller is the older.
    pub fn size(&self) -> i64 {
        let size = |column: &Column| {
            let tables = if let Subject::Events(tables) = &column.of { tables.len() } else { 1 };
            column.values.size().min(MAX_VALUES_IN_SIZE) as i64 + tables as i64
        };
        self.tables.len() as i64 + self.columns.iter().filter(|it| !it.is_built_in).map(size).sum::<i64>()
    }

    /// Whether `column` is one that the library fills in.
    pub fn fills_in(&self, column: &str) -> bool {
        self.columns.iter().any(|it| it.name == column && it.is_built_in)
    }

    /// Whether `column` holds domains.
    pub fn holds_domains(&self, column: &str) -> bool {
        self.columns.iter().any(|it| it.name == column && it.values == Values::Domains)
    }
}

impl FromStr for Schema {
    type Err = SchemaError;

    fn from_str(text: &str) -> Result<Self, SchemaError> {
        let File { table: mut tables, column: declared } = toml::from_str(text)?;
        if tables.iter().all(|table| table.name != WARNINGS) {
            tables.insert(
                0,
                Table { name: WARNINGS.into(), about: "A warning was shown".into(), expect: None },
            );
        }
        let mut taken = HashSet::from([CHECK_INS, "phone", "warning"]);
        for Table { name, expect, .. } in &tables {
            let is_sound =
                |it: Frequency| 0.0 < it.share && it.share <= 1.0 && (1.0..=1000.0).contains(&it.each);
            let rules = [
                (is_a_name(name), NAMING),
                (taken.insert(name), "is declared twice, or is built in"),
                (expect.is_none_or(is_sound), "needs an `expect` whose share is 0 to 1, with 1 to 1000 each"),
            ];
            if let Some((_, rule)) = rules.into_iter().find(|(holds, _)| !holds) {
                return Err(SchemaError::Table(name.clone(), rule));
            }
        }
        let mut columns = declared.into_iter().map(|it| it.check(&tables)).collect::<Result<Vec<_>, _>>()?;
        columns.extend(built_in(&tables));
        columns.extend(of_actions(&columns));
        columns.extend(of_coverage(&tables, &columns));
        let mut taken = HashSet::from([UPLOADS]);
        match columns.iter().find(|column| !taken.insert(&column.name)) {
            Some(twin) => Err(SchemaError::Column(twin.name.clone(), "is declared twice, or is built in")),
            None => Ok(Self { tables, columns }),
        }
    }
}

const NAMING: &str = "needs a name of small letters, digits and underscores that starts with a letter";

fn is_a_name(name: &str) -> bool {
    name.starts_with(|first: char| first.is_ascii_lowercase())
        && name.chars().all(|each| matches!(each, 'a'..='z' | '0'..='9' | '_'))
}

/// The columns that the library works out for itself.
fn built_in(tables: &[Table]) -> impl Iterator<Item = Column> {
    // Each upload falls at a random moment of its day, so the gap between two is triangular from 0 to 48 hours.
    let gap_exceeds =
        |days: f64| if days < 1.0 { 1.0 - days * days / 2.0 } else { (2.0 - days).powi(2) / 2.0 };
    let mut expect: Vec<_> = (0..=MAX_HOURS_AGO).map(|hours| gap_exceeds(f64::from(hours) / 24.0)).collect();
    // On average, half of the upload's own hour has gone by.
    expect[0] /= 2.0;
    let hours_ago = Column {
        name: HOURS_AGO.into(),
        about:
            "How many hours before the hour of the upload it happened. Older events have the greatest value"
                .into(),
        of: Subject::Events(tables.iter().map(|table| table.name.clone()).collect()),
        values: Values::Range { from: 0, to: MAX_HOURS_AGO.into() },
        optional: false,
        expect,
        is_built_in: true,
    };
    let seen = |table: &Table| Column {
        name: seen_column(&table.name),
        about: format!("How many {} the phone recorded since its last upload", table.name.replace('_', " ")),
        of: Subject::CheckIn(table.name.clone()),
        values: Values::Range { from: 0, to: MAX_WARNINGS as i64 },
        optional: false,
        expect: Vec::new(),
        is_built_in: true,
    };
    [hours_ago].into_iter().chain(tables.iter().map(seen))
}

/// The columns of [`Action::EVER`], if `declared` has actions. A column that it declares under such a name stays the app's own.
fn of_actions(declared: &[Column]) -> Vec<Column> {
    let named = |name: &str| declared.iter().find(|column| column.name == name);
    let Some(actions) = named(Action::COLUMN) else { return Vec::new() };
    let column = |(name, action): (&str, Action)| {
        let place = actions.values.number(&Value::Name(action.name().into())).unwrap_or_default();
        let weight = actions.expect.get(place as usize).copied().unwrap_or_default();
        let others = (actions.expect.iter().sum::<f64>() - weight).max(0.0);
        Column {
            name: name.into(),
            about: format!("1 if the user {} it, whatever else they did, and otherwise 0", action.name()),
            values: Values::Range { from: 0, to: 1 },
            expect: if actions.expect.is_empty() { Vec::new() } else { vec![others, weight] },
            ..actions.clone()
        }
    };
    Action::EVER.into_iter().filter(|(name, _)| named(name).is_none()).map(column).collect()
}

/// The columns of [`crate::coverage`]. One that is `declared` under such a name stays the app's own.
fn of_coverage(tables: &[Table], declared: &[Column]) -> Vec<Column> {
    let column = |name: &str, about: &str, of, (from, to): (u32, i64), expect: &[f64]| Column {
        name: name.into(),
        about: about.into(),
        of,
        values: Values::Range { from: from.into(), to },
        optional: false,
        expect: expect.into(),
        is_built_in: true,
    };
    let events = Subject::Events(tables.iter().map(|table| table.name.clone()).collect());
    let gaps: Vec<_> = (0..48u32).map(|hours| f64::from(24 - hours.abs_diff(24))).collect();
    let (hours, size) =
        ("For how many hours the app has run since its last upload", "It rises as the app's schema grows");
    let recent = "How many of the warnings seen are from the upload's hour or the three before it";
    let mut columns = vec![
        column(EVENT_DATE, "The UTC day on which it happened", events, (1, MAX_DAYS_AGO.into()), &[1.0]),
        column(HOURS_COVERED, hours, Subject::Upload, (0, MAX_HOURS_COVERED.into()), &gaps),
        column(crate::WARNINGS_RECENT, recent, Subject::Upload, (0, MAX_WARNINGS as i64), &[0.997, 0.003]),
        column(SCHEMA_SIZE, size, Subject::Upload, (0, 1 << 53), &[1.0]),
    ];
    for (days, awaits_actions) in (1..=MAX_DAYS_AGO).flat_map(|days| [(days, false), (days, true)]) {
        let about = format!("1 if the upload carries the whole day that was {days} before its own");
        let expect = [f64::from(days > 1), f64::from(days == 1)];
        columns.push(column(&day_column(days, awaits_actions), &about, Subject::Upload, (0, 1), &expect));
    }
    columns.retain(|column| declared.iter().all(|it| it.name != column.name));
    columns
}

impl Column {
    /// Whether `table` has it.
    pub fn is_in(&self, table: &str) -> bool {
        match &self.of {
            Subject::Phone => true,
            Subject::Events(tables) => tables.iter().any(|it| it == table),
            Subject::CheckIn(_) | Subject::Upload => table == CHECK_INS,
        }
    }

    /// Whether every row that `earlier` allowed is allowed still.
    fn includes(&self, earlier: &Self) -> bool {
        let has_its_tables = match (&self.of, &earlier.of) {
            (Subject::Events(tables), Subject::Events(before)) => before.iter().all(|it| tables.contains(it)),
            (of, before) => of == before,
        };
        let has_its_values = match (&self.values, &earlier.values) {
            (Values::Names(names), Values::Names(before)) => {
                names.iter().collect::<HashSet<_>>().is_superset(&before.iter().collect())
            }
            (Values::Range { from, to }, Values::Range { from: least, to: most }) => {
                from <= least && most <= to
            }
            (values, before) => values == before,
        };
        let has_its_source = self.is_built_in == earlier.is_built_in;
        has_its_tables && has_its_values && has_its_source && (self.optional || !earlier.optional)
    }

    /// Whether the library fills it in, so that the app cannot give it.
    pub fn is_built_in(&self) -> bool {
        self.is_built_in
    }
}

impl Declared {
    fn check(self, tables: &[Table]) -> Result<Column, SchemaError> {
        let Self { name, about, of, domains, values, from, to, optional, expect } = self;
        let refuse = |rule| Err(SchemaError::Column(name.clone(), rule));
        if !is_a_name(&name) {
            return refuse(NAMING);
        }
        let of = match of {
            OneOrMore::One(phone) if phone == "phone" => Subject::Phone,
            OneOrMore::One(warning) if warning == "warning" => Subject::Events(vec![WARNINGS.into()]),
            OneOrMore::One(table) => Subject::Events(vec![table]),
            OneOrMore::More(tables) => Subject::Events(tables),
        };
        let is_declared = |name: &String| tables.iter().any(|table| table.name == *name);
        if matches!(&of, Subject::Events(names) if names.is_empty() || !names.iter().all(is_declared)) {
            return refuse("must be `of` the phone, or of tables that are declared");
        }
        if name.ends_with("_seen") {
            return refuse("ends in _seen, and such columns are built in");
        }
        if name == Action::COLUMN && of != Subject::Events(vec![WARNINGS.into()]) {
            return refuse("says what the user did about a warning, so only `warnings` can have it");
        }
        let values = match (values, from, to, domains) {
            (Some(names), None, None, false) => {
                if names.is_empty() || names.iter().collect::<HashSet<_>>().len() < names.len() {
                    return refuse("needs at least one value, and may not repeat one");
                }
                Values::Names(names)
            }
            (None, Some(from), Some(to), false) if from > to => return refuse("runs backwards"),
            (None, Some(from), Some(to), false) if to.checked_sub(from).is_none() => {
                return refuse("is too wide");
            }
            (None, Some(from), Some(to), false) => Values::Range { from, to },
            (None, None, None, true) if of == Subject::Phone => {
                return refuse("holds domains, so it must be of events");
            }
            (None, None, None, true) => Values::Domains,
            _ => return refuse("needs either `values`, or both `from` and `to`, or `domains = true`"),
        };
        // The library fills this column in, so a row with a value that is not listed would fall in no cohort.
        let are_the_actions = |names: &[String]| {
            names.len() == Action::ALL.len() && Action::ALL.iter().all(|it| names.contains(&it.name().into()))
        };
        if name == Action::COLUMN && !matches!(&values, Values::Names(names) if are_the_actions(names)) {
            return refuse("needs exactly the `values` none, trusted, blocked and reported, in any order");
        }
        // Not every link has a domain, and not every phone names them.
        let optional = optional || values == Values::Domains;
        let total: f64 = expect.iter().sum();
        let sound = total.is_normal() && expect.iter().all(|weight| *weight >= 0.0);
        if !expect.is_empty() && (!sound || expect.len() as u64 > values.size()) {
            return refuse("needs an `expect` of weights that are not negative, at most one for each value");
        }
        Ok(Column { is_built_in: name == Action::COLUMN, name, about, of, values, optional, expect })
    }
}

/// Filters work on numbers: an integer stands for itself, and a name for its place in the list. Domains have
/// no numbers, but plans and simulations need some, and get made-up ones.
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
            Self::Domains => (0, DOMAINS_EXPECTED - 1),
        }
    }

    /// The value that `number` stands for. It must lie within [`ends`](Self::ends).
    pub fn value(&self, number: i64) -> Value {
        match self {
            Self::Names(names) => Value::Name(names[number as usize].clone()),
            Self::Range { .. } => Value::Integer(number),
            Self::Domains => Value::Name(format!("site-{number}.example")),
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
