//! From an expression in SQL to one that phones evaluate. On the way, every name and value is checked against the
//! schema, and the values that the expression can take are worked out.

use std::{cell::RefCell, collections::BTreeSet};

use question::{Expr, STEPS, Value};
use sqlparser::ast::{BinaryOperator as Op, CaseWhen, Expr as Sql, Function, Ident, Spanned, UnaryOperator};

use crate::{
    Column, Schema, Subject, Values,
    budget::Budget,
    error::{Result, SqlError, suggest},
    narrowing::passing,
    parse::{decimal, integer, number, text, unsupported},
    revision::Rules,
    syntax::{applied, bare, is_null, listed, truth},
};

/// The table that a job reads.
#[derive(Clone, Copy)]
pub(crate) struct Table<'a> {
    pub schema: &'a Schema,
    pub name: &'a str,
    pub alias: Option<&'a Ident>,
    pub budget: &'a Budget,
    /// The columns on which expressions have been [tabulated](crate::tabulate), for the values that they have now.
    pub tabulated: &'a RefCell<BTreeSet<String>>,
    /// Whether the job's counts are [sampled](crate::sampling), and so look at all of a phone's rows.
    pub is_sampled: bool,
    /// Whether counters may have a [unit](question::Sample::unit), and so hold sums of any size.
    pub has_units: bool,
    pub rules: Rules,
    /// Whether its values name cohorts, as those of keys do.
    pub makes_labels: bool,
    /// Names that stand for expressions, as the aliases of keys do in `HAVING`. They hide columns.
    pub aliases: &'a [(&'a str, &'a Sql)],
}

/// An expression, and what is known of its value.
pub(crate) struct Typed {
    pub expr: Expr,
    pub values: Values,
    /// Whether its names stand for numbers.
    pub is_fraction: bool,
}

impl<'a> Table<'a> {
    pub fn named(
        schema: &'a Schema,
        name: &Ident,
        alias: Option<&'a Ident>,
        budget: &'a Budget,
        tabulated: &'a RefCell<BTreeSet<String>>,
        rules: Rules,
    ) -> Result<Self> {
        let found = schema.table_names().find(|known| name.value.eq_ignore_ascii_case(known));
        found
            .map(|name| Self {
                schema,
                name,
                alias,
                budget,
                tabulated,
                is_sampled: false,
                has_units: false,
                rules,
                makes_labels: false,
                aliases: &[],
            })
            .ok_or_else(|| {
                let hint = suggest(&name.value, schema.table_names());
                SqlError::new(name.span, format!("there is no table {name}"), hint)
            })
    }

