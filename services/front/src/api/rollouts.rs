//! Giving a model to some phones, and judging it.

use protocol::{CheckedJob, Hash, Slots};
use query::{
    Interval,
    verdict::{Reading, StageDay, Verdict, readings},
};
use question::{Notes, Stage};
use serde::{Deserialize, Serialize};

use super::{Error, ReleaseReport, Selection, VerifyingClient, verifying::refused};
use crate::engineers::report::totals_of_cohort;

/// A rollout's first stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewRollout {
    /// Each of its stages is a job of this name.
    pub name: String,
    /// A job that selects the one rate by which the candidate is judged.
    pub sql: String,
    /// The candidate's version.
    pub model: u32,
    /// Of phones that run it.
    pub percent: u8,
    /// Whether it should raise the rate.
    #[serde(default)]
    pub higher_is_better: bool,
}

/// A later stage.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NextStage {
    /// Of phones that run the candidate.
    pub percent: u8,
}

/// Which phones run a rollout's candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutState {
    /// None yet.
    Scheduled,
    /// Some.
    Running,
    /// None, since its last stage has run out.
    Ended,
    /// None, since it was retired.
    RolledBack,
    /// All.
    Promoted,
}

/// All about a rollout.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RolloutReport {
    /// That of its jobs.
    pub name: String,
    /// Where it stands.
    pub state: RolloutState,
    /// That of the latest stage which has anything to say. Stages are never pooled.
    pub verdict: Verdict,
    /// The same for people.
    pub summary: String,
    /// Oldest first.
    pub stages: Vec<StageReport>,
}

/// One job of a rollout.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageReport {
    /// Its id.
    pub job: Hash,
    /// The candidate's version.
    pub model: u32,
    /// Of phones that run it.
    pub percent: u8,
    /// The name of what is judged.
    pub rate: String,
    /// Whether the candidate should raise it.
    pub higher_is_better: bool,
    /// As logged. A later stage cuts it short.
    pub slots: Slots,
    /// Its releases that are out.
    pub days: Vec<DayReport>,
}

/// A stage as of one release.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DayReport {
    /// The release's.
    pub slots: Slots,
    /// With all the releases before it.
    #[serde(flatten)]
    pub reading: Reading,
}

impl RolloutReport {
    pub(crate) fn of(name: String, state: RolloutState, stages: Vec<StageReport>) -> Self {
        let latest = stages.iter().rev().filter_map(|stage| Some((stage, &stage.days.last()?.reading)));
        let mut latest = latest.filter(|(_, it)| it.difference.is_some() || it.verdict != Verdict::Undecided);
        let (verdict, summary) = match latest.next() {
            Some((stage, reading)) => (reading.verdict, stage.in_words(reading)),
            None => (
                Verdict::Undecided,
                "No verdict yet: that takes two days, and enough events in each arm.".into(),
            ),
        };
        Self { name, state, verdict, summary, stages }
    }

    /// The rollout of this `name`, judged again from verified releases. Its state stays the front's word.
    pub async fn verified(self, name: &str, client: &VerifyingClient) -> Result<Self, Error> {
        let mut stages = Vec::new();
        for StageReport { job, .. } in self.stages {
            let job = client.job(name, job).await?.job;
            let (id, mut releases) = (job.id().to_string(), Vec::new());
            // A stage that was replaced before it began has no schedule.
            if !client.releases(&id).await?.is_empty() {
                releases = client.reports(&id, Selection::default()).await?;
            }
            let stage = StageReport::of(&job, &Vec::from_iter(releases.into_iter().map(|(_, it)| it)));
            stages.push(stage.ok_or_else(|| refused("it comes with a job that is no stage of a rollout"))?);
        }
        stages.sort_by_key(|stage| stage.slots.start);
        if stages.iter().any(|stage| stage.model != stages[0].model) {
            return Err(refused("it comes with a stage of another candidate"));
        }
        Ok(Self::of(name.into(), self.state, stages))
    }
}

impl StageReport {
    pub(crate) fn of(job: &CheckedJob, releases: &[ReleaseReport]) -> Option<Self> {
        let (Stage { percent, .. }, notes) = (Stage::of(job)?, Notes::of(job));
        let (aim, rate) = (notes.rollout?, notes.measures.first()?.name.clone());
        let day = |release: &ReleaseReport| StageDay {
            is_first: release.slots.start == job.slots.start,
            threshold: release.threshold,
            arms: [0, 1].map(|arm| totals_of_cohort(job, release, arm)),
        };
        let readings = readings(percent, aim.higher_is_better, &Vec::from_iter(releases.iter().map(day)));
        Some(Self {
            job: job.id(),
            model: aim.model,
            percent,
            rate,
            higher_is_better: aim.higher_is_better,
            slots: job.slots,
            days: releases
                .iter()
                .zip(readings)
                .map(|(it, reading)| DayReport { slots: it.slots, reading })
                .collect(),
        })
    }

    fn in_words(&self, reading: &Reading) -> String {
        let Self { model, percent, rate, .. } = self;
        let shows_harm = |it: Interval| if self.higher_is_better { it.high < 0.0 } else { it.low > 0.0 };
        let verdict = match reading.verdict {
            Verdict::Undecided => format!("No verdict on model {model} yet."),
            Verdict::Better => format!("Model {model} is better."),
            Verdict::Worse if reading.difference.is_some_and(shows_harm) => {
                format!("Model {model} is worse. Roll it back.")
            }
            Verdict::Worse => format!("Model {model} is worse once busy phones count in full. Roll it back."),
            Verdict::Unbalanced => {
                return format!(
                    "No verdict: model {model} does not have {percent}% of check-ins, so one model may be stopping phones. Roll it back."
                );
            }
        };
        let Some(([control, candidate], Interval { low, high, .. })) = reading.rates.zip(reading.difference)
        else {
            return verdict;
        };
        let [control, candidate, low, high] = [control, candidate, low, high].map(|it| 100.0 * it);
        format!(
            "{verdict} On {percent}% of phones, {rate} is {candidate:.2}% against {control:.2}%: a difference of {low:+.2} to {high:+.2} points."
        )
    }
}
