//! A job keeps the values that it was made with, through its renewals too. This finds those that the schema has gained since.

use std::collections::BTreeSet;

use protocol::{Dimension, Domain};
use question::{Expr, Notes, Question, Value};

use crate::{
    Column, Values,
    narrowing::giving,
    nulls::{is_ever_null, needs},
    set::Set,
};

/// Some rows of a table: for each column that a key reads, the values that they may have, and whether they may lack it.
#[derive(Clone)]
struct Rows<'a>(Vec<(&'a Column, Set, bool)>);

/// What a key can be.
#[derive(Default)]
struct Results<'a> {
    names: BTreeSet<&'a String>,
    integers: Set,
}

/// Whether `columns` allow rows that pass the question's filter, and have NULL or a value that `dimension` does not list.
pub(crate) fn lacks_values<'a>(
    dimension: &Dimension,
    question: &Question,
    notes: &Notes,
    columns: impl Iterator<Item = &'a Column> + Clone,
) -> bool {
    let own = Expr::column(&dimension.column);
    let (key, filter) = (question.select.get(&dimension.column).unwrap_or(&own), question.filter.as_ref());
    let read = columns.clone().filter(|column| key.columns().any(|it| it == column.name));
    let rows = Rows(read.map(|it| (it, Set::of([it.values.ends()]), it.optional)).collect());
    let mut results = Results::default();
    results.gather(key, rows.in_which(true, filter.unwrap_or(&Expr::ONE)));
    let size = notes.listed(dimension, question.rollup);
    let is_any_new = match &dimension.domain {
        Domain::Names(listed) => !results.names.is_subset(&listed.iter().collect()),
        // A long list is not in the job, but its length is, and a schema never loses a name.
        Domain::Listed { .. } => results.names.len() as u64 > size,
        Domain::Range { first, .. } => results
            .integers
            .ends()
            .is_some_and(|(least, most)| least < *first || most.abs_diff(*first) >= size),
        Domain::Opaque => return false,
    };
    is_any_new || is_ever_null(key, columns, filter)
}

impl<'a> Results<'a> {
    /// Adds those that `expr` can have in `rows`.
    fn gather(&mut self, expr: &'a Expr, mut rows: Rows<'a>) {
        match expr {
            _ if rows.is_empty() => {}
            Expr::Case(cases) => {
                for (test, result) in cases {
                    self.gather(result, rows.clone().in_which(true, test));
                    rows = rows.in_which(false, test);
                }
            }
            Expr::Value(Value::Name(name)) => _ = self.names.insert(name),
            Expr::Value(Value::Integer(it)) => self.integers = self.integers.or(&Set::between(*it, *it)),
            Expr::Column(name)
                if let Some((column, left, _)) = rows.0.iter().find(|it| it.0.name == *name) =>
            {
                match &column.values {
                    Values::Names(all) => self.names.extend(left.members().map(|at| &all[at as usize])),
                    Values::Range { .. } => self.integers = self.integers.or(left),
                    Values::Domains => {}
                }
            }
            // A test is 0 or 1 under any schema.
            _ => {}
        }
    }
}

impl Rows<'_> {
    /// Those in which `test` may be true, or else those in which it may not be.
    fn in_which(mut self, holds: bool, test: &Expr) -> Self {
        for (column, values, may_lack) in &mut self.0 {
            *values = values.and(&giving(holds, test, column));
            *may_lack &= !(holds && needs(true, test, &column.name));
        }
        self
    }

    fn is_empty(&self) -> bool {
        self.0.iter().any(|(_, values, may_lack)| values.ends().is_none() && !may_lack)
    }
}
