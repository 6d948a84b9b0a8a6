//! The share of phones that can answer a [sampled](crate::sampling) job.
//!
//! An SDK from before questions had a `sample` skips such a job, and nothing in the job's own releases shows that. So one
//! more job counts the check-ins of the phones that know the member, and the ledger has the number of all uploads.

use privacy::{Budget, Fraction};
use protocol::{Job, ReleaseKind, Slot, Slots};
use question::{CHECK_INS, Notes, Question, Sample};

use crate::{Interval, Total};

/// It takes 0.3% of what a phone allows, and measures the share among 40,000 phones to within a point.
const BUDGET: Budget = Budget { epsilon: 0.22, delta: 1e-12 };
/// Counts are whole if at least this share can answer, and at least the second share surely can.
const NEARLY_ALL: f64 = 0.99;
const SURELY: f64 = 0.98;

/// The share for a job that every version of the SDK can read.
pub const ALL: Interval = Interval { value: 1.0, low: 1.0, high: 1.0 };

/// The job that measures it, from the midnight `start` on.
pub fn job(name: &str, start: Slot) -> Job {
    let notes = Notes {
        owner: "tally".into(),
        description: "How many phones have an SDK that can answer jobs with the default bounds".into(),
        renews: true,
        ..Notes::default()
    };
    let job = Job {
        name: name.into(),
        question: question().text(),
        notes: notes.text(),
        dimensions: Vec::new(),
        counters: Vec::new(),
        max_cohorts: 1,
        k: 100,
        slots: Slots::starting(start, 28 * 24),
        budget: Some(BUDGET),
        releases: vec![ReleaseKind::new(24, Fraction::ONE)],
    };
    job.calibrated().expect("the job is sound")
}

/// Whether `job` measures it.
pub fn is_measured_by(job: &Job) -> bool {
    job.dimensions.is_empty() && job.counters.is_empty() && job.question == question().text()
}

/// Whether some phones may be too old to answer `job`.
pub fn matters_to(job: &Job) -> bool {
    job.question.parse().is_ok_and(|it: Question| it.sample.is_some() && it.from != CHECK_INS)
}

/// From the `answers` to the measuring job, among so many `uploads`.
pub fn share(answers: Total, uploads: u64) -> Option<Interval> {
    let Interval { value, low, high } = answers.interval();
    let [value, low, high] = [value, low, high].map(|count| (count / uploads as f64).clamp(0.0, 1.0));
    (uploads > 0).then_some(Interval { value, low, high })
}

/// Whether so few phones are left out that a count needs no mark.
pub fn is_nearly_all(share: Interval) -> bool {
    share.value >= NEARLY_ALL && share.low >= SURELY
}

fn question() -> Question {
    Question { sample: Some(Sample::default()), ..Question::of(CHECK_INS) }
}
