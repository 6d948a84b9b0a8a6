//! Arithmetic and tests on the numbers of one released row. They cost no privacy, and phones never see them.

use serde::{Deserialize, Serialize};

use crate::Expr;

/// A number that is worked out from a released row. As in SQL it may be NULL, and a test is 1 or 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Term {
    /// NULL.
    Null,
    /// This number.
    Number(f64),
    /// The count in this column. `uploads` is 0.
    Count(usize),
    /// The rate, average or percentile of this name.
    Measure(String),
    /// An expression whose columns are the job's dimensions.
    Label(Expr),
    /// An operation, and its operands.
    Apply(Operation, Vec<Term>),
}

/// What a [`Term`] does with its operands. With the wrong number of them it is NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each is as in SQL")]
pub enum Operation {
    Add,
    Subtract,
    Multiply,
    Divide,
    Least,
    Greatest,
    Abs,
    Sqrt,
    Ln,
    Floor,
    Ceil,
    /// To the number of decimals that the second operand gives.
    Round,
    /// Likewise, but towards zero.
    Trunc,
    Less,
    AtMost,
    Equal,
    IsNull,
    Not,
    And,
    Or,
    If,
}

impl Operation {
    /// This operation on `operands`.
    pub fn of(self, operands: impl Into<Vec<Term>>) -> Term {
        Term::Apply(self, operands.into())
    }
}

impl Term {
    /// This term and all those inside it.
    pub fn nodes(&self) -> Vec<&Self> {
        let (mut nodes, mut next) = (vec![self], 0);
        while let Some(node) = nodes.get(next) {
            if let Self::Apply(_, operands) = node {
                nodes.extend(operands);
            }
            next += 1;
        }
        nodes
    }

    /// Whether it plainly cannot fall when a count rises, so that counts which are too low make it too low.
    /// `is_not_negative` is asked about each weight whose form does not show that.
    pub fn rises_with_counts(&self, is_not_negative: &impl Fn(&Self) -> bool) -> bool {
        use Operation::*;
        let rises = |term: &Self| term.rises_with_counts(is_not_negative);
        let by_its_form = match self {
            Self::Count(_) | Self::Null => true,
            Self::Number(number) => return *number >= 0.0,
            Self::Apply(operation, operands) => match (operation, &operands[..]) {
                (Add | Multiply | Least | Greatest | Sqrt | Floor | Ceil, _) => operands.iter().all(rises),
                (Divide, [inner, by]) => by.is_weight() && rises(inner) && rises(by),
                (Round | Trunc, [inner, Self::Number(_)]) => rises(inner),
                (If, [test, a, b]) => test.is_weight() && rises(a) && rises(b),
                _ => false,
            },
            _ => false,
        };
        by_its_form || self.is_weight() && is_not_negative(self)
    }

    /// Whether no released number goes into it.
    fn is_weight(&self) -> bool {
        !self.nodes().iter().any(|it| matches!(it, Self::Count(_) | Self::Measure(_)))
    }

    /// The dimensions that it reads.
    pub fn dimensions(&self) -> impl Iterator<Item = &str> {
        let labels = self
            .nodes()
            .into_iter()
            .filter_map(|it| if let Self::Label(expr) = it { Some(expr) } else { None });
        labels.flat_map(Expr::columns)
    }

    /// Whether it is a weighted sum of counts, so that its values in several cohorts add up to its value in them all.
    pub fn is_additive(&self) -> bool {
        use Operation::*;
        match self {
            Self::Count(_) | Self::Number(0.0) => true,
            Self::Apply(operation, operands) => match (operation, &operands[..]) {
                (Add | Subtract, [a, b]) => a.is_additive() && b.is_additive(),
                (Multiply | Divide, [a, weight]) | (Multiply, [weight, a]) if weight.is_weight() => {
                    a.is_additive()
                }
                (If, [test, a, b]) => test.is_weight() && a.is_additive() && b.is_additive(),
                _ => false,
            },
            _ => false,
        }
    }

    /// For people. `columns` are the names of a release's counts.
    pub fn words(&self, columns: &[&str]) -> String {
        use Operation::*;
        let (operation, operands) = match self {
            Self::Null => return "NULL".into(),
            Self::Number(number) => return number.to_string(),
            Self::Count(at) => return columns.get(*at).copied().unwrap_or("NULL").into(),
            Self::Measure(name) => return name.clone(),
            Self::Label(expr) => return expr.to_string(),
            Self::Apply(operation, operands) => (*operation, operands),
        };
        let sign = |operation| match operation {
            Add => Some(" + "),
            Subtract => Some(" - "),
            Multiply => Some(" * "),
            Divide => Some(" / "),
            Less => Some(" < "),
            AtMost => Some(" <= "),
            Equal => Some(" = "),
            And => Some(" and "),
            Or => Some(" or "),
            _ => None,
        };
        let operand = |term: &Self| match term {
            Self::Apply(inner, _) if sign(operation).and(sign(*inner)).is_some() => {
                format!("({})", term.words(columns))
            }
            _ => term.words(columns),
        };
        let operands: Vec<_> = operands.iter().map(operand).collect();
        match sign(operation) {
            Some(sign) => operands.join(sign),
            None => format!("{}({})", format!("{operation:?}").to_uppercase(), operands.join(", ")),
        }
    }
}
