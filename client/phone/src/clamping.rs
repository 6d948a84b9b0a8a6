//! How jobs count an integer that lies beyond its column's range.
//!
//! A row keeps such a value, so comparisons and dimensions see it as it is. But a job's bounds and its tables of functions were made
//! for the range. So there the nearest end stands in for it. The question is rewritten to say so before the fixed time begins, from
//! public facts alone (P7).

use question::{Expr, Question, Value};

use crate::{Schema, Values};

/// The integer columns that the app gives in one table.
#[derive(Clone, Copy)]
struct Ranges<'a> {
    schema: &'a Schema,
    table: &'a str,
}

/// `question` as an app with `schema` counts it. For values within their ranges, nothing changes.
pub(crate) fn clamped(question: &Question, counters: &[protocol::Counter], schema: &Schema) -> Question {
    let (mut clamped, ranges) = (question.clone(), Ranges { schema, table: &question.from });
    clamped.filter.iter_mut().for_each(|test| ranges.rewrite(test, false));
    for counter in counters {
        clamped.select.get_mut(&counter.name).into_iter().for_each(|adds| ranges.rewrite(adds, true));
    }
    clamped
}

impl Ranges<'_> {
    fn of(self, expr: &Expr) -> Option<(i64, i64)> {
        let Expr::Column(name) = expr else { return None };
        let column = self.schema.columns(self.table).find(|it| it.name == *name && !it.is_built_in())?;
        if let Values::Range { from, to } = column.values { Some((from, to)) } else { None }
    }

    /// `is_added` says whether the value of `expr` is what a row adds to a counter.
    fn rewrite(self, expr: &mut Expr, is_added: bool) {
        match expr {
            Expr::Column(_) => {
                if let Some((least, most)) = self.of(expr).filter(|_| is_added) {
                    let test = |low, high| expr.clone().between(low, high);
                    *expr = Expr::Case(vec![
                        (test(Some(least), Some(most)), expr.clone()),
                        (test(None, Some(least)), Expr::Value(Value::Integer(least))),
                        (test(Some(most), None), Expr::Value(Value::Integer(most))),
                    ]);
                }
            }
            Expr::Value(_) => {}
            Expr::First(_, inner) => self.rewrite(inner, is_added),
            Expr::In(inner, _) | Expr::Between(inner, ..) | Expr::Not(inner) | Expr::Clamp(inner, ..) => {
                self.rewrite(inner, false)
            }
            Expr::And(tests) | Expr::Or(tests) => tests.iter_mut().for_each(|test| self.rewrite(test, false)),
            Expr::Case(cases) => {
                self.open_table(cases);
                for (test, result) in cases {
                    self.rewrite(test, false);
                    self.rewrite(result, is_added);
                }
            }
        }
    }

    /// Has the outer steps of a function's table take the values beyond them. Those would otherwise get the result that the compiler
    /// reserves for values which the schema gains later, and which is larger than any true one.
    fn open_table(self, cases: &mut [(Expr, Expr)]) {
        let [steps @ .., (Expr::Between(column, None, None), Expr::Value(_)), _] = cases else {
            return;
        };
        let Some((least, most)) = self.of(column) else { return };
        let ends = |(test, _): &(Expr, Expr)| match test {
            Expr::Between(its, Some(low), Some(high)) if its == column => Some((*low, *high)),
            _ => None,
        };
        let adjoin = |pair: &[_]| {
            ends(&pair[0])
                .zip(ends(&pair[1]))
                .is_some_and(|((_, end), (next, _))| end.checked_add(1) == Some(next))
        };
        if steps.windows(2).all(adjoin)
            && let [(Expr::Between(_, low, _), _), .., (Expr::Between(_, _, high), _)] = steps
        {
            // A table that is older than the schema keeps its meaning for the values that it lacks.
            low.take_if(|low| *low <= least);
            high.take_if(|high| *high >= most);
        }
    }
}
