//! How old an app can be, and still tell a job all that a new one would.

use protocol::Job;
use question::{Notes, Question};

use crate::Schema;

/// `job`, which was compiled for `schema`, with a note of the first of the `earlier` ones that has all that it reads. Those are
/// oldest first.
pub fn with_least_schema(job: Job, schema: &Schema, earlier: &[Schema]) -> Job {
    let (notes, Ok(question)) = (Notes::of(&job), job.question.parse::<Question>()) else { return job };
    let (table, read) = (&question.from, question.columns(&job));
    let has_all = |older: &&Schema| {
        let mut columns = schema.columns(table).filter(|it| read.contains(it.name.as_str()));
        // The operator can replace a schema with one that is not its successor, and sizes then say nothing.
        schema.additions_to(older).is_ok()
            && older.table_names().any(|it| it == table)
            && columns.all(|new| {
                older.columns(table).any(|old| old.name == new.name && old.values.size() == new.values.size())
            })
    };
    let enough = earlier.iter().rev().take_while(has_all).map(Schema::size);
    let least_schema = enough.min().filter(|it| Some(*it) < notes.schema_size);
    Job { notes: Notes { least_schema, ..notes }.text(), ..job }
}
