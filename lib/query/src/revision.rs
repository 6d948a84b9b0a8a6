//! Which logged jobs may not mean what their SQL said.
//!
//! The first revision of the compiler had faults in what it [tabulated](crate::tabulate), and in [`COALESCE`](crate::coalesce)
//! on aggregates. The second took tests for numbers, and numbers for tests. The log holds no SQL, so only a job's form can show whether it went through those parts. Such a job names the
//! revision that mended them. Any other job is the same in every revision, and keeps its id.

use std::collections::BTreeSet;

use protocol::Job;
use question::{
    Expr, Formula, Notes, OPENS_ITS_OWN_TESTS,
    Operation::{And, AtMost, Equal, If, IsNull, Less, Not, Or},
    Question, Term, Value,
};

use crate::{
    Limit, Schema,
    coalesce::is_made_null,
    nulls::{is_ever_null, may_be_null},
    quotients::{HAS_CLASSES_ONLY_IF_ASKED, may_be_meant_by_rows, mixes_rows_and_phones},
};

/// Those by which SQL is compiled.
///
/// The earlier ones log nothing. Creating a job again must find the one that they made, or it would spend phones' privacy twice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rules {
    /// Those of the second revision, less what it plainly misread.
    Second,
    /// It had no one rule for integers beyond their ranges, and no cohort for values that a job does not list.
    Third,
    /// It compared two columns by a table, which cannot follow both beyond their ranges.
    Fourth,
    /// It cut each side of some rates by itself, let steps start at any hour, and widened a percentile's buckets from the least value.
    Fifth,
    Present,
}

/// `job`, naming a revision if it must.
pub(crate) fn stamped(job: Job, schema: &Schema) -> Job {
    let revision = match () {
        () if may_be_meant_by_rows(&job) => HAS_CLASSES_ONLY_IF_ASKED,
        () if Limit::of(&job).iter().any(|it| it.has_closed_test) => OPENS_ITS_OWN_TESTS,
        () if may_confuse_types(&job) => 3,
        () if may_have_first_faults(&job) || may_sum_a_null_test(&job, schema) => 2,
        () => return job,
    };
    Job { notes: Notes { compiler: Some(revision), ..Notes::of(&job) }.text(), ..job }
}

pub(crate) fn may_be_miscompiled(job: &Job) -> bool {
    may_have_first_faults(job)
        || may_confuse_types(job)
        || mixes_rows_and_phones(job)
        || may_be_meant_by_rows(job)
}

/// A chain such as `3 < x < 7` became a test of its column's whole range, or on aggregates an ordering of a test. `x = 0 OR 1`
/// and a column in double quotes became a constant test or order.
fn may_confuse_types(job: &Job) -> bool {
    let (notes, Ok(question)) = (Notes::of(job), job.question.parse::<Question>()) else { return false };
    let always_holds = |test: &Expr| match test {
        Expr::Between(operand, Some(low), Some(high)) if let Expr::Column(name) = &**operand => {
            notes.ranges.get(name) == Some(&(*low, *high))
        }
        // That is how a job says NULL.
        Expr::Not(_) => false,
        _ => has_constant_test(test),
    };
    let is_test = |term: &Term| matches!(term, Term::Apply(Less | AtMost | Equal | Not, _));
    let is_confused = |term: &Term| match term {
        Term::Apply(Less | AtMost, operands) => operands.iter().any(is_test),
        Term::Apply(And | Or, operands) => operands.iter().any(|it| matches!(it, Term::Number(_))),
        _ => false,
    };
    let exprs = question.select.values().chain(&question.filter).chain(labels(&notes));
    notes.compiler < Some(3)
        && (question.filter == Some(Expr::ONE)
            || exprs.flat_map(Expr::nodes).any(always_holds)
            || notes.terms().flat_map(Term::nodes).any(is_confused)
            || notes.order.iter().any(|it| matches!(it.term, Some(Term::Label(Expr::Value(_))))))
}

