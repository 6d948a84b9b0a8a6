//! Tests and numbers are different types, as in BigQuery. See journal/tests-are-not-numbers.md.
//!
//! Phones and fronts hold a test as 1 or 0, so the rest of the compiler would read `3 < tries < 7` as `(0 or 1) < 7`.

use sqlparser::ast::{Expr as Sql, Ident, Spanned};

use crate::{
    Values,
    aggregate::{default_name, is_aggregate},
    error::{Result, SqlError},
    expression::Table,
    parse::{Item, Statement, number, text},
    select::{Role, Selection, roles},
    syntax::{applied, bare, nodes, truth},
};

const ORDERINGS: [&str; 5] = ["<", "<=", ">", ">=", "BETWEEN"];
const EQUALITIES: [&str; 4] = ["=", "<>", "IN", "IS DISTINCT FROM"];
const LOGIC: [&str; 5] = ["AND", "OR", "NOT", "IS TRUE", "IS FALSE"];
const OTHER_TESTS: [&str; 5] = ["IS NULL", "LIKE", "STARTS_WITH", "ENDS_WITH", "CAST AS BOOL"];
const CAST: &str = "CAST(test AS INT64) makes it 1 or 0";

#[derive(Clone, Copy, PartialEq)]
enum Type {
    Test,
    /// A number or a name. Where those are confused, the expression's compiler says so.
    Value,
    /// NULL, or a column of 0 and 1, since a schema has no type for truth. Also whatever is refused later.
    Either,
}

struct Checker<'a> {
    table: Table<'a>,
    items: &'a [Item],
    roles: Vec<Role>,
    /// Of each item that has been reached.
    known: Vec<Option<Type>>,
}

/// Refuses a test where a number belongs, and a number where a test does.
pub(crate) fn check(statement: &Statement, table: Table<'_>) -> Result<()> {
    let items = &statement.items[..];
    let mut checker = Checker { table, items, roles: roles(items, table), known: vec![None; items.len()] };
    (0..items.len()).try_for_each(|at| checker.item(at).map(drop))?;
    statement.filter.iter().try_for_each(|test| checker.test(test, false))?;
    statement.having.iter().try_for_each(|test| checker.test(test, true))?;
    statement.groups.iter().try_for_each(|it| checker.type_of(it, false).map(drop))?;
    statement.order.iter().try_for_each(|it| checker.type_of(&it.by, true).map(drop))
}

/// Refuses a comparison of a comparison, whatever their types, unless parentheses show that it is meant.
pub(crate) fn check_chains(statement: &Statement) -> Result<()> {
    let is_comparison = |name: &str| ORDERINGS.contains(&name) || EQUALITIES.contains(&name);
    let is_operator = |it: &&Sql| !matches!(it, Sql::Function(_) | Sql::Cast { .. }) && is_test(it);
    for sql in statement.expressions().flat_map(nodes) {
        if operation(sql)
            .is_some_and(|(name, operands)| is_comparison(&name) && operands.iter().any(is_operator))
        {
            let hint = "join them with AND, as in 3 < x AND x < 7, or put a test in parentheses";
            return Err(SqlError::new(sql.span(), format!("{sql} is a chain of comparisons"), hint));
        }
    }
    Ok(())
}

/// Whether the outermost operation of `sql` makes a test.
pub(crate) fn is_test(sql: &Sql) -> bool {
    let all = [&ORDERINGS[..], &EQUALITIES, &LOGIC, &OTHER_TESTS];
    operation(sql).is_some_and(|(name, _)| all.iter().any(|it| it.contains(&name.as_str())))
}

/// As [`applied`] gives it, but `NOT IN` is `IN`, and so on.
fn operation(sql: &Sql) -> Option<(String, Vec<&Sql>)> {
    applied(sql).map(|(name, operands)| (name.strip_prefix("NOT ").unwrap_or(&name).into(), operands))
}

fn is_called(item: &Item, name: &Ident) -> bool {
    let by_default = || default_name(&item.expression).filter(|_| is_aggregate(&item.expression));
    let own = item.alias.as_ref().map(|it| it.value.clone()).or_else(by_default);
    own.is_some_and(|it| it.eq_ignore_ascii_case(&name.value))
}

