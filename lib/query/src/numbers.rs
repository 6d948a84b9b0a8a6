//! A job's counters, and all that is worked out from their totals: what it selects, `HAVING` and `ORDER BY`.

use question::{Expr, MAX_ORDER, Order, Term};
use sqlparser::ast::Spanned;

use crate::{
    aggregate::{Counters, Wanted},
    error::{Result, SqlError},
    expression::Table,
    parse::{Ordering, Statement},
    select::{Role, Selection},
    terms::{Terms, resolved},
};

pub(crate) struct Numbers {
    pub aggregates: Vec<Wanted>,
    pub counters: Counters,
    pub derived: Vec<(String, Term)>,
    pub having: Option<Term>,
    pub order: Vec<Order>,
}

impl Numbers {
    pub fn of(statement: &Statement, selection: &Selection<'_>, table: Table<'_>) -> Result<Self> {
        let (mut terms, mut derived) = (Terms::new(table, selection), Vec::new());
        for at in (0..selection.items.len()).filter(|at| selection.roles[*at] == Role::Number) {
            derived.extend(terms.select(at)?.map(|term| (selection.names[at].clone(), term)));
        }
        let having = statement.having.as_ref().map(|test| terms.clause(test)).transpose()?;
        if let Some(excess) = statement.order.get(MAX_ORDER) {
            return Err(SqlError::new(
                excess.by.span(),
                "this is too many columns to order by",
                "keep the first few",
            ));
        }
        let order = statement.order.iter().map(|it| order(it, selection, &mut terms, table));
        let order = order.collect::<Result<Vec<_>>>()?;

        let aggregates = terms.aggregates;
        if let Some(other) = aggregates.first().filter(|_| selection.roles.contains(&Role::Uploads)) {
            let message = "another aggregate would change which phones uploads counts";
            return Err(SqlError::new(other.at, message, "give COUNT(*) another name"));
        }
        let counters = Counters::of(&aggregates, &selection.taken())?;
        let resolve = |term| resolved(term, &counters.terms);
        Ok(Self {
            derived: derived.into_iter().map(|(name, term)| (name, resolve(term))).collect(),
            having: having.map(resolve),
            order: order.into_iter().map(|it| Order { term: it.term.map(resolve), ..it }).collect(),
            aggregates,
            counters,
        })
    }
}

fn order(
    ordering: &Ordering,
    selection: &Selection<'_>,
    terms: &mut Terms<'_>,
    table: Table<'_>,
) -> Result<Order> {
    let &Ordering { ref by, is_descending, is_null_greatest } = ordering;
    let (column, term) = match selection.column_meant_by(by)? {
        Some(column) => (column.into(), None),
        None if selection.is_of_aggregates(by) => (String::new(), Some(terms.clause(by)?)),
        None => match selection.label(by, table)?.0 {
            Expr::Column(key) => (key, None),
            expr => (String::new(), Some(Term::Label(expr))),
        },
    };
    Ok(Order { column, term, is_descending, is_null_greatest })
}
