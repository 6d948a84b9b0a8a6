//! From `COUNT(DISTINCT phone)`, `DAYS(...)` and `STEPS(...)` to a question's [steps](question::Step). See journal/steps.md.
//!
//! The rest of the compiler then sees a table with the phone's columns and `step`. A phone takes each step once in a release, so
//! the caps cut nothing, and the job needs no draw.

use std::{cell::RefCell, collections::BTreeSet};

use phone::{Action, HOURS_AGO, UPLOADS, coverage::EVENT_DATE};
use protocol::{Counter, Job, Slot};
use question::{CHECK_INS, Expr, MAX_STEPS, Notes, Question, Reached, Row, STEP, STEPS, Step, Value};
use sqlparser::{
    ast::{Expr as Sql, Ident, Spanned},
    tokenizer::Span,
};

use crate::{
    Schema,
    aggregate::{has_settings, is_aggregate},
    amounts::ends,
    budget::Budget,
    error::{Result, SqlError},
    expression::{Table, is_named},
    options::Options,
    parse::{Sequence, Statement},
    quotes,
    revision::Rules,
    select::{Key, Selection},
    syntax::nodes,
    types,
};

const COUNT_A_STEP: &str = "count the phones that reach a step, as COUNTIF(step = 2)";

/// A job's steps, and the schema in which the rest of its SQL is read.
pub(crate) struct Steps {
    pub schema: Schema,
    list: Vec<Step>,
    /// Where it counts distinct phones, if it does.
    distinct_at: Option<Span>,
}

/// A phone of which nothing is known.
#[derive(Clone, Copy)]
struct Unknown;

impl Steps {
    /// Takes them out of `statement`, which then reads [`STEPS`]. `None` if it has none.
    pub fn take(
        statement: &mut Statement,
        options: &Options,
        schema: &Schema,
        budget: &Budget,
        tabulated: &RefCell<BTreeSet<String>>,
        rules: Rules,
    ) -> Result<Option<Self>> {
        let (at, distinct_at) = (statement.table.span, statement.distinct_phones.first().copied());
        let (is_of_days, written) = match statement.sequence.take() {
            Some(Sequence::Days(table, test)) => (true, vec![(table, test.map(|it| *it))]),
            Some(Sequence::Steps(written)) => (false, written),
            None if distinct_at.is_none() => return Ok(None),
            None => {
                check_counts_only_phones(statement)?;
                statement.table_alias.get_or_insert(statement.table.clone());
                (false, vec![(statement.table.clone(), statement.filter.take())])
            }
        };
        let days = days_in_a_release(statement, options)?;
        if rules == Rules::Present && !is_midnight(options.slots.start) {
            let message = "a job that counts phones or their steps starts at midnight UTC, since a phone uploads once in each UTC day";
            return Err(SqlError::new(
                statement.options_at,
                message,
                "give a day, as '2030-01-31', or leave start out",
            ));
        }
        check_aggregates(statement)?;
        if let Some((excess, _)) = written.get(MAX_STEPS) {
            let message = format!("a job may have at most {MAX_STEPS} steps");
            return Err(SqlError::new(excess.span, message, "ask about a shorter sequence"));
        }
        let step = |(name, test): (Ident, Option<Sql>)| {
            let alias = statement.table_alias.as_ref().filter(|_| name.span == at);
            step(
                Table::named(schema, &name, alias, budget, tabulated, rules.max(Rules::Fourth))?,
                name.clone(),
                test,
            )
        };
        let mut list = written.into_iter().map(step).collect::<Result<Vec<_>>>()?;
        if is_of_days {
            if days == 1 {
                let message = "DAYS counts the days of one release, and this job has a release each day";
                return Err(SqlError::new(at, message, "add releases = '1w' to the options"));
            }
            list.resize(days.min(MAX_STEPS), Step { new_day: true, ..list[0].clone() });
        }
        if list.iter().any(|it| (it.from == CHECK_INS) != (list[0].from == CHECK_INS)) {
            let message = "a check-in has no place in the order of a phone's events";
            return Err(SqlError::new(at, message, "name only tables of events, or only check_ins"));
        }
        statement.table = Ident::with_span(at, STEPS);
        Ok(Some(Self { schema: schema.with_steps(list.len()), list, distinct_at }))
    }

    /// Gives them to `question`, which has its filter and its `keys`.
    pub fn add_to(&self, question: &mut Question, keys: &[Key]) -> Result<()> {
        question.steps = self.list.clone();
        if let Some(key) = keys.iter().find(|key| key.value.expr.columns().any(|it| it == STEP)) {
            let hint = "select a count for each, as COUNTIF(step = 1), COUNTIF(step = 2)";
            return Err(SqlError::new(key.at, "a job cannot group by step", hint));
        }
        match self.distinct_at.filter(|_| most_added(question, &Expr::ONE, &Notes::default()) > 1) {
            Some(at) => Err(SqlError::new(at, "a phone has a row for each step that it takes", COUNT_A_STEP)),
            None => Ok(()),
        }
    }
}

