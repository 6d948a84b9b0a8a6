//! From aggregate functions to what they count.
//!
//! Aggregators only add up counters. `COUNT`, `COUNTIF` and `SUM` are each one. A rate, an average or a percentile is a
//! *measure*: a few counters, and a formula that a front applies to their noisy totals.

use question::{CHECK_INS, Expr};
use sqlparser::{
    ast::{Expr as Sql, Function, FunctionArg, FunctionArgExpr, Spanned},
    tokenizer::Span,
};

use crate::{
    Values,
    error::{Result, SqlError, suggest},
    expression::{Table, Typed, is_named},
    nulls::may_be_null,
    options,
    parse::{call, decimal, number, unsupported},
    syntax::nodes,
};

const PER_GROUP: &str = "contribution_bounds_per_group";
const PER_ROW: &str = "contribution_bounds_per_row";
const MAX_ROWS: &str = "max_rows_contributed";
const NOISE: &str = "noise";
const HINT: &str = "the aggregates are COUNT, COUNTIF, SUM, AVG and PERCENTILE_CONT";
/// BigQuery's, so that those which a job cannot have are refused by name.
const AGGREGATES: [&str; 22] = [
    "COUNT",
    "COUNTIF",
    "SUM",
    "AVG",
    "PERCENTILE_CONT",
    "APPROX_QUANTILES",
    "PERCENTILE_DISC",
    "MIN",
    "MAX",
    "ANY_VALUE",
    "APPROX_COUNT_DISTINCT",
    "APPROX_TOP_COUNT",
    "ARRAY_AGG",
    "STRING_AGG",
    "LOGICAL_AND",
    "LOGICAL_OR",
    "STDDEV",
    "STDDEV_POP",
    "STDDEV_SAMP",
    "VARIANCE",
    "VAR_POP",
    "CORR",
];

/// How many of a phone's rows count in one cohort each day, unless the job says otherwise.
const DEFAULT_ROWS: u32 = 3;
pub(crate) const MAX_CAP: u32 = u16::MAX as u32;
/// The same for a counter with a unit. Its noise and its totals then still fit in 64 bits.
const MAX_IN_UNITS: u64 = 1 << 43;
const LEAVE_BOUNDS_OUT: &str = "leave out the job's bounds, noise and max_groups_contributed; phones then send such sums in larger units";

/// One counter.
#[derive(Clone, PartialEq)]
pub(crate) struct Count {
    /// What a row adds.
    pub adds: Expr,
    /// The most that one upload adds to one cohort.
    pub cap: u64,
    /// The standard deviation of its noise, if that is given.
    pub noise: Option<f64>,
    /// The most that `adds` can be.
    pub most_per_row: i64,
}

/// An aggregate that a job needs.
pub(crate) struct Wanted {
    /// If it is not selected, this is only a suggestion.
    pub name: String,
    pub aggregate: Aggregate,
    pub at: Span,
    /// Otherwise it is an operand, or in a clause.
    pub is_selected: bool,
}

/// What one aggregate asks for.
pub(crate) enum Aggregate {
    Count(Count),
    Ratio { numerator: Count, denominator: Count, offset: i64, most_per_row: Option<u32> },
    Percentile { quantile: f64, histogram: Histogram },
}

/// The values of `of` in a cohort's first `rows` rows, from `low` to `high`.
#[derive(Clone, PartialEq)]
pub(crate) struct Histogram {
    pub of: Expr,
    /// The least and the most that `of` can be.
    pub ends: (i64, i64),
    pub low: i64,
    pub high: i64,
    pub rows: Option<u32>,
    pub noise: Option<f64>,
}

/// A call's arguments.
struct Arguments<'a> {
    function: &'a Function,
    unnamed: Vec<&'a FunctionArgExpr>,
    named: Vec<(String, &'a Sql, Span)>,
}

/// Whether `sql` is the call of an aggregate function.
pub(crate) fn is_aggregate(sql: &Sql) -> bool {
    matches!(sql, Sql::Function(function) if is_named(function, &AGGREGATES))
}

/// Whether any aggregate in `sql` gives bounds or noise.
pub(crate) fn has_settings(sql: &Sql) -> bool {
    let is_setting = |argument: &FunctionArg| !matches!(argument, FunctionArg::Unnamed(_));
    nodes(sql)
        .into_iter()
        .any(|it| matches!(it, Sql::Function(it) if call(it).unwrap_or_default().iter().any(is_setting)))
}

