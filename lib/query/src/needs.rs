//! Which values an app must be able to record, to answer a job that has a rate.
//!
//! An app from before the schema grew has no rows with the newer values. If a counter covers those, the app would add
//! too little to it, and all its rows to the counter that it is divided by. A phone sees the values that a test names,
//! but not those that it covers without naming them, as `kind <> 'download'` does. So the question lists these.

use std::collections::BTreeMap;

use question::{Expr, Value};

use crate::{Column, Subject, Values, aggregate::Count, expression::Table, set::Set};

/// For each column whose values `counts` cover without naming them, the [numbers](Values::number) of the least and the
/// greatest such value. A filter needs nothing, since it takes the same rows from every counter.
pub(crate) fn needs(counts: &[(String, Count)], table: Table<'_>) -> BTreeMap<String, (i64, i64)> {
    // A count by itself is right about whatever was recorded.
    if counts.len() < 2 {
        return BTreeMap::new();
    }
    let mut covered = BTreeMap::<_, Vec<_>>::new();
    counts.iter().for_each(|(_, count)| cover(&count.adds, true, &mut covered));
    let need = |column: &Column| {
        let (runs, (first, last)) = (covered.get(column.name.as_str())?, column.values.ends());
        let ends = match (&column.values, &column.of) {
            (Values::Names(_), _) => (first, last),
            (Values::Range { .. }, Subject::Events(_)) if !column.is_built_in() => {
                let within = runs.iter().map(|&(low, high): &(i64, i64)| (low.max(first), high.min(last)));
                Set::of(within).ends()?
            }
            // A number that describes the phone, such as the app's version, is truly low on an old app.
            _ => return None,
        };
        Some((column.name.clone(), ends))
    };
    table.schema.columns(table.name).filter_map(need).collect()
}

/// Adds the runs of each column's unnamed values on which it depends whether `expr` comes out as `wanted`.
fn cover<'a>(expr: &'a Expr, wanted: bool, covered: &mut BTreeMap<&'a str, Vec<(i64, i64)>>) {
    match expr {
        Expr::Value(_) => {}
        Expr::Not(test) => cover(test, !wanted, covered),
        Expr::First(_, inner) => cover(inner, wanted, covered),
        Expr::And(tests) | Expr::Or(tests) => tests.iter().for_each(|test| cover(test, wanted, covered)),
        Expr::In(operand, _) if wanted && matches!(**operand, Expr::Column(_)) => {}
        Expr::Between(operand, low, high) if let Expr::Column(name) = &**operand => {
            let (low, high) = (low.unwrap_or(i64::MIN), high.unwrap_or(i64::MAX));
            let (below, above) = ((i64::MIN, low.saturating_sub(1)), (high.saturating_add(1), i64::MAX));
            covered.entry(name).or_default().extend(if wanted {
                vec![(low, high)]
            } else {
                vec![below, above]
            });
        }
        // `IF(test, value, 0)` adds nothing where its test fails.
        Expr::Case(cases)
            if wanted && cases[1..].iter().all(|(_, it)| *it == Expr::Value(Value::Integer(0))) =>
        {
            let (test, result) = &cases[0];
            cover(test, true, covered);
            cover(result, true, covered);
        }
        Expr::Column(_)
        | Expr::In(..)
        | Expr::Between(..)
        | Expr::Less(..)
        | Expr::Clamp(..)
        | Expr::Case(_) => {
            expr.columns().for_each(|name| covered.entry(name).or_default().push((i64::MIN, i64::MAX)));
        }
    }
}
