//! The phones that checked in and did not answer. No I/O.
//!
//! They tell no job where they belong, so all of them may belong to any one row. A row is whole only if its intervals allow
//! for that. Where they would then say too little, the row lacks phones. See journal/phones-that-do-not-answer.md.

use std::collections::BTreeMap;

use protocol::Slots;
use query::{Interval, Total, Z_95, coverage::Census};
use question::Formula;

use super::{instalments::UNSEEN_PHONES_AT_MOST, report::Columns};
use crate::api::{Column, LabelledRow};

/// Standard deviations beyond which a count of phones widens intervals in full, and beyond which it may mark a row. Noise
/// alone passes the second less than once in a million.
const LIKELY: f64 = 3.0;
const SURE: f64 = 5.0;
/// A row is whole if the phones that are shown could add at most this share to each count, or the width of its interval.
const SMALL_SHARE: f64 = 0.1;

/// How many check-ins of a release or a sum did not answer its job.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Silent {
    /// By the hours in which they were measured.
    counts: BTreeMap<(Cause, Slots), Total>,
    /// Whether some apps may have an older schema, and nothing measures how many.
    pub(super) has_uncounted_apps: bool,
}

/// Why a phone does not answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    /// It skips the job that measures coverage too, so it has no phone-days.
    Sdk,
    /// Any other cause, such as an older schema or a meter that was wiped since this job began, or one that is not known.
    App,
}

/// The silent phones that a row's intervals allow for, and those that the row lacks.
pub(super) struct Allowance {
    pub lacked: Vec<Cause>,
    /// Each with whether they are [likely](is_likely) to be there.
    pub allowed: Vec<(Cause, Total, bool)>,
}

impl Silent {
    /// Adds the share of `check_ins` that skip `census`, whose day had so many `uploads`.
    pub(super) fn add_skipping(&mut self, cause: Cause, census: &Census, uploads: u64, check_ins: u64) {
        if let Some(share) = census.share_skipping(uploads) {
            self.add(cause, census.slots, share.scaled(check_ins as f64));
        }
    }

    /// Adds a `count` that was measured in these `slots`. Counts from one release share its noise.
    pub(super) fn add(&mut self, cause: Cause, slots: Slots, count: Total) {
        let more = |sum: &mut Total| {
            sum.value += count.value;
            sum.variance = (sum.variance.sqrt() + count.variance.sqrt()).powi(2);
        };
        self.counts.entry((cause, slots)).and_modify(more).or_insert(count);
    }

    /// For a job that every phone which answers is counted in, once. It shows by itself that at most so many `phones` in these
    /// `slots` did not, and that is used if it says more.
    pub(super) fn limit_to(&mut self, slots: Slots, phones: Total) {
        let all = Total::sum(self.counts.values().copied());
        let says_more = match self.has_uncounted_apps {
            true => !is_likely(phones),
            false if self.counts.is_empty() => false,
            // They may be in withheld cohorts, so they show no silent phones that nothing else does.
            false => phones.interval().high < all.interval().high && (is_likely(all) || !is_likely(phones)),
        };
        if says_more {
            *self = Self::default();
            self.add(Cause::App, slots, phones);
        }
    }

