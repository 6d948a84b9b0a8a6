//! BigQuery's scalar functions and operators, for the compiler to [tabulate](crate::tabulate).

use std::cmp::Ordering;

use Scalar::{Bool, Error, Null, Number, Text};

/// No function makes a longer text, so that none can take much memory.
const MAX_TEXT_BYTES: usize = 256;
/// Up to here, a float holds every whole number.
pub(crate) const EXACT: f64 = (1u64 << 53) as f64;

#[derive(Clone, PartialEq)]
pub(crate) enum Scalar {
    Null,
    Bool(bool),
    Number(f64),
    Text(String),
    /// Where BigQuery would fail, as in dividing by zero or adding a name. It does no harm in a branch that is not taken.
    Error,
}

pub(crate) type Function = Box<dyn Fn(&[Scalar]) -> Scalar>;

/// The operation that [`applied`](crate::syntax::applied) calls `name`.
pub(crate) fn function(name: &str) -> Option<Function> {
    if let Some(test) = name.strip_prefix("NOT ") {
        let (test, not) = (function(test)?, function("NOT")?);
        return Some(Box::new(move |operands| not(&[test(operands)])));
    }
    if name == "BETWEEN" {
        let at_most = function("<=")?;
        return Some(Box::new(move |operands| match operands {
            [a, low, high] => {
                any_is(false, [[low, a], [a, high]].map(|it| at_most(&it.map(Scalar::clone))).into_iter())
            }
            _ => Error,
        }));
    }
    if let Some(function) = choosing(name) {
        return Some(Box::new(function));
    }
    let (function, takes_null) = match of_nulls(name) {
        Some(function) => (function, true),
        None => (of_numbers(name).or(of_texts(name)).or(comparing(name))?, false),
    };
    Some(Box::new(move |operands| match function(operands) {
        _ if operands.contains(&Error) => Error,
        _ if operands.contains(&Null) && !takes_null => Null,
        Some(Number(number)) if number.is_nan() || number.abs() >= EXACT => Error,
        Some(Text(text)) if text.len() > MAX_TEXT_BYTES => Error,
        result => result.unwrap_or(Error),
    }))
}

/// About how many bytes of text the operation called `name` goes through.
pub(crate) fn work(name: &str, operands: &[Scalar]) -> usize {
    let lengths = operands.iter().map(|it| if let Text(text) = it { text.len() } else { 0 });
    match (name, operands) {
        ("LIKE" | "NOT LIKE" | "REPLACE", [Text(text), .., Text(last)]) => {
            (1 + text.len()) * (1 + last.len())
        }
        _ => lengths.sum(),
    }
}

/// `None` is an error.
type Partial = fn(&[Scalar]) -> Option<Scalar>;

/// A [`Partial`] that is defined for the operands which match these patterns.
macro_rules! of {
    ($($operands:pat $(if $guard:expr)? => $result:expr),+ $(,)?) => {
        |operands| match operands {
            $($operands $(if $guard)? => Some($result),)+
            _ => None,
        }
    };
}

/// Those that need only some of their operands.
fn choosing(name: &str) -> Option<fn(&[Scalar]) -> Scalar> {
    fn case(operands: &[Scalar], test: impl Fn(&Scalar) -> Scalar) -> Scalar {
        let (whens, otherwise) = operands.as_chunks();
        let result = |[when, then]: &[Scalar; 2]| match test(when) {
            Bool(true) => Some(then.clone()),
            Bool(false) | Null => None,
            _ => Some(Error),
        };
        whens.iter().find_map(result).or(otherwise.first().cloned()).unwrap_or(Null)
    }
    Some(match name {
        "()" | "COALESCE" | "IFNULL" => |all| all.iter().find(|it| **it != Null).cloned().unwrap_or(Null),
        "CASE" => |all| case(all, Scalar::as_test),
        "IF" => |all| if all.len() == 3 { case(all, Scalar::as_test) } else { Error },
        "CASE OF" => |all| case(&all[1..], |when| all[0].equals(when)),
        "OR" => |all| any_is(true, all.iter().map(Scalar::as_test)),
        "AND" => |all| any_is(false, all.iter().map(Scalar::as_test)),
        "IN" => |all| any_is(true, all[1..].iter().map(|it| all[0].equals(it))),
        _ => return None,
    })
}

