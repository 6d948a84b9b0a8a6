//! From clauses to a job.

use std::cell::RefCell;

use phone::UPLOADS;
use protocol::{Counter, Dimension, Domain, Job, MAX_ENTRY_BYTES, Slot};
use question::{CHECK_INS, Expr, MAX_ORDER, Notes, Order, Question};
use sqlparser::{
    ast::{Expr as Sql, FunctionArg, FunctionArgExpr, Spanned},
    tokenizer::Span,
};

use crate::{
    Schema, Values,
    aggregate::{Aggregate, Counters, default_name, has_settings, is_aggregate},
    budget::Budget,
    error::{Result, SqlError},
    expression::{Table, Typed},
    hourly,
    narrowing::passing,
    needs::needs,
    noise::{Noise, calibrate},
    nulls::{self, may_be_null},
    options::{MAX_GROUPS, Options},
    parse::{self, Item, call, number},
    sampling::Draft,
};

/// The value that `ROLLUP` adds to a list of names, to stand for all the others.
const ALL: &str = "(all)";

/// Something selected that is not an aggregate, and so must be grouped by.
struct Key<'a> {
    name: String,
    item: &'a Item,
    value: Typed,
    at: Span,
}

/// All that is selected.
#[derive(Default)]
struct Selected<'a> {
    names: Vec<String>,
    /// Each item's, `uploads` included.
    item_names: Vec<String>,
    keys: Vec<Key<'a>>,
    aggregates: Vec<(String, Aggregate, Span)>,
}