    pub fn column(self, name: &Ident) -> Result<&'a Column> {
        let find = |table| self.schema.columns(table).find(|it| it.name.eq_ignore_ascii_case(&name.value));
        find(self.name).ok_or_else(|| {
            let hint = match self.schema.table_names().find(|table| find(table).is_some()) {
                Some(table) if self.name == STEPS => format!(
                    "a job that counts phones or their steps has only the phone's columns; test it where the rows of \
                     {table} are chosen, with a job for each value"
                ),
                Some(table) => format!("the table {table} has it"),
                None => suggest(&name.value, self.schema.columns(self.name).map(|it| it.name.as_str())),
            };
            SqlError::new(name.span, format!("the table has no column {name}"), hint)
        })
    }

    /// The column that `sql` is the name of, alone or after the table's.
    pub fn column_named_by(self, sql: &Sql) -> Result<Option<&'a Column>> {
        let own = self.alias.map_or(self.name, |alias| &alias.value);
        match sql {
            Sql::Identifier(name) => self.column(name).map(Some),
            Sql::CompoundIdentifier(parts) => match &parts[..] {
                [table, name] if table.value.eq_ignore_ascii_case(own) => self.column(name).map(Some),
                _ => Err(SqlError::new(
                    sql.span(),
                    format!("{sql} is not a column of {own}"),
                    "write the column's name alone",
                )),
            },
            _ => Ok(None),
        }
    }

    /// What `sql` is an alias for, and the table in which to read that.
    pub fn alias_for(self, sql: &Sql) -> Option<(Self, &'a Sql)> {
        let Sql::Identifier(name) = sql else { return None };
        let (_, meant) = self.aliases.iter().find(|(alias, _)| name.value.eq_ignore_ascii_case(alias))?;
        Some((Self { aliases: &[], ..self }, meant))
    }

    /// Whether one phone's rows can differ in `expr`.
    pub fn varies(self, expr: &Expr) -> bool {
        let of_events = || self.schema.columns(self.name).filter(|it| matches!(it.of, Subject::Events(_)));
        expr.columns().any(|name| of_events().any(|column| column.name == name))
    }

    /// Whether the job must provide for values of `column` that are beyond its range. An app can record those.
    pub fn can_be_beyond(self, column: &Column) -> bool {
        self.rules >= Rules::Fourth && !column.is_built_in() && matches!(column.values, Values::Range { .. })
    }

    /// A test that some row could pass. One that none could would spend the whole budget on counting nothing.
    pub fn filter(self, sql: &Sql) -> Result<Expr> {
        let test = true_when(self.test(sql)?);
        let is_hopeless = |column: &&Column| passing(&test, column).ends().is_none();
        match self.schema.columns(self.name).find(is_hopeless) {
            Some(column @ Column { name, values: Values::Range { from, to }, .. })
                if !column.is_built_in() =>
            {
                Err(SqlError::new(
                    sql.span(),
                    format!("no row could pass the tests of {name} with a value from {from} to {to}"),
                    "some value in the column's range must pass; loosen them, or widen the range in the schema",
                ))
            }
            Some(column) => Err(SqlError::new(
                sql.span(),
                format!("no row could pass the tests of {}", column.name),
                "loosen them; the schema lists the column's values",
            )),
            None => Ok(test),
        }
    }

    pub fn value(self, sql: &Sql) -> Result<Typed> {
        self.budget.visit(sql)?;
        let constant = |value, values| Ok(Typed::new(Expr::Value(value), values));
        if let Some(name) = text(sql) {
            return constant(Value::Name(name.into()), Values::Names(vec![name.into()]));
        }
        if number(sql).is_some() || truth(sql).is_some() {
            let integer = integer(sql).or(truth(sql).map(i64::from));
            let integer = integer.ok_or_else(|| unsupported(sql, "give a whole number"))?;
            return constant(Value::Integer(integer), Values::Range { from: integer, to: integer });
        }
        if let Some((table, meant)) = self.alias_for(sql) {
            return table.value(meant);
        }
        if let Some(Column { name, values, .. }) = self.column_named_by(sql)? {
            self.budget.spend(names_in(values), sql)?;
            return Ok(Typed::new(Expr::column(name), values.clone()));
        }
        let (name, operands) = applied(sql).unwrap_or_default();
        match (sql, name.as_str(), &operands[..]) {
            (_, "()", [inner]) => self.value(inner),
            (_, "COALESCE" | "IFNULL", [first @ .., last]) if !first.is_empty() => {
                let cases = first.iter().map(|it| Ok((self.known(it)?, *it)));
                self.case(sql, cases.collect::<Result<_>>()?, Some(last))
            }
            (Sql::Case { operand, conditions, else_result, .. }, ..) => {
                let test = |condition: &Sql| match operand {
                    Some(operand) => {
                        self.budget.visit(condition)?;
                        self.comparison(operand, &Op::Eq, condition)
                    }
                    None => self.test(condition),
                };
                let cases =
                    conditions.iter().map(|CaseWhen { condition, result }| Ok((test(condition)?, result)));
                self.case(sql, cases.collect::<Result<_>>()?, else_result.as_deref())
            }
            (_, "IF", [test, then, otherwise]) => {
                self.case(sql, vec![(self.test(test)?, then)], Some(otherwise))
            }
            (_, "IF", _) => Err(unsupported(sql, "write IF(test, value, other value)")),
            (_, "CAST AS INT64" | "CAST AS FLOAT64" | "CAST AS NUMERIC", [inner])
                if let Ok(whole @ Typed { values: Values::Range { .. }, .. }) = self.value(inner) =>
            {
                Ok(whole)
            }
            _ => match self.test_by_phones(sql)? {
                Some(expr) => Ok(Typed::new(expr, Values::Range { from: 0, to: 1 })),
                None => {
                    self.tabulated(sql).or_else(|refusal| self.kept_within(&name, &operands).ok_or(refusal))
                }
            },
        }
    }

    /// `LEAST` or `GREATEST` of a constant and a number that has too many values for a table.
    fn kept_within(self, function: &str, operands: &[&Sql]) -> Option<Typed> {
        let (&[a, b], "LEAST" | "GREATEST") = (operands, function) else { return None };
        let (inner, end) = integer(b).map(|end| (a, end)).or_else(|| Some((b, integer(a)?)))?;
        let Typed { expr, values: Values::Range { from, to }, .. } = self.value(inner).ok()? else {
            return None;
        };
        let (from, to) = if function == "LEAST" { (from, to.min(end)) } else { (from.max(end), to) };
        let expr = if self.rules >= Rules::Fifth { self.with_nearer_ends(expr, from, to) } else { expr };
        (0..2).try_for_each(|_| self.budget.copy(&expr, inner)).ok().filter(|()| from < to)?;
        Some(Typed::new(clamped(expr, from, to), Values::Range { from, to }))
    }

    /// `expr`, which is to be clamped to `from` and `to`. Each column that it can give and that ends sooner is clamped first.
    fn with_nearer_ends(self, expr: Expr, from: i64, to: i64) -> Expr {
        let ends_sooner = |it: &&Column| {
            let (least, most) = it.values.ends();
            self.can_be_beyond(it) && expr.results().contains(&&*it.name) && (least > from || most < to)
        };
        let Some(column) = self.schema.columns(self.name).find(ends_sooner) else { return expr };
        match expr {
            Expr::Case(cases) => Expr::Case(
                cases.into_iter().map(|(test, it)| (test, self.with_nearer_ends(it, from, to))).collect(),
            ),
            expr => clamped(expr, column.values.ends().0, column.values.ends().1),
        }
    }

    /// A test that holds unless `sql` is NULL, and is NULL itself if so.
    pub fn known(self, sql: &Sql) -> Result<Expr> {
        self.value(sql).map(|Typed { expr, values, .. }| is_known(expr, &values))
    }

    fn case<'s>(
        self,
        whole: &Sql,
        mut cases: Vec<(Expr, &'s Sql)>,
        otherwise: Option<&'s Sql>,
    ) -> Result<Typed> {
        let otherwise = otherwise.filter(|sql| !is_null(sql));
        cases.extend(otherwise.map(|result| (Expr::ONE, result)));
        let (mut compiled, mut all, mut is_fraction) = (Vec::new(), None, true);
        for (test, sql) in cases {
            if is_null(sql) {
                compiled.push((true_when(test), null()));
                continue;
            }
            let result = self.value(sql)?;
            is_fraction &= result.is_fraction;
            self.budget.spend(all.as_ref().map_or(0, names_in), sql)?;
            let mixed = || {
                let hint = "give only names that are listed, or only whole numbers of a modest range";
                SqlError::new(sql.span(), "the results of a CASE must be of one kind", hint)
            };
            all = Some(union(all.unwrap_or_else(|| result.values.clone()), result.values).ok_or_else(mixed)?);
            compiled.push((true_when(test), result.expr));
        }
        let always_null = || SqlError::new(whole.span(), "this is always NULL", "give it a result");
        Typed { expr: Expr::Case(compiled), values: all.ok_or_else(always_null)?, is_fraction }
            .sortable(whole)
    }

    fn test(self, sql: &Sql) -> Result<Expr> {
        self.test_by_phones(sql)?.map_or_else(|| self.tabulated_test(sql), Ok)
    }

    /// `None` unless it is a test that phones can make as it is written.
    fn test_by_phones(self, sql: &Sql) -> Result<Option<Expr>> {
        self.budget.visit(sql)?;
        let negated_if = |negated: bool, test: Expr| if negated { test.negated() } else { test };
        let test = match sql {
            Sql::Nested(inner) => self.test(inner),
            Sql::UnaryOp { op: UnaryOperator::Not, expr } => Ok(self.test(expr)?.negated()),
            Sql::BinaryOp { left, op: op @ (Op::And | Op::Or), right } => {
                // A long chain becomes one list, so that it does not nest deeply.
                let terms = |side| match (self.test(side)?, op) {
                    (Expr::And(terms), Op::And) | (Expr::Or(terms), Op::Or) => Ok(terms),
                    (term, _) => Ok::<_, SqlError>(vec![term]),
                };
                let mut terms: Vec<_> = terms(left)?.into_iter().chain(terms(right)?).collect();
                Ok(match (op, &terms[..]) {
                    // As in `WHERE 1 = 1 AND ...`.
                    (Op::And, [always, _]) if *always == Expr::ONE => terms.remove(1),
                    (Op::And, _) => Expr::And(terms),
                    _ => Expr::Or(terms),
                })
            }
            Sql::BinaryOp {
                left,
                op: op @ (Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq),
                right,
            } if self.is_operand(left) && is_literal(right) || is_literal(left) && self.is_operand(right) => {
                self.comparison(left, op, right)
            }
            Sql::BinaryOp {
                left,
                op: op @ (Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq),
                right,
            } => return self.of_two_columns(left, op, right),
            Sql::Between { expr, negated, low, high } if number(low).and(number(high)).is_none() => {
                return Ok(self.between_columns(expr, low, high)?.map(|it| negated_if(*negated, it)));
            }
            Sql::In { expr, target, negated, .. } => {
                let subquery =
                    || SqlError::new(expr.span(), "IN with a subquery is not supported", "list the values");
                let list = listed(target).ok_or_else(subquery)?;
                if !self.is_operand(expr) {
                    return Ok(None);
                }
                let operand = self.value(expr)?;
                // Each value is looked for among the names, which is far quicker than making a node.
                self.budget.spend(list.len() * names_in(&operand.values) / 64, sql)?;
                let values = list.iter().map(|value| operand.declared(value)).collect::<Result<_>>()?;
                Ok(negated_if(*negated, Expr::In(operand.expr.into(), values)))
            }
            Sql::Between { expr, negated, low, high }
                if self.is_operand(expr) && number(low).and(number(high)).is_some() =>
            {
                let operand = self.value(expr)?;
                // Each end may need an operand of its own.
                self.budget.copy(&operand.expr, sql)?;
                let (low, high) = (operand.bound(low, f64::ceil)?, operand.bound(high, f64::floor)?);
                Ok(negated_if(*negated, between(&operand.expr, operand.values.ends(), Some(low), Some(high))))
            }
            Sql::IsNotNull(inner) => Ok(never_null(self.known(inner)?)),
            Sql::IsNull(inner) => Ok(never_null(self.known(inner)?).negated()),
            Sql::IsTrue(inner) => Ok(never_null(self.test(inner)?)),
            Sql::IsNotTrue(inner) => Ok(never_null(self.test(inner)?).negated()),
            Sql::IsFalse(inner) => Ok(never_null(self.test(inner)?.negated())),
            Sql::IsNotFalse(inner) => Ok(never_null(self.test(inner)?.negated()).negated()),
            // A schema has no type for truth, so a column of 0 and 1 serves as one.
            Sql::Identifier(_) | Sql::CompoundIdentifier(_) => match self.value(sql)? {
                Typed { expr, values: Values::Range { from: 0, to: 1 }, .. } => {
                    let is = |number| Expr::In(expr.clone().into(), vec![Value::Integer(number)]);
                    let mut columns =
                        self.schema.columns(self.name).filter(|it| expr.results().contains(&&*it.name));
                    Ok(if columns.any(|it| self.can_be_beyond(it)) { is(0).negated() } else { is(1) })
                }
                _ => {
                    Err(SqlError::new(sql.span(), format!("{sql} is not a test"), "compare it with a value"))
                }
            },
            _ => return Ok(None),
        };
        test.map(Some)
    }

    /// Of anything with a literal.
    pub fn comparison(self, left: &Sql, op: &Op, right: &Sql) -> Result<Expr> {
        let flipped = is_literal(left);
        let (operand, value) = if flipped { (self.value(right)?, left) } else { (self.value(left)?, right) };
        if matches!(op, Op::Eq | Op::NotEq) {
            let equals = Expr::In(operand.expr.clone().into(), vec![operand.declared(value)?]);
            return Ok(if *op == Op::Eq { equals } else { equals.negated() });
        }
        let (is_strict, is_upper) =
            (matches!(op, Op::Lt | Op::Gt), matches!(op, Op::Lt | Op::LtEq) != flipped);
        // Among whole numbers, `< 7.5` is `< 8`, and `<= 7.5` is `<= 7`.
        let bound = operand.bound(value, if is_strict == is_upper { f64::ceil } else { f64::floor })?;
        let step = i64::from(is_strict);
        let beyond = || operand.wrong_type(value, "a smaller number");
        Ok(if is_upper {
            between(
                &operand.expr,
                operand.values.ends(),
                None,
                Some(bound.checked_sub(step).ok_or_else(beyond)?),
            )
        } else {
            between(
                &operand.expr,
                operand.values.ends(),
                Some(bound.checked_add(step).ok_or_else(beyond)?),
                None,
            )
        })
    }

    /// `None` unless both sides are integers that depend on the row, and one can be beyond its range. A table could not follow that.
    fn of_two_columns(self, left: &Sql, op: &Op, right: &Sql) -> Result<Option<Expr>> {
        if self.rules < Rules::Fifth
            || is_literal(left)
            || is_literal(right)
            || !self.is_operand(left) && !self.is_operand(right)
        {
            return Ok(None);
        }
        let side = |sql| {
            let Typed { expr, values, .. } = self.value(sql).ok()?;
            (matches!(values, Values::Range { .. }) && expr.columns().next().is_some()).then_some(expr)
        };
        let Some((a, b)) = side(left).and_then(|a| Some((a, side(right)?))) else { return Ok(None) };
        let seen = [a.results(), b.results()].concat();
        if !self.schema.columns(self.name).any(|it| seen.contains(&&*it.name) && self.can_be_beyond(it)) {
            return Ok(None);
        }
        self.budget.copy(&a, left)?;
        self.budget.copy(&b, right)?;
        let less = |a: &Expr, b: &Expr| Expr::Less(a.clone().into(), b.clone().into());
        Ok(Some(match op {
            Op::Lt => less(&a, &b),
            Op::Gt => less(&b, &a),
            Op::LtEq => less(&b, &a).negated(),
            Op::GtEq => less(&a, &b).negated(),
            Op::Eq => Expr::And(vec![less(&a, &b).negated(), less(&b, &a).negated()]),
            _ => Expr::Or(vec![less(&a, &b), less(&b, &a)]),
        }))
    }

    /// The same for `BETWEEN`, one of whose ends may be a number.
    fn between_columns(self, operand: &Sql, low: &Sql, high: &Sql) -> Result<Option<Expr>> {
        let ends = [(Op::GtEq, low), (Op::LtEq, high)];
        let [above, below] = ends.each_ref().map(|(op, end)| self.of_two_columns(operand, op, end));
        let found = [above?, below?];
        if found == [None, None] {
            return Ok(None);
        }
        let test = |(found, (op, end)): (Option<Expr>, (Op, &Sql))| {
            let sql = || Sql::BinaryOp { left: operand.clone().into(), op, right: end.clone().into() };
            found.map_or_else(|| self.test(&sql()), Ok)
        };
        Ok(Some(Expr::And(found.into_iter().zip(ends).map(test).collect::<Result<_>>()?)))
    }

    /// Whether phones compare `sql` with literals themselves. Any other comparison is tabulated whole, which is shorter, unless
    /// its operand must be found among the keys.
    fn is_operand(self, sql: &Sql) -> bool {
        match bare(sql) {
            Sql::Identifier(_) | Sql::CompoundIdentifier(_) | Sql::Case { .. } => true,
            Sql::Function(function) if is_named(function, &["IF", "COALESCE", "IFNULL"]) => true,
            other => self.aliases.iter().any(|(_, key)| bare(key) == other),
        }
    }
}