fn of_nulls(name: &str) -> Option<Partial> {
    Some(match name {
        "IS NULL" => of!([a] => Bool(*a == Null)),
        "IS TRUE" => of!([a] if a.as_test() != Error => Bool(a.as_test() == Bool(true))),
        "IS FALSE" => of!([a] if a.as_test() != Error => Bool(a.as_test() == Bool(false))),
        "IS DISTINCT FROM" => {
            of!([a, b] if a.equals(b) != Error => Bool(a != b && a.equals(b) != Bool(true)))
        }
        "NULLIF" => {
            of!([a, b] if a.equals(b) != Error => if a.equals(b) == Bool(true) { Null } else { a.clone() })
        }
        _ => return None,
    })
}

fn of_numbers(name: &str) -> Option<Partial> {
    fn to_places(round: fn(f64) -> f64, number: f64, places: f64) -> Scalar {
        let unit = 10f64.powi(places.abs() as i32);
        Number(if places < 0.0 { round(number / unit) * unit } else { round(number * unit) / unit })
    }
    Some(match name {
        "+" => of!([Number(a), Number(b)] => Number(a + b), [Number(a)] => Number(*a)),
        "-" => of!([Number(a), Number(b)] => Number(a - b), [Number(a)] => Number(-a)),
        "*" => of!([Number(a), Number(b)] => Number(a * b)),
        "/" | "IEEE_DIVIDE" => of!([Number(a), Number(b)] => Number(a / b)),
        "SAFE_DIVIDE" => of!([Number(_), Number(0.0)] => Null, [Number(a), Number(b)] => Number(a / b)),
        "DIV" => of!([a, b] => Number(a.whole()?.checked_div(b.whole()?)? as f64)),
        "MOD" => of!([a, b] => Number(a.whole()?.checked_rem(b.whole()?)? as f64)),
        "POW" | "POWER" => of!([Number(a), Number(b)] => Number(libm::pow(*a, *b))),
        "SQRT" => of!([Number(a)] => Number(a.sqrt())),
        "LN" => of!([Number(a)] => Number(libm::log(*a))),
        "LOG10" => of!([Number(a)] => Number(libm::log10(*a))),
        "LOG" => of! {
            [Number(a)] => Number(libm::log(*a)),
            [Number(a), Number(10.0)] => Number(libm::log10(*a)),
            [Number(a), Number(base)] => Number(libm::log2(*a) / libm::log2(*base)),
        },
        "ABS" => of!([Number(a)] => Number(a.abs())),
        "SIGN" => of!([Number(0.0)] => Number(0.0), [Number(a)] => Number(a.signum())),
        "FLOOR" => of!([Number(a)] => Number(a.floor())),
        "CEIL" | "CEILING" => of!([Number(a)] => Number(a.ceil())),
        "ROUND" => {
            of!([Number(a)] => Number(a.round()), [Number(a), Number(b)] => to_places(f64::round, *a, *b))
        }
        "TRUNC" => {
            of!([Number(a)] => Number(a.trunc()), [Number(a), Number(b)] => to_places(f64::trunc, *a, *b))
        }
        "CAST AS INT64" => {
            of!([Text(a)] => Number(a.parse::<i64>().ok()? as f64), [a] => Number(a.number()?.round()))
        }
        "CAST AS FLOAT64" => of!([Text(a)] => Number(a.parse().ok()?), [a] => Number(a.number()?)),
        "CAST AS BOOL" => of!([a] => Bool(a.number()? != 0.0)),
        _ => return None,
    })
}

fn of_texts(name: &str) -> Option<Partial> {
    /// `from` counts from 1, or back from the end if it is negative.
    fn part(text: &str, from: f64, length: f64) -> Scalar {
        let start = if from < 0.0 { text.chars().count() as f64 + from } else { from - 1.0 };
        if length < 0.0 {
            Error
        } else {
            Text(text.chars().skip(start as usize).take(length as usize).collect())
        }
    }
    Some(match name {
        "CAST AS STRING" | "CONCAT" | "||" => {
            |all| all.iter().map(Scalar::text).collect::<Option<_>>().map(Text)
        }
        "LOWER" => of!([Text(a)] => Text(a.to_lowercase())),
        "UPPER" => of!([Text(a)] => Text(a.to_uppercase())),
        "TRIM" => of!([Text(a)] => Text(a.trim().into())),
        "LENGTH" => of!([Text(a)] => Number(a.chars().count() as f64)),
        "REPLACE" => of! {
            [Text(a), Text(old), Text(_)] if old.is_empty() => Text(a.clone()),
            [Text(a), Text(old), Text(new)] if a.len().max(new.len()) <= MAX_TEXT_BYTES => Text(a.replace(old, new)),
        },
        "SUBSTR" | "SUBSTRING" => of! {
            [Text(a), Number(from)] => part(a, *from, f64::MAX),
            [Text(a), Number(from), Number(length)] => part(a, *from, *length),
        },
        "LEFT" => of!([Text(a), Number(length)] => part(a, 1.0, *length)),
        "RIGHT" => of!([Text(a), Number(length)] => part(a, -length, *length)),
        "STARTS_WITH" => of!([Text(a), Text(b)] => Bool(a.starts_with(b))),
        "ENDS_WITH" => of!([Text(a), Text(b)] => Bool(a.ends_with(b))),
        "LIKE" => {
            of!([Text(a), Text(pattern)] if pattern.len() <= MAX_TEXT_BYTES => Bool(is_like(a, pattern)))
        }
        _ => return None,
    })
}