fn may_have_first_faults(job: &Job) -> bool {
    let notes = Notes::of(job);
    notes.compiler.is_none()
        && job.question.parse().is_ok_and(|question: Question| {
            notes
                .terms()
                .any(|term| is_made_null(term, question.rollup).is_some() || tests_a_null(term, &question))
                || may_be_tabulated(job, &question, &notes)
                || may_have_become_constant(job, &question, &notes)
                || has_digits_for_a_name(job, &notes)
                || has_remains_of_an_escape(&question, &notes)
                || sums_values_that_may_be_null(job, &question)
        })
}

/// A `COALESCE` of the sum of a test was dropped too, which leaves the very job of a `COUNTIF`. That matters only if the test
/// can be NULL, and only the `schema` says which columns are optional.
pub(crate) fn may_sum_a_null_test(job: &Job, schema: &Schema) -> bool {
    let is_test = |expr: &&Expr| match expr {
        // This is how a `COUNT` of a value is asked.
        Expr::Between(_, None, None) => false,
        Expr::Not(test) if matches!(&**test, Expr::In(_, none) if none.is_empty()) => false,
        _ => matches!(expr, Expr::In(..) | Expr::Between(..) | Expr::Not(_) | Expr::And(_) | Expr::Or(_)),
    };
    let notes = Notes::of(job);
    let sums_one = |mut question: Question| {
        buckets(job, &notes).into_iter().for_each(|name| _ = question.select.remove(name));
        let is_null = |it| is_ever_null(it, schema.columns(&question.from), question.filter.as_ref());
        summed(job, &question).filter(is_test).any(is_null)
    };
    notes.compiler.is_none() && job.question.parse().is_ok_and(sums_one)
}

/// A test inside an `IF` or an `IS NULL` takes up a NULL, so the whole term does not show it.
fn tests_a_null(term: &Term, question: &Question) -> bool {
    term.nodes().into_iter().any(|node| match node {
        Term::Apply(If | IsNull, operands) => {
            operands.first().is_some_and(|it| is_made_null(it, question.rollup).is_some())
        }
        _ => false,
    })
}

/// The counters that are the buckets of percentiles.
fn buckets<'a>(job: &'a Job, notes: &Notes) -> BTreeSet<&'a String> {
    let buckets = notes.measures.iter().flat_map(|measure| match &measure.formula {
        Formula::Percentile { buckets, .. } => &buckets[..],
        _ => &[],
    });
    buckets.filter_map(|column| Some(&job.counters.get(column.checked_sub(1)?)?.name)).collect()
}

fn may_be_tabulated(job: &Job, question: &Question, notes: &Notes) -> bool {
    let buckets = buckets(job, notes);
    // The notes have the range of each column that was tabulated, unless it is built in.
    let is_step = |expr: &Expr| match expr {
        Expr::Between(operand, Some(_), Some(_)) if matches!(&**operand, Expr::Column(name) if is_built_in_number(name)) => {
            true
        }
        Expr::In(operand, _) | Expr::Between(operand, Some(_), Some(_)) => {
            matches!(&**operand, Expr::Column(name) if notes.ranges.contains_key(name))
                && !matches!(expr, Expr::In(_, values) if matches!(values[..], [Value::Integer(_), ..]))
        }
        _ => false,
    };
    let others = question.select.iter().filter(|(name, _)| !buckets.contains(name)).map(|(_, expr)| expr);
    others.chain(&question.filter).flat_map(Expr::nodes).any(is_step)
        || question
            .select
            .values()
            .chain(&question.filter)
            .chain(labels(notes))
            .flat_map(Expr::nodes)
            .any(is_table)
        || labels(notes).flat_map(Expr::nodes).any(is_step)
}

fn is_built_in_number(column: &str) -> bool {
    column.ends_with("_seen") || [phone::HOURS_AGO, phone::coverage::HOURS_COVERED].contains(&column)
}