/// What an aggregate that has no alias is called, such as `count` or `avg_score`.
pub(crate) fn default_name(sql: &Sql) -> Option<String> {
    let Sql::Function(function) = sql else { return None };
    let name = function.name.to_string();
    let name = match call(function).ok()?.first()? {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(Sql::Identifier(column))) => {
            format!("{name}_{}", column.value)
        }
        _ => name,
    };
    Some(name.to_lowercase())
}

/// `name`, with as many underscores after it as it takes to be none of `taken`.
pub(crate) fn unused<'a>(mut name: String, taken: impl Iterator<Item = &'a String> + Clone) -> String {
    while taken.clone().any(|it| *it == name) {
        name.push('_');
    }
    name
}

impl Table<'_> {
    /// The aggregates that add up to `function`, each with its weight. Only a sum that may be negative has several.
    pub fn aggregate(self, function: &Function) -> Result<Vec<(Aggregate, i64)>> {
        let only = match function.name.to_string().to_uppercase().as_str() {
            "AVG" => self.average(function),
            "PERCENTILE_CONT" => self.percentile(function),
            "SUM" if let Some(parts) = self.signed_sum(function)? => return Ok(parts),
            _ => self.count(function).map(Aggregate::Count),
        };
        Ok(vec![(only?, 1)])
    }

    /// Whether `sql` is an aggregate that one counter holds.
    pub fn is_one_count(self, sql: &Sql) -> bool {
        matches!(sql, Sql::Function(function) if self.count(function).is_ok())
    }

    /// The positive values, less the negative ones. `None` if there can be none of those.
    fn signed_sum(self, function: &Function) -> Result<Option<Vec<(Aggregate, i64)>>> {
        let arguments = Arguments::of(function, &[PER_GROUP, NOISE])?;
        let (value, least @ ..0, most) = self.number(arguments.values::<1>("SUM(number)")?[0])? else {
            return Ok(None);
        };
        let Some((above, below)) = self.part(&value.expr, false).zip(self.part(&value.expr, true)) else {
            return self.shifted_sum(&arguments).map(Some);
        };
        let rows = i64::from(self.rows_by_default());
        let (low, high) = match arguments.bounds()? {
            None => (least.saturating_mul(rows), most.saturating_mul(rows)),
            Some((low, high, at)) if low >= 0 || high < most.clamp(0, 1) => {
                let hint = format!(
                    "write {PER_GROUP} => (-M, N), which bound its negative values and its positive ones"
                );
                return Err(SqlError::new(
                    at,
                    "these bounds cannot be used for a sum that may be negative",
                    hint,
                ));
            }
            Some((low, high, _)) if self.name == CHECK_INS => (low.max(least), high.min(most)),
            Some((low, high, _)) => (low, high),
        };
        let sides = [(above, high, most, 1), (below, low.saturating_neg(), least.saturating_neg(), -1)];
        let side = |(adds, cap, most_per_row, weight)| {
            let count =
                Count { adds, cap: self.cap(&arguments, cap)?, noise: arguments.noise()?, most_per_row };
            Ok((Aggregate::Count(count), weight))
        };
        sides.into_iter().filter(|(_, _, most, _)| *most > 0).map(side).collect::<Result<_>>().map(Some)
    }

    /// What the values are above the least that they can be, plus that for each row. It needs no list of them, and is noisier.
    fn shifted_sum(self, arguments: &Arguments<'_>) -> Result<Vec<(Aggregate, i64)>> {
        match (self.average(arguments.function), arguments.named.first()) {
            (_, Some((name, _, at))) => {
                let message = format!("a sum with so many negative values cannot take {name}");
                Err(SqlError::new(*at, message, "leave it out, or use AVG"))
            }
            (Ok(Aggregate::Ratio { numerator, denominator, offset, .. }), None) => {
                Ok(vec![(Aggregate::Count(numerator), 1), (Aggregate::Count(denominator), offset)])
            }
            (other, None) => other.map(|it| vec![(it, 1)]),
        }
    }

    fn count(self, function: &Function) -> Result<Count> {
        let name = function.name.to_string().to_uppercase();
        if !["COUNT", "COUNTIF", "SUM"].contains(&name.as_str()) {
            return Err(SqlError::new(function.name.span(), format!("{name} is not supported"), HINT));
        }
        let arguments = Arguments::of(function, &[PER_GROUP, NOISE])?;
        let (adds, most_per_row) = match name.as_str() {
            "COUNT" if matches!(arguments.unnamed[..], [FunctionArgExpr::Wildcard]) => (Expr::ONE, 1),
            "COUNT" => match arguments.values("COUNT(*), COUNT(value) or COUNTIF(test)")? {
                [constant] if decimal(constant).is_some() => (Expr::ONE, 1),
                [value] => (self.known(value)?, 1),
            },
            "COUNTIF" => (self.filter(arguments.values::<1>("COUNTIF(test)")?[0])?, 1),
            _ => {
                let [sql] = arguments.values("SUM(number)")?;
                match self.number(sql)? {
                    (value, 0.., high @ 1..) => (value.expr, high),
                    _ => {
                        let hint = "sum something that can be other than 0";
                        return Err(SqlError::new(sql.span(), format!("{sql} cannot be summed"), hint));
                    }
                }
            }
        };
        let rows = i64::from(self.rows_by_default());
        let cap = match arguments.bounds()? {
            // An upload is one row of check_ins, so a larger bound would only add noise.
            Some((0, cap @ 1.., _)) if self.name == CHECK_INS => cap.min(most_per_row),
            Some((0, cap @ 1.., _)) if cap <= MAX_CAP.into() => cap,
            Some((0, 1.., at)) => {
                let message = format!("a bound cannot be over {MAX_CAP}");
                return Err(SqlError::new(at, message, LEAVE_BOUNDS_OUT));
            }
            Some((.., at)) => {
                let hint = format!("write {PER_GROUP} => (0, N), with N from 1 to {MAX_CAP}");
                return Err(SqlError::new(at, "these bounds cannot be used", hint));
            }
            None => most_per_row.saturating_mul(rows),
        };
        Ok(Count { adds, cap: self.cap(&arguments, cap)?, noise: arguments.noise()?, most_per_row })
    }

    /// Of two aggregates that are each [one count](Self::is_one_count).
    pub fn ratio(self, numerator: &Sql, denominator: &Sql) -> Result<Aggregate> {
        let side = |sql: &Sql| match sql {
            Sql::Function(function) => self.budget.visit(sql).and_then(|()| self.count(function)),
            _ => Err(unsupported(sql, HINT)),
        };
        let (top, bottom) = (side(numerator)?, side(denominator)?);
        // Both sides must count the same rows, and those in full, or the bounds would cut one more than the other.
        let whole_rows = |count: &Count, sql: &Sql| match count.cap / count.most_per_row as u64 {
            0 => {
                let message = format!(
                    "one row can add {} to this sum, and its bounds would cut that",
                    count.most_per_row
                );
                let hint = match count.most_per_row > MAX_CAP.into() {
                    true => LEAVE_BOUNDS_OUT.into(),
                    false => format!("raise them to that, or use AVG with {PER_ROW}"),
                };
                Err(SqlError::new(sql.span(), message, hint))
            }
            rows => Ok(rows as u32),
        };
        let rows = whole_rows(&top, numerator)?.min(whole_rows(&bottom, denominator)?);
        let in_those_rows = |count: Count| {
            let most = count.most_per_row;
            // A count of every row is cut to the first ones by its cap alone.
            let adds = if count.is_plain() { count.adds } else { first(self.limit(rows), count.adds) };
            Count { adds, cap: u64::from(rows) * most as u64, ..count }
        };
        let (numerator, denominator) = (in_those_rows(top), in_those_rows(bottom));
        let most_per_row = numerator.most_per_row.try_into().ok().filter(|_| denominator.is_plain());
        Ok(Aggregate::Ratio { numerator, denominator, offset: 0, most_per_row })
    }

    fn average(self, function: &Function) -> Result<Aggregate> {
        let arguments = Arguments::of(function, &[PER_GROUP, PER_ROW, MAX_ROWS])?;
        if let Some(((_, at), _)) = arguments.get(&[PER_GROUP]).zip(arguments.get(&[PER_ROW])) {
            return Err(SqlError::new(at, "AVG has two kinds of bounds", format!("keep only {PER_ROW}")));
        }
        let (value, least, most) = self.number(arguments.values::<1>("AVG(number)")?[0])?;
        let ((low, high), rows) = (arguments.range(least, most)?, self.rows(&arguments)?);
        let most_per_row = high - low;
        // Any column may become optional while the job runs.
        let is_known = value.expr.clone().between(None, None);
        let known =
            if may_be_null(&value.expr, &|_| true) { first(self.limit(rows), is_known) } else { Expr::ONE };
        let adds = if low == 0 && least >= 0 && most <= high {
            value.expr
        } else {
            Expr::Clamp(value.expr.into(), low, high)
        };
        let cap = self.cap(&arguments, most_per_row.saturating_mul(rows.into()))?;
        Ok(Aggregate::Ratio {
            numerator: Count { adds: first(self.limit(rows), adds), cap, noise: None, most_per_row },
            denominator: Count { adds: known, cap: rows.into(), noise: None, most_per_row: 1 },
            offset: low,
            most_per_row: most_per_row.try_into().ok(),
        })
    }

    fn percentile(self, function: &Function) -> Result<Aggregate> {
        let arguments = Arguments::of(function, &[PER_ROW, MAX_ROWS, NOISE])?;
        let [value, quantile] = arguments.values("PERCENTILE_CONT(number, 0.5)")?;
        let parsed =
            number(quantile).and_then(|digits| digits.parse().ok()).filter(|it| 0.0 < *it && *it < 1.0);
        let quantile = parsed.ok_or_else(|| {
            let hint = "give a number above 0 and below 1, such as 0.5 for the median";
            SqlError::new(quantile.span(), format!("{quantile} is not a percentile"), hint)
        })?;
        let (value, least, most) = self.number(value)?;
        let ((low, high), rows) = (arguments.range(least, most)?, self.limit(self.rows(&arguments)?));
        Ok(Aggregate::Percentile {
            quantile,
            histogram: Histogram {
                of: value.expr,
                ends: (least, most),
                low,
                high,
                rows,
                noise: arguments.noise()?,
            },
        })
    }

    /// An expression whose values are integers, with the least and the greatest of them.
    fn number(self, sql: &Sql) -> Result<(Typed, i64, i64)> {
        let typed = self.value(sql)?;
        match typed.values {
            Values::Range { from, to } => Ok((typed, from, to)),
            _ => Err(SqlError::new(
                sql.span(),
                format!("{sql} is not a whole number"),
                "round it, or count names with COUNTIF",
            )),
        }
    }

    fn rows(self, arguments: &Arguments<'_>) -> Result<u32> {
        let Some((sql, _)) = arguments.get(&[MAX_ROWS]).filter(|_| self.name != CHECK_INS) else {
            return Ok(self.rows_by_default());
        };
        number(sql)
            .and_then(|digits| digits.parse().ok())
            .filter(|rows| (1..=1000).contains(rows))
            .ok_or_else(|| {
                SqlError::new(
                    sql.span(),
                    format!("{MAX_ROWS} cannot be {sql}"),
                    "give a whole number from 1 to 1000",
                )
            })
    }

    /// `cap`, if a counter can hold it.
    fn cap(self, arguments: &Arguments<'_>, cap: i64) -> Result<u64> {
        let (most, hint) = match self.has_units {
            true => (MAX_IN_UNITS, "keep the values within 1000000000000 of zero, with LEAST and GREATEST"),
            false => (MAX_CAP.into(), LEAVE_BOUNDS_OUT),
        };
        u64::try_from(cap).ok().filter(|cap| *cap <= most).ok_or_else(|| {
            let name = &arguments.function.name;
            SqlError::new(
                name.span(),
                format!("one phone could add {cap} to {name}, and the most is {most}"),
                hint,
            )
        })
    }

    fn rows_by_default(self) -> u32 {
        if self.name == CHECK_INS { 1 } else { DEFAULT_ROWS }
    }

    /// A limit of `rows`, unless all rows count or the table has only one anyway.
    fn limit(self, rows: u32) -> Option<u32> {
        (self.name != CHECK_INS && !self.is_sampled).then_some(rows)
    }
}