fn comparing(name: &str) -> Option<Partial> {
    fn extreme(all: &[Scalar], wanted: Ordering) -> Option<Scalar> {
        all.iter()
            .try_fold(all.first()?, |best, it| Some(if it.compare(best)? == wanted { it } else { best }))
            .cloned()
    }
    Some(match name {
        "NOT" => of!([a] if a.as_test() != Error => Bool(a.as_test() == Bool(false))),
        "=" => of!([a, b] => Bool(a.compare(b)?.is_eq())),
        "<>" => of!([a, b] => Bool(a.compare(b)?.is_ne())),
        "<" => of!([a, b] => Bool(a.compare(b)?.is_lt())),
        "<=" => of!([a, b] => Bool(a.compare(b)?.is_le())),
        ">" => of!([a, b] => Bool(a.compare(b)?.is_gt())),
        ">=" => of!([a, b] => Bool(a.compare(b)?.is_ge())),
        "LEAST" => |all| extreme(all, Ordering::Less),
        "GREATEST" => |all| extreme(all, Ordering::Greater),
        "RANGE_BUCKET" => of! {
            [a, edges @ ..] if edges.is_sorted_by(|a, b| a.compare(b).is_some_and(Ordering::is_le)) => {
                Number(edges.iter().map(|edge| Some(f64::from(edge.compare(a)?.is_le()))).sum::<Option<_>>()?)
            },
        },
        _ => return None,
    })
}

impl Scalar {
    /// As `CAST` writes it.
    pub fn text(&self) -> Option<String> {
        match self {
            Bool(truth) => Some(truth.to_string()),
            Number(number) => Some((number + 0.0).to_string()),
            Text(text) => Some(text.clone()),
            Null | Error => None,
        }
    }

    /// To phones, a test is 1 or 0.
    pub fn number(&self) -> Option<f64> {
        match self {
            Bool(truth) => Some((*truth).into()),
            Number(number) => Some(*number),
            _ => None,
        }
    }

    /// A schema has no type for truth, so a column of 0 and 1 serves as one.
    pub fn as_test(&self) -> Self {
        match self {
            Null | Bool(_) => self.clone(),
            Number(number @ (0.0 | 1.0)) => Bool(*number == 1.0),
            _ => Error,
        }
    }

    fn whole(&self) -> Option<i64> {
        match self {
            Number(number) if number.fract() == 0.0 && number.abs() < EXACT => Some(*number as i64),
            _ => None,
        }
    }

    fn compare(&self, other: &Self) -> Option<Ordering> {
        match (self, other) {
            (Text(a), Text(b)) => Some(a.cmp(b)),
            _ => self.number()?.partial_cmp(&other.number()?),
        }
    }

    fn equals(&self, other: &Self) -> Self {
        match (self, other) {
            (Null, it) | (it, Null) if *it != Error => Null,
            _ => self.compare(other).map_or(Error, |order| Bool(order.is_eq())),
        }
    }
}

/// `wanted` if any of `tests` is, and otherwise NULL if any is that.
fn any_is(wanted: bool, tests: impl Iterator<Item = Scalar>) -> Scalar {
    let mut answer = Bool(!wanted);
    for test in tests {
        match test {
            Bool(outcome) if outcome != wanted => {}
            Null => answer = Null,
            decisive => return decisive,
        }
    }
    answer
}

fn is_like(text: &str, pattern: &str) -> bool {
    let (text, mut pattern) = (text.chars().collect::<Vec<_>>(), pattern.chars());
    // Whether the pattern so far matches so many of the text's first characters.
    let mut matches = vec![false; text.len() + 1];
    matches[0] = true;
    while let Some(mark) = pattern.next() {
        if mark == '%' {
            (1..matches.len()).for_each(|at| matches[at] |= matches[at - 1]);
            continue;
        }
        let wanted = if mark == '\\' { pattern.next().or(Some(mark)) } else { (mark != '_').then_some(mark) };
        for at in (0..text.len()).rev() {
            matches[at + 1] = matches[at] && wanted.is_none_or(|it| it == text[at]);
        }
        matches[0] = false;
    }
    matches[text.len()]
}
