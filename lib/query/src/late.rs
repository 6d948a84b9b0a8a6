//! What an action does to a job if it comes after its warning has been counted.
//!
//! A later upload can only add to a count. So it adds nothing where the action would lower one, or move the warning to
//! another cohort. See journal/bugs/kd3-late-actions.md.

use std::collections::BTreeSet;

use phone::{Action, HOURS_AGO};
use protocol::{Counter, Job};
use question::{Expr, Notes, Operation, Question, Row, Term, Value, WARNINGS};

use crate::budget::size;

/// Of the kinds of warning that are tried, times the size of an expression. A front does this for each release.
const MAX_WORK: usize = 1 << 14;

/// What a warning's [columns of actions](Action::COLUMNS) hold.
type Acted = [Value; 3];

/// One kind of warning.
struct Tried<'a> {
    acted: &'a Acted,
    others: &'a [(&'a str, Option<&'a Value>)],
}

/// What late actions can do to a job on warnings that reads them.
struct Effects<'a> {
    job: &'a Job,
    question: &'a Question,
    /// The job's, if it reads actions.
    filter: &'a Expr,
}

/// Whether phones leave some late actions out of `job`.
pub(crate) fn misses_actions(job: &Job, question: &Question) -> bool {
    match Effects::on(job, question) {
        Some(effects) => effects.are_skipped() || effects.move_a_warning(),
        None => crate::steps::read_actions(job, question),
    }
}

/// For each counter of `job`, whether the actions that phones leave out would raise it, and never lower it.
pub(crate) fn short_counters(job: &Job, question: &Question) -> Vec<bool> {
    let effects = Effects::on(job, question).filter(|it| it.are_skipped() && !it.move_a_warning());
    let is_short = |counter: &Counter| {
        let adds = question.select.get(&counter.name).unwrap_or(&Expr::ONE);
        effects.as_ref().is_some_and(|it| it.raise(adds) && !it.lower(adds))
    };
    job.counters.iter().map(is_short).collect()
}

impl<'a> Effects<'a> {
    fn on(job: &'a Job, question: &'a Question) -> Option<Self> {
        let filter = question.filter.as_ref().filter(|it| has_actions(it)).unwrap_or(&Expr::ONE);
        reads_actions(job, question).then_some(Self { job, question, filter })
    }

    /// Whether some add to no count, though their warning stays in its cohort.
    fn are_skipped(&self) -> bool {
        let Self { job, question, .. } = self;
        // Neither a warning's place nor its weight among an earlier upload's rows is known.
        question.has_means()
            // Phones tell such a job of each warning once, in their next upload.
            || question.columns(job).contains(HOURS_AGO)
            || question.select.values().flat_map(Expr::nodes).any(|it| matches!(it, Expr::First(..)))
            || job.counters.iter().filter_map(|it| question.select.get(&it.name)).any(|it| self.lower(it))
    }

    /// Into another cohort, or out of the job.
    fn move_a_warning(&self) -> bool {
        let Self { job, question, filter } = self;
        let moves = |name: &String| {
            self.change(question.select.get(name).unwrap_or(&Expr::column(name)), |a, b| a != b)
        };
        in_some_warning(&[filter], |before, after| self.passes(before) && !self.passes(after))
            || question.dimensions(job).any(|it| moves(&it.column))
    }

    fn lower(&self, adds: &Expr) -> bool {
        self.change(adds, |before, after| before > after.max(Some(&Value::Integer(0))))
    }

    fn raise(&self, adds: &Expr) -> bool {
        let amount = |row: &Tried<'_>| adds.integer(row, 0).filter(|_| self.passes(row)).unwrap_or(0);
        (has_actions(adds) || has_actions(self.filter))
            && in_some_warning(&[adds, self.filter], |before, after| amount(before) < amount(after))
    }

    /// Whether the values of `expr` before and after an action can be `so`, in a warning that was counted.
    fn change(&self, expr: &Expr, so: fn(Option<&Value>, Option<&Value>) -> bool) -> bool {
        has_actions(expr)
            && in_some_warning(&[expr, self.filter], |before, after| {
                self.passes(before) && so(expr.value(before, 0).as_deref(), expr.value(after, 0).as_deref())
            })
    }

    fn passes(&self, row: &Tried<'_>) -> bool {
        self.filter.holds(row, 0) == Some(true)
    }
}