impl Typed {
    pub fn new(expr: Expr, values: Values) -> Self {
        Self { expr, values, is_fraction: false }
    }

    /// A value must be in the schema, or a misspelt one would quietly match nothing.
    fn declared(&self, sql: &Sql) -> Result<Value> {
        let name = || text(sql).ok_or_else(|| self.wrong_type(sql, "a name in quotes"));
        let (value, hint) = match &self.values {
            Values::Names(names) => {
                let name = name()?;
                if names.iter().any(|it| it == name) {
                    return Ok(Value::Name(name.into()));
                }
                (None, suggest(name, names.iter().map(String::as_str)))
            }
            Values::Range { from, to } => {
                let (below, above) = (self.bound(sql, f64::floor)?, self.bound(sql, f64::ceil)?);
                let integer = Some(below).filter(|it| *it == above && (from..=to).contains(&it));
                (integer.map(Value::Integer), format!("it runs from {from} to {to}"))
            }
            Values::Domains => {
                let name = name()?;
                let domain = question::domain_name::registrable(name).filter(|domain| domain == name);
                (
                    domain.map(Value::Name),
                    "give a registrable domain in lower case, such as 'example.com'".into(),
                )
            }
        };
        value.ok_or_else(|| SqlError::new(sql.span(), format!("{} is never {sql}", self.expr), hint))
    }