    /// Of several releases together.
    pub(super) fn sum<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        for part in parts {
            sum.has_uncounted_apps |= part.has_uncounted_apps;
            part.counts.iter().for_each(|(key, count)| sum.add(key.0, key.1, *count));
        }
        sum
    }

    /// Of so many `days` of events, each of which the silent phones of any of these `instalments` may have held.
    pub(super) fn of_days<'a>(days: u32, instalments: impl Iterator<Item = &'a Self>) -> Self {
        let mut all = Self::sum(instalments);
        let mut largest = Vec::from_iter(std::mem::take(&mut all.counts));
        largest.sort_by(|a, b| b.1.value.total_cmp(&a.1.value));
        for cause in [Cause::Sdk, Cause::App] {
            all.counts.extend(largest.iter().filter(|it| it.0.0 == cause).take(days as usize).copied());
        }
        all
    }

    /// Whether some rows may lack phones for this `cause`.
    pub(super) fn has_any(&self, cause: Cause) -> bool {
        self.is_uncounted(cause) || self.phones(cause, is_shown).value > 0.0
    }

    pub(super) fn allowance(&self, row: &LabelledRow, columns: &Columns) -> Allowance {
        let (mut lacked, mut allowed) = (Vec::new(), Vec::new());
        for cause in [Cause::Sdk, Cause::App] {
            let shown = self.phones(cause, is_shown);
            let is_small = |at: usize| {
                let Interval { value, low, high } = row.estimates[at].interval();
                shown.interval().high * columns.cap(at) <= (SMALL_SHARE * value).max(high - low)
            };
            let fits =
                shown.value == 0.0 || !columns.has_percentile() && columns.counts().skip(1).all(is_small);
            match fits && !self.is_uncounted(cause) {
                true => allowed.extend(
                    [true, false]
                        .map(|which| (cause, self.phones(cause, |it| is_likely(it) == which), which)),
                ),
                false => lacked.push(cause),
            }
        }
        Allowance { lacked, allowed }
    }

    fn is_uncounted(&self, cause: Cause) -> bool {
        cause == Cause::App && self.has_uncounted_apps
    }

    fn phones(&self, cause: Cause, is_wanted: impl Fn(Total) -> bool) -> Total {
        let those = self.counts.iter().filter(|(key, it)| key.0 == cause && is_wanted(**it));
        Total::sum(those.map(|(_, it)| *it))
    }
}

impl Allowance {
    /// Widens the intervals of the counts and measures of `row`. Its report has `described` the noise in each column.
    pub fn widen(&self, row: &mut LabelledRow, columns: &Columns, described: &[Column]) {
        let uploads = row.estimates[0].value.max(1) as f64;
        let events = |at: usize| {
            let usual = UNSEEN_PHONES_AT_MOST * row.estimates[at].value as f64 / uploads;
            // Privacy hides any few phones, so no interval can cover those if they are far busier than the others.
            let each =
                |are_likely| if are_likely { columns.cap(at) } else { usual.max(1.0).min(columns.cap(at)) };
            Total::sum(self.allowed.iter().map(|(_, phones, are_likely)| phones.scaled(each(*are_likely))))
        };
        let events: Vec<_> = (0..row.estimates.len()).map(events).collect();
        let count = |at: usize| row.estimates[at].value.max(1) as f64;
        for (formula, found) in columns.formulas().zip(&mut row.measures) {
            let Some(Interval { value, low, high }) = found else { continue };
            match *formula {
                Formula::Hourly { column, .. } => {
                    *high += further(*high - *value, events[column].scaled(*value / count(column)));
                }
                Formula::Ratio { numerator, denominator, offset, most_per_row } => {
                    let (least, rows) = (offset as f64, count(denominator));
                    let most = most_per_row.map_or(f64::INFINITY, |it| least + f64::from(it));
                    let fall = further(*value - *low, events[denominator].scaled((*value - least) / rows));
                    let rise = further(*high - *value, events[numerator].scaled(rows.recip()));
                    (*low, *high) = ((*low - fall).max(least.min(*low)), (*high + rise).min(most.max(*high)));
                }
                Formula::Percentile { .. } | Formula::Arithmetic(_) => {}
            }
        }
        for at in columns.counts() {
            let count = &mut row.estimates[at];
            let margin =
                (Z_95 * described[at].standard_deviation).min(count.high as f64 - count.value as f64);
            count.high = count.high.saturating_add(further(margin, events[at]).ceil() as i64);
        }
    }

    /// `phone_days` that allow for the phones which are not in them.
    pub fn with_days(&self, phone_days: Interval) -> Interval {
        let skipping = Total::sum(self.allowed.iter().filter(|it| it.0 == Cause::Sdk).map(|it| it.1));
        Interval {
            high: phone_days.high + further(phone_days.high - phone_days.value, skipping),
            ..phone_days
        }
    }
}

pub(super) fn is_likely(phones: Total) -> bool {
    phones.value > LIKELY * phones.variance.sqrt()
}

/// Whether there surely are some of these phones.
pub(super) fn is_shown(phones: Total) -> bool {
    phones.value > SURE * phones.variance.sqrt()
}

/// How much further an end with this `margin` must reach to hold `more` too, whose noise is independent.
fn further(margin: f64, more: Total) -> f64 {
    (more.value + margin.hypot(Z_95 * more.variance.sqrt()) - margin.abs()).max(0.0)
}
