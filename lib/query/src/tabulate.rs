//! Expressions that phones cannot evaluate, such as `DIV(confidence, 100)` and `region LIKE 'B%'`.
//!
//! A column has few values, so the compiler works out the result for each, and phones get a `CASE`.

use std::{cell::Cell, collections::BTreeSet, mem::replace, rc::Rc};

use question::{Expr, Value};
use sqlparser::ast::{BinaryOperator, Expr as Sql, Spanned};

use crate::{
    Column, Values,
    aggregate::is_aggregate,
    budget::Budget,
    comparisons::{Comparisons, Use},
    error::{Result, SqlError},
    expression::{Table, Typed, between, is_known, is_literal, null},
    parse::{call, decimal, text, unsupported},
    revision::Rules,
    scalar::{self, EXACT, Scalar},
    syntax::{applied, is_null, truth},
};

const HINT: &str = "docs/jobs.md lists the functions that a job may use";
const NO_TIMES: &str = "an event has no time of its own: group by event_date for days; for the present, give releases = '1h' and \
                        test hours_ago <= 1, or select COUNTIF(warnings_recent > 0) / COUNT(*) FROM check_ins";
pub(crate) const NO_DECIMALS: &str = "fractions are not exact here; keep to whole numbers, with DIV and MOD";
/// Of all the columns that one expression reads, taken together.
const MAX_VALUES: u64 = 1 << 20;
/// A phone may test each of them for each row.
const MAX_STEPS: usize = 256;
/// So many bytes of SQL, or of the texts that it makes, cost a unit of the budget each time that they are gone through.
const BYTES_PER_UNIT: usize = 32;
/// The result for a name that the schema gains later.
const LATER: &str = "(not in the schema)";

/// An expression's results.
#[derive(PartialEq)]
enum Tree<'a> {
    Result(Scalar),
    /// A test of the column for each set of its values that have the same results, and then the results if it is NULL. It is
    /// [written](written) otherwise if those values are beyond the column's range.
    Split(&'a Column, Vec<(Expr, Tree<'a>)>, Box<Tree<'a>>),
}

/// Whether a table's outer steps take the integers beyond them. Only earlier [`Rules`] say otherwise.
#[derive(Clone, Copy)]
enum Beyond {
    Always,
    /// If the expression stays as it is out there.
    IfAlike,
    Never,
}

/// What an expression reads.
#[derive(Default)]
struct Read<'a> {
    columns: Vec<&'a Column>,
    comparisons: Comparisons,
    /// The [work](scalar::work) that it has done and not yet paid for.
    unpaid: Rc<Cell<usize>>,
}

/// An expression that is being worked out.
struct Tabulation<'a, 's> {
    sql: &'s Sql,
    read: Read<'a>,
    /// Of a value for each column.
    function: scalar::Function,
    /// For each column, the values beyond its range at which a step may begin.
    further: Vec<BTreeSet<i64>>,
    budget: &'a Budget,
    beyond: Beyond,
}

impl<'a> Table<'a> {
    pub fn tabulated(self, sql: &Sql) -> Result<Typed> {
        self.tree(sql, Use::Operand)?.typed(sql)
    }

    pub fn tabulated_test(self, sql: &Sql) -> Result<Expr> {
        let tree = self.tree(sql, Use::Test)?;
        let outcomes: Vec<_> = tree.results().into_iter().map(Scalar::as_test).collect();
        if outcomes.contains(&Scalar::Error) {
            return Err(refusal(sql, "is not a test", "compare it with a value"));
        }
        if !outcomes.contains(&Scalar::Bool(true)) {
            return Err(refusal(sql, "is never true", "the schema lists each column's values"));
        }
        match tree {
            Tree::Result(_) => Ok(Expr::ONE),
            // This form shows the rest of the compiler which values pass.
            Tree::Split(column, steps, if_null)
                if *if_null == Tree::Result(Scalar::Null)
                    && steps.iter().all(|(_, it)| matches!(it, Tree::Result(Scalar::Bool(_)))) =>
            {
                let passing = steps.into_iter().filter(|(_, it)| *it == Tree::Result(Scalar::Bool(true)));
                let mut tests: Vec<_> = passing.map(|(test, _)| written(&test, column)).collect();
                Ok(if tests.len() == 1 { tests.remove(0) } else { Expr::Or(tests) })
            }
            tree => Ok(tree.typed(sql)?.expr.between(Some(1), Some(1))),
        }
    }

