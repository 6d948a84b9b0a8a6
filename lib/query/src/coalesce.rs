//! `COALESCE` on aggregates.
//!
//! A released number is NULL for one of two reasons. The job's own SQL may make it so, as a `CASE` with no `ELSE` does, and
//! `COALESCE` replaces that NULL. Or the noise may hide it. No constant would be true of such a number, so it stays NULL.

use question::{
    Operation::{And, Divide, Equal, If, IsNull, Or},
    Term,
};

use crate::nulls::may_be_null;

const ZERO: Term = Term::Number(0.0);

/// `COALESCE(term, otherwise)`, in a job that may have `subtotals`, whose labels are NULL.
pub(crate) fn coalesce(term: Term, otherwise: f64, subtotals: bool) -> Term {
    match is_made_null(&term, subtotals) {
        Some(test) => If.of([test, Term::Number(otherwise), unless_null(term)]),
        None => term,
    }
}

/// A test that holds where the job's own SQL makes `term` NULL. `None` if it never does.
pub(crate) fn is_made_null(term: &Term, subtotals: bool) -> Option<Term> {
    let of = |term| is_made_null(term, subtotals);
    let is_null = || IsNull.of([term.clone()]);
    let (operation, operands) = match term {
        Term::Null => return Some(Term::Number(1.0)),
        Term::Number(_) | Term::Count(_) | Term::Measure(_) => return None,
        Term::Label(expr) => return may_be_null(expr, &|_| subtotals).then(is_null),
        Term::Apply(operation, operands) => (operation, &operands[..]),
    };
    match (operation, operands) {
        (IsNull, _) => None,
        (If, [test, then, otherwise]) => match (of(then), of(otherwise)) {
            (None, None) => None,
            (then, otherwise) => Some(If.of([test.clone(), then.unwrap_or(ZERO), otherwise.unwrap_or(ZERO)])),
        },
        // The other operand may decide.
        (And | Or, _) => any(operands.iter().filter_map(of)).map(|test| And.of([test, is_null()])),
        (Divide, [above, below]) => {
            let below = unguarded(below);
            let is_zero = can_be_made_zero(below).then(|| Equal.of([below.clone(), ZERO]));
            any([of(above), of(below), is_zero].into_iter().flatten())
        }
        _ => any(operands.iter().filter_map(of)),
    }
}

/// What `term` is wherever it is not made NULL. If the noise leaves that in doubt, the interval must hold this too.
fn unless_null(term: Term) -> Term {
    let Term::Apply(operation, mut operands) = term else { return term };
    match (operation, &operands[..]) {
        (If, [_, _, Term::Null]) => unless_null(operands.remove(1)),
        (If, [_, Term::Null, _]) => unless_null(operands.remove(2)),
        (IsNull | And | Or, _) => operation.of(operands),
        _ => {
            let values = operands.split_off(usize::from(operation == If));
            operands.extend(values.into_iter().map(unless_null));
            operation.of(operands)
        }
    }
}

/// The `x` of a divisor that is `NULLIF(x, 0)`. A quotient by zero is NULL with or without that.
fn unguarded(divisor: &Term) -> &Term {
    match divisor {
        Term::Apply(If, operands)
            if let [test, Term::Null, inner] = &operands[..]
                && *test == Equal.of([inner.clone(), ZERO]) =>
        {
            inner
        }
        _ => divisor,
    }
}

/// Whether a label, a choice or a constant can make `divisor` zero. Whether counts alone do so is hidden by the noise.
fn can_be_made_zero(divisor: &Term) -> bool {
    let has = |kind: fn(&&Term) -> bool| divisor.nodes().iter().any(kind);
    match divisor {
        Term::Number(number) => *number == 0.0,
        _ if has(|it| matches!(it, Term::Label(_) | Term::Apply(If, _))) => true,
        _ => !has(|it| matches!(it, Term::Count(_) | Term::Measure(_))),
    }
}

fn any(tests: impl Iterator<Item = Term>) -> Option<Term> {
    tests.reduce(|a, b| Or.of([a, b]))
}
