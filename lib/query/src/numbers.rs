//! A job's counters, and all that is worked out from their totals: what it selects, `HAVING` and `ORDER BY`.

use phone::UPLOADS;
use question::{Expr, MAX_ORDER, Order, Term};
use sqlparser::ast::Spanned;

use crate::{
    aggregate::{Aggregate, Count, Wanted},
    counters::{Counters, Forms},
    error::{Result, SqlError},
    expression::Table,
    parse::{Ordering, Statement},
    quotients::{divides_counts, is_mixed},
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
    pub fn of(
        statement: &Statement,
        selection: &Selection<'_>,
        table: Table<'_>,
        forms: Forms,
    ) -> Result<Self> {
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

        let mut aggregates = terms.aggregates;
        if let Some(other) = aggregates.first().filter(|_| selection.roles.contains(&Role::Uploads)) {
            let message = "another aggregate would change which phones uploads counts";
            return Err(SqlError::new(other.at, message, "give COUNT(*) another name"));
        }
        let mut counters = Counters::of(&aggregates, &selection.taken(), forms)?;
        let has_one_cohort = !selection.keys.iter().any(|key| table.varies(&key.value.expr));
        // A phone names no cohort to which it adds nothing, so `uploads` is whole only beside a count of every row.
        if let Some(at) = aggregates.first().map(|it| it.at)
            && needs_all_uploads(&derived, having.as_ref(), &order, has_one_cohort)
            && !counters.counts.iter().any(|(_, count)| count.is_plain())
        {
            let aggregate = Aggregate::Count(Count::once(Expr::ONE));
            aggregates.push(Wanted { name: "count".into(), aggregate, at, is_selected: false });
            counters = Counters::of(&aggregates, &selection.taken(), forms)?;
        }
        let resolve = |term| resolved(term, &counters.terms);
        Ok(Self {
            derived: derived.into_iter().map(|(name, term)| (name, resolve(term))).collect(),
            having: having.map(resolve),
            order: order.into_iter().map(|it| Order { term: it.term.map(resolve), ..it }).collect(),
            aggregates,
            counters,
        })
    }

    /// Whether its arithmetic has a [rate of counts](divides_counts), or [may have](is_mixed).
    pub fn divides_counts(&self) -> bool {
        let derived = self.derived.iter().map(|(_, term)| term);
        derived
            .chain(&self.having)
            .chain(self.order.iter().flat_map(|it| &it.term))
            .any(|it| divides_counts(it) || is_mixed(it))
    }
}

/// Whether a job's result is wrong if `uploads` lacks some of the phones with rows. Unless a phone `has_one_cohort`, no
/// counter could prevent that, so only arithmetic counts then.
pub(crate) fn needs_all_uploads(
    derived: &[(String, Term)],
    having: Option<&Term>,
    order: &[Order],
    has_one_cohort: bool,
) -> bool {
    let has_them = |term: &Term| term.nodes().contains(&&Term::Count(0));
    let mut selected = derived.iter().map(|(_, term)| term);
    match has_one_cohort {
        true => {
            selected.chain(having).chain(order.iter().flat_map(|it| &it.term)).any(has_them)
                || order.iter().any(|it| it.column == UPLOADS)
        }
        false => selected.any(|it| *it != Term::Count(0) && has_them(it)),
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
