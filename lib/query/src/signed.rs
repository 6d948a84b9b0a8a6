//! Sums of values that may be negative, from counters that cannot be.

use question::{Expr, Value};

use crate::{
    Values,
    expression::{Table, between},
};

/// Phones cannot negate, so they get a `CASE` with a branch for each negative value of a column. This many at most.
const MAX_NEGATIVES: u64 = 256;

impl Table<'_> {
    /// What `expr` is above zero by, or below it by if `is_negative`. `None` if that takes too many branches.
    pub fn part(self, expr: &Expr, is_negative: bool) -> Option<Expr> {
        let integer = |it: i64| Expr::Value(Value::Integer(it.max(0)));
        Some(match expr {
            Expr::Value(Value::Integer(it)) => integer(if is_negative { it.checked_neg()? } else { *it }),
            Expr::Case(cases) => {
                let case =
                    |(test, result): &(Expr, Expr)| Some((test.clone(), self.part(result, is_negative)?));
                Expr::Case(cases.iter().map(case).collect::<Option<_>>()?)
            }
            Expr::Column(name) => {
                let column = self.schema.columns(self.name).find(|it| it.name == *name)?;
                // A column of names is a result only where it is NULL.
                let Values::Range { from: least, to: most } = column.values else { return Some(integer(0)) };
                if !is_negative {
                    return Some(Expr::Case(vec![(
                        between(expr, (least, most), Some(1), None),
                        expr.clone(),
                    )]));
                }
                if least.min(0).unsigned_abs() > MAX_NEGATIVES {
                    return None;
                }
                let steps =
                    (least..=most.min(-1)).map(|it| (expr.clone().between(None, Some(it)), integer(-it)));
                self.tabulated.borrow_mut().insert(name.clone());
                Expr::Case(steps.chain([(Expr::ONE, integer(0))]).collect())
            }
            // A test is 0 or 1.
            _ if is_negative => integer(0),
            test => test.clone(),
        })
    }
}
