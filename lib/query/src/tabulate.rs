//! Expressions that phones cannot evaluate, such as `DIV(confidence, 100)` and `region LIKE 'B%'`.
//!
//! A column has few values, so the compiler works out the result for each, and phones get a `CASE`.

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use question::{Expr, Value};
use sqlparser::ast::{BinaryOperator, Expr as Sql, Spanned};

use crate::{
    Column, Values,
    aggregate::is_aggregate,
    budget::Budget,
    error::{Result, SqlError},
    expression::{Table, Typed, is_known, is_literal, null},
    parse::{call, decimal, text, unsupported},
    revision::Rules,
    scalar::{self, EXACT, Scalar},
    syntax::{applied, is_null, truth},
};

const HINT: &str = "docs/jobs.md lists the functions that a job may use";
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
    /// A test of the column for each set of its values that have the same results, and then the results if it is NULL.
    Split(&'a Column, Vec<(Expr, Tree<'a>)>, Box<Tree<'a>>),
}

/// Which result an integer gets that is beyond its column's range. An app can record one.
#[derive(Clone, Copy)]
enum Beyond {
    NearestEnd,
    /// The same, but only if the expression stays as it is out there, as the last bucket of `RANGE_BUCKET` does. That of `DIV`
    /// would mislabel the row.
    IfAlike,
    /// None of the others.
    Nothing,
}

/// An expression that is being worked out.
struct Tabulation<'a, 's> {
    sql: &'s Sql,
    columns: Vec<&'a Column>,
    /// Of a value for each of those.
    function: scalar::Function,
    /// The [work](scalar::work) that it has done and not yet paid for.
    unpaid: Rc<Cell<usize>>,
    budget: &'a Budget,
    beyond: Beyond,
}

impl<'a> Table<'a> {
    pub fn tabulated(self, sql: &Sql) -> Result<Typed> {
        self.tree(sql, self.makes_labels)?.typed(sql)
    }

