//! Bounds on what a job makes a phone do, whatever the phone has recorded. They set the fixed time for counting (P7).
//!
//! Phones that cannot read a question must come to the same numbers, so none is parsed. See journal/room-for-200-jobs.md.

use protocol::{Dimension, Domain, Job, encode};

/// For each row that a job looks at, whatever it asks.
const ROW: usize = 96;
/// For a node of an expression, of which the dearest looks a column up.
const NODE: usize = 14;
/// For finding a dimension's or a counter's expression, and placing its value.
const FIELD: usize = 24;
/// For comparing a value with one name of a dimension.
const NAME: usize = 2;
/// For searching a list in a blob.
const SEARCH: usize = 1024;
/// For packing a domain, which is hashed if it is long.
const PACKING: usize = 3072;
/// So many bytes of text are compared for one unit.
const BYTES: usize = 16;

/// That of putting all of a table's rows through `job`. Its notes, its name and its noise add nothing.
pub fn effort(job: &Job) -> u64 {
    // In JSON, each node of an expression is an object.
    let tests = NODE * job.question.matches('{').count() + job.question.len() / BYTES;
    let placing = |Dimension { column, domain }: &Dimension| {
        let search = match domain {
            Domain::Names(names) => names.iter().map(|name| NAME + name.len() / BYTES).sum(),
            Domain::Range { .. } => 0,
            Domain::Listed { .. } => SEARCH,
            // The question may list names beside it.
            Domain::Opaque => PACKING + NAME * job.question.matches(',').count(),
        };
        FIELD + column.len() + search
    };
    let adding: usize = job.counters.iter().map(|counter| FIELD + counter.name.len() / BYTES).sum();
    let placing: usize = job.dimensions.iter().map(placing).sum();
    ((1 + subtotals(job)) * (ROW + tests + adding) + placing + fields(job)) as u64
}

/// What earlier versions take it to be, by the length of the job's entry. It is nothing if they would skip the job, since offers
/// list those last.
pub fn work(job: &Job) -> u64 {
    if question::names_edition(&job.question) {
        return 0;
    }
    (encode(job).len() + subtotals(job) * job.question.len() + 1024 + 64 * fields(job)) as u64
}

/// Those of its section.
fn fields(job: &Job) -> usize {
    (job.max_cohorts as usize).saturating_mul(job.dimensions.len() + job.columns())
}

/// A rollup goes through each row again for each of these. JSON has one spelling of `true`.
fn subtotals(job: &Job) -> usize {
    if job.question.contains("true") { job.dimensions.len() } else { 0 }
}
