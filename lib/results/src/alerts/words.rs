//! Alerts, and what is not watched, in sentences.

use jiff::Timestamp;
use protocol::{Hash, encode};
use query::{
    Caveat,
    alerts::{Episode, Reading},
};
use question::{Formula, Value, When};

use super::{
    Alert, Condition, Readings,
    reading::{Doubt, MAX_COHORTS},
};

/// The alert for an `episode` of the cohort with these `labels`, which `release` raised.
pub(super) fn alert(
    job: &str,
    condition: &Condition,
    labels: &[Value],
    episode: Episode,
    release: &Readings,
) -> Alert {
    let Episode { found: Reading { slots, interval, at_least, .. }, against, ended, .. } = episode;
    let named = release.dimensions.iter().zip(labels).map(|(name, value)| format!("{name} {value}"));
    let cohort = if labels.is_empty() { "all phones".into() } else { Vec::from_iter(named).join(", ") };
    let tells_apart =
        |digits: &i32| condition.in_words(interval.value, *digits) != condition.in_words(against, *digits);
    let digits = (3..12).find(tells_apart).unwrap_or(3);
    let [value, low, high, other] =
        [interval.value, interval.low, interval.high, against].map(|it| condition.in_words(it, digits));
    let time =
        Timestamp::from_second(slots.end.time() as i64).unwrap_or_default().strftime("%Y-%m-%d %H:%M UTC");
    let at_least = if at_least { "at least " } else { "" };
    let was = format!("{at_least}{value} ({low} to {high}) in the release that ended at {time}");
    let (watch, what) = (&condition.watch, condition.words());
    let mut text = match watch.when {
        When::Rises => format!("{job}: {what} for {cohort}. It was {was}, where {other} is usual."),
        When::Above(_) | When::Below(_) => format!("{job}: {what} for {cohort}. It was {was}."),
        When::NewDomain => format!("{job}: {cohort} is new. Its uploads were {was}."),
    };
    if !release.caveats.is_empty() {
        let marks = Vec::from_iter(release.caveats.iter().map(Caveat::to_string));
        text += &format!(" That release is marked {}.", marks.join(", "));
    }
    Alert {
        id: Hash::of(&encode(&(job, &watch.of, format!("{:?}", watch.when), &cohort, slots.start.day()))),
        job: job.into(),
        watch: watch.clone(),
        dimensions: release.dimensions.clone(),
        labels: labels.into(),
        slots,
        ended,
        observed: interval,
        against,
        caveats: release.caveats.clone(),
        text,
    }
}

/// What the newest release leaves in `doubt`.
pub(super) fn unwatched(condition: &Condition, doubt: Doubt) -> String {
    let why = match doubt {
        Doubt::Length(hours) => format!("that takes a release of {hours} hours"),
        Doubt::AfterOutage => "its uploads hold more or less time than usual".into(),
        Doubt::Unverified => "it is unverified".into(),
        Doubt::LowerBounds(cohorts) => format!("it has only a lower bound in {cohorts} cohort(s)"),
        Doubt::TooManyCohorts(cohorts) => format!("{cohorts} cohort(s) are beyond its {MAX_COHORTS} largest"),
    };
    format!("The newest release cannot tell whether {}, since {why}.", condition.words())
}

impl Condition {
    fn words(&self) -> String {
        let (name, at) = (&self.watch.of, if self.watch.or_equal { "at or " } else { "" });
        match self.watch.when {
            When::Rises => format!("{name} has risen"),
            When::Above(limit) => format!("{name} is {at}over {}", self.in_words(limit, 12)),
            When::Below(limit) => format!("{name} is {at}under {}", self.in_words(limit, 12)),
            When::NewDomain => "a domain is new".into(),
        }
    }

    /// To so many `digits`, or to the unit.
    fn in_words(&self, number: f64, digits: i32) -> String {
        let is_rate = self.formula.as_ref().is_some_and(Formula::is_rate);
        let (number, unit) = if is_rate { (100.0 * number, "%") } else { (number, "") };
        let scale = 10_f64.powi((digits - 1 - number.abs().max(1e-6).log10().floor() as i32).max(0));
        format!("{}{unit}", (number * scale).round() / scale)
    }
}
