//! What is generated from a schema, with its names spelt for one language.

use std::collections::BTreeMap;

use phone::{CHECK_INS, Column, Schema, Subject, Values, WARNINGS};

use super::syntax::{Case, comment, identifiers};

/// A column with more names than this is given as a string. The JVM cannot load an enum of a few thousand.
const MAX_CHOICES: usize = 1000;
/// The types that the generated files declare or mention in any of the languages, and those that a language forbids.
const RESERVED_TYPES: &str = "Action Any Array Bool Boolean CaseIterable Companion Deployment Dictionary Equatable Events False File \
    Https Int Int64 List Literal Long Map None Optional Pair PathLike Protocol Row Self Sendable String Swift Tally TallyError True Type \
    UInt64 ULong Unit Value";

/// A language's rules for names.
pub struct Naming {
    /// For tables and columns.
    pub members: Case,
    /// For the values of a column.
    pub values: Case,
    /// Its keywords, and the names that its generated file uses for other things.
    pub reserved: &'static str,
}

pub struct Api {
    pub choices: Vec<Choice>,
    /// The phone's description comes first.
    pub tables: Vec<Table>,
}

/// The type of a column of names.
pub struct Choice {
    pub type_name: String,
    pub about: String,
    /// Each one's identifier, and how the schema spells it.
    pub values: Vec<(String, String)>,
}

pub struct Table {
    pub name: String,
    pub about: String,
    pub role: Role,
    /// Its name in `Events`.
    pub member: String,
    pub class: String,
    pub row_class: String,
    /// The columns that the app gives. Events take the phone's from its description.
    pub fields: Vec<Field>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// Not a table of events, but the one row that describes the phone.
    Phone,
    /// Events that can be given an action later.
    Warnings,
    Events,
}

pub struct Field {
    pub column: String,
    pub identifier: String,
    /// With the limits that its type cannot express.
    pub about: String,
    pub kind: Kind,
    pub is_optional: bool,
}

pub enum Kind {
    /// Of the [`Choice`] with this name.
    Choice(String),
    Text,
    Integer {
        fits_32_bits: bool,
    },
}

impl Api {
    pub fn of(schema: &Schema, naming: &Naming) -> Self {
        let names: Vec<_> = schema.table_names().filter(|name| *name != CHECK_INS).collect();
        let names: Vec<_> = ["phone"].iter().chain(&names).map(|name| name.to_string()).collect();
        let columns: Vec<_> = names.iter().map(|table| own_columns(schema, table)).collect();
        let listed: BTreeMap<_, _> =
            columns.iter().flatten().filter_map(|it| Some((&it.name, (it, choices(it)?)))).collect();

        // All types share a namespace. The space keeps these keys apart from the columns' names, which have none.
        let keys = names.iter().flat_map(|name| [format!("{name} table"), format!("{name} row")]);
        let keys: Vec<_> = keys.chain(listed.keys().map(|name| name.to_string())).collect();
        let types: BTreeMap<_, _> =
            keys.iter().cloned().zip(identifiers(&keys, Case::Pascal, RESERVED_TYPES)).collect();

        let choice = |(column, values): &(&&Column, &[String])| Choice {
            type_name: types[&column.name].clone(),
            about: about(column),
            values: identifiers(values, naming.values, naming.reserved)
                .into_iter()
                .zip(values.to_vec())
                .collect(),
        };
        let members = identifiers(&names, naming.members, naming.reserved);
        let table = |((name, member), columns): ((&String, String), &Vec<&Column>)| Table {
            name: name.clone(),
            about: schema
                .table(name)
                .map_or("What describes the phone".into(), |it| sentence(&it.about, name)),
            role: match name.as_str() {
                "phone" => Role::Phone,
                WARNINGS => Role::Warnings,
                _ => Role::Events,
            },
            member,
            class: types[&format!("{name} table")].clone(),
            row_class: types[&format!("{name} row")].clone(),
            fields: fields(columns, &types, naming),
        };
        let tables = names.iter().zip(members).zip(&columns).map(table).collect();
        Self { choices: listed.values().map(choice).collect(), tables }
    }
}

fn own_columns<'a>(schema: &'a Schema, table: &str) -> Vec<&'a Column> {
    let is_own =
        |column: &&Column| (column.of == Subject::Phone) == (table == "phone") && !column.is_built_in();
    schema.columns(table).filter(is_own).collect()
}

fn choices(column: &Column) -> Option<&[String]> {
    match &column.values {
        Values::Names(names) if names.len() <= MAX_CHOICES => Some(names),
        _ => None,
    }
}

fn fields(columns: &[&Column], types: &BTreeMap<String, String>, naming: &Naming) -> Vec<Field> {
    let names: Vec<_> = columns.iter().map(|column| column.name.clone()).collect();
    let field = |(column, identifier): (&&Column, String)| Field {
        column: column.name.clone(),
        identifier,
        about: about(column),
        kind: match column.values {
            Values::Range { from, to } => {
                Kind::Integer { fits_32_bits: [from, to].iter().all(|it| i32::try_from(*it).is_ok()) }
            }
            _ => types.get(&column.name).cloned().map_or(Kind::Text, Kind::Choice),
        },
        is_optional: column.optional,
    };
    columns.iter().zip(identifiers(&names, naming.members, naming.reserved)).map(field).collect()
}

fn about(column: &Column) -> String {
    let limits = match &column.values {
        Values::Range { from, to } => format!(". From {from} to {to}"),
        Values::Domains => ". Give the link itself: the phone keeps only its registrable domain".into(),
        Values::Names(_) if choices(column).is_none() => ". One of the names in the schema".into(),
        Values::Names(_) => String::new(),
    };
    sentence(&column.about, &column.name) + &limits
}

/// Without a full stop.
fn sentence(about: &str, name: &str) -> String {
    let about = comment(about);
    if about.is_empty() { format!("`{name}` in the schema") } else { about.trim_end_matches('.').into() }
}
