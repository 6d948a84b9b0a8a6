//! How old an app can be, and still tell a job all that a new one would.

use protocol::Job;
use question::{CHECK_INS, Expr, Notes, Question};

use crate::{Column, Schema, coverage::REGION};

/// `job`, which was compiled for `schema`, with a note of the first of the `earlier` ones that has all that it reads. Those are
/// oldest first.
pub fn with_least_schema(job: Job, schema: &Schema, earlier: &[Schema]) -> Job {
    let (notes, Ok(question)) = (Notes::of(&job), job.question.parse::<Question>()) else { return job };
    // An app that lacks some regions answers in full for the others, and its phone-days in those must count.
    let key = question.dimension_of(&job, REGION).map(|at| &job.dimensions[at].column);
    let others = question.select.iter().filter(|it| Some(it.0) != key).map(|it| it.1);
    let is_tested = others.chain(&question.filter).flat_map(Expr::columns).any(|it| it == REGION);
    let may_grow = schema.columns(CHECK_INS).find(|it| it.name == REGION && !is_tested).map(|_| REGION);
    let enough = earlier.iter().rev().take_while(|it| has_all(&job, &question, [it, schema], may_grow));
    let least_schema = enough.map(Schema::size).min().filter(|it| Some(*it) < notes.schema_size);
    Job { notes: Notes { least_schema, ..notes }.text(), ..job }
}

/// Whether an `older` schema has all that `job` reads in this `schema`, with all the values.
pub fn reads_the_same(job: &Job, older: &Schema, schema: &Schema) -> bool {
    job.question.parse().is_ok_and(|it| has_all(job, &it, [older, schema], None))
}

/// The same, but for the values of a column that `may_grow`.
fn has_all(job: &Job, question: &Question, [older, schema]: [&Schema; 2], may_grow: Option<&str>) -> bool {
    let (table, read) = (&question.from, question.columns(job));
    let mut columns = schema.columns(table).filter(|it| read.contains(it.name.as_str()));
    let is_same = |old: &Column, new: &Column| {
        old.name == new.name && (old.values.size() == new.values.size() || may_grow == Some(&new.name))
    };
    // The operator can replace a schema with one that is not its successor, and sizes then say nothing.
    schema.additions_to(older).is_ok()
        && older.table_names().any(|it| it == table)
        && columns.all(|new| older.columns(table).any(|old| is_same(old, new)))
}