    /// A number that is not whole is made so by `round`.
    fn bound(&self, sql: &Sql, round: fn(f64) -> f64) -> Result<i64> {
        if !matches!(self.values, Values::Range { .. }) {
            let message = format!("the values of {} have no order", self.expr);
            return Err(SqlError::new(sql.span(), message, "use =, <> or IN"));
        }
        let rounded = || decimal(sql).filter(|it| it.abs() < 1e15).map(|it| round(it) as i64);
        integer(sql)
            .or(truth(sql).map(i64::from))
            .or_else(rounded)
            .ok_or_else(|| self.wrong_type(sql, "a number"))
    }

    fn wrong_type(&self, sql: &Sql, wanted: &str) -> SqlError {
        let hint = match self.expr == Expr::column(phone::coverage::EVENT_DATE) {
            true => crate::days::CHOOSE_DAYS.into(),
            false => format!("give {wanted}"),
        };
        SqlError::new(sql.span(), format!("{} cannot be compared with {sql}", self.expr), hint)
    }
}

/// Whether `expr`, whose values run from `least` to `most`, is between `low` and `high`.
///
/// A phone takes a range that lies wholly outside a column's to be from a newer schema than its own, and skips the job.
/// So one that lies outside this schema's too is written another way.
pub(crate) fn between(expr: &Expr, (least, most): (i64, i64), low: Option<i64>, high: Option<i64>) -> Expr {
    let range = |low, high| expr.clone().between(low, high);
    let is_above =
        |low: i64| if low > most { range(None, Some(low - 1)).negated() } else { range(Some(low), None) };
    let is_below = |high: i64| {
        if high < least { range(Some(high + 1), None).negated() } else { range(None, Some(high)) }
    };
    if low.is_some_and(|low| low > most) || high.is_some_and(|high| high < least) {
        Expr::And(low.map(is_above).into_iter().chain(high.map(is_below)).collect())
    } else {
        range(low, high)
    }
}

