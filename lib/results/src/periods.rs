//! Adding releases up by calendar weeks and months, in UTC.

use std::{fmt, iter, str::FromStr};

use jiff::{Timestamp, tz::TimeZone};
use protocol::{CheckedJob, Day, Slot, Slots};
use query::days::ByDay;
use serde::{Deserialize, Serialize};

use crate::{
    Lack, ReleaseReport, ReleaseSummary, Selection,
    sums::{asks_the_same, sum_of_term},
};

/// A length of the calendar.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Period {
    /// From Monday.
    Week,
    /// From the first.
    Month,
}

/// The sum of the releases that start in one week or month, and that ask one question.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeriodSum<Sum> {
    /// The week or month.
    pub period: Slots,
    /// Whether the sum has all its hours, and no others.
    pub is_whole: bool,
    /// See [`ReleaseReport::summed`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summed: Option<Slots>,
    /// `None` if none of its releases is out.
    pub sum: Option<Sum>,
}

/// What one period's sum is made of.
pub struct Part<'a> {
    /// The week or month.
    pub period: Slots,
    /// Those that are out.
    pub releases: Vec<(&'a CheckedJob, &'a ReleaseReport)>,
    /// The others.
    pub not_out: Vec<ReleaseSummary>,
    /// That of a single sum of them.
    pub selection: Selection,
}

impl Period {
    /// Divides the `releases` of a `selection`, which are in order, and those that are `not_out`. There is a part for each period
    /// from the first that has a release to the last. A period in which the name's question changed has one for each question.
    pub fn divide<'a>(
        self,
        releases: &[(&'a CheckedJob, &'a ReleaseReport)],
        not_out: &[ReleaseSummary],
        selection: Selection,
    ) -> Vec<Part<'a>> {
        let mut parts = Vec::new();
        for alike in releases.chunk_by(|one, next| asks_the_same(one.0, next.0)) {
            let (job, is_by_day) = (alike[0].0, ByDay::of(alike[0].0).is_some());
            let is_of_other = |it: &&ReleaseSummary| {
                releases
                    .iter()
                    .find(|(its, _)| its.id() == it.job)
                    .is_some_and(|it| !asks_the_same(job, it.0))
            };
            let not_out = Vec::from_iter(not_out.iter().filter(|it| !is_of_other(it)).copied());
            // A job by the day of the event first tells of a day in the next day's release.
            let told = |at: usize| Slot(alike[at].1.slots.start.0.saturating_sub(24 * u32::from(is_by_day)));
            let asked = selection.starts();
            let (first, last) = (told(0).max(asked.start), told(alike.len() - 1));
            let periods = iter::successors(self.around(first.day()), |it| self.around(it.end.day()));
            for period in periods.take_while(|it| it.start <= last && it.start < asked.end) {
                let Slots { start, end } = period.within(asked);
                let selection = Selection { from: Some(start.0), to: Some(end.0), ..selection };
                let is_in = |slots: Slots| selection.has_start(slots.start, is_by_day);
                parts.push(Part {
                    period,
                    releases: alike.iter().copied().filter(|it| is_in(it.1.slots)).collect(),
                    not_out: not_out.iter().copied().filter(|it| is_in(it.slots)).collect(),
                    selection,
                });
            }
        }
        parts
    }

    fn around(self, day: Day) -> Option<Slots> {
        let midnight = Timestamp::from_second(day.slots().start.time().try_into().ok()?).ok()?;
        let date = midnight.to_zoned(TimeZone::UTC).date();
        let (gone, days) = match self {
            Self::Week => (date.weekday().to_monday_zero_offset(), 7),
            Self::Month => (date.day() - 1, date.days_in_month()),
        };
        let (gone, days) = (gone as u32, days as u32);
        Some(Slots {
            start: Day(day.0.saturating_sub(gone)).slots().start,
            end: Day(day.0 + days - gone).slots().start,
        })
    }
}

impl Part<'_> {
    /// Its [`sum`](super::sum), by these dimensions.
    pub fn sum(&self, by: Option<&[String]>) -> Result<PeriodSum<ReleaseReport>, super::SumError> {
        let sum = match sum_of_term(&self.releases, &self.not_out, by, self.selection) {
            Err(super::SumError::Nothing) => None,
            sum => Some(sum?),
        };
        let lacks_time = |sum: &ReleaseReport| {
            let mut lacks = sum.every_row().flat_map(|row| &row.lacks);
            sum.hours_missed > 0
                || sum.caveats.iter().any(|it| matches!(it, query::Caveat::MissingReleases { .. }))
                || lacks.any(|it| matches!(it, Lack::Hours | Lack::Instalments))
        };
        let is_whole = sum.as_ref().is_some_and(|it| it.slots == self.period && !lacks_time(it));
        let summed = sum.as_ref().map(|it| it.summed(&self.releases));
        Ok(PeriodSum { period: self.period, is_whole, summed, sum })
    }
}

impl FromStr for Period {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "week" => Ok(Self::Week),
            "month" => Ok(Self::Month),
            _ => Err("the periods are week and month"),
        }
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Week { "week" } else { "month" })
    }
}