/// The calibrated job that `sql` describes.
///
/// Unless the SQL gives a `start`, the job begins at the first slot from `earliest` that suits its releases:
/// midnight UTC for daily ones. Whether phones would answer it is for [`plan`](crate::plan) to say.
pub fn compile(name: &str, sql: &str, schema: &Schema, earliest: Slot) -> Result<Job> {
    let statement = parse::statement(sql)?;
    let options = Options::read(&statement.options, statement.options_at, earliest)?;
    let (budget, tabulated) = (Budget::new(), RefCell::default());
    let table = Table::named(schema, &statement.table, statement.table_alias.as_ref(), &budget, &tabulated)?;
    let has_bounds = options.has_bounds || statement.items.iter().any(|it| has_settings(&it.expression));
    let table = Table { is_sampled: !has_bounds && table.name != CHECK_INS, ..table };
    let Selected { names, item_names, mut keys, aggregates } = select(&statement.items, table)?;
    let counters = Counters::of(&aggregates, &names)?;
    // `uploads` cannot be weighted, so a job that has nothing else would gain nothing by a draw.
    let is_sampled = table.is_sampled && !counters.counts.is_empty();

    let mut question = Question::of(table.name);
    question.filter = statement.filter.as_ref().map(|test| table.filter(test)).transpose()?;
    question.rollup = group(&statement.groups, &statement.items, &mut keys, table)?;
    let dimensions = keys.iter().map(|key| dimension(key, &question, keys.len(), table));
    let dimensions = dimensions.collect::<Result<Vec<_>>>()?;
    let levels = if question.rollup { 1 + keys.len() as u32 } else { 1 };
    let cohorts = cohorts_of_one_phone(&keys, &dimensions, question.rollup, table);
    if let Some(count) = counters.outvoted().filter(|_| !is_sampled && cohorts > options.max_cohorts.into()) {
        let at = aggregates.iter().find(|(name, ..)| name == count).map_or(statement.options_at, |it| it.2);
        let message = format!(
            "a rate, an average or a percentile beside {count} would lower it, by changing which cohorts a phone keeps"
        );
        let mut hint = format!("put {count} in a job of its own");
        if cohorts.saturating_mul(levels.into()) <= MAX_GROUPS.into() {
            hint += &format!(", or keep every cohort with max_groups_contributed = {cohorts}");
        }
        return Err(SqlError::new(at, message, hint));
    }
    let computed = keys.iter().filter(|key| key.value.expr != Expr::column(&key.name));
    question.select.extend(computed.map(|key| (key.name.clone(), key.value.expr.clone())));
    let conditional = counters.counts.iter().filter(|(_, count)| !count.is_plain());
    question.select.extend(conditional.map(|(name, count)| (name.clone(), count.adds.clone())));
    question.needs = needs(&counters.counts, table);

    let parts = counters.counts[counters.selected..].iter().map(|(name, _)| name.clone()).collect();
    let mut measured = tabulated.take();
    measured.extend(aggregates.iter().flat_map(|(_, it, _)| it.measured_columns()).map(String::from));
    let ranges = schema.columns(table.name).filter(|it| !it.is_built_in() && measured.contains(&it.name));
    let ranges = ranges.map(|column| (column.name.clone(), column.values.ends())).collect();
    let one_cohort = table.is_sampled && !keys.iter().any(|key| table.varies(&key.value.expr));
    let mut notes = Notes { measures: counters.measures, parts, ranges, one_cohort, ..options.notes };
    let given: Vec<_> =
        [options.noise].into_iter().chain(counters.counts.iter().map(|(_, it)| it.noise)).collect();
    if options.is_worst_case && given.iter().any(Option::is_some) {
        let message = "a count has its own noise, in a job whose noise is for the worst case";
        return Err(SqlError::new(statement.options_at, message, "remove one or the other"));
    }
    // Releases cannot show how much phones held back, so a job runs that risk only if its SQL asks for less noise.
    let asks_for_less = options.is_typical || given.iter().any(Option::is_some);
    let noise = if asks_for_less { Noise::Given(given) } else { Noise::WorstCase };
    let mut job = Job {
        name: name.into(),
        question: question.text(),
        notes: String::new(),
        dimensions,
        counters: counters
            .counts
            .iter()
            .map(|(name, it)| Counter { name: name.clone(), cap: it.cap })
            .collect(),
        max_cohorts: options.max_cohorts * levels,
        k: options.k,
        slots: options.slots,
        budget: Some(options.budget),
        releases: options.releases,
    };
    let hourly = hourly::measures(&job, &question, counters.selected);
    notes.measures.extend(hourly.into_iter().filter(|measure| !names.contains(&measure.name)));
    notes.order = order(&statement.order, &statement.items, &item_names, &keys, table)?;
    job.notes = notes.text();
    if let Some(why) = Notes::excess(&job) {
        return Err(SqlError::new(statement.options_at, why, "select fewer, or give them shorter names"));
    }
    let fitting = |job: Job| match job.question.len() + job.notes.len() {
        ..=MAX_ENTRY_BYTES => Ok(job),
        _ => Err(SqlError::too_large(statement.options_at)),
    };
    // Choosing the caps or the noise runs the question over many rows.
    let job = fitting(job)?;
    let calibrated = if is_sampled {
        let (counts, taken, is_typical) = (&counters.counts, &names, options.is_typical);
        Draft { job, question, notes, counts, taken, is_typical }.sampled(schema).map_err(Into::into)
    } else {
        calibrate(job, table.name, noise, schema)
    };
    let hint = "change the options; docs/jobs.md lists their limits";
    fitting(calibrated.map_err(|error| SqlError::new(statement.options_at, error.to_string(), hint))?)
}

