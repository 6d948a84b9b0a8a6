//! What kind of number a limit is on: a total, a share, or neither.

use question::{Formula, Measure, Operation, Term};

/// Whether a release of more hours has another value of it, as with a total and not with a rate.
pub fn grows_with_the_hours(formula: &Formula) -> bool {
    matches!(formula, Formula::Arithmetic(term) if degree(term) != Some(0))
}

/// The power of a factor on all counts by which `term` is multiplied, if it has one.
fn degree(term: &Term) -> Option<i32> {
    use Operation::*;
    let Term::Apply(operation, operands) = term else { return Some(matches!(term, Term::Count(_)).into()) };
    match (operation, &operands[..]) {
        (Multiply, [a, b]) => Some(degree(a)? + degree(b)?),
        (Divide, [a, b]) => Some(degree(a)? - degree(unguarded(b))?),
        (Round | Trunc, [inner, _]) => degree(inner),
        // Such a test only says where there is a number.
        (If, [_, branches @ ..]) if branches.contains(&Term::Null) => common_degree(branches),
        (If, [test, branches @ ..]) => degree(test).and(common_degree(branches)),
        (Less | AtMost | Equal | IsNull, all) => common_degree(all).map(|_| 0),
        (Add | Subtract | Least | Greatest | Abs | Floor | Ceil, all) => common_degree(all),
        (_, all) => common_degree(all).filter(|it| *it == 0),
    }
}

/// A divisor without the constant that keeps it from zero.
fn unguarded(divisor: &Term) -> &Term {
    match divisor {
        Term::Apply(Operation::Add | Operation::Greatest, operands) => match &operands[..] {
            [inner, Term::Number(_)] | [Term::Number(_), inner] => inner,
            _ => divisor,
        },
        _ => divisor,
    }
}

/// Zero and NULL go with any.
fn common_degree(terms: &[Term]) -> Option<i32> {
    let mut degrees = terms.iter().filter(|it| !matches!(it, Term::Null | Term::Number(0.0))).map(degree);
    let first = degrees.next().unwrap_or(Some(0))?;
    degrees.all(|it| it == Some(first)).then_some(first)
}

/// Whether it is one count over another, with no factor, so that 20% of it can only mean 0.2. `measures` are all of its job's.
pub(super) fn is_share(formula: &Formula, measures: &[Measure]) -> bool {
    match formula {
        Formula::Ratio { offset, most_per_row, .. } => *offset == 0 && most_per_row.is_none_or(|it| it == 1),
        Formula::Arithmetic(term) => degree(term) == Some(0) && has_no_unit(term, measures),
        Formula::Percentile { .. } | Formula::Hourly { .. } => false,
    }
}

fn has_no_unit(term: &Term, measures: &[Measure]) -> bool {
    match term {
        Term::Null | Term::Count(_) => true,
        Term::Number(number) => number.abs() <= 1.0,
        Term::Label(_) => false,
        Term::Measure(name) => measures.iter().any(|it| it.name == *name && is_share(&it.formula, &[])),
        Term::Apply(operation, operands) => match (operation, &operands[..]) {
            (Operation::Round | Operation::Trunc, [inner, _]) => has_no_unit(inner, measures),
            (Operation::Multiply | Operation::Divide, all) => all.iter().all(|it| match it {
                Term::Number(factor) => *factor == 1.0,
                operand => has_no_unit(unguarded(operand), measures),
            }),
            (Operation::If, [_, rest @ ..]) | (_, rest) => rest.iter().all(|it| has_no_unit(it, measures)),
        },
    }
}
