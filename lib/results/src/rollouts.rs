//! Judging a model that was given to some phones.

mod judging;
mod words;

use protocol::{Hash, Slot, Slots};
use query::{Caveat, Interval, verdict::Verdict};
use question::Criterion;
use serde::{Deserialize, Serialize};

pub use self::judging::Evidence;
use crate::Lack;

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
    /// None, since someone took it back or its verdict did.
    RolledBack,
    /// All.
    Promoted,
}

/// All about a rollout.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RolloutReport {
    /// That of its stages.
    pub name: String,
    /// Where it stands.
    pub state: RolloutState,
    /// That of any stage which stops it, or else of the latest that has measured its aim. Stages are never pooled.
    pub verdict: Verdict,
    /// The same for people.
    pub summary: String,
    /// Oldest first.
    pub stages: Vec<StageReport>,
}

/// One percentage of a rollout.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageReport {
    /// The id of its entry.
    pub job: Hash,
    /// The candidate's version.
    pub model: u32,
    /// Of phones that run it.
    pub percent: u8,
    /// Until the next stage begins.
    pub slots: Slots,
    /// Whether it was taken back before it began.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_called_off: bool,
    /// The aim and then the guards, as of the last of the days.
    pub rates: Vec<RateReport>,
    /// Those that are out, up to any whose verdict stops the rollout.
    pub days: Vec<DayReport>,
}

/// One rate that judges a stage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RateReport {
    /// Which it is.
    #[serde(flatten)]
    pub criterion: Criterion,
    /// `None` until both arms have been released on some day but the first, and the noise does not hide their rates.
    pub reading: Option<Reading>,
}

/// A rate in the sum of the days on which both arms were released.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// By this rate alone.
    pub verdict: Verdict,
    /// How many days the sum has.
    pub days: usize,
    /// Whether the rate is a share, from 0 to 1.
    pub is_share: bool,
    /// In the control and in the candidate, as in that sum.
    pub arms: [Interval; 2],
    /// The candidate's less the control's. Its interval allows for being read every day.
    pub difference: Interval,
    /// What either arm's row lacks.
    pub lacks: Vec<Lack>,
    /// The sum's.
    pub caveats: Vec<Caveat>,
    /// The sum's.
    pub headline: String,
}

/// A stage as of one day.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DayReport {
    /// Its hours.
    pub slots: Slots,
    /// By all the days up to it.
    pub verdict: Verdict,
    /// Its own, in the control and in the candidate. `None` if they were withheld.
    pub check_ins: [Option<i64>; 2],
    /// For each rate, over all the days up to it.
    pub differences: Vec<Option<Interval>>,
}

impl RolloutState {
    /// Whether some phones run the candidate, or will.
    pub fn is_live(self) -> bool {
        matches!(self, Self::Scheduled | Self::Running)
    }
}

impl RolloutReport {
    /// With the verdict of the deciding one of its `stages`.
    pub fn of(name: String, state: RolloutState, stages: Vec<StageReport>) -> Self {
        let has_aim = |it: &&StageReport| it.rates.first().is_some_and(|it| it.reading.is_some());
        let deciding = stages.iter().find(|it| it.verdict().stops()).or(stages.iter().rfind(has_aim));
        let verdict = deciding.map_or(Verdict::Undecided, StageReport::verdict);
        Self { name, state, verdict, summary: words::summary(deciding), stages }
    }
}

impl StageReport {
    /// That of its last day.
    pub fn verdict(&self) -> Verdict {
        self.days.last().map_or(Verdict::Undecided, |it| it.verdict)
    }
}

/// Those of `slots` that are before `until`.
fn cut(slots: Slots, until: Option<Slot>) -> Slots {
    Slots { end: until.map_or(slots.end, |it| it.clamp(slots.start, slots.end)), ..slots }
}
