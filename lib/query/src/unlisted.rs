//! A job keeps the values that it was made with, through its renewals too. This finds those that the schema has gained since.

use std::collections::BTreeSet;

use protocol::{Dimension, Domain};
use question::{Expr, Question, Value};

use crate::{Column, Schema, Values, narrowing::giving, nulls::is_ever_null, set::Set};

/// Whether `schema` allows rows that pass the question's filter, and have NULL or a value that `dimension` does not list.
pub(crate) fn lacks_values(dimension: &Dimension, question: &Question, schema: &Schema) -> bool {
    let own = Expr::column(&dimension.column);
    let expr = question.select.get(&dimension.column).unwrap_or(&own);
    if dimension.domain != Domain::Opaque
        && is_ever_null(expr, schema.columns(&question.from), question.filter.as_ref())
    {
        return true;
    }
    let mut results = Vec::new();
    gather(expr, &mut Vec::new(), &mut results);
    let size = dimension.domain.size() - u64::from(question.rollup);
    let mut names = BTreeSet::new();
    for (result, tests) in results {
        let column = match result {
            Expr::Column(name) => schema.columns(&question.from).find(|it| it.name == *name),
            Expr::Value(Value::Name(name)) => {
                names.insert(name);
                None
            }
            _ => None,
        };
        let Some(column) = column else { continue };
        let reached = reaching(column, question.filter.iter().map(|it| (true, it)).chain(tests));
        match (&column.values, &dimension.domain, reached.ends()) {
            (Values::Names(all), ..) => names.extend(reached.members().map(|at| &all[at as usize])),
            (Values::Range { .. }, Domain::Range { first, .. }, Some((least, most)))
                if least < *first || most.abs_diff(*first) >= size =>
            {
                return true;
            }
            _ => {}
        }
    }
    match &dimension.domain {
        Domain::Names(listed) => !names.is_subset(&listed.iter().collect()),
        // A long list is not in the job, but its length is, and a schema never loses a name.
        Domain::Listed { .. } => names.len() as u64 > size,
        Domain::Range { .. } | Domain::Opaque => false,
    }
}

/// A test, and whether it holds.
type Outcome<'a> = (bool, &'a Expr);

/// Adds each result that `expr` can have. With a column come the outcomes that lead to it.
fn gather<'a>(expr: &'a Expr, path: &mut Vec<Outcome<'a>>, results: &mut Vec<(&'a Expr, Vec<Outcome<'a>>)>) {
    let Expr::Case(cases) = expr else {
        return results.push((expr, if matches!(expr, Expr::Column(_)) { path.clone() } else { Vec::new() }));
    };
    let depth = path.len();
    for (test, result) in cases {
        path.push((true, test));
        gather(result, path, results);
        path.pop();
        path.push((false, test));
    }
    path.truncate(depth);
}

fn reaching<'a>(column: &Column, outcomes: impl Iterator<Item = Outcome<'a>>) -> Set {
    let (first, last) = column.values.ends();
    outcomes.fold(Set::between(first, last), |left, (holds, test)| left.and(&giving(holds, test, column)))
}
