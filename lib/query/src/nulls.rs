//! Whether an expression can be NULL.

use question::Expr;

/// Whether `expr` may be NULL in a row that may lack the columns for which `is_optional` holds.
pub(crate) fn may_be_null(expr: &Expr, is_optional: &dyn Fn(&str) -> bool) -> bool {
    match expr {
        Expr::Column(name) => is_optional(name),
        Expr::Value(_) => false,
        Expr::In(inner, _) | Expr::Between(inner, ..) | Expr::Not(inner) | Expr::Clamp(inner, ..) => {
            may_be_null(inner, is_optional)
        }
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
        Expr::Not(inner) => needs(!wanted, inner, column),
        Expr::And(terms) | Expr::Or(terms) if matches!(test, Expr::And(_)) == wanted => {
            terms.iter().any(|term| needs(wanted, term, column))
        }
        Expr::And(terms) | Expr::Or(terms) => terms.iter().all(|term| needs(wanted, term, column)),
        _ => false,
    }
}
