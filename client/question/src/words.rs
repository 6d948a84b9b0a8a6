//! Expressions in plain English, for people who want to know what a job asks.

use std::fmt;

use crate::{Expr, Value};

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name(name) => name.fmt(f),
            Self::Integer(integer) => integer.fmt(f),
        }
    }
}

impl fmt::Display for Expr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Column(name) => name.fmt(f),
            Self::Value(value) => value.fmt(f),
            Self::In(inner, values) => write!(f, "{inner} is {}", joined(values, " or ")),
            Self::Between(inner, Some(low), Some(high)) => write!(f, "{inner} is {low} to {high}"),
            Self::Between(inner, Some(low), None) => write!(f, "{inner} is at least {low}"),
            Self::Between(inner, None, Some(high)) => write!(f, "{inner} is at most {high}"),
            Self::Between(inner, None, None) => write!(f, "{inner} is known"),
            Self::Less(left, right) => write!(f, "{} is less than {}", nested(left), nested(right)),
            Self::Not(test) => match &**test {
                Self::In(inner, values) if values.is_empty() => write!(f, "{inner} is known"),
                Self::In(inner, values) => write!(f, "{inner} is not {}", joined(values, " or ")),
                test => write!(f, "not ({test})"),
            },
            Self::And(tests) => joined(tests.iter().map(nested), " and ").fmt(f),
            Self::Or(tests) => joined(tests.iter().map(nested), " or ").fmt(f),
            Self::Case(cases) => {
                let case = |(test, result): &(Self, Self)| match test {
                    Self::Value(_) => format!("otherwise {}", nested(result)),
                    test => format!("{} if {}", nested(result), nested(test)),
                };
                write!(f, "({})", joined(cases.iter().map(case), "; "))
            }
            Self::Clamp(inner, low, high) => {
                write!(f, "how far {inner} is above {low}, counting up to {high}")
            }
            Self::First(rows, inner) => write!(f, "{inner}, in the first {rows} rows"),
        }
    }
}

fn nested(expr: &Expr) -> String {
    if matches!(expr, Expr::And(_) | Expr::Or(_)) { format!("({expr})") } else { expr.to_string() }
}

fn joined(items: impl IntoIterator<Item = impl ToString>, separator: &str) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}
