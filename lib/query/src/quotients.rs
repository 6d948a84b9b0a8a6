//! Arithmetic that divides counts by counts, such as `a / (a + b)`. It is a rate, as `a / b` is, so in a job per phone it is worked
//! out from the counts' means. Phones send those anyway, so this is done when a release is read, and holds for any logged job.

use protocol::Job;
use question::{Formula, Notes, Operation::*, Pair, Question, Term};

/// The first [revision](Notes::compiler) that puts such a rate beside classes only if the SQL says `per = 'phone'`.
pub(crate) const HAS_CLASSES_ONLY_IF_ASKED: u32 = 5;

/// The notes of `job`, with the terms from which its results are worked out.
pub fn notes_for_results(job: &Job) -> Notes {
    let mut notes = Notes::of(job);
    if notes.terms().any(divides_counts) && has_means(job) && !is_unsaid(&notes) {
        let derived = notes.derived.iter_mut().map(|(_, term)| term);
        let terms =
            derived.chain(&mut notes.having).chain(notes.order.iter_mut().flat_map(|it| &mut it.term));
        terms.for_each(|term| weigh(term, &notes.pairs, false));
    }
    notes
}

/// Whether some part of `term` is a rate of counts.
pub fn divides_counts(term: &Term) -> bool {
    term.nodes().into_iter().any(is_rate)
}

/// Whether `job` is per phone, and divides counts by counts in a part that is no rate, as `n * a / b` does. Nothing says which
/// of them make the rate.
pub(crate) fn mixes_rows_and_phones(job: &Job) -> bool {
    Notes::of(job).terms().any(is_mixed) && has_means(job)
}

/// Whether `job` has such a rate, and may have means only for its percentile's sake. It then stays by rows, as it was logged.
pub(crate) fn may_be_meant_by_rows(job: &Job) -> bool {
    let notes = Notes::of(job);
    is_unsaid(&notes) && notes.terms().any(divides_counts) && has_means(job)
}

/// Whether `notes` leave open if their SQL had `per = 'phone'`. No job had classes beside `a / b` without it.
fn is_unsaid(notes: &Notes) -> bool {
    notes.classes.is_some()
        && notes.compiler < Some(HAS_CLASSES_ONLY_IF_ASKED)
        && !notes.measures.iter().any(|it| matches!(it.formula, Formula::Ratio { .. }))
}

fn has_means(job: &Job) -> bool {
    job.question.parse().is_ok_and(|it: Question| it.has_means())
}

/// Whether some part of `term` is such a quotient.
pub(crate) fn is_mixed(term: &Term) -> bool {
    match term {
        _ if is_rate(term) => false,
        Term::Apply(Divide, sides) if sides.iter().all(|it| degree(it) >= 1.0) => true,
        Term::Apply(_, operands) => operands.iter().any(is_mixed),
        _ => false,
    }
}

/// Whether the fleet's size cancels out in this very product or quotient.
fn is_rate(term: &Term) -> bool {
    matches!(term, Term::Apply(Multiply | Divide, sides) if degree(term) == 0.0 && sides.iter().any(|it| degree(it) != 0.0))
}

/// Puts each count's mean in its place, in the rates of `term`. That may itself be a part of a rate's side.
fn weigh(term: &mut Term, pairs: &[Pair], is_in_rate: bool) {
    let is_in_rate = is_rate(term) || is_in_rate && degree(term) != 0.0;
    match term {
        Term::Count(column) if is_in_rate => {
            *column = pairs.iter().find(|it| it.wide == *column).map_or(*column, |it| it.narrow)
        }
        Term::Apply(_, operands) => operands.iter_mut().for_each(|it| weigh(it, pairs, is_in_rate)),
        _ => {}
    }
}

/// The power of the number of rows with which `term` grows. A test has none, so `IF(n > 100, …)` is about all rows, and nor has
/// `uploads`, so `n / uploads` is the rows of a phone. It is NaN where unlike counts are added, as in `n - uploads`, so that is the
/// side of no rate.
fn degree(term: &Term) -> f64 {
    let Term::Apply(operation, operands) = term else { return f64::from(matches!(term, Term::Count(1..))) };
    let common = |parts: &[Term]| {
        let counted = parts.iter().filter(|it| it.nodes().iter().any(|it| matches!(it, Term::Count(_))));
        counted.map(degree).reduce(|a, b| if a == b { a } else { f64::NAN }).unwrap_or(0.0)
    };
    match (*operation, &operands[..]) {
        (Multiply, [a, b]) => degree(a) + degree(b),
        (Divide, [a, b]) => degree(a) - degree(b),
        (Sqrt, [a]) => degree(a) / 2.0,
        (Round | Trunc, [a, _]) => degree(a),
        (If, [_, branches @ ..]) => common(branches),
        (Add | Subtract | Least | Greatest | Abs | Floor | Ceil, all) => common(all),
        _ => 0.0,
    }
}