pub(crate) fn first(rows: Option<u32>, expr: Expr) -> Expr {
    rows.into_iter().fold(expr, |expr, rows| Expr::First(rows, expr.into()))
}

impl<'a> Arguments<'a> {
    fn of(function: &'a Function, allowed: &[&str]) -> Result<Self> {
        let mut arguments = Self { function, unnamed: Vec::new(), named: Vec::new() };
        for argument in call(function)? {
            match argument {
                FunctionArg::Unnamed(value) => arguments.unnamed.push(value),
                FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. }
                    if allowed.contains(&name.value.to_lowercase().as_str())
                        && arguments.get(&[&name.value.to_lowercase()]).is_none() =>
                {
                    arguments.named.push((name.value.to_lowercase(), value, argument.span()));
                }
                other => {
                    let hint = match other.to_string().split_whitespace().next() {
                        Some(name) if !allowed.is_empty() => suggest(name, allowed.iter().copied()),
                        _ => "give the bounds to the counts inside it".into(),
                    };
                    return Err(SqlError::new(
                        other.span(),
                        format!("{} cannot take {other}", function.name),
                        hint,
                    ));
                }
            }
        }
        Ok(arguments)
    }

    /// The unnamed arguments, which must be as many as in `usage`.
    fn values<const N: usize>(&self, usage: &str) -> Result<[&'a Sql; N]> {
        let value = |argument: &&'a FunctionArgExpr| match argument {
            FunctionArgExpr::Expr(sql) => Some(sql),
            _ => None,
        };
        let values: Option<Vec<_>> = self.unnamed.iter().map(value).collect();
        values.and_then(|values| values.try_into().ok()).ok_or_else(|| self.misuse(usage))
    }

    fn get(&self, names: &[&str]) -> Option<(&'a Sql, Span)> {
        self.named.iter().find(|(name, ..)| names.contains(&name.as_str())).map(|(_, sql, at)| (*sql, *at))
    }

    fn bounds(&self) -> Result<Option<(i64, i64, Span)>> {
        let Some((sql, at)) = self.get(&[PER_GROUP, PER_ROW]) else { return Ok(None) };
        let whole = |end| number(end)?.parse().ok();
        if let Sql::Tuple(ends) = sql
            && let [low, high] = &ends[..]
            && let Some((low, high)) = whole(low).zip(whole(high))
        {
            return Ok(Some((low, high, at)));
        }
        Err(SqlError::new(at, format!("{sql} cannot be bounds"), "give two whole numbers, such as (0, 3)"))
    }

    /// The bounds on one row's value, which by default are the least and the most that it can be.
    fn range(&self, least: i64, most: i64) -> Result<(i64, i64)> {
        let (low, high, at) = self.bounds()?.unwrap_or((least, most, self.function.name.span()));
        let is_usable =
            low < high && high < i64::MAX && high.checked_sub(low).is_some_and(|it| it < i64::MAX);
        is_usable.then_some((low, high)).ok_or_else(|| {
            let hint = format!("write {PER_ROW} => (LOW, HIGH), with LOW below HIGH");
            SqlError::new(at, format!("values cannot be bounded from {low} to {high}"), hint)
        })
    }

    fn noise(&self) -> Result<Option<f64>> {
        self.get(&[NOISE]).map(|(sql, _)| options::noise(sql)).transpose()
    }

    fn misuse(&self, usage: &str) -> SqlError {
        SqlError::new(
            self.function.name.span(),
            format!("{} is not supported", self.function),
            format!("write {usage}"),
        )
    }
}

impl Aggregate {
    /// The columns whose values it adds up or ranks, as opposed to those that it only tests.
    pub fn measured_columns(&self) -> Vec<&str> {
        match self {
            Self::Count(count) => count.adds.results(),
            Self::Ratio { numerator, denominator, .. } => {
                [numerator.adds.results(), denominator.adds.results()].concat()
            }
            Self::Percentile { histogram, .. } => histogram.of.results(),
        }
    }
}

impl Count {
    /// Whether it counts every row, with the bound that it gets by default.
    pub fn is_plain(&self) -> bool {
        self.adds == Expr::ONE
    }

    /// Of the first row for which `adds` holds.
    pub fn once(adds: Expr) -> Self {
        Self { adds, cap: 1, noise: None, most_per_row: 1 }
    }
}
