//! Integers beyond their ranges, in an expression that is [tabulated](crate::tabulate).
//!
//! A comparison sees such a value as it is, and any other operation takes the nearer end. So beyond a column's range, a result
//! can change only at the numbers that the column is compared with, and a table needs no other steps there.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    rc::Rc,
};

use crate::scalar::{EXACT, Function, Scalar};

/// The most values that a table has beyond each end of a column. Each step makes every phone's work longer.
const MAX_FURTHER: usize = 16;
const COMPARING: [&str; 10] =
    ["=", "<>", "<", "<=", ">", ">=", "BETWEEN", "IN", "IS DISTINCT FROM", "CAST AS BOOL"];
const LOGIC: [&str; 5] = ["AND", "OR", "NOT", "IS TRUE", "IS FALSE"];
/// Their result is one of their operands.
const CHOOSING: [&str; 8] =
    ["()", "COALESCE", "IFNULL", "IF", "CASE", "CASE OF", "CAST AS INT64", "CAST AS FLOAT64"];

/// What becomes of a value.
#[derive(Clone)]
pub(crate) enum Use {
    Operand,
    /// It holds unless it is 0.
    Test,
    /// With whether it is the first operand, which is compared with each of the others.
    Compared(Rc<Comparison>, bool),
}

/// One comparison, and what has come to it so far.
#[derive(Default)]
pub(crate) struct Comparison {
    /// The values that all of its columns have within their ranges. `None` if it has no columns.
    shared: Cell<Option<(i64, i64)>>,
    /// The other numbers, rounded both ways.
    numbers: RefCell<BTreeSet<i64>>,
}

/// Each place in an expression that sees a column as it is.
#[derive(Default)]
pub(crate) struct Comparisons(Vec<Seen>);

struct Seen {
    column: usize,
    ends: (i64, i64),
    by: Rc<Comparison>,
    is_first: bool,
}

impl Use {
    /// Those of the `count` operands of an `operation` whose result is put to this use.
    pub fn of_operands(&self, operation: &str, count: usize) -> Vec<Self> {
        let name = operation.strip_prefix("NOT ").unwrap_or(operation);
        let numbers = BTreeSet::from_iter((name == "CAST AS BOOL").then_some(0)).into();
        let comparison = Rc::new(Comparison { numbers, ..Comparison::default() });
        let compared = |at: usize| Self::Compared(comparison.clone(), at == 0);
        let of = |at: usize| match name {
            "IF" | "CASE" if at.is_multiple_of(2) && at + 1 < count => Self::Test,
            "CASE OF" if at == 0 || !at.is_multiple_of(2) && at + 1 < count => compared(at),
            _ if CHOOSING.contains(&name) => self.clone(),
            _ if COMPARING.contains(&name) => compared(at),
            _ if LOGIC.contains(&name) => Self::Test,
            _ => Self::Operand,
        };
        (0..count).map(of).collect()
    }

    /// Whether `operation` leaves it to its operands to be [noted](Self::noting).
    pub fn passes_on(operation: &str) -> bool {
        CHOOSING.contains(&operation)
    }

    /// `function`, whose results are noted if they are compared.
    pub fn noting(&self, function: Function) -> Function {
        let Self::Compared(comparison, _) = self.clone() else { return function };
        Box::new(move |values| {
            let result = function(values);
            comparison.note(&result);
            result
        })
    }
}

impl Comparison {
    fn note(&self, value: &Scalar) {
        let Some((least, most)) = self.shared.get() else { return };
        // It may yet be cast.
        let number = if let Scalar::Text(text) = value { text.parse().ok() } else { value.number() };
        if let Some(number) =
            number.filter(|it| it.abs() < EXACT && !(least as f64..=most as f64).contains(it))
        {
            self.numbers.borrow_mut().extend([number.floor(), number.ceil()].map(|it| it as i64));
        }
    }
}

impl Comparisons {
    /// Reads the `column` at this place among the values, which has these `ends`.
    pub fn column(&mut self, column: usize, ends @ (least, most): (i64, i64), used: &Use) -> Function {
        let nearest = move |value: &Scalar| match value {
            Scalar::Number(number) => Scalar::Number(number.clamp(least as f64, most as f64)),
            null => null.clone(),
        };
        match used.clone() {
            Use::Operand => Box::new(move |values| nearest(&values[column])),
            Use::Test => {
                self.0.push(Seen { column, ends, by: Rc::default(), is_first: true });
                Box::new(move |values| match &values[column] {
                    value if *value == nearest(value) => value.clone(),
                    beyond => Scalar::Bool(*beyond != Scalar::Number(0.0)),
                })
            }
            Use::Compared(by, is_first) => {
                let (low, high) = by.shared.get().unwrap_or(ends);
                by.shared.set(Some((low.max(least), high.min(most))));
                self.0.push(Seen { column, ends, by: by.clone(), is_first });
                Box::new(move |values| {
                    by.note(&nearest(&values[column]));
                    values[column].clone()
                })
            }
        }
    }

    /// Whether a table with steps at these values beyond the range of `column` is right for any value. No table is, if that is
    /// compared with another column that can be as far out.
    pub fn are_followed(&self, column: usize, further: &BTreeSet<i64>) -> bool {
        self.0.iter().filter(|it| it.column == column).all(|seen| {
            let (least, most) = seen.ends;
            let is_opposite = |it: &Seen| Rc::ptr_eq(&it.by, &seen.by) && it.is_first != seen.is_first;
            let has_step = |it: &i64| (least..=most).contains(it) || further.contains(it);
            !further.is_empty()
                && !self.0.iter().any(|it| it.column != column && is_opposite(it))
                && seen.by.numbers.borrow().iter().all(|it| has_step(it) && has_step(&(it + 1)))
        })
    }

    /// The values beyond the range of a `column` at which a step may begin. The least stands for all below it too.
    pub fn further(&self, column: usize) -> BTreeSet<i64> {
        let seen = || self.0.iter().filter(|it| it.column == column);
        let Some((least, most)) = seen().next().map(|it| it.ends) else { return BTreeSet::new() };
        let (mut below, mut above) = (BTreeSet::new(), BTreeSet::from([most + 1]));
        for numbers in seen().map(|it| it.by.numbers.borrow()) {
            let steps = |it: &i64| [*it, it + 1];
            below.extend(
                numbers.range(..least).rev().take(MAX_FURTHER).flat_map(steps).filter(|it| *it < least),
            );
            above.extend(numbers.range(most + 1..).take(MAX_FURTHER).flat_map(steps));
        }
        let below = Vec::from_iter(below.into_iter().rev().take(MAX_FURTHER - 1));
        let lowest = below.last().unwrap_or(&least) - 1;
        below.into_iter().chain([lowest]).chain(above.into_iter().take(MAX_FURTHER)).collect()
    }
}
