//! Finding outbreaks in a job's results. It reads only released numbers, so it costs no privacy, and it keeps no state.
//!
//! Each cohort has a cumulative sum (CUSUM) of its excess over a baseline or a limit, in standard errors. Those come from the
//! intervals that readers are shown. journal/outbreak-alerts.md has where the constants come from.

mod limits;
pub(crate) mod option;
mod units;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use protocol::{Slot, Slots};
use question::{Watch, When};

pub use self::{
    limits::{has_values_beyond, is_met},
    units::grows_with_the_hours,
};
use crate::{Interval, Z_95};

const BASELINE_DAYS: u32 = 7;
/// With fewer days than this there is no baseline.
const LEAST_DAYS: usize = 4;
/// For how long an alert is listed after it has ended.
pub const LISTED_HOURS: u32 = 7 * 24;
/// The releases that are needed for that: a baseline before it, and another to find the outbreaks that would spoil the first.
pub const HISTORY_HOURS: u32 = LISTED_HOURS + 2 * 24 * BASELINE_DAYS;
/// Up to this many times the baseline is no excess. It covers a weekly rhythm.
const TOLERATED: f64 = 1.4;
/// The standard deviation of a cohort's true level from day to day, as a share of it.
const DRIFT: f64 = 0.1;
/// What each release takes off the sum.
const SLACK: f64 = 0.75;
/// The sum that raises an alert. A limit needs less, since it is known exactly and few cohorts lie just at it. The sum stops
/// growing at twice this, so that an alert ends soon after its cause.
const ALARM_FOR_RISE: f64 = 8.0;
const ALARM_FOR_LIMIT: f64 = 4.0;
/// A cohort that has had no number for so long, for whatever reason, starts afresh.
const FORGOTTEN_HOURS: u32 = 24;
/// A domain must reach so many times the threshold, since one that is near that comes and goes by noise alone.
const CLEARLY_RELEASED: f64 = 2.0;

/// One number of one cohort, in one release.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reading {
    /// The release's.
    pub slots: Slots,
    /// As readers are shown it.
    pub interval: Interval,
    /// Whether it is only a lower bound.
    pub at_least: bool,
    /// For a percentile, whether it surely [has values beyond](has_values_beyond) the limit.
    pub has_values_beyond: Option<bool>,
    /// The release's threshold.
    pub threshold: f64,
}

/// A cohort's readings, by their first slots. Any may be missing.
pub type Track = BTreeMap<Slot, Reading>;

/// A time during which a cohort's alert fires.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Episode {
    /// The reading that raised it.
    pub found: Reading,
    /// What that was held against: the baseline, the limit, or the threshold that a domain used to be under.
    pub against: f64,
    /// The end of the last release in which it fired.
    pub seen_until: Slot,
    /// The end of the first release by which it was over.
    pub ended: Option<Slot>,
}

/// The releases that were read: the slots of each, by the first.
pub type Releases = BTreeMap<Slot, Slots>;

/// What a reading is held against, and by how many standard errors it is beyond what is tolerated.
struct Excess {
    against: f64,
    errors: f64,
}

/// Those of `track`, oldest first.
pub fn episodes(watch: &Watch, track: &Track, releases: &Releases) -> Vec<Episode> {
    match watch.when {
        When::Above(against) | When::Below(against) => {
            accumulate(track, releases, ALARM_FOR_LIMIT, |it, _| {
                Some(Excess { against, errors: limits::errors(watch, it) })
            })
        }
        When::NewDomain => appearances(track, releases),
        // An outbreak is kept out of baselines, until it has lasted so long that it is the new level.
        When::Rises => accumulate(track, releases, ALARM_FOR_RISE, |it, alarming| {
            let past = baseline(track, it.slots, |slot| !alarming.contains(&slot));
            Some(it.over(&past.or_else(|| baseline(track, it.slots, |_| true))?))
        }),
    }
}

/// Whether the last of the `releases` had something to be held against in `track`.
pub fn has_baseline(when: When, track: &Track, releases: &Releases) -> bool {
    releases.keys().next_back().is_some_and(|last| match when {
        When::Rises => track.get(last).is_some_and(|it| baseline(track, it.slots, |_| true).is_some()),
        When::NewDomain => releases_before(releases, *last).is_some(),
        When::Above(_) | When::Below(_) => true,
    })
}

