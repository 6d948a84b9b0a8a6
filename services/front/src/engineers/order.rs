//! A job's `ORDER BY`. It sorts released numbers, so it costs no privacy. No I/O.

use std::cmp::Ordering;

use question::Order;

use crate::api::{LabelledRow, ReleaseReport};

/// Where a row has the column that a term names.
#[derive(Clone, Copy)]
enum Place {
    Label(usize),
    Count(usize),
    Measure(usize),
}

impl ReleaseReport {
    /// Sorts the rows, and apart from them the subtotals. What is unknown is least, as NULL is in BigQuery.
    pub(super) fn sort(&mut self, order: &[Order]) {
        let place = |Order { column, is_descending }: &Order| {
            let label = self.dimensions.iter().position(|name| name == column).map(Place::Label);
            let count = || self.columns.iter().position(|it| it.name == *column).map(Place::Count);
            let measure = || self.measures.iter().position(|it| it.name == *column).map(Place::Measure);
            Some((label.or_else(count).or_else(measure)?, *is_descending))
        };
        let terms: Vec<_> = order.iter().filter_map(place).collect();
        let compare = |a: &LabelledRow, b: &LabelledRow| {
            let by_term = terms.iter().map(|&(place, is_descending)| match is_descending {
                true => place.compare(b, a),
                false => place.compare(a, b),
            });
            by_term.fold(Ordering::Equal, Ordering::then)
        };
        self.rows.sort_by(compare);
        self.totals.sort_by(compare);
        self.is_ordered = !terms.is_empty();
    }
}

impl Place {
    fn compare(self, a: &LabelledRow, b: &LabelledRow) -> Ordering {
        match self {
            Self::Label(at) => a.labels.get(at).cmp(&b.labels.get(at)),
            Self::Count(at) => a.estimates[at].value.cmp(&b.estimates[at].value),
            Self::Measure(at) => {
                let value = |row: &LabelledRow| row.measures[at].map_or(f64::NEG_INFINITY, |it| it.value);
                value(a).total_cmp(&value(b))
            }
        }
    }
}