    fn tree(self, sql: &Sql, used: Use) -> Result<Tree<'a>> {
        let mut read = Read::default();
        let function = self.function(sql, &used, &mut read)?;
        let columns = &read.columns;
        let is_huge = |column: &&Column| {
            <[_; 2]>::from(column.values.ends()).iter().any(|end| (*end as f64).abs() >= EXACT)
        };
        let size = columns.iter().fold(1, |size: u64, it| size.saturating_mul(it.values.size()));
        if size > MAX_VALUES || columns.iter().any(is_huge) {
            return Err(refusal(sql, "is of a column with too many values", "write the buckets with CASE"));
        }
        let beyond = match (self.rules, self.makes_labels && matches!(used, Use::Operand)) {
            (Rules::Present | Rules::Fifth | Rules::Fourth, _) | (Rules::Third, false) => Beyond::Always,
            (Rules::Third, true) if columns.len() == 1 => Beyond::IfAlike,
            _ => Beyond::Never,
        };
        self.tabulated.borrow_mut().extend(columns.iter().map(|it| it.name.clone()));
        let further = vec![BTreeSet::new(); columns.len()];
        let mut tabulation = Tabulation { sql, read, function, further, budget: self.budget, beyond };
        let tree = tabulation.whole()?;
        match tabulation.column_not_followed().filter(|_| self.rules >= Rules::Fifth) {
            None => Ok(tree),
            Some(Column { name, .. }) => Err(refusal(
                sql,
                &format!("could be wrong if an app records {name} beyond its range"),
                "compare it by =, <>, <, <=, >, >= or BETWEEN, with a whole number or a column, outside any function but IF, CASE \
                 and COALESCE; = and <> take only a number in its range",
            )),
        }
    }

    /// Adds to `read` what `sql` does.
    fn function(self, sql: &Sql, used: &Use, read: &mut Read<'a>) -> Result<scalar::Function> {
        self.budget.visit(sql)?;
        let literal = (decimal(sql).map(Scalar::Number).or(truth(sql).map(Scalar::Bool)))
            .or(text(sql).map(|it| Scalar::Text(it.into())))
            .or(is_null(sql).then_some(Scalar::Null));
        if let Some(literal) = literal {
            return Ok(used.noting(Box::new(move |_| literal.clone())));
        }
        if let Some((table, meant)) = self.alias_for(sql) {
            return table.function(meant, used, read);
        }
        if let Some(column) = self.column_named_by(sql)? {
            if column.values == Values::Domains {
                let hint = "nobody lists the domains, so compare it only with =, <> or IN";
                return Err(refusal(sql, "cannot be used in a function or a pattern", hint));
            }
            let columns = &mut read.columns;
            let at = columns.iter().position(|it| it.name == column.name).unwrap_or(columns.len());
            columns.extend((at == columns.len()).then_some(column));
            return Ok(match self.can_be_beyond(column) {
                true => read.comparisons.column(at, column.values.ends(), used),
                false => used.noting(Box::new(move |values| values[at].clone())),
            });
        }
        if is_aggregate(sql) {
            return Err(unsupported(sql, "this is about one row; test an aggregate in HAVING"));
        }
        if let Sql::Function(function) = sql {
            call(function)?;
        }
        let is_of_time = match sql {
            Sql::Function(it) => {
                ["DATE", "TIME"].iter().any(|word| it.name.to_string().to_uppercase().contains(word))
            }
            other => matches!(other, Sql::Extract { .. }),
        };
        let hint = if is_of_time { NO_TIMES } else { HINT };
        let (name, operands) =
            applied(sql).filter(|(_, it)| !it.is_empty()).ok_or_else(|| unsupported(sql, hint))?;
        let hint = if name == "CAST AS NUMERIC" { NO_DECIMALS } else { hint };
        let operation = scalar::function(&name).ok_or_else(|| unsupported(sql, hint))?;
        self.check_spelling(&name, &operands)?;
        let (owed, uses) = (read.unpaid.clone(), used.of_operands(&name, operands.len()));
        let passes_on = Use::passes_on(&name);
        let operation = move |operands: &[Scalar]| {
            owed.update(|owed| owed + scalar::work(&name, operands));
            operation(operands)
        };
        let operands = operands.into_iter().zip(&uses).map(|(it, used)| self.function(it, used, read));
        let operands = operands.collect::<Result<Vec<_>>>()?;
        let function: scalar::Function = Box::new(move |values| match &operands[..] {
            [a] => operation(&[a(values)]),
            [a, b] => operation(&[a(values), b(values)]),
            all => operation(&all.iter().map(|it| it(values)).collect::<Vec<_>>()),
        });
        Ok(if passes_on { function } else { used.noting(function) })
    }

    /// A misspelt value would quietly match nothing.
    fn check_spelling(self, operation: &str, operands: &[&Sql]) -> Result<()> {
        let (column, values) = match (operation, operands) {
            ("=" | "<>", [value, column]) if is_literal(value) => (column, vec![*value]),
            (
                "=" | "<>" | "IN" | "NOT IN" | "NULLIF" | "IS DISTINCT FROM" | "NOT IS DISTINCT FROM",
                [column, values @ ..],
            ) => (column, values.to_vec()),
            ("CASE OF", [column, rest @ ..]) => {
                (column, rest.as_chunks::<2>().0.iter().map(|it| it[0]).collect())
            }
            _ => return Ok(()),
        };
        if matches!(column, Sql::Identifier(_) | Sql::CompoundIdentifier(_)) {
            for value in values.into_iter().filter(|it| text(it).is_some()) {
                self.comparison(column, &BinaryOperator::Eq, value)?;
            }
        }
        Ok(())
    }
}

