//! A rollout's verdict in a few sentences.

use query::{Interval, verdict::Verdict};

use super::{RateReport, Reading, StageReport};

/// By the `deciding` stage, if any has something to say.
pub(super) fn summary(deciding: Option<&StageReport>) -> String {
    let Some(stage @ StageReport { model, percent, rates, .. }) = deciding else {
        return "No verdict yet: that takes two days, and enough events in each arm.".into();
    };
    let is_worse = |it: &&RateReport| it.reading.as_ref().is_some_and(|it| it.verdict == Verdict::Worse);
    let is_unfit = |it: &&RateReport| it.reading.as_ref().is_none_or(Reading::may_mislead);
    let verdict = match (stage.verdict(), rates.iter().find(is_unfit)) {
        (Verdict::Unbalanced, _) => {
            return format!(
                "Model {model} does not have {percent}% of check-ins, so one model may be stopping phones. That stops the rollout."
            );
        }
        (Verdict::Better, _) => format!("Model {model} is better."),
        (Verdict::Worse, _) => format!("Model {model} is worse, which stops the rollout."),
        (Verdict::Undecided, None) => format!("No verdict on model {model} yet."),
        (Verdict::Undecided, Some(RateReport { criterion, reading })) => {
            let why = if reading.is_some() {
                "has a caveat that may mislead"
            } else {
                "is not measured in both arms"
            };
            format!("No verdict on model {model} while {} {why}.", criterion.name)
        }
    };
    let Some(RateReport { criterion, reading: Some(reading) }) =
        rates.iter().find(is_worse).or(rates.first())
    else {
        return verdict;
    };
    let [control, candidate] = reading.arms.map(|it| reading.in_words(it.value));
    format!(
        "{verdict} On {percent}% of phones, {} is {candidate} against {control}: a difference of {}. {}",
        criterion.name,
        reading.between(reading.difference),
        reading.headline
    )
}

impl Reading {
    /// A `value` of this rate.
    pub fn in_words(&self, value: f64) -> String {
        if self.is_share { format!("{:.2}%", 100.0 * value) } else { format!("{value:.3}") }
    }

    /// The ends of a difference in it.
    pub fn between(&self, Interval { low, high, .. }: Interval) -> String {
        match self.is_share {
            true => format!("{:+.2} to {:+.2} points", 100.0 * low, 100.0 * high),
            false => format!("{low:+.3} to {high:+.3}"),
        }
    }
}