    pub fn tabulated_test(self, sql: &Sql) -> Result<Expr> {
        let tree = self.tree(sql, false)?;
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
            Tree::Split(_, steps, if_null)
                if *if_null == Tree::Result(Scalar::Null)
                    && steps.iter().all(|(_, it)| matches!(it, Tree::Result(Scalar::Bool(_)))) =>
            {
                let passing = steps.into_iter().filter(|(_, it)| *it == Tree::Result(Scalar::Bool(true)));
                let mut tests: Vec<_> = passing.map(|(test, _)| test).collect();
                Ok(if tests.len() == 1 { tests.remove(0) } else { Expr::Or(tests) })
            }
            tree => Ok(tree.typed(sql)?.expr.between(Some(1), Some(1))),
        }
    }

    fn tree(self, sql: &Sql, is_label: bool) -> Result<Tree<'a>> {
        let (mut columns, unpaid) = (Vec::new(), Rc::default());
        let function = self.function(sql, &mut columns, &unpaid)?;
        let size = |more| {
            columns.iter().fold(1, |size: u64, it| size.saturating_mul(it.values.size().saturating_add(more)))
        };
        let is_huge = |column: &&Column| {
            <[_; 2]>::from(column.values.ends()).iter().any(|end| (*end as f64).abs() >= EXACT)
        };
        if size(0) > MAX_VALUES || columns.iter().any(is_huge) {
            return Err(refusal(sql, "is of a column with too many values", "write the buckets with CASE"));
        }
        self.budget.spend((size(1) as usize).saturating_mul(sql.to_string().len()) / BYTES_PER_UNIT, sql)?;
        let beyond = match (self.rules, is_label) {
            (Rules::Present, false) => Beyond::NearestEnd,
            (Rules::Present, true) if columns.len() == 1 => Beyond::IfAlike,
            _ => Beyond::Nothing,
        };
        self.tabulated.borrow_mut().extend(columns.iter().map(|it| it.name.clone()));
        Tabulation { sql, columns, function, unpaid, budget: self.budget, beyond }.tree(&mut Vec::new())
    }

    /// Adds those that `sql` reads to `columns`.
    fn function(
        self,
        sql: &Sql,
        columns: &mut Vec<&'a Column>,
        unpaid: &Rc<Cell<usize>>,
    ) -> Result<scalar::Function> {
        self.budget.visit(sql)?;
        let literal = (decimal(sql).map(Scalar::Number).or(truth(sql).map(Scalar::Bool)))
            .or(text(sql).map(|it| Scalar::Text(it.into())))
            .or(is_null(sql).then_some(Scalar::Null));
        if let Some(literal) = literal {
            return Ok(Box::new(move |_| literal.clone()));
        }
        if let Some((table, meant)) = self.alias_for(sql) {
            return table.function(meant, columns, unpaid);
        }
        if let Some(column) = self.column_named_by(sql)? {
            if column.values == Values::Domains {
                let hint = "nobody lists the domains, so compare it only with =, <> or IN";
                return Err(refusal(sql, "cannot be used in a function or a pattern", hint));
            }
            let at = columns.iter().position(|it| it.name == column.name).unwrap_or(columns.len());
            columns.extend((at == columns.len()).then_some(column));
            return Ok(Box::new(move |values| values[at].clone()));
        }
        if is_aggregate(sql) {
            return Err(unsupported(sql, "this is about one row; test an aggregate in HAVING"));
        }
        if let Sql::Function(function) = sql {
            call(function)?;
        }
        let (name, operands) =
            applied(sql).filter(|(_, it)| !it.is_empty()).ok_or_else(|| unsupported(sql, HINT))?;
        let hint = if name == "CAST AS NUMERIC" { NO_DECIMALS } else { HINT };
        let operation = scalar::function(&name).ok_or_else(|| unsupported(sql, hint))?;
        self.check_spelling(&name, &operands)?;
        let owed = unpaid.clone();
        let operation = move |operands: &[Scalar]| {
            owed.update(|owed| owed + scalar::work(&name, operands));
            operation(operands)
        };
        let operands =
            operands.into_iter().map(|it| self.function(it, columns, unpaid)).collect::<Result<Vec<_>>>()?;
        Ok(Box::new(move |values| match &operands[..] {
            [a] => operation(&[a(values)]),
            [a, b] => operation(&[a(values), b(values)]),
            all => operation(&all.iter().map(|it| it(values)).collect::<Vec<_>>()),
        }))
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
    /// The results when the first few columns have these `values`.
    fn tree(&self, values: &mut Vec<Scalar>) -> Result<Tree<'a>> {
        let Some(&column) = self.columns.get(values.len()) else { return self.result(values) };
        let mut with = |value| {
            values.push(value);
            let tree = self.tree(values);
            values.pop();
            tree
        };
        let (read, (first, last)) = (Expr::column(&column.name), column.values.ends());
        let (mut steps, mut results) = (Vec::<(Expr, Tree<'a>)>::new(), 0);
        for at in first..=last {
            let name =
                if let Values::Names(names) = &column.values { Some(&names[at as usize]) } else { None };
            let tree = with(name.map_or(Scalar::Number(at as f64), |it| Scalar::Text(it.clone())))?;
            // Names with the same results share a list, and numbers a range.
            let mut candidates = steps.iter_mut().rev().take(if name.is_some() { usize::MAX } else { 1 });
            match (candidates.find(|(_, known)| *known == tree), name) {
                (Some((Expr::In(_, names), _)), Some(name)) => names.push(Value::Name(name.clone())),
                (Some((Expr::Between(_, _, end), _)), _) => *end = Some(at),
                _ => {
                    results += tree.results().len();
                    let test = name.map(|it| read.clone().is_one_of(&[it]));
                    steps.push((test.unwrap_or_else(|| read.clone().between(Some(at), Some(at))), tree));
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
            Beyond::NearestEnd => true,
            Beyond::IfAlike => (0..40).all(|power| {
                with(Scalar::Number(end as f64 + sign * 2f64.powi(power))).is_ok_and(|it| it == *results)
            }),
            Beyond::Nothing => false,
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
        let (result, each) = ((self.function)(values), self.columns.iter().zip(values));
        self.budget.spend(self.unpaid.take() / BYTES_PER_UNIT, self.sql)?;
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

    /// A value that the schema gains `later` is in no cohort, as if the column were grouped by itself.
    fn expr(&self, value: &dyn Fn(&Scalar) -> Option<Value>, later: &Value) -> Expr {
        let (column, steps, if_null) = match self {
            Self::Result(result) => return value(result).map_or_else(null, Expr::Value),
            Self::Split(column, steps, if_null) => (column, steps, &**if_null),
        };
        let read = Expr::column(&column.name);
        let others = [
            (is_known(read.clone(), &column.values), Expr::Value(later.clone())),
            (
                Expr::ONE,
                if *if_null == Self::Result(Scalar::Null) { read } else { if_null.expr(value, later) },
            ),
        ];
        Expr::Case(
            steps.iter().map(|(test, it)| (test.clone(), it.expr(value, later))).chain(others).collect(),
        )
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
