//! From an expression over aggregates to a [`Term`], and the aggregates that it needs.

use question::{Expr, Operation, Term};
use sqlparser::ast::{
    Expr as Sql, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, Spanned, Value,
};

use crate::{
    Values,
    aggregate::{Aggregate, Wanted, default_name, has_settings, is_aggregate},
    budget::NODE,
    coalesce::coalesce,
    error::{Result, SqlError},
    expression::{Table, is_named},
    nulls::may_be_null,
    parse::{call, decimal, integer, unsupported},
    select::{Role, Selection},
    syntax::{applied, bare, is_null, nodes, truth, unnamed},
    tabulate::NO_DECIMALS,
};

const HINT: &str = "on aggregates use +, -, *, /, SAFE_DIVIDE, DIV, ROUND, TRUNC, FLOOR, CEIL, ABS, SQRT, LN, LEAST, \
                    GREATEST, CAST, NULLIF, IF, CASE and tests";
/// Of operations inside each other, and of the operands of one. It bounds the stack that a term takes.
const MAX_DEPTH: usize = 32;

/// Makes terms in which the count numbered `1 + n` stands for the `n`th of `aggregates`.
pub(crate) struct Terms<'a> {
    table: Table<'a>,
    selection: &'a Selection<'a>,
    pub aggregates: Vec<Wanted>,
    /// The items whose terms are being made, outermost first. In a clause there may be none.
    open: Vec<usize>,
    is_in_clause: bool,
    depth: usize,
    /// How many sums have been met so far whose values may all be NULL.
    sums_of_optional: usize,
}

impl<'a> Terms<'a> {
    pub fn new(table: Table<'a>, selection: &'a Selection<'a>) -> Self {
        Self {
            table,
            selection,
            aggregates: Vec::new(),
            open: Vec::new(),
            is_in_clause: false,
            depth: 0,
            sums_of_optional: 0,
        }
    }

    /// Adds the selected item at this place. It has no term if it is just an aggregate.
    pub fn select(&mut self, at: usize) -> Result<Option<Term>> {
        let (before, item) = (self.aggregates.len(), &self.selection.items[at]);
        let term = self.inside(at)?;
        if term != Term::Count(1 + before) {
            return Ok(Some(term));
        }
        let only = &mut self.aggregates[before];
        (only.name, only.at, only.is_selected) = (self.selection.names[at].clone(), item.at(), true);
        Ok(None)
    }

    /// For `HAVING` or `ORDER BY`, once all items are added.
    pub fn clause(&mut self, sql: &Sql) -> Result<Term> {
        self.is_in_clause = true;
        self.term(sql)
    }

    fn inside(&mut self, item: usize) -> Result<Term> {
        if self.selection.roles[item] == Role::Uploads {
            return Ok(Term::Count(0));
        }
        self.open.push(item);
        let term = self.term(&self.selection.items[item].expression);
        self.open.pop();
        term
    }

    fn term(&mut self, sql: &Sql) -> Result<Term> {
        self.table.budget.visit(sql)?;
        if self.depth == MAX_DEPTH {
            return Err(SqlError::new(
                sql.span(),
                "this has too many operations",
                "work it out from the release",
            ));
        }
        self.depth += 1;
        let term = self.outermost(sql);
        self.depth -= 1;
        term
    }

    fn outermost(&mut self, sql: &Sql) -> Result<Term> {
        if let Some(number) = decimal(sql).or(truth(sql).map(f64::from)) {
            return Ok(Term::Number(number));
        }
        if is_null(sql) {
            return Ok(Term::Null);
        }
        if let Some(item) = self.item_meant_by(sql) {
            return self.inside(item);
        }
        if Selection::is_uploads(sql) {
            return self.uploads(sql);
        }
        if let Sql::Function(function) = sql {
            if is_aggregate(sql) {
                return self.aggregate(sql, function);
            }
            call(function)?;
        }
        let is_name = |it: &&Sql| matches!(it, Sql::Identifier(_) | Sql::CompoundIdentifier(_));
        if is_name(&sql) || nodes(sql).iter().any(is_name) && !self.selection.is_of_aggregates(sql) {
            return match self.selection.label(sql, self.table)? {
                (expr, Values::Range { .. }) => Ok(Term::Label(expr)),
                _ => Err(SqlError::new(
                    sql.span(),
                    format!("{sql} is not a whole number"),
                    "compare it with a value",
                )),
            };
        }
        match applied(sql) {
            Some((name, operands)) if operands.len() <= MAX_DEPTH => self.operation(sql, &name, &operands),
            _ => Err(unsupported(sql, HINT)),
        }
    }

