//! The jobs of a rollout. A *stage* gives a candidate model to some phones, and counts the check-ins of each *arm*. The others
//! measure the rates that judge it, in each arm.

use std::ops::RangeInclusive;

use protocol::{Cell, Hash, Job};
use serde::{Deserialize, Serialize};

use crate::{CHECK_INS, Question};

/// The member `rollout` of a question. The job has one dimension of two values, in which a phone puts its arm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollout {
    /// The id of the model's entry.
    pub candidate: Hash,
    /// Of phones that run it, if the job is a stage.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub percent: Option<u8>,
}

/// What a stage's notes say of how it is judged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Criteria {
    /// The candidate's version.
    pub model: u32,
    /// The first is the *aim*, which it should improve. The rest are *guards*, which it must not make worse.
    pub rates: Vec<Criterion>,
}

/// One rate that judges a candidate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Criterion {
    /// The name of the job that measures it.
    pub job: String,
    /// Its name there.
    pub name: String,
    /// Otherwise lower is.
    pub higher_is_better: bool,
}

/// A stage that phones accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stage {
    /// The id of the model's entry.
    pub candidate: Hash,
    /// Of phones that run it.
    pub percent: u8,
}

impl Rollout {
    /// That of `job`, if it has one.
    pub fn of(job: &Job) -> Option<Self> {
        job.question.parse::<Question>().ok()?.rollout
    }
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
        let hash = Hash::of_parts(&[b"tally arm v1\n", seed, &self.candidate.0]);
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has eight bytes")) % 100 < self.percent.into()
    }

    /// Whether `job`, which has this `question`, measures rates in the stage's arms.
    pub fn is_judged_by(&self, job: &Job, question: &Question) -> bool {
        question.rollout == Some(Rollout { candidate: self.candidate, percent: None })
            && question.has_arms(job)
    }

    /// What the phone with this `seed` sends to a job of the rollout, for which it has counted these `cells`.
    pub fn in_arm(&self, seed: &[u8; 32], mut cells: Vec<Cell>) -> Vec<Cell> {
        let arm = u64::from(self.picks(seed));
        cells.iter_mut().for_each(|cell| cell.cohort = arm.into());
        cells
    }
}

impl Question {
    /// [`Stage::of`] the `job` that has this question.
    pub fn stage(&self, job: &Job) -> Option<Stage> {
        let Rollout { candidate, percent } = self.rollout?;
        let percent = percent.filter(|it| Stage::PERCENTS.contains(it))?;
        let is_sound = self.attach == [candidate] && self.from == CHECK_INS && self.has_arms(job);
        is_sound.then_some(Stage { candidate, percent })
    }

    pub(crate) fn has_arms(&self, job: &Job) -> bool {
        matches!(&job.dimensions[..], [arms] if !job.is_opaque() && arms.domain.size() == 2)
            && job.max_cohorts == 1
            && !self.rollup
            && !self.has_steps()
    }
}