/// A table whose results are all alike leaves a test that always holds, or only the range of a column that no counter reads.
fn may_have_become_constant(job: &Job, question: &Question, notes: &Notes) -> bool {
    let counted = job.counters.iter().filter_map(|it| question.select.get(&it.name));
    let read: BTreeSet<_> = counted.flat_map(Expr::columns).collect();
    notes.ranges.keys().any(|column| !read.contains(column.as_str()))
        || question.filter == Some(Expr::ONE)
        || question.select.values().chain(&question.filter).flat_map(Expr::nodes).any(has_constant_test)
}

fn has_constant_test(expr: &Expr) -> bool {
    match expr {
        Expr::And(tests) | Expr::Or(tests) => tests.contains(&Expr::ONE),
        Expr::Not(test) => **test == Expr::ONE,
        Expr::Case(cases) => cases.iter().rev().skip(1).any(|(test, _)| *test == Expr::ONE),
        _ => false,
    }
}

/// `1_000` was read as 1, with the alias `_000`.
fn has_digits_for_a_name(job: &Job, notes: &Notes) -> bool {
    let mut names = notes.derived.iter().map(|it| &it.0).chain(job.dimensions.iter().map(|it| &it.column));
    names.any(|name| matches!(name.as_bytes(), [b'_', b'0'..=b'9', ..]))
}

/// An escape that gives a character's number lost its backslash, so `\x65` became `x65`.
fn has_remains_of_an_escape(question: &Question, notes: &Notes) -> bool {
    let starts_one = |rest: &[u8]| {
        let are_hex =
            |digits: usize| rest.get(1..=digits).is_some_and(|it| it.iter().all(u8::is_ascii_hexdigit));
        match rest {
            [b'x' | b'X', ..] => are_hex(2),
            [b'u' | b'U', ..] => are_hex(4),
            _ => matches!(rest, [b'0'..=b'3', b'0'..=b'7', b'0'..=b'7', ..]),
        }
    };
    let nodes = question.select.values().chain(&question.filter).chain(labels(notes)).flat_map(Expr::nodes);
    let mut values = nodes.flat_map(|node| match node {
        Expr::In(_, values) => &values[..],
        Expr::Value(value) => std::slice::from_ref(value),
        _ => &[],
    });
    values.any(
        |it| matches!(it, Value::Name(name) if (0..name.len()).any(|at| starts_one(&name.as_bytes()[at..]))),
    )
}

/// A `COALESCE` of such a sum was dropped, and an `IS NULL` never held.
fn sums_values_that_may_be_null(job: &Job, question: &Question) -> bool {
    summed(job, question).any(|adds| {
        matches!(adds, Expr::Column(_) | Expr::Case(_)) && may_be_null(adds, &|it| !is_built_in_number(it))
    })
}

/// What a row adds to each counter, if it is among those that are counted.
fn summed<'a>(job: &'a Job, question: &'a Question) -> impl Iterator<Item = &'a Expr> {
    let all = job.counters.iter().filter_map(|it| question.select.get(&it.name));
    all.map(|adds| if let Expr::First(_, inner) = adds { inner } else { adds })
}

fn labels(notes: &Notes) -> impl Iterator<Item = &Expr> {
    let nodes = notes.terms().flat_map(Term::nodes);
    nodes.filter_map(|node| if let Term::Label(expr) = node { Some(expr) } else { None })
}

/// A table of results ends with one for values that the schema gains later, and one for NULL.
fn is_table(expr: &Expr) -> bool {
    let Expr::Case(cases) = expr else { return false };
    match &cases[..] {
        [_, .., (Expr::Between(_, None, None), Expr::Value(_)), _] => true,
        [_, .., (Expr::Not(test), Expr::Value(_)), _] => {
            matches!(&**test, Expr::In(_, none) if none.is_empty())
        }
        _ => false,
    }
}