    /// The aggregated item that `sql` is the name of, or the `COUNT(*) AS uploads` that it repeats.
    fn item_meant_by(&self, sql: &Sql) -> Option<usize> {
        let Selection { items, roles, .. } = self.selection;
        let repeated =
            || (0..items.len()).find(|at| roles[*at] == Role::Uploads && items[*at].expression == *sql);
        self.selection.aggregate_named_by(sql).filter(|at| !self.open.contains(at)).or_else(repeated)
    }

    fn uploads(&self, sql: &Sql) -> Result<Term> {
        let is_drawn =
            self.table.is_sampled && self.selection.keys.iter().any(|it| self.table.varies(&it.value.expr));
        if is_drawn && !self.is_in_clause {
            let message =
                "uploads counts a phone only in the cohort that it draws, so it is not the cohort's phones";
            return Err(SqlError::new(sql.span(), message, "group only by columns of the phone"));
        }
        Ok(Term::Count(0))
    }

    fn operation(&mut self, sql: &Sql, name: &str, operands: &[&Sql]) -> Result<Term> {
        use Operation::*;
        if let Some(test) = name.strip_prefix("NOT ") {
            return Ok(Not.of([self.operation(sql, test, operands)?]));
        }
        match (name, operands) {
            ("/" | "SAFE_DIVIDE" | "IEEE_DIVIDE", [above, below]) => return self.quotient(sql, above, below),
            ("[]", [list, index]) => {
                return self.term(&quantile(list, index).ok_or_else(|| unsupported(sql, HINT))?);
            }
            ("ROUND" | "TRUNC", [_, places]) if integer(places).is_none() => {
                return Err(unsupported(places, "give a whole number of decimals"));
            }
            ("COALESCE" | "IFNULL", [inner, other]) if let Some(otherwise) = decimal(other) => {
                let before = self.sums_of_optional;
                let is_moot = otherwise == 0.0 && self.is_zero_with_its_sums(inner, 0);
                let inner = if is_moot { self.term(inner) } else { self.tested_for_null(inner) }?;
                self.sums_of_optional = before;
                // Each part is repeated at most once for each operation that it is inside.
                inner.nodes().into_iter().try_for_each(|part| self.pay_for_copy(part, sql))?;
                return Ok(coalesce(inner, otherwise, self.selection.rollup));
            }
            ("IS NULL", [inner]) => return Ok(IsNull.of([self.tested_for_null(inner)?])),
            // Noise moves an aggregate far more than rounding does.
            ("CAST AS NUMERIC", [inner]) => return self.term(inner),
            ("()" | "+" | "-" | "*", _) => {}
            _ if !self.selection.is_of_aggregates(sql) && has_any(sql, &["CAST AS NUMERIC"]) => {
                return Err(SqlError::new(sql.span(), format!("{sql} would not be exact"), NO_DECIMALS));
            }
            _ => {}
        }
        let terms = operands.iter().map(|it| self.term(it)).collect::<Result<Vec<_>>>()?;
        let both = |operation: Operation, a: &Term, b: &Term| operation.of([a.clone(), b.clone()]);
        let chain = |operation: Operation, first: Term, rest: Vec<Term>| {
            rest.into_iter().fold(first, |a, b| operation.of([a, b]))
        };
        let whole = &Term::Number(0.0);
        Ok(match (name, &terms[..]) {
            ("()" | "+" | "CAST AS FLOAT64", [a]) => a.clone(),
            ("-", [a]) => both(Subtract, whole, a),
            ("+", [a, b]) => both(Add, a, b),
            ("-", [a, b]) => both(Subtract, a, b),
            ("*", [a, Term::Number(1.0)] | [Term::Number(1.0), a]) => a.clone(),
            ("*", [a, b]) => both(Multiply, a, b),
            ("DIV", [a, b]) => both(Trunc, &both(Divide, a, b), whole),
            ("ROUND" | "CAST AS INT64", [a]) => both(Round, a, whole),
            ("ROUND", [a, places]) => both(Round, a, places),
            ("TRUNC", [a]) => both(Trunc, a, whole),
            ("TRUNC", [a, places]) => both(Trunc, a, places),
            ("FLOOR", [_]) => Floor.of(terms),
            ("CEIL" | "CEILING", [_]) => Ceil.of(terms),
            ("ABS", [_]) => Abs.of(terms),
            ("SQRT", [_]) => Sqrt.of(terms),
            ("LN" | "LOG", [_]) => Ln.of(terms),
            ("LEAST", [a, rest @ ..]) => chain(Least, a.clone(), rest.into()),
            ("GREATEST", [a, rest @ ..]) => chain(Greatest, a.clone(), rest.into()),
            ("<", [a, b]) | (">", [b, a]) => both(Less, a, b),
            ("<=", [a, b]) | (">=", [b, a]) => both(AtMost, a, b),
            ("=", [a, b]) => both(Equal, a, b),
            ("<>", [a, b]) => Not.of([both(Equal, a, b)]),
            ("NOT", [_]) => Not.of(terms),
            ("AND", [_, _]) => And.of(terms),
            ("OR", [_, _]) => Or.of(terms),
            ("IF", [_, _, _]) | ("CASE", _) => {
                let (whens, otherwise) = terms.as_chunks();
                let otherwise = otherwise.first().cloned().unwrap_or(Term::Null);
                whens
                    .iter()
                    .cloned()
                    .rfold(otherwise, |otherwise, [test, then]| If.of([test, then, otherwise]))
            }
            // These repeat their first operand.
            (_, [a, rest @ ..]) => {
                rest.iter().try_for_each(|_| self.pay_for_copy(a, sql))?;
                match (name, rest) {
                    ("BETWEEN", [low, high]) => And.of([both(AtMost, low, a), both(AtMost, a, high)]),
                    ("IN", [b, more @ ..]) => {
                        chain(Or, both(Equal, a, b), more.iter().map(|b| both(Equal, a, b)).collect())
                    }
                    ("NULLIF", [b]) => If.of([both(Equal, a, b), Term::Null, a.clone()]),
                    _ => return Err(unsupported(sql, HINT)),
                }
            }
            _ => return Err(unsupported(sql, HINT)),
        })
    }

