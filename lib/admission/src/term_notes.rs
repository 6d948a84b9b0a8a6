//! The notes of a job's later terms. They say all that its first term's do, whichever release wrote those, and whichever
//! logged the terms in between.

use std::sync::Arc;

use protocol::{CheckedJob, Hash, Job};
use question::Notes;
use serde::Deserialize;
use serde_json::{Map, Value};

/// Those of the term after `job`. The `namesakes` are in the log's order.
pub(crate) fn after(job: &CheckedJob, namesakes: &[Arc<CheckedJob>]) -> String {
    // Earlier ledgers left out of a term what they did not know.
    let has_lost_notes = |first: &&CheckedJob| {
        is_part_of(&lasting(job).into(), &lasting(first).into())
            && Job { slots: job.slots, notes: job.notes.clone(), ..Job::clone(first) } == **job
    };
    let source = first_term(job, namesakes).filter(has_lost_notes).unwrap_or(job);
    let known = Notes { renewal_of: Some(job.id()), amends: None, ..Notes::of(source) }.text();
    let mut written = lasting(source);
    written.insert("renewal_of".into(), job.id().to_string().into());
    // A job is found again by its id, so the compiler's order is kept where that loses nothing.
    let written = Value::from(written);
    let is_all_known = serde_json::from_str(&known).is_ok_and(|known| is_part_of(&written, &known));
    if is_all_known { known } else { written.to_string() }
}

/// `None` if `job` is no later term.
fn first_term<'a>(job: &CheckedJob, namesakes: &'a [Arc<CheckedJob>]) -> Option<&'a CheckedJob> {
    #[derive(Deserialize)]
    struct Term {
        renewal_of: Hash,
    }
    let before = |job: &Job| serde_json::from_str(&job.notes).ok().map(|it: Term| it.renewal_of);
    let mut earlier = namesakes.iter().rev();
    let mut find = |job: &Job| before(job).and_then(|id| earlier.find(|it| it.id() == id)).map(|it| &**it);
    std::iter::successors(find(job), |term| find(term)).last()
}

/// The notes of `job` that each of its terms has.
fn lasting(job: &Job) -> Map<String, Value> {
    let mut notes: Map<_, _> = serde_json::from_str(&job.notes).unwrap_or_default();
    notes.retain(|name, _| name != "renewal_of" && name != "amends");
    notes
}

/// Whether `part` is `whole`, with some members left out at any depth.
fn is_part_of(part: &Value, whole: &Value) -> bool {
    match (part, whole) {
        (Value::Object(part), Value::Object(whole)) => {
            part.iter().all(|(name, it)| whole.get(name).is_some_and(|whole| is_part_of(it, whole)))
        }
        (Value::Array(part), Value::Array(whole)) => {
            part.len() == whole.len() && part.iter().zip(whole).all(|(it, whole)| is_part_of(it, whole))
        }
        _ => part == whole,
    }
}