/// The most that one upload can add to `counter`, in a job that asks this `question`.
pub(crate) fn cap(question: &Question, counter: &Counter, notes: &Notes) -> u32 {
    let most = most_added(question, question.select.get(&counter.name).unwrap_or(&Expr::ONE), notes);
    most.max(1).try_into().unwrap_or(u32::MAX)
}

/// Whether `job` has steps, and releases that hold one upload more or fewer of some phones than they have days.
pub(crate) fn is_off_midnight(job: &Job, question: &Question) -> bool {
    question.has_steps() && !is_midnight(job.slots.start)
}

fn is_midnight(slot: Slot) -> bool {
    slot == slot.day().slots().start
}

/// Whether the steps of `job` read what the user did about a warning.
pub(crate) fn read_actions(job: &Job, question: &Question) -> bool {
    question.has_steps() && question.columns(job).iter().any(|it| Action::COLUMNS.contains(it))
}

fn most_added(question: &Question, adds: &Expr, notes: &Notes) -> i64 {
    let may_count = |step: &usize| question.filter.iter().chain([adds]).all(|it| may_hold(it, *step));
    let steps = (1..=question.steps.len().min(MAX_STEPS)).filter(may_count).count();
    ends(adds, notes).1.saturating_mul(steps as i64)
}

/// Whether `expr` can be other than 0 or NULL at this `step`, on some phone.
fn may_hold(expr: &Expr, step: usize) -> bool {
    match expr {
        _ if expr.columns().all(|it| it == STEP) => {
            expr.holds(&&Reached::new(step, Unknown), 0) == Some(true)
        }
        Expr::And(tests) => tests.iter().all(|it| may_hold(it, step)),
        Expr::Or(tests) => tests.iter().any(|it| may_hold(it, step)),
        _ => true,
    }
}

/// The step that the rows of `table` take if they pass `test`.
fn step(table: Table<'_>, name: Ident, test: Option<Sql>) -> Result<Step> {
    let alone = Statement::of_rows(name, test);
    types::check_chains(&alone)?;
    quotes::check_constants(&alone, table)?;
    quotes::check_names(&alone, table)?;
    types::check(&alone, table)?;
    let filter = alone.filter.as_ref().map(|test| table.filter(test)).transpose()?;
    let is_of_time =
        |column: &&str| [HOURS_AGO, EVENT_DATE].contains(column) && table.schema.fills_in(column);
    if let Some((column, test)) =
        filter.iter().flat_map(Expr::columns).find(is_of_time).zip(alone.filter.as_ref())
    {
        let message = format!("a job that follows phones across uploads cannot test {column}");
        return Err(SqlError::new(
            test.span(),
            message,
            "leave that out, and choose the period with the option releases",
        ));
    }
    Ok(Step { from: table.name.into(), filter, new_day: false })
}

fn days_in_a_release(statement: &Statement, options: &Options) -> Result<usize> {
    let refuse = |message: &str, hint: &str| Err(SqlError::new(statement.options_at, message, hint));
    if options.has_bounds || options.is_typical || statement.results().any(has_settings) {
        let hint = "leave out noise, max_groups_contributed and any bounds";
        return refuse("a job that counts phones or their steps is bounded already", hint);
    }
    match &options.releases[..] {
        [only] if only.length.is_multiple_of(24) => Ok(only.length as usize / 24),
        _ => refuse(
            "a job that counts phones or their steps has one kind of release, of whole days",
            "give one length, as releases = '1w', and make a job for each other length",
        ),
    }
}

fn aggregates(statement: &Statement) -> impl Iterator<Item = &Sql> {
    statement.results().flat_map(nodes).filter(|it| is_aggregate(it))
}

fn check_counts_only_phones(statement: &Statement) -> Result<()> {
    let counts_phones =
        |sql: &&Sql| matches!(sql, Sql::Function(it) if statement.distinct_phones.contains(&it.name.span()));
    aggregates(statement).find(|it| !counts_phones(it)).map_or(Ok(()), |other| {
        let message = "a job that counts distinct phones sees only one row of each";
        Err(SqlError::new(other.span(), message, "put this aggregate in a job of its own"))
    })
}

fn check_aggregates(statement: &Statement) -> Result<()> {
    let is_a_count = |sql: &&Sql| matches!(sql, Sql::Function(it) if is_named(it, &["COUNT", "COUNTIF"]));
    if let Some(other) = aggregates(statement).find(|it| !is_a_count(it)) {
        return Err(SqlError::new(other.span(), "steps can only be counted", COUNT_A_STEP));
    }
    let mut aliases = statement.items.iter().flat_map(|it| &it.alias);
    let as_alias = aliases.find(|it| it.value.eq_ignore_ascii_case(UPLOADS)).map(|it| it.span);
    let used = statement.results().flat_map(nodes).find(|it| Selection::is_uploads(it)).map(Spanned::span);
    as_alias.or(used).map_or(Ok(()), |at| {
        Err(SqlError::new(
            at,
            "uploads counts a phone on each day on which it takes a step",
            "use a count under another name",
        ))
    })
}

impl Row for Unknown {
    fn get(&self, _: &str) -> Option<&Value> {
        None
    }
}