/// Whether `job` does arithmetic on `uploads`, in which a late action's upload counts its phone a second time.
pub(crate) fn inflates_uploads(job: &Job, question: &Question, notes: &Notes) -> bool {
    use Operation::{Add, Divide, Multiply, Subtract};
    let is_arithmetic = |term: &Term| {
        matches!(term, Term::Apply(Add | Subtract | Multiply | Divide, _))
            && term.nodes().contains(&&Term::Count(0))
    };
    // Without counters, a warning is sent only once.
    !job.counters.is_empty()
        && !question.has_means()
        && reads_actions(job, question)
        && notes.terms().flat_map(Term::nodes).any(is_arithmetic)
}

fn reads_actions(job: &Job, question: &Question) -> bool {
    question.from == WARNINGS && question.columns(job).iter().any(|it| Action::COLUMNS.contains(it))
}

fn has_actions(expr: &Expr) -> bool {
    expr.columns().any(|it| Action::COLUMNS.contains(&it))
}

/// Whether `test` holds of a warning before and after one more action. It is taken to, if `exprs` tell too many kinds apart,
/// or compare columns.
fn in_some_warning(exprs: &[&Expr], test: impl Fn(&Tried<'_>, &Tried<'_>) -> bool) -> bool {
    let read = exprs.iter().flat_map(|it| it.columns()).filter(|it| !Action::COLUMNS.contains(it));
    let columns: Vec<_> = BTreeSet::from_iter(read).into_iter().map(|it| (it, kinds_of(it, exprs))).collect();
    let kinds = columns.iter().fold(1, |kinds: usize, (_, it)| kinds.saturating_mul(it.len()));
    let steps = steps();
    exprs.iter().any(|it| it.compares_columns())
        || kinds.saturating_mul(exprs.iter().copied().map(size).sum()) > MAX_WORK
        || (0..kinds).any(|mut number| {
            let others = &Vec::from_iter(columns.iter().map(|(name, values)| {
                let value = values[number % values.len()].as_ref();
                number /= values.len();
                (*name, value)
            }));
            steps.iter().any(|[before, after]| {
                test(&Tried { acted: before, others }, &Tried { acted: after, others })
            })
        })
}

/// A value of `column` for each way in which `exprs` can come out. They compare only with constants.
fn kinds_of(column: &str, exprs: &[&Expr]) -> Vec<Option<Value>> {
    let named = exprs.iter().flat_map(|it| it.nodes()).flat_map(|node| match node {
        Expr::In(operand, values) if operand.columns().any(|it| it == column) => values.clone(),
        Expr::Between(operand, low, high) if operand.columns().any(|it| it == column) => {
            low.iter().chain(high).copied().map(Value::Integer).collect()
        }
        _ => Vec::new(),
    });
    let with_neighbours = |value: Value| match value {
        Value::Integer(it) => [it.saturating_sub(1), it, it.saturating_add(1)].map(Value::Integer).to_vec(),
        name => vec![name, Value::Name(String::new())],
    };
    let values: BTreeSet<_> = named.flat_map(with_neighbours).chain([Value::Integer(1)]).collect();
    values.into_iter().map(Some).chain([None]).collect()
}

/// Every change that one more action can make. The column holds the latest, but a report outranks a block that follows it.
fn steps() -> BTreeSet<[Acted; 2]> {
    let acted = |history: &[Action]| {
        let latest = history.iter().copied().fold(Action::None, |before, next| match (before, next) {
            (Action::Reported, Action::Blocked) | (_, Action::None) => before,
            _ => next,
        });
        let [blocked, reported] = Action::EVER.map(|(_, it)| Value::Integer(history.contains(&it).into()));
        [Value::Name(latest.name().into()), blocked, reported]
    };
    // Three actions reach every state.
    let history = |number: usize| [0, 2, 4, 6].map(|place| Action::ALL[(number >> place) % 4]);
    (0..256)
        .map(history)
        .map(|all| [acted(&all[..3]), acted(&all)])
        .filter(|[before, after]| before != after)
        .collect()
}

impl Row for Tried<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        match Action::COLUMNS.iter().position(|it| *it == column) {
            Some(at) => Some(&self.acted[at]),
            None => self.others.iter().find(|(name, _)| *name == column)?.1,
        }
    }
}