    fn pay_for_copy(&self, term: &Term, sql: &Sql) -> Result<()> {
        term.nodes().into_iter().try_for_each(|node| match node {
            Term::Label(expr) => self.table.budget.copy(expr, sql),
            _ => self.table.budget.spend(NODE, sql),
        })
    }

    /// The term of `sql`, unless it has a sum that SQL would make NULL for want of values. A counter is 0 then.
    fn tested_for_null(&mut self, sql: &Sql) -> Result<Term> {
        let (before, term) = (self.sums_of_optional, self.term(sql)?);
        let hint = "test COUNT of the same values";
        (self.sums_of_optional == before)
            .then_some(term)
            .ok_or_else(|| SqlError::new(sql.span(), "a SUM of no values is 0 here, and not NULL", hint))
    }

    /// Whether `sql` only scales its aggregates, so that a sum of no values makes it 0.
    fn is_zero_with_its_sums(&self, sql: &Sql, depth: usize) -> bool {
        let holds = |inner: &Sql| {
            depth < MAX_DEPTH
                && self.table.budget.visit(inner).is_ok()
                && self.is_zero_with_its_sums(inner, depth + 1)
        };
        if let Some(item) = self.item_meant_by(sql) {
            return holds(&self.selection.items[item].expression);
        }
        let Some((name, operands)) = applied(sql).filter(|_| !is_aggregate(sql)) else { return true };
        match name.as_str() {
            "/" | "SAFE_DIVIDE" | "DIV" => operands.into_iter().take(1).all(holds),
            "*" | "()" | "ROUND" | "TRUNC" | "FLOOR" | "CEIL" | "ABS" | "NULLIF" => {
                operands.into_iter().all(holds)
            }
            _ => name.starts_with("CAST") && operands.into_iter().all(holds),
        }
    }

    /// A quotient of two counts is a rate, whose sides count the same rows, even if it is written `100 * a / NULLIF(b, 0)`.
    fn quotient(&mut self, sql: &Sql, above: &Sql, below: &Sql) -> Result<Term> {
        let (mut factors, mut divisors) = (Vec::new(), Vec::new());
        let sides =
            self.count_in(above, &mut factors, false, 0).zip(self.count_in(below, &mut divisors, true, 0));
        let Some((top, bottom)) = sides else {
            return Ok(Operation::Divide.of([self.term(above)?, self.term(below)?]));
        };
        self.sums_of_optional +=
            usize::from(self.is_sum_of_optional(top) && !has_any(above, &["COALESCE", "IFNULL"]));
        let rate = self.want(self.table.ratio(top, bottom)?, "rate".into(), sql);
        let steps = [(Operation::Multiply, factors), (Operation::Divide, divisors)];
        let steps = steps.into_iter().flat_map(|(step, all)| all.into_iter().map(move |by| (step, by)));
        Ok(steps
            .filter(|(_, by)| *by != 1.0)
            .fold(rate, |term, (step, by)| step.of([term, Term::Number(by)])))
    }

