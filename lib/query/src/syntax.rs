//! One shape for the many in which SQL writes an operation: a name, and operands.

use sqlparser::ast::{
    AccessExpr, CastKind, CeilFloorKind, DateTimeField, Expr as Sql, FunctionArg, FunctionArgExpr,
    FunctionArguments, InTarget, Subscript, Value,
};

use crate::parse::call;

/// The name of the outermost operation of `sql`, in capitals, and its operands. `None` for a literal, a name, and whatever has
/// more to it than operands.
///
/// Parentheses are `()`. A `CASE` has its tests and results by turns, and then any `ELSE`; `CASE OF` has what it compares first.
pub(crate) fn applied(sql: &Sql) -> Option<(String, Vec<&Sql>)> {
    let whole = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
    let not = |negated: &bool, name: &str| format!("{}{name}", if *negated { "NOT " } else { "" });
    Some(match sql {
        Sql::Nested(inner) => ("()".into(), vec![inner]),
        Sql::BinaryOp { left, op, right } => (op.to_string(), vec![left, right]),
        Sql::UnaryOp { op, expr } => (op.to_string(), vec![expr]),
        Sql::Floor { expr, field } if *field == whole => ("FLOOR".into(), vec![expr]),
        Sql::Ceil { expr, field } if *field == whole => ("CEIL".into(), vec![expr]),
        Sql::IsNull(inner) => ("IS NULL".into(), vec![inner]),
        Sql::IsNotNull(inner) => ("NOT IS NULL".into(), vec![inner]),
        Sql::IsTrue(inner) => ("IS TRUE".into(), vec![inner]),
        Sql::IsNotTrue(inner) => ("NOT IS TRUE".into(), vec![inner]),
        Sql::IsFalse(inner) => ("IS FALSE".into(), vec![inner]),
        Sql::IsNotFalse(inner) => ("NOT IS FALSE".into(), vec![inner]),
        Sql::IsDistinctFrom(a, b) => ("IS DISTINCT FROM".into(), vec![a, b]),
        Sql::IsNotDistinctFrom(a, b) => ("NOT IS DISTINCT FROM".into(), vec![a, b]),
        Sql::Between { expr, negated, low, high } => (not(negated, "BETWEEN"), vec![expr, low, high]),
        Sql::In { expr, target, negated, .. } => {
            (not(negated, "IN"), [&**expr].into_iter().chain(listed(target)?).collect())
        }
        Sql::Like { negated, any: false, expr, pattern, escape_char: None } => {
            (not(negated, "LIKE"), vec![expr, pattern])
        }
        Sql::Substring { expr, substring_from: Some(from), substring_for: length, .. } => {
            ("SUBSTR".into(), [&**expr, from].into_iter().chain(length.as_deref()).collect())
        }
        Sql::Trim { expr, trim_where: None, trim_what: None, trim_characters: None } => {
            ("TRIM".into(), vec![expr])
        }
        Sql::Cast { kind: CastKind::Cast | CastKind::SafeCast, expr, data_type, format: None } => {
            let name = match data_type.to_string().to_uppercase().as_str() {
                "INT64" | "INT" | "INTEGER" | "BIGINT" | "SMALLINT" => "CAST AS INT64",
                "FLOAT64" => "CAST AS FLOAT64",
                "NUMERIC" | "DECIMAL" | "BIGNUMERIC" => "CAST AS NUMERIC",
                "STRING" => "CAST AS STRING",
                "BOOL" | "BOOLEAN" => "CAST AS BOOL",
                _ => return None,
            };
            (name.into(), vec![expr])
        }
        Sql::Case { operand, conditions, else_result, .. } => {
            let whens = conditions.iter().flat_map(|it| [&it.condition, &it.result]);
            let name = if operand.is_some() { "CASE OF" } else { "CASE" };
            (name.into(), operand.as_deref().into_iter().chain(whens).chain(else_result.as_deref()).collect())
        }
        Sql::CompoundFieldAccess { root, access_chain } => match &access_chain[..] {
            [AccessExpr::Subscript(Subscript::Index { index })] => ("[]".into(), vec![root, index]),
            _ => return None,
        },
        Sql::Function(function) => {
            let (name, mut operands) = (function.name.to_string().to_uppercase(), Vec::new());
            for argument in call(function).ok()? {
                match unnamed(argument)? {
                    Sql::Array(array) if name == "RANGE_BUCKET" => operands.extend(&array.elem),
                    operand => operands.push(operand),
                }
            }
            (name, operands)
        }
        _ => return None,
    })
}

/// `sql`, and the expressions inside it at any depth, as far as a job may have them.
pub(crate) fn nodes(sql: &Sql) -> Vec<&Sql> {
    let (mut nodes, mut next) = (vec![sql], 0);
    while let Some(node) = nodes.get(next).copied() {
        match node {
            Sql::Function(function) if let FunctionArguments::List(list) = &function.args => {
                nodes.extend(list.args.iter().filter_map(unnamed));
            }
            Sql::Tuple(groups) => nodes.extend(groups),
            _ => nodes.extend(applied(node).into_iter().flat_map(|(_, operands)| operands)),
        }
        next += 1;
    }
    nodes
}

/// The values of `IN (1, 2)` or `IN UNNEST([1, 2])`.
pub(crate) fn listed(target: &InTarget) -> Option<&[Sql]> {
    match target {
        InTarget::List(list) => Some(list),
        InTarget::Unnest(array) if let Sql::Array(array) = &**array => Some(&array.elem),
        _ => None,
    }
}

/// `sql` without the parentheses around it.
pub(crate) fn bare(mut sql: &Sql) -> &Sql {
    while let Sql::Nested(inner) = sql {
        sql = inner;
    }
    sql
}

/// A literal `TRUE` or `FALSE`.
pub(crate) fn truth(sql: &Sql) -> Option<bool> {
    if let Sql::Value(it) = sql
        && let Value::Boolean(truth) = it.value
    {
        Some(truth)
    } else {
        None
    }
}

pub(crate) fn is_null(sql: &Sql) -> bool {
    matches!(bare(sql), Sql::Value(it) if it.value == Value::Null)
}

pub(crate) fn unnamed(argument: &FunctionArg) -> Option<&Sql> {
    if let FunctionArg::Unnamed(FunctionArgExpr::Expr(sql)) = argument { Some(sql) } else { None }
}
