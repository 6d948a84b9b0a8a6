//! A job that is one *stage* of a rollout: some phones run a candidate model, and all say which *arm* they are in.

use std::ops::RangeInclusive;

use protocol::{Cell, Hash, Job};
use serde::{Deserialize, Serialize};

use crate::Question;

/// The member `rollout` of a question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollout {
    /// Of phones that run the candidate.
    pub percent: u8,
}

/// What a stage's notes say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aim {
    /// The candidate's version.
    pub model: u32,
    /// Whether it should raise the job's rate.
    pub higher_is_better: bool,
}

/// A rollout that phones accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stage {
    /// The id of the model's entry.
    pub candidate: Hash,
    /// Of phones that run it.
    pub percent: u8,
}

impl Stage {
    /// So that neither model can be given to only a few phones.
    pub const PERCENTS: RangeInclusive<u8> = 1..=99;

    /// The stage that `job` is, if it is one.
    pub fn of(job: &Job) -> Option<Self> {
        job.question.parse::<Question>().ok()?.stage(job)
    }

    /// Whether the phone with this secret `seed` runs the candidate. If so, it does at every greater percentage.
    pub fn picks(&self, seed: &[u8; 32]) -> bool {
        let hash = Hash::of(&[b"tally arm v1\n".as_slice(), seed, &self.candidate.0].concat());
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has eight bytes")) % 100 < self.percent.into()
    }

    /// What a phone sends, given what its rows `counted`, and on how many `earlier_days` of the stage it had rows.
    /// The first counter is 1, so that phones without rows are counted too. The second shows how often phones return.
    pub fn cell(job: &Job, is_candidate: bool, counted: Option<&Cell>, earlier_days: u32) -> Cell {
        let mut counts = counted.map_or_else(|| vec![0; job.counters.len()], |cell| cell.counts.clone());
        (counts[0], counts[1]) = (1, counts[1].saturating_mul(earlier_days));
        Cell { cohort: u64::from(is_candidate).into(), counts }
    }
}

impl Question {
    /// [`Stage::of`] the `job` that has this question.
    pub fn stage(&self, job: &Job) -> Option<Stage> {
        let (Rollout { percent }, &[candidate], [arms]) =
            (self.rollout?, &self.attach[..], &job.dimensions[..])
        else {
            return None;
        };
        let fits = !job.is_opaque() && arms.domain.size() == 2 && job.counters.len() >= 2;
        let is_plain = self.sample.is_none() && !self.rollup && !self.whole_days;
        (fits && is_plain && Stage::PERCENTS.contains(&percent)).then_some(Stage { candidate, percent })
    }
}
