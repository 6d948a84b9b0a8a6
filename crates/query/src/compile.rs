//! From clauses to a job.

use phone::UPLOADS;
use protocol::{Counter, Dimension, Domain, Job, Rows, Slot};
use sqlparser::{
    ast::{Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, Spanned},
    tokenizer::Span,
};

use crate::{
    Column, Schema, Values,
    error::{Result, SqlError, suggest},
    filter::{Filter, Table},
    options::Options,
    parse::{self, Item, number, unsupported},
};

const TABLES: [(&str, Rows); 2] = [("warnings", Rows::Warnings), ("check_ins", Rows::CheckIns)];
const BOUNDS: &str = "contribution_bounds_per_group";
const COUNTS: &str = "select columns, COUNT(*) and COUNTIF(test); work out sums and rates from the release";
const MAX_COUNTERS: usize = 16;

/// The calibrated job that `sql` describes.
///
/// Unless the SQL gives a `start`, the job begins at the first slot from `earliest` that suits its releases:
/// midnight UTC for daily ones. Whether phones would answer it is for [`plan`](crate::plan) to say.
pub fn compile(name: &str, sql: &str, schema: &Schema, earliest: Slot) -> Result<Job> {
    let statement = parse::statement(sql)?;
    let options = Options::read(&statement.options, statement.options_at, earliest)?;
    let table = Table { schema, rows: rows(&statement.table)? };
    let (columns, counters) = selected(&statement.items, table)?;
    let filter = statement.filter.as_ref().map(|it| table.filter(it)).transpose()?.unwrap_or_default();
    check_groups(&statement.groups, &statement.items, &columns, table)?;
    let job = Job {
        name: name.into(),
        rows: table.rows,
        dimensions: columns.iter().map(|(column, _)| dimension(column, &filter)).collect(),
        filter: filter.conditions,
        counters,
        max_cohorts: options.max_cohorts,
        k: options.k,
        slots: options.slots,
        budget: Some(options.budget),
        releases: options.releases,
    };
    let hint = "change the options; docs/jobs.md lists their limits";
    job.calibrated().map_err(|error| SqlError::new(statement.options_at, error.to_string(), hint))
}

fn rows(table: &Ident) -> Result<Rows> {
    let found = TABLES.into_iter().find(|(name, _)| table.value.eq_ignore_ascii_case(name));
    found.map(|(_, rows)| rows).ok_or_else(|| {
        let hint = suggest(&table.value, TABLES.into_iter().map(|(name, _)| name));
        SqlError::new(table.span, format!("there is no table {table}"), hint)
    })
}

type Selected<'a> = (&'a Column, Span);

fn selected<'a>(items: &[Item], table: Table<'a>) -> Result<(Vec<Selected<'a>>, Vec<Counter>)> {
    let (mut columns, mut counters, mut names) = (Vec::new(), Vec::new(), Vec::new());
    let counts = items.iter().filter(|item| matches!(item.expression, Expr::Function(_))).count();
    for Item { expression, alias } in items {
        let at = alias.as_ref().map_or_else(|| expression.span(), |alias| alias.span);
        let refuse = |message: &str, hint: &str| Err(SqlError::new(at, message, hint));
        let name = match expression {
            Expr::Identifier(_) if alias.is_some() => {
                return refuse("renaming a column is not supported", "releases use the schema's names");
            }
            Expr::Identifier(name) => {
                let column = table.column(name)?;
                columns.push((column, at));
                column.name.clone()
            }
            Expr::Function(function) => {
                let mut counter = counter(function, table)?;
                let Some(alias) = alias else { return refuse("the count has no name", "add AS and a name") };
                counter.name = alias.value.to_lowercase();
                if counter.name == UPLOADS {
                    // Here the column that every release has is the very count asked for, at no further cost.
                    if table.rows == Rows::CheckIns && counts == 1 && counter.filter.is_empty() {
                        continue;
                    }
                    return refuse("every release already has a column named uploads", "choose another name");
                }
                if counters.len() == MAX_COUNTERS {
                    return refuse("a job may have at most 16 counts", "group by a column instead");
                }
                counters.push(counter);
                alias.value.to_lowercase()
            }
            other => return Err(unsupported(other, COUNTS)),
        };
        if names.contains(&name) {
            return refuse(
                &format!("{name} is selected twice"),
                "each column of a release needs its own name",
            );
        }
        names.push(name);
    }
    Ok((columns, counters))
}