fn select<'a>(items: &'a [Item], table: Table<'_>) -> Result<Selected<'a>> {
    let mut selected = Selected::default();
    let aggregates = items.iter().filter(|item| is_aggregate(&item.expression)).count();
    for item in items {
        let at = item.alias.as_ref().map_or_else(|| item.expression.span(), |alias| alias.span);
        let refuse = |message: &str, hint: &str| SqlError::new(at, message, hint);
        let alias = item.alias.as_ref().map(|alias| alias.value.to_lowercase());
        let unnamed = || refuse("this has no name", "add AS and a name");
        let name;
        if is_aggregate(&item.expression) {
            let aggregate = table.aggregate(&item.expression, items)?;
            name = alias.or_else(|| default_name(&item.expression)).ok_or_else(unnamed)?;
            // The column that every release has counts phones. If that is all that is asked, it needs no counter.
            if name == UPLOADS
                && aggregates == 1
                && matches!(&aggregate, Aggregate::Count(it) if it.is_plain())
            {
                if has_settings(&item.expression) {
                    let hint = "it counts each phone once; set its noise with the option noise, or choose another name";
                    return Err(refuse("uploads takes no bounds or noise", hint));
                }
                selected.item_names.push(name);
                continue;
            }
            selected.aggregates.push((name.clone(), aggregate, at));
        } else {
            let value = table.value(&item.expression)?;
            if item.is_bare && item.alias.as_ref().is_some_and(|alias| table.column(alias).is_ok()) {
                return Err(refuse(
                    "this column follows another with no comma",
                    "add a comma, or AS if it is an alias",
                ));
            }
            let column = if let Expr::Column(column) = &value.expr { Some(column.clone()) } else { None };
            name = alias.or(column).ok_or_else(unnamed)?;
            selected.keys.push(Key { name: name.clone(), item, value, at });
        }
        if name == UPLOADS {
            return Err(refuse("every release already has a column named uploads", "choose another name"));
        }
        if selected.names.contains(&name) {
            return Err(refuse(
                &format!("{name} is selected twice"),
                "each column of a release needs its own name",
            ));
        }
        selected.item_names.push(name.clone());
        selected.names.push(name);
    }
    Ok(selected)
}

/// Checks that what is grouped by and the `keys` are the same. Returns whether they are rolled up, in which case it puts
/// the keys in the order of the `ROLLUP`.
fn group(groups: &[Sql], items: &[Item], keys: &mut [Key<'_>], table: Table<'_>) -> Result<bool> {
    let (groups, rollup): (Vec<_>, _) = match groups {
        [Sql::Identifier(all)] if all.to_string().eq_ignore_ascii_case("ALL") => return Ok(false),
        [Sql::Function(function)] if function.name.to_string().eq_ignore_ascii_case("ROLLUP") => {
            let mut inside = Vec::new();
            for argument in call(function)? {
                let FunctionArg::Unnamed(FunctionArgExpr::Expr(group)) = argument else {
                    return Err(parse::unsupported(&groups[0], "write ROLLUP (column, column)"));
                };
                inside.push(group);
            }
            (inside, true)
        }
        _ => (groups.iter().collect(), false),
    };
    let mut grouped = Vec::new();
    for group in groups {
        let by_place =
            number(group).and_then(|place| items.get(place.parse::<usize>().ok()?.checked_sub(1)?));
        let is_named = |key: &&Key<'_>| {
            by_place.is_some_and(|item| std::ptr::eq(item, key.item))
                || matches!(group, Sql::Identifier(name) if name.value.eq_ignore_ascii_case(&key.name))
        };
        let key = match keys.iter().find(is_named) {
            Some(key) => Some(key),
            None => table.value(group).map(|value| keys.iter().find(|key| key.value.expr == value.expr))?,
        };
        let unselected = || {
            SqlError::new(
                group.span(),
                format!("{group} is grouped by but not selected"),
                "add it to the SELECT list",
            )
        };
        grouped.push(key.ok_or_else(unselected)?.name.clone());
    }
    if let Some(Key { name, at, .. }) = keys.iter().find(|key| !grouped.contains(&key.name)) {
        return Err(SqlError::new(
            *at,
            format!("{name} is selected but not grouped by"),
            format!("add GROUP BY {name}"),
        ));
    }
    if rollup {
        keys.sort_by_key(|key| grouped.iter().position(|name| *name == key.name));
    }
    Ok(rollup)
}

