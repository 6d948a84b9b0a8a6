//! A position for the rows whose value a dimension does not list. See journal/a-cohort-for-other-values.md.

use protocol::{Dimension, Domain, Job};
use question::{Notes, OTHER, Question};

use crate::{Column, Schema, Values, lives::with_short_lists, unlisted::lacks_values};

/// Beyond any range that a dimension can list.
const FAR: i64 = 1 << 62;

/// `job`, with that position in each dimension that [needs](lacking) it, unless the aggregators would then count it in a
/// costlier way or not at all.
pub(crate) fn with_others(job: Job, schema: &Schema) -> Job {
    let Ok(mut question) = job.question.parse::<Question>() else { return job };
    let notes = Notes { others: lacking(&job, &question, schema), ..Notes::of(&job) };
    let mut wider = Job { notes: notes.text(), ..job.clone() };
    let rollup = question.rollup;
    for dimension in wider.dimensions.iter_mut().chain(&mut question.beside).filter(|it| notes.has_other(it))
    {
        match &mut dimension.domain {
            Domain::Names(names) => names.insert(names.len() - usize::from(rollup), OTHER.into()),
            Domain::Range { count, .. } => *count += 1,
            Domain::Listed { .. } | Domain::Opaque => {}
        }
    }
    wider.question = question.text();
    let standing = |job: &Job| {
        let is_sound = job.cohorts() <= 1 << 63 && with_short_lists(job).check_for(false).is_ok();
        (
            is_sound,
            job.is_small(),
            admission::check_size(job).is_ok(),
            is_sound && admission::check_cost(job, []).is_ok(),
        )
    };
    if notes.others.is_empty() || !question.fits(&wider) || standing(&wider) != standing(&job) {
        job
    } else {
        wider
    }
}

/// The dimensions of `job` in which a row may yet have no position. The schema can gain a name or make a column optional, and
/// an app can record any integer.
pub(crate) fn lacking(job: &Job, question: &Question, schema: &Schema) -> Vec<String> {
    let grown = |column: &Column| {
        let mut column = column.clone();
        if !column.is_built_in() {
            column.optional = true;
            match &mut column.values {
                Values::Names(names) => names.push("\0".into()),
                Values::Range { from, to } => (*from, *to) = ((*from).min(-FAR), (*to).max(FAR - 1)),
                Values::Domains => {}
            }
        }
        column
    };
    let (notes, read) = (Notes::of(job), question.columns(job));
    let columns =
        Vec::from_iter(schema.columns(&question.from).filter(|it| read.contains(&*it.name)).map(grown));
    let is_taken =
        |it: &Dimension| matches!(&it.domain, Domain::Names(names) if names.iter().any(|it| it == OTHER));
    let lacks = |it: &&Dimension| {
        !notes.has_other(it) && !is_taken(it) && lacks_values(it, question, &notes, columns.iter())
    };
    question.dimensions(job).filter(lacks).map(|it| it.column.clone()).collect()
}