/// A release that is missing leaves the sum alone. A cohort has at most one episode in a UTC day. `excess` is also given the
/// first slots of the readings so far at which the alert fired.
fn accumulate(
    track: &Track,
    releases: &Releases,
    alarm: f64,
    excess: impl Fn(&Reading, &BTreeSet<Slot>) -> Option<Excess>,
) -> Vec<Episode> {
    let (mut episodes, mut alarming, mut sum) = (Vec::<Episode>::new(), BTreeSet::new(), 0.0);
    let mut last_judged = None::<Slot>;
    for (&start, slots) in releases {
        let judged = track.get(&start).and_then(|it| Some((it, excess(it, &alarming)?)));
        let silent_until = if judged.is_some() { start } else { slots.end };
        if let Some(forgotten) =
            last_judged.map(|it| it.plus(FORGOTTEN_HOURS)).filter(|it| *it <= silent_until)
        {
            sum = 0.0;
            episodes.last_mut().map(|last| last.ended.get_or_insert(forgotten));
        }
        let Some((reading, Excess { against, errors })) = judged else { continue };
        last_judged = Some(slots.end);
        sum = (sum + errors - SLACK).clamp(0.0, 2.0 * alarm);
        alarming.extend((sum > alarm).then_some(start));
        let (end, fires) = (reading.slots.end, sum > alarm);
        match episodes.last_mut() {
            Some(last) if last.ended.is_none() && sum == 0.0 => last.ended = Some(end),
            Some(last) if last.ended.is_none() || fires && last.found.slots.start.day() == start.day() => {
                (last.seen_until, last.ended) = (end, None);
            }
            _ if fires => episodes.push(Episode { found: *reading, against, seen_until: end, ended: None }),
            _ => {}
        }
    }
    episodes
}

/// The releases at the same time on each of the last days, and for an hourly one their neighbours, as far as they are `usable`.
/// `None` if too few days have any.
fn baseline(track: &Track, slots: Slots, usable: impl Fn(Slot) -> bool) -> Option<Vec<&Reading>> {
    let (around, mut past, mut days) = (u32::from(slots.len() == 1), Vec::new(), 0);
    for first in (1..=BASELINE_DAYS).filter_map(|days| slots.start.0.checked_sub(24 * days + around)) {
        let (before, that_day) = (past.len(), track.range(Slot(first)..=Slot(first + 2 * around)));
        past.extend(that_day.filter(|(slot, _)| usable(**slot)).map(|(_, it)| it));
        days += usize::from(past.len() > before);
    }
    (days >= LEAST_DAYS).then_some(past)
}

/// A domain is new if most of last week's releases withheld it. It is so at most once in a week.
fn appearances(track: &Track, releases: &Releases) -> Vec<Episode> {
    let mut episodes = Vec::<Episode>::new();
    for (&start, &found) in
        track.iter().filter(|(_, it)| it.interval.value >= CLEARLY_RELEASED * it.threshold)
    {
        let week = week_before(start);
        let is_new =
            releases_before(releases, start).is_some_and(|all| 2 * track.range(week.clone()).count() < all);
        if is_new && episodes.last().is_none_or(|last| last.found.slots.start < week.start) {
            let gone = releases.range(start..).find(|(it, _)| !track.contains_key(it));
            let ended = gone.map(|(_, it)| it.end);
            episodes.push(Episode { found, against: found.threshold, seen_until: found.slots.end, ended });
        }
    }
    episodes
}

/// How many `releases` the week before `start` has, if they are of enough days.
fn releases_before(releases: &Releases, start: Slot) -> Option<usize> {
    let week = releases.range(week_before(start));
    (BTreeSet::from_iter(week.clone().map(|(it, _)| it.day())).len() >= LEAST_DAYS).then(|| week.count())
}

fn week_before(slot: Slot) -> Range<Slot> {
    Slot(slot.0.saturating_sub(24 * BASELINE_DAYS))..slot
}

impl Reading {
    /// By the interval's longer side, since the other may stop at an end of the number's range.
    fn standard_error(&self) -> f64 {
        let Interval { value, low, high } = self.interval;
        ((high - value).max(value - low) / Z_95).max(1e-12)
    }

    /// Each of the `past` weighs by its precision, so that an hour with few uploads adds little.
    fn over(&self, past: &[&Self]) -> Excess {
        let weight = |it: &&Self| it.standard_error().powi(-2);
        let precision: f64 = past.iter().map(weight).sum();
        let usual = past.iter().map(|it| weight(it) * it.interval.value).sum::<f64>() / precision;
        let variance =
            self.standard_error().powi(2) + TOLERATED.powi(2) / precision + (DRIFT * usual).powi(2);
        Excess { against: usual, errors: (self.interval.value - TOLERATED * usual) / variance.sqrt() }
    }
}