/// `names` are those of the `items`.
fn order(
    terms: &[(Sql, bool)],
    items: &[Item],
    names: &[String],
    keys: &[Key<'_>],
    table: Table<'_>,
) -> Result<Vec<Order>> {
    let term = |(sql, is_descending): &(Sql, bool)| {
        let by_place = number(sql).and_then(|place| names.get(place.parse::<usize>().ok()?.checked_sub(1)?));
        let mut known = names.iter().map(String::as_str).chain([UPLOADS]);
        let by_name =
            known.find(|name| matches!(sql, Sql::Identifier(it) if it.value.eq_ignore_ascii_case(name)));
        let by_text = items.iter().position(|item| item.expression == *sql).map(|at| &names[at]);
        let by_value = || {
            let value = table.value(sql).ok()?;
            keys.iter().find(|key| key.value.expr == value.expr).map(|key| key.name.as_str())
        };
        let column =
            by_place.map(String::as_str).or(by_name).or(by_text.map(String::as_str)).or_else(by_value);
        let unselected = || {
            SqlError::new(
                sql.span(),
                format!("{sql} is ordered by but not selected"),
                "select it, and order by its name",
            )
        };
        Ok(Order { column: column.ok_or_else(unselected)?.into(), is_descending: *is_descending })
    };
    match terms.get(MAX_ORDER) {
        Some((excess, _)) => {
            Err(SqlError::new(excess.span(), "this is too many columns to order by", "keep the first few"))
        }
        None => terms.iter().map(term).collect(),
    }
}

/// How many cohorts one phone's rows can fall in, subtotals aside, while its own columns stay as they are.
fn cohorts_of_one_phone(keys: &[Key<'_>], dimensions: &[Dimension], rollup: bool, table: Table<'_>) -> u64 {
    let varying = keys.iter().zip(dimensions).filter(|(key, _)| table.varies(&key.value.expr));
    let size = |domain: &Domain| match domain {
        Domain::Opaque => u64::MAX,
        listed => listed.size() - u64::from(rollup),
    };
    varying.fold(1, |cohorts, (_, dimension)| cohorts.saturating_mul(size(&dimension.domain)))
}

fn dimension(key: &Key<'_>, question: &Question, keys: usize, table: Table<'_>) -> Result<Dimension> {
    let column = table.schema.columns(table.name).find(|it| key.value.expr == Expr::column(&it.name));
    // A release has no cohort for NULL, so such rows would be missing from every sum over it. Nobody adds up domains.
    let may_lack = |name: &str| {
        table.is_optional(name)
            && !question.filter.as_ref().is_some_and(|filter| nulls::needs(true, filter, name))
    };
    if key.value.values != Values::Domains && may_be_null(&key.value.expr, &may_lack) {
        return Err(SqlError::new(
            key.at,
            format!("{} can be NULL, and rows in which it is would be in no cohort", key.name),
            "give those rows a value with CASE and ELSE, or leave them out with a test of the optional column in WHERE",
        ));
    }
    let left = question.filter.as_ref().zip(column).map(|(filter, column)| passing(filter, column));
    let domain = match &key.value.values {
        Values::Names(names) => {
            let left = left
                .map_or(names.clone(), |left| left.members().map(|at| names[at as usize].clone()).collect());
            Domain::Names(left.into_iter().chain(question.rollup.then(|| ALL.into())).collect())
        }
        Values::Range { from, to } => {
            let (first, last) = left.and_then(|left| left.ends()).unwrap_or((*from, *to));
            Domain::Range { first, count: last.abs_diff(first) + 1 + u64::from(question.rollup) }
        }
        Values::Domains if keys == 1 && !question.rollup => Domain::Opaque,
        Values::Domains => {
            let message = format!("a job that groups by {} cannot group by more, or roll up", key.name);
            return Err(SqlError::new(
                key.at,
                message,
                "a domain fills a cohort's whole key; filter by the other columns",
            ));
        }
    };
    Ok(Dimension { column: key.name.clone(), domain })
}
