//! Whether a rollout's candidate is better, from the intervals that sums of its releases have.
//!
//! A 95% interval that is read every day sooner or later misses by chance. So each is widened by one factor, for which the first
//! miss in all of a stage's days is that rare (Pocock's boundary). See journal/rollouts.md.

use serde::{Deserialize, Serialize};

use crate::{Interval, Total, Z_95};

/// Standard deviations. In 27 readings, equal models pass the first in 2.3% of trials, either way. They pass the second in 0.4%,
/// one way. So an aim and three guards name a false winner in at most 3.5%.
const Z_OF_AIM: f64 = 2.99;
const Z_OF_GUARD: f64 = 3.35;
/// By so many an arm's size may miss its share on one day.
const Z_OF_SIZE: f64 = 5.0;

/// What the days so far say of the candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Chance could explain the difference.
    Undecided,
    /// It is surely better by its aim, and not surely worse by any guard.
    Better,
    /// It is surely worse by its aim or by a guard.
    Worse,
    /// On some day an arm had too few check-ins, so the arms cannot be compared.
    Unbalanced,
}

impl Verdict {
    /// By one rate, in which the candidate has this [`difference`].
    pub fn of(difference: Interval, higher_is_better: bool) -> Self {
        match (difference.low > 0.0, difference.high < 0.0) {
            (false, false) => Self::Undecided,
            (is_higher, _) if is_higher == higher_is_better => Self::Better,
            _ => Self::Worse,
        }
    }

    /// Whether it ends a rollout.
    pub fn stops(self) -> bool {
        matches!(self, Self::Worse | Self::Unbalanced)
    }

    /// Its name in JSON.
    pub fn code(self) -> &'static str {
        match self {
            Self::Undecided => "undecided",
            Self::Better => "better",
            Self::Worse => "worse",
            Self::Unbalanced => "unbalanced",
        }
    }
}

/// The candidate's rate less the control's, from their 95% intervals. It may be read on every day of a stage.
pub fn difference([control, candidate]: [Interval; 2], is_guard: bool) -> Interval {
    let factor = if is_guard { Z_OF_GUARD } else { Z_OF_AIM } / Z_95;
    let Interval { value, low, high } = candidate.minus(control);
    Interval { value, low: value - factor * (value - low), high: value + factor * (high - value) }
}

/// Whether one day's check-ins in the control and in the candidate are surely not split as `percent` says. An arm that was
/// withheld had under `threshold`. The same phones return each day, so sizes are not summed over days.
pub fn is_unbalanced(sizes: [Option<Total>; 2], threshold: u64, percent: u8) -> bool {
    let share = f64::from(percent) / 100.0;
    [(0, 1.0 - share), (1, share)].into_iter().any(|(arm, share)| {
        let Some(other) = sizes[1 - arm] else { return false };
        let own = sizes[arm].map_or(threshold as f64, |it| it.value);
        let variance = (own + other.value) * share * (1.0 - share)
            + other.variance * (share.powi(2) + (1.0 - share).powi(2));
        share * (own + other.value) - own > Z_OF_SIZE * variance.sqrt()
    })
}
