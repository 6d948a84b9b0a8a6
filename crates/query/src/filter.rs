//! From a boolean expression to the conditions that phones evaluate: one test of each column, all of which must hold.

use protocol::{Condition, Rows, Test, Value};
use sqlparser::ast::{BinaryOperator as Op, Expr, Ident, InTarget, Spanned, UnaryOperator};

use crate::{
    Column, Schema, Values,
    error::{Result, SqlError, suggest},
    parse::{number, text, unsupported},
    set::Set,
};

/// The most integers that a condition spells out.
const MAX_LISTED: u128 = 4096;
const TESTS: &str = "compare a column with values, using =, <>, <, <=, >, >=, IN, BETWEEN, AND, OR and NOT";

/// The table that a job reads.
#[derive(Clone, Copy)]
pub(crate) struct Table<'a> {
    pub schema: &'a Schema,
    pub rows: Rows,
}

/// For each column tested, the values that pass.
#[derive(Default)]
pub(crate) struct Filter<'a> {
    passing: Vec<(&'a Column, Set)>,
    pub conditions: Vec<Condition>,
}

impl<'a> Table<'a> {
    pub fn column(self, name: &Ident) -> Result<&'a Column> {
        let find = |rows| self.schema.columns(rows).find(|it| it.name.eq_ignore_ascii_case(&name.value));
        find(self.rows).ok_or_else(|| {
            let hint = match (find(Rows::Warnings), find(Rows::CheckIns)) {
                (Some(_), _) => "it describes a warning, so only the table warnings has it".into(),
                (_, Some(_)) => "it describes an upload, so only the table check_ins has it".into(),
                _ => suggest(&name.value, self.schema.columns(self.rows).map(|it| it.name.as_str())),
            };
            SqlError::new(name.span, format!("the table has no column {name}"), hint)
        })
    }

    pub fn filter(self, expression: &Expr) -> Result<Filter<'a>> {
        let passing = self.passing(expression, false)?;
        let conditions = passing.iter().map(|(column, set)| conditions(column, set, expression));
        Ok(Filter { conditions: conditions.collect::<Result<Vec<_>>>()?.concat(), passing })
    }

    /// A row that lacks a column passes neither a test of it nor the test's negation, as with SQL's NULL.
    fn passing(self, expression: &Expr, negated: bool) -> Result<Vec<(&'a Column, Set)>> {
        match expression {
            Expr::Nested(inner) => self.passing(inner, negated),
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => self.passing(expr, !negated),
            Expr::BinaryOp { left, op: op @ (Op::And | Op::Or), right } => {
                let (mut all, more) = (self.passing(left, negated)?, self.passing(right, negated)?);
                if (*op == Op::And) != negated {
                    for (column, set) in more {
                        match all.iter_mut().find(|(known, _)| known.name == column.name) {
                            Some((_, known)) => *known = known.and(&set),
                            None => all.push((column, set)),
                        }
                    }
                    return Ok(all);
                }
                match (&all[..], &more[..]) {
                    ([(one, a)], [(other, b)]) if one.name == other.name => Ok(vec![(one, a.or(b))]),
                    _ => Err(SqlError::new(
                        right.span(),
                        format!(
                            "{} across columns is not supported",
                            if negated { "NOT (... AND ...)" } else { "OR" }
                        ),
                        "phones test each column by itself; give each case a COUNTIF, or group by both columns",
                    )),
                }
            }
            test => {
                let (column, set) = self.test(test)?;
                Ok(vec![(column, if negated { set.not() } else { set })])
            }
        }
    }

    fn test(self, test: &Expr) -> Result<(&'a Column, Set)> {
        let column = |expression: &Expr| match expression {
            Expr::Identifier(name) => self.column(name),
            other => Err(unsupported(other, TESTS)),
        };
        let (column, set, negated) = match test {
            Expr::In { expr, target: InTarget::List(list), negated, .. } => {
                let column = column(expr)?;
                let points = list.iter().map(|value| declared(column, value).map(|it| (it, it)));
                (column, Set::of(points.collect::<Result<Vec<_>>>()?), *negated)
            }
            Expr::In { expr, .. } => {
                return Err(SqlError::new(
                    expr.span(),
                    "IN with a subquery is not supported",
                    "list the values",
                ));
            }
            Expr::Between { expr, negated, low, high } => {
                let column = column(expr)?;
                (column, Set::between(bound(column, low)?, bound(column, high)?), *negated)
            }
            Expr::BinaryOp {
                left,
                op: op @ (Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq),
                right,
            } => {
                let flipped = number(left).is_some() || text(left).is_some();
                let (column, value) = if flipped { (column(right)?, left) } else { (column(left)?, right) };
                let set = match (op, flipped) {
                    (Op::Eq | Op::NotEq, _) => declared(column, value).map(|it| Set::between(it, it))?,
                    (Op::LtEq | Op::Gt, false) | (Op::GtEq | Op::Lt, true) => {
                        Set::between(i64::MIN, bound(column, value)?)
                    }
                    _ => Set::between(bound(column, value)?, i64::MAX),
                };
                (column, set, matches!(op, Op::NotEq | Op::Lt | Op::Gt))
            }
            other => return Err(unsupported(other, TESTS)),
        };
        Ok((column, if negated { set.not() } else { set }))
    }
}

