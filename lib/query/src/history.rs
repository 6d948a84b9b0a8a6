//! How old an app can be, and still answer a job.

use protocol::Job;
use question::{Notes, Question, Source};

use crate::{Column, Schema};

/// SDKs up to `7b0cf15e` report this size for any larger schema.
pub const LARGEST_IN_EARLIER_SDKS: i64 = u32::MAX as i64;

/// `job`, which was compiled for `schema`, with a note of the first of the `earlier` ones whose apps answer it. Those are oldest
/// first. The rule is the phones' own, since the phone-days of all who answer must count.
pub fn with_least_schema(job: Job, schema: &Schema, earlier: &[Schema]) -> Job {
    let (notes, Ok(question)) = (Notes::of(&job), job.question.parse::<Question>()) else { return job };
    // The operator can replace a schema with one that is not its successor, and sizes then say nothing.
    let answers = |older: &&Schema| schema.additions_to(older).is_ok() && older.can_answer(&job, &question);
    let enough = earlier.iter().rev().take_while(answers).map(Schema::size);
    let least = least_reported(enough.fold(schema.size(), i64::min), earlier.iter());
    let least_schema = Some(least).filter(|it| Some(*it) < notes.schema_size);
    Job { notes: Notes { least_schema, ..notes }.text(), ..job }
}

/// The least size that an app reports whose schema has this `size` or more, unless apps with an `earlier` one report that too.
pub fn least_reported<'a>(size: i64, mut earlier: impl Iterator<Item = &'a Schema>) -> i64 {
    let is_shared = earlier.any(|it| (LARGEST_IN_EARLIER_SDKS..size).contains(&it.size()));
    if is_shared { size } else { size.min(LARGEST_IN_EARLIER_SDKS) }
}

/// Whether an `older` schema has all that `job` reads in this `schema`, with all the values but those of a column that `may_grow`.
pub fn reads_the_same(job: &Job, [older, schema]: [&Schema; 2], may_grow: Option<&str>) -> bool {
    let Ok(question) = job.question.parse::<Question>() else { return false };
    let is_same = |old: &Column, new: &Column| {
        old.name == new.name && (old.values.size() == new.values.size() || may_grow == Some(&new.name))
    };
    let has = |Source { table, columns, .. }: &Source<'_>| {
        let mut columns = schema.columns(table).filter(|it| columns.contains(it.name.as_str()));
        older.table_names().any(|it| it == *table)
            && columns.all(|new| older.columns(table).any(|old| is_same(old, new)))
    };
    schema.additions_to(older).is_ok() && question.sources(job).iter().all(has)
}