    /// The call of one count, if `sql` is that times some `factors`.
    fn count_in<'s>(
        &self,
        sql: &'s Sql,
        factors: &mut Vec<f64>,
        is_divisor: bool,
        depth: usize,
    ) -> Option<&'s Sql>
    where
        'a: 's,
    {
        if is_aggregate(sql) {
            return self.table.is_one_count(sql).then_some(sql);
        }
        let inner = match self.item_meant_by(sql) {
            Some(item) => &self.selection.items[item].expression,
            None => match applied(sql).as_ref().map(|(name, operands)| (name.as_str(), &operands[..]))? {
                ("()" | "CAST AS FLOAT64" | "CAST AS NUMERIC", [inner]) => *inner,
                ("COALESCE" | "IFNULL", [inner, other]) if decimal(other) == Some(0.0) => *inner,
                ("COALESCE" | "IFNULL", [inner, other])
                    if decimal(other).is_some() && is_aggregate(inner) && !self.is_sum_of_optional(inner) =>
                {
                    *inner
                }
                ("NULLIF", [inner, zero]) if is_divisor && decimal(zero) == Some(0.0) => *inner,
                ("*", [inner, factor] | [factor, inner]) if decimal(factor).is_some() => {
                    factors.extend(decimal(factor));
                    *inner
                }
                _ => return None,
            },
        };
        self.count_in(inner, factors, is_divisor, Some(depth + 1).filter(|it| *it < MAX_DEPTH)?)
    }

    fn aggregate(&mut self, sql: &Sql, function: &Function) -> Result<Term> {
        let name = default_name(sql).unwrap_or_default();
        self.sums_of_optional += usize::from(self.is_sum_of_optional(sql));
        let parts = match self.table.aggregate(function) {
            Ok(parts) => parts,
            Err(refusal) => {
                let outside = linear(function).filter(|_| !has_settings(sql));
                return outside.and_then(|it| self.term(&it).ok()).ok_or(refusal);
            }
        };
        // A clause that leaves out a selected count's bounds means that count, and not a second one that takes budget.
        if let [(Aggregate::Count(count), 1)] = &parts[..]
            && self.is_in_clause
            && !has_settings(sql)
        {
            let is_it = |it: &Wanted| {
                it.is_selected && matches!(&it.aggregate, Aggregate::Count(it) if it.adds == count.adds)
            };
            if let Some(at) = self.aggregates.iter().position(is_it) {
                return Ok(Term::Count(1 + at));
            }
            if count.is_plain() && self.selection.roles.contains(&Role::Uploads) {
                return Ok(Term::Count(0));
            }
        }
        let mut sum = None;
        for (part, weight) in parts {
            let mut term = self.want(part, name.clone(), sql);
            if weight.unsigned_abs() != 1 {
                term = Operation::Multiply.of([Term::Number(weight.unsigned_abs() as f64), term]);
            }
            sum = Some(match (sum, weight < 0) {
                (None, false) => term,
                (Some(sum), false) => Operation::Add.of([sum, term]),
                (sum, true) => Operation::Subtract.of([sum.unwrap_or(Term::Number(0.0)), term]),
            });
        }
        Ok(sum.unwrap_or(Term::Null))
    }

    fn is_sum_of_optional(&self, sql: &Sql) -> bool {
        let Sql::Function(function) = sql else { return false };
        let is_optional =
            |name: &str| self.table.schema.columns(self.table.name).any(|it| it.name == name && it.optional);
        let summed =
            call(function).ok().filter(|_| is_named(function, &["SUM"])).and_then(|it| unnamed(it.first()?));
        summed.is_some_and(|it| self.table.value(it).is_ok_and(|it| may_be_null(&it.expr, &is_optional)))
    }

    fn want(&mut self, aggregate: Aggregate, name: String, sql: &Sql) -> Term {
        let name =
            self.open.first().map_or(name.clone(), |item| format!("{}_{name}", self.selection.names[*item]));
        self.aggregates.push(Wanted { name, aggregate, at: sql.span(), is_selected: false });
        Term::Count(self.aggregates.len())
    }
}

/// Whether `sql` has any of these `operations`, at any depth.
fn has_any(sql: &Sql, operations: &[&str]) -> bool {
    nodes(sql).into_iter().filter_map(applied).any(|(name, _)| operations.contains(&name.as_str()))
}

