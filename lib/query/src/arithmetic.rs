//! Arithmetic on one column, such as `DIV(confidence, 100)`.
//!
//! Phones do none. A column has few values, so the compiler works out the result for each, and phones get a `CASE`.

use question::{Expr, Value};
use sqlparser::ast::{
    BinaryOperator as Op, CeilFloorKind, DateTimeField, Expr as Sql, FunctionArg, FunctionArgExpr, Spanned,
    UnaryOperator,
};

use crate::{
    Column, Values,
    error::{Result, SqlError},
    expression::{Table, Typed, is_known, is_named},
    parse::{call, decimal, unsupported},
};

const FUNCTIONS: [&str; 6] = ["DIV", "MOD", "ROUND", "ABS", "LEAST", "GREATEST"];
const HINT: &str =
    "use one column of numbers, with +, -, *, /, DIV, MOD, FLOOR, CEIL, ROUND, ABS, LEAST and GREATEST";
const MAX_VALUES: u64 = 1 << 20;
/// A phone may test each of them for each row.
const MAX_STEPS: usize = 128;
/// Up to here, a float holds every whole number.
const EXACT: f64 = (1u64 << 53) as f64;

/// The result for one value of the column.
type Function = Box<dyn Fn(f64) -> f64>;

/// Whether the outermost part of `sql` is arithmetic.
pub(crate) fn is_arithmetic(sql: &Sql) -> bool {
    match sql {
        Sql::BinaryOp { op, .. } => matches!(op, Op::Plus | Op::Minus | Op::Multiply | Op::Divide),
        Sql::UnaryOp { op: UnaryOperator::Minus, .. } | Sql::Floor { .. } | Sql::Ceil { .. } => true,
        Sql::Function(function) => is_named(function, &FUNCTIONS),
        _ => false,
    }
}

impl<'a> Table<'a> {
    pub fn arithmetic(self, sql: &Sql) -> Result<Typed> {
        let refuse = |why: &str, hint| SqlError::new(sql.span(), format!("{sql} {why}"), hint);
        let mut column = None;
        let function = self.function(sql, &mut column)?;
        let column = column.ok_or_else(|| refuse("reads no column", "write its result"))?;
        let (first, last) = column.values.ends();
        if column.values.size() > MAX_VALUES || [first, last].iter().any(|end| (*end as f64).abs() >= EXACT) {
            return Err(refuse("is of a column with too many values", "write the buckets with CASE"));
        }
        self.budget.spend(column.values.size() as usize * sql.to_string().len() / 64, sql)?;
        self.tabulated.borrow_mut().insert(column.name.clone());
        // Each is a run of the column's values, and its result.
        let mut steps: Vec<(i64, i64, i64)> = Vec::new();
        for value in first..=last {
            let result = function(value as f64);
            if result.fract() != 0.0 || result.abs() >= EXACT {
                let why = format!("is not a whole number if {} is {value}", column.name);
                return Err(refuse(&why, "round it with FLOOR, or divide with DIV"));
            }
            let is_full = steps.len() == MAX_STEPS;
            match steps.last_mut().filter(|(.., same)| *same == result as i64) {
                Some((_, end, _)) => *end = value,
                None if is_full => {
                    let why = format!("changes more than {MAX_STEPS} times");
                    return Err(refuse(&why, "make the buckets wider, or do the arithmetic on the release"));
                }
                None => steps.push((value, value, result as i64)),
            }
        }
        let results = || steps.iter().map(|(.., result)| *result);
        let (from, to) = (results().fold(i64::MAX, i64::min), results().fold(i64::MIN, i64::max));
        let (read, integer) = (Expr::column(&column.name), |it| Expr::Value(Value::Integer(it)));
        let cases =
            steps.iter().map(|&(low, high, it)| (read.clone().between(Some(low), Some(high)), integer(it)));
        // A value that the schema gains later is in no cohort, as if the column were grouped by itself. NULL stays NULL.
        let others = [(is_known(read.clone(), &column.values), integer(to + 1)), (Expr::ONE, read.clone())];
        Ok(Typed { expr: Expr::Case(cases.chain(others).collect()), values: Values::Range { from, to } })
    }

    /// Sets `column` to the one that `sql` reads.
    fn function(self, sql: &Sql, column: &mut Option<&'a Column>) -> Result<Function> {
        self.budget.visit(sql)?;
        if let Some(constant) = decimal(sql) {
            return Ok(Box::new(move |_| constant));
        }
        if let Some(read) = self.column_named_by(sql)? {
            let is_the_one = column.replace(read).is_none_or(|known| known.name == read.name);
            if !is_the_one || !matches!(read.values, Values::Range { .. }) {
                return Err(unsupported(sql, HINT));
            }
            return Ok(Box::new(|value| value));
        }
        let whole = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
        let (name, arguments): (String, Vec<&Sql>) = match sql {
            Sql::Nested(inner) => return self.function(inner, column),
            Sql::BinaryOp { left, op, right } => (op.to_string(), vec![left, right]),
            Sql::UnaryOp { op, expr } => (op.to_string(), vec![expr]),
            Sql::Floor { expr, field } if *field == whole => ("FLOOR".into(), vec![expr]),
            Sql::Ceil { expr, field } if *field == whole => ("CEIL".into(), vec![expr]),
            Sql::Function(function) => {
                let arguments = call(function)?.iter().map(|argument| match argument {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Ok(argument),
                    _ => Err(unsupported(sql, HINT)),
                });
                (function.name.to_string().to_uppercase(), arguments.collect::<Result<_>>()?)
            }
            _ => return Err(unsupported(sql, HINT)),
        };
        let operation: fn(f64, f64) -> f64 = match (name.as_str(), arguments.len()) {
            ("+", 2) => |a, b| a + b,
            ("-", 2) => |a, b| a - b,
            ("*", 2) => |a, b| a * b,
            ("/", 2) => |a, b| a / b,
            ("DIV", 2) => |a, b| (a / b).trunc(),
            ("MOD", 2) => |a, b| a % b,
            ("LEAST", 2) => f64::min,
            ("GREATEST", 2) => f64::max,
            ("-", 1) => |a, _| -a,
            ("FLOOR", 1) => |a, _| a.floor(),
            ("CEIL", 1) => |a, _| a.ceil(),
            ("ROUND", 1) => |a, _| a.round(),
            ("ABS", 1) => |a, _| a.abs(),
            _ => return Err(unsupported(sql, HINT)),
        };
        let first = self.function(arguments[0], column)?;
        let second = arguments.get(1).map(|it| self.function(it, column)).transpose()?;
        Ok(Box::new(move |value| operation(first(value), second.as_ref().map_or(0.0, |it| it(value)))))
    }
}