impl<'a> Tabulation<'a, '_> {
    /// Working the table out shows what its columns are compared with. It then follows them that far beyond their ranges, if
    /// there is room.
    fn whole(&mut self) -> Result<Tree<'a>> {
        self.budget.spend(self.cost(), self.sql)?;
        let mut tree = self.tree(&mut Vec::new())?;
        loop {
            let further = Vec::from_iter((0..self.further.len()).map(|at| self.read.comparisons.further(at)));
            let followed = replace(&mut self.further, further);
            if followed != self.further && self.budget.can_spare(self.cost()) {
                self.budget.spend(self.cost(), self.sql)?;
                if let Ok(wider) = self.tree(&mut Vec::new()) {
                    tree = wider;
                    continue;
                }
            }
            self.further = followed;
            return Ok(tree);
        }
    }

    /// One that the [whole](Self::whole) table does not follow as far beyond its range as its results change.
    fn column_not_followed(&self) -> Option<&'a Column> {
        let is_short = |at: &usize| !self.read.comparisons.are_followed(*at, &self.further[*at]);
        (0..self.further.len()).find(is_short).map(|at| self.read.columns[at])
    }

    fn cost(&self) -> usize {
        let sizes = self
            .read
            .columns
            .iter()
            .zip(&self.further)
            .map(|(it, more)| it.values.size() as usize + 1 + more.len());
        sizes.fold(self.sql.to_string().len(), usize::saturating_mul) / BYTES_PER_UNIT
    }

    /// The results when the first few columns have these `values`.
    fn tree(&self, values: &mut Vec<Scalar>) -> Result<Tree<'a>> {
        let Some(&column) = self.read.columns.get(values.len()) else { return self.result(values) };
        let further = &self.further[values.len()];
        let mut with = |value| {
            values.push(value);
            let tree = self.tree(values);
            values.pop();
            tree
        };
        let (read, (first, last)) = (Expr::column(&column.name), column.values.ends());
        let (mut steps, mut results) = (Vec::<(Expr, Tree<'a>)>::new(), 0);
        let mut starts = further
            .range(..first)
            .copied()
            .chain(first..=last)
            .chain(further.range(first..).copied())
            .peekable();
        while let Some(at) = starts.next() {
            let until = starts.peek().map_or(at, |next| next - 1);
            let name =
                if let Values::Names(names) = &column.values { Some(&names[at as usize]) } else { None };
            let tree = with(name.map_or(Scalar::Number(at as f64), |it| Scalar::Text(it.clone())))?;
            // Names with the same results share a list, and numbers a range.
            let mut candidates = steps.iter_mut().rev().take(if name.is_some() { usize::MAX } else { 1 });
            match (candidates.find(|(_, known)| *known == tree), name) {
                (Some((Expr::In(_, names), _)), Some(name)) => names.push(Value::Name(name.clone())),
                (Some((Expr::Between(_, _, end), _)), _) => *end = Some(until),
                _ => {
                    results += tree.results().len();
                    let test = name.map(|it| read.clone().is_one_of(&[it]));
                    steps.push((test.unwrap_or_else(|| read.clone().between(Some(at), Some(until))), tree));
                }
            }
            if results > MAX_STEPS {
                let why = format!("changes more than {MAX_STEPS} times");
                return Err(refusal(
                    self.sql,
                    &why,
                    "make the buckets wider, or do the arithmetic on the aggregate",
                ));
            }
        }
        let mut takes_beyond = |end: i64, sign: f64, results: &Tree<'a>| match self.beyond {
            _ if column.is_built_in() => false,
            Beyond::Always => true,
            Beyond::IfAlike => (0..40).all(|power| {
                with(Scalar::Number(end as f64 + sign * 2f64.powi(power))).is_ok_and(|it| it == *results)
            }),
            Beyond::Never => false,
        };
        if let Some((Expr::Between(_, start, _), results)) = steps.first_mut() {
            start.take_if(|_| takes_beyond(first, -1.0, results));
        }
        if let Some((Expr::Between(_, _, end), results)) = steps.last_mut() {
            end.take_if(|_| takes_beyond(last, 1.0, results));
        }
        let if_null = with(Scalar::Null)?;
        Ok(if steps.iter().all(|(_, it)| *it == if_null) {
            if_null
        } else {
            Tree::Split(column, steps, if_null.into())
        })
    }

    fn result(&self, values: &[Scalar]) -> Result<Tree<'a>> {
        let (result, each) = ((self.function)(values), self.read.columns.iter().zip(values));
        self.budget.spend(self.read.unpaid.take() / BYTES_PER_UNIT, self.sql)?;
        match result {
            // The schema allows no such row.
            Scalar::Error if each.clone().any(|(column, it)| *it == Scalar::Null && !column.optional) => {
                Ok(Tree::Result(Scalar::Null))
            }
            Scalar::Error => {
                let each: Vec<_> = each
                    .map(|(column, it)| {
                        format!(" if {} is {}", column.name, it.text().unwrap_or("NULL".into()))
                    })
                    .collect();
                let hint =
                    "look for a division by zero, a missing argument, or a name where a number belongs";
                Err(refusal(self.sql, &format!("cannot be worked out{}", each.join(" and")), hint))
            }
            result => Ok(Tree::Result(result)),
        }
    }
}

