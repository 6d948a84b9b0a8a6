//! Text that was meant as a column. Most databases read `"region"` as a name, and BigQuery reads it as a string.

use phone::UPLOADS;
use sqlparser::ast::{Expr as Sql, Spanned, Value};

use crate::{
    Values,
    aggregate::is_aggregate,
    error::{Result, SqlError},
    expression::Table,
    parse::{Statement, text},
    syntax::{bare, nodes},
    types::is_test,
};

/// Refuses text that makes a constant of a test, a count, a group or an order. That catches a misspelt column too.
pub(crate) fn check_constants(statement: &Statement, table: Table<'_>) -> Result<()> {
    let all: Vec<_> = statement.expressions().flat_map(nodes).collect();
    let counted = all.iter().filter(|it| is_aggregate(it)).filter_map(|it| nodes(it).get(1).copied());
    let unnamed = statement.items.iter().filter(|it| it.alias.is_none()).map(|it| &it.expression);
    let clauses = statement.groups.iter().chain(statement.order.iter().map(|it| &it.by));
    let reads_rows =
        |it: &&Sql| matches!(it, Sql::Identifier(_) | Sql::CompoundIdentifier(_)) || is_aggregate(it);
    let is_doubtful = |it: &&Sql| is_in_double_quotes(it) || is_a_name(it, statement, table);
    let places = all.iter().copied().filter(|it| is_test(it)).chain(counted).chain(unnamed).chain(clauses);
    let constants = places.map(nodes).filter(|parts| !parts.iter().any(reads_rows));
    let in_order = statement.order.iter().map(|it| bare(&it.by)).filter(|it| text(it).is_some());
    constants.flatten().filter(is_doubtful).chain(in_order).next().map_or(Ok(()), refuse)
}

/// Refuses a column or an alias in double quotes wherever it is, unless some column can hold that very text.
pub(crate) fn check_names(statement: &Statement, table: Table<'_>) -> Result<()> {
    let is_a_value = |sql: &Sql| {
        let has_it = |names: &[String]| names.iter().any(|it| Some(it.as_str()) == text(sql));
        table.schema.columns(table.name).any(|it| matches!(&it.values, Values::Names(names) if has_it(names)))
    };
    let mut all = statement.expressions().flat_map(nodes);
    all.find(|it| is_in_double_quotes(it) && is_a_name(it, statement, table) && !is_a_value(it))
        .map_or(Ok(()), refuse)
}

fn is_in_double_quotes(sql: &Sql) -> bool {
    matches!(sql, Sql::Value(it) if matches!(it.value, Value::DoubleQuotedString(_)))
}

/// Whether `sql` is text that names a column or an alias.
fn is_a_name(sql: &Sql, statement: &Statement, table: Table<'_>) -> bool {
    let columns = table.schema.columns(table.name).map(|it| it.name.as_str());
    let aliases = statement.items.iter().flat_map(|it| &it.alias).map(|it| it.value.as_str());
    text(sql)
        .is_some_and(|text| columns.chain(aliases).chain([UPLOADS]).any(|it| it.eq_ignore_ascii_case(text)))
}

fn refuse(sql: &Sql) -> Result<()> {
    let hint = "write a column with no quotes or in `backticks`, and text in 'single quotes'";
    Err(SqlError::new(sql.span(), format!("{sql} is text here, and not a column"), hint))
}
