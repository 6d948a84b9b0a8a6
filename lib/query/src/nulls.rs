//! Whether an expression can be NULL.

use question::{Expr, Row, Value};

use crate::{Column, Values, budget::size, narrowing::passing, set::Set};

/// Of the rows that are tried, times the size of the expression.
const MAX_WORK: u64 = 1 << 22;

/// A row that has only these columns.
struct Tried<'a>(Vec<(&'a str, Option<Value>)>);

/// Whether `expr` is NULL in some row that `columns` allow and `filter` may pass. It tries each kind of row, if there are few.
pub(crate) fn is_ever_null<'a>(
    expr: &Expr,
    columns: impl Iterator<Item = &'a Column>,
    filter: Option<&Expr>,
) -> bool {
    let read: Vec<_> = columns.filter(|column| expr.columns().any(|name| name == column.name)).collect();
    let may_lack = |it: &Column| it.optional && !filter.is_some_and(|filter| needs(true, filter, &it.name));
    if !may_be_null(expr, &|name| read.iter().any(|it| it.name == name && may_lack(it))) {
        return false;
    }
    let compares_columns = [expr].into_iter().chain(filter).any(Expr::compares_columns);
    if compares_columns || read.iter().any(|it| it.values == Values::Domains) {
        return true;
    }
    let values = |column: &&Column| {
        let left = passing(filter.unwrap_or(&Expr::ONE), column)
            .and(&edges([expr].into_iter().chain(filter), column));
        left.members()
            .map(|at| Some(column.values.value(at)))
            .chain(may_lack(column).then_some(None))
            .collect()
    };
    let values: Vec<Vec<_>> = read.iter().map(values).collect();
    if values.iter().fold(size(expr) as u64, |work, it| work.saturating_mul(it.len() as u64)) > MAX_WORK {
        return true;
    }
    (0..values.iter().map(Vec::len).product()).any(|mut number: usize| {
        let cells = read.iter().zip(&values).map(|(column, values)| {
            let value = values[number % values.len()].clone();
            number /= values.len();
            (column.name.as_str(), value)
        });
        expr.value(&Tried(cells.collect()), 0).is_none()
    })
}

/// The values of `column` at which the tests in `exprs` may begin to come out differently. They compare only with constants.
fn edges<'a>(exprs: impl Iterator<Item = &'a Expr>, column: &Column) -> Set {
    let constants = exprs.flat_map(Expr::nodes).flat_map(|node| match node {
        Expr::In(_, values) => values.iter().filter_map(|it| column.values.number(it)).collect(),
        Expr::Between(_, low, high) => low.iter().chain(high).copied().collect(),
        _ => Vec::new(),
    });
    Set::of(constants.chain([0, column.values.ends().0]).map(|it| (it, it.saturating_add(1))))
}

impl Row for Tried<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0.iter().find(|(name, _)| *name == column)?.1.as_ref()
    }
}

/// Whether `expr` may be NULL in a row that may lack the columns for which `is_optional` holds.
pub(crate) fn may_be_null(expr: &Expr, is_optional: &dyn Fn(&str) -> bool) -> bool {
    match expr {
        Expr::Column(name) => is_optional(name),
        Expr::Value(_) => false,
        Expr::In(inner, _) | Expr::Between(inner, ..) | Expr::Not(inner) | Expr::Clamp(inner, ..) => {
            may_be_null(inner, is_optional)
        }
        Expr::Less(left, right) => may_be_null(left, is_optional) || may_be_null(right, is_optional),
        Expr::And(terms) | Expr::Or(terms) => terms.iter().any(|term| may_be_null(term, is_optional)),
        Expr::Case(cases) => {
            let is_null = |(test, result): &(Expr, Expr)| {
                may_be_null(result, &|name| is_optional(name) && !needs(true, test, name))
            };
            cases.last().is_none_or(|(test, _)| *test != Expr::ONE) || cases.iter().any(is_null)
        }
        Expr::First(..) => true,
    }
}

/// Whether `test` can come out as `wanted` only in a row that has `column`.
pub(crate) fn needs(wanted: bool, test: &Expr, column: &str) -> bool {
    match test {
        Expr::In(inner, _) | Expr::Between(inner, ..) => {
            matches!(&**inner, Expr::Column(name) if name == column)
        }
        Expr::Less(left, right) => {
            [left, right].iter().any(|it| matches!(&***it, Expr::Column(name) if name == column))
        }
        Expr::Not(inner) => needs(!wanted, inner, column),
        Expr::And(terms) | Expr::Or(terms) if matches!(test, Expr::And(_)) == wanted => {
            terms.iter().any(|term| needs(wanted, term, column))
        }
        Expr::And(terms) | Expr::Or(terms) => terms.iter().all(|term| needs(wanted, term, column)),
        _ => false,
    }
}