impl Tree<'_> {
    fn results(&self) -> Vec<&Scalar> {
        match self {
            Self::Result(result) => vec![result],
            Self::Split(_, steps, if_null) => {
                steps.iter().map(|(_, it)| it).chain([&**if_null]).flat_map(Self::results).collect()
            }
        }
    }

    /// Phones have whole numbers and names. Fractions become names, such as `0.5`, which can only be grouped by.
    fn typed(&self, sql: &Sql) -> Result<Typed> {
        let mut results = self.results();
        results.retain(|it| **it != Scalar::Null);
        let mut numbers: Vec<_> = results.iter().filter_map(|it| it.number()).collect();
        numbers.sort_by(f64::total_cmp);
        if results.is_empty() {
            return Err(refusal(sql, "is always NULL", "leave it out"));
        }
        if !numbers.is_empty() && numbers.len() < results.len() {
            return Err(refusal(
                sql,
                "gives both names and numbers",
                "make them all names with CAST(... AS STRING)",
            ));
        }
        if numbers.iter().any(|it| it.abs() >= EXACT) {
            return Err(refusal(sql, "is too large", "do the arithmetic on the aggregate"));
        }
        if let Some((from, to)) = numbers.first().zip(numbers.last())
            && numbers.iter().all(|it| it.fract() == 0.0)
        {
            let (from, to) = (*from as i64, *to as i64);
            let expr = self.expr(&|it| Some(Value::Integer(it.number()? as i64)), &Value::Integer(to + 1));
            return Ok(Typed::new(expr, Values::Range { from, to }));
        }
        let fractions: Vec<_> = numbers.into_iter().map(Scalar::Number).collect();
        let mut names = Vec::new();
        for name in fractions.iter().chain(results).filter_map(Scalar::text) {
            names.extend((!names.contains(&name)).then_some(name));
        }
        let expr = self.expr(&|it| it.text().map(Value::Name), &Value::Name(LATER.into()));
        Typed { expr, values: Values::Names(names), is_fraction: !fractions.is_empty() }.sortable(sql)
    }

    /// A name that the schema gains `later` has no cohort of its own, as if the column were grouped by itself.
    fn expr(&self, value: &dyn Fn(&Scalar) -> Option<Value>, later: &Value) -> Expr {
        let (column, steps, if_null) = match self {
            Self::Result(result) => return value(result).map_or_else(null, Expr::Value),
            Self::Split(column, steps, if_null) => (column, steps, &**if_null),
        };
        let mut cases =
            Vec::from_iter(steps.iter().map(|(test, it)| (written(test, column), it.expr(value, later))));
        let (read, (first, last)) = (Expr::column(&column.name), column.values.ends());
        let goes_beyond = |(test, _): &(Expr, Self)| matches!(test, Expr::Between(_, low, high) if low.iter().chain(high).any(|end| !(first..=last).contains(end)));
        // Whoever reads a logged job takes a table in the usual form to have the values of its range, and no others.
        let is_usual = !steps.iter().any(goes_beyond);
        cases.extend(is_usual.then(|| (is_known(read.clone(), &column.values), Expr::Value(later.clone()))));
        let is_null = is_usual && *if_null == Self::Result(Scalar::Null);
        cases.push((Expr::ONE, if is_null { read } else { if_null.expr(value, later) }));
        Expr::Case(cases)
    }
}

/// The `test` of a step, in a form for which phones do not skip the job.
fn written(test: &Expr, column: &Column) -> Expr {
    match test {
        Expr::Between(read, low, high) => between(read, column.values.ends(), *low, *high),
        test => test.clone(),
    }
}

impl Typed {
    /// Refuses fractions whose names, which are sorted as text, would be in another order than their numbers.
    pub fn sortable(self, sql: &Sql) -> Result<Self> {
        let (true, Values::Names(names)) = (self.is_fraction, &self.values) else { return Ok(self) };
        match BTreeSet::from_iter(names).iter().map(|name| name.parse::<f64>().ok()).is_sorted() {
            true => Ok(self),
            false => Err(refusal(sql, "is not a whole number", "round it with FLOOR, or divide with DIV")),
        }
    }
}

fn refusal(sql: &Sql, why: &str, hint: &str) -> SqlError {
    SqlError::new(sql.span(), format!("{sql} {why}"), hint)
}