/// `expr`, or the nearer of `from` and `to` if it is not between them.
fn clamped(expr: Expr, from: i64, to: i64) -> Expr {
    let nearer = |low, high, end| (expr.clone().between(low, high), Expr::Value(Value::Integer(end)));
    Expr::Case(vec![nearer(None, Some(from), from), nearer(Some(to), None, to), (Expr::ONE, expr)])
}

/// A test that holds unless `expr` is NULL, and is NULL itself if so.
pub(crate) fn is_known(expr: Expr, values: &Values) -> Expr {
    match values {
        Values::Range { .. } => expr.between(None, None),
        Values::Names(_) | Values::Domains => expr.is_one_of(&[]).negated(),
    }
}

pub(crate) fn is_literal(sql: &Sql) -> bool {
    number(sql).is_some() || text(sql).is_some() || truth(sql).is_some()
}

/// Phones have no word for NULL, but it is the result of a `CASE` in which no test holds.
pub(crate) fn null() -> Expr {
    Expr::Case(vec![(Expr::ONE.negated(), Expr::Value(Value::Integer(0)))])
}

/// 1 if `test` holds, and otherwise 0.
fn never_null(test: Expr) -> Expr {
    Expr::Case(vec![(test, Expr::ONE), (Expr::ONE, Expr::Value(Value::Integer(0)))])
}

