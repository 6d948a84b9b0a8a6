//! Which values of a column can get through a filter. The others need no cohorts, which keeps uploads small.

use question::Expr;

use crate::{Column, Values, set::Set};

/// The [numbers](Values::number) of the declared values of `column` with which `test` may hold. Where that depends on
/// another column too, a value is taken to pass.
pub(crate) fn passing(test: &Expr, column: &Column) -> Set {
    let (first, last) = column.values.ends();
    giving(true, test, column).and(&Set::between(first, last))
}

/// The values with which `test` may come out as `wanted`.
pub(crate) fn giving(wanted: bool, test: &Expr, column: &Column) -> Set {
    let is_ours = |operand: &Expr| {
        matches!(operand, Expr::Column(name) if *name == column.name) && column.values != Values::Domains
    };
    let holding = match test {
        Expr::Not(inner) => return giving(!wanted, inner, column),
        Expr::And(terms) | Expr::Or(terms) => {
            let needs_every_term = matches!(test, Expr::And(_)) == wanted;
            let combine = |a: Set, b: Set| if needs_every_term { a.and(&b) } else { a.or(&b) };
            return terms.iter().map(|term| giving(wanted, term, column)).reduce(combine).unwrap_or_default();
        }
        Expr::In(operand, values) if is_ours(operand) => Set::of(
            values.iter().filter_map(|value| column.values.number(value)).map(|number| (number, number)),
        ),
        Expr::Between(operand, low, high) if is_ours(operand) => {
            Set::between(low.unwrap_or(i64::MIN), high.unwrap_or(i64::MAX))
        }
        _ => return Set::default().not(),
    };
    if wanted { holding } else { holding.not() }
}
