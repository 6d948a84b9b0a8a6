//! Giving a model to some phones, and checking its verdict.

use results::{Evidence, RolloutReport, StageReport};
use serde::{Deserialize, Serialize};

use super::{Error, VerifyingClient, verifying::refused};

/// A rollout's first stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewRollout {
    /// Each of its stages is a job of this name.
    pub name: String,
    /// Its first rate is the aim, which the candidate should improve. Any others are guards.
    pub sql: String,
    /// More guards, which may be of other tables.
    #[serde(default)]
    pub guards: Vec<String>,
    /// The candidate's version.
    pub model: u32,
    /// Of phones that run it.
    pub percent: u8,
    /// The names of the rates in which higher is better. In the others lower is.
    #[serde(default)]
    pub higher_is_better: Vec<String>,
}

/// A later stage.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NextStage {
    /// Of phones that run the candidate.
    pub percent: u8,
}

/// How a candidate is promoted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Promotion {
    /// Whatever the verdict.
    pub force: bool,
}

impl VerifyingClient {
    /// The rollout of this `name`, judged again from verified releases. Its state and its list of stages stay the front's word.
    pub async fn rollout(&self, name: &str, report: RolloutReport) -> Result<RolloutReport, Error> {
        let mut jobs = Vec::new();
        for StageReport { job, .. } in &report.stages {
            jobs.push(self.job(name, *job).await?.job);
        }
        let mut stages = Vec::new();
        for (at, job) in jobs.iter().enumerate() {
            let (until, mut evidence) = (jobs.get(at + 1).map(|it| it.slots.start), Evidence::new());
            for (series, selection) in StageReport::sources(job, until) {
                evidence.insert(series.clone(), self.reports(&series, selection).await?);
            }
            let is_called_off = report.stages[at].is_called_off;
            let stage = StageReport::of(job, until, &evidence).map(|it| StageReport { is_called_off, ..it });
            stages.push(stage.ok_or_else(|| refused("it comes with a job that is no stage of a rollout"))?);
        }
        if stages.iter().any(|stage| stage.model != stages[0].model) {
            return Err(refused("it comes with a stage of another candidate"));
        }
        Ok(RolloutReport::of(name.into(), report.state, stages))
    }
}