impl Checker<'_> {
    fn item(&mut self, at: usize) -> Result<Type> {
        if let Some(known) = self.known[at] {
            return Ok(known);
        }
        // For an item that is defined by itself.
        self.known[at] = Some(Type::Either);
        let found = self.type_of(&self.items[at].expression, self.roles[at] != Role::Key)?;
        Ok(*self.known[at].insert(found))
    }

    /// If it `sees_aliases`, those hide columns.
    fn type_of(&mut self, sql: &Sql, sees_aliases: bool) -> Result<Type> {
        if truth(sql).is_some() {
            return Ok(Type::Test);
        }
        if let Sql::Identifier(name) = sql
            && sees_aliases
            && let Some(at) = self.items.iter().position(|it| is_called(it, name))
        {
            return self.item(at);
        }
        if let Ok(Some(column)) = self.table.column_named_by(sql) {
            let is_truth = column.values == Values::Range { from: 0, to: 1 };
            return Ok(if is_truth { Type::Either } else { Type::Value });
        }
        if number(sql).is_some() || text(sql).is_some() || Selection::is_uploads(sql) {
            return Ok(Type::Value);
        }
        if let Sql::Tuple(groups) = sql {
            groups.iter().try_for_each(|it| self.type_of(it, sees_aliases).map(drop))?;
        }
        if is_aggregate(sql) {
            return self.aggregate(sql).map(|()| Type::Value);
        }
        let Some((name, operands)) = operation(sql) else { return Ok(Type::Either) };
        let branches = |all: &[_]| -> (Vec<&Sql>, Vec<&Sql>) {
            let (pairs, otherwise): (&[[&Sql; 2]], _) = all.as_chunks();
            let results = pairs.iter().map(|it| it[1]).chain(otherwise.iter().copied());
            (pairs.iter().map(|it| it[0]).collect(), results.collect())
        };
        match (name.as_str(), &operands[..]) {
            ("()" | "COALESCE" | "IFNULL" | "NULLIF" | "LEAST" | "GREATEST", all) => {
                return self.alike(all, sees_aliases);
            }
            ("CASE" | "IF", all) => {
                let (tests, results) = branches(all);
                tests.into_iter().try_for_each(|it| self.test(it, sees_aliases))?;
                return self.alike(&results, sees_aliases);
            }
            ("CASE OF", [compared, rest @ ..]) => {
                let (values, results) = branches(rest);
                self.alike(&[&[*compared], &values[..]].concat(), sees_aliases)?;
                return self.alike(&results, sees_aliases);
            }
            (name, all) if EQUALITIES.contains(&name) => _ = self.alike(all, sees_aliases)?,
            (name, all) if LOGIC.contains(&name) => {
                all.iter().try_for_each(|it| self.test(it, sees_aliases))?
            }
            (name, all) if name.starts_with("CAST") || ["IS NULL", "ROLLUP"].contains(&name) => {
                all.iter().try_for_each(|it| self.type_of(it, sees_aliases).map(drop))?;
            }
            (_, all) => all.iter().try_for_each(|it| self.value(it, sees_aliases, CAST))?,
        }
        Ok(if is_test(sql) { Type::Test } else { Type::Value })
    }

    fn aggregate(&mut self, sql: &Sql) -> Result<()> {
        let (Sql::Function(function), Some(argument)) = (sql, nodes(sql).get(1).copied()) else {
            return Ok(());
        };
        match function.name.to_string().to_uppercase().as_str() {
            "COUNTIF" => self.test(argument, false),
            // As in `COUNT(CASE WHEN test THEN TRUE END)`.
            "COUNT" if !is_test(bare(argument)) => self.type_of(argument, false).map(drop),
            "COUNT" => {
                self.value(argument, false, "COUNT would count it whether or not it holds; use COUNTIF")
            }
            "SUM" | "AVG" => self.value(argument, false, &format!("use COUNTIF(test), or else {CAST}")),
            _ => self.value(argument, false, CAST),
        }
    }

    fn test(&mut self, sql: &Sql, sees_aliases: bool) -> Result<()> {
        let hint = "compare it with a value; IN (1, 2) tests for several";
        match self.type_of(sql, sees_aliases)? {
            Type::Value => Err(SqlError::new(sql.span(), format!("{sql} is not a test"), hint)),
            _ => Ok(()),
        }
    }

    fn value(&mut self, sql: &Sql, sees_aliases: bool, hint: &str) -> Result<()> {
        match self.type_of(sql, sees_aliases)? {
            Type::Test => Err(SqlError::new(sql.span(), format!("{sql} is a test, and not a number"), hint)),
            _ => Ok(()),
        }
    }

    /// The type of `all`, which are compared with each other or stand for each other.
    fn alike(&mut self, all: &[&Sql], sees_aliases: bool) -> Result<Type> {
        let types = all.iter().map(|it| self.type_of(it, sees_aliases)).collect::<Result<Vec<_>>>()?;
        let first = |wanted| types.iter().position(|it| *it == wanted).map(|at| all[at]);
        match (first(Type::Test), first(Type::Value)) {
            (Some(test), Some(value)) => Err(SqlError::new(
                test.span(),
                format!("{test} is a test, and {value} is not"),
                format!("use TRUE and FALSE with a test, or else {CAST}"),
            )),
            (Some(_), None) => Ok(Type::Test),
            (None, Some(_)) => Ok(Type::Value),
            (None, None) => Ok(Type::Either),
        }
    }
}
