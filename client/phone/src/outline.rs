//! What an app's schema lets it record, as far as that decides which jobs its rows can answer.
//!
//! An app that cannot record a column or a value would add to the denominator of its rate, and never to the numerator. So would the
//! rows that it leaves to its update, and therefore the state keeps the outlines of the last few schemas.

use protocol::Job;
use question::{Expr, Question, Source};
use serde::{Deserialize, Serialize};

use crate::{Column, Schema, Subject, Values};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Outline {
    /// The schema's [size](Schema::size).
    pub size: u64,
    /// Each table's columns, with the numbers of their first and last values.
    columns: Vec<(String, String, (i64, i64))>,
}

impl Schema {
    /// Whether an app that ships this schema answers `job`, which asks this `question`.
    pub fn can_answer(&self, job: &Job, question: &Question) -> bool {
        Outline::of(self).can_answer(job, question, self)
    }
}

impl Outline {
    pub fn of(schema: &Schema) -> Self {
        let mut columns = Vec::new();
        for table in schema.table_names() {
            columns.extend(
                schema.columns(table).map(|it| (table.to_owned(), it.name.clone(), it.values.ends())),
            );
        }
        Self { size: schema.size().unsigned_abs(), columns }
    }

    /// Whether this is `whole` as format 5 kept it, which had no size beyond 32 bits.
    pub fn is_cut_from(&self, whole: &Self) -> bool {
        self.size == u64::from(u32::MAX) && self.columns == whole.columns
    }

    /// Whether it has all that the job reads. `schema` is its own or a later one, which numbers the values alike.
    pub fn can_answer(&self, job: &Job, question: &Question, schema: &Schema) -> bool {
        let sources = question.sources(job);
        let has_values = |(name, &(low, high)): (&String, &(i64, i64))| {
            self.ends(sources[0].table, name).is_some_and(|(least, most)| least <= low && high <= most)
        };
        question.needs.iter().all(has_values) && sources.iter().all(|source| self.has(source, schema))
    }

    fn has(&self, source @ Source { table, exprs, columns }: &Source<'_>, schema: &Schema) -> bool {
        self.columns.iter().any(|(its, ..)| its == table)
            && columns.iter().all(|name| self.ends(table, name).is_some())
            && !exprs.iter().flat_map(|it| it.nodes()).any(|test| self.lacks_values(test, schema, source))
    }

    fn ends(&self, table: &str, column: &str) -> Option<(i64, i64)> {
        self.columns.iter().find(|it| it.0 == table && it.1 == column).map(|it| it.2)
    }

    /// Whether `test` names a value of a column that it lacks, or a range in which it has none.
    fn lacks_values(&self, test: &Expr, schema: &Schema, Source { table, columns, .. }: &Source<'_>) -> bool {
        let (Expr::In(operand, _) | Expr::Between(operand, ..)) = test else { return false };
        let Expr::Column(name) = &**operand else { return false };
        let is_meant = |column: &&Column| column.name == *name && columns.contains(name.as_str());
        let Some(column) = schema.columns(table).find(is_meant) else { return false };
        let Some((least, most)) = self.ends(table, name) else { return false };
        match (test, &column.values) {
            // A number that describes the phone, such as the app's version, is truly low on an old app. If that app skipped
            // the job, every phone would seem to have the new version.
            (_, Values::Range { .. }) if column.of == Subject::Phone => false,
            (Expr::In(_, values), Values::Names(_) | Values::Range { .. }) => values
                .iter()
                .any(|value| column.values.number(value).is_none_or(|it| it < least || it > most)),
            (Expr::Between(_, low, high), Values::Range { .. }) => {
                low.is_some_and(|low| low > most) || high.is_some_and(|high| high < least)
            }
            _ => false,
        }
    }
}
