//! Phones of earlier editions stop at about 50 jobs, and nothing in a release would show it. So any further job
//! [names an edition](question::Question::least_edition), which makes them skip it in a way that is measured.

use std::collections::BTreeMap;

use phone::Limits;
use protocol::Job;

/// The share of what they take on that engineers' jobs may fill. The rest is for those that measure who answered.
const FOR_ENGINEERS: f64 = 0.85;

/// Whether `job` is one that they skip. They spend their allowance in an offer's order even on those, which so come last.
pub fn is_skipped_by_earlier_phones(job: &Job) -> bool {
    question::names_edition(&job.question)
}

/// Whether they would take `job` on beside the `others`.
pub fn suits_earlier_phones<'a>(job: &'a Job, others: impl Iterator<Item = &'a Job>) -> bool {
    // A name has one job at a time.
    let mut work = BTreeMap::<&str, u64>::new();
    for job in others.filter(|it| it.name != job.name).chain([job]) {
        let most = work.entry(&job.name).or_default();
        *most = phone::work(job).max(*most);
    }
    work.values().sum::<u64>() as f64 <= FOR_ENGINEERS * Limits::default().max_work as f64
}