/// `term`, with what each aggregate has become in place of its number.
pub(crate) fn resolved(term: Term, aggregates: &[Term]) -> Term {
    match term {
        Term::Count(at @ 1..) => aggregates[at - 1].clone(),
        Term::Apply(operation, operands) => {
            operation.of(operands.into_iter().map(|it| resolved(it, aggregates)).collect::<Vec<_>>())
        }
        other => other,
    }
}

/// `expr`, with a column in place of each part that `name` gives one for. `None` if it reads any other column.
pub(crate) fn in_terms_of(expr: &Expr, name: &dyn Fn(&Expr) -> Option<String>) -> Option<Expr> {
    if let Some(name) = name(expr) {
        return Some(Expr::Column(name));
    }
    let mut copy = expr.clone();
    let inner: Vec<&mut Expr> = match &mut copy {
        Expr::Column(_) => return None,
        Expr::Value(_) => Vec::new(),
        Expr::In(it, _)
        | Expr::Between(it, ..)
        | Expr::Not(it)
        | Expr::Clamp(it, ..)
        | Expr::First(_, it) => vec![it],
        Expr::Less(left, right) => vec![left, right],
        Expr::And(all) | Expr::Or(all) => all.iter_mut().collect(),
        Expr::Case(cases) => cases.iter_mut().flat_map(|(test, result)| [test, result]).collect(),
    };
    for part in inner {
        *part = in_terms_of(part, name)?;
    }
    Some(copy)
}

/// Phones add up only whole numbers of a modest range, so `AVG(x / 1000)` is worked out as `AVG(x) / 1000`.
fn linear(function: &Function) -> Option<Sql> {
    let whole = Sql::Function(function.clone());
    let (name, arguments) =
        applied(&whole).filter(|_| is_named(function, &["SUM", "AVG", "PERCENTILE_CONT"]))?;
    let (first, rest) = arguments.split_first()?;
    let of = |name: &str, inner: &Sql| {
        Box::new(calling(function, name, [inner].iter().chain(rest).copied().cloned()))
    };
    let Sql::BinaryOp { left, op, right } = bare(first) else { return None };
    let (inner, constant) = if decimal(right).is_some() { (left, right) } else { (right, left) };
    let (by, is_first) = (decimal(constant)?, std::ptr::eq(inner, left));
    let (sign, mut constant) = (op.to_string(), constant.clone());
    let keeps_order = match (sign.as_str(), is_first) {
        ("*", _) | ("/", true) => by > 0.0,
        ("+", _) | ("-", true) => true,
        ("-", false) => false,
        _ => return None,
    };
    if name == "SUM" && matches!(sign.as_str(), "+" | "-") {
        let op = sqlparser::ast::BinaryOperator::Multiply;
        constant = Sql::BinaryOp { left: constant, op, right: of("COUNT", inner) }.into();
    }
    let (left, right) = if is_first { (of(&name, inner), constant) } else { (constant, of(&name, inner)) };
    (keeps_order || name != "PERCENTILE_CONT").then(|| Sql::BinaryOp { left, op: op.clone(), right })
}

/// `APPROX_QUANTILES(x, 100)[OFFSET(50)]` is `PERCENTILE_CONT(x, 0.5)`.
fn quantile(list: &Sql, index: &Sql) -> Option<Sql> {
    let Sql::Function(function) = list else { return None };
    let (_, arguments) = applied(list).filter(|(name, _)| name == "APPROX_QUANTILES")?;
    let [value, parts] = arguments[..] else { return None };
    let place = match applied(index)
        .as_ref()
        .map(|(name, operands)| (name.trim_start_matches("SAFE_"), &operands[..]))
    {
        Some(("OFFSET", [place])) => integer(place)?,
        Some(("ORDINAL", [place])) => integer(place)?.checked_sub(1)?,
        _ => integer(index)?,
    };
    let share = Value::Number((place as f64 / integer(parts)? as f64).to_string(), false);
    Some(calling(function, "PERCENTILE_CONT", [value.clone(), Sql::Value(share.with_span(index.span()))]))
}

/// A call of `name`, at the place of `like` in the text.
fn calling(like: &Function, name: &str, arguments: impl IntoIterator<Item = Sql>) -> Sql {
    let mut function =
        Function { name: ObjectName::from(vec![Ident::with_span(like.name.span(), name)]), ..like.clone() };
    if let FunctionArguments::List(list) = &mut function.args {
        list.args = arguments.into_iter().map(|it| FunctionArg::Unnamed(FunctionArgExpr::Expr(it))).collect();
    }
    Sql::Function(function)
}