impl Filter<'_> {
    /// The declared values of `column` that pass.
    pub fn leaves(&self, column: &Column) -> Set {
        let tested = self.passing.iter().find(|(tested, _)| tested.name == column.name);
        tested.map_or_else(|| Set::all(&column.values), |(_, set)| set.and(&Set::all(&column.values)))
    }
}

/// A value must be in the schema: a misspelt one would spend the whole budget on counting nothing.
fn declared(column: &Column, value: &Expr) -> Result<i64> {
    let (number, hint) = match &column.values {
        Values::Names(names) => {
            let name = text(value).ok_or_else(|| wrong_type(column, value, "a name in quotes"))?;
            match column.values.number(&Value::Name(name.into())) {
                Some(number) => return Ok(number),
                None => (None, suggest(name, names.iter().map(String::as_str))),
            }
        }
        Values::Range { from, to } => (
            Some(bound(column, value)?).filter(|it| (from..=to).contains(&it)),
            format!("it runs from {from} to {to}"),
        ),
    };
    number.ok_or_else(|| SqlError::new(value.span(), format!("{} is never {value}", column.name), hint))
}

fn bound(column: &Column, value: &Expr) -> Result<i64> {
    if let Values::Names(_) = column.values {
        let message = format!("the values of {} have no order", column.name);
        return Err(SqlError::new(value.span(), message, "use =, <> or IN"));
    }
    number(value)
        .and_then(|digits| digits.parse().ok())
        .ok_or_else(|| wrong_type(column, value, "a whole number"))
}

fn wrong_type(column: &Column, value: &Expr, wanted: &str) -> SqlError {
    SqlError::new(
        value.span(),
        format!("{} cannot be compared with {value}", column.name),
        format!("give {wanted}"),
    )
}

fn conditions(column: &Column, set: &Set, source: &Expr) -> Result<Vec<Condition>> {
    let refuse =
        |message: &str, hint| SqlError::new(source.span(), format!("{message} {}", column.name), hint);
    let declared = Set::all(&column.values);
    let Some(((low, high), _)) = set.ends().zip(set.and(&declared).ends()) else {
        return Err(refuse(
            "no row could pass the tests of",
            "loosen them; the schema lists the column's values",
        ));
    };
    let list = |set: &Set| set.members().map(|number| column.values.value(number)).collect();
    let holes = Set::between(low, high).and(&set.not());
    let tests = match column.values {
        // Names that the schema lacks are numbered outside it.
        Values::Names(_) if low < 0 => vec![Test::NotIn(list(&set.not()))],
        Values::Names(_) => vec![Test::In(list(set))],
        _ if low < high && holes.len() == 0 => vec![Test::Between(low, high)],
        _ if set.len() <= MAX_LISTED => vec![Test::In(list(set))],
        _ if set.not().len() <= MAX_LISTED => vec![Test::NotIn(list(&set.not()))],
        _ if holes.len() <= MAX_LISTED => vec![Test::Between(low, high), Test::NotIn(list(&holes))],
        _ => return Err(refuse("there is too wide a gap in the tests of", "give each range a COUNTIF")),
    };
    Ok(tests.into_iter().map(|test| Condition { column: column.name.clone(), test }).collect())
}
