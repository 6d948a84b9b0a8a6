//! A whole job's question in plain English, for auditors and for a phone's owner.

use protocol::Job;

use crate::Question;

/// What `job` asks of each phone, in one sentence. It is made from what phones compute, and not from the operator's notes.
pub fn sentence(job: &Job) -> String {
    let Ok(question) = job.question.parse::<Question>() else {
        return format!("It asks something that this release cannot read: {}", job.question);
    };
    let meaning = |name: &String| question.select.get(name).map(ToString::to_string);
    let mut words = format!("It counts {}", question.rows_in_words());
    words.extend(question.filter.iter().map(|test| format!(" where {test}")));
    // A phone puts its arm in the place of whatever that dimension selects.
    let rollout = question.rollout.filter(|_| question.has_arms(job));
    let arm = rollout.map(|it| format!("whether the phone runs the model {}", it.candidate.short()));
    let columns = question
        .dimensions(job)
        .map(|it| arm.clone().or(meaning(&it.column)).unwrap_or_else(|| it.column.clone()));
    words.extend(
        columns.enumerate().map(|(at, it)| format!("{} by {it}", if at == 0 { "," } else { " and" })),
    );
    let sums = Vec::from_iter(job.counters.iter().filter_map(|it| meaning(&it.name)));
    if !sums.is_empty() {
        words += &format!(", and adds up: {}", sums.join("; "));
    }
    if question.has_means() {
        words += ", in all or on average over a phone's rows";
    }
    if let Some(stage) = question.stage(job) {
        words += &format!(", and it has {}% of phones run that model", stage.percent);
    }
    words + "."
}