/// A test that holds when `test` does, for a place where NULL is as good as false. It is plainer, so that the compiler can
/// see which columns a row that passes must have.
fn true_when(test: Expr) -> Expr {
    match test {
        Expr::And(terms) => Expr::And(terms.into_iter().map(true_when).collect()),
        Expr::Or(terms) => Expr::Or(terms.into_iter().map(true_when).collect()),
        // Only `never_null` makes a test that is a `CASE`.
        Expr::Case(mut cases) => cases.swap_remove(0).0,
        test => test,
    }
}

pub(crate) fn is_named(function: &Function, names: &[&str]) -> bool {
    names.contains(&function.name.to_string().to_uppercase().as_str())
}

fn names_in(values: &Values) -> usize {
    if let Values::Names(names) = values { names.len() } else { 0 }
}

fn union(first: Values, second: Values) -> Option<Values> {
    match (first, second) {
        (Values::Names(mut names), Values::Names(more)) => {
            let mut seen = std::collections::HashSet::new();
            names.extend(more);
            names.retain(|name| seen.insert(name.clone()));
            Some(Values::Names(names))
        }
        (Values::Range { from, to }, Values::Range { from: other_from, to: other_to }) => {
            let (from, to) = (from.min(other_from), to.max(other_to));
            to.checked_sub(from).map(|_| Values::Range { from, to })
        }
        (Values::Domains, Values::Domains) => Some(Values::Domains),
        _ => None,
    }
}
