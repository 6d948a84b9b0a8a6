//! What a row can add to a logged job's counters, as far as the job alone shows.

use std::sync::LazyLock;

use phone::MAX_WARNINGS;
use protocol::Job;
use question::{CHECK_INS, Expr, Formula, Notes, Question, Value};

use crate::{Schema, nulls::may_be_null, set::Set};

static EXAMPLE: LazyLock<Schema> = LazyLock::new(|| Schema::EXAMPLE.parse().expect("the example is sound"));

/// The least and the most that `expr` can be in a check-in, under the schema that the job was made for.
pub(crate) fn ends(expr: &Expr, notes: &Notes) -> (i64, i64) {
    ends_unless_null(expr, notes).unwrap_or((0, 0))
}

fn ends_unless_null(expr: &Expr, notes: &Notes) -> Option<(i64, i64)> {
    Some(match expr {
        Expr::Column(name) => notes.ranges.get(name).copied().unwrap_or_else(|| ends_of_built_in(name)),
        Expr::Value(Value::Integer(value)) => (*value, *value),
        Expr::Clamp(inner, low, _) => (0, ends_unless_null(inner, notes)?.1.saturating_sub(*low)),
        Expr::First(_, inner) => ends_unless_null(inner, notes)?,
        // As `LEAST` and `GREATEST` are written.
        Expr::Case(cases)
            if let [
                (Expr::Between(_, None, Some(least)), Expr::Value(Value::Integer(low))),
                (Expr::Between(tested, Some(most), None), Expr::Value(Value::Integer(high))),
                (_, otherwise),
            ] = &cases[..]
                && (least, most, &**tested) == (low, high, otherwise) =>
        {
            (*least, *most)
        }
        Expr::Case(cases) => {
            Set::of(reached(cases, notes).filter_map(|it| ends_unless_null(it, notes))).ends()?
        }
        Expr::Value(_)
        | Expr::In(..)
        | Expr::Between(..)
        | Expr::Less(..)
        | Expr::Not(_)
        | Expr::And(_)
        | Expr::Or(_) => (0, 1),
    })
}

/// Whether the library fills `column` in, unless a schema declares that name.
pub(crate) fn is_built_in(column: &str) -> bool {
    column.ends_with("_seen") || EXAMPLE.fills_in(column)
}

/// They are the same in every schema. Those that the example lacks count the rows of some other table.
fn ends_of_built_in(name: &str) -> (i64, i64) {
    let column = EXAMPLE.columns(CHECK_INS).find(|it| it.name == name && it.is_built_in());
    column.map_or((0, MAX_WARNINGS as i64), |it| it.values.ends())
}

/// Whether some average or percentile of `job` moves values into its bounds.
pub(crate) fn clamps_values(job: &Job, question: &Question, notes: &Notes) -> bool {
    let is_beyond = |expr: &Expr, low: i64, high: i64| {
        let (least, most) = ends(expr, notes);
        least < low || high < most
    };
    let adds = |column: &usize| question.select.get(&job.counters.get(column.checked_sub(1)?)?.name);
    let clamps = |formula: &Formula| match formula {
        Formula::Ratio { numerator, .. } => adds(numerator)?.nodes().into_iter().find_map(|it| match it {
            Expr::Clamp(value, low, high) => Some(is_beyond(value, *low, *high)),
            _ => None,
        }),
        Formula::Percentile { buckets, edges, .. } => {
            adds(buckets.first()?)?.nodes().into_iter().find_map(|it| match it {
                Expr::Between(value, ..) => {
                    Some(is_beyond(value, *edges.first()?, edges.last()?.saturating_sub(1)))
                }
                _ => None,
            })
        }
        Formula::Hourly { .. } | Formula::Arithmetic(_) => None,
    };
    notes.measures.iter().any(|it| clamps(&it.formula) == Some(true))
}

/// Whether every row adds to some counter. A phone names no cohort to which it adds nothing, so `uploads` may lack phones
/// otherwise.
pub(crate) fn counts_every_row(job: &Job, question: &Question, notes: &Notes) -> bool {
    let is_positive = |adds: &Expr| ends(adds, notes).0 > 0 && !may_be_null(adds, &|_| true);
    let mut counters =
        job.counters.iter().filter(|it| question.sample.as_ref().is_none_or(|of| !of.is_cut(it)));
    job.counters.is_empty()
        || counters
            .any(|it| question.unit_of(it) == 1 && question.select.get(&it.name).is_none_or(is_positive))
}

/// The results of `cases`, less those for a column's further values once all that it had have been listed. That is how a
/// [function](crate::tabulate) provides for a schema that grows.
fn reached<'a>(cases: &'a [(Expr, Expr)], notes: &Notes) -> impl Iterator<Item = &'a Expr> {
    let listed = |(test, _): &'a (Expr, Expr)| match test {
        Expr::In(column, names) => Some((&**column, names.len() as u64)),
        Expr::Between(column, low, high)
            if low.or(*high).is_some() && matches!(**column, Expr::Column(_)) =>
        {
            let (least, most) = ends(column, notes);
            Some((&**column, high.unwrap_or(most).abs_diff(low.unwrap_or(least)).saturating_add(1)))
        }
        _ => None,
    };
    let column = cases.first().and_then(listed).map(|(column, _)| column).filter(|column| {
        let counts = cases.iter().map_while(listed).filter(|it| it.0 == *column).map(|it| it.1);
        matches!(column, Expr::Column(_)) && {
            let (least, most) = ends(column, notes);
            counts.fold(0, u64::saturating_add) == most.abs_diff(least).saturating_add(1)
        }
    });
    let is_known = column.map(|it| [it.clone().between(None, None), it.clone().is_one_of(&[]).negated()]);
    let never: Vec<_> = is_known.into_iter().flatten().chain([Expr::ONE.negated()]).collect();
    let is_null = move |test: &Expr, result: &Expr| {
        *test == Expr::ONE && column.is_some_and(|it| result.nodes().contains(&it))
    };
    cases
        .iter()
        .filter(move |(test, it)| !never.contains(test) && !is_null(test, it))
        .map(|(_, result)| result)
}