/// Without its name.
fn counter(function: &Function, table: Table<'_>) -> Result<Counter> {
    let name = function.name.to_string().to_uppercase();
    let refuse = |what: &str, hint: &str| {
        Err(SqlError::new(function.name.span(), format!("{what} is not supported"), hint))
    };
    let ("COUNT" | "COUNTIF", FunctionArguments::List(list)) = (name.as_str(), &function.args) else {
        return refuse(&name, COUNTS);
    };
    if list.duplicate_treatment.is_some() {
        return refuse(
            "COUNT(DISTINCT ...)",
            "every release has the column uploads, which counts phones each day",
        );
    }
    if function.over.is_some() {
        return refuse("OVER", "work out running totals from the releases");
    }
    if function.to_string() != format!("{}({})", function.name, join(&list.args)) {
        return refuse(&function.to_string(), COUNTS);
    }
    let (filter, rest) = match (name.as_str(), &list.args[..]) {
        ("COUNT", [FunctionArg::Unnamed(FunctionArgExpr::Wildcard), rest @ ..]) => (Vec::new(), rest),
        ("COUNTIF", [FunctionArg::Unnamed(FunctionArgExpr::Expr(test)), rest @ ..]) => {
            (table.filter(test)?.conditions, rest)
        }
        _ => return refuse(&function.to_string(), "write COUNT(*) or COUNTIF(test)"),
    };
    let cap = match (rest, table.rows) {
        // An upload is one row of check_ins, so a larger bound would only add noise.
        ([], Rows::CheckIns) => 1,
        ([bounds], Rows::CheckIns) => cap(bounds)?.min(1),
        ([bounds], Rows::Warnings) => cap(bounds)?,
        ([], Rows::Warnings) => {
            let hint = format!("add {BOUNDS} => (0, 3) to count up to 3 from each phone each day");
            return Err(SqlError::new(function.name.span(), format!("{name} has no bounds"), hint));
        }
        ([_, extra, ..], _) => {
            return Err(SqlError::new(extra.span(), "there are too many arguments", COUNTS));
        }
    };
    Ok(Counter { name: String::new(), filter, cap })
}

fn join(arguments: &[FunctionArg]) -> String {
    arguments.iter().map(FunctionArg::to_string).collect::<Vec<_>>().join(", ")
}

fn cap(bounds: &FunctionArg) -> Result<u32> {
    if let FunctionArg::Named { name, arg: FunctionArgExpr::Expr(Expr::Tuple(ends)), .. } = bounds
        && name.value.eq_ignore_ascii_case(BOUNDS)
        && let [low, high] = &ends[..]
        && number(low).as_deref() == Some("0")
        && let Some(Ok(cap @ 1..)) = number(high).map(|digits| digits.parse::<u16>())
    {
        return Ok(cap.into());
    }
    let hint = format!("write {BOUNDS} => (0, N), with N from 1 to 65535; noise grows in step with N");
    Err(SqlError::new(bounds.span(), format!("{bounds} is not a usable bound"), hint))
}

/// The columns grouped by and the columns selected must be the same.
fn check_groups(groups: &[Expr], items: &[Item], columns: &[Selected<'_>], table: Table<'_>) -> Result<()> {
    let mut grouped = Vec::new();
    for group in groups {
        let by_place =
            number(group).and_then(|place| items.get(place.parse::<usize>().ok()?.checked_sub(1)?));
        let name = match by_place.map_or(group, |item| &item.expression) {
            Expr::Identifier(all) if groups.len() == 1 && all.to_string().eq_ignore_ascii_case("ALL") => {
                return Ok(());
            }
            Expr::Identifier(name) => &table.column(name)?.name,
            _ => return Err(unsupported(group, "group by the names of columns")),
        };
        if !columns.iter().any(|(column, _)| column.name == *name) {
            let message = format!("{name} is grouped by but not selected");
            return Err(SqlError::new(group.span(), message, "add it to the SELECT list"));
        }
        grouped.push(name);
    }
    match columns.iter().find(|(column, _)| !grouped.contains(&&column.name)) {
        Some((Column { name, .. }, at)) => Err(SqlError::new(
            *at,
            format!("{name} is selected but not grouped by"),
            format!("add GROUP BY {name}"),
        )),
        None => Ok(()),
    }
}

/// Values that the filter rules out get no cohorts, which keeps uploads and releases small.
fn dimension(column: &Column, filter: &Filter<'_>) -> Dimension {
    let left = filter.leaves(column);
    let domain = match &column.values {
        Values::Names(names) => Domain::Names(left.members().map(|at| names[at as usize].clone()).collect()),
        Values::Range { .. } => {
            let (first, last) = left.ends().expect("a filter that leaves nothing is refused");
            Domain::Range { first, count: last.abs_diff(first) + 1 }
        }
    };
    Dimension { column: column.name.clone(), domain }
}
