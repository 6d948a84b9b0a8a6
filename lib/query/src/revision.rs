//! Which logged jobs may not mean what their SQL said.
//!
//! The first revision of the compiler had faults in what it [tabulated](crate::tabulate), and in [`COALESCE`](crate::coalesce)
//! on aggregates. The log holds no SQL, so only a job's form can show whether it went through those parts. Such a job names the
//! revision that made it, unless that was the first. Any other job is the same in every revision, and keeps its id.

use std::collections::BTreeSet;

use protocol::Job;
use question::{
    Expr, Formula, Notes,
    Operation::{If, IsNull},
    Question, Term, Value,
};

use crate::coalesce::is_made_null;

const REVISION: u32 = 2;

/// `job`, naming this revision if it must.
pub(crate) fn stamped(job: Job) -> Job {
    match may_be_miscompiled(&job) {
        true => Job { notes: Notes { compiler: Some(REVISION), ..Notes::of(&job) }.text(), ..job },
        false => job,
    }
}

pub(crate) fn may_be_miscompiled(job: &Job) -> bool {
    let notes = Notes::of(job);
    notes.compiler.is_none()
        && job.question.parse().is_ok_and(|question: Question| {
            notes
                .terms()
                .any(|term| is_made_null(term, question.rollup).is_some() || tests_a_null(term, &question))
                || may_be_tabulated(job, &question, &notes)
        })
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

fn may_be_tabulated(job: &Job, question: &Question, notes: &Notes) -> bool {
    let buckets = notes.measures.iter().flat_map(|measure| match &measure.formula {
        Formula::Percentile { buckets, .. } => &buckets[..],
        _ => &[],
    });
    let buckets: BTreeSet<_> =
        buckets.filter_map(|column| Some(&job.counters.get(column.checked_sub(1)?)?.name)).collect();
    // The notes have the range of each column that was tabulated, unless it is built in.
    let is_step = |expr: &Expr| match expr {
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
