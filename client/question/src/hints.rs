//! How a job counts a value that it was not made for. Its notes say, since earlier phones ignore those.
//!
//! An integer can lie beyond its column's range: see journal/integers-beyond-their-range.md. A comparison sees it as it is. Whatever else is worked out from it takes the nearer end of the range that the job was
//! made for, since the job's bounds and its tables of functions were made for that. Compilers leave some of this unsaid, so the
//! question is rewritten to say it, from the job alone and before the fixed time begins (P7).

use std::collections::{BTreeMap, BTreeSet};

use protocol::Job;
use serde::Deserialize;

use crate::{Expr, Question, Value};

/// The first revision of the compiler in whose jobs a test that ends where its column does is always meant so.
pub const OPENS_ITS_OWN_TESTS: u32 = 4;

/// What phones read of a job's [`Notes`](crate::Notes).
#[derive(Default, Deserialize)]
#[serde(default)]
struct Hints {
    ranges: BTreeMap<String, (i64, i64)>,
    compiler: Option<u32>,
    others: Vec<String>,
}

impl Question {
    /// This question of `job`, as phones count it. For the values that the job was made for, nothing changes.
    pub fn for_counting(&self, job: &Job) -> Self {
        let (mut question, hints) =
            (self.clone(), serde_json::from_str::<Hints>(&job.notes).unwrap_or_default());
        if hints.compiler < Some(OPENS_ITS_OWN_TESTS) {
            // A column has a range in the notes because it is added up, ranked, or put through a function. If nothing shows why, it
            // is for a test of a function, which was logged as the values that pass.
            let is_ranked = job.notes.contains(r#""percentile":"#);
            let added =
                job.counters.iter().filter_map(|it| self.select.get(&it.name)).flat_map(Expr::results);
            let nodes = self.filter.iter().chain(self.select.values()).flat_map(Expr::nodes);
            let explained: BTreeSet<_> = added.chain(nodes.filter_map(Expr::tabulated)).collect();
            let is_of_function = |column: &str| !is_ranked && !explained.contains(column);
            for expr in question.filter.iter_mut().chain(question.select.values_mut()) {
                hints.open(expr, &is_of_function);
            }
        }
        for counter in &job.counters {
            question.select.get_mut(&counter.name).into_iter().for_each(|adds| hints.clamp(adds));
        }
        Self { others: hints.others, ..question }
    }
}

impl Hints {
    /// Has the outer steps of each function in `expr` take the values beyond them.
    fn open(&self, expr: &mut Expr, is_of_function: &dyn Fn(&str) -> bool) {
        let is_table = expr.tabulated().is_some();
        match expr {
            Expr::Between(operand, low @ Some(_), high @ Some(_)) => match &mut **operand {
                Expr::Column(name) => {
                    if let Some((least, most)) = self.ranges.get(name).filter(|_| is_of_function(name)) {
                        low.take_if(|low| low == least);
                        high.take_if(|high| high == most);
                    }
                }
                operand => self.open(operand, is_of_function),
            },
            Expr::Column(_) | Expr::Value(_) => {}
            Expr::In(inner, _)
            | Expr::Between(inner, ..)
            | Expr::Not(inner)
            | Expr::Clamp(inner, ..)
            | Expr::First(_, inner) => self.open(inner, is_of_function),
            Expr::Less(left, right) => [left, right].into_iter().for_each(|it| self.open(it, is_of_function)),
            Expr::And(tests) | Expr::Or(tests) => {
                tests.iter_mut().for_each(|it| self.open(it, is_of_function))
            }
            Expr::Case(cases) => {
                for (test, result) in cases {
                    self.open(test, if is_table { &|_| true } else { is_of_function });
                    self.open(result, is_of_function);
                }
            }
        }
    }

    /// Keeps within its range each column whose value `adds` takes.
    fn clamp(&self, adds: &mut Expr) {
        match adds {
            Expr::Column(name) => {
                if let Some(&(least, most)) = self.ranges.get(name) {
                    let test = |low, high| adds.clone().between(low, high);
                    *adds = Expr::Case(vec![
                        (test(Some(least), Some(most)), adds.clone()),
                        (test(None, Some(least)), Expr::Value(Value::Integer(least))),
                        (test(Some(most), None), Expr::Value(Value::Integer(most))),
                    ]);
                }
            }
            Expr::First(_, inner) => self.clamp(inner),
            Expr::Case(cases) => cases.iter_mut().for_each(|(_, result)| self.clamp(result)),
            _ => {}
        }
    }
}

impl Expr {
    /// The column of integers for which this is the table of a function. That has steps from end to end, a result for any other
    /// value, and one for NULL.
    pub(crate) fn tabulated(&self) -> Option<&str> {
        let Expr::Case(cases) = self else { return None };
        let [steps @ .., (Expr::Between(column, None, None), Expr::Value(_)), _] = &cases[..] else {
            return None;
        };
        let Expr::Column(name) = &**column else { return None };
        let mut next = None;
        for (test, _) in steps {
            match test {
                Expr::Between(its, low, high) if its == column && next.is_none_or(|it| it == *low) => {
                    next = Some(high.and_then(|it| it.checked_add(1)));
                }
                _ => return None,
            }
        }
        next.map(|_| &**name)
    }
}
